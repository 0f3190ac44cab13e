package mesh

import (
	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// publishSilentAddresses tells the sockets on which machines no peer is heard.
func (mesh *Mesh) publishSilentAddresses() {
	now := mesh.getTime()
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	silent := tunnel.AddressSet{}
	for id := range mesh.monitor.ListUnheard(now) {
		// Without a gateway at either end there are no heartbeats, so silence means nothing.
		if peer := mesh.peers.byIncarnation[id]; peer.Role == ovgatev1.Role_ROLE_GATEWAY || mesh.credentials.Role == ovgatev1.Role_ROLE_GATEWAY {
			silent[peer.Endpoint.Addr()] = true
		}
	}
	if len(silent) > 0 {
		for id, peer := range mesh.peers.byIncarnation {
			if silent[peer.Endpoint.Addr()] && mesh.monitor.IsHeard(id, now) {
				delete(silent, peer.Endpoint.Addr())
			}
		}
	}
	mesh.socket.SetSilentAddresses(silent)
	for _, socket := range mesh.dataSockets {
		socket.SetSilentAddresses(silent)
	}
}
