package schedule

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/sim/workload"
)

// startFault starts the fault types that select VMs or hosts. The others need no decision.
func (s *Scheduler) startFault(index int) {
	switch fault := s.workload.Faults[index]; fault.Type {
	case workload.FaultOldHostLoss:
		s.armedHostLosses = append(s.armedHostLosses, index)
	case workload.FaultVMDeleteReuse:
		s.replaceVMs(index, fault.VMCount, map[int]bool{})
	}
}

// triggerHostLoss applies the oldest armed old_host_loss to the source of vm's completed migration.
func (s *Scheduler) triggerHostLoss(vm int, source hostBoot) {
	if len(s.armedHostLosses) == 0 || !s.isCurrent(source) || s.hosts[source.host].state == hostFailing || s.countSessions(vm) == 0 {
		return
	}
	fault := s.workload.Faults[s.armedHostLosses[0]]
	s.armedHostLosses = s.armedHostLosses[1:]
	s.hosts[source.host].state = hostFailing
	action := StopHost{Host: source.host, Lost: true}
	if fault.RestartAfterS != nil {
		action.Restarts, action.Downtime = true, workload.Seconds(*fault.RestartAfterS)
	}
	s.setTimer(min(s.now+fault.DelayAfterResumeMs.SampleMilliseconds(s.random), s.end), func() { s.stopHost(action) })
}

// replaceVMs replaces count VMs for a vm_delete_reuse fault, other than those that it already replaced.
func (s *Scheduler) replaceVMs(index, count int, replaced map[int]bool) {
	fault := s.workload.Faults[index]
	candidates := workload.SelectIndexes(len(s.vms), func(vm int) bool {
		state := s.vms[vm].state
		return (state == vmIdle || state == vmChained) && !replaced[vm] && s.plan.VMs[vm].Hot == workload.NoIndex &&
			(fault.NewOwner == workload.OwnerSameOverlay || s.plan.IsAloneInOverlay(vm))
	})
	s.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(s.getRecency(b), s.getRecency(a)) })
	for _, vm := range candidates {
		if len(replaced) < count && s.countSessions(vm) > 0 {
			replaced[vm] = true
			s.replaceVM(vm, fault)
		}
	}
	if len(replaced) < count {
		s.retryUntilEnd(func() { s.replaceVMs(index, count, replaced) }, Skip{
			Field:  fmt.Sprintf("faults[%d].vm_count", index),
			Reason: fmt.Sprintf("only %d of %d eligible VMs had open sessions", len(replaced), count),
		})
	}
}

// getRecency orders VMs by their last completed migration; those that never migrated come first.
func (s *Scheduler) getRecency(vm int) time.Duration {
	if len(s.vms[vm].earlierHosts) == 0 {
		return -1
	}
	return s.vms[vm].resumeTime
}

func (s *Scheduler) replaceVM(vm int, fault workload.Fault) {
	source, destination := s.vms[vm].host, workload.NoIndex
	switch fault.Placement {
	case workload.PlacementPreviousHost:
		destination = s.getPreviousHost(vm)
	case workload.PlacementRandom:
		destination = s.sampleDestination(vm)
	}
	if destination == workload.NoIndex {
		destination = source
	}
	s.emitAction(ReplaceVM{
		VM: vm, Source: source, Destination: destination,
		NewOwner: fault.NewOwner, ReuseDelay: fault.ReuseDelayMs.SampleMilliseconds(s.random),
	})
	s.startTransfer(vm, destination, transfer{})
}
