package directory

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// revokeUser makes the smallest parts, and returns a test for the sessions that the feed then ends by their Principal.
func revokeUser(t *testing.T, transaction *Transaction, user string) (isRevoked func(*ovgatev1.Principal) bool) {
	t.Helper()
	for revocation, isLast := (&UserRevocation{Tenant: "red", User: user}), false; !isLast; {
		part, err := transaction.RevokeUser(revocation, 4)
		requireCode(t, "the revocation", err, success)
		isLast = part.IsLast
	}
	entries := transaction.CloneEntries()
	return func(principal *ovgatev1.Principal) bool {
		for key, entry := range entries {
			change, _ := Change{Key: key, Current: entry}.DescribeForFeed()
			revocation := change.Record.GetSessionRevocation()
			if principal.AuthorizedUnixUs < revocation.GetRevokedUnixUs() &&
				slices.ContainsFunc(revocation.UserDigests, func(digest uint64) bool { return slices.Contains(principal.UserDigests, digest) }) {
				return true
			}
		}
		return false
	}
}

func createDescendant(t *testing.T, transaction *Transaction, creator *ovgatev1.Token, user string) *ovgatev1.Token {
	t.Helper()
	name := createMemberToken(t, transaction, &ovgatev1.Token{User: user, CreatorToken: creator.Name, AncestorUsers: Caller{creator}.ListLineage()})
	return transaction.Tokens[name].Token
}

func describeLogin(subject, user, email string, now time.Time) *ovgatev1.Token {
	return &ovgatev1.Token{
		Tenant: "red", Role: RoleMember, User: user, Email: email, OidcIssuer: "issuer", OidcSubject: subject, ExpiresAt: timestamppb.New(now.Add(LoginLifetime)),
	}
}

func createLogin(t *testing.T, transaction *Transaction, template *ovgatev1.Token) (secret string, token *ovgatev1.Token) {
	t.Helper()
	secret, stored := NewToken(template, "")
	requireCode(t, "the login", transaction.CreateLogin(stored, time.Now()), success)
	return secret, stored.Token
}

func TestUserRevocationNeedsNoStoredToken(t *testing.T) {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	alice := createDescendant(t, transaction, &ovgatev1.Token{}, "alice")
	bob := createDescendant(t, transaction, alice, "bob")
	operator := transaction.DescribePrincipal(Caller{&ovgatev1.Token{User: "alice", Role: RoleOperator}})
	var principals []*ovgatev1.Principal
	for _, token := range []*ovgatev1.Token{alice, bob} {
		principals = append(principals, transaction.DescribePrincipal(Caller{token}))
		requireCode(t, "the deletion", transaction.DeleteToken("red", token.Name, true), success)
	}
	isRevoked := revokeUser(t, transaction, "alice")
	principals = append(principals, operator, transaction.DescribePrincipal(Caller{createDescendant(t, transaction, &ovgatev1.Token{}, "alice")}))
	for index, expected := range []bool{true, true, false, false} {
		if isRevoked(principals[index]) != expected {
			t.Errorf("session %d: isRevoked is %t, expected %t", index, !expected, expected)
		}
	}
}

func TestUserRevocationFollowsALoginsAddress(t *testing.T) {
	transaction, now := newTenantTransaction(t, "10.0.0.0/24"), time.Now()
	secret, renewed := createLogin(t, transaction, describeLogin("1", "former@example.com", "former@example.com", now))
	_, unverified := createLogin(t, transaction, describeLogin("2", "2", "NEW@example.com", now))
	_, withoutAddress := createLogin(t, transaction, describeLogin("2", "2", "", now))
	_, other := createLogin(t, transaction, describeLogin("3", "3", "", now))
	revoked := []*ovgatev1.Token{renewed, unverified, withoutAddress, createDescendant(t, transaction, renewed, "bob"), createDescendant(t, transaction, withoutAddress, "carol")}
	var principals []*ovgatev1.Principal
	for _, token := range append(revoked, other) {
		principals = append(principals, transaction.DescribePrincipal(Caller{token}))
	}
	// The renewal gains no time, and must still store the address.
	_, err := transaction.RenewLogin(secret, describeLogin("1", "new@example.com", "new@example.com", now), now)
	requireCode(t, "the renewal", err, success)

	isRevoked := revokeUser(t, transaction, "New@Example.com")
	for index, principal := range principals {
		if expected := index < len(revoked); isRevoked(principal) != expected {
			t.Errorf("session %d: isRevoked is %t, expected %t", index, !expected, expected)
		}
	}
	if len(transaction.Tokens) != 1 || transaction.Tokens[other.Name] == nil {
		t.Errorf("the tokens %v remain, expected only %v", transaction.Tokens, other)
	}
}

func TestUserRevocationEndsTheDescendantsOfALoginUnderAFormerAddress(t *testing.T) {
	transaction, now := newTenantTransaction(t, "10.0.0.0/24"), time.Now()
	_, former := createLogin(t, transaction, describeLogin("1", "former@example.com", "former@example.com", now))
	createLogin(t, transaction, describeLogin("1", "new@example.com", "new@example.com", now))
	_, other := createLogin(t, transaction, describeLogin("2", "other@example.com", "other@example.com", now))
	createDescendant(t, transaction, former, "bob")
	replaced := createDescendant(t, transaction, former, "carol")
	replacedPrincipal, otherPrincipal := transaction.DescribePrincipal(Caller{replaced}), transaction.DescribePrincipal(Caller{other})
	requireCode(t, "the deletion", transaction.DeleteToken("red", replaced.Name, true), success)

	isRevoked := revokeUser(t, transaction, "new@example.com")
	if !isRevoked(replacedPrincipal) || isRevoked(otherPrincipal) {
		t.Errorf("isRevoked is %t for the descendant and %t for the other user, expected true and false", isRevoked(replacedPrincipal), isRevoked(otherPrincipal))
	}
	if len(transaction.Tokens) != 1 || transaction.Tokens[other.Name] == nil {
		t.Errorf("the tokens %v remain, expected only %v", transaction.Tokens, other)
	}
}

func TestUnverifiedAddressRevokesNoOtherUser(t *testing.T) {
	transaction, now := newTenantTransaction(t, "10.0.0.0/24"), time.Now()
	createLogin(t, transaction, describeLogin("mallory", "mallory", "alice@example.com", now))
	_, alice := createLogin(t, transaction, describeLogin("1", "alice@example.com", "alice@example.com", now))
	principal := transaction.DescribePrincipal(Caller{alice})
	if revokeUser(t, transaction, "mallory")(principal) || len(transaction.Tokens) != 1 || transaction.Tokens[alice.Name] == nil {
		t.Errorf("the tokens %v remain, expected only %v with its sessions", transaction.Tokens, alice)
	}
}

func TestRevocationClockAdvancesDespiteWallClocks(t *testing.T) {
	transaction, alice := newTenantTransaction(t, "10.0.0.0/24"), Caller{&ovgatev1.Token{User: "alice"}}
	transaction.BeginTerm(time.Now().Add(time.Hour), false)
	for range 2 {
		if principal := transaction.DescribePrincipal(alice); !revokeUser(t, transaction, "alice")(principal) {
			t.Errorf("the revocation misses %v", principal)
		}
	}
}

func TestRevocationsWithoutATokenAreBounded(t *testing.T) {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	createMemberToken(t, transaction, &ovgatev1.Token{User: "alice"})
	for id := range uint64(maxRevocationCount) {
		_, err := transaction.RevokeSession("red", id)
		requireCode(t, "a session's revocation", err, success)
	}
	_, err := transaction.RevokeSession("red", 0)
	requireCode(t, "a further one", err, connect.CodeResourceExhausted)
	for _, expected := range []connect.Code{success, connect.CodeResourceExhausted} {
		_, err = transaction.RevokeUser(&UserRevocation{Tenant: "red", User: "alice"}, 100)
		requireCode(t, "a user's revocation", err, expected)
	}
	var janitor RevocationJanitor
	now := time.Now()
	janitor.FindExpired(transaction.State, now, now)
	for _, mutation := range janitor.FindExpired(transaction.State, now.Add(minRevocationRetention), now.Add(minRevocationRetention)) {
		requireCode(t, "a removal", mutation(transaction), success)
	}
	if count := len(transaction.accessRevocations) + len(transaction.revocationCounts); count != 0 {
		t.Errorf("%d entries outlast the delivery, expected none", count)
	}
}

func TestCreatedTokensAreFoundThroughDeletedOnes(t *testing.T) {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	root := createDescendant(t, transaction, &ovgatev1.Token{}, "alice")
	child := createDescendant(t, transaction, root, "bob")
	transaction.Tokens[child.Name].AncestorTokens = nil // As version 0.2.0 stores it.
	for range 100 {
		successor := createDescendant(t, transaction, child, "bob")
		requireCode(t, "the replacement", transaction.DeleteToken("red", child.Name, true), success)
		child = successor
	}
	if created := transaction.ListCreatedTokens(root.Name); !slices.Equal(created, []*ovgatev1.Token{child}) {
		t.Errorf("the created tokens are %v, expected %v", created, child)
	}
	if names := transaction.Tokens[child.Name].AncestorTokens; len(names) != 2 {
		t.Errorf("the token has the ancestors %q, expected its creator and the first token", names)
	}
}

func TestRenewalWithoutARoleWithdrawsTheAccessRecord(t *testing.T) {
	transaction, now := newTenantTransaction(t, "10.0.0.0/24"), time.Now()
	secret, token := createLogin(t, transaction, describeLogin("1", "1", "", now))
	for _, role := range []string{"", RoleMember} {
		change := Change{Previous: transaction.GetEntry(tokenKey + token.Name)}
		current := describeLogin("1", "1", "", now)
		current.Role = role
		_, err := transaction.RenewLogin(secret, current, now)
		requireCode(t, "the renewal", err, success)
		change.Current = transaction.GetEntry(tokenKey + token.Name)
		if records := change.appendAccess(nil); len(records) != 1 || records[0].Record.GetAccess().Deleted != (role == "") {
			t.Errorf("the renewal with role %q sends %v, expected one access record, a deletion only without a role", role, records)
		}
	}
}
