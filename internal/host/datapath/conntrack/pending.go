package conntrack

import (
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

const (
	// pendingClaimLifetime removes the claims that another host has granted. A waiting claimant
	// repeats its claim, and ends the session after its host timeout.
	pendingClaimLifetime = time.Hour
	// Beyond maxPendingClaimCount, a claim is stored only by its gateway and address.
	maxPendingClaimCount = 1 << 17
)

// PendingClaims holds the claims that an agent has received and not decided, as during a pause. It is
// separate from a Table, because a claim can precede its VM. The zero value is empty. It is not safe for concurrent use.
type PendingClaims struct {
	byConnection map[claimedConnection][]pendingClaim
	count        int
}

// claimedConnection has only key.Gateway for a claim that counts for every connection with that address.
type claimedConnection struct {
	vm  model.VMID
	key Key
}

type pendingClaim struct {
	gateway   model.IncarnationID
	session   model.SessionID
	term      model.Term
	expiresAt time.Time
}

// AddClaim precedes the decision on claim.
func (pending *PendingClaims) AddClaim(now time.Time, vm model.VMID, gateway model.IncarnationID, claim model.SessionClaim) {
	connection := claimedConnection{vm, claim.Connection}
	added := pendingClaim{gateway, claim.Session, claim.Term, now.Add(pendingClaimLifetime)}
	if pending.renewClaim(connection, added) {
		return
	}
	if pending.count >= maxPendingClaimCount {
		connection, added.session, added.term = claimedConnection{key: Key{Gateway: claim.Connection.Gateway}}, 0, 0
		if pending.renewClaim(connection, added) {
			return
		}
	}
	if pending.byConnection == nil {
		pending.byConnection = map[claimedConnection][]pendingClaim{}
	}
	pending.byConnection[connection] = append(pending.byConnection[connection], added)
	pending.count++
}

func (pending *PendingClaims) renewClaim(connection claimedConnection, added pendingClaim) (found bool) {
	claims := pending.byConnection[connection]
	index := slices.IndexFunc(claims, func(claim pendingClaim) bool { return claim.gateway == added.gateway && claim.session == added.session })
	if index >= 0 {
		claims[index].term, claims[index].expiresAt = max(claims[index].term, added.term), added.expiresAt
	}
	return index >= 0
}

// ApplyResult removes the session's claims up to the term that result shows in the connection's fence.
func (pending *PendingClaims) ApplyResult(vm model.VMID, result model.ClaimResult) {
	if result.Outcome == model.ClaimGranted || result.Outcome == model.ClaimSuperseded {
		pending.removeClaims(claimedConnection{vm, result.Claim.Connection}, func(claim pendingClaim) bool {
			return claim.session == result.Claim.Session && claim.term <= result.Term
		})
	}
}

// RemoveClaim removes that of gateway, unless it has a later term than claim.
func (pending *PendingClaims) RemoveClaim(vm model.VMID, gateway model.IncarnationID, claim model.SessionClaim) {
	pending.removeClaims(claimedConnection{vm, claim.Connection}, func(known pendingClaim) bool {
		return known.gateway == gateway && known.session == claim.Session && known.term <= claim.Term
	})
}

// RemoveExpired removes the claims that have not been repeated for pendingClaimLifetime.
func (pending *PendingClaims) RemoveExpired(now time.Time) {
	for connection := range pending.byConnection {
		pending.removeClaims(connection, func(claim pendingClaim) bool { return now.After(claim.expiresAt) })
	}
	if pending.count == 0 {
		pending.byConnection = nil
	}
}

func (pending *PendingClaims) removeClaims(connection claimedConnection, isRemoved func(pendingClaim) bool) {
	claims := pending.byConnection[connection]
	kept := slices.DeleteFunc(claims, isRemoved)
	pending.count -= len(claims) - len(kept)
	if len(kept) == 0 {
		delete(pending.byConnection, connection)
	} else {
		pending.byConnection[connection] = kept
	}
}

// ListGateways returns a new sorted list of the gateways with a pending claim on the connection key of vm.
func (pending *PendingClaims) ListGateways(vm model.VMID, key Key) (gateways []model.IncarnationID) {
	for _, connection := range []claimedConnection{{vm, key}, {key: Key{Gateway: key.Gateway}}} {
		for _, claim := range pending.byConnection[connection] {
			gateways = append(gateways, claim.gateway)
		}
	}
	slices.Sort(gateways)
	return slices.Compact(gateways)
}
