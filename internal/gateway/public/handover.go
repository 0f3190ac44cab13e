package public

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/net/handover"
)

// During an upgrade in place, two processes of one machine have the same public address and the same listeners.
// Both renew the address, and each replicates its own connections. A SYN that both release is only a duplicate.

// Listeners holds the descriptor of a listener for each port.
type Listeners map[uint16]int

// Close closes the descriptors and forgets them.
func (listeners Listeners) Close() {
	handover.CloseAll(slices.Collect(maps.Values(listeners)))
	clear(listeners)
}

// runTask returns after task, or without it once ctx has ended. That is the context of Run.
func (server *Server) runTask(ctx context.Context, task func()) {
	done := make(chan struct{})
	select {
	case server.tasks <- func() { task(); close(done) }:
		<-done
	case <-ctx.Done():
	}
}

// DuplicateListeners adds a duplicate of each open listener to listeners.
func (server *Server) DuplicateListeners(ctx context.Context, listeners Listeners) (err error) {
	server.runTask(ctx, func() {
		for port, descriptor := range server.listeners.descriptors {
			if descriptor, err = handover.Duplicate(descriptor); err != nil {
				err = fmt.Errorf("duplicate the listener of port %d: %w", port, err)
				return
			}
			listeners[port] = descriptor
		}
	})
	return err
}

// Suspend leaves the listeners, with their pending handshakes, to the other process.
func (server *Server) Suspend(ctx context.Context) {
	server.runTask(ctx, func() {
		server.isSuspended.Store(true)
		server.listeners.closeAllPorts()
		// A SYN that only this process releases would be on no list after its exit.
		for port := range server.listeners.closedPorts {
			server.listeners.gatedUntil[port].Store(0)
		}
		clear(server.listeners.closedPorts)
	})
}

// Resume ends a suspension, and takes the descriptors that it uses out of listeners. It returns once they accept.
func (server *Server) Resume(ctx context.Context, listeners Listeners) {
	server.runTask(ctx, func() {
		set := server.listeners
		for port, descriptor := range listeners {
			// A port whose listener fails here gets a new one.
			if _, isOpen := set.descriptors[port]; !isOpen && configureListener(descriptor, set.clientTimeout, getListenerFilter(server.isBypassed)) == nil && set.addListener(port, descriptor) == nil {
				delete(listeners, port)
			}
		}
		// The following review closes the ports that are not published, or all if the gateway is unavailable.
		server.servicesMutex.Lock()
		defer server.servicesMutex.Unlock()
		for port := range set.descriptors {
			server.changedPorts[port] = false
		}
		maps.Copy(server.changedPorts, server.listPublishedPorts())
		server.isListening = true
		server.isSuspended.Store(false)
	})
}

// listPublishedPorts requires servicesMutex.
func (server *Server) listPublishedPorts() map[uint16]bool {
	ports := make(map[uint16]bool, len(server.services))
	for port := range server.services {
		ports[port] = true
	}
	return ports
}

// CheckStandby fails unless a Resume would serve the published services at once.
func (server *Server) CheckStandby() error {
	r := &server.replicator
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case !server.claim.isComplete.Load():
		return fmt.Errorf("another machine may have the public address %s", server.address)
	case r.lastConfirmable == 0 || server.config.GetTime()-r.lastConfirmable > backupProbeInterval:
		return fmt.Errorf("no other gateway confirms the connections to %s as their backup", server.address)
	}
	return nil
}

// ForgetHandshakes leaves the pending handshakes of a suspended Server to the other process. It reports whether no accepted
// connection remains, and the backups know that. They would otherwise send that process's clients tickles after the retirement.
func (server *Server) ForgetHandshakes() (isEmpty bool) {
	r := &server.replicator
	r.updateLog(func(now time.Duration) {
		for range r.handshakes.generations {
			r.handshakes.rotatedAt = now - handshakeGenerationDuration
			r.handshakes.expireHandshakes(now, r.log.removeConnection)
		}
		isEmpty = len(r.log.connections) == 0 && !slices.ContainsFunc(r.log.backups, func(backup *backupStream) bool { return len(backup.queue) > 0 && !r.unresponsive[backup.peer] })
	})
	// The log lacks a connection whose SYN the other process has released.
	return isEmpty && server.namedClientCount.Load() == 0
}

// isSibling reports whether peer is another process of this node with the same public address.
func (server *Server) isSibling(peer *mesh.Peer) bool {
	self := server.config.Registration
	return peer.Name == self.Name && peer.Registration.PublicAddress == self.PublicAddress
}

// listBackupCandidates omits the siblings. They fail with this machine, and new connections must not wait for one that fails to start.
func (server *Server) listBackupCandidates() []*mesh.Peer {
	return slices.DeleteFunc(server.listPeers(), server.isSibling)
}

// sharesAddress reports whether another process of this machine may need the public address.
func (server *Server) sharesAddress() bool {
	return server.isSuspended.Load() || slices.ContainsFunc(server.listPeers(), func(peer *mesh.Peer) bool { return server.isSibling(peer) && server.config.Mesh.IsHeard(peer) })
}

// adoptedConnection is a client whose session comes from another process. It implements loop.Observer.
type adoptedConnection struct {
	server *Server
	client loop.PlainClient
	tuple  tuple
	// backend is nil unless the session's VM is still one of its service.
	backend     *backend
	onProtected func(*loop.PlainClient)
}

// ServiceName identifies a service in a session's snapshot.
type ServiceName struct{ Tenant, Service string }

// Adopter takes the clients of another process. It is not safe for concurrent use.
type Adopter struct {
	server *Server
	// namedServices is nil until the first client of the shared port, whose socket does not show its service.
	namedServices map[ServiceName]*publishedService
}

// NewAdopter returns an Adopter for one series of transfers.
func NewAdopter(server *Server) *Adopter { return &Adopter{server: server} }

func (adopter *Adopter) findService(port uint16, name ServiceName) *publishedService {
	server := adopter.server
	if !server.isRoutedByName(port) {
		return server.findService(port)
	}
	if adopter.namedServices == nil {
		adopter.namedServices = map[ServiceName]*publishedService{}
		server.servicesMutex.Lock()
		defer server.servicesMutex.Unlock()
		for _, service := range server.namedServices {
			record := service.pool.Load().record
			adopter.namedServices[ServiceName{record.Tenant, record.Service}] = service
		}
	}
	return adopter.namedServices[name]
}

// AdoptClient takes over descriptor, which is -1 if the socket has closed. It calls onProtected once a backup has the
// connection, so that a crash resets the client whichever process has the session. Without a backup, it only closes descriptor.
func (adopter *Adopter) AdoptClient(descriptor int, client netip.AddrPort, name ServiceName, vm model.VMID, onProtected func(*loop.PlainClient)) {
	server := adopter.server
	c := &adoptedConnection{server: server, onProtected: onProtected}
	c.client = loop.PlainClient{Descriptor: descriptor, Observer: c}
	bound, _ := unix.Getsockname(descriptor)
	local, isOpen := bound.(*unix.SockaddrInet4)
	if !isOpen || !client.Addr().Is4() {
		c.startSession()
		return
	}
	c.tuple = newTuple(client.Addr().As4(), client.Port(), uint16(local.Port))
	if service := adopter.findService(uint16(local.Port), name); service != nil {
		backends := service.pool.Load().backends
		if index := slices.IndexFunc(backends, func(member *backend) bool { return member.target.Location.VM == vm }); index >= 0 {
			c.backend = backends[index]
			c.backend.sessionCount.Add(1)
		}
	}
	r := &server.replicator
	r.updateLog(func(now time.Duration) {
		r.waiting = append(r.waiting, waiter{connection: c, position: r.log.addConnection(c.tuple), deadline: now + confirmationTimeout})
	})
}

func (c *adoptedConnection) startSession() {
	onProtected := c.onProtected
	c.onProtected = nil // It refers to the session's snapshot.
	onProtected(&c.client)
}

func (c *adoptedConnection) refuse() { c.client.Release() }

func (*adoptedConnection) SelectTargets() []loop.Target { return nil }

func (*adoptedConnection) OnOpen(*loop.Target) {}

func (c *adoptedConnection) OnEnd() {
	if c.backend != nil {
		c.backend.sessionCount.Add(-1)
	}
	if c.tuple != (tuple{}) {
		c.server.replicator.removeConnection(c.tuple)
	}
}
