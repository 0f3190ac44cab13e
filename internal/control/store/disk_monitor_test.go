package store

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyASustainedLatencyCountsAsSlow(t *testing.T) {
	var monitor diskMonitor
	now := time.Now()
	// runProbes returns the highest minimum latency that the monitor reports meanwhile.
	runProbes := func(count int, duration time.Duration) (highest time.Duration) {
		for range count {
			monitor.addSample(now)
			endTime := now.Add(duration)
			for now = now.Add(diskProbeInterval); now.Before(endTime); now = now.Add(diskProbeInterval) {
				monitor.addSample(now)
				minimum, _, _ := monitor.getLatencyRange()
				highest = max(highest, minimum)
			}
			monitor.endProbe(endTime)
		}
		return highest
	}
	runProbes(10, time.Millisecond)
	if latency := max(runProbes(1, time.Second), runProbes(10, time.Millisecond)); latency >= slowDiskLatency {
		t.Errorf("the latency is %v after one slow sync, expected less than %v", latency, slowDiskLatency)
	}
	if latency := runProbes(1, time.Minute); latency < slowDiskLatency {
		t.Errorf("the latency is %v during a sync that hangs, expected at least %v", latency, slowDiskLatency)
	}
}

func TestEquallySlowMembersAreNotFast(t *testing.T) {
	latencies := map[string]time.Duration{"equal": 800 * time.Millisecond, "twice as fast": 400 * time.Millisecond, "fast": 5 * time.Millisecond, "fastest": time.Millisecond}
	if names, expected := selectFastMembers(800*time.Millisecond, latencies), []string{"fastest", "fast"}; !slices.Equal(names, expected) {
		t.Errorf("the fast members are %q, expected %q", names, expected)
	}
}
