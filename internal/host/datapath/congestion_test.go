package datapath

import (
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/tunnel"
)

func TestCongestedGatewayGetsNoCopiesForOnePeriod(t *testing.T) {
	t.Parallel()
	path, sent := newRecordedPath(t)
	path.receiveDatagram(path.encodeDatagram(newSegment(ingressAddress, testVM.Address, 1)))
	probe := tunnel.Probe{Incarnation: path.gateway.Incarnation, Size: tunnel.ProbeSize, IsCongested: true}
	datagram := make([]byte, tunnel.ProbeSize)
	probe.Encode(datagram)
	start := time.Now()
	path.receiveDatagram(datagram)

	data := header.IPv4(append(newSegment(testVM.Address, ingressAddress, 100), "data"...))
	data.SetTotalLength(uint16(len(data)))
	// The guest's retransmission makes the agent copy the segment.
	for range 2 {
		path.attached.SendPackets([][]byte{data})
		receiveValue(t, sent.packets)
		time.Sleep(minGuestTimeout)
	}
	receiveValue(t, sent.packets)
	if elapsed := time.Since(start); elapsed < congestionPeriod {
		t.Errorf("the first copy left %s after the probe, expected at least %s", elapsed, congestionPeriod)
	}
}
