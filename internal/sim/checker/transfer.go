package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

const (
	// transferUncertainty is the time around a transfer in which the failure of either gateway may end the session, or not.
	transferUncertainty = time.Second
	// A gap's window has the frames that were on their way from gapWindowLead before the event, until gapWindowDuration after it.
	gapWindowLead     = promisedMaxStall
	gapWindowDuration = time.Second
)

// indexTransfers gives each session its transfers. Both gateways record each, since one that is killed can lose its last records.
func (checker *checker) indexTransfers() {
	bySession := map[string][]Transfer{}
	for _, transfer := range slices.SortedFunc(slices.Values(checker.Transfers), func(a, b Transfer) int {
		return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Time, b.Time))
	}) {
		if earlier := bySession[transfer.SessionID]; len(earlier) == 0 || earlier[len(earlier)-1].Term != transfer.Term {
			bySession[transfer.SessionID] = append(earlier, transfer)
		}
	}
	for _, session := range checker.sessions {
		if session.isOpened() {
			session.transfers = bySession[session.attempt.ProductID]
			checker.report.Traffic.TransferCount += len(session.transfers)
		}
	}
}

// getHolder returns the gateway that had the session at instant, or its first or last one.
func (session *session) getHolder(instant int64) string {
	for _, transfer := range slices.Backward(session.transfers) {
		if transfer.Time <= instant {
			return transfer.Successor
		}
	}
	return session.attempt.Gateway
}

// isHitBy reports whether fault concerns the session, whose first reset was at resetTime.
func (session *session) isHitBy(fault Fault, resetTime int64) bool {
	if _, hasFailedOver := session.findFailover(fault); hasFailedOver {
		return false
	}
	source := session.attempt.Gateway
	for _, transfer := range session.transfers {
		if time.Duration(transfer.Time-fault.Start).Abs() <= transferUncertainty && (fault.Gateway == source || fault.Gateway == transfer.Successor) {
			return resetTime != never
		}
		source = transfer.Successor
	}
	return session.getHolder(fault.Start) == fault.Gateway
}

// collectHolderIntervals returns those of a gateway's intervals that began while it was the session's holder.
func (session *session) collectHolderIntervals(byGateway map[string]intervalSet) intervalSet {
	if len(session.transfers) == 0 {
		return byGateway[session.attempt.Gateway]
	}
	var held []interval
	for gateway, intervals := range byGateway {
		for _, span := range intervals {
			if session.getHolder(span.start) == gateway {
				held = append(held, span)
			}
		}
	}
	return newIntervalSet(held)
}

// measureGaps takes one sample for each transfer and each client fault of a session with traffic.
func (checker *checker) measureGaps() {
	var transferGaps, reattachGaps []int64
	report := checker.report
	for _, session := range checker.sessions {
		for _, transfer := range session.transfers {
			if gap, hasFrames := checker.measureGap(session, transfer.Time-int64(gapWindowLead), transfer.Time); hasFrames && !transfer.IsFailover {
				transferGaps = append(transferGaps, gap)
				checker.raiseMaximum("transfer_gap_max_ms", &report.TransferGapMaxMs, gap, session)
			}
		}
		for _, faultTime := range session.interruptionTimes {
			if gap, hasFrames := checker.measureGap(session, faultTime, faultTime); hasFrames {
				reattachGaps = append(reattachGaps, gap)
				checker.raiseMaximum("reattach_gap_max_ms", &report.ReattachGapMaxMs, gap, session)
			}
		}
	}
	report.TransferGap, report.ReattachGap = summarizeDurations(transferGaps), summarizeDurations(reattachGaps)
	report.TransferGapP99Ms = report.TransferGap.P99
}

// measureGap returns the stall of the worse direction, as if the VM had resumed at start.
func (checker *checker) measureGap(session *session, start, eventTime int64) (gap int64, hasFrames bool) {
	_, class := checker.getKind(session)
	if class == workload.StallBackpressure {
		return 0, false
	}
	window := window{start: start, end: eventTime + int64(gapWindowDuration), truncationTime: session.truncationTime}
	if session.isLost && session.endTime < window.end {
		return never, true
	}
	for _, sender := range []record.Side{record.Client, record.Guest} {
		var measured sample
		frames := session.sides[sender].frames
		measured.measureWindow(frames, window, checker.getExcludedTime(session), class == workload.StallBulk)
		// A session that was idle from the event on shows nothing of the gap.
		hasFrames = hasFrames || slices.ContainsFunc(frames, func(frame frame) bool { return window.contains(&frame) && frame.deliveryTime > eventTime })
		gap = max(gap, measured.stall)
	}
	return gap, hasFrames
}

// checkEvacuations measures the drains that transfer, and checks the result of each rebalancing.
func (checker *checker) checkEvacuations() {
	for index, fault := range checker.Faults {
		faultReport := &checker.report.Faults[index]
		switch fault.Type {
		case workload.FaultGatewayTransferDrain, workload.FaultGatewayTerminate:
			faultReport.DrainMs = toMilliseconds(fault.End - fault.RequestTime)
			checker.report.DrainMaxMs = max(checker.report.DrainMaxMs, faultReport.DrainMs)
			checker.report.drainCount++
			checker.checkEmptiness(fault)
		case workload.FaultGatewayRebalance:
			checker.checkBalance(fault)
		default:
			continue
		}
		for _, session := range checker.sessions {
			for _, transfer := range session.transfers {
				if transfer.Time >= fault.RequestTime && transfer.Time <= fault.End && (fault.Gateway == "" || session.getHolder(transfer.Time-1) == fault.Gateway) {
					faultReport.TransferCount++
				}
			}
		}
	}
}

// checkEmptiness looks for sessions that a gateway still carried after it had been reported as empty.
func (checker *checker) checkEmptiness(fault Fault) {
	const name = "sessions_on_drained_gateway"
	count := 0
	for _, session := range checker.sessions {
		if later := fault.End + int64(transferUncertainty); session.isOpened() && session.openTime < fault.End && session.getHolder(fault.End) == fault.Gateway &&
			min(session.endTime, session.truncationTime, checker.Timeline.Stop) > later {
			count++
			checker.addExample(name, session, "still open")
		}
	}
	if count > 0 {
		checker.report.addViolation(true, "%s had %d sessions when its %s ended at %.3f s", fault.Gateway, count, fault.Type, checker.toSeconds(fault.End))
	}
}

// checkBalance compares the session counts at the end of a rebalancing. All gateway nodes have the same capacity.
func (checker *checker) checkBalance(fault Fault) {
	counts, movableCounts := map[string]int{}, map[string]int{}
	for _, name := range fault.ReadyGateways {
		counts[name] = 0
	}
	// Each process's count is an integer, and the last plan may not know the sessions that open or end around it.
	tolerance := max(int(checker.Resources["gateway_processes_per_node"]), 1)
	last := interval{fault.End - int64(transferUncertainty), fault.End + int64(transferUncertainty)}
	for _, session := range checker.sessions {
		holder := session.getHolder(fault.End)
		switch _, isReady := counts[holder]; {
		case !session.isOpened() || !isReady:
		case session.openTime < last.start && session.endTime > last.end:
			if counts[holder]++; !session.attempt.IsPublished {
				movableCounts[holder]++
			}
		case last.overlaps(interval{session.openTime, session.endTime}):
			tolerance++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(movableCounts)) {
		if lowest := slices.Min(slices.Collect(maps.Values(counts))); 10*(lowest+tolerance) < 9*counts[name] {
			checker.report.addViolation(false, "after the rebalancing at %.3f s, %s had %d sessions and another gateway %d, expected at most a tenth fewer",
				checker.toSeconds(fault.Start), name, counts[name], lowest)
			return
		}
	}
}
