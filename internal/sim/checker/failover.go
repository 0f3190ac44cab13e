package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// failoverFraction is the share of the sessions that failover_p999_ms covers.
const failoverFraction = 0.999

func (checker *checker) allowsFailover(session *session) bool {
	return checker.Workload.Sessions.Failover && !session.attempt.IsPublished
}

// getResetPromise returns the time after its gateway's failure by which both ends of a session that does not continue are reset.
func (checker *checker) getResetPromise(session *session) time.Duration {
	if checker.allowsFailover(session) {
		return promisedResetTimeout + model.FailoverTimeout + promisedResetTimeout
	}
	return promisedResetTimeout
}

// findFailover returns the session's first move after a fault of its holder, if that is a failover.
func (session *session) findFailover(fault Fault) (failover Transfer, isFound bool) {
	index := slices.IndexFunc(session.transfers, func(transfer Transfer) bool { return transfer.Time > fault.Start })
	if index < 0 || !session.transfers[index].IsFailover || !fault.stopsGateway() || session.getHolder(fault.Start) != fault.Gateway {
		return Transfer{}, false
	}
	return session.transfers[index], true
}

// listFailoverWaits returns the times from each failure of a session's holder to its failover.
func (checker *checker) listFailoverWaits(session *session) (waits []interval) {
	for _, fault := range checker.Faults {
		if failover, isFound := session.findFailover(fault); isFound {
			waits = append(waits, interval{fault.Start, failover.Time})
		}
	}
	return waits
}

// findVerdictTime returns the time of the first verdict on the fault's gateway, or else the fault's start.
func (checker *checker) findVerdictTime(fault Fault) int64 {
	verdictTime := int64(never)
	for _, verdict := range checker.Verdicts {
		if verdict.Gateway == fault.Gateway && verdict.Time >= fault.Start {
			verdictTime = min(verdictTime, verdict.Time)
		}
	}
	if verdictTime == never {
		return fault.Start
	}
	return verdictTime
}

// getContinuationTime returns when a session had failed over, and each end had the first frame that the outage had held up.
func (checker *checker) getContinuationTime(session *session, failover Transfer) int64 {
	continuationTime := failover.Time
	if _, class := checker.getKind(session); class == workload.StallBackpressure {
		return continuationTime
	}
	for _, side := range session.sides {
		index := slices.IndexFunc(side.frames, func(frame frame) bool { return frame.deliveryTime > failover.Time })
		if index >= 0 && side.frames[index].scheduledTime < failover.Time {
			continuationTime = max(continuationTime, min(side.frames[index].deliveryTime, session.truncationTime))
		}
	}
	return continuationTime
}

// checkFailoverWait bounds the wait that listFailoverWaits excludes from the stalls: a session continues by the time at which it would have to be reset.
func (checker *checker) checkFailoverWait(session *session, fault Fault, failover Transfer) {
	if session.vm.blackouts.measureOutside(fault.Start, checker.getContinuationTime(session, failover)) > int64(checker.getResetPromise(session)) {
		checker.addCount(countSilentHangs, 1, session, fmt.Sprintf("no failover in time after %s at %.3f s", fault.Type, checker.toSeconds(fault.Start)))
	}
}

// measureFailovers takes one sample for each failure of the holder of a session that allows failover. A session that it has reset never continues.
func (checker *checker) measureFailovers() {
	var delays []int64
	for index, fault := range checker.Faults {
		verdictTime := checker.findVerdictTime(fault)
		for _, session := range checker.sessions {
			if failover, isFound := session.findFailover(fault); isFound {
				checker.report.Faults[index].FailoverCount++
				checker.checkFailoverWait(session, fault, failover)
				delays = append(delays, session.vm.blackouts.measureOutside(verdictTime, checker.getContinuationTime(session, failover)))
			} else if session.isOpened() && checker.allowsFailover(session) && session.faultIndex == index && !session.lostItsVM && session.sides[record.Client].endType == record.EventReset {
				checker.addExample("failover_p999_ms", session, "did not fail over")
				delays = append(delays, never)
			}
		}
	}
	if checker.report.Failover = summarizeDurations(delays); len(delays) > 0 {
		slices.Sort(delays)
		checker.report.FailoverP999Ms = toMilliseconds(delays[len(delays)-1-int(float64(len(delays))*(1-failoverFraction))])
	}
}
