package gateway

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/control/arbiter"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/gateway/tenancy"
	"github.com/ovgate/ovgate/internal/model"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

// The holder has ended the session, and cannot reset the guest of its paused VM. The gate is that of a successor.
func TestKnownBugDeletedSessionFailsOverAfterAMinute(t *testing.T) {
	g, request := newReadyGate(10), &loop.Request{ID: 7, Tenant: "a", AllowsFailover: true, Principal: &ovgatev1.Principal{AuthorizedUnixUs: 1}}
	g.revokeSessions(&ovgatev1.SessionRevocation{Tenant: "a", RevokedUnixUs: 2, SessionId: new(request.ID)}, 0)
	g.listViolations(time.Second, time.Second)
	if err := g.admitRequest(request, originFailover); !errors.Is(err, errSessionDeleted) {
		t.Fatalf("the first failover returned %v, expected %v", err, errSessionDeleted)
	}
	g.listViolations(2*time.Minute, 2*time.Minute)
	if err := g.admitRequest(request, originFailover); err != nil {
		t.Errorf("the failover after two minutes returned %v, expected success; if the bug is fixed, update the known issues", err)
	}
}

func TestKnownBugGatewayWithASessionKeepsAnAddressInUse(t *testing.T) {
	for _, hasSession := range []bool{false, true} {
		ctx, end := context.WithCancelCause(t.Context())
		inc := &incarnation{gate: newReadyGate(10), mesh: &mesh.Mesh{}, end: end}
		if hasSession {
			if err := inc.gate.admitRequest(&loop.Request{ID: 1, Tenant: "a"}, originNew); err != nil {
				t.Fatal(err)
			}
		}
		if inc.handleAddressConflict(&mesh.Peer{Role: ovgatev1.Role_ROLE_GATEWAY, Name: "gateway-1"}); (ctx.Err() == nil) != hasSession {
			t.Errorf("the incarnation's cause is %v while hasSession is %t, expected it to end only without a session; if the bug is fixed, update the known issues", context.Cause(ctx), hasSession)
		}
	}
}

// The incarnation has no control nodes, so a report would panic.
func TestKnownBugSavedUsageIsDiscardedAfter13Hours(t *testing.T) {
	const owner = 7
	table, file := tenancy.NewTable(), &usageFile{path: filepath.Join(t.TempDir(), usageFilePrefix+model.IncarnationID(owner).String())}
	account, _ := table.AddSession("red", true)
	account.AddUsage(0, 1000, 0)
	file.replaceBatches(table.CollectUsage(&ovgatev1.CollectUsageRequest{Incarnation: owner}), true)
	killedAt := time.Now().Add(-14 * time.Hour)
	err := errors.Join(os.Chtimes(file.path, killedAt, killedAt), (&incarnation{mesh: &mesh.Mesh{}}).reportSavedUsage(t.Context(), file.path, owner))
	if _, statErr := os.Stat(file.path); err != nil || !errors.Is(statErr, fs.ErrNotExist) {
		t.Errorf("the report returned %v and the file's status %v, expected a removal without a report; if the bug is fixed, update the known issues", err, statErr)
	}
}

func TestKnownBugMovingSessionCountsTwiceTowardItsTenantsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		control := arbiter.New(func(model.IncarnationID) bool { return false }, func() ([]model.IncarnationID, bool) { return nil, true })
		holder, successor := newReadyGate(10), newReadyGate(10)
		var links []*tenancy.Link
		for _, g := range []*gate{holder, successor} {
			g.applyTenant(&ovgatev1.TenantRecord{Name: "a", MaxSessions: 2})
			links = append(links, g.tenants.NewLink())
		}
		shareLimits := func() {
			synctest.Wait()
			for index, link := range links {
				response, _ := control.ShareLimits(link.BuildRequest(uint64(index+1)), time.Now()) // A refused request gives nil.
				link.ApplyResponse(response, 0)
			}
		}
		admitSession := func(g *gate, id uint64, origin sessionOrigin) error {
			shareLimits()
			result := make(chan error)
			go func() { result <- g.admitRequest(&loop.Request{ID: id, Tenant: "a"}, origin) }()
			shareLimits()
			return <-result
		}
		if err := errors.Join(admitSession(holder, 1, originNew), admitSession(successor, 1, originTransfer)); err != nil {
			t.Fatal(err)
		}
		if err := admitSession(successor, 2, originNew); !errors.Is(err, tenancy.ErrSessionLimit) {
			t.Fatalf("the second of 2 sessions returned %v during the transfer, expected %v; if the bug is fixed, update the known issues", err, tenancy.ErrSessionLimit)
		}
		holder.releaseSession("a", 1)
		if err := admitSession(successor, 2, originNew); err != nil {
			t.Errorf("the second session returned %v after the transfer, expected success", err)
		}
	})
}
