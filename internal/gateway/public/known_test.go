package public

import (
	"slices"
	"testing"
	"time"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

// The backends recover when a second gateway starts, which has none of the first one's results.
func TestKnownBugNewCheckerReportsNoRecovery(t *testing.T) {
	const backendCount = 200
	fleet := newHealthFleet(t, 1, backendCount)
	fleet.isFailing = true
	fleet.advanceTime(3 * testHealthInterval)
	fleet.requireHealth(true)
	first, p := fleet.monitors[0], fleet.pools[0]
	second := newHealthMonitor(2, first.getTime)
	second.setPool(&publishedService{}, newPool(newHealthRecord("acme", backendCount), nil))
	fleet.monitors, fleet.isFailing = append(fleet.monitors, second), false
	fleet.advanceTime(2 * testHealthInterval)
	if !slices.ContainsFunc(p.backends, func(member *backend) bool { return first.isUnhealthy(p.getBackendKey(member)) }) {
		t.Error("every backend is healthy after two intervals, expected some to rank as unhealthy; if the bug is fixed, update the known issues")
	}
}

func TestKnownBugCookieIsAdmittedTwiceAmongManyConnections(t *testing.T) {
	var guard cookieGuard
	client := newTuple([4]byte{192, 0, 2, 1}, 1000, 80)
	guard.admitCookie(client, 77, 0)
	for index := range 2 * maxSequenceCount {
		guard.admitCookie(newTuple([4]byte{byte(index >> 16)}, uint16(index), 80), 1, 0)
	}
	if !guard.admitCookie(client, 77, time.Second) {
		t.Error("the repeated cookie is refused, expected a second admission; if the bug is fixed, update the known issues")
	}
}
