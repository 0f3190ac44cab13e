package loop

import (
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/gateway/tcp"
)

// The packet that ends an outage does not show that the guest's other connections have lost no data in it.
func TestPauseAfterASilenceProbesIdleConnections(t *testing.T) {
	guest := startMigratingGuest(t)
	guest.config.HostTimeout = time.Minute
	loop, epoch := &transferLoop{fuzzLoop: guest.fuzzLoop}, guest.leg.route.location.Epoch
	for _, silence := range []time.Duration{time.Second, 14 * time.Second, time.Second, tcp.MaxUnprobedOutage + time.Millisecond} {
		loop.now += silence
		guest.sendSegment(guest.source, epoch, header.TCPFlagAck)
		loop.takeSegments()
		loop.now += 20 * time.Millisecond
		guest.sendSegment(guest.source, epoch, header.TCPFlagAck)
		epoch++
		guest.announceRun(guest.source, epoch, 0)
		hasProbe := slices.ContainsFunc(loop.takeSegments(), func(segment header.TCP) bool { return len(segment.Payload()) > 0 })
		if expected := silence > tcp.MaxUnprobedOutage; hasProbe != expected {
			t.Errorf("after a silence of %s, hasProbe is %t, expected %t", silence, hasProbe, expected)
		}
		guest.sendSegment(guest.source, epoch, header.TCPFlagAck)
		loop.takeSegments()
	}
}
