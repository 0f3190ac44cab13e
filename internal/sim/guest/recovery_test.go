package guest

import (
	"strings"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func TestLostFlightIsRetransmittedInSlowStart(t *testing.T) {
	t.Parallel()
	const flightSize = 40
	h := newHarness(t)
	peer := h.connect(1, manualPort)
	data := strings.Repeat("x", 1000)
	// The acknowledged segments open the congestion window for the flight.
	for range flightSize {
		h.write(data)
		peer.receiveData(data)
	}
	for range flightSize {
		h.write(data)
	}
	h.discardSegments()
	peer.waitForData(peer.ack, data)
	timeoutCount := h.vm.Statistics().RetransmissionTimeouts
	end := peer.ack + flightSize*uint32(len(data))
	for peer.ack += uint32(len(data)); peer.ack != end; {
		peer.send(flagACK, "")
		next := h.waitForSegment("next segment", func(segment header.TCP) bool { return segment.SequenceNumber() == peer.ack })
		peer.ack += uint32(len(next.Payload()))
	}
	// A slow machine may cause a few timeouts. Without slow start, at least every third segment needs one.
	if count := h.vm.Statistics().RetransmissionTimeouts - timeoutCount; count > flightSize/8 {
		t.Fatalf("a flight of %d segments needed %d further timeouts, expected at most %d", flightSize, count, flightSize/8)
	}
}
