// Package monotime reads CLOCK_MONOTONIC, which all processes of one machine share. In a run on
// several machines, it adds the offset to the run's clock.
package monotime

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// The runtime's monotonic reading is CLOCK_MONOTONIC minus an offset that it does not export.
// Measuring the offset once lets Now use the vDSO instead of a system call.
var baseTime, baseNanoseconds = measureBase()

// measureBase returns a runtime time and the CLOCK_MONOTONIC value at that time. It keeps the
// shortest of several samples, because the thread may be preempted inside any one of them.
func measureBase() (base time.Time, nanoseconds int64) {
	shortest := time.Hour
	for range 32 {
		var reading unix.Timespec
		before := time.Now()
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading); err != nil {
			panic(fmt.Sprintf("read CLOCK_MONOTONIC: %v", err))
		}
		if elapsed := time.Since(before); elapsed < shortest {
			shortest, base, nanoseconds = elapsed, before.Add(elapsed/2), reading.Nano()
		}
	}
	return base, nanoseconds
}

// Now returns CLOCK_MONOTONIC in nanoseconds.
func Now() int64 { return baseNanoseconds + int64(time.Since(baseTime)) + getOffset() }

// Until returns the duration until deadline, a CLOCK_MONOTONIC value in nanoseconds.
func Until(deadline int64) time.Duration { return time.Duration(deadline - Now()) }
