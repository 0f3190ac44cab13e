package directory

import (
	"slices"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// A verdict does not stop an incarnation on the losing side of a partition. It relays for the hosts on
// that side until they learn the verdict. See journal/bugs/drain-of-losing-side.md.

// MayStillRelay reports whether gateway has a verdict, but no proof that its sessions have ended.
func MayStillRelay(gateway *ovgatev1.StoredGateway) bool {
	if gateway.Verdict == nil || gateway.Stopped || gateway.Released {
		return false
	}
	// The verdict was verified before it was stored.
	verdict := &ovgatev1.Verdict{}
	return proto.Unmarshal(gateway.Verdict.Payload, verdict) == nil && !verdict.Retired
}

// ListRelayingGateways returns the sorted names that match filter and have an incarnation for which MayStillRelay holds.
func (state *State) ListRelayingGateways(filter string) (names []string) {
	for _, gateway := range state.Gateways {
		if MayStillRelay(gateway) && MatchesFilter(filter, gateway.Registration.Name) {
			names = append(names, gateway.Registration.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// HasSuccessor reports whether a later incarnation has bound the endpoint of gateway, which has thus ended.
func (state *State) HasSuccessor(gateway *ovgatev1.StoredGateway) bool {
	for _, other := range state.Gateways {
		if other.Generation > gateway.Generation && other.Registration.Name == gateway.Registration.Name && other.Registration.Endpoint == gateway.Registration.Endpoint {
			return true
		}
	}
	return false
}

// ListHostsWithVMs returns the set of registered hosts on which a VM may have sessions.
func (state *State) ListHostsWithVMs() map[string]bool {
	names := map[string]bool{}
	for _, vm := range state.VMs {
		if vm.StoppedOn != "" {
			continue
		}
		names[vm.Location.Host] = true
		if vm.Location.State == ovgatev1.State_STATE_PAUSED {
			names[vm.Location.Source] = true
		}
	}
	for name := range names {
		if state.Hosts[name] == nil {
			delete(names, name)
		}
	}
	return names
}

// RecordStop ends MayStillRelay, which starts the quarantine of the incarnation's address.
func (transaction *Transaction) RecordStop(incarnation model.IncarnationID) {
	if gateway := transaction.Gateways[incarnation]; gateway != nil && MayStillRelay(gateway) {
		gateway = proto.CloneOf(gateway)
		gateway.Stopped = true
		transaction.setGateway(gateway)
	}
}
