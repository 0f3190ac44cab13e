package mesh

import (
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// receivedHealth is the LinkHealth of a gateway's last heartbeat.
type receivedHealth struct {
	health     *ovgatev1.LinkHealth
	receivedAt time.Duration
}

// SetLinkHealth sets what the heartbeats to other gateways state. It retains health, which may be nil.
func (mesh *Mesh) SetLinkHealth(health *ovgatev1.LinkHealth) { mesh.linkHealth.Store(health) }

// GetLinkHealth returns what gateway has last stated, or nil if that is older than maxAge.
func (mesh *Mesh) GetLinkHealth(gateway *Peer, maxAge time.Duration) *ovgatev1.LinkHealth {
	if received := gateway.linkHealth.Load(); received != nil && mesh.getTime()-received.receivedAt <= maxAge {
		return received.health
	}
	return nil
}

// SendProbe asks peer, which may be of any role and version, to answer at once. Callbacks.ProbeAnswered gets the nonce, which must not be 0.
func (mesh *Mesh) SendProbe(peer *Peer, nonce uint64) { mesh.Send(peer, newChallenge(nonce, 0)) }
