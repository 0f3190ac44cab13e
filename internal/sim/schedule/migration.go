package schedule

import (
	"fmt"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/sim/workload"
)

const (
	// scriptedNotice is the time from a scripted migration's announcement to its pause.
	scriptedNotice = time.Second
	// overrunAllowance is how long a migration may outlast its blackout without delaying the
	// announcement of a scripted one.
	overrunAllowance = time.Second
	// retryInterval paces a scripted migration or a fault that finds no VM or host yet.
	retryInterval = 10 * time.Millisecond

	minScriptedSessionCount = 5
)

func (s *Scheduler) startPhase(index int) {
	s.phase = s.workload.Timeline.Phases[index]
	s.updateEvacuations()
	if s.phase.MigrationsPerMinute > 0 {
		s.setArrivalTimer(s.workload.Timeline.GetPhaseStart(index + 1))
	}
}

func (s *Scheduler) endPhases() {
	s.phase = workload.Phase{}
	for _, index := range s.armedHostLosses {
		s.emitAction(Skip{Field: fmt.Sprintf("faults[%d]", index), Reason: "no migration with open sessions completed after at_s"})
	}
	s.armedHostLosses = nil
}

func (s *Scheduler) setArrivalTimer(phaseEnd time.Duration) {
	arrival := s.now + workload.Seconds(s.arrivalRandom.ExpFloat64()*60/s.phase.MigrationsPerMinute)
	if arrival < phaseEnd {
		s.setTimer(arrival, func() {
			s.setArrivalTimer(phaseEnd)
			s.startFirstHop()
		})
	}
}

// timing holds the pause time of a migration, and its blackout for whichever VM is selected.
type timing struct {
	pauseTime time.Duration
	blackouts []time.Duration // The default, then one for each hot VM.
}

func (s *Scheduler) sampleTiming(pauseTime time.Duration) timing {
	blackouts := []time.Duration{s.workload.Migration.BlackoutMs.SampleMilliseconds(s.random)}
	for _, hot := range s.workload.Skew.HotVMs {
		blackout := blackouts[0]
		if hot.BlackoutMs.IsSet() {
			blackout = hot.BlackoutMs.SampleMilliseconds(s.random)
		}
		blackouts = append(blackouts, blackout)
	}
	return timing{pauseTime, blackouts}
}

func (s *Scheduler) getBlackout(vm int, drawn timing) time.Duration {
	return drawn.blackouts[s.plan.VMs[vm].Hot+1]
}

// overlapsScripted reports whether a migration of vm that starts now would run into a scripted one.
func (s *Scheduler) overlapsScripted(vm int, drawn timing) bool {
	hot := s.plan.VMs[vm].Hot
	end := drawn.pauseTime + s.getBlackout(vm, drawn) + overrunAllowance
	return hot != workload.NoIndex && slices.ContainsFunc(s.workload.Migration.Scripted, func(scripted workload.ScriptedMigration) bool {
		pauseTime := workload.Seconds(scripted.AtS)
		return scripted.VM == s.workload.Skew.HotVMs[hot].Name && pauseTime >= s.now && pauseTime-scriptedNotice < end
	})
}

// startFirstHop handles a Poisson arrival, which is the announcement of a migration.
func (s *Scheduler) startFirstHop() {
	drawn := s.sampleTiming(s.now + s.workload.Migration.PrecopyS.SampleSeconds(s.random))
	if drawn.pauseTime >= s.end {
		return
	}
	isAvailable := func(vm int) bool { return s.vms[vm].state == vmIdle && !s.overlapsScripted(vm, drawn) }
	vm := workload.NoIndex
	if s.random.Float64() < s.phase.EvacuationFraction {
		var candidates []int
		for _, index := range s.listHosts(hostEvacuating) {
			if host := s.hosts[index]; host.outboundCount < s.workload.Migration.Evacuation.MaxConcurrentPerHost {
				candidates = append(candidates, host.vms...)
			}
		}
		vm = s.sampleElement(slices.DeleteFunc(candidates, func(vm int) bool { return !isAvailable(vm) }))
	}
	if vm == workload.NoIndex {
		vm = s.sampleIndex(len(s.vms), isAvailable)
	}
	if vm == workload.NoIndex {
		return
	}
	if destination := s.sampleDestination(vm); destination != workload.NoIndex {
		s.startMigration(vm, destination, drawn, s.sampleOutcome(), transfer{isFirstHop: true})
	}
}

func (s *Scheduler) sampleOutcome() workload.Outcome {
	switch abort, draw := s.workload.Migration.Abort, s.random.Float64(); {
	case draw < abort.BeforePauseFraction:
		return workload.OutcomeAbortBeforePause
	case draw < abort.BeforePauseFraction+abort.AfterPauseFraction:
		return workload.OutcomeAbortAfterPause
	}
	return workload.OutcomeComplete
}

func (s *Scheduler) startMigration(vm, destination int, drawn timing, outcome workload.Outcome, move transfer) {
	s.emitAction(Migrate{
		Index: s.migrationCount, VM: vm, Source: s.vms[vm].host, Destination: destination,
		PauseTime: drawn.pauseTime, Blackout: s.getBlackout(vm, drawn),
		Outcome: outcome, ProbeMode: s.workload.Probes.SampleMode(s.random),
	})
	s.migrationCount++
	s.startTransfer(vm, destination, move)
}

// continueChain reserves vm for its next hop, if the migration that just ended has one.
func (s *Scheduler) continueChain(vm int, move transfer, completed bool) {
	chain, hopCount := s.workload.Migration.Chain, move.remainingHopCount
	if move.isFirstHop && completed && s.random.Float64() < chain.Fraction {
		hopCount = chain.ExtraHopCount.SampleCount(s.random)
	}
	if hopCount == 0 {
		return
	}
	s.vms[vm].state = vmChained
	version := s.vms[vm].chainVersion
	s.setTimer(s.now+chain.GapMs.SampleMilliseconds(s.random), func() {
		if s.vms[vm].chainVersion == version {
			s.startChainHop(vm, hopCount-1)
		}
	})
}

func (s *Scheduler) startChainHop(vm, remainingHopCount int) {
	s.vms[vm].state = vmIdle
	drawn, destination := s.sampleTiming(s.now), workload.NoIndex
	if s.now >= s.end || s.overlapsScripted(vm, drawn) {
		return
	}
	if s.random.Float64() < s.workload.Migration.Chain.ReturnFraction {
		earlier := slices.Clone(s.vms[vm].earlierHosts)
		destination = s.sampleElement(slices.DeleteFunc(earlier, func(host int) bool { return !s.canReturn(vm, host) }))
	}
	if destination == workload.NoIndex {
		destination = s.sampleDestination(vm)
	}
	if destination != workload.NoIndex {
		s.startMigration(vm, destination, drawn, s.sampleOutcome(), transfer{remainingHopCount: remainingHopCount})
	}
}

func (s *Scheduler) startScripted(index int) {
	scripted, field := s.workload.Migration.Scripted[index], fmt.Sprintf("migration.scripted[%d]", index)
	vm, destination := s.selectScriptedVM(scripted.VM), workload.NoIndex
	if vm != workload.NoIndex && s.vms[vm].state == vmLost {
		s.emitAction(Skip{Field: field, Reason: fmt.Sprintf("VM %s was lost with its host", scripted.VM), Excused: true})
		return
	}
	if vm != workload.NoIndex && s.vms[vm].state != vmInFlight {
		if scripted.Destination == workload.DestinationPrevious {
			destination = s.getPreviousHost(vm)
		}
		if destination == workload.NoIndex {
			destination = s.sampleDestination(vm)
		}
	}
	if destination == workload.NoIndex {
		s.retryUntilEnd(func() { s.startScripted(index) }, Skip{Field: field, Reason: "no eligible VM with a destination was available"})
		return
	}
	drawn := s.sampleTiming(workload.Seconds(scripted.AtS))
	if scripted.BlackoutMs.IsSet() {
		drawn.blackouts[s.plan.VMs[vm].Hot+1] = scripted.BlackoutMs.SampleMilliseconds(s.random)
	}
	s.startMigration(vm, destination, drawn, scripted.Outcome, transfer{})
}

func (s *Scheduler) selectScriptedVM(name string) int {
	if name != workload.RandomVM {
		return s.plan.HotVMs[slices.IndexFunc(s.workload.Skew.HotVMs, func(hot workload.HotVM) bool { return hot.Name == name })]
	}
	return s.sampleIndex(len(s.vms), func(vm int) bool {
		return s.vms[vm].state == vmIdle && s.plan.VMs[vm].Hot == workload.NoIndex && s.countSessions(vm) >= minScriptedSessionCount
	})
}

// retryUntilEnd runs retry after retryInterval, or emits skip if the last phase ends before that.
func (s *Scheduler) retryUntilEnd(retry func(), skip Skip) {
	if s.now+retryInterval < s.end {
		s.setTimer(s.now+retryInterval, retry)
	} else {
		s.emitAction(skip)
	}
}
