package testbed

import (
	"slices"
	"testing"
)

func FuzzParseCPUSet(f *testing.F) {
	for _, text := range []string{"0", "16-31", "8,0-3,2", "3-1", "-1", "1,,2", "0-99999999999"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if cpus, err := ParseCPUSet(text); err == nil {
			if reparsed, err := ParseCPUSet(cpus.String()); err != nil || !slices.Equal(reparsed, cpus) {
				t.Errorf("%q is %v, and its text %q is %v (%v)", text, []int(cpus), cpus, []int(reparsed), err)
			}
		}
	})
}

func TestFormatMask(t *testing.T) {
	if mask := (CPUSet{0, 33, 64}).formatMask(); mask != "1,00000002,00000001" {
		t.Errorf("mask is %q, expected 1,00000002,00000001", mask)
	}
}

func TestLayoutSeparatesRoles(t *testing.T) {
	for cpus := (CPUSet{0, 1}); len(cpus) <= 128; cpus = append(cpus, len(cpus)) {
		for gatewayCPUCount := 1; gatewayCPUCount <= GetMaxGatewayCPUCount(cpus); gatewayCPUCount++ {
			layout := NewLayout(cpus, gatewayCPUCount)
			assigned := slices.Concat(layout.Gateway, layout.Fabric, layout.Clients, layout.Hosts, layout.Control)
			if len(cpus) < MinSeparatedCPUCount {
				assigned = slices.Concat(layout.Gateway, layout.Hosts)
			}
			if !slices.Equal(assigned, cpus) || len(layout.Clients) == 0 || len(layout.Hosts) == 0 {
				t.Fatalf("layout of %d CPUs with %d for the gateway is %+v", len(cpus), gatewayCPUCount, layout)
			}
		}
	}
}
