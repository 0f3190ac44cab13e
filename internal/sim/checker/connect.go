package checker

import (
	"fmt"
	"time"

	"github.com/ovgate/ovgate/internal/sim/record"
)

// attemptTimeout is how long an attempt may have no result outside a blackout.
const attemptTimeout = 10 * time.Second

// getBlackouts returns the blackouts of the session's VM, or of all VMs that a failed attempt can have waited for.
func (checker *checker) getBlackouts(session *session) intervalSet {
	if session.isOpened() {
		return session.vm.blackouts
	}
	var blackouts intervalSet
	for _, vm := range checker.targetVMs[session.getTargetKey()] {
		blackouts = newIntervalSet(blackouts, vm.blackouts)
	}
	return blackouts
}

func (checker *checker) measureAttempts() {
	report := checker.report
	var rampTimes, faultlessTimes, cpuWaits []int64
	phaseTimes := make([][]int64, len(report.Phases))
	for _, session := range checker.sessions {
		attempt, blackouts, workingTime := session.attempt, checker.getBlackouts(session), session.getWorkingTime()
		report.Traffic.AttemptCount++
		cpuWaits = append(cpuWaits, attempt.CPUWait)
		if blackouts.measureOutside(attempt.ScheduledTime, session.openTime) > int64(attemptTimeout) {
			checker.addCount(countSilentHangs, 1, session, fmt.Sprintf("no result within %s", attemptTimeout))
		}
		if !session.isOpened() {
			report.FailedAttempts[attempt.Code]++
			checker.addExample("failed_attempts."+attempt.Code, session, "failed")
		}
		if attempt.IsRetry {
			continue
		}
		phase, isInPhase := checker.findPhase(attempt.ScheduledTime)
		if isInPhase {
			report.Phases[phase].FirstAttemptCount++
			if !session.isOpened() {
				report.Phases[phase].RefusalCount++
			}
		}
		switch duration := blackouts.measureOutside(attempt.ScheduledTime, workingTime); {
		case duration == never:
		case isInPhase:
			phaseTimes[phase] = append(phaseTimes[phase], duration)
		case attempt.ScheduledTime < checker.Timeline.Start:
			rampTimes = append(rampTimes, duration)
		}
	}
	for index := range report.Phases {
		phase := &report.Phases[index]
		phase.Connect = summarizeDurations(phaseTimes[index])
		phase.RefusalFractionMax = float64(phase.RefusalCount) / float64(max(phase.FirstAttemptCount, 1))
		if !checker.phaseHasFault[index] {
			faultlessTimes = append(faultlessTimes, phaseTimes[index]...)
		}
	}
	report.AttemptCPUWait = summarizeDurations(cpuWaits)
	report.RampUpConnect = summarizeDurations(rampTimes)
	report.Connect = summarizeDurations(faultlessTimes)
	report.ConnectP99Ms = report.Connect.P99
}

// measureReconnects measures, for each reset, the time until its slot has a working session again.
func (checker *checker) measureReconnects() {
	if checker.Workload.Sessions.Reconnect.MaxBackoffMs == 0 && checker.Workload.Sessions.Reconnect.ImmediateFraction == 0 {
		return
	}
	slots := map[uint32][]*session{}
	for _, session := range checker.sessions {
		slots[session.id.Slot] = append(slots[session.id.Slot], session)
	}
	var durations []int64
	for _, session := range checker.sessions {
		attempt, resetTime := session.attempt, session.sides[record.Client].endTime
		if session.sides[record.Client].endType != record.EventReset || resetTime >= attempt.CloseTime {
			continue
		}
		successor := findSuccessor(slots[session.id.Slot], resetTime)
		workingTime, blackouts := int64(never), intervalSet(nil)
		switch {
		case successor != nil:
			workingTime, blackouts = successor.getWorkingTime(), successor.vm.blackouts
		case attempt.Purpose == record.PurposeBurst && attempt.CloseTime < checker.Timeline.Stop:
			workingTime = attempt.CloseTime // It is not replaced, so its client gives up there.
		}
		duration := checker.measureReconnect(resetTime, workingTime, blackouts)
		durations = append(durations, duration)
		checker.raiseMaximum("reconnect_max_ms", &checker.report.ReconnectMaxMs, duration, session)
		if session.faultIndex >= 0 {
			checker.report.Faults[session.faultIndex].addReconnect(duration, successor)
		}
	}
	checker.report.Reconnect = summarizeDurations(durations)
}

// measureReconnect returns the longest time without a session during which the control plane had no
// outage. So an outage does not excuse the time that a client had already waited before it.
func (checker *checker) measureReconnect(resetTime, workingTime int64, blackouts intervalSet) (duration int64) {
	start := resetTime
	for _, outage := range checker.outages {
		if outage.start < workingTime {
			duration = max(duration, blackouts.measureOutside(start, outage.start))
			start = max(start, outage.end)
		}
	}
	return max(duration, blackouts.measureOutside(start, workingTime))
}

// findSuccessor returns the session that was the first to work after resetTime, or nil.
func findSuccessor(sessions []*session, resetTime int64) (successor *session) {
	earliestTime := int64(never)
	for _, candidate := range sessions {
		if workingTime := candidate.getWorkingTime(); workingTime > resetTime && workingTime < earliestTime {
			successor, earliestTime = candidate, workingTime
		}
	}
	return successor
}

func (fault *FaultReport) addReconnect(duration int64, successor *session) {
	fault.ReconnectMaxMs = max(fault.ReconnectMaxMs, toMilliseconds(duration))
	if successor != nil {
		if fault.ReconnectCounts == nil {
			fault.ReconnectCounts = map[string]int{}
		}
		fault.ReconnectCounts[successor.attempt.Gateway]++
	}
}
