package host

import (
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/tunnel"
)

func TestGuestSegmentsAreCutToTheStatedMTU(t *testing.T) {
	guest := newRecordingGuest()
	path := newTestPath(t, guest)
	for _, step := range []struct {
		mtu           uint16
		reducedCount  int
		expectedSizes []int
	}{{1000, 1, []int{924, 456}}, {9000, 0, []int{1340}}} {
		probe, datagram := tunnel.Probe{Incarnation: path.gateway.incarnation, Size: tunnel.ProbeSize, PathMTU: step.mtu}, make([]byte, tunnel.ProbeSize)
		probe.Encode(datagram)
		path.gateway.data.Send(path.agent.Host().Endpoint, datagram)
		waitUntil(t, "the agent has the path's MTU", func() bool { return path.agent.countReducedPaths() == step.reducedCount })
		guest.Send([][]byte{newLargeSegment(path.vm)})
		for _, expected := range step.expectedSizes {
			if size := len(receiveValue(t, path.gateway.packets).data); size != expected {
				t.Fatalf("with MTU %d a packet has %d bytes, expected %d", step.mtu, size, expected)
			}
		}
	}
}

func TestEachPathGetsOneMTUCheckInAPeriod(t *testing.T) {
	var mtus pathMTUs
	first, second := pathKey{dataPort: 1}, pathKey{dataPort: 2}
	results := [...]bool{mtus.allowCheck(first, 1), mtus.allowCheck(first, 2), mtus.allowCheck(second, 3), mtus.allowCheck(first, 1+mtuCheckPeriod)}
	if expected := [...]bool{true, false, true, true}; results != expected {
		t.Fatalf("the results are %v, expected %v", results, expected)
	}
}

func TestAgentsOwnRetransmissionRequestsAnMTUCheck(t *testing.T) {
	guest := newRecordingGuest()
	path := newTestPath(t, guest)
	path.gateway.sendSegment(path.agent, path.vm, 1, 1)
	guest.expectSequence(t, 1)
	path.agent.lossUntil.Store(int64(time.Hour))
	guest.Send([][]byte{newLargeSegment(path.vm)})
	mtus := path.agent.gateways.mtus
	waitUntil(t, "the agent has requested a check", func() bool {
		mtus.mutex.Lock()
		defer mtus.mutex.Unlock()
		return len(mtus.requested) > 0
	})
}

// newLargeSegment returns a segment from vm with 1,300 bytes of payload.
func newLargeSegment(vm VM) []byte {
	segment := header.IPv4(append(newSegment(vm.Address, ingressAddress, 1), make([]byte, 1300)...))
	segment.SetTotalLength(uint16(len(segment)))
	return segment
}
