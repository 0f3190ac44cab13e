package loop

import (
	"testing"
	"time"
	"unique"
)

func TestTurnsShrinkWhenARoundTakesTooLong(t *testing.T) {
	const sizePerMillisecond = 100 << 10
	for sessionCount, expected := range map[int]int{10: turnWriteSize, 150: sizePerMillisecond, 5000: minTurnSize} {
		var bulk bulkScheduler
		for range sessionCount - 1 {
			bulk.queue.Push(unique.Make("tenant"), nil)
		}
		now := time.Hour
		for end := now + time.Second; now < end; now += time.Millisecond {
			bulk.measureRound(sizePerMillisecond, now)
		}
		if _, writeSize := bulk.getTurnSizes(now); writeSize != expected {
			t.Errorf("one of %d sessions writes %d bytes in a turn, expected %d", sessionCount, writeSize, expected)
		}
	}
}
