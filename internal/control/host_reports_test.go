package control

import (
	"slices"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestHostIsAwaitedUntilItsEarliestReportOrItsRemoval(t *testing.T) {
	start := time.Now()
	listing := &storeListing{listedAt: start, reportTimes: map[string]time.Time{"late": {}, "removed": {}}}
	listing.mayLackWrites.Store(true)
	registered := map[string]*ovgatev1.StoredNode{"late": {}, "removed": {}, "new": {}}
	requireHosts := func(elapsed time.Duration, expected ...string) {
		t.Helper()
		if names := listing.removeReportedHosts(registered, start.Add(elapsed)); !slices.Equal(names, expected) || listing.mayLackWrites.Load() != (expected != nil) {
			t.Fatalf("after %s the unreported hosts are %v and mayLackWrites is %t, expected %v", elapsed, names, listing.mayLackWrites.Load(), expected)
		}
	}
	listing.recordContact("new", start.Add(3*time.Hour))
	requireHosts(time.Hour, "late", "removed")
	delete(registered, "removed")
	for _, elapsed := range []time.Duration{3 * time.Hour, 2 * time.Hour, 4 * time.Hour} {
		listing.recordContact("late", start.Add(elapsed))
	}
	requireHosts(2*time.Hour-1, "late")
	requireHosts(2 * time.Hour)
}
