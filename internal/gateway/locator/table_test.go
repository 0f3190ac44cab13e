package locator

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

type recorder struct{ effects []string }

func (r *recorder) Notify(_ UserSet, kind EventKind, location model.Location) {
	name := map[EventKind]string{Moved: "moved", Recovered: "recovered", TimedOut: "timed out"}[kind]
	r.effects = append(r.effects, fmt.Sprint(name, " ", location.Epoch, " ", location.State))
}
func (r *recorder) Probe(host model.Host, _ model.VMID) {
	r.effects = append(r.effects, "probe "+host.Name)
}
func (r *recorder) Lookup(model.VMID) { r.effects = append(r.effects, "lookup") }

func newLocation(epoch model.Epoch, state model.State, host string) model.Location {
	return model.Location{Epoch: epoch, State: state, Host: model.Host{Name: host, Endpoint: netip.MustParseAddrPort("127.0.0.1:1")}}
}

func startTable(t *testing.T) (table *Table, expect func(string)) {
	effects := &recorder{}
	table = NewTable(effects, time.Minute)
	table.Acquire(1, newLocation(1, model.StateRunning, "a"), 0)
	return table, func(expected string) {
		t.Helper()
		if actual := strings.Join(effects.effects, ", "); actual != expected {
			t.Errorf("effects are %q, expected %q", actual, expected)
		}
		effects.effects = nil
	}
}

func TestPausedVMIsProbedUntilItResumes(t *testing.T) {
	table, expect := startTable(t)
	table.Apply(newLocation(2, model.StatePaused, "b"), 0)
	table.Tick(ProbeInterval)
	expect("moved 2 paused, probe b, probe a")
	table.applyFromHost("b", newLocation(2, model.StatePaused, "b"), ProbeInterval)
	table.Tick(time.Minute)
	expect("probe b, probe a, lookup, timed out 2 paused")
	table.applyFromHost("a", newLocation(3, model.StateRunning, "a"), time.Minute)
	table.Apply(newLocation(2, model.StateRunning, "b"), time.Minute)
	table.Tick(time.Hour)
	expect("moved 3 running")
}

func TestBrokenPathIsRetriedAtRecovery(t *testing.T) {
	table, expect := startTable(t)
	running := newLocation(1, model.StateRunning, "a")
	table.ReportTimeout(running.VM, 0)
	table.applyFromHost("a", running, 0)
	expect("probe a")
	table.ReportUnknown("b", running.VM, 0)
	table.ReportUnknown("a", running.VM, 0)
	table.applyFromHost("a", running, 0)
	expect("lookup, recovered 1 running")
	table.UpdateHosts(nil, 0)
	table.Tick(ProbeInterval)
	table.UpdateHosts(map[string]bool{"a": true}, ProbeInterval)
	table.Tick(time.Hour)
	expect("probe a, recovered 1 running")
}

func TestTombstoneOutranksTicketsAndExpires(t *testing.T) {
	table, expect := startTable(t)
	table.Apply(model.Location{State: model.StateDeleted}, 0)
	table.Release(1, model.VMID{})
	if newest := table.Apply(newLocation(9, model.StateRunning, "a"), 0); newest.State != model.StateDeleted {
		t.Errorf("a deleted VM is %s", newest.State)
	}
	table.Tick(tombstoneLifetime)
	expect("moved 0 deleted")
	if table.Len() != 0 {
		t.Errorf("%d entries remain", table.Len())
	}
}

func TestProbesOfRunningVMsFollowTheirAnswers(t *testing.T) {
	const vmCount, answerCount = 10 * baseProbeBudget, 50
	effects := &recorder{}
	table := NewTable(effects, time.Minute)
	table.Acquire(1, newLocation(1, model.StatePaused, "paused"), 0)
	locations := make([]model.Location, vmCount)
	for index := range locations {
		locations[index] = newLocation(1, model.StateRunning, "running")
		locations[index].VM = model.NewVMID()
		table.Acquire(1, locations[index], 0)
		table.ReportTimeout(locations[index].VM, 0)
	}
	expectEffectCount := func(effect string, expected int) {
		t.Helper()
		if count := strings.Count(strings.Join(effects.effects, ","), effect); count != expected {
			t.Errorf("%d effects are %q, expected %d", count, effect, expected)
		}
	}
	for range lostProbeCount {
		effects.effects = nil
		table.Tick(ProbeInterval)
		expectEffectCount("probe running", baseProbeBudget)
		expectEffectCount("probe paused", 1)
	}
	effects.effects = nil
	for _, location := range locations[:answerCount] {
		table.applyFromHost("running", location, ProbeInterval)
	}
	table.Tick(ProbeInterval)
	expectEffectCount("recovered", answerCount)
	expectEffectCount("probe running", baseProbeBudget+answerCount)
}
