package alarm

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ovgate/ovgate/internal/sim/monotime"
)

// The ticks are the times at which the process does its work in batches. Their random offset keeps
// the processes of a machine from waking together.
var (
	tickInterval atomic.Int64
	// initialTickInterval replaces tickInterval for the deadlines before initialTicksEnd.
	initialTickInterval, initialTicksEnd atomic.Int64
	tickOffset                           = rand.Int64N(int64(time.Hour))
)

// SetTickInterval sets the time between two ticks of this process. With 0, the default, it has none.
func SetTickInterval(interval time.Duration) { tickInterval.Store(int64(interval)) }

// SetInitialTickInterval sets another time between the ticks before end, a CLOCK_MONOTONIC value in nanoseconds.
func SetInitialTickInterval(interval time.Duration, end int64) {
	initialTickInterval.Store(int64(interval))
	initialTicksEnd.Store(end - int64(interval))
}

// GetTickInterval returns the value of the last SetTickInterval.
func GetTickInterval() time.Duration { return time.Duration(tickInterval.Load()) }

// RoundToTick returns the first tick at or after deadline. It returns deadline itself if that is 0 or
// too large to round, or if the process has no ticks.
func RoundToTick(deadline int64) int64 {
	interval := tickInterval.Load()
	if deadline < initialTicksEnd.Load() {
		interval = initialTickInterval.Load()
	}
	if interval == 0 || deadline == 0 || deadline > math.MaxInt64/2 {
		return deadline
	}
	return deadline + (interval-(deadline+tickOffset)%interval)%interval
}

// PollAtTicks calls poll, which must not block, at each tick until it returns false. It precedes the
// alarms of that tick, so that a guest sees an ACK before its retransmission timer expires.
func PollAtTicks(poll func() bool) {
	done := make(chan struct{})
	var next *Alarm
	scheduleNext := func() { next.Set(RoundToTick(monotime.Now()+2) - 1) }
	next = NewInline(func() {
		if poll() {
			scheduleNext()
		} else {
			close(done)
		}
	})
	scheduleNext()
	<-done
}
