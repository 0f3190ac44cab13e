package directory

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestLoginsOfOneUserAreBoundedAndRenewedInPlace(t *testing.T) {
	transaction, id := newVMTransaction(t)
	now, otherCount := time.Now(), len(transaction.Tokens)
	describeUser := func(subject string) *ovgatev1.Token {
		return &ovgatev1.Token{Tenant: transaction.VMs[id].Tenant, Role: RoleMember, OidcIssuer: "issuer", OidcSubject: subject, ExpiresAt: timestamppb.New(now.Add(LoginLifetime))}
	}
	logIn := func(subject string) (string, error) {
		secret, stored := NewToken(describeUser(subject), "")
		return secret, transaction.CreateLogin(stored, now)
	}
	for range maxLoginCount {
		_, err := logIn("job")
		requireCode(t, "a login within the limit", err, success)
	}
	_, err := logIn("job")
	requireCode(t, "a login beyond the limit", err, connect.CodeResourceExhausted)
	secret, err := logIn("alice")
	requireCode(t, "another user's login", err, success)

	for range 100 {
		now = now.Add(2 * LoginLifetime)
		_, err := logIn("job")
		requireCode(t, "a later login", err, success)
	}
	if count := len(transaction.Tokens) - otherCount; count != maxExpiredLoginCount+2 {
		t.Errorf("the tenant has %d logins, expected %d", count, maxExpiredLoginCount+2)
	}
	janitor := NewJanitor(time.Minute, time.Minute)
	janitor.FindExpired(transaction.State, now)
	if mutations := janitor.FindExpired(transaction.State, now.Add(2*expiredTokenRetention)); len(mutations) > 0 {
		t.Errorf("the janitor has %d removals two days after the expiry, expected none", len(mutations))
	}

	_, err = transaction.Authenticate("Bearer "+secret, now)
	requireCode(t, "the expired login", err, connect.CodeUnauthenticated)
	_, err = transaction.RenewLogin(secret, describeUser("job"), now)
	requireCode(t, "a renewal by another user", err, connect.CodeUnauthenticated)
	otherIssuer, otherTenant := describeUser("alice"), describeUser("alice")
	otherIssuer.OidcIssuer, otherTenant.Tenant = "other", "other"
	_, err = transaction.RenewLogin(secret, otherIssuer, now)
	requireCode(t, "a renewal by the same subject at another provider", err, connect.CodeUnauthenticated)
	_, err = transaction.RenewLogin(secret, otherTenant, now)
	requireCode(t, "a renewal with the role in another tenant", err, connect.CodeUnauthenticated)
	staticSecret, static := NewToken(&ovgatev1.Token{Tenant: transaction.VMs[id].Tenant, Role: RoleMember}, "")
	requireCode(t, "a token's creation", transaction.CreateToken(static), success)
	_, err = transaction.FindLogin(staticSecret)
	requireCode(t, "a token that is no login", err, connect.CodeFailedPrecondition)
	_, err = transaction.RenewLogin(secret, describeUser("alice"), now)
	requireCode(t, "the renewal", err, success)
	_, err = transaction.Authenticate("Bearer "+secret, now)
	requireCode(t, "the renewed login", err, success)
}
