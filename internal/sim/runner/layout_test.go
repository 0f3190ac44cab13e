package runner

import (
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/sim/workload"
)

func loadWorkload(t *testing.T, name string) *workload.Workload {
	t.Helper()
	definition, err := workload.Load(filepath.Join("../../../workloads", name))
	if err != nil {
		t.Fatal(err)
	}
	return definition
}

func TestGatewayProcessCountLeavesRoomUnderFaults(t *testing.T) {
	for _, test := range []struct {
		name               string
		capacity, expected int
	}{
		{"storm.yaml", 18_750, 1}, {"storm.yaml", 18_749, 2},
		// After the drain at 37 s, two nodes accept the 1,500 sessions; the killed one is back by then.
		{"smoke.yaml", 750, 1}, {"smoke.yaml", 749, 2},
		{"failures.yaml", 30_000, 1}, {"failures.yaml", 19_500, 2}, {"gentrix.yaml", 19_500, 2},
		// The gateways are terminated 15 s apart and restart after 5 s, so 13 of 16 accept the 300,000 sessions.
		{"gentrix-reboot.yaml", 23_077, 1}, {"gentrix-reboot.yaml", 23_076, 2},
	} {
		if count := computeGatewayProcessCount(loadWorkload(t, test.name), test.capacity); count != test.expected {
			t.Errorf("%s with capacity %d: got %d processes, expected %d", test.name, test.capacity, count, test.expected)
		}
	}
}

func TestGatewayProcessCountLeavesRoomForOneTenant(t *testing.T) {
	definition := loadWorkload(t, "smoke.yaml")
	definition.Faults, definition.Fleet.GatewayCount = nil, 1
	// A process with 20,000 descriptors holds 19,488 sessions, and 18,879 of one tenant.
	for sessionCount, expected := range map[int]int{18_879: 1, 18_880: 2} {
		definition.Sessions.ConcurrentCount = sessionCount
		if count := computeGatewayProcessCount(definition, computeUsableCapacity(definition, 20_000)); count != expected {
			t.Errorf("%d sessions: got %d processes, expected %d", sessionCount, count, expected)
		}
	}
}

func TestUnsupportedWorkloadNamesItsField(t *testing.T) {
	for field, change := range map[string]func(*workload.Workload){
		"resources.memory_gib_per_machine":       func(definition *workload.Workload) { definition.Fleet.VMCount = 1e9 },
		"resources.file_descriptors_per_process": func(definition *workload.Workload) { definition.Resources.FileDescriptorsPerProcess = 1 << 40 },
	} {
		definition := loadWorkload(t, "smoke.yaml")
		change(definition)
		report, err := Run(t.Context(), definition, Options{Directory: t.TempDir(), Progress: io.Discard})
		if err != nil || report.Result != "unsupported" || !strings.Contains(strings.Join(report.Violations, " "), field) {
			t.Errorf("got report %+v and error %v, expected result unsupported for %s", report, err, field)
		}
	}
}

func TestOverlappingNetworkChangesCompose(t *testing.T) {
	definition := &workload.Workload{Network: workload.Network{MTUBytes: 1500}, Faults: []workload.Fault{
		{AtS: 2, DurationS: 1, NetworkChange: workload.NetworkChange{LossFraction: new(0.0)}},
		{AtS: 1, DurationS: 3, NetworkChange: workload.NetworkChange{LossFraction: new(0.5), JitterMs: new(3.0)}},
	}}
	impaired := workload.Network{MTUBytes: 1500, LossFraction: 0.5, JitterMs: 3}
	for second, expected := range []workload.Network{definition.Network, impaired, {MTUBytes: 1500, JitterMs: 3}, impaired, definition.Network} {
		if network := computeNetwork(definition, time.Duration(second)*time.Second); network != expected {
			t.Errorf("at %d s: got %+v, expected %+v", second, network, expected)
		}
	}
}

func TestSlotsMatchKindsAndHotVMs(t *testing.T) {
	definition := loadWorkload(t, "smoke.yaml")
	plan, err := workload.NewPlan(definition)
	if err != nil {
		t.Fatal(err)
	}
	kindCounts, vmCounts, pinnedVMs := map[int]int{}, map[int]int{}, map[int]bool{}
	for _, slot := range planSlots(definition, plan) {
		kindCounts[slot.Kind]++
		vmCounts[slot.VM]++
		pinnedVMs[slot.VM] = pinnedVMs[slot.VM] || slot.Pinned
		if !slot.Pinned && plan.VMs[slot.VM].Weight == 0 {
			t.Fatalf("slot %+v has a VM of weight 0", slot)
		}
	}
	for index, kind := range definition.Sessions.Kinds {
		if kindCounts[index] != kind.SessionCount {
			t.Errorf("kind %s has %d slots, expected %d", kind.Name, kindCounts[index], kind.SessionCount)
		}
	}
	if first, second := vmCounts[plan.HotVMs[0]], vmCounts[plan.HotVMs[1]]; first != 61 || second != 31 {
		t.Errorf("hot VMs have %d and %d slots, expected 61 and 31", first, second)
	}
	for _, vm := range plan.PinnedVMs {
		if !pinnedVMs[vm] {
			t.Errorf("VM %d has no pinned slot", vm)
		}
	}
}
