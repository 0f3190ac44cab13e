package gateway

import (
	"cmp"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ovgate/ovgate/internal/gateway/loop"
)

// journal/loop-overload.md has the measurements for these values. A sample is taken in each locator.ProbeInterval.
const (
	// maxLoopDelay is half of TCP's minimum retransmission timeout, beyond which the guests'
	// retransmissions add to the load.
	maxLoopDelay = 100 * time.Millisecond
	// overloadSampleCount samples outlast the backlog of a short freeze or of a resume.
	overloadSampleCount = 5

	// A recovery starts at initialRecoveryFraction of the sessions in each second, and at least at
	// minRecoveryRate. The rate doubles in five samples below maxRecoveryDelay, up to maxRecoveryRate.
	maxRecoveryDelay        = 20 * time.Millisecond
	initialRecoveryFraction = 0.02
	minRecoveryRate         = 20
	maxRecoveryRate         = 10000
	recoveryGrowthFactor    = 1.15
)

// overloadDetector decides, without I/O, whether one loop is overloaded. It counts up for a delay of
// maxLoopDelay or more and down for a shorter one, and changes its state only at the ends of the range.
type overloadDetector struct {
	count        int
	isOverloaded atomic.Bool
}

func (detector *overloadDetector) addSample(delay time.Duration) {
	if delay >= maxLoopDelay {
		detector.count = min(detector.count+1, overloadSampleCount)
	} else {
		detector.count = max(detector.count-1, 0)
	}
	if detector.count == 0 || detector.count == overloadSampleCount {
		detector.isOverloaded.Store(detector.count > 0)
	}
}

// loadControl limits a gateway's new connections, without I/O. After an overload it raises the limit
// gradually, because the refused clients would return together and overload the gateway again.
type loadControl struct {
	isOverloaded bool
	// recoveryRate is zero once the recovery has ended. isRecoveryPaused suspends it for one sample.
	recoveryRate     rate.Limit
	isRecoveryPaused bool
}

func (control *loadControl) addSample(isOverloaded bool, delay time.Duration, sessionCount int) {
	control.isOverloaded, control.isRecoveryPaused = isOverloaded, delay >= maxRecoveryDelay
	switch {
	case isOverloaded:
		control.recoveryRate = max(minRecoveryRate, initialRecoveryFraction*rate.Limit(sessionCount))
	case control.isRecoveryPaused:
	case control.recoveryRate >= maxRecoveryRate:
		control.recoveryRate = 0
	default:
		control.recoveryRate *= recoveryGrowthFactor
	}
}

func (control loadControl) isRefusing() bool { return control.getAdmissionRate() == 0 }

// getAdmissionRate applies to TLS connections, and separately to public ones.
func (control loadControl) getAdmissionRate() rate.Limit {
	switch {
	case control.recoveryRate == 0:
		return rate.Inf
	case control.isOverloaded || control.isRecoveryPaused:
		return 0
	}
	return control.recoveryRate
}

// monitoredLoop is an event loop with the state of its load.
type monitoredLoop struct {
	*loop.Loop
	overloadDetector
}

// sampleLoopDelays closes the gate while at least half of the loops are overloaded. Fewer are probably
// busy with particular sessions, and not short of processors, so selectLoop only avoids them.
func (inc *incarnation) sampleLoopDelays() {
	delays, overloadedCount := make([]time.Duration, len(inc.loops)), 0
	for index, eventLoop := range inc.loops {
		delays[index] = eventLoop.SampleDelay(inc.getTime())
		inc.metrics.loopDelay.Observe(delays[index].Seconds())
		if eventLoop.addSample(delays[index]); eventLoop.isOverloaded.Load() {
			overloadedCount++
		}
	}
	slices.Sort(delays)
	previous, current := inc.gate.updateLoad(2*overloadedCount >= len(inc.loops), delays[len(delays)/2])
	if current.isRefusing() != previous.isRefusing() {
		inc.reporter.Trigger()
	}
	if current.isOverloaded && previous.recoveryRate == 0 {
		slog.Warn("event loops overloaded; limiting new sessions", "overloaded_loop_count", overloadedCount, "session_count", current.sessionCount)
	} else if current.recoveryRate == 0 && previous.recoveryRate != 0 {
		slog.Info("event loops recovered from the overload", "session_count", current.sessionCount)
	}
}

// GetAdmissionRate implements public.Gateway.
func (inc *incarnation) GetAdmissionRate() rate.Limit { return inc.gate.getStatus().getAdmissionRate() }

// selectLoop returns the loop with the fewest sessions, and an overloaded one only if all are.
func (inc *incarnation) selectLoop() *monitoredLoop {
	getCost := func(eventLoop *monitoredLoop) int {
		if eventLoop.isOverloaded.Load() {
			return loop.MaxSessionCount + eventLoop.SessionCount()
		}
		return eventLoop.SessionCount()
	}
	return slices.MinFunc(inc.loops, func(a, b *monitoredLoop) int { return cmp.Compare(getCost(a), getCost(b)) })
}
