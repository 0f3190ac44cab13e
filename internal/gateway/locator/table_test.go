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
	name := map[EventKind]string{Moved: "moved", Attached: "attached", HostHeard: "host heard", TimedOut: "timed out"}[kind]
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
	table.SetHeardHosts(map[string]bool{"a": true, "b": true})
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
	expect("moved 2 paused, probe b, probe b, probe a")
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
	expect("lookup, attached 1 running")
	table.SetHeardHosts(nil)
	table.Tick(ProbeInterval)
	table.Tick(ProbeInterval + lookupInterval)
	table.SetHeardHosts(map[string]bool{"a": true})
	table.Tick(time.Hour)
	expect("lookup, host heard 1 running")
}

func TestVMThatMovesToAnUnheardHostTimesOut(t *testing.T) {
	table, expect := startTable(t)
	table.Tick(0)
	table.Apply(newLocation(2, model.StateRunning, "unheard"), 0)
	table.Tick(ProbeInterval)
	table.Tick(ProbeInterval + time.Minute)
	expect("moved 2 running, lookup, timed out 2 running")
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

// On a congested network, every VM has timeouts and every answer is late.
func TestLateAnswerCostsFewProbesAndNoResume(t *testing.T) {
	table, expect := startTable(t)
	running := newLocation(1, model.StateRunning, "a")
	for now := time.Duration(0); now <= 2*lookupInterval; now += ProbeInterval {
		table.ReportTimeout(running.VM, now)
		table.Tick(now)
	}
	table.applyFromHost("a", running, 2*lookupInterval)
	table.Tick(time.Hour)
	expect("probe a, probe a, lookup, probe a, lookup")
}

func TestOnlyTheSourceOfAPauseCountsAsARoute(t *testing.T) {
	table, _ := startTable(t)
	for index, source := range []string{"a", "b"} {
		paused := newLocation(model.Epoch(2+index), model.StatePaused, "b")
		paused.Source = source
		table.Apply(paused, 0)
		if count, expected := table.CountRoutes("a"), 1-index; count != expected {
			t.Errorf("host a has %d routes during a pause by %s, expected %d", count, source, expected)
		}
	}
}

func TestSnapshotUndoesOnlyAnEarlierDeletionByTheControlPlane(t *testing.T) {
	running, deleted := newLocation(1, model.StateRunning, "a"), newLocation(1, model.StateDeleted, "")
	table := NewTable(&recorder{}, time.Minute)
	requireState := func(expected model.State) {
		t.Helper()
		if state := table.GetLocation(running.VM).State; state != expected {
			t.Fatalf("state is %s, expected %s", state, expected)
		}
	}
	table.Apply(deleted, 2*time.Second)
	table.UndoDeletion(running, time.Second, 3*time.Second)
	requireState(model.StateDeleted)
	table.UndoDeletion(running, 3*time.Second, 4*time.Second)
	table.Tick(2 * tombstoneLifetime)
	requireState(model.StateRunning)
	table.applyFromHost("a", deleted, 2*tombstoneLifetime)
	table.UndoDeletion(running, 2*tombstoneLifetime+time.Second, 2*tombstoneLifetime+time.Second)
	requireState(model.StateDeleted)
}
