package loop

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// takeSegments returns the TCP segments that the loop has to send.
func (loop fuzzLoop) takeSegments() (segments []header.TCP) {
	loop.finishIteration(0)
	collectSegment := func(_ netip.AddrPort, datagram []byte) {
		if _, isProbe := tunnel.ParseProbe(datagram); !isProbe {
			segments = append(segments, slices.Clone(header.IPv4(datagram[tunnel.HeaderSize:]).Payload()))
		}
	}
	loop.receiveDatagrams(collectSegment)
	return segments
}

func TestAbortedHandshakeIsResetBeforeItsTickle(t *testing.T) {
	loop := newFuzzLoop(t)
	loop.config.HostTimeout = time.Minute
	leg, failure := loop.connectGuest(&relay{request: loop.newRequest()})
	if failure != nil {
		t.Fatal(failure)
	}
	syn := loop.takeSegments()[0]
	leg.abort()
	loop.now += tickleInterval
	loop.expireClosedLegs()
	segments := loop.takeSegments()
	if len(segments) != 2 || segments[0].Flags() != header.TCPFlagRst || segments[0].SequenceNumber() != syn.SequenceNumber()+1 {
		t.Fatalf("the loop sent %x after the SYN %x, expected a RST with the next sequence number, and a tickle", segments, syn)
	}
}
