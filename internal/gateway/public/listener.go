package public

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/gateway/loop"
)

const (
	listenBacklog = 4096
	// acceptBatchSize is the number of connections that share one update to the backups, at most.
	acceptBatchSize = 64
	// acceptRetryDelay follows a failed accept, such as one without a free descriptor.
	acceptRetryDelay = 10 * time.Millisecond
	// keepaliveProbeCount is the number of keepalives within the client timeout.
	keepaliveProbeCount = 10
)

// openListener returns a socket for a steeringTable, and its endpoint, which is a free loopback port. Accepted sockets inherit the options.
func openListener(clientTimeout time.Duration, filter []unix.SockFilter) (*os.File, netip.AddrPort, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, netip.AddrPort{}, fmt.Errorf("open the public listener: %w", err)
	}
	keepaliveSeconds := max(1, int(clientTimeout.Seconds())/keepaliveProbeCount)
	err = errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_IP, unix.IP_TRANSPARENT, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_TCP, unix.TCP_NODELAY, 1),
		clientleg.ConfigurePlainListener(descriptor),
		// Keepalives take the place of heartbeats. The session decides when the client is lost.
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_TCP, unix.TCP_KEEPIDLE, keepaliveSeconds),
		unix.SetsockoptInt(descriptor, unix.SOL_TCP, unix.TCP_KEEPINTVL, keepaliveSeconds),
		attachFilter(descriptor, filter),
		unix.Bind(descriptor, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}),
	)
	if err == nil {
		err = unix.Listen(descriptor, listenBacklog)
	}
	var endpoint netip.AddrPort
	if err == nil {
		endpoint, err = getLocalEndpoint(descriptor)
	}
	if err != nil {
		unix.Close(descriptor)
		return nil, endpoint, fmt.Errorf("open the public listener: %w", err)
	}
	return os.NewFile(uintptr(descriptor), endpoint.String()), endpoint, nil
}

func getLocalEndpoint(descriptor int) (netip.AddrPort, error) {
	local, err := unix.Getsockname(descriptor)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return convertSockaddr(local), nil
}

func convertSockaddr(address unix.Sockaddr) netip.AddrPort {
	inet := address.(*unix.SockaddrInet4)
	return netip.AddrPortFrom(netip.AddrFrom4(inet.Addr), uint16(inet.Port))
}

// acceptClients runs until listener is closed.
func (server *Server) acceptClients(listener *os.File) {
	raw, err := listener.SyscallConn()
	var batch []*connection
	for err == nil {
		var acceptErr error
		err = raw.Read(func(handle uintptr) bool {
			for range acceptBatchSize {
				var descriptor int
				var peer unix.Sockaddr
				if descriptor, peer, acceptErr = unix.Accept4(int(handle), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC); acceptErr != nil {
					break
				}
				if unlisted := server.serveClient(descriptor, convertSockaddr(peer)); unlisted != nil {
					batch = append(batch, unlisted)
				}
			}
			if len(batch) > 0 {
				server.replicator.holdConnections(batch)
				clear(batch)
				batch = batch[:0]
			}
			return !errors.Is(acceptErr, unix.EAGAIN)
		})
		if err == nil && acceptErr != nil && !errors.Is(acceptErr, unix.ECONNABORTED) {
			server.config.Gateway.CountRefusal("accept_failed")
			time.Sleep(acceptRetryDelay)
		}
	}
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

// serveClient starts or refuses the session of a connection. It returns an admitted connection
// that no backup has yet.
func (server *Server) serveClient(descriptor int, client netip.AddrPort) *connection {
	local, _ := getLocalEndpoint(descriptor) // The zero value has no service.
	service, t := server.findService(local), newTuple(client.Addr().As4(), client.Port(), local.Port())
	isListed := server.replicator.takeHandshake(t)
	switch admitted := server.admitClient(service, descriptor, client, t); {
	case admitted == nil:
		if unix.Close(descriptor); isListed {
			server.replicator.removeConnection(t)
		}
	case isListed:
		admitted.startSession()
	default:
		return admitted
	}
	return nil
}

// admitClient returns nil for a refusal. service is nil if it was unpublished during the handshake.
func (server *Server) admitClient(service *publishedService, descriptor int, client netip.AddrPort, t tuple) *connection {
	if service == nil {
		return nil
	}
	p := service.pool.Load()
	gateway, publication := server.config.Gateway, p.record.Publication
	if !p.allowsSource(client.Addr()) {
		gateway.CountRefusal("source_not_allowed")
		return nil
	}
	c := &connection{server: server, service: service, descriptor: descriptor, pool: p, tuple: t}
	c.request = p.newRequest(p.selectTargets(gateway.LocateVM, server.health, false), c)
	c.request.Client = client
	if !gateway.AdmitPublicSession(&c.request) {
		return nil
	}
	if publication.ProxyProtocol {
		c.request.Plain.Preamble = encodeProxyHeader(client, netip.AddrPortFrom(server.address, uint16(publication.PublicPort)))
	}
	c.backend = p.findBackend(c.request.Targets[0].Location.VM)
	c.backend.sessionCount.Add(1)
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
	c.server.config.Gateway.ReleasePublicSession(c.request.Tenant)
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
