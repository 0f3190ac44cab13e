package directory

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func createMemberToken(t *testing.T, transaction *Transaction, template *ovgatev1.Token) string {
	t.Helper()
	template.Tenant, template.Role = "red", RoleMember
	_, stored := NewToken(template, "")
	requireCode(t, "create token", transaction.CreateToken(stored), success)
	return stored.Token.Name
}

// expectRevocations compares the revocations in a snapshot of the feed with expected.
func expectRevocations(t *testing.T, state *State, expected ...string) {
	t.Helper()
	var names []string
	for key, entry := range state.CloneEntries() {
		encoded, _ := proto.Marshal(entry.Record)
		_, err := DecodeRecord(key, encoded)
		requireCode(t, "decode", err, success)
		if change, _ := (Change{Key: key, Current: entry}).DescribeForFeed(); change.Record.GetTokenRevocation() != "" {
			names = append(names, change.Record.GetTokenRevocation())
		}
	}
	if slices.Sort(names); !slices.Equal(names, slices.Sorted(slices.Values(expected))) {
		t.Fatalf("the feed revokes the tokens %q, expected %q", names, expected)
	}
}

func TestOnlyADeletionRevokesAToken(t *testing.T) {
	transaction, now := newTenantTransaction(t, "10.0.0.0/24"), time.Now()
	deleted, kept := createMemberToken(t, transaction, &ovgatev1.Token{}), createMemberToken(t, transaction, &ovgatev1.Token{})
	createMemberToken(t, transaction, &ovgatev1.Token{ExpiresAt: timestamppb.New(now.Add(-time.Second))})
	requireCode(t, "delete", transaction.DeleteToken("red", deleted, false), success)
	requireCode(t, "delete", transaction.DeleteToken("red", kept, true), success)
	janitor := NewJanitor(time.Minute, time.Hour)
	runJanitor(janitor, transaction, now)
	if runJanitor(janitor, transaction, now.Add(expiredTokenRetention)); len(transaction.Tokens) != 0 {
		t.Fatalf("the tokens %v remain", transaction.Tokens)
	}
	expectRevocations(t, transaction.State, deleted)
}

func TestRevocationStaysUntilEveryGatewayHasIt(t *testing.T) {
	transaction, start := newTenantTransaction(t, "10.0.0.0/24"), time.Now()
	name := createMemberToken(t, transaction, &ovgatev1.Token{})
	requireCode(t, "delete", transaction.DeleteToken("red", name, false), success)
	var janitor RevocationJanitor
	removeExpired := func(deliveredUntil, now time.Time) {
		for _, mutation := range janitor.FindExpired(transaction.State, deliveredUntil, now) {
			requireCode(t, "removal", mutation(transaction), success)
		}
	}
	later := start.Add(1000 * time.Hour)
	removeExpired(start.Add(-time.Second), start)
	for _, deliveredUntil := range []time.Time{{}, start.Add(-time.Second), start.Add(minRevocationRetention - 1)} {
		removeExpired(deliveredUntil, later)
		expectRevocations(t, transaction.State, name)
	}
	// The verdict on the gateway that lacked the revocation has completed the delivery, and its sessions may fail over.
	for _, now := range []time.Time{later, later.Add(minRevocationRetention - 1)} {
		removeExpired(now, now)
		expectRevocations(t, transaction.State, name)
	}
	removeExpired(later.Add(minRevocationRetention), later.Add(minRevocationRetention))
	if expectRevocations(t, transaction.State); len(transaction.revocationCounts) != 0 {
		t.Errorf("the counts %v outlive their revocations", transaction.revocationCounts)
	}
}

func TestUndeliveredRevocationsStopOnlyTheCreationOfTokens(t *testing.T) {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	last := createMemberToken(t, transaction, &ovgatev1.Token{})
	for range maxRevocationCount {
		requireCode(t, "delete", transaction.DeleteToken("red", createMemberToken(t, transaction, &ovgatev1.Token{}), false), success)
	}
	_, stored := NewToken(&ovgatev1.Token{Tenant: "red", Role: RoleMember}, "")
	requireCode(t, "creation", transaction.CreateToken(stored), connect.CodeResourceExhausted)
	requireCode(t, "deletion", transaction.DeleteToken("red", last, false), success)
	_, stored = NewToken(&ovgatev1.Token{Role: RoleOperator}, "")
	requireCode(t, "creation outside the tenant", transaction.CreateToken(stored), success)
}

func TestTenantDeletionRevokesItsTokensWithinTheWriteLimit(t *testing.T) {
	for maxWriteCount := 3; maxWriteCount < 9; maxWriteCount++ {
		transaction := newTenantTransaction(t, "10.0.0.0/24")
		requireCode(t, "delete overlay", transaction.DeleteOverlay("red", "net"), success)
		var names []string
		for range 3 {
			names = append(names, createMemberToken(t, transaction, &ovgatev1.Token{}))
		}
		for isDone := false; !isDone; {
			before, _ := transaction.Size()
			revocation, err := transaction.DeleteTenant("red", maxWriteCount)
			isDone = revocation != nil
			requireCode(t, "delete tenant", err, success)
			if after, _ := transaction.Size(); after-before > maxWriteCount {
				t.Fatalf("a part has %d writes, expected at most %d", after-before, maxWriteCount)
			}
		}
		expectRevocations(t, transaction.State, names...)
	}
}

func TestTenantStoredWithoutAnIDDiffersFromItsSuccessor(t *testing.T) {
	state := NewState()
	state.SetEntry(tenantKey+"red", Entry{Record: &ovgatev1.Record{Body: &ovgatev1.Record_Tenant{Tenant: &ovgatev1.Tenant{Name: "red"}}}})
	transaction, isUsed := state.Begin(), map[string]bool{}
	for range 3 {
		id := transaction.GetTenantID("red")
		if len(id) != 32 || isUsed[id] || transaction.DescribeTenant("red").Id != id {
			t.Fatalf("the tenant has the ID %q after %v, expected a new and constant one of 32 digits", id, isUsed)
		}
		isUsed[id] = true
		requireCode(t, "repeated creation", transaction.CreateTenant("red"), connect.CodeAlreadyExists)
		_, err := transaction.DeleteTenant("red", 3)
		requireCode(t, "deletion", err, success)
		requireCode(t, "creation", transaction.CreateTenant("red"), success)
	}
}

func TestSuspensionAndDeletionRevokeTheTenantsEarlierSessions(t *testing.T) {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	requireCode(t, "delete overlay", transaction.DeleteOverlay("red", "net"), success)
	for _, revokeSessions := range []func() (*ovgatev1.SessionRevocation, error){
		func() (*ovgatev1.SessionRevocation, error) {
			return transaction.UpdateTenant(&ovgatev1.UpdateTenantRequest{Name: "red", Suspended: new(true)})
		},
		func() (*ovgatev1.SessionRevocation, error) { return transaction.DeleteTenant("red", 3) },
	} {
		earlier := transaction.readRevocationClock()
		revocation, err := revokeSessions()
		requireCode(t, "the change", err, success)
		stored := transaction.GetEntry(formatSessionRevocationKey(revocation)).Record.GetSessionRevocation()
		if later := transaction.readRevocationClock(); stored.GetTenant() != "red" || stored.RevokedUnixUs <= earlier || stored.RevokedUnixUs > later {
			t.Errorf("the stored revocation is %v, expected one of tenant red with a time in (%d, %d]", stored, earlier, later)
		}
	}
	expectRevocations(t, transaction.State)
}
