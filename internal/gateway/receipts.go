package gateway

import "net/netip"

// ExpectsReceipts implements loop.Gateway.
func (inc *incarnation) ExpectsReceipts(endpoint netip.AddrPort) bool {
	peer := inc.mesh.GetPeerByEndpoint(endpoint)
	return peer != nil && peer.Registration.SendsReceipts
}
