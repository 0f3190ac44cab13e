package datapath

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func TestAgentRetransmitsOnlyAfterASignOfLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, sent := newRecordedPath(t)
		attached := path.attached
		isCacheEmpty := func() bool {
			attached.mutex.Lock()
			defer attached.mutex.Unlock()
			return attached.retransmitter.cache.IsEmpty()
		}
		path.receiveDatagram(path.encodeDatagram(newSegment(ingressAddress, testVM.Address, 1)))

		acknowledgment := newSegment(testVM.Address, ingressAddress, 100)
		data := header.IPv4(append(bytes.Clone(acknowledgment), "data"...))
		data.SetTotalLength(uint16(len(data)))
		if path.attached.SendPackets([][]byte{acknowledgment, data}); !isCacheEmpty() {
			t.Fatal("the agent copied a segment without a sign of loss")
		}
		receiveValue(t, sent.packets)
		time.Sleep(minGuestTimeout)
		path.attached.SendPackets([][]byte{data})
		// Two transmissions are the guest's, and two the agent's.
		for range 4 {
			if received := receiveValue(t, sent.packets); !bytes.Equal(received.data, data) || received.header != path.header {
				t.Fatalf("the gateway received %+v, expected the guest's segment", received)
			}
		}

		answer := header.IPv4(newSegment(ingressAddress, testVM.Address, 2))
		header.TCP(answer.Payload()).SetAckNumber(104)
		path.receiveDatagram(path.encodeDatagram(answer))
		if !isCacheEmpty() {
			t.Fatal("the agent kept an acknowledged segment")
		}

		// A later connection may have the same ports, and must not get the segments of this one.
		if path.attached.SendPackets([][]byte{data}); isCacheEmpty() {
			t.Fatal("the agent did not copy a segment within lossPeriod")
		}
		header.TCP(header.IPv4(acknowledgment).Payload()).SetFlags(uint8(header.TCPFlagRst))
		if path.attached.SendPackets([][]byte{acknowledgment}); !isCacheEmpty() {
			t.Fatal("the agent kept a segment after the guest's RST")
		}
	})
}
