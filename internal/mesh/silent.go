package mesh

import (
	"slices"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/tunnel"
)

// silenceInput determines the silent addresses.
type silenceInput struct {
	tableVersion uint64
	unheard      []model.IncarnationID
}

// publishSilentAddresses tells the sockets on which machines no peer is heard, unless its input
// equals previous. It returns that input.
func (mesh *Mesh) publishSilentAddresses(previous silenceInput) silenceInput {
	now := mesh.getTime()
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	input := silenceInput{tableVersion: mesh.peers.version, unheard: slices.Collect(mesh.monitor.ListUnheard(now))}
	if input.tableVersion == previous.tableVersion && slices.Equal(input.unheard, previous.unheard) {
		return input
	}
	silent := tunnel.AddressSet{}
	for _, id := range input.unheard {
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
	return input
}
