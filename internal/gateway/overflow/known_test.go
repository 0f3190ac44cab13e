package overflow

import "testing"

// docs/known-issues.md has these bugs, so each test expects the wrong result.

func TestKnownBugFloodWithoutAnOverflowGetsNoLimit(t *testing.T) {
	m := &loopModel{}
	flood := m.addGuest(1, loopCapacity+socketCapacity*9/10, 0)
	m.runIntervals(1)
	flood.offeredCount = loopCapacity
	if m.runIntervals(60 * intervalsPerSecond); flood.limitCount != 0 || m.queuedCount < loopCapacity {
		t.Errorf("the limit is %d and %d datagrams wait after a minute, expected no limit and over an interval's; if the bug is fixed, update the known issues", flood.limitCount, m.queuedCount)
	}
}

func TestKnownBugFloodGetsNoLimitAtItsFirstOverflow(t *testing.T) {
	m := &loopModel{}
	flood := m.addGuest(1, 20*loopCapacity, 0)
	if m.runIntervals(1); flood.limitCount != 0 || m.overflowCount != 1 {
		t.Errorf("the limit is %d after %d overflows, expected none after 1; if the bug is fixed, update the known issues", flood.limitCount, m.overflowCount)
	}
}
