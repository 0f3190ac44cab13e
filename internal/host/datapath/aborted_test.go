package datapath

import (
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func TestRetransmissionDoesNotReachAGuestThatHasAborted(t *testing.T) {
	deliveredCount, sent := 0, &sendRecorder{packets: make(chan tunnelPacket, 16)}
	path := newTestPath(t, NewMemoryPort(func(packets [][]byte) { deliveredCount += len(packets) }), sent)
	checkDelivery := func(flags header.TCPFlags, expectedCount int) {
		t.Helper()
		segment := header.IPv4(newSegment(ingressAddress, testVM.Address, 100))
		header.TCP(segment.Payload()).SetFlags(uint8(flags))
		if path.receiveDatagram(path.encodeDatagram(segment)); deliveredCount != expectedCount {
			t.Fatalf("the guest has received %d packets, expected %d", deliveredCount, expectedCount)
		}
	}
	abortConnection := func() {
		path.attached.SendPackets([][]byte{guestSegment{ack: 110, flags: header.TCPFlagRst}.encode()})
		receiveValue(t, sent.packets)
	}
	checkDelivery(header.TCPFlagAck, 1)
	abortConnection()
	for range 5 {
		checkDelivery(header.TCPFlagAck, 1)
		if flags := header.TCP(header.IPv4(receiveValue(t, sent.packets).data).Payload()).Flags(); flags != header.TCPFlagRst {
			t.Fatalf("the answer has the flags %s, expected RST", flags)
		}
		path.plane.SweepConnections(t.Context())
	}
	checkDelivery(header.TCPFlagAck, 2)
	abortConnection()
	checkDelivery(header.TCPFlagSyn, 3)
	checkDelivery(header.TCPFlagAck, 4)
}
