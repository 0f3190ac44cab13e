//go:build unix

package admission

import (
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	// minRatePerProcessor is the handshakes per second that a busy process still admits.
	minRatePerProcessor = 1000
	// targetUtilization leaves the accept loop the time to notice a flood.
	targetUtilization = 0.85
	pacerWindow       = 100 * time.Millisecond
	// burstsPerSecond makes a burst last 10 ms, well above the resolution of timers.
	burstsPerSecond = 100
)

// pacer limits the rate of handshakes, since most of a connection's cost follows its key exchange.
//
// It divides all CPU time of the process by the handshakes, and admits as many as fit targetUtilization.
// So the time for sessions and for refusing a flood lowers the rate. It does no locking.
type pacer struct {
	processorCount int
	readCPUTime    func() time.Duration
	limiter        *rate.Limiter

	windowStart    time.Time
	initialCPUTime time.Duration
	handshakeCount int
}

func newPacer(processorCount int, readCPUTime func() time.Duration) *pacer {
	minRate := minRatePerProcessor * processorCount
	return &pacer{processorCount: processorCount, readCPUTime: readCPUTime, limiter: rate.NewLimiter(rate.Limit(minRate), minRate/burstsPerSecond)}
}

// reserveHandshake returns the delay after which a handshake may start.
func (pacer *pacer) reserveHandshake(now time.Time) time.Duration {
	if now.Sub(pacer.windowStart) >= pacerWindow {
		cpuTime := pacer.readCPUTime()
		measuredRate := float64(pacer.handshakeCount) / max(cpuTime-pacer.initialCPUTime, time.Millisecond).Seconds()
		limit := max(targetUtilization*measuredRate, minRatePerProcessor) * float64(pacer.processorCount)
		pacer.limiter.SetLimitAt(now, rate.Limit(limit))
		pacer.limiter.SetBurstAt(now, int(limit/burstsPerSecond))
		pacer.windowStart, pacer.initialCPUTime, pacer.handshakeCount = now, cpuTime, 0
	}
	pacer.handshakeCount++
	return pacer.limiter.ReserveN(now, 1).DelayFrom(now)
}

func readProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
