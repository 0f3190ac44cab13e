package datapath

import (
	"testing"
	"testing/synctest"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// newCongestedPath has a copy of the guest's segment at sequence number 100, and is congested since start.
func newCongestedPath(t *testing.T) (path testPath, sent *sendRecorder, start time.Time) {
	path, sent = newRecordedPath(t)
	path.receiveDatagram(path.encodeDatagram(newSegment(ingressAddress, testVM.Address, 1)))
	probe := tunnel.Probe{Incarnation: path.gateway.Incarnation, Size: tunnel.ProbeSize, IsCongested: true}
	datagram := make([]byte, tunnel.ProbeSize)
	probe.Encode(datagram)
	start = time.Now()
	path.receiveDatagram(datagram)

	data := header.IPv4(append(newSegment(testVM.Address, ingressAddress, 100), "data"...))
	data.SetTotalLength(uint16(len(data)))
	// The guest's retransmission makes the agent copy the segment.
	for range 2 {
		path.attached.SendPackets([][]byte{data})
		receiveValue(t, sent.packets)
		time.Sleep(minGuestTimeout)
	}
	return path, sent, start
}

func TestCongestedGatewayGetsNoCopiesForOnePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, sent, start := newCongestedPath(t)
		receiveValue(t, sent.packets)
		if elapsed := time.Since(start); elapsed < congestionPeriod {
			t.Errorf("the first copy left %s after the probe, expected at least %s", elapsed, congestionPeriod)
		}
	})
}

func TestCongestedGatewayGetsTheCopiesThatItRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const errorCount = 16
		path, sent, _ := newCongestedPath(t)
		lost := packet.EmptySegment{Source: testVM.Address.As4(), Destination: ingressAddress.As4(), SourcePort: 22, DestinationPort: 22, Sequence: 100}
		message := lost.EncodeUnreachable()
		for range errorCount {
			path.receiveDatagram(path.encodeDatagram(message[:]))
		}
		if count := len(sent.packets); count == 0 || count >= errorCount {
			t.Errorf("%d ICMP errors caused %d copies, expected one for the burst", errorCount, count)
		}
	})
}
