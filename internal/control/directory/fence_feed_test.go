package directory

import (
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
)

func TestFencedFeedHasNoEarlierSuspensionOrConfirmedDrain(t *testing.T) {
	restoredAt := time.Now()
	before, after := restoredAt.Add(-time.Hour).UnixMicro(), restoredAt.Add(time.Minute).UnixMicro()
	state, revision := NewState(), int64(0)
	var isSuspended bool
	var drain *ovgatev1.Drain
	commitRecord := func(key string, record *ovgatev1.Record) {
		revision++
		change := Change{Key: key, Previous: state.GetEntry(key), Current: Entry{Record: record, Revision: revision}}
		state.SetEntry(key, change.Current)
		var described []feed.Change
		if one, ok := change.DescribeForFeed(); ok {
			described = append(described, one)
		}
		for _, one := range state.ApplyFence([]Change{change}, described) {
			if tenant := one.Record.GetTenant(); tenant != nil {
				isSuspended = tenant.Suspended
			}
			if one.Record.GetDrain() != nil {
				drain = one.Record.GetDrain()
			}
		}
	}
	commitDrain := func(decision *ovgatev1.Drain) {
		decision.Gateway, decision.Draining = "gateway-0", true
		commitRecord(drainKey+decision.Gateway, &ovgatev1.Record{Body: &ovgatev1.Record_Drain{Drain: decision}})
	}
	commitSuspendedTenant := func() {
		commitRecord(tenantKey+"red", &ovgatev1.Record{Body: &ovgatev1.Record_Tenant{Tenant: &ovgatev1.Tenant{Name: "red", Suspended: true}}})
	}
	requireFeed := func(step string, expectsSuspension, expectsUnconfirmed bool) {
		t.Helper()
		if isSuspended != expectsSuspension || drain.IsUnconfirmed != expectsUnconfirmed || !drain.Draining {
			t.Fatalf("%s: the feed has suspended=%t and the drain %v, expected suspended=%t and is_unconfirmed=%t", step, isSuspended, drain, expectsSuspension, expectsUnconfirmed)
		}
	}
	commitSuspendedTenant()
	commitDrain(&ovgatev1.Drain{DecidedUnixUs: after}) // The clock has gone back since this decision.
	requireFeed("before the fence", true, false)
	commitRecord(fenceKey, &ovgatev1.Record{Body: &ovgatev1.Record_RestoredUnixUs{RestoredUnixUs: restoredAt.UnixMicro()}})
	requireFeed("fence", false, true)
	commitSuspendedTenant()
	commitDrain(&ovgatev1.Drain{DecidedUnixUs: restoredAt.UnixMicro() + 1})
	requireFeed("earlier decisions that are written again", false, true)
	commitDrain(&ovgatev1.Drain{DecidedUnixUs: after, DeadlineUnixMs: 1})
	requireFeed("new drain", false, false)
	commitDrain(&ovgatev1.Drain{DecidedUnixUs: after, DeadlineUnixMs: 1, DeadlineDecidedUnixUs: before})
	requireFeed("new drain with an earlier deadline", false, true)
	commitRecord(fenceKey, nil)
	requireFeed("confirmation", true, false)
}
