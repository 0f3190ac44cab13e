package datapath

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/model"
)

// claimants holds the gateways that have sent this agent a claim.
type claimants struct {
	// mutex is the last one in the lock order, apart from that of the mesh.
	mutex sync.Mutex
	// byAddress has them for each ingress address, in ascending order.
	byAddress map[[4]byte][]model.IncarnationID
	pending   conntrack.PendingClaims
}

func (known *claimants) addClaim(vm model.VMID, gateway model.IncarnationID, claim model.SessionClaim) (isNewAddress bool) {
	known.mutex.Lock()
	defer known.mutex.Unlock()
	if known.byAddress == nil {
		known.byAddress = map[[4]byte][]model.IncarnationID{}
	}
	known.pending.AddClaim(time.Now(), vm, gateway, claim)
	address := claim.Connection.Gateway
	gateways := known.byAddress[address]
	if index, found := slices.BinarySearch(gateways, gateway); !found {
		known.byAddress[address] = slices.Insert(gateways, index, gateway)
	}
	return len(gateways) == 0
}

func (known *claimants) applyResult(vm model.VMID, result model.ClaimResult) {
	known.mutex.Lock()
	defer known.mutex.Unlock()
	known.pending.ApplyResult(vm, result)
}

func (known *claimants) hasAddress(address [4]byte) bool {
	known.mutex.Lock()
	defer known.mutex.Unlock()
	return len(known.byAddress[address]) > 0
}

// removeForgotten keeps a gateway with a verdict, because the resets of its connections need their addresses.
func (known *claimants) removeForgotten(peers *mesh.Mesh) {
	known.mutex.Lock()
	defer known.mutex.Unlock()
	known.pending.RemoveExpired(time.Now())
	for address, gateways := range known.byAddress {
		known.byAddress[address] = slices.DeleteFunc(gateways, func(gateway model.IncarnationID) bool { return !peers.IsKnown(gateway) })
		if len(known.byAddress[address]) == 0 {
			delete(known.byAddress, address)
		}
	}
}

// ExpectClaim adds a pending claim that successor may send, and decides nothing. Its result is as that of ApplyClaims.
func (plane *Plane) ExpectClaim(successor model.IncarnationID, vm model.VMID, claim model.SessionClaim) (isNewAddress bool) {
	return plane.claimants.addClaim(vm, successor, claim)
}

// ForgetClaim undoes ExpectClaim for a canceled transfer.
func (plane *Plane) ForgetClaim(successor model.IncarnationID, vm model.VMID, claim model.SessionClaim) {
	plane.claimants.mutex.Lock()
	defer plane.claimants.mutex.Unlock()
	plane.claimants.pending.RemoveClaim(vm, successor, claim)
}

// ListClaimants implements that method of conntrack.AdoptionEvidence.
func (plane *Plane) ListClaimants(vm model.VMID, key conntrack.Key) []model.IncarnationID {
	plane.claimants.mutex.Lock()
	defer plane.claimants.mutex.Unlock()
	return slices.DeleteFunc(plane.claimants.pending.ListGateways(vm, key), plane.isGone)
}

func (plane *Plane) isGone(gateway model.IncarnationID) bool {
	return plane.Mesh.GetPeer(gateway) == nil
}

// ListAddressClaimants returns the live gateways that have sent any claim with address, in ascending order.
func (plane *Plane) ListAddressClaimants(address [4]byte) []model.IncarnationID {
	plane.claimants.mutex.Lock()
	defer plane.claimants.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(plane.claimants.byAddress[address]), plane.isGone)
}

// ListClaimedAddresses returns the ingress addresses that may outlast their own gateways.
func (plane *Plane) ListClaimedAddresses() (addresses []netip.Addr) {
	plane.claimants.mutex.Lock()
	defer plane.claimants.mutex.Unlock()
	for address := range plane.claimants.byAddress {
		addresses = append(addresses, netip.AddrFrom4(address))
	}
	return addresses
}
