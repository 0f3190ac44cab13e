package host

import (
	"maps"
	"net/netip"
	"sync/atomic"

	"github.com/ovgate/ovgate/internal/mesh"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/tunnel"
)

// pathKey identifies the path from one event loop of a gateway.
type pathKey struct {
	incarnation model.IncarnationID
	dataPort    uint16
}

// pathMTUs holds the inner MTU of each path for which that is below Agent.innerMTU. The gateway
// discovers it for both directions, and states it in every probe.
type pathMTUs struct {
	// reduced is immutable. The goroutine that receives from the tunnel replaces it.
	reduced atomic.Pointer[map[pathKey]int]
}

func (agent *Agent) getInnerMTU(key pathKey) int {
	if reduced := agent.gateways.mtus.reduced.Load(); reduced != nil {
		if mtu, found := (*reduced)[key]; found {
			return mtu
		}
	}
	return agent.innerMTU
}

// applyPathMTU takes a probe from the data endpoint source.
func (agent *Agent) applyPathMTU(source netip.AddrPort, probe *tunnel.Probe) {
	key := pathKey{probe.Incarnation, source.Port()}
	mtu := min(int(probe.PathMTU)-tunnel.Overhead, agent.innerMTU)
	if probe.PathMTU < tunnel.MinMTU || mtu == agent.getInnerMTU(key) {
		return
	}
	reduced := map[pathKey]int{}
	if previous := agent.gateways.mtus.reduced.Load(); previous != nil {
		maps.Copy(reduced, *previous)
	}
	reduced[key] = mtu
	maps.DeleteFunc(reduced, func(key pathKey, mtu int) bool {
		return mtu == agent.innerMTU || agent.mesh.GetPeer(key.incarnation) == nil
	})
	agent.gateways.mtus.reduced.Store(&reduced)
}

// getInnerMTU returns the size of the largest packet for a TCP port of the current gateway.
func (batch *outboundBatch) getInnerMTU(gatewayPort uint16) int {
	return batch.attached.agent.getInnerMTU(pathKey{batch.gateway.Incarnation, batch.gateway.GetDataEndpoint(gatewayPort).Port()})
}

// requestMTUCheck follows a guest's retransmission of a large segment. If the path drops all of
// those, the gateway sees no sign of a loss.
func (agent *Agent) requestMTUCheck(gateway *mesh.Peer, gatewayPort uint16) {
	request := tunnel.Probe{IsReceipt: true, Purpose: tunnel.PurposeMTUCheck, Incarnation: gateway.Incarnation, Size: tunnel.ProbeSize}
	datagram := make([]byte, tunnel.ProbeSize)
	request.Encode(datagram)
	agent.socket.Send(gateway.GetDataEndpoint(gatewayPort), datagram)
}
