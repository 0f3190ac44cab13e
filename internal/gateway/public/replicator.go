package public

import (
	"cmp"
	"slices"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/mesh"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	// backupCount is 2 so that new connections do not wait for the verdict on one backup.
	backupCount = 2
	// confirmationTimeout outlasts the replacement of dead backups.
	confirmationTimeout = 5 * time.Second
	// backupLossTimeout outlasts the time from the silence of a dead backup to its verdict.
	backupLossTimeout = 2 * time.Second
)

// replicator gives the connectionLog its lock and its I/O, and holds each new connection until a backup has it.
type replicator struct {
	config *Config

	mutex sync.Mutex
	log   connectionLog
	// waiting is ordered by position. The gateway's session capacity bounds it.
	waiting []*connection
	// isAlone is set while no other gateway with a public address is registered.
	isAlone, isClosed bool
	// lastConfirmable is the last time at which the gateway had a backup or was alone.
	lastConfirmable time.Duration
}

// update runs change under the lock. Then it sends what is due, and starts or refuses waiting connections.
func (r *replicator) update(change func(now time.Duration)) {
	r.mutex.Lock()
	now := r.config.GetTime()
	change(now)
	confirmedPosition := r.log.getConfirmedPosition()
	confirmedCount, dueCount := 0, 0
	for _, c := range r.waiting {
		if !r.isClosed && (r.isAlone || c.position <= confirmedPosition) {
			confirmedCount++
		} else if !r.isClosed && now < c.deadline {
			break
		}
		dueCount++
	}
	due := slices.Clone(r.waiting[:dueCount])
	r.waiting = slices.Delete(r.waiting, 0, dueCount)
	// Sending under the lock keeps the updates in order.
	for _, next := range r.log.takeUpdates(now) {
		r.config.Mesh.Send(r.config.Mesh.GetPeer(next.peer), &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_ConnectionUpdate{ConnectionUpdate: next.update}})
	}
	r.mutex.Unlock()
	for _, c := range due[:confirmedCount] {
		c.startSession()
	}
	for _, c := range due[confirmedCount:] {
		c.refuse()
	}
}

func (r *replicator) addConnections(connections []*connection) {
	r.update(func(now time.Duration) {
		for _, c := range connections {
			c.position, c.deadline = r.log.addConnection(c.tuple), now+confirmationTimeout
		}
		r.waiting = append(r.waiting, connections...)
	})
}

// removeConnection leaves the transmission to the next update.
func (r *replicator) removeConnection(t tuple) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.log.removeConnection(t)
}

func (r *replicator) applyAck(peer model.IncarnationID, ack *ovgatev1.ConnectionAck) {
	r.update(func(now time.Duration) { r.log.applyAck(peer, ack, now) })
}

// selectBackups chooses among the heard peers: those of other nodes first, then the present backups,
// then in an order that differs between gateways. It prefers two nodes to two processes of one.
// It reports whether new connections can expect a confirmation.
func (r *replicator) selectBackups(peers []*mesh.Peer) (canConfirm bool) {
	self := r.config.Registration
	heard := slices.DeleteFunc(slices.Clone(peers), func(peer *mesh.Peer) bool { return !r.config.Mesh.IsHeard(peer) })
	r.update(func(now time.Duration) {
		present, usedNames := r.log.listBackups(), []string{self.Name}
		getRank := func(peer *mesh.Peer) uint64 {
			rank := (uint64(peer.Incarnation) ^ self.Incarnation) >> 3
			for bit, isWorse := range []bool{!slices.Contains(present, peer.Incarnation), slices.Contains(usedNames, peer.Name), peer.Name == self.Name} {
				if isWorse {
					rank |= 1 << (61 + bit)
				}
			}
			return rank
		}
		var selected []model.IncarnationID
		for ; len(selected) < backupCount && len(heard) > 0; heard = heard[1:] {
			slices.SortFunc(heard, func(a, b *mesh.Peer) int { return cmp.Compare(getRank(a), getRank(b)) })
			selected, usedNames = append(selected, heard[0].Incarnation), append(usedNames, heard[0].Name)
		}
		r.log.setBackups(selected, now)
		if r.isAlone = len(peers) == 0; r.isAlone || len(selected) > 0 {
			r.lastConfirmable = now
		}
		canConfirm = now-r.lastConfirmable < backupLossTimeout
	})
	return canConfirm
}

// close refuses the waiting connections, and all later ones.
func (r *replicator) close() { r.update(func(time.Duration) { r.isClosed = true }) }
