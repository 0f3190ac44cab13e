package gateway

import (
	"testing"
	"time"
)

func TestFirstHostChecksEndWithTheLastAnswerOrTheTimeout(t *testing.T) {
	const start = time.Minute
	var checks firstHostChecks
	for _, step := range []struct {
		silentHostCount int
		now             time.Duration
		expected        bool
	}{
		{3, start, false},
		{1, start + firstCheckTimeout - 1, false},
		{0, start + firstCheckTimeout - 1, true},
		{1, start + firstCheckTimeout, true},
	} {
		if actual := checks.areComplete(step.silentHostCount, step.now); actual != step.expected {
			t.Errorf("areComplete(%d, %s) = %t, expected %t", step.silentHostCount, step.now, actual, step.expected)
		}
	}
}
