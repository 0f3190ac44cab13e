package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/traffic"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// maxExampleCount bounds the examples of each count and limit in a report.
const maxExampleCount = 10

// vmHistory is a VM with its pauses in order.
type vmHistory struct {
	VM
	pauses    []*Pause
	blackouts intervalSet
	// partitions are the times on a host that was cut off.
	partitions intervalSet
}

type targetKey struct{ tenant, target string }

// checker holds the input in indexed form while the report is computed.
type checker struct {
	Input
	*sessionLog
	report *Report

	vms map[model.VMID]*vmHistory
	// targetVMs holds the VMs that a target can lead to.
	targetVMs map[targetKey][]*vmHistory
	outages   intervalSet
	// By gateway name.
	freezes  map[string]intervalSet
	failures map[string]intervalSet // Freezes, kills and machine losses.
	// hostPartitions is by host name.
	hostPartitions map[string]intervalSet
	// phaseHasFault is indexed by phase.
	phaseHasFault []bool
	// clockErrors holds the error bound of each sample that spans two machines.
	clockErrors []int64
}

// Check reads the record files and returns the report. The processes that run the clients must have ended.
func Check(input Input) (*Report, error) {
	log, err := loadSessionLog(input.Machines, input.Timeline)
	if err != nil {
		return nil, fmt.Errorf("check the run: %w", err)
	}
	checker := &checker{Input: input, sessionLog: log, report: newReport(input.Workload)}
	if err := checker.indexInput(); err != nil {
		return nil, fmt.Errorf("check the run: %w", err)
	}
	for _, session := range log.sessions {
		if session.isOpened() {
			checker.separateFinalWait(session)
			checker.classifyOutcome(session)
			checker.checkIntegrity(session)
			checker.checkResets(session)
		}
	}
	checker.classifyIncompleteSessions()
	checker.checkOrphans()
	checker.checkAssignments()
	checker.checkAddressReuse()
	checker.checkVerification()
	checker.measureAttempts()
	checker.checkOpenSessions()
	checker.checkMigrations()
	checker.measureReconnects()
	checker.measurePauses()
	checker.measureStalls()
	checker.measureRecoveries()
	checker.measureGaps()
	checker.measureFailovers()
	checker.checkEvacuations()
	checker.measureFrames()
	checker.summarizeClocks()
	checker.addRunnerFigures()
	checker.report.applyLimits(input.Workload)
	return checker.report, nil
}

func (checker *checker) indexInput() error {
	checker.vms, checker.targetVMs = map[model.VMID]*vmHistory{}, map[targetKey][]*vmHistory{}
	for _, vm := range checker.VMs {
		history := &vmHistory{VM: vm}
		checker.vms[vm.ID] = history
		for _, key := range []targetKey{{vm.Tenant, vm.Name}, {vm.Tenant, traffic.ServicePrefix + vm.Service}} {
			checker.targetVMs[key] = append(checker.targetVMs[key], history)
		}
	}
	checker.Pauses = slices.SortedFunc(slices.Values(checker.Pauses), func(a, b Pause) int { return cmp.Compare(a.PauseTime, b.PauseTime) })
	for index := range checker.Pauses {
		pause := &checker.Pauses[index]
		vm := checker.vms[pause.VM]
		if vm == nil {
			return fmt.Errorf("pause %d is of VM %s, which is unknown", pause.Index, pause.VM)
		}
		vm.pauses = append(vm.pauses, pause)
		vm.blackouts = append(vm.blackouts, interval{pause.PauseTime, pause.ResumeTime})
	}
	for _, session := range checker.sessions {
		if kind := session.attempt.Kind; session.attempt.Purpose != record.PurposeVerification && (kind < 0 || kind >= len(checker.Workload.Sessions.Kinds)) {
			return fmt.Errorf("session %s has kind index %d, which the workload does not have", session.id, kind)
		}
		if session.vm = checker.vms[session.attempt.VM]; session.vm == nil && session.isOpened() {
			session.vm = &vmHistory{VM: VM{VM: traffic.VM{Name: "unknown"}, ID: session.attempt.VM}}
		}
	}

	checker.Faults = slices.SortedFunc(slices.Values(checker.Faults), func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	checker.freezes, checker.failures = map[string]intervalSet{}, map[string]intervalSet{}
	checker.phaseHasFault = make([]bool, len(checker.report.Phases))
	for _, fault := range checker.Faults {
		firstPhase, _ := checker.findPhase(fault.Start)
		lastPhase, _ := checker.findPhase(max(fault.End-1, fault.Start))
		for index := firstPhase; index <= lastPhase; index++ {
			checker.phaseHasFault[index] = true
		}
		span := []interval{fault.getInterval()}
		switch fault.Type {
		case workload.FaultControlPlaneOutage:
			checker.outages = newIntervalSet(checker.outages, span)
		case workload.FaultGatewayFreeze:
			checker.freezes[fault.Gateway] = newIntervalSet(checker.freezes[fault.Gateway], span)
		}
		if fault.stopsGateway() {
			checker.failures[fault.Gateway] = newIntervalSet(checker.failures[fault.Gateway], span)
		}
		checker.report.Faults = append(checker.report.Faults, FaultReport{
			Type: fault.Type, Gateway: fault.Gateway, AtS: checker.toSeconds(fault.Start), EndS: checker.toSeconds(fault.End),
		})
	}
	checker.indexPartitions()
	checker.indexTransfers()
	return nil
}

func (fault Fault) getInterval() interval { return interval{fault.Start, fault.End} }

func (fault Fault) stopsGateway() bool {
	return fault.Type == workload.FaultGatewayKill || fault.Type == workload.FaultGatewayMachineLoss || fault.Type == workload.FaultGatewayFreeze
}

// toSeconds converts a time to the workload's at_s.
func (checker *checker) toSeconds(instant int64) float64 {
	return time.Duration(instant - checker.Timeline.Start).Round(time.Microsecond).Seconds()
}

// findPhase returns the index of the nearest phase, and whether instant is inside it.
func (checker *checker) findPhase(instant int64) (index int, isInside bool) {
	index = checker.Workload.Timeline.FindPhase(time.Duration(instant - checker.Timeline.Start))
	return index, instant >= checker.Timeline.Start && instant < checker.Timeline.Stop
}

func (checker *checker) getKind(session *session) (name string, class workload.StallClass) {
	if session.attempt.Purpose == record.PurposeVerification {
		return string(record.PurposeVerification), workload.StallInteractive
	}
	kind := &checker.Workload.Sessions.Kinds[session.attempt.Kind]
	return kind.Name, kind.StallClass
}

// describeSession names a session so that it can be found in the nodes' logs.
func (checker *checker) describeSession(session *session) string {
	kind, _ := checker.getKind(session)
	attempt := session.attempt
	if !session.isOpened() {
		return fmt.Sprintf("attempt %s (%s to %s of tenant %s, from %.3f s to %.3f s, result %q)",
			session.id, kind, attempt.Target, attempt.Tenant, checker.toSeconds(attempt.ScheduledTime), checker.toSeconds(session.openTime), session.attemptDetail)
	}
	description := fmt.Sprintf("session %s (ID %s, %s to VM %s %s through %s, opened at %.3f s, close scheduled at %.3f s",
		session.id, attempt.ProductID, kind, session.vm.Name, session.vm.ID, attempt.Gateway, checker.toSeconds(session.openTime), checker.toSeconds(attempt.CloseTime))
	for _, transfer := range session.transfers {
		description += fmt.Sprintf("; moved to %s at %.3f s", transfer.Successor, checker.toSeconds(transfer.Time))
	}
	for _, faultTime := range session.interruptionTimes {
		description += fmt.Sprintf("; client fault at %.3f s", checker.toSeconds(faultTime))
	}
	for side, state := range session.sides {
		if state.endTime == never {
			description += fmt.Sprintf("; %s did not end", record.Side(side))
			continue
		}
		description += fmt.Sprintf("; %s %s at %.3f s", record.Side(side), state.endType, checker.toSeconds(state.endTime))
		if state.endDetail != "" {
			description += ": " + state.endDetail
		}
	}
	for _, pause := range slices.Backward(session.vm.pauses) {
		if pause.PauseTime <= session.endTime {
			description += fmt.Sprintf("; last pause %d from %.3f s to %.3f s, %s to %s",
				pause.Index, checker.toSeconds(pause.PauseTime), checker.toSeconds(pause.ResumeTime), pause.Source, pause.Destination)
			break
		}
	}
	return description + ")"
}

// addExample keeps the first examples for a name. session may be nil.
func (checker *checker) addExample(name string, session *session, text string) {
	if examples := checker.report.Examples; len(examples[name]) < maxExampleCount {
		if session != nil {
			text += ": " + checker.describeSession(session)
		}
		examples[name] = append(examples[name], text)
	}
}

// addCount raises one of workload.CountNames. session may be nil.
func (checker *checker) addCount(name string, amount int, session *session, text string) {
	if amount > 0 {
		checker.report.Counts[name] += int64(amount)
		checker.addExample(name, session, text)
	}
}

// raiseMaximum updates a measured maximum, and keeps its session as the only example for name.
func (checker *checker) raiseMaximum(name string, maximum *Milliseconds, duration int64, session *session) {
	if value := toMilliseconds(duration); value > *maximum {
		*maximum = value
		checker.report.Examples[name] = []string{checker.describeSession(session)}
	}
}

func (checker *checker) addRunnerFigures() {
	report := checker.report
	checker.addCount(countMisdeliveredBytes, int(checker.MisdeliveredBytes), nil,
		fmt.Sprintf("guests' network stacks received %d bytes of connections that they never had", checker.MisdeliveredBytes))
	// The runner's count includes the sessions whose records have no end, unless it missed them.
	checker.addCount(countLeakedSessions, checker.LeakedSessions-int(report.Counts[countLeakedSessions]), nil,
		fmt.Sprintf("gateways and guests had %d connections after verification", checker.LeakedSessions))
	checker.addCount(countLeakedAddresses, checker.LeakedAddresses, nil, "ingress addresses had neither a live owner nor an expiry after verification")
	report.GatewayMemoryPerSessionMaxKiB = checker.GatewayMemoryPerSessionKiB
	maps.Copy(report.Resources, checker.Resources)
	report.Violations = append(report.Violations, checker.Violations...)
}
