//go:build unix

package admission

import (
	"math"
	"testing"
	"time"
)

func TestHandshakeRateFollowsTheFreeCPUTime(t *testing.T) {
	const processorCount = 2
	var cpuTime time.Duration
	now, paced := time.Now(), newPacer(processorCount, func() time.Duration { return cpuTime })
	// The phases follow each other, so each starts at the rate of the previous one.
	for _, phase := range []struct {
		name                   string
		handshakeCost          time.Duration
		otherCoreCount         float64
		expectedHandshakeCount float64
	}{
		{"idle", 400 * time.Microsecond, 0, 4250},
		{"flood", 400 * time.Microsecond, 1.2, 2000},
		{"sessions", 400 * time.Microsecond, 0.5, 3000},
		{"slow processors", time.Millisecond, 0, 2000},
	} {
		handshakeCount := 0.0
		for start := now; now.Sub(start) < 3*time.Second; {
			delay := paced.reserveHandshake(now)
			now, cpuTime = now.Add(delay), cpuTime+phase.handshakeCost+time.Duration(phase.otherCoreCount*float64(delay))
			if now.Sub(start) >= 2*time.Second {
				handshakeCount++
			}
		}
		if math.Abs(handshakeCount/phase.expectedHandshakeCount-1) > 0.05 {
			t.Errorf("%s: %.0f handshakes in the third second, expected %.0f", phase.name, handshakeCount, phase.expectedHandshakeCount)
		}
	}
}

func TestConnectionLimitFollowsProcessorsAndMemory(t *testing.T) {
	for _, test := range []struct {
		processorCount int
		memoryBudget   int64
		expected       int
	}{{1, 64 << 30, 4096}, {32, 64 << 30, 65536}, {32, 1 << 30, 16384}, {32, 0, 4096}} {
		if limit := ComputeConnectionLimit(test.processorCount, test.memoryBudget); limit != test.expected {
			t.Errorf("%+v: the limit is %d", test, limit)
		}
	}
}
