package monotime

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestNowMatchesKernelClock(t *testing.T) {
	const tolerance = int64(100 * time.Microsecond)
	var reading unix.Timespec
	before := Now()
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading); err != nil {
		t.Fatal(err)
	}
	if after := Now(); reading.Nano() < before-tolerance || reading.Nano() > after+tolerance {
		t.Fatalf("CLOCK_MONOTONIC is %d, expected a value in [%d, %d]", reading.Nano(), before, after)
	}
}
