package gateway

import (
	"log/slog"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/overflow"
)

// SendRateLimit implements loop.Gateway.
func (inc *incarnation) SendRateLimit(loopIndex int, limit overflow.Limit) {
	peer := inc.mesh.GetPeerByEndpoint(limit.Host)
	if peer == nil {
		return
	}
	if limit.IsNew {
		slog.Warn("tunnel socket overflowed; limiting a VM", "vm", limit.VM, "host", peer.Name, "loop", loopIndex, "datagrams_per_second", limit.Rate)
	}
	message := &ovgatev1.RateLimit{VmId: limit.VM[:], DataPortIndex: uint32(loopIndex), DatagramsPerSecond: limit.Rate}
	inc.mesh.Send(peer, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_RateLimit{RateLimit: message}})
}
