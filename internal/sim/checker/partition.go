package checker

import (
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// FaultHostPartition cuts Fault.Hosts off from all other machines. Only an external fault has this type.
const FaultHostPartition workload.FaultType = "host_partition"

// recoveryTimeout is the promised stall. It counts from the end of a partition as from a resume.
const recoveryTimeout = 2 * time.Second

// partitionExemption is the age up to which a gateway counts a host as heard.
const partitionExemption = 3 * time.Second

// indexPartitions sets the times at which each VM was on a host that was cut off, or paused for a move from or to one.
func (checker *checker) indexPartitions() {
	checker.hostPartitions = map[string]intervalSet{}
	for _, fault := range checker.Faults {
		for _, host := range fault.Hosts {
			checker.hostPartitions[host] = newIntervalSet(checker.hostPartitions[host], []interval{fault.getInterval()})
		}
	}
	for _, vm := range checker.vms {
		addStay := func(host string, stay interval) {
			for _, span := range checker.hostPartitions[host] {
				if span.overlaps(stay) {
					vm.partitions = append(vm.partitions, interval{max(span.start, stay.start), min(span.end, stay.end)})
				}
			}
		}
		host, arrivalTime := vm.FirstHost, int64(0)
		for _, pause := range vm.pauses {
			// Neither hypervisor may run the VM until they have reached each other again.
			for _, span := range slices.Concat(checker.hostPartitions[pause.Source], checker.hostPartitions[pause.Destination]) {
				if span.overlaps(interval{pause.PauseTime, pause.RunningTime}) {
					end := max(min(span.end, pause.RunningTime), pause.DecisionTime)
					vm.partitions = append(vm.partitions, interval{max(span.start, pause.PauseTime), end})
				}
			}
			if pause.Aborted {
				continue
			}
			addStay(host, interval{arrivalTime, pause.ResumeTime})
			host, arrivalTime = pause.Destination, pause.PauseTime
		}
		addStay(host, interval{arrivalTime, never})
		vm.partitions = newIntervalSet(vm.partitions)
	}
}

// isNewlyPartitioned reports whether a VM of the attempt's target was cut off before the attempt
// ended, and at most partitionExemption before it began.
func (checker *checker) isNewlyPartitioned(session *session) bool {
	for _, vm := range checker.targetVMs[session.getTargetKey()] {
		for _, span := range vm.partitions {
			if span.overlaps(interval{session.attempt.ScheduledTime, session.openTime}) && max(session.attempt.ScheduledTime, session.attempt.StartTime) <= span.start+int64(partitionExemption) {
				return true
			}
		}
	}
	return false
}

// isAffectedByPartition selects the frames that a stall window would hold if span were a blackout.
func (frame *frame) isAffectedByPartition(span interval) bool {
	return frame.deliveryTime > span.start && frame.scheduledTime < span.end+int64(windowDuration)
}

// measurePauseDelay omits the time in which a host of this or an earlier migration of the VM was cut off.
func (checker *checker) measurePauseDelay(pause *Pause) int64 {
	var excluded intervalSet
	for _, other := range checker.vms[pause.VM].pauses {
		if other.PauseTime <= pause.PauseTime && other.ResumeTime >= pause.ScheduledTime {
			excluded = newIntervalSet(excluded, checker.hostPartitions[other.Source], checker.hostPartitions[other.Destination])
		}
	}
	return excluded.measureOutside(pause.ScheduledTime, pause.PauseTime)
}

// measureRecoveries takes one sample for each partition, session and direction.
func (checker *checker) measureRecoveries() {
	const name = "late_recoveries"
	var stalls [2][]int64
	lateCount := 0
	for _, session := range checker.sessions {
		_, class := checker.getKind(session)
		if !session.isOpened() || class == workload.StallBackpressure {
			continue
		}
		for _, span := range session.vm.partitions {
			for sender := range stalls {
				waits := session.listRecoveryWaits(record.Side(sender), span, class == workload.StallBulk)
				if len(waits) == 0 {
					continue
				}
				stall := slices.Max(waits)
				stalls[sender] = append(stalls[sender], stall)
				if stall > int64(recoveryTimeout) {
					lateCount++
					checker.addExample(name, session, "the "+record.Side(sender).String()+"'s data waited for "+toMilliseconds(stall).String()+" ms")
				}
			}
		}
	}
	checker.report.RecoveryToGuest = summarizeDurations(stalls[record.Client])
	checker.report.RecoveryToClient = summarizeDurations(stalls[record.Guest])
	if lateCount > 0 {
		checker.report.addViolation(true, "%d streams continued too late after a host_partition, first %s", lateCount, checker.report.Examples[name][0])
	}
}

// listRecoveryWaits measures a bulk session's gaps between frames, as a stall sample does.
func (session *session) listRecoveryWaits(sender record.Side, span interval, isBulk bool) (waits []int64) {
	excluded := newIntervalSet(session.vm.blackouts, session.vm.partitions)
	earliestStart := span.end
	for _, frame := range session.sides[sender].frames {
		waitEnd := window{truncationTime: session.truncationTime}.getWaitEnd(&frame)
		if frame.isAffectedByPartition(span) && waitEnd > span.end {
			waits = append(waits, excluded.measureOutside(max(frame.scheduledTime, earliestStart), waitEnd))
		}
		if isBulk {
			earliestStart = max(earliestStart, waitEnd)
		}
	}
	return waits
}
