package mesh

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"github.com/ovgate/ovgate/internal/liveness"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/tunnel"
)

const (
	pushLifetime       = time.Minute
	pushCount          = 3
	maxPushTargetCount = 1 << 18
)

type pushTarget struct {
	subject  model.IncarnationID
	endpoint netip.AddrPort
}

// pushTargets are the clients that wait for a verdict.
type pushTargets struct {
	mutex     sync.Mutex
	socket    *tunnel.Socket
	renewedAt map[pushTarget]time.Duration
	sweptAt   time.Duration
}

func (targets *pushTargets) renewTarget(socket *tunnel.Socket, target pushTarget, now time.Duration) {
	targets.mutex.Lock()
	defer targets.mutex.Unlock()
	if targets.socket == nil {
		targets.socket, targets.renewedAt = socket, map[pushTarget]time.Duration{}
	}
	if now-targets.sweptAt > pushLifetime {
		targets.sweptAt = now
		maps.DeleteFunc(targets.renewedAt, func(_ pushTarget, renewedAt time.Duration) bool { return now-renewedAt > pushLifetime })
	}
	if len(targets.renewedAt) < maxPushTargetCount {
		targets.renewedAt[target] = now
	}
}

func (mesh *Mesh) pushVerdict(subject model.IncarnationID) {
	var endpoints []netip.AddrPort
	mesh.pushTargets.mutex.Lock()
	socket := mesh.pushTargets.socket
	for target := range mesh.pushTargets.renewedAt {
		if target.subject == subject {
			endpoints = append(endpoints, target.endpoint)
		}
	}
	mesh.pushTargets.mutex.Unlock()
	encoded := encodeVerdictAnswer(mesh.buildVerdictAnswer(subject))
	for range pushCount {
		for _, endpoint := range endpoints {
			socket.Send(endpoint, encoded)
		}
		time.Sleep(liveness.PeerInterval)
	}
}
