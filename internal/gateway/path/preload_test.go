package path

import (
	"testing"
	"time"
)

func TestPreloadIsLimitedByTheRoundTrip(t *testing.T) {
	for _, row := range []struct {
		roundTrip time.Duration
		loopCount int
		expected  string
	}{
		{100 * time.Microsecond, 1, "16*data"},
		{2 * time.Millisecond, 1, "62*data"},
		{2 * time.Millisecond, 8, "31*data"},
		{2 * time.Millisecond, 1024, "data"},
	} {
		s := newScript(t)
		s.scheduler.SetFleetLoopCount(row.loopCount)
		vm := NewVM("a", s.Path)
		s.answerProbes(row.roundTrip, 0)
		for range 2 {
			s.addConns(vm, 100, testConn{name: "data", unsentSize: messageSize, isPaused: true})
			s.expect(row.expected)
			vm.BeginCatchUp()
		}
	}
}
