package gateway

import (
	"net/netip"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
)

// A transferred session keeps the ingress address of its first holder. The gateway reports such foreign
// addresses, so that the control nodes retain their leases.

func encodeAddresses(addresses []netip.Addr) [][]byte {
	encoded := make([][]byte, len(addresses))
	for index, address := range addresses {
		encoded[index] = address.AsSlice()
	}
	return encoded
}

// addressOrigins holds, for each foreign address, the gateway that had its lease when the first session with
// it arrived, or nil if that one had ended.
type addressOrigins map[netip.Addr]*mesh.Peer

// reportAddressConflicts makes a later incarnation give up an address that sessions of this gateway have. A store
// that has rolled back can lease one again while this gateway is cut off from it. The result replaces previous.
func (inc *incarnation) reportAddressConflicts(previous addressOrigins) addressOrigins {
	origins := addressOrigins{}
	for _, address := range inc.listForeignAddresses() {
		lessee := inc.mesh.GetGatewayByIngress(address)
		origin, isKnown := previous[address]
		if !isKnown {
			origin = lessee
		}
		origins[address] = origin
		if lessee != nil && (origin == nil || lessee.Incarnation != origin.Incarnation) {
			inc.mesh.Send(lessee, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_AddressConflict{AddressConflict: &ovgatev1.AddressConflict{}}})
		}
	}
	return origins
}
