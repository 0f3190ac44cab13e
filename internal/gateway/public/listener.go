package public

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/gateway/loop"
)

const (
	listenBacklog = 4096
	// acceptRetryDelay follows a failed accept, such as one without a free descriptor.
	acceptRetryDelay = 10 * time.Millisecond
	// keepaliveProbeCount is the number of keepalives within the client timeout.
	keepaliveProbeCount = 10
)

func configureListener(descriptor int, clientTimeout time.Duration, filter []unix.SockFilter) error {
	keepaliveSeconds := max(1, int(clientTimeout.Seconds())/keepaliveProbeCount)
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_IP, unix.IP_FREEBIND, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_TCP, unix.TCP_NODELAY, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_TCP, unix.TCP_SAVE_SYN, 1),
		clientleg.ConfigurePlainListener(descriptor),
		// Keepalives take the place of heartbeats. The session decides when the client is lost.
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_TCP, unix.TCP_KEEPIDLE, keepaliveSeconds),
		unix.SetsockoptInt(descriptor, unix.SOL_TCP, unix.TCP_KEEPINTVL, keepaliveSeconds),
		attachFilter(descriptor, filter),
	)
}

// openListener binds endpoint, whose address need not be on an interface yet. Accepted sockets inherit the options.
func openListener(endpoint netip.AddrPort, clientTimeout time.Duration, filter []unix.SockFilter) (int, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("listen on %s: %w", endpoint, err)
	}
	err = errors.Join(
		configureListener(descriptor, clientTimeout, filter),
		unix.Bind(descriptor, &unix.SockaddrInet4{Addr: endpoint.Addr().As4(), Port: int(endpoint.Port())}),
	)
	if err == nil {
		err = unix.Listen(descriptor, listenBacklog)
	}
	if err != nil {
		unix.Close(descriptor)
		return -1, fmt.Errorf("listen on %s: %w", endpoint, err)
	}
	return descriptor, nil
}

// acceptClients runs until the listeners' poller is closed. A port has a goroutine only while it has connections.
// An admission that waits for a control node has its own. The gateway counts it as a session, which bounds their number.
func (server *Server) acceptClients() {
	defer server.handshakes.Close()
	var batches sync.WaitGroup
	defer batches.Wait()
	startBatch := func(port uint16) { batches.Go(func() { server.serveBatch(port, &batches) }) }
	for raw, err := server.listeners.poller.SyscallConn(); err == nil; {
		err = raw.Read(func(uintptr) bool { return server.listeners.takeReadyPorts(startBatch) })
	}
}

func (server *Server) serveBatch(port uint16, admissions *sync.WaitGroup) {
	defer server.listeners.watchPort(port)
	server.admissionCount.Add(1)
	defer server.admissionCount.Add(-1)
	batch, err := server.listeners.acceptBatch(port)
	var unlisted []*connection
	service := server.findService(port)
	mayWait := service != nil && server.config.Gateway.HasSessionLimit(service.pool.Load().record.Tenant)
	for _, accepted := range batch {
		if !server.verifyCookie(accepted) {
			server.config.Gateway.CountRefusal("invalid_cookie")
			unix.Close(accepted.descriptor)
			continue
		}
		accepted.isListed = server.replicator.takeHandshake(accepted.getTuple())
		if server.isRoutedByName(port) {
			server.startHandshake(accepted)
		} else if mayWait {
			server.admissionCount.Add(1)
			admissions.Go(func() {
				defer server.admissionCount.Add(-1)
				server.serveSingleClient(service, accepted, ovgatev1.TLS_TLS_UNSPECIFIED)
			})
		} else if admitted := server.serveClient(service, accepted, ovgatev1.TLS_TLS_UNSPECIFIED); admitted != nil {
			unlisted = append(unlisted, admitted)
		}
	}
	if len(unlisted) > 0 {
		server.replicator.holdConnections(unlisted)
	}
	if err != nil {
		server.config.Gateway.CountRefusal("accept_failed")
		time.Sleep(acceptRetryDelay)
	}
}

// IsIdle reports whether no listener is open, and each accepted connection has been admitted or refused.
func (server *Server) IsIdle() bool {
	server.listeners.mutex.Lock()
	isOpen := len(server.listeners.descriptors) > 0
	server.listeners.mutex.Unlock()
	// A connection passes these in the same order.
	return !isOpen && server.admissionCount.Load() == 0 && server.namedClientCount.Load() == 0
}

// connection is an admitted client. It implements loop.Observer.
type connection struct {
	server     *Server
	service    *publishedService
	descriptor int
	tuple      tuple
	request    loop.Request
	// pool is nil once a backend has accepted. backend is the one whose sessionCount includes the connection.
	pool    *pool
	backend *backend
}

// serveClient starts or refuses the session of a connection that has been treated according to mode. It returns
// an admitted connection that no backup has yet.
func (server *Server) serveClient(service *publishedService, accepted acceptedClient, mode ovgatev1.TLS) *connection {
	switch admitted := server.admitClient(service, accepted, mode); {
	case admitted == nil:
		unix.Close(accepted.descriptor)
		server.unlistClient(accepted)
	case accepted.isListed:
		admitted.startSession()
	default:
		return admitted
	}
	return nil
}

// serveSingleClient is serveClient for a connection that shares no update to the backups with others.
func (server *Server) serveSingleClient(service *publishedService, accepted acceptedClient, mode ovgatev1.TLS) {
	if unlisted := server.serveClient(service, accepted, mode); unlisted != nil {
		server.replicator.holdConnections([]*connection{unlisted})
	}
}

// unlistClient follows the close of a connection without a session.
func (server *Server) unlistClient(accepted acceptedClient) {
	if accepted.isListed {
		server.replicator.removeConnection(accepted.getTuple())
	}
}

// admitClient returns nil for a refusal. service is nil if it was unpublished during the handshake.
func (server *Server) admitClient(service *publishedService, accepted acceptedClient, mode ovgatev1.TLS) *connection {
	if service == nil {
		return nil
	}
	p, client := service.pool.Load(), accepted.client
	gateway, publication := server.config.Gateway, p.record.Publication
	if publication.Tls != mode {
		return nil
	}
	if !p.allowsSource(client.Addr()) {
		gateway.CountRefusal(string(reasonSourceNotAllowed))
		return nil
	}
	c := &connection{server: server, service: service, descriptor: accepted.descriptor, pool: p, tuple: accepted.getTuple()}
	c.request = p.newRequest(p.selectTargets(gateway.LocateVM, server.health, false), c)
	c.request.Client = client
	// The selections that follow during the admission must see this one. A request without a target is refused.
	if len(c.request.Targets) > 0 {
		c.backend = p.findBackend(c.request.Targets[0].Location.VM)
		c.backend.sessionCount.Add(1)
	}
	if !gateway.AdmitPublicSession(&c.request) {
		if c.backend != nil {
			c.backend.sessionCount.Add(-1)
		}
		return nil
	}
	c.request.Plain.Preamble, c.request.Plain.Termination = accepted.input, accepted.termination
	if publication.ProxyProtocol {
		c.request.Plain.Preamble = append(encodeProxyHeader(client, netip.AddrPortFrom(server.address, accepted.publicPort)), accepted.input...)
	}
	return c
}

func (c *connection) startSession() {
	request := c.request
	c.request = loop.Request{}
	if !c.server.config.Gateway.StartPublicSession(request, c.descriptor) {
		c.OnEnd()
	}
}

// refuse resets a connection that no backup has confirmed.
func (c *connection) refuse() {
	unix.Close(c.descriptor)
	c.server.config.Gateway.ReleasePublicSession(&c.request)
	c.OnEnd()
}

// SelectTargets includes the backends on silent hosts, for which an admitted session waits.
func (c *connection) SelectTargets() []loop.Target {
	current := c.service.pool.Load()
	if !current.isSameService(c.pool) {
		current = c.pool
	}
	targets := current.selectTargets(c.server.config.Gateway.LocateVM, c.server.health, true)
	if len(targets) > 0 {
		c.pool = current
	}
	return targets
}

func (c *connection) OnOpen(target *loop.Target) {
	c.backend.sessionCount.Add(-1)
	c.pool, c.backend = nil, c.pool.findBackend(target.Location.VM)
	c.backend.sessionCount.Add(1)
}

func (c *connection) OnEnd() {
	c.backend.sessionCount.Add(-1)
	c.server.replicator.removeConnection(c.tuple)
}
