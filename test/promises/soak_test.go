package promises

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	soakDirectory   = flag.String("soak", "", "existing `directory` that TestSoak fills and TestSoakRecord reads")
	hasSoakFailover = flag.Bool("soak-failover", false, "give all clients of TestSoak failover")
)

const (
	soakHistoryFile = "history.json"
	// The run is divided into windowCount windows. The first is the warm-up, and the second the reference.
	windowCount     = 6
	maxGrowthFactor = 1.25
	// Deletions and verdicts are kept for these periods, which include a minute for their removal.
	deletionRetention = time.Hour + time.Minute
	verdictRetention  = 13*time.Hour + time.Minute

	tombstoneGauge = `ovgate_control_records{kind="tombstone"}`
	gatewayGauge   = `ovgate_control_records{kind="gateway"}`
	usedBytesGauge = "ovgate_control_store_used_bytes"
	// After a compaction, the store holds at most baseStoreBytes and recordBytes for each retained record.
	baseStoreBytes, recordBytes = 384 << 10, 1 << 10
	// maxCompactionInterval allows for two compactions that a fault prevents.
	maxCompactionInterval = 3*time.Minute + 2*sampleInterval
)

// flatGauges maps each gauge that must not grow to the absolute change that counts as noise.
var flatGauges = map[string]float64{
	"go_goroutines":                 10,
	"go_memstats_next_gc_bytes":     2 << 20, // proportional to the live heap
	"process_resident_memory_bytes": 8 << 20,
	"process_open_fds":              10,
	"ovgate_host_location_records":  10,
	"ovgate_host_connections":       50,
	"store_database_bytes":          1 << 20,
}

// TestSoak records a run in which control-0, gateway-0 and host-0 are never restarted, so that a leak accumulates.
// It has the fleet's faults, and those that make clients reattach and sessions move.
func TestSoak(t *testing.T) {
	if *soakDirectory == "" {
		t.Skip("needs -soak DIRECTORY")
	}
	s := newFleetScenario("soak")
	s.hasTransfers, s.hasFailover = true, *hasSoakFailover
	moves := newSchedule(0, gatewayTransferDrain, gatewayTermination, networkRebalancing, networkClientReset, networkClientAddress)
	s.schedules[0].faults = append(s.schedules[0].faults, moves.faults...)
	s.sampleDirectory, s.historyFile = *soakDirectory, filepath.Join(*soakDirectory, soakHistoryFile)
	recordHistory(t, s)
}

func TestSoakRecord(t *testing.T) {
	if *soakDirectory == "" {
		t.Skip("needs -soak DIRECTORY")
	}
	samples := loadSamples(t)
	t.Run("gauges", func(t *testing.T) {
		for _, node := range []string{"control-0", "gateway-0", "host-0"} {
			checkGauges(t, samples[node])
		}
	})
	t.Run("store", func(t *testing.T) { checkStoreUsage(t, samples["control-0"]) })
	h, err := loadHistory(filepath.Join(*soakDirectory, soakHistoryFile))
	if err != nil {
		t.Fatal(err)
	}
	t.Run("retention", func(t *testing.T) { checkRetention(t, h, samples["control-0"]) })
	t.Run("promises", func(t *testing.T) { checkHistory(h).report(t, listSoakRules(h)...) })
}

// listSoakRules returns the rules of which h must have cases.
func listSoakRules(h *history) []string {
	if !h.HasFailover {
		return append(slices.Clone(fleetRules), ruleDrainWait, ruleFormerHolder, ruleNewHolder)
	}
	// checkFailover replaces these.
	return append(slices.DeleteFunc(slices.Clone(fleetRules), func(rule string) bool {
		return rule == ruleClientReset || rule == ruleGuestReset
	}), ruleFailover, ruleFormerHolder)
}

func loadSamples(t *testing.T) map[string][]sample {
	file, err := os.Open(filepath.Join(*soakDirectory, samplesFile))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	samples := map[string][]sample{}
	for decoder := json.NewDecoder(file); ; {
		var next sample
		if err := decoder.Decode(&next); errors.Is(err, io.EOF) {
			return samples
		} else if err != nil {
			t.Fatal(err)
		}
		samples[next.Node] = append(samples[next.Node], next)
	}
}

func checkGauges(t *testing.T, samples []sample) {
	if len(samples) < windowCount {
		t.Fatalf("a node has %d samples, expected at least %d", len(samples), windowCount)
	}
	first, last := samples[0], samples[len(samples)-1]
	if first.PID != last.PID {
		t.Errorf("%s was restarted", first.Node)
	}
	t.Logf("%s, medians of %d windows in %s:", first.Node, windowCount, last.Time.Sub(first.Time).Round(time.Second))
	for _, name := range slices.Sorted(maps.Keys(last.Values)) {
		noise, isFlat := flatGauges[name]
		if !isFlat && name != "data_directory_bytes" && !strings.HasPrefix(name, "ovgate_control_records") {
			continue
		}
		medians := computeMedians(samples, name)
		t.Logf("  %-42s %10.0f", name, medians)
		if limit := medians[1]*maxGrowthFactor + noise; isFlat && medians[windowCount-1] > limit {
			t.Errorf("%s of %s grew to %.0f, expected at most %.0f", name, first.Node, medians[windowCount-1], limit)
		}
	}
}

func computeMedians(samples []sample, name string) (medians [windowCount]float64) {
	for index := range medians {
		var values []float64
		for _, s := range getWindow(samples, index) {
			values = append(values, s.Values[name])
		}
		slices.Sort(values)
		medians[index] = values[len(values)/2]
	}
	return medians
}

func getWindow(samples []sample, index int) []sample {
	return samples[index*len(samples)/windowCount : (index+1)*len(samples)/windowCount]
}

// checkStoreUsage expects regular compactions, and no content beyond the records that are retained.
// Those grow for the first hour.
func checkStoreUsage(t *testing.T, samples []sample) {
	samples = slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return s.Values[usedBytesGauge] == 0 })
	if len(samples) < windowCount {
		t.Fatalf("%d samples have %s, expected at least %d", len(samples), usedBytesGauge, windowCount)
	}
	compactedAt, longestInterval := samples[0].Time, time.Duration(0)
	for index, s := range samples[1:] {
		longestInterval = max(longestInterval, s.Time.Sub(compactedAt))
		if s.Values[compactedRevisionValue] > samples[index].Values[compactedRevisionValue] {
			compactedAt = s.Time
		}
	}
	if t.Log("longest time without a compaction:", longestInterval.Round(time.Second)); longestInterval > maxCompactionInterval {
		t.Errorf("the store grew for %s, expected a compaction within %s", longestInterval, maxCompactionInterval)
	}
	for index := range windowCount {
		lowest := slices.MinFunc(getWindow(samples, index), func(a, b sample) int {
			return cmp.Compare(a.Values[usedBytesGauge], b.Values[usedBytesGauge])
		}).Values
		limit := baseStoreBytes + recordBytes*(lowest[tombstoneGauge]+lowest[gatewayGauge])
		if t.Logf("window %d: at least %.0f bytes in use, limit %.0f", index, lowest[usedBytesGauge], limit); lowest[usedBytesGauge] > limit {
			t.Errorf("the store used at least %.0f bytes in window %d, expected at most %.0f", lowest[usedBytesGauge], index, limit)
		}
	}
	const last = windowCount - 1
	used, tombstones, gateways := computeMedians(samples, usedBytesGauge), computeMedians(samples, tombstoneGauge), computeMedians(samples, gatewayGauge)
	addedCount := tombstones[last] - tombstones[1] + gateways[last] - gateways[1]
	if limit := used[1]*maxGrowthFactor + 256<<10 + recordBytes*addedCount; used[last] > limit {
		t.Errorf("the median of %s grew to %.0f, expected at most %.0f", usedBytesGauge, used[last], limit)
	}
}

// checkRetention compares the records of deleted VMs and dead gateways with the events of their retention periods.
func checkRetention(t *testing.T, h *history, samples []sample) {
	last := samples[len(samples)-1]
	period, removalCount := span{last.Time.Add(-deletionRetention), last.Time}, 0
	for _, removal := range h.Removals {
		if removal.Interval.overlaps(period) {
			removalCount++
		}
	}
	// A retirement also leaves a verdict.
	endKinds := append([]string{gatewayTermination}, gatewayLosses...)
	verdictCount := len((&checker{history: h}).findFaults("", span{last.Time.Add(-verdictRetention), last.Time}, endKinds...))
	for name, limit := range map[string]int{
		tombstoneGauge: removalCount,
		gatewayGauge:   verdictCount + defaultGatewayCount,
	} {
		t.Logf("%s is %.0f, and at most %d are due", name, last.Values[name], limit)
		if last.Values[name] > float64(limit) {
			t.Errorf("%s is %.0f, expected at most %d", name, last.Values[name], limit)
		}
	}
	t.Logf("the whole run removed %d VMs", len(h.Removals))
}
