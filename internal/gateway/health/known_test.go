package health

import (
	"testing"
	"time"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

func TestKnownBugLinksToFewHostsDegradeNoGateway(t *testing.T) {
	for _, silentHostCount := range []int{1, testHostCount/10 - 1} {
		var gateway testGateway
		if status := gateway.runFor(time.Hour, Input{Sample: Sample{SilentHostCount: silentHostCount}, Peers: healthyInput.Peers}); status.Reason != "" {
			t.Errorf("the reason is %q with %d silent hosts, expected none; if the bug is fixed, update the known issues", status.Reason, silentHostCount)
		}
	}
}

func TestKnownBugAtMostHalfOfTheGatewaysBecomeDegraded(t *testing.T) {
	var gateway testGateway
	degraded := Peer{Sample: lossySample, IsDegraded: true}
	if status := gateway.runFor(time.Hour, Input{Sample: lossySample, Peers: []Peer{degraded, degraded, {}}}); status.Reason != "" {
		t.Errorf("the reason is %q, expected none; if the bug is fixed, update the known issues", status.Reason)
	}
}
