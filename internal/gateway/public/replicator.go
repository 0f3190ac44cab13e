package public

import (
	"cmp"
	"slices"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/liveness"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	// backupCount is 2 so that new connections do not wait for the verdict on one backup.
	backupCount = 2
	// confirmationTimeout outlasts the replacement of dead backups.
	confirmationTimeout = 5 * time.Second
	// backupLossTimeout outlasts the time from the silence of a dead backup to its verdict.
	backupLossTimeout = 2 * time.Second
	// ackTimeout and keepaliveInterval together equal the silence after which a peer is unheard.
	ackTimeout = liveness.HeardThreshold - keepaliveInterval
	// backupProbeInterval separates the requests to a former backup that is unresponsive.
	backupProbeInterval = 250 * time.Millisecond
)

// replicator gives the connectionLog its lock and its I/O. It holds each SYN until a backup has its
// tuple, and likewise each connection whose SYN has bypassed the gate.
type replicator struct {
	config     *Config
	releaseSYN func(heldSYN)

	mutex      sync.Mutex
	log        connectionLog
	handshakes handshakeTable
	// waiting is ordered by position. The gateway's session capacity and maxHandshakeCount bound it.
	waiting []waiter
	// isAlone is set while no other gateway with a public address is registered.
	isAlone, isClosed bool
	// lastConfirmable is the last time at which the gateway had a backup or was alone.
	lastConfirmable time.Duration
	// unresponsive holds the peers that have not acknowledged an update, which hearing them does not rule out.
	unresponsive map[model.IncarnationID]bool
	nextProbe    time.Duration
}

// waitingConnection is a client's socket whose session waits for a backup. One of the methods ends the wait.
type waitingConnection interface {
	startSession()
	refuse()
}

// waiter is an established connection or, if connection is nil, a SYN.
type waiter struct {
	connection waitingConnection
	syn        heldSYN
	position   uint64
	deadline   time.Duration
}

// updateLog runs change under the lock. Then it sends what is due, and passes on or refuses the waiters.
func (r *replicator) updateLog(change func(now time.Duration)) {
	r.mutex.Lock()
	now := r.config.GetTime()
	r.handshakes.expireHandshakes(now, r.log.removeConnection)
	change(now)
	confirmed, expired := r.takeDueWaiters(now)
	// Sending under the lock keeps the updates in order.
	if !r.isClosed {
		for _, next := range r.log.takeUpdates(now) {
			r.config.Mesh.Send(r.config.Mesh.GetPeer(next.peer), &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_ConnectionUpdate{ConnectionUpdate: next.update}})
		}
	}
	r.mutex.Unlock()
	for _, next := range confirmed {
		if next.connection != nil {
			next.connection.startSession()
		} else {
			r.releaseSYN(next.syn)
		}
	}
	for _, next := range expired {
		if r.config.Gateway.CountRefusal("not_replicated"); next.connection != nil {
			next.connection.refuse()
		} else {
			r.removeConnection(next.syn.tuple)
		}
	}
}

func (r *replicator) takeDueWaiters(now time.Duration) (confirmed, expired []waiter) {
	confirmedPosition := r.log.getConfirmedPosition()
	for _, next := range r.waiting {
		if !r.isClosed && (r.isAlone || next.position <= confirmedPosition) {
			if confirmed = append(confirmed, next); next.connection == nil {
				r.handshakes.addHandshake(next.syn.tuple)
			}
			continue
		}
		if !r.isClosed && now < next.deadline {
			break
		}
		expired = append(expired, next)
	}
	r.waiting = slices.Delete(r.waiting, 0, len(confirmed)+len(expired))
	return confirmed, expired
}

// holdSYNs releases each SYN once a backup has its tuple. Beyond maxHandshakeCount it releases them
// at once, and returns false.
func (r *replicator) holdSYNs(syns []heldSYN) bool {
	if len(syns) == 0 {
		return true
	}
	var heldCount int
	r.updateLog(func(now time.Duration) {
		heldCount = min(len(syns), max(0, maxHandshakeCount-r.handshakes.count-len(r.waiting)))
		for _, syn := range syns[:heldCount] {
			r.waiting = append(r.waiting, waiter{syn: syn, position: r.log.addConnection(syn.tuple), deadline: now + confirmationTimeout})
		}
	})
	for _, syn := range syns[heldCount:] {
		r.releaseSYN(syn)
	}
	return heldCount == len(syns)
}

// takeHandshake reports whether a backup has confirmed t for its SYN. If so, the caller must call removeConnection.
func (r *replicator) takeHandshake(t tuple) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.handshakes.takeHandshake(t)
}

// listHandshakes returns the tuples of the released SYNs for ports.
func (r *replicator) listHandshakes(ports map[uint16]bool) []tuple {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.handshakes.listTuples(ports)
}

// isHandshakePending reports whether t has a released SYN and no accepted connection. The table
// alone cannot tell, because a repeated SYN stays in it after the accept.
func (r *replicator) isHandshakePending(t tuple) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	referenceCount := r.handshakes.countReferences(t)
	return referenceCount > 0 && referenceCount == r.log.connections[t]
}

// holdConnections starts the session of each connection once a backup has its tuple.
func (r *replicator) holdConnections(connections []*connection) {
	r.updateLog(func(now time.Duration) {
		for _, c := range connections {
			r.waiting = append(r.waiting, waiter{connection: c, position: r.log.addConnection(c.tuple), deadline: now + confirmationTimeout})
		}
	})
}

// removeConnection leaves the transmission to the next update.
func (r *replicator) removeConnection(t tuple) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.log.removeConnection(t)
}

func (r *replicator) applyAck(peer model.IncarnationID, ack *ovgatev1.ConnectionAck) {
	r.updateLog(func(now time.Duration) {
		delete(r.unresponsive, peer)
		r.log.applyAck(peer, ack, now)
	})
}

// reviewUnresponsive adds the backups whose acknowledgment is overdue to r.unresponsive, and asks
// the former backups in it for one. The caller holds the mutex.
func (r *replicator) reviewUnresponsive(now time.Duration) {
	for _, backup := range r.log.backups {
		if backup.isAckDue && now-backup.ackDueSince > ackTimeout {
			r.unresponsive[backup.peer] = true
		}
	}
	if now < r.nextProbe {
		return
	}
	r.nextProbe = now + backupProbeInterval
	for id := range r.unresponsive {
		if peer := r.config.Mesh.GetPeer(id); peer == nil {
			delete(r.unresponsive, id)
		} else if !slices.Contains(r.log.listBackups(), id) {
			r.config.Mesh.Send(peer, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_ConnectionUpdate{ConnectionUpdate: &ovgatev1.ConnectionUpdate{}}})
		}
	}
}

// rankBackups returns the best backupCount of candidates, which it reorders. Each is, by priority, on another node than self,
// on another node than the earlier one, in the preferred zone, and one of present. The remaining order differs between gateways.
// The first prefers the zone of self, in case each zone has its own Ethernet segment. The second prefers
// another zone, in case one segment spans the zones and a whole zone is lost.
func rankBackups(self *ovgatev1.Registration, candidates []*mesh.Peer, present []model.IncarnationID) (selected []model.IncarnationID) {
	usedNames, prefersOwnZone := []string{self.Name}, true
	getRank := func(peer *mesh.Peer) uint64 {
		rank := (uint64(peer.Incarnation) ^ self.Incarnation) >> 4
		isOwnZone := peer.Registration.Zone == self.Zone
		for bit, isWorse := range []bool{!slices.Contains(present, peer.Incarnation), isOwnZone != prefersOwnZone, slices.Contains(usedNames, peer.Name), peer.Name == self.Name} {
			if isWorse {
				rank |= 1 << (60 + bit)
			}
		}
		return rank
	}
	for ; len(selected) < backupCount && len(candidates) > 0; candidates = candidates[1:] {
		slices.SortFunc(candidates, func(a, b *mesh.Peer) int { return cmp.Compare(getRank(a), getRank(b)) })
		selected, usedNames, prefersOwnZone = append(selected, candidates[0].Incarnation), append(usedNames, candidates[0].Name), false
	}
	return selected
}

// selectBackups applies rankBackups to the peers that are heard and not unresponsive. Another backup
// stays until one of those replaces it, since it may still receive the updates.
// It reports whether new connections can expect a confirmation.
func (r *replicator) selectBackups(peers []*mesh.Peer) (canConfirm bool) {
	heard := slices.DeleteFunc(slices.Clone(peers), func(peer *mesh.Peer) bool { return !r.config.Mesh.IsHeard(peer) })
	r.updateLog(func(now time.Duration) {
		r.reviewUnresponsive(now)
		heard = slices.DeleteFunc(heard, func(peer *mesh.Peer) bool { return r.unresponsive[peer.Incarnation] })
		present := r.log.listBackups()
		selected := rankBackups(r.config.Registration, heard, present)
		hasBackup := slices.ContainsFunc(r.log.backups, func(backup *backupStream) bool {
			return backup.hasAnswered && slices.Contains(selected, backup.peer)
		})
		for _, id := range present {
			if len(selected) < backupCount && !slices.Contains(selected, id) && slices.ContainsFunc(peers, func(peer *mesh.Peer) bool { return peer.Incarnation == id }) {
				selected = append(selected, id)
			}
		}
		r.log.setBackups(selected, now)
		if r.isAlone = len(peers) == 0; r.isAlone || hasBackup {
			r.lastConfirmable = now
		}
		canConfirm = now-r.lastConfirmable < backupLossTimeout
	})
	return canConfirm
}

// close refuses the waiters, and all later ones. It ends the updates, so that the backups repeat the resets of the remaining clients.
func (r *replicator) close() { r.updateLog(func(time.Duration) { r.isClosed = true }) }
