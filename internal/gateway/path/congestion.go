package path

import "time"

// A saturated link holds its queue in the network, where no socket's busy time shows it. Thousands of
// paths share that link, and each has too little traffic to fill a window. So a path whose round
// trip stays above its minimum plus maxNetworkDelay is congested, which has two effects:
//
//   - Each flow gets one turn in each pacing interval, which grows with the excess. That slows bulk
//     flows, merges frequent small messages into fewer packets, and does not delay a sparse flow.
//     It applies only while linkQueue shows that the cause is a queue.
//   - No retransmission and no probe is due before two of those round trips have passed.
//
// A link with a short queue drops packets instead, and linkLoss then sets both times. Probes tell the
// agent of the congestion, so that it stops its own retransmissions.
//
// journal/saturated-link.md has the measurements.

const (
	// maxNetworkDelay exceeds shortAckDelay, so that a Linux guest's ACK can show that there is no queue.
	maxNetworkDelay = 50 * time.Millisecond
	// The pacing interval is pacingGain times the excess, and at most maxPacingInterval.
	pacingGain        = 4
	maxPacingInterval = time.Second
	// pacedTurnCost holds most interactive messages whole.
	pacedTurnCost = quantum / 4
	// For catchUpPeriod after a resume, the VM's flows get catchUpTurnCount turns in each interval.
	// With one, the backlog of a short pause would last for tens of seconds.
	catchUpPeriod    = 5 * time.Second
	catchUpTurnCount = 16
	// A path without prompt ACKs measures its round trip after both sampleCost and minSampleInterval.
	sampleCost        = 12 * TransmissionCost
	minSampleInterval = 100 * time.Millisecond
	// maxSampleAge is the age from which a round trip is measured again if it postpones a retransmission.
	maxSampleAge = time.Second
	// A longer route looks like a queue. So the minimum rises by the congested time divided by routeChangeDivisor.
	routeChangeDivisor = 1000
)

// congestion is what a path knows of the queues in the network.
type congestion struct {
	// excessDelay is the latest round trip above the tolerated one. It is zero unless the path is congested.
	excessDelay time.Duration
	// lateSince is the arrival time of the first receipt in a series of late ones, or zero.
	lateSince                          time.Duration
	sampledAt, confirmedAt, lossyUntil time.Duration
	// unsampledSince and unsampledPosition describe the first transmission after the last probe or prompt ACK.
	unsampledSince    time.Duration
	unsampledPosition uint64
}

func (path *Path) getToleratedRoundTrip() time.Duration { return path.minRoundTrip + maxNetworkDelay }

func (path *Path) getPacingInterval() time.Duration {
	if path.congestion.excessDelay == 0 {
		return path.getLossInterval()
	}
	delay := path.scheduler.linkQueue.getQueueingDelay(path.congestion.excessDelay, path.scheduler.getTime())
	return max(min(pacingGain*delay, maxPacingInterval), path.getLossInterval())
}

// getMergeInterval returns the time for which a flow's data waits after a small message. Like Nagle's
// algorithm, that saves packets and limits no transfer, so one path's evidence suffices.
func (path *Path) getMergeInterval() time.Duration {
	if path.congestion.excessDelay == 0 || path.scheduler.getTime() >= path.scheduler.linkQueue.pacingEnd {
		return 0
	}
	return min(pacingGain*path.congestion.excessDelay, maxPacingInterval)
}

func (path *Path) getLossInterval() time.Duration {
	interval := path.scheduler.linkLoss.pacingInterval
	if interval == 0 || path.scheduler.getTime() >= path.congestion.lossyUntil {
		return 0
	}
	return interval
}

// IsCongested reports whether the agent should omit every packet that only saves time.
func (path *Path) IsCongested() bool {
	return path.congestion.excessDelay > 0 || path.getLossInterval() > 2*minLossInterval
}

// getQueueTimeout returns the time for which a packet or its answer may wait in the network, or zero.
func (path *Path) getQueueTimeout() time.Duration {
	if path.congestion.excessDelay == 0 {
		return 0
	}
	return 2 * (path.getToleratedRoundTrip() + path.congestion.excessDelay)
}

func (path *Path) getMinTimeout() time.Duration {
	if !path.IsCongested() {
		return 0
	}
	return max(path.getQueueTimeout(), path.getLossInterval())
}

// measureCongestion takes each new receipt.
func (path *Path) measureCongestion(receipt Receipt) {
	state, now := &path.congestion, path.scheduler.getTime()
	queue := &path.scheduler.linkQueue
	switch excess := now - receipt.SentAt - receipt.BusyTime - path.getToleratedRoundTrip(); {
	case excess <= 0:
		path.endDelay()
	case state.lateSince == 0:
		state.lateSince = now
		queue.addFirstSample(excess, now)
		if now < queue.pacingEnd {
			state.excessDelay = excess
		}
	case receipt.SentAt >= state.lateSince: // A freeze of the agent delays only the earlier probes.
		if state.excessDelay > 0 {
			path.minRoundTrip += min(excess, (now-state.sampledAt)/routeChangeDivisor)
		}
		state.excessDelay = excess
		queue.addSample(excess, now)
		if state.confirmedAt < queue.startedAt {
			queue.delayedPathCount++
		}
		state.confirmedAt = now
	}
	// Packets keep their order, so a receipt for a repetition means that the first probe was lost.
	isLost := path.unansweredSince != 0 && receipt.SentAt > path.unansweredSince && !path.IsSilent()
	if isLost {
		state.lossyUntil = now + lossMemory
	}
	link := &path.scheduler.linkLoss
	link.advanceEpoch(now)
	if state.sampledAt < link.epochStart {
		link.addSample(isLost)
	}
	state.sampledAt = now
	if path.IsCongested() {
		path.scheduler.congestedReceiptCount.Add(1)
	}
}

// TakeCongestedReceiptCount returns the number of receipts on congested paths since its last call. It is safe for concurrent use.
func (scheduler *Scheduler) TakeCongestedReceiptCount() int {
	return int(scheduler.congestedReceiptCount.Swap(0))
}

// endDelay follows a prompt receipt or ACK.
func (path *Path) endDelay() {
	if path.congestion.excessDelay > 0 {
		path.scheduler.linkQueue.recordDrain(path.scheduler.getTime())
	}
	path.congestion.excessDelay, path.congestion.lateSince = 0, 0
}

// confirmDelay follows a first late receipt with a probe, since the queue grows until the flows are paced.
func (path *Path) confirmDelay() {
	if path.congestion.lateSince != 0 && path.congestion.excessDelay == 0 {
		path.RequestProbe()
	}
}

// adoptLinkDelay follows a probe's timeout. If another path has just measured a queue, the probe probably
// waits there too. This path's own measurement would take two more round trips, in which that queue grows.
func (path *Path) adoptLinkDelay(now time.Duration) {
	state, queue := &path.congestion, &path.scheduler.linkQueue
	isOverdue := now-path.unansweredSince > path.getToleratedRoundTrip() && !path.IsSilent()
	if isOverdue && state.excessDelay < queue.latestExcess && now-queue.sampledAt < maxSampleAge {
		state.excessDelay, state.lateSince = queue.latestExcess, path.unansweredSince
	}
}

// recordDelivery takes the ACK of the data before position, which was first sent at sentAt.
func (path *Path) recordDelivery(position uint64, sentAt time.Duration) {
	if path.scheduler.getTime()-sentAt <= path.getToleratedRoundTrip() {
		path.endDelay()
		path.congestion.unsampledSince = 0
	}
	path.window.markDelivered(position)
	path.markReady()
}

// sampleIfDue follows the transmissions that pacing could postpone.
func (path *Path) sampleIfDue() {
	state, now := &path.congestion, path.scheduler.getTime()
	if state.unsampledSince <= path.probedAt {
		state.unsampledSince, state.unsampledPosition = now, path.window.sentPosition
	}
	if path.window.sentPosition-state.unsampledPosition >= sampleCost && now-state.unsampledSince >= minSampleInterval {
		path.RequestProbe()
	}
}

// GetMinTimeout returns the age below which the connection must not retransmit a segment. It is
// positive exactly while the path is congested.
func (flow *Flow) GetMinTimeout() time.Duration {
	path := flow.vm.path
	if path.congestion.excessDelay > 0 && flow.getTime()-path.congestion.sampledAt >= maxSampleAge {
		path.RequestProbe()
	}
	return path.getMinTimeout()
}

// BeginCatchUp follows the end of the VM's pause.
func (vm *VM) BeginCatchUp() {
	vm.catchUpEnd, vm.preloadCount = vm.path.scheduler.getTime()+catchUpPeriod, 0
}

func (flow *Flow) getPacingInterval() time.Duration {
	interval := flow.vm.path.getPacingInterval()
	if interval > 0 && flow.getTime() < flow.vm.catchUpEnd {
		return interval / catchUpTurnCount
	}
	return interval
}

// getNextTurnTime returns a time in the past unless the path is congested.
func (flow *Flow) getNextTurnTime() time.Duration {
	return max(flow.lastTurnAt+flow.getPacingInterval(), flow.smallMessageAt+flow.vm.path.getMergeInterval(), flow.getHoldEnd())
}

// HoldFlows keeps the flows with IsTransferable from sending data and window updates before the time end. It is safe for concurrent use.
func (scheduler *Scheduler) HoldFlows(end time.Duration) { scheduler.holdEnd.Store(int64(end)) }

func (flow *Flow) getHoldEnd() time.Duration {
	if !flow.IsTransferable {
		return 0
	}
	return time.Duration(flow.vm.path.scheduler.holdEnd.Load())
}

// pacingTimer is a Flow that waits for getNextTurnTime. It implements timerwheel.Timer.
type pacingTimer Flow

func (flow *Flow) startPacingTimer() {
	if !flow.hasPacingTimer {
		flow.hasPacingTimer = true
		flow.vm.path.scheduler.timers.Schedule((*pacingTimer)(flow), flow.getNextTurnTime())
	}
}

func (timer *pacingTimer) HandleTimer() {
	timer.hasPacingTimer = false
	(*Flow)(timer).Submit()
}
