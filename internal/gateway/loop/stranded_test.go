package loop

import (
	"testing"
	"time"
)

func TestHostGetsItsOwnTimeoutDuringASuspicion(t *testing.T) {
	var r route
	for _, step := range []struct {
		now                     time.Duration
		isHostHeard, isStranded bool
	}{
		{2 * time.Second, false, false},
		{3 * time.Second, false, true},
		{time.Minute, true, false},
		{time.Minute + 1500*time.Millisecond, false, false},
		{time.Minute + 2*time.Second, false, true},
	} {
		if isStranded := r.reviewStranding(step.isHostHeard, 0, step.now); isStranded != step.isStranded {
			t.Errorf("step %+v: stranded is %t", step, isStranded)
		}
	}
}
