package gateway

import (
	"net/netip"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// ExpectsReceipts implements loop.Gateway.
func (inc *incarnation) ExpectsReceipts(endpoint netip.AddrPort) bool {
	peer := inc.mesh.GetPeerByEndpoint(endpoint)
	return peer != nil && peer.Registration.SendsReceipts
}

// updateFleetLoopCount tells the loops when the number of loops in all gateways has changed.
func (inc *incarnation) updateFleetLoopCount() {
	count := len(inc.loops)
	for _, peer := range inc.mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY) {
		count += len(peer.DataEndpoints)
	}
	for _, loop := range inc.loops {
		if loop.fleetLoopCount != count {
			loop.fleetLoopCount = count
			loop.SetFleetLoopCount(count)
		}
	}
}
