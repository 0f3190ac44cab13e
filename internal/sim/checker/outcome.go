package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

const (
	promisedResetTimeout = 5 * time.Second
	// A gateway keeps its sessions through a freeze of up to maxHarmlessFreeze, and loses them from
	// minFatalFreeze. In between it may do either.
	maxHarmlessFreeze = 1500 * time.Millisecond
	minFatalFreeze    = 5 * time.Second
)

// outcome says how a session that was opened ended.
type outcome struct {
	// endTime is the first abnormal end of a side, or else the last orderly one.
	endTime int64
	// faultIndex is the gateway fault that ended the session, or -1.
	faultIndex int
	lostItsVM  bool
	// truncationTime is the start of the scheduled fault or client_reset that ended the session, or never.
	truncationTime int64
	isCorrupt      bool
	isLost         bool
}

func (outcome outcome) mayTruncate() bool { return outcome.truncationTime != never }

// getFreezeDuration returns the scheduled duration. The measured one exceeds it by the time that
// the signals take, which must not turn a harmless freeze into one that may end sessions.
func (checker *checker) getFreezeDuration(fault Fault) time.Duration {
	duration, distance := time.Duration(fault.End-fault.Start), time.Duration(never)
	for _, scheduled := range checker.Workload.Faults {
		offset := time.Duration(fault.Start-checker.Timeline.Start) - workload.Seconds(scheduled.AtS)
		measuredExcess := time.Duration(fault.End-fault.Start) - workload.Seconds(scheduled.DurationS)
		if sum := offset.Abs() + measuredExcess.Abs(); scheduled.Type == workload.FaultGatewayFreeze && sum < distance {
			duration, distance = workload.Seconds(scheduled.DurationS), sum
		}
	}
	return duration
}

// findGatewayFault returns the index of the first fault that ends a session, or -1.
// resetTime is the session's first reset, and lastTime the end of its last side.
func (checker *checker) findGatewayFault(session *session, resetTime, lastTime int64) int {
	return slices.IndexFunc(checker.Faults, func(fault Fault) bool {
		wasOpen := (session.openTime < fault.End || session.getAssignmentTime() < fault.Start) && fault.Start <= min(resetTime, lastTime)
		if !fault.stopsGateway() || !wasOpen || !session.isHitBy(fault, resetTime) {
			return false
		}
		if fault.Type != workload.FaultGatewayFreeze {
			return true
		}
		duration := checker.getFreezeDuration(fault)
		return duration >= minFatalFreeze ||
			duration > maxHarmlessFreeze && session.openTime < fault.End && resetTime <= fault.End+int64(promisedResetTimeout)
	})
}

func (checker *checker) classifyOutcome(session *session) {
	client, guest := &session.sides[record.Client], &session.sides[record.Guest]
	lastTime := client.endTime
	if session.accept != nil {
		lastTime = max(lastTime, guest.endTime)
	}
	// The first side that ended abnormally decides; the other side's reset is a consequence.
	first := sessionSide{endTime: never}
	for _, side := range session.sides {
		if side.endType != record.EventClosed && side.endTime < first.endTime {
			first = side
		}
		session.isCorrupt = session.isCorrupt || side.wrongByteCount > 0
	}
	resetTime := int64(never)
	if first.endType == record.EventReset {
		resetTime = first.endTime
	}
	session.endTime = min(first.endTime, lastTime)
	session.faultIndex = checker.findGatewayFault(session, resetTime, lastTime)
	session.lostItsVM = session.vm.GoneTime != 0 && session.vm.GoneTime <= min(resetTime, lastTime)
	session.truncationTime = never
	if session.faultIndex >= 0 {
		session.truncationTime = checker.Faults[session.faultIndex].Start
	}
	if session.lostItsVM {
		session.truncationTime = min(session.truncationTime, session.vm.GoneTime)
	}
	if first.endType == record.EventAborted {
		session.truncationTime = min(session.truncationTime, first.endTime)
	}
	closedEarly := client.endType == record.EventClosed && checker.isTooEarly(client.endTime, session.attempt.CloseTime, guest, client)
	session.isLost = !session.mayTruncate() && (resetTime != never || closedEarly)

	switch {
	case session.isLost:
		checker.addCount(countLostSessions, 1, session, "ended although its gateway and VM stayed up")
	case lastTime == never && session.faultIndex < 0 && !session.lostItsVM:
		checker.addCount(countLeakedSessions, 1, session, "still open after verification")
	}
}

func (checker *checker) checkIntegrity(session *session) {
	for _, sender := range []record.Side{record.Client, record.Guest} {
		source, destination := &session.sides[sender], &session.sides[sender.Peer()]
		switch destination.endType {
		case record.EventCorrupt:
			checker.addCount(countWrongBytes, destination.wrongByteCount, session, fmt.Sprintf("the %s read wrong bytes", sender.Peer()))
		case record.EventMisdelivered:
			checker.addCount(countMisdeliveredBytes, destination.wrongByteCount, session, fmt.Sprintf("the %s read another session's bytes", sender.Peer()))
		}
		hasFIN := destination.finReceivedTime != never
		if checker.isTooEarly(destination.finReceivedTime, source.finSentTime, source, destination) {
			checker.addCount(countFalseEndOfStream, 1, session, fmt.Sprintf("the %s read an EOF at %.3f s", sender.Peer(), checker.toSeconds(destination.finReceivedTime)))
		}
		// A stream may end early only with a reset, whatever the cause.
		if !session.isCorrupt && (!session.mayTruncate() || hasFIN) {
			missingCount := countBytes(source.frames, func(frame frame) bool { return frame.deliveryTime == never })
			checker.addCount(countWrongBytes, missingCount, session, fmt.Sprintf("frames with %d bytes from the %s never arrived", missingCount, sender))
		}
		if index := session.faultIndex; index >= 0 && checker.Faults[index].Type == workload.FaultGatewayFreeze && checker.getFreezeDuration(checker.Faults[index]) >= minFatalFreeze {
			limit := max(checker.Faults[index].End, session.endTime)
			lateCount := countBytes(source.frames, func(frame frame) bool { return frame.deliveryTime != never && frame.deliveryTime > limit })
			checker.addCount(countWrongBytes, lateCount, session, fmt.Sprintf("%d bytes from the %s arrived after the reset", lateCount, sender))
		}
	}
	// A guest checks the VM ID that the gateway reported. Only the runner knows whether the target leads to that VM.
	if !slices.Contains(checker.targetVMs[session.getTargetKey()], session.vm) {
		deliveredCount := countBytes(session.sides[record.Client].frames, func(frame frame) bool { return frame.deliveryTime != never })
		checker.addCount(countMisdeliveredBytes, deliveredCount, session, fmt.Sprintf("the VM is not %s of tenant %s", session.attempt.Target, session.attempt.Tenant))
	}
}

func countBytes(frames []frame, isIncluded func(frame) bool) (byteCount int) {
	for _, frame := range frames {
		if isIncluded(frame) {
			byteCount += int(frame.byteCount)
		}
	}
	return byteCount
}

// checkOrphans examines guest connections that ended before or within their opening frame.
func (checker *checker) checkOrphans() {
	for _, event := range checker.orphanEvents {
		text := fmt.Sprintf("a guest connection without a valid opening frame had the event %s at %.3f s %s", event.Type, checker.toSeconds(event.Time), event.Detail)
		switch event.Type {
		case record.EventCorrupt:
			checker.addCount(countWrongBytes, event.ByteCount, nil, text)
		case record.EventFINReceived:
			checker.addCount(countFalseEndOfStream, 1, nil, text)
		}
	}
}

// getTimeout returns a limit in nanoseconds, or fallback if the limit is not set.
func getTimeout(limitMs *float64, fallback int64) int64 {
	if limitMs == nil {
		return fallback
	}
	return int64(workload.Milliseconds(*limitMs))
}

// checkResets measures how long each side took to learn of the fault that ended the session.
func (checker *checker) checkResets(session *session) {
	var hang string
	if session.faultIndex >= 0 {
		hang = checker.measureGatewayReset(session)
	}
	client := &session.sides[record.Client]
	// A gateway that fails first cannot report the VM's loss, and then the reset above is the one that counts.
	if session.lostItsVM && client.endTime >= session.vm.GoneTime && client.endType != record.EventClosed &&
		(session.faultIndex < 0 || checker.Faults[session.faultIndex].Start > session.vm.GoneTime) {
		delay := checker.outages.measureOutside(session.vm.GoneTime, client.endTime)
		isLate := delay > getTimeout(checker.Workload.Expected.VMLossResetMaxMs, never-1)
		if isLate {
			hang = fmt.Sprintf("the client had no reset in time after its VM was gone at %.3f s", checker.toSeconds(session.vm.GoneTime))
		}
		if isLate || client.endType == record.EventReset {
			checker.report.VMLossResetCount++
			checker.raiseMaximum("vm_loss_reset_max_ms", &checker.report.VMLossResetMaxMs, delay, session)
		}
	}
	if hang != "" {
		checker.addCount(countSilentHangs, 1, session, hang)
	}
}

// measureGatewayReset describes the side that had no reset before the deadline, if there is one.
func (checker *checker) measureGatewayReset(session *session) (hang string) {
	fault, faultReport := checker.Faults[session.faultIndex], &checker.report.Faults[session.faultIndex]
	faultReport.SessionCount++
	// A limit below the promise is a goal, and missing it is no hang.
	timeout := max(getTimeout(checker.Workload.Expected.ResetMaxMs, 0), int64(checker.getResetPromise(session)))
	for _, side := range []record.Side{record.Client, record.Guest} {
		state, start, maximum := &session.sides[side], fault.Start, &faultReport.ClientResetMaxMs
		if side == record.Guest {
			maximum = &faultReport.GuestResetMaxMs
			for _, blackout := range session.vm.blackouts {
				if blackout.start <= min(state.endTime, start+timeout) {
					start = max(start, blackout.end)
				}
			}
			if session.accept == nil || state.endTime == never && session.vm.GoneTime != 0 && session.vm.GoneTime <= start+timeout {
				continue
			}
		}
		// A dead gateway can have relayed everything already. A frozen one must not resume.
		if state.endType == record.EventClosed && fault.Type != workload.FaultGatewayFreeze {
			continue
		}
		delay := intervalSet(nil).measureOutside(start, state.endTime)
		if delay > timeout {
			hang = fmt.Sprintf("the %s had no reset in time after %s at %.3f s", side, fault.Type, checker.toSeconds(fault.Start))
		}
		if delay > timeout || state.endType == record.EventReset {
			*maximum = max(*maximum, toMilliseconds(delay))
			checker.raiseMaximum("reset_max_ms", &checker.report.ResetMaxMs, delay, session)
		}
	}
	return hang
}
