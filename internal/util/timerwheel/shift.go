package timerwheel

import (
	"cmp"
	"time"
)

// maxClockDistance keeps the sums of shifted times far from an overflow.
const maxClockDistance = 50 * 365 * 24 * time.Hour

// Shift converts another process's monotonic times to local ones, and so keeps their age.
type Shift time.Duration

// NewShift takes the same moment on both clocks.
func NewShift(foreignNanoseconds int64, now time.Duration) Shift {
	return Shift(now - clampTime(foreignNanoseconds))
}

func clampTime(nanoseconds int64) time.Duration {
	return min(max(time.Duration(nanoseconds), -maxClockDistance), maxClockDistance)
}

// ConvertTime returns zero only for zero, which means unset. A time before the local clock's start is negative.
func (shift Shift) ConvertTime(foreignNanoseconds int64) time.Duration {
	if foreignNanoseconds == 0 {
		return 0
	}
	return cmp.Or(clampTime(foreignNanoseconds)+time.Duration(shift), 1)
}

// ConvertDeadline is ConvertTime for a time that a Wheel may get, and never returns a negative one.
func (shift Shift) ConvertDeadline(foreignNanoseconds int64) time.Duration {
	if deadline := shift.ConvertTime(foreignNanoseconds); deadline >= 0 {
		return deadline
	}
	return 1
}
