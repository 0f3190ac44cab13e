package datapath

import (
	"maps"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// mtuCheckPeriod is the time in which a path gets at most one request to check its MTU.
const mtuCheckPeriod = 50 * time.Millisecond

// pathKey identifies the path from one event loop of a gateway.
type pathKey struct {
	incarnation model.IncarnationID
	dataPort    uint16
}

// pathMTUs holds the inner MTU of each path for which that is below Config.InnerMTU. The gateway
// discovers it for both directions, and states it in every probe.
type pathMTUs struct {
	// reduced is immutable. The goroutine that receives from the tunnel replaces it.
	reduced atomic.Pointer[map[pathKey]int]

	// mutex guards the paths with a request in the period that ends at the uptime periodEnd.
	mutex     sync.Mutex
	requested map[pathKey]bool
	periodEnd time.Duration
}

// allowCheck reports whether this is the path's first request in the current period.
func (mtus *pathMTUs) allowCheck(key pathKey, now time.Duration) bool {
	mtus.mutex.Lock()
	defer mtus.mutex.Unlock()
	if now >= mtus.periodEnd {
		mtus.requested = map[pathKey]bool{}
		mtus.periodEnd = now + mtuCheckPeriod
	}
	isFirst := !mtus.requested[key]
	mtus.requested[key] = true
	return isFirst
}

// countReducedPaths omits those of dead gateways, which leave the table only at its next change.
func (plane *Plane) countReducedPaths() (count int) {
	if reduced := plane.mtus.reduced.Load(); reduced != nil {
		for key := range *reduced {
			if plane.Mesh.GetPeer(key.incarnation) != nil {
				count++
			}
		}
	}
	return count
}

func (plane *Plane) getInnerMTU(key pathKey) int {
	if reduced := plane.mtus.reduced.Load(); reduced != nil {
		if mtu, found := (*reduced)[key]; found {
			return mtu
		}
	}
	return plane.InnerMTU
}

// applyPathMTU takes a probe from the data endpoint source.
func (plane *Plane) applyPathMTU(source netip.AddrPort, probe *tunnel.Probe) {
	key := pathKey{probe.Incarnation, source.Port()}
	mtu := min(int(probe.PathMTU)-tunnel.Overhead, plane.InnerMTU)
	if probe.PathMTU < tunnel.MinMTU || mtu == plane.getInnerMTU(key) {
		return
	}
	reduced := map[pathKey]int{}
	if previous := plane.mtus.reduced.Load(); previous != nil {
		maps.Copy(reduced, *previous)
	}
	reduced[key] = mtu
	maps.DeleteFunc(reduced, func(key pathKey, mtu int) bool {
		return mtu == plane.InnerMTU || plane.Mesh.GetPeer(key.incarnation) == nil
	})
	plane.mtus.reduced.Store(&reduced)
	plane.updateAllFlows((*Attachment).reviewFlowsLocked)
}

// getInnerMTU returns the size of the largest packet for a TCP port of the current gateway.
func (batch *outboundBatch) getInnerMTU(gatewayPort uint16) int {
	return batch.attached.plane.getInnerMTU(pathKey{batch.gateway.Incarnation, batch.gateway.GetDataEndpoint(gatewayPort).Port()})
}

// requestMTUCheck follows each sign that a large segment was lost: a gateway's SACK, or a retransmission
// by the guest or the agent. The guest's own timer may be seconds away, and the gateway has none for them.
func (plane *Plane) requestMTUCheck(gateway *mesh.Peer, gatewayPort uint16) {
	endpoint := gateway.GetDataEndpoint(gatewayPort)
	if !plane.mtus.allowCheck(pathKey{gateway.Incarnation, endpoint.Port()}, plane.getUptime()) {
		return
	}
	request := tunnel.Probe{IsReceipt: true, Purpose: tunnel.PurposeMTUCheck, Incarnation: gateway.Incarnation, Size: tunnel.ProbeSize}
	datagram := make([]byte, tunnel.ProbeSize)
	request.Encode(datagram)
	plane.Socket.Send(endpoint, datagram)
}
