package mesh

import (
	"net/netip"
	"slices"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/liveness"
	"github.com/ovgate/ovgate/internal/model"
)

// ListAdopters returns the gateways that can adopt sessions, in ascending order. The result is not nil.
func (mesh *Mesh) ListAdopters() []model.IncarnationID {
	adopters := []model.IncarnationID{}
	for _, gateway := range mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY) {
		if gateway.Registration.AdoptsSessions {
			adopters = append(adopters, gateway.Incarnation)
		}
	}
	slices.Sort(adopters)
	return adopters
}

// DoControlsRetainAddresses reports whether no control node would release the address of a transferred session.
func (mesh *Mesh) DoControlsRetainAddresses() bool {
	return !slices.ContainsFunc(mesh.ListPeers(ovgatev1.Role_ROLE_CONTROL), func(control *Peer) bool { return !control.Registration.RetainsForeignAddresses })
}

// IsKnown reports whether the incarnation id is a peer or has a verdict.
func (mesh *Mesh) IsKnown(id model.IncarnationID) bool {
	return mesh.GetPeer(id) != nil || mesh.GetVerdict(id) != nil
}

// AddStoredAddress tells the hosts, now and with each heartbeat, that the local gateway may hold a connection with address.
func (mesh *Mesh) AddStoredAddress(address [4]byte) {
	if previous := mesh.storedAddresses.Or(uint64(model.NewAddressFilter(address))); model.AddressFilter(previous).MayContain(address) {
		return
	}
	for _, host := range mesh.ListPeers(ovgatev1.Role_ROLE_HOST) {
		mesh.Send(host, mesh.newHeartbeat(false))
	}
}

// ListPossibleHolders returns the part of ListAdopters that may hold a connection with address. That includes a new
// peer until its first heartbeat is overdue. A gateway that has only ever served its own sessions delays no other's resets.
func (mesh *Mesh) ListPossibleHolders(address [4]byte) []model.IncarnationID {
	return slices.DeleteFunc(mesh.ListAdopters(), func(id model.IncarnationID) bool {
		gateway := mesh.GetPeer(id)
		if gateway == nil {
			return true
		}
		isAwaited := !gateway.hasSentHeartbeat.Load() && mesh.getTime()-gateway.createdAt < liveness.HeardThreshold
		return !isAwaited && gateway.IngressAddress != netip.AddrFrom4(address) && !model.AddressFilter(gateway.storedAddresses.Load()).MayContain(address)
	})
}

// HasRetired reports whether the verdict on the incarnation id is its own, from after its last session's end or transfer.
func (mesh *Mesh) HasRetired(id model.IncarnationID) bool {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	return mesh.verdicts[id] != nil && mesh.verdicts[id].isRetirement
}
