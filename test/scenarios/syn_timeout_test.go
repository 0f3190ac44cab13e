package scenarios

import (
	"testing"

	"github.com/ovgate/ovgate/test/harness"
)

// A busy listener can answer a SYN with a cookie, and its repetition with another initial sequence number.
func TestSYNIsNotRepeatedWithinTheRoundTrip(t *testing.T) {
	t.Parallel()
	const sessionCount = 8
	c := harness.Start(t, "--controls=1", "--gateways=1", "--gateway-flag=--loops=1", "--hosts=1")
	c.RunSim("vm", "create", "web")
	c.RunSim("fault", "network", "--delay=100ms")
	// The first session makes the path measure its round trip.
	harness.RequireEcho(t, c.OpenEchoSession("web", ""))
	countTimeouts := func() float64 {
		return harness.SumMetric(t, c.GetNode("gateway-0"), "ovgate_gateway_retransmission_timeouts_total")
	}
	initialCount := countTimeouts()
	for range sessionCount {
		c.OpenEchoSession("web", "")
	}
	if count := countTimeouts() - initialCount; count >= sessionCount {
		t.Errorf("%d handshakes without loss had %.0f timeouts, expected fewer than one each", sessionCount, count)
	}
}
