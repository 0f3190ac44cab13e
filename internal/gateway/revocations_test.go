package gateway

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/gateway/tenancy"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// isSelectedBy is the definition in revocation.proto.
func isSelectedBy(request *loop.Request, revocation *ovgatev1.SessionRevocation) bool {
	if revocation.SessionId != nil {
		return *revocation.SessionId == request.ID && (revocation.Tenant == "" || revocation.Tenant == request.Tenant)
	}
	hasUser := slices.ContainsFunc(revocation.UserDigests, func(digest uint64) bool { return slices.Contains(request.Principal.UserDigests, digest) })
	return revocation.Tenant == request.Tenant && request.Principal.AuthorizedUnixUs < revocation.RevokedUnixUs && (hasUser || len(revocation.UserDigests) == 0)
}

func TestRevocationsSelectTheSameSessionsInAnyOrder(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		selectTenant := func() string { return []string{"a", "b"}[random.IntN(2)] }
		selectUsers := func() []uint64 { return []uint64{random.Uint64N(5), random.Uint64N(5)}[:random.IntN(3)] }
		g := newReadyGate(1000)
		var sessions []*loop.Request
		var revocations []*ovgatev1.SessionRevocation
		for id := range uint64(40) {
			switch action := random.IntN(8); {
			case action < 4:
				request := &loop.Request{ID: id, Tenant: selectTenant(), Principal: &ovgatev1.Principal{UserDigests: selectUsers(), AuthorizedUnixUs: random.Int64N(20)}}
				if err := g.admitRequest(request, originTransfer); err != nil {
					t.Fatal(err)
				}
				sessions = append(sessions, request)
			case action == 4:
				revocations = append(revocations, &ovgatev1.SessionRevocation{Tenant: selectTenant(), UserDigests: selectUsers(), RevokedUnixUs: 1 + random.Int64N(20)})
				g.revokeSessions(revocations[len(revocations)-1], 0)
			case action == 5:
				revocations = append(revocations, &ovgatev1.SessionRevocation{Tenant: selectTenant()[:random.IntN(2)], SessionId: new(random.Uint64N(40)), RevokedUnixUs: 1})
				g.revokeSessions(revocations[len(revocations)-1], 0)
			default:
				causes := g.listViolations(0, 0)
				sessions = slices.DeleteFunc(sessions, func(request *loop.Request) bool {
					isReset := slices.Contains(causes, g.authorize(request))
					if slices.ContainsFunc(revocations, func(revocation *ovgatev1.SessionRevocation) bool { return isSelectedBy(request, revocation) }) != isReset {
						t.Fatalf("seed %d: isReset is %t for session %+v after %v", seed, isReset, request, revocations)
					}
					if isReset {
						g.releaseSession(request.Tenant, request.ID)
					}
					return isReset
				})
				if causes := g.listViolations(0, 0); len(causes) > 0 {
					t.Fatalf("seed %d: the violations %v outlast their sessions", seed, causes)
				}
			}
		}
	}
}

// A session that waits for its failover is at no gateway when the revocation arrives.
func TestRevocationRefusesALaterFailover(t *testing.T) {
	principal := &ovgatev1.Principal{UserDigests: []uint64{3}, AuthorizedUnixUs: 1}
	for expected, revocation := range map[error]*ovgatev1.SessionRevocation{
		errTokenRevoked:      {Tenant: "a", RevokedUnixUs: 2, UserDigests: []uint64{3}},
		errSessionDeleted:    {Tenant: "a", RevokedUnixUs: 2, SessionId: new(uint64(7))},
		tenancy.ErrSuspended: {Tenant: "a", RevokedUnixUs: 2, IsSuspension: true},
	} {
		g := newReadyGate(10)
		g.revokeSessions(revocation, 0)
		if err := g.admitRequest(&loop.Request{ID: 7, Tenant: "a", Token: "expired", Principal: principal}, originFailover); !errors.Is(err, expected) {
			t.Errorf("the failover after %v: %v, expected %v", revocation, err, expected)
		}
	}
}

func TestEndedSuspensionRefusesNoLaterSession(t *testing.T) {
	g, suspendedAt := newReadyGate(10), time.Now().Add(time.Hour).UnixMicro()
	g.revokeSessions(&ovgatev1.SessionRevocation{Tenant: "a", RevokedUnixUs: suspendedAt, IsSuspension: true}, 0)
	earlier := &ovgatev1.Principal{AuthorizedUnixUs: suspendedAt - 1}
	for index, test := range []struct {
		ticket   *ovgatev1.Ticket
		expected error
	}{
		{&ovgatev1.Ticket{Principal: earlier}, tenancy.ErrSuspended},
		{&ovgatev1.Ticket{Principal: &ovgatev1.Principal{AuthorizedUnixUs: suspendedAt}}, nil},
		{&ovgatev1.Ticket{Principal: earlier, Conditions: &ovgatev1.TicketConditions{}}, nil},
		{&ovgatev1.Ticket{}, nil},
	} {
		test.ticket.Id, test.ticket.Tenant, test.ticket.ExpiresUptimeMs = uint64(index), "a", 1000
		if err := admitTicket(g, test.ticket, 0); !errors.Is(err, test.expected) {
			t.Errorf("ticket %v: %v, expected %v", test.ticket, err, test.expected)
		}
	}
}

func TestUserRevocationReportsASessionWithoutPrincipalOnce(t *testing.T) {
	g := newReadyGate(10)
	if err := admitTicket(g, &ovgatev1.Ticket{Id: 1, Tenant: "a", User: "Mia@Example.com", ExpiresUptimeMs: 1000}, 0); err != nil {
		t.Fatal(err)
	}
	revocation := &ovgatev1.SessionRevocation{Tenant: "a", RevokedUnixUs: time.Now().Add(time.Second).UnixMicro(), UserDigests: []uint64{wire.ComputeUserDigest("mia@example.com")}}
	// The feed overtakes the control node's call, and the session ends between them.
	g.revokeSessions(revocation, 0)
	g.listViolations(0, 0)
	g.releaseSession("a", 1)
	for _, expected := range []bool{true, false} {
		if g.revokeSessions(revocation, 0); g.hasSelectedSession(revocation) != expected {
			t.Errorf("hasSelectedSession is %t, expected %t", !expected, expected)
		}
		revocation.RevokedUnixUs++
	}
}

// A tenant's admin can repeat this, and it holds the gate's mutex.
func BenchmarkRevocationOfAUserWithoutSessions(b *testing.B) {
	const sessionCount = 58000
	g := newReadyGate(2 * sessionCount)
	for id := range uint64(sessionCount) {
		request := &loop.Request{ID: id, Tenant: "a", Token: "0123456789abcdef", Principal: &ovgatev1.Principal{UserDigests: []uint64{1, 2}}}
		if err := g.admitRequest(request, originNew); err != nil {
			b.Fatal(err)
		}
	}
	for revocation := (&ovgatev1.SessionRevocation{Tenant: "a", UserDigests: []uint64{3}}); b.Loop(); {
		revocation.RevokedUnixUs++
		g.revokeSessions(revocation, 0)
		g.hasSelectedSession(revocation)
		g.listViolations(0, 0)
	}
}
