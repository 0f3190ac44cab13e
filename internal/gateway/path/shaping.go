package path

import (
	"time"

	"github.com/ovgate/ovgate/internal/gateway/tcp"
)

// This file applies the Link's rate to the flows of one loop. Each byte is charged once: data for the guest when
// it is sent, and the guest's data at the window update that permits it, or else at its arrival.

const (
	// A packet below minBulkCost is an interactive message, which no window could hold back.
	minBulkCost = 640
	// minLateCount late receipts tell a full queue from random loss on a busy machine.
	minLateCount = 3
	// linkProbeInterval separates a loop's probes for the Link.
	linkProbeInterval = minLinkEpoch / 5
)

// SetLink shares link with the other loops of the gateway. It must precede the first NewPath.
func (scheduler *Scheduler) SetLink(link *Link) { scheduler.link = link }

// shaping is a path's state for the Link.
type shaping struct {
	// episode is the last one in which the path has shown the queue.
	episode uint64
	// lostAt is the last time at which a connection missed a segment.
	lostAt time.Duration
	// lateCount counts the consecutive receipts with more than linkTargetDelay.
	lateCount int
}

// IsShaped reports whether the Link limits the path's bulk traffic.
func (path *Path) IsShaped() bool {
	return path.shaping.episode != 0 && path.shaping.episode == path.scheduler.link.episode.Load()
}

// reportLinkDelay follows measureCongestion. Only a delay that grows or loses packets starts an episode, since a route does neither.
func (path *Path) reportLinkDelay(receipt Receipt) {
	state, link, now := &path.shaping, path.scheduler.link, path.scheduler.getTime()
	delay := max(0, now-receipt.SentAt-receipt.BusyTime-path.minRoundTrip)
	if state.lateCount++; delay <= linkTargetDelay {
		state.lateCount = 0
	}
	hasLoss := state.lostAt >= receipt.SentAt-minLinkEpoch
	isGrowing := path.congestion.excessDelay > 0 && now < path.scheduler.linkQueue.pacingEnd
	if !path.IsShaped() && (isGrowing || hasLoss && state.lateCount >= minLateCount || state.lateCount > 0 && link.episode.Load() != 0) {
		state.episode = link.joinEpisode(now)
	}
	if path.IsShaped() {
		link.addSample(linkSample{delay: delay, sentAt: receipt.SentAt, hasLoss: hasLoss}, now)
	}
}

// limitToLinkTurn lets a flow without a turn send a short message, and no window update.
func (flow *Flow) limitToLinkTurn(dataCost, updateCost int) (int, int) {
	switch turnCost := int(flow.linkTurnCost); {
	case turnCost > 0:
		if flow.getPacingInterval() > 0 {
			turnCost = pacedTurnCost // The next turn is a whole interval later.
		}
		return min(dataCost, turnCost), min(updateCost, turnCost)
	case flow.hasShapedData:
		return 0, 0
	}
	return min(dataCost, minLinkTurnCost), 0
}

// chargeTransmission takes a transmission of sentCost on a shaped path. hasAllowance ends the flow's turn.
func (flow *Flow) chargeTransmission(status *tcp.Status, sentCost int, hasAllowance bool) {
	if !status.HasSentNewData || sentCost < minBulkCost {
		sentCost = 0
	}
	cost := sentCost + convertToCost(status.WindowIncrement, status.ReceiveSegmentSize)
	flow.prepaidSize += int32(status.WindowIncrement)
	if hasAllowance {
		flow.hasShapedData = status.BacklogSize > 0 || sentCost > 0
		if flow.linkTurnCost > 0 {
			cost, flow.linkTurnCost = max(cost, PacketCost)-int(flow.linkTurnCost), 0
		}
	}
	if cost != 0 {
		flow.vm.path.scheduler.link.chargeTenant(flow.vm.tenantName, cost, 0, flow.getTime())
	}
}

// chargeArrival takes size bytes from the guest on a shaped path.
func (flow *Flow) chargeArrival(size int) {
	prepaidSize := min(size, int(flow.prepaidSize))
	flow.prepaidSize -= int32(prepaidSize)
	flow.countDelivery(size, size-prepaidSize, int(flow.receiveSegmentSize))
}

// countDelivery takes size bytes that have crossed the link in either direction, unchargedSize of which still need a charge.
func (flow *Flow) countDelivery(size, unchargedSize, segmentSize int) {
	if size+PacketCost < minBulkCost {
		return
	}
	path, now := flow.vm.path, flow.getTime()
	scheduler := path.scheduler
	scheduler.link.chargeTenant(flow.vm.tenantName, convertToCost(unchargedSize, segmentSize), convertToCost(size, segmentSize), now)
	if now >= scheduler.linkProbeAt && path.unansweredSince == 0 {
		scheduler.linkProbeAt = now + linkProbeInterval
		path.sendProbe()
	}
}

// linkBacklog holds the flows of one tenant that wait for a turn on the Link. It implements timerwheel.Timer.
type linkBacklog struct {
	scheduler  *Scheduler
	tenantName string
	// queues alternate. The second has the flows whose last turn has left a backlog.
	queues    [2]fifo[*Flow]
	nextIndex int
	flowCount int
	// turnCost is zero, or that of the turn that is reserved for dueAt.
	turnCost int
	dueAt    time.Duration
}

// awaitLinkTurn queues the flow. hasHadTurn is set if it has just used one.
func (flow *Flow) awaitLinkTurn(hasHadTurn bool) {
	if flow.awaitsLinkTurn {
		return
	}
	scheduler, name := flow.vm.path.scheduler, flow.vm.tenantName
	backlog := scheduler.linkBacklogs[name]
	if backlog == nil {
		backlog = &linkBacklog{scheduler: scheduler, tenantName: name}
		scheduler.linkBacklogs[name] = backlog
		scheduler.readyBacklogs.push(backlog)
	}
	queue := &backlog.queues[0]
	if hasHadTurn {
		queue = &backlog.queues[1]
	}
	queue.push(flow)
	backlog.flowCount++
	flow.awaitsLinkTurn = true
}

func (backlog *linkBacklog) HandleTimer() { backlog.scheduler.readyBacklogs.push(backlog) }

// serveFlows gives the turns that are due.
func (backlog *linkBacklog) serveFlows() {
	scheduler := backlog.scheduler
	for now := scheduler.getTime(); backlog.flowCount > 0; {
		if backlog.turnCost == 0 {
			backlog.turnCost, backlog.dueAt = scheduler.link.reserveTurn(backlog.tenantName, backlog.flowCount, now)
		}
		if now < backlog.dueAt {
			scheduler.timers.Schedule(backlog, backlog.dueAt)
			return
		}
		if backlog.queues[backlog.nextIndex].isEmpty() {
			backlog.nextIndex = 1 - backlog.nextIndex
		}
		flow := backlog.queues[backlog.nextIndex].pop()
		flow.awaitsLinkTurn, flow.linkTurnCost = false, int32(backlog.turnCost)
		backlog.nextIndex, backlog.flowCount, backlog.turnCost = 1-backlog.nextIndex, backlog.flowCount-1, 0
		flow.Submit()
	}
	delete(scheduler.linkBacklogs, backlog.tenantName)
}
