package controlplane

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// The gateway's last report waits in the socket of the frozen broker.
func TestReportAgesWhileTheBrokerIsFrozen(t *testing.T) {
	test := startCoverageTest(t)
	harness.RequireEcho(t, test.OpenEchoSession("web", ""))
	test.RunSim("node", "freeze", "control-0")
	time.Sleep(700 * time.Millisecond)
	test.RunSim("node", "freeze", "gateway-0")
	time.Sleep(maxReportAge + 100*time.Millisecond)
	test.RunSim("node", "unfreeze", "control-0")
	for start := time.Now(); time.Since(start) < time.Second; time.Sleep(20 * time.Millisecond) {
		if offers, _ := test.control.RequestOffers(t.Context(), "web"); len(offers) > 0 {
			t.Fatalf("the broker offers a gateway that has been frozen for over %s", maxReportAge)
		}
	}
}
