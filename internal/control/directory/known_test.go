package directory

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

// A session that waits for its failover is in no listing, so SessionTokens is empty.
func TestKnownBugUserRevocationMissesALongExpiredToken(t *testing.T) {
	transaction, janitor, now := newTenantTransaction(t, "10.0.0.0/24"), NewJanitor(time.Minute, time.Hour), time.Now()
	createExpiredToken := func() string {
		return createMemberToken(t, transaction, &ovgatev1.Token{User: "alice", ExpiresAt: timestamppb.New(now.Add(-time.Second))})
	}
	createExpiredToken()
	runJanitor(janitor, transaction, now)
	runJanitor(janitor, transaction, now.Add(expiredTokenRetention))
	recent := createExpiredToken()
	_, _, err := transaction.RevokeUser(UserRevocation{Tenant: "red", User: "alice"}, 100)
	requireCode(t, "the revocation", err, success)
	expectRevocations(t, transaction.State, recent)
}

func TestKnownBugUserRevocationMissesALoginsNewAddress(t *testing.T) {
	transaction, now := newTenantTransaction(t, "10.0.0.0/24"), time.Now()
	describeLogin := func(user string, start time.Time) *ovgatev1.Token {
		return &ovgatev1.Token{Tenant: "red", Role: RoleMember, User: user, OidcIssuer: "issuer", OidcSubject: "1", ExpiresAt: timestamppb.New(start.Add(LoginLifetime))}
	}
	secret, stored := NewToken(describeLogin("former@example.com", now), "")
	requireCode(t, "the login", transaction.CreateLogin(stored, now), success)
	now = now.Add(LoginLifetime / 2)
	_, err := transaction.RenewLogin(secret, describeLogin("new@example.com", now), now)
	requireCode(t, "the renewal", err, success)
	if deleted, _, err := transaction.RevokeUser(UserRevocation{Tenant: "red", User: "new@example.com"}, 100); err != nil || len(deleted) != 0 {
		t.Errorf("the revocation deleted %v with error %v, expected nothing; if the bug is fixed, update the known issues", deleted, err)
	}
}
