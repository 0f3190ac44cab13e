package path

import "time"

const (
	// An unanswered probe is repeated at intervals that double from minProbeInterval to
	// maxProbeInterval. Two round trips are added to each.
	minProbeInterval = 4 * time.Millisecond
	maxProbeInterval = 50 * time.Millisecond
	// The silent paths of a loop together send one probe in each silentProbeSpacing, and each at least
	// one in maxSilentProbeInterval.
	silentProbeSpacing     = 2 * time.Millisecond
	maxSilentProbeInterval = time.Second
	// silenceTimeout, plus two round trips, without a receipt makes a path silent. It equals TCP's
	// minimum retransmission timeout.
	silenceTimeout        = 200 * time.Millisecond
	silenceReportInterval = 500 * time.Millisecond
)

// Receipt is the agent's answer to a probe.
type Receipt struct {
	Position uint64
	SentAt   time.Duration
	// BusyTime is the time since the agent's socket was empty, plus that of the loop's socket. It is
	// an upper bound on the queueing delay, which a longer route does not raise.
	BusyTime time.Duration
}

// prober is a path's liveness state.
type prober struct {
	// probedPosition and probedAt are the fields of the latest probe, and latestReceipt the newest answer.
	probedPosition uint64
	probedAt       time.Duration
	latestReceipt  Receipt
	// skippedAt is the last time at which light traffic counted as delivered without a probe.
	skippedAt time.Duration
	// unansweredSince starts the wait for a receipt. It is zero if the latest probe has one.
	unansweredSince time.Duration
	// While a probe is unanswered, the next one is due at repeatAt.
	repeatAt, repeatInterval time.Duration
	// silenceReportAt is the time of the next Effects.OnSilence, or zero if the path is live.
	silenceReportAt                 time.Duration
	minRoundTrip, smoothedRoundTrip time.Duration
	// nextVisit is the time of the earliest scheduled HandleTimer, or zero.
	nextVisit time.Duration
}

// IsSilent reports whether the host does not answer. A silent path carries nothing but its probes.
func (path *Path) IsSilent() bool { return path.silenceReportAt != 0 }

// GetRoundTrip returns the smoothed round-trip time to the agent, or zero before the first receipt.
func (path *Path) GetRoundTrip() time.Duration { return path.smoothedRoundTrip }

// RequestProbe sends a probe unless one is unanswered. Probes repeat until the host answers.
func (path *Path) RequestProbe() {
	if path.unansweredSince == 0 {
		path.sendProbe()
	}
}

// IsInTransit reports whether no receipt has followed the packets sent at sentAt, and then requests one.
func (flow *Flow) IsInTransit(sentAt time.Duration) bool {
	path := flow.vm.path
	if sentAt < path.latestReceipt.SentAt {
		return false
	}
	path.RequestProbe()
	return true
}

// probeIfDue follows each transmission. A path with little traffic needs few probes, because
// the guests' ACKs also show what has been delivered.
func (path *Path) probeIfDue() {
	path.raiseMTUIfDue()
	spacing := path.window.size / 2
	if !path.turns.isEmpty() {
		spacing /= 2
	}
	duePosition := max(path.probedPosition, path.window.deliveredPosition) + uint64(spacing)
	if path.window.sentPosition < duePosition {
		return
	}
	// Half a window in silenceTimeout is too little to build a queue.
	if now := path.scheduler.getTime(); path.unansweredSince == 0 && now-max(path.probedAt, path.skippedAt) >= silenceTimeout {
		path.skippedAt = now
		path.window.markDelivered(duePosition)
		return
	}
	path.sendProbe()
}

func (path *Path) sendProbe() {
	now := path.scheduler.getTime()
	if path.unansweredSince == 0 {
		path.unansweredSince, path.repeatInterval = now, minProbeInterval
	}
	path.probedPosition, path.probedAt = path.window.sentPosition, now
	path.effects.SendProbe(path.probedPosition)
	path.startProbeTimer(now)
}

func (path *Path) startProbeTimer(now time.Duration) {
	interval := min(path.repeatInterval+2*path.smoothedRoundTrip, silenceTimeout)
	if path.IsSilent() {
		interval = max(interval, min(time.Duration(path.scheduler.silentPathCount)*silentProbeSpacing, maxSilentProbeInterval))
	}
	path.repeatAt = now + max(interval, path.getQueueTimeout())
	path.scheduleVisit()
}

func (path *Path) scheduleVisit() {
	if path.nextVisit == 0 || path.repeatAt+time.Millisecond <= path.nextVisit {
		path.nextVisit = path.scheduler.timers.Schedule(path, path.repeatAt)
	}
}

// HandleTimer implements timerwheel.Timer.
func (path *Path) HandleTimer() {
	now := path.scheduler.getTime()
	if now < path.nextVisit {
		return
	}
	path.nextVisit = 0
	switch {
	case path.unansweredSince == 0:
	case now < path.repeatAt:
		path.scheduleVisit()
	case len(path.tenants) == 0:
		// The next VM on this path finds out again whether the host answers.
		path.endWait()
		path.window.markDelivered(path.window.sentPosition)
	default:
		path.adoptLinkDelay(now)
		path.repeatInterval = min(2*path.repeatInterval, maxProbeInterval)
		path.sendProbe()
		path.checkSilence(now)
	}
}

func (path *Path) checkSilence(now time.Duration) {
	duration := now - path.unansweredSince
	if duration < silenceTimeout+2*max(path.smoothedRoundTrip, path.getMinTimeout()) || now < path.silenceReportAt {
		return
	}
	if !path.IsSilent() {
		path.scheduler.silentPathCount++
	}
	path.silenceReportAt = now + silenceReportInterval
	path.effects.OnSilence(duration)
}

// endWait ends the wait for a receipt, and any silence.
func (path *Path) endWait() {
	if path.IsSilent() {
		path.scheduler.silentPathCount--
	}
	path.unansweredSince, path.silenceReportAt = 0, 0
}

// HandleReceipt frees the window up to the receipt's position. It ignores a duplicate, one that a
// later receipt has overtaken, and one for a probe that was not sent.
func (path *Path) HandleReceipt(receipt Receipt) {
	latest := path.latestReceipt
	isOld := receipt.Position < latest.Position || (receipt.Position == latest.Position && receipt.SentAt <= latest.SentAt)
	if isOld || receipt.SentAt < latest.SentAt || receipt.Position > path.probedPosition || receipt.SentAt > path.probedAt {
		return
	}
	roundTrip := max(path.scheduler.getTime()-receipt.SentAt, 1)
	// The length of a freeze says nothing about the next round trip.
	sample := min(roundTrip, silenceTimeout+2*path.smoothedRoundTrip)
	if path.smoothedRoundTrip == 0 {
		path.minRoundTrip, path.smoothedRoundTrip = sample, sample
	}
	path.minRoundTrip = min(path.minRoundTrip, sample)
	path.smoothedRoundTrip += (sample - path.smoothedRoundTrip) / 4
	path.measureCongestion(receipt)
	path.applyReceipt(receipt, min(roundTrip-path.minRoundTrip, receipt.BusyTime))
	path.advanceMTUSearch(receipt)
	path.confirmDelay()
}

func (path *Path) applyReceipt(receipt Receipt, queueingDelay time.Duration) {
	now := path.scheduler.getTime()
	hasLostPackets := path.IsSilent() && receipt.SentAt-path.unansweredSince >= silenceTimeout/2
	path.window.markDelivered(receipt.Position)
	path.window.adjustSize(int(receipt.Position-path.latestReceipt.Position), path.scheduler.getMinWindow(), receipt.SentAt, queueingDelay, now)
	path.latestReceipt = receipt
	path.endWait()
	if receipt.Position < path.probedPosition {
		path.unansweredSince, path.repeatInterval = now, minProbeInterval
		path.startProbeTimer(now)
	}
	path.markReady()
	if hasLostPackets {
		path.effects.OnRecovery()
	}
}
