package cli

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestDiscardingEndsOnlyIfARunningGuestDoesNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var size int64
		writer := &discardWriter{getUploadedSize: func() int64 { return size }, timeout: time.Minute}
		for _, step := range []struct {
			writeCount int
			gap        time.Duration
			progress   int64
			fails      bool
		}{{100, time.Second, 1, false}, {1, time.Hour, 0, false}, {50, time.Second, 0, false}, {10, time.Second, 0, true}} {
			var err error
			for range step.writeCount {
				time.Sleep(step.gap)
				size += step.progress
				_, err = writer.Write([]byte{0})
			}
			if (err != nil) != step.fails {
				t.Fatalf("the step %+v ended with error %v", step, err)
			}
		}
	})
}
