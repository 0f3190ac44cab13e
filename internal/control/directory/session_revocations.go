package directory

import (
	"fmt"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// A SessionRevocation is a predicate that each gateway applies to its sessions, so nothing searches for them.
// The revocation clock orders it against tickets. A ticket has the clock's value in the state that authorized
// it, and a revocation advances the clock. So the order depends on no machine's time, unless the store rolls back.
// See journal/revocation-predicates.md.

const (
	sessionRevocationKey = "session-revocations/"
	lastRevocationKey    = "last-revocation"
	// revocationWriteCount is the number of writes of storeRevocation.
	revocationWriteCount = 2
)

func formatSessionRevocationKey(revocation *ovgatev1.SessionRevocation) string {
	return fmt.Sprintf("%s%016x", sessionRevocationKey, revocation.RevokedUnixUs)
}

// readRevocationClock includes the start of the term, so that a revocation that a rollback has undone applies to no later ticket.
func (state *State) readRevocationClock() int64 {
	unixUs := state.GetEntry(lastRevocationKey).Record.GetLastRevocationUnixUs()
	if terms := state.getHistory().GetTerms(); len(terms) > 0 {
		return max(unixUs, terms[len(terms)-1].StartedUnixUs)
	}
	return unixUs
}

// storeRevocation sets RevokedUnixUs, and returns revocation. The wall clock raises it above the tickets of a history that a rollback has lost.
func (transaction *Transaction) storeRevocation(revocation *ovgatev1.SessionRevocation) *ovgatev1.SessionRevocation {
	revocation.RevokedUnixUs = max(transaction.readRevocationClock()+1, time.Now().UnixMicro())
	transaction.setRecord(lastRevocationKey, &ovgatev1.Record{Body: &ovgatev1.Record_LastRevocationUnixUs{LastRevocationUnixUs: revocation.RevokedUnixUs}})
	transaction.setRecord(formatSessionRevocationKey(revocation), &ovgatev1.Record{Body: &ovgatev1.Record_SessionRevocation{SessionRevocation: revocation}})
	return revocation
}

// RevokeSession ends the session with id, wherever it is. An empty tenant matches every session.
func (transaction *Transaction) RevokeSession(tenant string, id uint64) (*ovgatev1.SessionRevocation, error) {
	if err := transaction.checkRevocationCount(tenant); err != nil {
		return nil, err
	}
	return transaction.storeRevocation(&ovgatev1.SessionRevocation{Tenant: tenant, SessionId: &id}), nil
}

// DescribePrincipal returns the Principal of a session that state authorizes for caller.
func (state *State) DescribePrincipal(caller Caller) *ovgatev1.Principal {
	principal := &ovgatev1.Principal{AuthorizedUnixUs: state.readRevocationClock()}
	if caller.Role != RoleOperator {
		principal.UserDigests = listUserDigests(caller.Token)
	}
	return principal
}

// listUserDigests returns the users whose revocation deletes token.
func listUserDigests(token *ovgatev1.Token) (digests []uint64) {
	for _, name := range append([]string{token.User, token.Email}, token.AncestorUsers...) {
		if name != "" {
			digests = append(digests, wire.ComputeUserDigest(name))
		}
	}
	if token.OidcIssuer != "" {
		digests = append(digests, wire.ComputeSubjectDigest(token.OidcIssuer, token.OidcSubject))
	}
	slices.Sort(digests)
	return slices.Compact(digests)
}
