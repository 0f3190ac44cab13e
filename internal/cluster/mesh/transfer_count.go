package mesh

import (
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/liveness"
	"github.com/ovgate/ovgate/internal/model"
)

// A gateway's heartbeats count its transfers. So after its crash, one witness can tell a client that no
// other gateway has its session (journal/redirects.md).

const (
	// maxTransferCountAge limits the time from a gateway's last heartbeat to its verdict. A witness that has lost it earlier may have missed transfers.
	maxTransferCountAge = liveness.SilenceThreshold + 2*time.Second
	// A node that was frozen reads old heartbeats from its socket, which may have dropped the later ones. So after
	// maxHeartbeatGap without any, a count is valid only once they have arrived for minHeartbeatSeriesDuration.
	maxHeartbeatGap            = 2 * time.Second
	minHeartbeatSeriesDuration = time.Second
)

// receivedTransferCount is the highest count in a gateway's heartbeats.
type receivedTransferCount struct {
	count uint64
	// receivedAt is the time of the last heartbeat, and seriesStartedAt that of the first since the last maxHeartbeatGap.
	receivedAt, seriesStartedAt time.Duration
}

func (received *receivedTransferCount) recordHeartbeat(count uint64, now time.Duration) {
	if received.receivedAt == 0 || now-received.receivedAt > maxHeartbeatGap {
		received.seriesStartedAt = now
	}
	received.count, received.receivedAt = max(received.count, count), now
}

// CountTransfer precedes each transfer to another incarnation. The first of a series does not wait for the next heartbeat.
func (mesh *Mesh) CountTransfer() {
	mesh.transferCount.Add(1)
	mesh.transferAnnouncements.Do(func() {
		message := mesh.newHeartbeat(false)
		mesh.mutex.RLock()
		message.GetHeartbeat().LacksMajority = mesh.monitor.LacksMajority()
		mesh.mutex.RUnlock()
		for _, witness := range mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY, ovgatev1.Role_ROLE_CONTROL) {
			mesh.Send(witness, message)
		}
	})
}

// GetTransferCount returns the number of calls of CountTransfer.
func (mesh *Mesh) GetTransferCount() uint64 { return mesh.transferCount.Load() }

// getReceivedTransferCount returns the highest count in the heartbeats of the gateway incarnation id, however old.
func (mesh *Mesh) getReceivedTransferCount(id model.IncarnationID) uint64 {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	gateway := mesh.peers.byIncarnation[id]
	if verdict := mesh.verdicts[id]; verdict != nil {
		gateway = verdict.subject
	}
	if gateway == nil {
		return 0
	}
	return gateway.transferCount.count
}

// isBelowTransferLimit reports whether the gateway incarnation id is known to have begun fewer than limit transfers.
func (mesh *Mesh) isBelowTransferLimit(id model.IncarnationID, limit uint64) bool {
	if id == mesh.identity.Incarnation {
		return mesh.GetTransferCount() < limit
	}
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	gateway, endTime := mesh.peers.byIncarnation[id], mesh.getTime()
	// A gateway can drain and retire between two heartbeats.
	if verdict := mesh.verdicts[id]; verdict != nil && !verdict.isRetirement {
		gateway, endTime = verdict.subject, verdict.learnedAt
	}
	if gateway == nil {
		return false
	}
	received := gateway.transferCount
	return received.receivedAt-received.seriesStartedAt >= minHeartbeatSeriesDuration && endTime-received.receivedAt <= maxTransferCountAge && received.count < limit
}
