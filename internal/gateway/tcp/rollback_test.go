package tcp

import (
	"testing"
	"time"
)

// A guest that continues from an earlier copy has the clock of that copy.
func TestRepairFollowsAClockThatHasSteppedBack(t *testing.T) {
	s := startRestartScript(t, true, fullSize)
	s.now += time.Minute
	s.sendSegment(fullSize, 0)
	s.pauseFor(8*time.Second, 0, 0)
	s.stoppedTime = time.Minute
	s.Flush(s.now)
	s.sendSegment(fullSize, 0)
	s.now += time.Second
	s.RunTimers(s.now)
	s.Flush(s.now)
	if s.sendSegment(fullSize, 5); len(s.received) != fullSize+5 {
		t.Errorf("received %d bytes, expected %d; TS.Recent is %d at the guest's time %d", len(s.received), fullSize+5, s.timestamps.recent, s.getGuestTimestamp())
	}
}
