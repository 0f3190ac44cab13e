// Package public serves published services to unmodified clients.
//
// A Server accepts on one port of its gateway's public address for each service, or on a port that
// services share by their TLS server names. It replicates a
// SYN's 4-tuple to two other gateways before the kernel answers, chooses a backend and hands the socket
// to an event loop. It is also the backup of other gateways: after a verdict it takes over the dead
// gateway's address and resets its clients, which have no heartbeat to tell them.
package public

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	tickInterval = 50 * time.Millisecond
	// reviewInterval is the period at which ports and health checks are reviewed without a change.
	reviewInterval = 250 * time.Millisecond
)

// Gateway is what a Server needs from its incarnation.
type Gateway interface {
	// CheckAvailability fails unless the gateway is ready, not draining, and its publications are confirmed.
	CheckAvailability() error
	// GetAdmissionRate returns the limit on a tenant's new connections, which is 0 during an overload that it causes.
	GetAdmissionRate(tenant string) rate.Limit
	// LocateVM returns a VM's newest location, and whether the gateway covers the VM.
	LocateVM(vm model.VMID) (model.Location, bool)
	// AdmitPublicSession counts a session, which StartPublicSession or ReleasePublicSession must follow.
	AdmitPublicSession(request *loop.Request) bool
	// HasSessionLimit reports whether AdmitPublicSession waits for a control node for the sessions of tenant.
	HasSessionLimit(tenant string) bool
	// StartPublicSession takes over descriptor, and reports whether an event loop has it.
	StartPublicSession(request loop.Request, descriptor int) bool
	ReleasePublicSession(request *loop.Request)
	CheckHealth(request loop.Request)
	CountRefusal(reason string)
	CountSYNFlood()
	IsFenced(now time.Duration) bool
}

// Config describes a Server.
type Config struct {
	// Settings are valid and have an address. Their MaxListenerCount is a result of CountDescriptors.
	Settings      Settings
	Gateway       Gateway
	Mesh          *mesh.Mesh
	Registration  *ovgatev1.Registration
	ClientTimeout time.Duration
	// IdleClientTimeout is the time for which an idle session waits for its client, and so a backup too.
	IdleClientTimeout time.Duration
	GetTime           func() time.Duration
	// OnPortsChanged follows each change of Server.GetPorts.
	OnPortsChanged func()
	// IsSuspended keeps the ports closed until Server.Resume, since another process of the machine serves the address.
	IsSuspended bool
	// Handshakes limits the connections to the shared port that have no session yet.
	Handshakes admission.Config
}

// Server is safe for concurrent use.
type Server struct {
	config      Config
	address     netip.Addr
	replicator  replicator
	cookies     cookieGuard
	keeper      addressKeeper
	claim       addressClaim
	health      *healthMonitor
	certificate *certificateSource
	handshakes  *admission.NameController
	workers     sync.WaitGroup
	ports       atomic.Pointer[[]byte]
	// synSocket captures and releases SYNs.
	synSocket *os.File
	isFlooded atomic.Bool
	// reviewRequests has capacity one and is never closed.
	reviewRequests chan struct{}
	// tasks run on the goroutine of Run, each before a review.
	tasks chan func()
	// isSuspended is set while another process has the listeners.
	isSuspended atomic.Bool
	// namedClientCount counts each connection to the shared port until it is closed or admitted.
	namedClientCount atomic.Int64
	// admissionCount counts the goroutines that may have any other accepted connection without a decision.
	admissionCount atomic.Int64

	// These belong to Run.
	listeners *listenerSet
	// isListening is set while listeners follows the published ports.
	isListening bool
	// isBypassed is set while the listener accepts every SYN, which lasts until bypassEnd.
	isBypassed bool
	bypassEnd  time.Duration
	// handshakeAges has the number of calls of tickleOverdueHandshakes that have found each handshake pending.
	handshakeAges map[tuple]int

	servicesMutex sync.Mutex
	services      map[uint16]*publishedService
	// namedServices holds the services with a TLS mode, by their DNS names.
	namedServices map[string]*publishedService
	// changedPorts holds the ports of the records since the last review, and whether each is published.
	changedPorts map[uint16]bool

	protectedMutex sync.Mutex
	protected      map[model.IncarnationID]*protectedGateway
	// areReplicasFinal is set once a successor has the last version of protected.
	areReplicasFinal bool
	resetters        sync.WaitGroup
}

type publishedService struct {
	pool atomic.Pointer[pool]
}

// NewServer returns a Server, on which the caller must call Run. It fails without the capabilities for a takeover.
func NewServer(config Config) (*Server, error) {
	server := &Server{
		config: config, address: netip.MustParseAddr(config.Settings.Address),
		services: map[uint16]*publishedService{}, reviewRequests: make(chan struct{}, 1), protected: map[model.IncarnationID]*protectedGateway{},
		namedServices: map[string]*publishedService{}, changedPorts: map[uint16]bool{}, health: newHealthMonitor(model.IncarnationID(config.Registration.Incarnation), config.GetTime),
	}
	server.replicator.config, server.replicator.log.connections = &server.config, map[tuple]int{}
	server.keeper = addressKeeper{interfaceName: config.Settings.Interface, ownAddress: server.address, owner: newOwnerID(model.IncarnationID(config.Registration.Incarnation))}
	server.claim.isComplete.Store(config.Settings.Interface == "")
	server.replicator.unresponsive = map[model.IncarnationID]bool{}
	server.ports.Store(new([]byte))
	server.tasks = make(chan func())
	server.isSuspended.Store(config.IsSuspended)
	server.replicator.releaseSYN = server.releaseSYN
	var err error
	if server.certificate, err = loadCertificateSource(&config.Settings); err != nil {
		return nil, err
	}
	server.handshakes = admission.NewNameController(config.Handshakes, server.certificate.newTLSConfig(), nameRouter{server})
	if server.synSocket, err = openRawSocket(server.address); err != nil {
		return nil, err
	}
	if err := server.keeper.openSockets(); err != nil {
		server.synSocket.Close()
		return nil, err
	}
	if err := errors.Join(replaceFilter(server.synSocket, getCaptureFilter(false)), server.keeper.holdAddresses(map[netip.Addr]bool{server.address: true})); err != nil {
		server.synSocket.Close()
		server.keeper.closeSockets()
		return nil, err
	}
	if server.listeners, err = newListenerSet(server.address, config.Settings.MaxListenerCount, config.ClientTimeout, config.GetTime); err != nil {
		server.synSocket.Close()
		server.keeper.closeSockets()
		return nil, err
	}
	return server, nil
}

// GetPorts returns the bitmap of the open ports. The caller must not modify it.
func (server *Server) GetPorts() []byte { return *server.ports.Load() }

// ApplyPublication takes a record of the feed. Open sessions are not affected.
func (server *Server) ApplyPublication(record *ovgatev1.PublicationRecord) {
	server.health.setPool(server.updateService(record))
	server.RequestReview()
}

// updateService returns the service of record, and its new pool unless it is deleted.
func (server *Server) updateService(record *ovgatev1.PublicationRecord) (*publishedService, *pool) {
	port := uint16(record.Publication.GetPublicPort())
	if port == 0 {
		return server.updateNamedService(record)
	}
	server.servicesMutex.Lock()
	defer server.servicesMutex.Unlock()
	server.changedPorts[port] = !record.Deleted
	return applyRecord(server.services, port, record)
}

// applyRecord does the work of updateService on the entry of services that has key.
func applyRecord[Key comparable](services map[Key]*publishedService, key Key, record *ovgatev1.PublicationRecord) (*publishedService, *pool) {
	service := cmp.Or(services[key], &publishedService{})
	if record.Deleted {
		delete(services, key)
		return service, nil
	}
	service.pool.Store(newPool(record, service.pool.Load()))
	services[key] = service
	return service, service.pool.Load()
}

// findService returns the service that is published on port, or nil.
func (server *Server) findService(port uint16) *publishedService {
	server.servicesMutex.Lock()
	defer server.servicesMutex.Unlock()
	return server.services[port]
}

// RequestReview makes Run open or close the ports before its next periodic review.
func (server *Server) RequestReview() {
	select {
	case server.reviewRequests <- struct{}{}:
	default:
	}
}

// Run serves until ctx ends. It then keeps the public address until waitForSessions returns, since the RST of a closed socket needs it.
func (server *Server) Run(ctx context.Context, waitForSessions func()) {
	var takeovers sync.WaitGroup
	socketsClosed := make(chan struct{})
	context.AfterFunc(ctx, server.replicator.close)
	defer server.keeper.closeSockets()
	defer server.resetters.Wait()
	defer takeovers.Wait()
	defer close(socketsClosed)
	defer waitForSessions()
	defer server.workers.Wait()
	defer server.synSocket.Close()
	defer server.replicator.close()
	defer server.listeners.poller.Close()
	defer server.reviewServices(ctx, false)
	takeovers.Go(func() {
		server.runTakeovers(ctx)
		server.releaseAddresses(socketsClosed)
	})
	server.workers.Go(server.captureSYNs)
	server.workers.Go(func() { server.certificate.runReloads(ctx) })
	server.workers.Go(server.acceptClients)
	server.workers.Go(func() { server.runHealthChecks(ctx) })
	for ticks, reviews, tickles := time.Tick(tickInterval), time.Tick(reviewInterval), time.Tick(overdueHandshakeInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			server.replicator.selectBackups(server.listBackupCandidates())
			continue
		case <-tickles:
			server.tickleOverdueHandshakes()
			continue
		case <-reviews:
		case <-server.reviewRequests:
		case task := <-server.tasks:
			task()
		}
		// The gateway may have become ready since the last tick, and isAlone must be current before it listens.
		isAvailable := server.config.Gateway.CheckAvailability() == nil && server.claim.isComplete.Load() && !server.isSuspended.Load()
		server.reviewServices(ctx, server.replicator.selectBackups(server.listBackupCandidates()) && isAvailable)
	}
}

// listPeers returns the other live gateways that have a public address.
func (server *Server) listPeers() []*mesh.Peer {
	return slices.DeleteFunc(server.config.Mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY), func(peer *mesh.Peer) bool { return peer.Registration.PublicAddress == "" })
}

// runHealthChecks starts this gateway's checks and sends their results, until ctx ends.
func (server *Server) runHealthChecks(ctx context.Context) {
	for gateway := server.config.Gateway; wait.Sleep(ctx, reviewInterval); {
		checks, reports := server.health.reviewChecks(gateway.LocateVM, gateway.CheckAvailability() == nil)
		for _, check := range checks {
			gateway.CheckHealth(check)
		}
		for _, peer := range server.listPeers() {
			for _, report := range reports {
				server.config.Mesh.Send(peer, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_HealthReport{HealthReport: report}})
			}
		}
	}
}

// reviewServices opens or closes the ports. While isAvailable stays the same, its work follows the changed records.
func (server *Server) reviewServices(ctx context.Context, isAvailable bool) {
	server.reviewBypass(server.config.GetTime())
	if isAvailable {
		for port, isPublished := range server.takeChangedPorts(!server.isListening) {
			server.listeners.setPublished(port, isPublished)
		}
		if server.listeners.openQueuedPorts(getListenerFilter(server.isBypassed)) {
			server.RequestReview()
		}
	} else if server.isListening {
		// Closing many ports takes long enough for an undrain, whose report must not list them.
		server.storePorts(nil)
		server.listeners.closeAllPorts()
	}
	server.isListening = isAvailable
	server.resetAbortedHandshakes(ctx)
	server.storePorts(server.listeners.getBitmap())
}

// storePorts sets the result of GetPorts to a copy of ports.
func (server *Server) storePorts(ports []byte) {
	if !bytes.Equal(server.GetPorts(), ports) {
		server.ports.Store(new(slices.Clone(ports)))
		server.config.OnPortsChanged()
	}
}

func (server *Server) takeChangedPorts(includesAll bool) (changes map[uint16]bool) {
	server.servicesMutex.Lock()
	defer server.servicesMutex.Unlock()
	changes, server.changedPorts = server.changedPorts, map[uint16]bool{}
	if includesAll {
		for port := range server.services {
			changes[port] = true
		}
	}
	if len(server.namedServices) > 0 {
		changes[model.ServerNamePort] = true
	}
	return changes
}
