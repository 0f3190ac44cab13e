package directory

import (
	"net/netip"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	// tombstoneRetention is how long snapshots repeat a deletion. After it, the VM is merely unknown.
	tombstoneRetention = time.Hour
	// expiredTokenRetention is how long a token's holder is told that it expired, rather than that it is unknown.
	expiredTokenRetention = 24 * time.Hour
)

// Janitor ends quarantines and removes expired records, which keeps the store's size flat.
//
// It counts each period from its own first observation, on the monotonic clock. So neither a
// clock step nor another node's clock can shorten a quarantine; a restart only lengthens it.
type Janitor struct {
	quarantine, verdictRetention time.Duration

	deadSince     map[model.IncarnationID]time.Time
	deletedSince  map[model.VMID]time.Time
	expiredSince  map[string]time.Time
	reportedSince map[*ovgatev1.UnregisteredVM]time.Time

	uses    map[netip.Addr]*addressUse
	reports map[model.IncarnationID]AddressReport
}

// NewJanitor returns a Janitor that releases a dead incarnation's address after quarantine, and
// removes its record after verdictRetention, or with the release if that is later.
func NewJanitor(quarantine, verdictRetention time.Duration) *Janitor {
	return &Janitor{quarantine: quarantine, verdictRetention: max(quarantine, verdictRetention)}
}

// GetReleaseTime returns the end of a dead incarnation's quarantine.
func (janitor *Janitor) GetReleaseTime(incarnation model.IncarnationID, now time.Time) time.Time {
	return getFirstObservation(janitor.deadSince, incarnation, now).Add(janitor.quarantine)
}

// FindExpired returns what is due at now. Each mutation makes at most one write, and none if
// another control node was first.
func (janitor *Janitor) FindExpired(state *State, now time.Time) (mutations []Mutation) {
	deadSince := map[model.IncarnationID]time.Time{}
	for incarnation, gateway := range state.Gateways {
		if !hasStopped(gateway) || janitor.isRetained(gateway) {
			continue
		}
		deadSince[incarnation] = getFirstObservation(janitor.deadSince, incarnation, now)
		if age := now.Sub(deadSince[incarnation]); age >= janitor.verdictRetention {
			mutations = append(mutations, newDeletion(state, gatewayKey+incarnation.String()))
		} else if age >= janitor.quarantine && !gateway.Released {
			mutations = append(mutations, newRelease(incarnation))
		}
	}
	deletedSince := make(map[model.VMID]time.Time, len(state.Tombstones))
	for id := range state.Tombstones {
		deletedSince[id] = getFirstObservation(janitor.deletedSince, id, now)
		if now.Sub(deletedSince[id]) >= tombstoneRetention {
			mutations = append(mutations, newDeletion(state, vmKey+id.String()))
		}
	}
	expiredSince := map[string]time.Time{}
	for name, stored := range state.Tokens {
		if expiry := stored.Token.ExpiresAt; expiry != nil && now.After(expiry.AsTime()) {
			expiredSince[name] = getFirstObservation(janitor.expiredSince, name, now)
			if now.Sub(expiredSince[name]) >= getExpiredRetention(stored.Token) {
				mutations = append(mutations, newDeletion(state, tokenKey+name))
			}
		}
	}
	reportedSince := map[*ovgatev1.UnregisteredVM]time.Time{}
	for id, vm := range state.unregistered.byID {
		reportedSince[vm] = getFirstObservation(janitor.reportedSince, vm, now)
		if age := now.Sub(reportedSince[vm]); age >= unregisteredRetention || (vm.Deleted && age >= tombstoneRetention) {
			mutations = append(mutations, newDeletion(state, vmKey+id))
		}
	}
	janitor.reportedSince = reportedSince
	janitor.deadSince, janitor.deletedSince, janitor.expiredSince = deadSince, deletedSince, expiredSince
	return mutations
}

func getFirstObservation[Key comparable](observations map[Key]time.Time, key Key, now time.Time) time.Time {
	if first, ok := observations[key]; ok {
		return first
	}
	return now
}

// newDeletion returns a mutation that deletes key unless it has changed since state.
func newDeletion(state *State, key string) Mutation {
	observed := state.GetEntry(key)
	return func(transaction *Transaction) error {
		if transaction.GetEntry(key) == observed {
			transaction.setRecord(key, nil)
		}
		return nil
	}
}

func newRelease(incarnation model.IncarnationID) Mutation {
	return func(transaction *Transaction) error {
		gateway := transaction.Gateways[incarnation]
		if gateway.GetVerdict() != nil && !gateway.Released {
			gateway = proto.CloneOf(gateway)
			gateway.Released = true
			transaction.setGateway(gateway)
		}
		return nil
	}
}
