package control

import (
	"slices"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
)

func TestHostIsAwaitedUntilItsEarliestReportOrItsRemoval(t *testing.T) {
	start := time.Now()
	listing := &storeListing{listedAt: start, reportsSinceUnixUs: 1, reportTimes: map[string]time.Time{"late": {}, "removed": {}}}
	listing.mayLackWrites.Store(true)
	registered := map[string]*ovgatev1.StoredNode{"late": {}, "removed": {}, "new": {}}
	requireHosts := func(elapsed time.Duration, expected ...string) {
		t.Helper()
		if names := listing.removeReportedHosts(registered, nil, start.Add(elapsed)); !slices.Equal(names, expected) || listing.mayLackWrites.Load() != (expected != nil) {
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

func TestOnlyItsConfirmationEndsTheWaitForACurrentAgent(t *testing.T) {
	start := time.Now()
	current := &ovgatev1.StoredNode{Registration: &ovgatev1.Registration{KnowsHistory: true}}
	for _, test := range []struct {
		name           string
		control        *ovgatev1.StoredNode
		reportedUnixUs int64
		isAwaited      bool
	}{
		{"contact without a confirmation", current, 0, true},
		{"confirmation of an earlier term", current, 4, true},
		{"confirmation", current, 5, false},
		{"contact beside a control node of 19bcf43", &ovgatev1.StoredNode{}, 0, false},
	} {
		listing := &storeListing{listedAt: start, reportsSinceUnixUs: 5, reportTimes: map[string]time.Time{"host": start}}
		hosts := map[string]*ovgatev1.StoredNode{"host": {Registration: current.Registration, ReportedUnixUs: test.reportedUnixUs}}
		if names := listing.removeReportedHosts(hosts, map[string]*ovgatev1.StoredNode{"control": test.control}, start.Add(time.Hour)); (len(names) > 0) != test.isAwaited {
			t.Errorf("%s: the unreported hosts are %v, expected the host to be among them: %t", test.name, names, test.isAwaited)
		}
	}
}

func TestOldAgentCountsOnlyAfterItsRegistrationOnceARollbackIsKnown(t *testing.T) {
	start, transaction := time.Now(), directory.NewState().Begin()
	registerNode := func(role ovgatev1.Role, name string) {
		transaction.RegisterNode(&ovgatev1.StoredNode{Registration: &ovgatev1.Registration{Role: role, Name: name, KnowsHistory: role == ovgatev1.Role_ROLE_CONTROL}})
		transaction.RecordReportsOfHost(name, 0)
	}
	registerNode(ovgatev1.Role_ROLE_CONTROL, "control-0")
	registerNode(ovgatev1.Role_ROLE_CONTROL, "control-1")
	registerNode(ovgatev1.Role_ROLE_HOST, "host")
	if !countsHeardHosts(transaction.State) {
		t.Error("countsHeardHosts is false without a rollback, after which an old agent need not register again")
	}
	requireSuccess(t, transaction.RecordRestore(start))
	if countsHeardHosts(transaction.State) {
		t.Error("countsHeardHosts is true after a restore")
	}
	listing := &storeListing{listedAt: start, reportsSinceUnixUs: transaction.GetHistoryMark().ReportsSinceUnixUs, reportTimes: map[string]time.Time{"host": {}}}
	requireAwaited := func(elapsed time.Duration, expected bool) {
		t.Helper()
		if names := listing.removeReportedHosts(transaction.Hosts, transaction.Controls, start.Add(elapsed)); (len(names) > 0) != expected {
			t.Fatalf("after %s the unreported hosts are %v, expected the host to be among them: %t", elapsed, names, expected)
		}
	}
	requireAwaited(time.Hour, true)
	registerNode(ovgatev1.Role_ROLE_HOST, "host")
	requireAwaited(2*time.Hour, true)
	requireAwaited(2*time.Hour+reportDelay-1, true)
	requireAwaited(2*time.Hour+reportDelay, false)
}
