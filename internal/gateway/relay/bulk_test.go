package relay

import (
	"testing"
	"time"
)

func TestBulkLimitFollowsInteractiveTraffic(t *testing.T) {
	const sessionCount = 4
	limiter := bulkLimiter{limit: maxBulkLimit, interactiveUntil: time.Second}
	saturate := func(now time.Duration) int {
		for range 1000 {
			limiter.adjustLimit(sessionCount*limiter.limit, now)
		}
		return sessionCount * limiter.limit
	}
	if size := saturate(0); size > interactiveIterationSize {
		t.Errorf("an iteration beside interactive traffic has %d bytes, expected at most %d", size, interactiveIterationSize)
	}
	if size := saturate(time.Second); size < bulkIterationSize/2 {
		t.Errorf("an iteration after the interactive period has %d bytes, expected at least %d", size, bulkIterationSize/2)
	}
}
