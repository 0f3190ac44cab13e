package directory

import (
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// A token's absence ends no session: it may have expired, or a restore may have lost it. Only a
// TokenRevocation or a SessionRevocation does. It stays in the store, and so in every snapshot of the feed, until each
// live gateway has received it. A deletion must always succeed, so their number is bounded at the creation of tokens.

const (
	tokenRevocationKey = "token-revocations/"
	// minRevocationRetention follows the delivery. It outlasts the token's last tickets, and the failover of its
	// sessions from a gateway that has died without the revocation. A gateway that starts meanwhile must refuse both.
	minRevocationRetention = time.Minute
	// maxRevocationCount exceeds what a tenant's request rate allows within minRevocationRetention.
	maxRevocationCount = 20000
)

// checkRevocationCount fails if tenant may create no token until some of its revocations have been delivered.
func (state *State) checkRevocationCount(tenant string) error {
	if count := state.revocationCounts[tenant]; count >= maxRevocationCount {
		return NewError(connect.CodeResourceExhausted,
			"%d revocations wait for a gateway that has not confirmed the end of their sessions, expected fewer than %d: the operator must reconnect or stop it", count, maxRevocationCount)
	}
	return nil
}

// RevocationJanitor removes the revocations of tokens and sessions that every gateway has. It counts time as a Janitor does.
type RevocationJanitor struct {
	storedSince, deliveredSince map[*ovgatev1.Record]time.Time
}

// FindExpired returns the removals that are due at now. Every live gateway has received the changes before deliveredUntil.
func (janitor *RevocationJanitor) FindExpired(state *State, deliveredUntil, now time.Time) (mutations []Mutation) {
	storedSince := make(map[*ovgatev1.Record]time.Time, len(state.accessRevocations))
	deliveredSince := map[*ovgatev1.Record]time.Time{}
	for key, revocation := range state.accessRevocations {
		storedSince[revocation] = getFirstObservation(janitor.storedSince, revocation, now)
		if _, isDelivered := janitor.deliveredSince[revocation]; !isDelivered && deliveredUntil.Before(storedSince[revocation]) {
			continue
		}
		deliveredSince[revocation] = getFirstObservation(janitor.deliveredSince, revocation, now)
		if deliveredUntil.Sub(deliveredSince[revocation]) >= minRevocationRetention {
			mutations = append(mutations, newDeletion(state, key))
		}
	}
	janitor.storedSince, janitor.deliveredSince = storedSince, deliveredSince
	return mutations
}
