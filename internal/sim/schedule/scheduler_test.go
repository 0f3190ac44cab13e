package schedule

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/sim/workload"
)

type timedAction struct {
	time   time.Duration
	action Action
}

// idealFleet executes every action exactly on time, and checks it against its own record of the fleet.
type idealFleet struct {
	t          *testing.T
	definition *workload.Workload
	plan       *workload.Plan
	scheduler  *Scheduler
	now        time.Duration
	events     []timer
	log        []timedAction
	hostOfVM   []int // workload.NoIndex once lost.
	busyVMs    map[int]bool
	stopped    map[int]bool
	stopCounts map[int]int
}

func loadWorkload(t *testing.T, name string, seed int64) *workload.Workload {
	t.Helper()
	definition, err := workload.Load(filepath.Join("../../../workloads", name))
	if err != nil {
		t.Fatal(err)
	}
	definition.Seed = seed
	return definition
}

func runIdealFleet(t *testing.T, definition *workload.Workload) *idealFleet {
	t.Helper()
	plan, err := workload.NewPlan(definition)
	if err != nil {
		t.Fatal(err)
	}
	fleet := &idealFleet{t: t, definition: definition, plan: plan, busyVMs: map[int]bool{}, stopped: map[int]bool{}, stopCounts: map[int]int{}}
	for _, vm := range plan.VMs {
		fleet.hostOfVM = append(fleet.hostOfVM, vm.Host)
	}
	fleet.scheduler = New(definition, plan, fleet.countSessions)
	for {
		deadline, hasDeadline := fleet.scheduler.GetDeadline()
		slices.SortStableFunc(fleet.events, func(a, b timer) int { return cmp.Compare(a.deadline, b.deadline) })
		switch {
		case len(fleet.events) > 0 && (!hasDeadline || fleet.events[0].deadline < deadline):
			event := fleet.events[0]
			fleet.events, fleet.now = fleet.events[1:], event.deadline
			event.run()
		case hasDeadline:
			fleet.now = deadline
		default:
			return fleet
		}
		for _, action := range fleet.scheduler.Advance(fleet.now) {
			fleet.log = append(fleet.log, timedAction{fleet.now, action})
			fleet.executeAction(action)
		}
	}
}

func (fleet *idealFleet) countSessions(vm int) int {
	if fleet.plan.VMs[vm].Hot != workload.NoIndex {
		return 100
	}
	return int(math.Ceil(3 * fleet.plan.VMs[vm].Weight))
}

func (fleet *idealFleet) require(condition bool, action Action, expectation string) {
	if !condition {
		fleet.t.Fatalf("seed %d at %v: got %#v, expected %s", fleet.definition.Seed, fleet.now, action, expectation)
	}
}

func (fleet *idealFleet) executeAction(action Action) {
	switch action := action.(type) {
	case Migrate:
		fleet.require(action.Source != action.Destination, action, "two hosts")
		fleet.require(action.PauseTime >= fleet.now && action.PauseTime < fleet.scheduler.end, action, "a pause between now and the end")
		end, position := action.PauseTime+action.Blackout, OnSource
		switch action.Outcome {
		case workload.OutcomeComplete:
			position = OnDestination
		case workload.OutcomeAbortBeforePause:
			end = action.PauseTime
		}
		fleet.startTransfer(action, action.VM, action.Source, action.Destination, end, position, fleet.scheduler.FinishMigration)
	case ReplaceVM:
		fleet.require(fleet.plan.VMs[action.VM].Hot == workload.NoIndex && fleet.countSessions(action.VM) > 0, action, "an ordinary VM with sessions")
		fleet.require(action.NewOwner == workload.OwnerSameOverlay || fleet.plan.IsAloneInOverlay(action.VM), action, "a single-VM overlay")
		fleet.startTransfer(action, action.VM, action.Source, action.Destination, fleet.now+action.ReuseDelay, OnDestination, fleet.scheduler.FinishReplacement)
	case LoseVM:
		fleet.require(fleet.hostOfVM[action.VM] == action.Host && fleet.stopCounts[action.Host] > 0, action, "a VM of a lost host")
		fleet.hostOfVM[action.VM] = workload.NoIndex
	case StopHost:
		fleet.require(action.Lost || !slices.Contains(fleet.hostOfVM, action.Host), action, "no VM left on the host")
		fleet.require(!fleet.stopped[action.Host], action, "a running host")
		fleet.stopped[action.Host] = true
		fleet.stopCounts[action.Host]++
		fleet.events = append(fleet.events, timer{fleet.now + action.Downtime, func() {
			fleet.stopped[action.Host] = false
			fleet.scheduler.FinishHostStart(fleet.now, action.Host)
		}})
	}
}

func (fleet *idealFleet) startTransfer(action Action, vm, source, destination int, end time.Duration, position Position, finish func(time.Duration, int, Position)) {
	fleet.require(!fleet.busyVMs[vm] && fleet.hostOfVM[vm] == source, action, "an idle VM on the source")
	fleet.require(!fleet.stopped[source] && !fleet.stopped[destination], action, "running hosts")
	fleet.busyVMs[vm] = true
	fleet.events = append(fleet.events, timer{end, func() {
		fleet.busyVMs[vm] = false
		if position == OnDestination {
			fleet.hostOfVM[vm] = destination
			fleet.require(len(workload.SelectIndexes(len(fleet.hostOfVM), func(vm int) bool { return fleet.hostOfVM[vm] == destination })) <=
				fleet.definition.Fleet.MaxVMsPerHost, action, "a destination with capacity")
		}
		finish(fleet.now, vm, position)
	}})
}

func listActions[T Action](fleet *idealFleet) (actions []T, times []time.Duration) {
	for _, entry := range fleet.log {
		if action, ok := entry.action.(T); ok {
			actions, times = append(actions, action), append(times, entry.time)
		}
	}
	return actions, times
}

func TestScheduleDependsOnSeedOnly(t *testing.T) {
	first, second := runIdealFleet(t, loadWorkload(t, "smoke.yaml", 1)), runIdealFleet(t, loadWorkload(t, "smoke.yaml", 1))
	other := runIdealFleet(t, loadWorkload(t, "smoke.yaml", 2))
	if !reflect.DeepEqual(first.log, second.log) || reflect.DeepEqual(first.log, other.log) {
		t.Error("expected equal schedules for one seed and different schedules for two")
	}
}

func TestEverySeedRunsEveryScriptedMigrationAndFault(t *testing.T) {
	for seed := range int64(100) {
		fleet := runIdealFleet(t, loadWorkload(t, "smoke.yaml", seed))
		migrations, announcements := listActions[Migrate](fleet)
		for _, scripted := range fleet.definition.Migration.Scripted {
			index := slices.IndexFunc(migrations, func(action Migrate) bool { return action.PauseTime == workload.Seconds(scripted.AtS) })
			if index < 0 || announcements[index] != migrations[index].PauseTime-time.Second ||
				migrations[index].Blackout != workload.Milliseconds(scripted.BlackoutMs.Value) || fleet.countSessions(migrations[index].VM) < 5 {
				t.Fatalf("seed %d: scripted migration at %v s did not run as written", seed, scripted.AtS)
			}
		}
		replacements, _ := listActions[ReplaceVM](fleet)
		skips, _ := listActions[Skip](fleet)
		stops, _ := listActions[StopHost](fleet)
		losses := slices.DeleteFunc(stops, func(action StopHost) bool { return !action.Lost })
		if len(replacements) != 5 || len(losses) != 1 || len(skips) != 0 {
			t.Fatalf("seed %d: got %d replacements, %d host losses and skips %v, expected 5, 1 and none", seed, len(replacements), len(losses), skips)
		}
	}
}

func TestShippedWorkloadsReachTheirMigrationCounts(t *testing.T) {
	for name, seed := range map[string]int64{"smoke.yaml": 101, "storm.yaml": 202, "failures.yaml": 303} {
		fleet := runIdealFleet(t, loadWorkload(t, name, seed))
		timeline, pauseCounts := fleet.definition.Timeline, map[string]int{}
		migrations, _ := listActions[Migrate](fleet)
		for _, migration := range migrations {
			if migration.Outcome != workload.OutcomeAbortBeforePause {
				pauseCounts[timeline.Phases[timeline.FindPhase(migration.PauseTime)].Name]++
			}
		}
		t.Logf("%s: pauses %v, stopped hosts %d", name, pauseCounts, len(fleet.stopCounts))
		for _, expected := range fleet.definition.Expected.Phases {
			if expected.MigrationCountMin != nil && pauseCounts[expected.Phase] < *expected.MigrationCountMin {
				t.Errorf("%s: phase %s has %d pauses, expected at least %d", name, expected.Phase, pauseCounts[expected.Phase], *expected.MigrationCountMin)
			}
		}
	}
}

func TestRatesMatchTheWorkload(t *testing.T) {
	definition := loadWorkload(t, "smoke.yaml", 1)
	definition.Faults, definition.Migration.Scripted = nil, nil
	definition.Timeline.Phases = definition.Timeline.Phases[:1]
	definition.Timeline.Phases[0].DurationS = 3000
	fleet := runIdealFleet(t, definition)
	migrations, announcements := listActions[Migrate](fleet)
	counts := map[string]float64{}
	for index, migration := range migrations {
		counts[string(migration.Outcome)]++
		counts[string(migration.ProbeMode)]++
		counts[fmt.Sprint("chain hop ", migration.PauseTime == announcements[index])]++
	}
	total := float64(len(migrations))
	for name, expected := range map[string]float64{
		"chain hop false": 15_000, "chain hop true": 15_000 * 0.95 * 0.05 * 2,
		"abort_before_pause": 0.02 * total, "abort_after_pause": 0.03 * total, "client_only": 0.4 * total, "deferred": 0.2 * total,
	} {
		if math.Abs(counts[name]-expected) > 6*math.Sqrt(expected) {
			t.Errorf("count of %q is %v, expected about %v", name, counts[name], expected)
		}
	}
	if len(fleet.stopCounts) != definition.Fleet.HostCount {
		t.Errorf("%d hosts rebooted, expected all %d", len(fleet.stopCounts), definition.Fleet.HostCount)
	}
}

func TestDeletionSelectsMostRecentlyMigratedVM(t *testing.T) {
	definition := loadWorkload(t, "smoke.yaml", 1)
	definition.Timeline.Phases[0].MigrationsPerMinute, definition.Timeline.Phases[1].MigrationsPerMinute = 0, 0
	definition.Migration.Scripted = []workload.ScriptedMigration{
		{AtS: 2, VM: workload.RandomVM, Outcome: workload.OutcomeComplete}, {AtS: 8, VM: workload.RandomVM, Outcome: workload.OutcomeComplete},
	}
	definition.Faults = []workload.Fault{
		{AtS: 15, Type: workload.FaultVMDeleteReuse, VMCount: 1, NewOwner: workload.OwnerSameOverlay, Placement: workload.PlacementPreviousHost},
		{AtS: 20, Type: workload.FaultOldHostLoss},
	}
	fleet := runIdealFleet(t, definition)
	migrations, _ := listActions[Migrate](fleet)
	replacements, _ := listActions[ReplaceVM](fleet)
	expected := ReplaceVM{VM: migrations[1].VM, Source: migrations[1].Destination, Destination: migrations[1].Source, NewOwner: workload.OwnerSameOverlay}
	if !slices.Equal(replacements, []ReplaceVM{expected}) {
		t.Errorf("got %+v, expected %+v", replacements, expected)
	}
	if skips, _ := listActions[Skip](fleet); len(skips) != 1 || skips[0].Field != "faults[1]" {
		t.Errorf("got skips %+v, expected one for the host loss without a migration", skips)
	}
}
