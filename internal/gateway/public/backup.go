package public

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/liveness"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	// replicaTimeout removes the replica of a live gateway that has chosen other backups. It exceeds
	// the time to a verdict.
	replicaTimeout = 15 * time.Second
	// addressRenewalInterval leaves the address in place through a freeze that causes no verdict.
	addressRenewalInterval = 500 * time.Millisecond
	// A later backup takes an address if no other has announced it within firstHolderTimeout of the verdict,
	// or within holderTimeout of the last time. They end before the second and the third round of tickles.
	firstHolderTimeout = 400 * time.Millisecond
	holderTimeout      = 900 * time.Millisecond
	// addressLossTimeout keeps the listeners open through one failed renewal.
	addressLossTimeout = 2 * addressRenewalInterval
	// siblingVerdictDelay covers the time between the verdicts on two processes that were lost with one machine.
	siblingVerdictDelay = liveness.IsolationThreshold
)

// protectedGateway is a gateway for which this one is a backup.
type protectedGateway struct {
	replica
	peer    *mesh.Peer
	address netip.Addr
	// updatedAt is the time of the last update, or of the verdict once isDead is set.
	updatedAt time.Duration
	isDead    bool
	// hasVerdict is set with isDead, or before it if the predecessor has seen the verdict.
	hasVerdict bool
	// isSuperseded is set once a live gateway has address for good. Only the resetter remains then.
	isSuperseded bool
	// resetter is set with isDead.
	resetter *resetter
	// successorExpiry is the time until which an announcement shows that another incarnation has address as its own.
	successorExpiry time.Duration
	// holderExpiry is the time until which an announcement shows that another backup holds address, or is about to.
	holderExpiry time.Duration
}

// isTakeoverComplete keeps a dead gateway's address for the client timeout, and then while a client may still return.
func (protected *protectedGateway) isTakeoverComplete(now, clientTimeout time.Duration) bool {
	return now-protected.updatedAt > clientTimeout && protected.resetter.hasEnded.Load()
}

// HandleMessage takes a mesh message from another gateway.
func (server *Server) HandleMessage(sender *mesh.Peer, message *ovgatev1.MeshMessage) {
	switch body := message.Body.(type) {
	case *ovgatev1.MeshMessage_HealthReport:
		server.health.applyReport(sender.Incarnation, body.HealthReport)
	case *ovgatev1.MeshMessage_ConnectionAck:
		server.replicator.applyAck(sender.Incarnation, body.ConnectionAck)
	case *ovgatev1.MeshMessage_ConnectionUpdate:
		if ack := server.applyUpdate(sender, body.ConnectionUpdate); ack != nil {
			server.config.Mesh.Send(sender, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_ConnectionAck{ConnectionAck: ack}})
		}
	}
}

func (server *Server) applyUpdate(sender *mesh.Peer, update *ovgatev1.ConnectionUpdate) *ovgatev1.ConnectionAck {
	server.protectedMutex.Lock()
	defer server.protectedMutex.Unlock()
	protected := server.protected[sender.Incarnation]
	if protected == nil {
		address, err := netip.ParseAddr(sender.Registration.PublicAddress)
		if err != nil || !address.Is4() {
			return nil
		}
		protected = &protectedGateway{peer: sender, address: address}
		server.protected[sender.Incarnation] = protected
	}
	if protected.hasVerdict || server.areReplicasFinal {
		return nil
	}
	protected.updatedAt = server.config.GetTime()
	return protected.applyUpdate(update)
}

// applyAnnouncements learns of successors from the public segment, which a backup that was frozen or is cut
// off from the mesh reads before it announces an address again.
// The verdict on one of peers ends its claim sooner than its silence would.
func (server *Server) applyAnnouncements(messages []arpMessage, peers []*mesh.Peer, now time.Duration) {
	server.protectedMutex.Lock()
	defer server.protectedMutex.Unlock()
	for id, protected := range server.protected {
		for _, message := range messages {
			switch {
			case message.address != protected.address:
			case message.owner == ownerID{}:
				protected.holderExpiry = now + holderTimeout
			case message.owner != newOwnerID(id) && !isListedOwner(message.owner, peers):
				// An owner that is silent for longer has ended itself.
				protected.successorExpiry = now + liveness.IsolationThreshold
			}
		}
	}
}

func isListedOwner(owner ownerID, peers []*mesh.Peer) bool {
	return slices.ContainsFunc(peers, func(peer *mesh.Peer) bool { return newOwnerID(peer.Incarnation) == owner })
}

// reviewProtected returns the addresses to hold, and a resetter for each gateway that has just died.
// Every backup sends tickles, since a connection may be on one list only. The first live backup
// holds the address, or a later one while it does not, until a live gateway has it as its own.
func (server *Server) reviewProtected(peers []*mesh.Peer, now time.Duration) (addresses map[netip.Addr]bool, resetters []*resetter) {
	addresses = map[netip.Addr]bool{server.address: true}
	nodes, self := server.config.Mesh, server.config.Registration.Incarnation
	server.protectedMutex.Lock()
	defer server.protectedMutex.Unlock()
	for id, protected := range server.protected {
		if !protected.hasVerdict && nodes.GetVerdict(id) != nil {
			protected.hasVerdict, protected.updatedAt = true, now
			if nodes.HasRetired(id) && server.hasSuccessor(protected.peer, peers) {
				// A replaced process retires without a connection. A former backup's list has those that have moved since.
				protected.takeConnections()
			}
		}
		if !protected.isDead && protected.hasVerdict {
			protected.resetter = &resetter{address: protected.address, connections: protected.takeConnections(), verdictTime: time.Now().Add(protected.updatedAt - now)}
			slog.Warn("resetting the public connections of a dead gateway", "gateway", protected.peer.Name, "address", protected.address, "connection_count", len(protected.resetter.connections))
			resetters = append(resetters, protected.resetter)
			protected.isDead = true
			protected.holderExpiry = max(protected.holderExpiry, now+firstHolderTimeout)
		}
		switch age := now - protected.updatedAt; {
		case !protected.isDead && !nodes.IsHeard(protected.peer):
			protected.updatedAt = now
		case !protected.isDead && age > replicaTimeout, protected.isDead && protected.isTakeoverComplete(now, server.config.ClientTimeout):
			delete(server.protected, id)
		case protected.isDead:
			holderIndex := slices.IndexFunc(protected.backups, func(backup uint64) bool {
				return backup == self || nodes.IsHeard(nodes.GetPeer(model.IncarnationID(backup)))
			})
			isListed, isAnnounced := server.hasSuccessor(protected.peer, peers), now < protected.successorExpiry
			protected.isSuperseded = protected.isSuperseded || isListed && age > siblingVerdictDelay
			isListed = isListed || protected.isSuperseded
			protected.resetter.hasSuccessor.Store(isListed || isAnnounced)
			if isListed && protected.resetter.hasEnded.Load() {
				delete(server.protected, id)
			} else if !isListed && !isAnnounced && slices.Contains(protected.backups, self) && (protected.backups[holderIndex] == self || now >= protected.holderExpiry) {
				addresses[protected.address] = true
			}
		}
	}
	return addresses, resetters
}

// hasSuccessor reports whether this gateway or one of peers has the public address of dead. peers
// still includes dead if it was listed just before the verdict.
func (server *Server) hasSuccessor(dead *mesh.Peer, peers []*mesh.Peer) bool {
	address := dead.Registration.PublicAddress
	return address == server.config.Registration.PublicAddress || slices.ContainsFunc(peers, func(peer *mesh.Peer) bool {
		return peer.Incarnation != dead.Incarnation && peer.Registration.PublicAddress == address
	})
}

// runTakeovers holds this gateway's address and those of dead gateways until ctx ends.
func (server *Server) runTakeovers(ctx context.Context) {
	var nextRenewal, renewedAt time.Duration
	var renewalErr error
	for ticks := time.Tick(tickInterval); ctx.Err() == nil && !server.config.Gateway.IsFenced(server.config.GetTime()); <-ticks {
		now := server.config.GetTime()
		messages, peers := server.keeper.readMessages(), server.listPeers()
		server.applyAnnouncements(messages, peers, now)
		addresses, resetters := server.reviewProtected(peers, now)
		if now >= nextRenewal || !maps.Equal(addresses, server.keeper.held) {
			nextRenewal = now + addressRenewalInterval
			err := server.keeper.holdAddresses(addresses)
			// After a delay, a successor may have taken one of the addresses.
			if server.config.GetTime() < nextRenewal {
				err = errors.Join(err, server.keeper.announceAddresses())
			}
			if err == nil {
				renewedAt = now
			} else if renewalErr == nil {
				slog.Error("public address not held", "error", err)
			}
			renewalErr = err
		} else if !server.claim.isComplete.Load() {
			_ = server.keeper.announceAddresses() // The next renewal reports an error.
		}
		if renewalErr == nil {
			server.advanceClaim(messages, now)
		} else if now-renewedAt >= addressLossTimeout {
			server.withdrawClaim(renewalErr)
		}
		for _, next := range resetters {
			server.resetters.Go(func() {
				ctx, cancel := context.WithDeadline(ctx, next.verdictTime.Add(server.config.IdleClientTimeout))
				defer cancel()
				next.run(ctx, server.config.ClientTimeout)
			})
		}
	}
}

// releaseAddresses gives the addresses up once socketsClosed is closed. Until then it renews them without an announcement.
// Those that another process of this machine may hold are left to expire.
func (server *Server) releaseAddresses(socketsClosed <-chan struct{}) {
	if server.sharesAddress() {
		return
	}
	for isClosed := false; !isClosed; {
		select {
		case <-socketsClosed:
			isClosed = true
		case <-time.After(addressRenewalInterval):
			if !server.config.Gateway.IsFenced(server.config.GetTime()) {
				_ = server.keeper.holdAddresses(server.keeper.held) // The backups reset the clients otherwise.
			}
		}
	}
	if err := server.keeper.holdAddresses(nil); err != nil {
		slog.Error("public addresses not removed", "error", err)
	}
}
