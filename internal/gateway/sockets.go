package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/daemon"
	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/net/handover"
	"github.com/ovgate/ovgate/internal/net/rawsocket"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

const (
	// portPairAttemptCount applies to port 0, where the chosen TCP port may be taken for UDP.
	portPairAttemptCount = 8
	// A process that replaces another takes the first free one of clusterRangeCount ranges of cluster ports. They
	// are clusterPortStep apart, which keeps them below the ports of an instance with a port offset of 100.
	clusterPortStep, clusterRangeCount = 30, 3
	pausePollInterval                  = 5 * time.Millisecond
)

// sockets are the listening sockets of one incarnation.
type sockets struct {
	clients, cluster     *net.TCPListener
	verdictQueries, mesh *tunnel.Socket
	data                 []*tunnel.Socket
	opened               []io.Closer
}

// openSockets shares the client port of previous, unless that is nil or has another.
func (p *process) openSockets(previous *predecessor) (_ *sockets, err error) {
	s := &sockets{}
	defer func() {
		if err != nil {
			s.close()
		}
	}()
	if previous != nil && previous.offer.Listen == p.config.Listen {
		err = s.inheritClientPort(previous.descriptors)
	} else {
		clientConfig := net.ListenConfig{KeepAlive: -1, Control: configureClientListener}
		s.clients, s.verdictQueries, err = s.listenOnPair(clientConfig, netip.MustParseAddrPort(p.config.Listen), tunnel.SocketOptions{MostlySends: true})
	}
	if err != nil {
		return nil, daemon.WrapSettingError("listen", err)
	}
	if previous != nil {
		setPaused(s.clients, true)
	}
	openedCount := len(s.opened)
	endpoints := p.listClusterEndpoints()
	for _, endpoint := range endpoints {
		closeAll(s.opened[openedCount:])
		s.opened, s.data = s.opened[:openedCount], nil
		if err = s.listenOnClusterPorts(endpoint, p.loopCount, p.options.TunnelInterceptor); err == nil {
			return s, nil
		}
	}
	if len(endpoints) > 1 {
		err = fmt.Errorf("none of the port ranges from %v is free; an earlier process keeps its range until its last session ends: %w", endpoints, err)
	}
	return nil, daemon.WrapSettingError("cluster-listen", err)
}

// listClusterEndpoints returns the choices for the first cluster port. The predecessors of a process keep theirs until they exit.
func (p *process) listClusterEndpoints() []netip.AddrPort {
	endpoints := []netip.AddrPort{netip.MustParseAddrPort(p.config.ClusterListen)}
	for step := max(clusterPortStep, 1+p.loopCount); p.options.Replace && len(endpoints) < clusterRangeCount; {
		last := endpoints[len(endpoints)-1]
		if last.Port() == 0 || int(last.Port())+step+p.loopCount > math.MaxUint16 {
			break
		}
		endpoints = append(endpoints, netip.AddrPortFrom(last.Addr(), last.Port()+uint16(step)))
	}
	return endpoints
}

func (s *sockets) listenOnClusterPorts(cluster netip.AddrPort, loopCount int, interceptor tunnel.Interceptor) (err error) {
	options := tunnel.SocketOptions{Interceptor: interceptor}
	if s.cluster, s.mesh, err = s.listenOnPair(net.ListenConfig{}, cluster, options); err != nil {
		return err
	}
	options.ExternalPoll = true
	for index := range loopCount {
		port := cluster.Port()
		if port != 0 {
			port += uint16(1 + index)
		}
		socket, err := tunnel.Listen(netip.AddrPortFrom(cluster.Addr(), port), options)
		if err != nil {
			return fmt.Errorf("data port %d: %w", index+1, err)
		}
		s.data, s.opened = append(s.data, socket), append(s.opened, socket)
	}
	return nil
}

// inheritClientPort takes duplicates of the descriptors of a ReplacementOffer.
func (s *sockets) inheritClientPort(descriptors []int) (err error) {
	if s.clients, err = handover.NewListener[*net.TCPListener](descriptors[offerClientListener]); err != nil {
		return err
	}
	s.opened = append(s.opened, s.clients)
	if s.verdictQueries, err = tunnel.Inherit(descriptors[offerQuerySocket]); err != nil {
		return err
	}
	s.opened = append(s.opened, s.verdictQueries)
	raw, err := s.clients.SyscallConn()
	if err != nil {
		return err
	}
	return configureClientListener("", "", raw)
}

// setPaused leaves the connections of a shared listener to the other process, or ends that.
func setPaused(listener *net.TCPListener, isPaused bool) {
	var deadline time.Time
	if isPaused {
		deadline = time.Now()
	}
	_ = listener.SetDeadline(deadline) // It fails only after the close.
}

// closeClientPort leaves a shared port to the other process.
func (s *sockets) closeClientPort() {
	s.clients.Close()
	s.verdictQueries.Close()
}

// listenOnPair binds the same port number for TCP and UDP. An unspecified address stands for IPv4 and IPv6.
func (s *sockets) listenOnPair(config net.ListenConfig, endpoint netip.AddrPort, options tunnel.SocketOptions) (*net.TCPListener, *tunnel.Socket, error) {
	config.SetMultipathTCP(false)
	for attempt := 1; ; attempt++ {
		listener, err := config.Listen(context.Background(), "tcp", endpoint.String())
		if err != nil {
			return nil, nil, err
		}
		socket, err := tunnel.Listen(rawsocket.GetTCPEndpoint(listener.Addr()), options)
		if err == nil {
			s.opened = append(s.opened, listener, socket)
			return listener.(*net.TCPListener), socket, nil
		}
		listener.Close()
		if endpoint.Port() != 0 || attempt == portPairAttemptCount {
			return nil, nil, err
		}
	}
}

// configureClientListener sets the options that accepted sockets inherit.
func configureClientListener(_, _ string, raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(handle uintptr) {
		descriptor := int(handle)
		optionErr = errors.Join(
			clientleg.ConfigureListener(descriptor),
			// Clients speak first, so accepting a connection before its ClientHello would only add a wake-up.
			unix.SetsockoptInt(descriptor, unix.SOL_TCP, unix.TCP_DEFER_ACCEPT, 1),
		)
	})
	return errors.Join(err, optionErr)
}

// getClientEndpoint returns the HOST:PORT that brokers give to clients.
func (s *sockets) getClientEndpoint(advertise string) string {
	if _, _, err := net.SplitHostPort(advertise); err == nil {
		return advertise
	}
	bound := s.verdictQueries.Endpoint()
	switch {
	case advertise != "":
	case bound.Addr().IsUnspecified():
		advertise = s.mesh.Endpoint().Addr().String()
	default:
		advertise = bound.Addr().String()
	}
	return net.JoinHostPort(advertise, strconv.Itoa(int(bound.Port())))
}

func (s *sockets) close() { closeAll(s.opened) }

func closeAll(opened []io.Closer) {
	for _, socket := range opened {
		socket.Close()
	}
}
