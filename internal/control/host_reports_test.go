package control

import (
	"slices"
	"testing"
	"time"
)

func TestLateHostCountsAsReportedAfterItsDelayOrItsRemoval(t *testing.T) {
	listing, start := &storeListing{}, time.Now()
	for _, step := range []struct {
		elapsed    time.Duration
		hasContact map[string]bool
		expected   []string
	}{
		{0, map[string]bool{"punctual": true, "late": false, "removed": false}, []string{"late", "removed"}},
		{time.Hour, map[string]bool{"punctual": true, "late": true, "removed": false, "new": false}, []string{"late", "removed"}},
		{time.Hour + hostReportDelay - 1, map[string]bool{"late": true}, []string{"late"}},
		{time.Hour + hostReportDelay, map[string]bool{"late": true}, nil},
	} {
		names := listing.updateLateHosts(step.hasContact, start.Add(step.elapsed))
		if !slices.Equal(names, step.expected) || listing.mayLackWrites.Load() != (step.expected != nil) {
			t.Fatalf("after %s the late hosts are %v and mayLackWrites is %t, expected %v", step.elapsed, names, listing.mayLackWrites.Load(), step.expected)
		}
	}
}
