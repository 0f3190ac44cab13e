package workload

import (
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func buildPlan(t *testing.T, text string) (*Workload, *Plan) {
	t.Helper()
	workload, err := Parse("w.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	plan, err := NewPlan(workload)
	if err != nil {
		t.Fatal(err)
	}
	return workload, plan
}

func TestOverlaySizesFollowZipf(t *testing.T) {
	// The other 10 VMs have the shares 5.45, 2.73 and 1.82; the remainder of 2 goes to ranks 1 and 2.
	if sizes, expected := computeOverlaySizes(13, 3, 1), []int{7, 4, 2}; !slices.Equal(sizes, expected) {
		t.Errorf("got sizes %v, expected %v", sizes, expected)
	}
}

func TestPlanDependsOnSeedOnly(t *testing.T) {
	text := readWorkloadText(t, "smoke.yaml")
	_, first := buildPlan(t, text)
	_, second := buildPlan(t, text)
	_, other := buildPlan(t, strings.Replace(text, "seed: 101", "seed: 102", 1))
	if !reflect.DeepEqual(first, second) || reflect.DeepEqual(first, other) {
		t.Error("expected equal plans for one seed and different plans for two")
	}
}

func TestPlanMatchesWorkload(t *testing.T) {
	workload, plan := buildPlan(t, readWorkloadText(t, "gentrix.yaml"))
	vmCounts, withoutSessionsCount := make([]int, workload.Fleet.HostCount), 0
	for index, vm := range plan.VMs {
		vmCounts[vm.Host]++
		hasSessions := vm.Weight > 0 || vm.Hot != NoIndex
		if !hasSessions {
			withoutSessionsCount++
		}
		if prefix := plan.Overlays[vm.Overlay].Prefix; !prefix.Contains(vm.Address.Next()) || prefix != prefix.Masked() {
			t.Fatalf("VM %d has address %s, which is not usable in %s", index, vm.Address, prefix)
		}
		if hasSessions != (vm.Pool != NoIndex) || (hasSessions && !slices.Contains(plan.Pools[vm.Pool].VMs, index)) {
			t.Fatalf("VM %d with weight %v has pool %d", index, vm.Weight, vm.Pool)
		}
	}
	if len(plan.VMs) != 40_000 || withoutSessionsCount != 8000 {
		t.Errorf("got %d VMs, %d without sessions, expected 40000 and 8000", len(plan.VMs), withoutSessionsCount)
	}
	if slices.Max(vmCounts) > 60 || slices.Max(vmCounts[1170:]) != 0 || slices.Min(vmCounts[:1170]) == 0 {
		t.Errorf("VM counts by host are %v, expected 1 to 60, and 0 on the last 30", vmCounts)
	}
	sharedCount, smallCount, eligibleCount := 0, 0, 0
	for _, overlay := range plan.Overlays {
		if overlay.Prefix.Addr() == netip.MustParseAddr("10.0.0.0") {
			sharedCount++
		}
		if overlay.Prefix.Bits() > 24 {
			smallCount++
		}
		if len(overlay.VMs) <= 13 {
			eligibleCount++
		}
	}
	if sharedCount != 4800 || smallCount != (3*eligibleCount+5)/10 {
		t.Errorf("got %d shared and %d small prefixes, expected 4800 and 30%% of %d", sharedCount, smallCount, eligibleCount)
	}
	for _, pool := range plan.Pools {
		isHot := slices.ContainsFunc(pool.VMs, func(vm int) bool { return plan.VMs[vm].Hot != NoIndex })
		if len(pool.VMs) > 4 || (isHot && len(pool.VMs) != 1) {
			t.Fatalf("pool %s has VMs %v", pool.Name, pool.VMs)
		}
	}
	if aloneCount := len(slices.DeleteFunc(slices.Clone(plan.PinnedVMs), func(vm int) bool { return !plan.IsAloneInOverlay(vm) })); aloneCount < 80 {
		t.Errorf("got %d pinned VMs that are alone in their overlay, expected at least 80", aloneCount)
	}
}

func TestPlanRefusesDeletionOfTooManyOverlays(t *testing.T) {
	workload, err := Parse("w.yaml", []byte(strings.Replace(readWorkloadText(t, "smoke.yaml"), "vm_count: 2,", "vm_count: 20,", 1)))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := NewPlan(workload); err == nil || !strings.HasPrefix(err.Error(), "faults[1].vm_count") {
		t.Errorf("got error %v, expected one that names faults[1].vm_count", err)
	}
}
