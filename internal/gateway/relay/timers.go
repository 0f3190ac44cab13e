package relay

import "time"

const (
	// timerResolution spreads the heartbeats of many sessions over short iterations.
	timerResolution = 8 * time.Millisecond
	timerSlotCount  = 256
)

// timerWheel visits each session once at or after the time for which it was scheduled. Nothing is
// ever cancelled: a session decides at the visit what is due, so traffic costs no timer operation.
type timerWheel struct {
	slots [timerSlotCount][]*session
	// nextTick is the first tick that has not been visited.
	nextTick int64
	count    int
}

// schedule may visit s earlier than due if that lies beyond the wheel's span of 2 s.
func (wheel *timerWheel) schedule(s *session, due time.Duration) {
	tick := min(max(int64((due+timerResolution-1)/timerResolution), wheel.nextTick), wheel.nextTick+timerSlotCount-2)
	slot := &wheel.slots[tick%timerSlotCount]
	*slot = append(*slot, s)
	wheel.count++
}

func (wheel *timerWheel) advance(now time.Duration) {
	lastTick := int64(now / timerResolution)
	if wheel.count == 0 {
		wheel.nextTick = lastTick + 1
	}
	for wheel.nextTick <= lastTick {
		slot := &wheel.slots[wheel.nextTick%timerSlotCount]
		wheel.nextTick++
		wheel.count -= len(*slot)
		for _, s := range *slot {
			s.handleTimer()
		}
		clear(*slot)
		*slot = (*slot)[:0]
	}
}

// getDeadline returns the time of the next visit, or zero.
func (wheel *timerWheel) getDeadline() time.Duration {
	if wheel.count == 0 {
		return 0
	}
	tick := wheel.nextTick
	for len(wheel.slots[tick%timerSlotCount]) == 0 {
		tick++
	}
	return time.Duration(tick) * timerResolution
}
