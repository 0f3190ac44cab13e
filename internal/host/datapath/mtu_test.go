package datapath

import (
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

func TestGuestSegmentsAreCutToTheStatedMTU(t *testing.T) {
	path, sent := newRecordedPath(t)
	for _, step := range []struct {
		mtu           uint16
		reducedCount  int
		expectedSizes []int
	}{{1000, 1, []int{924, 456}}, {9000, 0, []int{1340}}} {
		probe, datagram := tunnel.Probe{Incarnation: path.gateway.Incarnation, Size: tunnel.ProbeSize, PathMTU: step.mtu}, make([]byte, tunnel.ProbeSize)
		probe.Encode(datagram)
		path.receiveDatagram(datagram)
		if count := path.plane.countReducedPaths(); count != step.reducedCount {
			t.Fatalf("with MTU %d, %d paths are reduced, expected %d", step.mtu, count, step.reducedCount)
		}
		path.attached.SendPackets([][]byte{newLargeSegment(testVM)})
		for _, expected := range step.expectedSizes {
			if size := len(receiveValue(t, sent.packets).data); size != expected {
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
	path, sent := newRecordedPath(t)
	path.receiveDatagram(path.encodeDatagram(newSegment(ingressAddress, testVM.Address, 1)))
	path.plane.lossUntil.Store(int64(time.Hour))
	path.attached.SendPackets([][]byte{newLargeSegment(testVM)})
	if request := receiveValue(t, sent.probes); request.Purpose != tunnel.PurposeMTUCheck {
		t.Fatalf("the agent sent %+v, expected a request for an MTU check", request)
	}
}

// newLargeSegment returns a segment from vm with 1,300 bytes of payload.
func newLargeSegment(vm VM) []byte {
	segment := header.IPv4(append(newSegment(vm.Address, ingressAddress, 1), make([]byte, 1300)...))
	segment.SetTotalLength(uint16(len(segment)))
	return segment
}

// A longer route looks like congestion, and may have a smaller MTU.
func TestCongestedGatewayGetsMTUChecks(t *testing.T) {
	path, sent := newRecordedPath(t)
	path.receiveDatagram(path.encodeDatagram(newSegment(ingressAddress, testVM.Address, 1)))
	probe, datagram := tunnel.Probe{Incarnation: path.gateway.Incarnation, Size: tunnel.ProbeSize, IsCongested: true}, make([]byte, tunnel.ProbeSize)
	probe.Encode(datagram)
	path.receiveDatagram(datagram)
	receiveValue(t, sent.probes)
	for range 2 {
		path.attached.SendPackets([][]byte{newLargeSegment(testVM)})
	}
	if request := receiveValue(t, sent.probes); request.Purpose != tunnel.PurposeMTUCheck {
		t.Fatalf("after the guest's retransmission the agent sent %+v, expected a request for an MTU check", request)
	}
}
