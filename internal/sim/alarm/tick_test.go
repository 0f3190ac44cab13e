package alarm

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/sim/monotime"
)

const testTickInterval = 500 * time.Millisecond

func startTicks(t *testing.T) {
	SetTickInterval(testTickInterval)
	t.Cleanup(func() { SetTickInterval(0) })
}

func TestRoundToTickReturnsTheNextTick(t *testing.T) {
	if rounded := RoundToTick(7); rounded != 7 {
		t.Errorf("RoundToTick(7) is %d without ticks, expected 7", rounded)
	}
	startTicks(t)
	tick, interval := RoundToTick(monotime.Now()), int64(testTickInterval)
	for deadline, expected := range map[int64]int64{
		0: 0, math.MaxInt64: math.MaxInt64, tick - interval + 1: tick, tick: tick, tick + 1: tick + interval,
	} {
		if rounded := RoundToTick(deadline); rounded != expected {
			t.Errorf("RoundToTick(%d) is %d, expected %d", deadline, rounded, expected)
		}
	}
}

func TestInitialTicksDelayNoLaterDeadline(t *testing.T) {
	startTicks(t)
	now := monotime.Now()
	end, tick := now+int64(time.Hour), RoundToTick(now+int64(2*time.Hour))
	SetInitialTickInterval(time.Minute, end)
	t.Cleanup(func() { SetInitialTickInterval(0, 0) })
	if first := RoundToTick(now); RoundToTick(first+1)-first != int64(time.Minute) {
		t.Errorf("the initial ticks are %d ns apart, expected a minute", RoundToTick(first+1)-first)
	}
	if rounded := RoundToTick(tick + 1); rounded != tick+int64(testTickInterval) {
		t.Errorf("RoundToTick(%d) is %d, expected the tick after %d", tick+1, rounded, tick)
	}
}

func TestPollPrecedesTheAlarmsOfItsTick(t *testing.T) {
	startTicks(t)
	var calls []string
	expired := make(chan struct{})
	timer := NewInline(func() {
		calls = append(calls, "alarm")
		close(expired)
	})
	PollAtTicks(func() bool {
		if calls = append(calls, "poll"); len(calls) > 1 {
			return false
		}
		timer.Set(RoundToTick(monotime.Now() + 2))
		return true
	})
	<-expired
	if expected := []string{"poll", "poll", "alarm"}; !slices.Equal(calls, expected) {
		t.Errorf("calls are %q, expected %q", calls, expected)
	}
}
