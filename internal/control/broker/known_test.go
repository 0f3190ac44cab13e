package broker

import (
	"math/rand/v2"
	"testing"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// A shortage of CPU time makes the gateways of the VM's zone congested.
func TestKnownBugCongestedZoneGivesSessionsToAnother(t *testing.T) {
	gateways, random := newZonedGateways("aabbcc"), rand.New(rand.NewPCG(1, 2))
	for _, local := range gateways[:2] {
		local.Report.CongestionRate = 3 * congestionRateStep
	}
	for range 100 {
		if selectGateways(gateways, "a", random)[0].getZone() != "a" {
			return
		}
	}
	t.Error("all of 100 first offers are in the VM's zone, expected one in another; if the bug is fixed, update the known issues")
}
