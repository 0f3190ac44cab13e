package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/daemon"
	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/net/rawsocket"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// portPairAttemptCount applies to port 0, where the chosen TCP port may be taken for UDP.
const portPairAttemptCount = 8

// sockets are the listening sockets of one incarnation.
type sockets struct {
	clients, cluster     *net.TCPListener
	verdictQueries, mesh *tunnel.Socket
	data                 []*tunnel.Socket
	opened               []io.Closer
}

func (p *process) openSockets() (_ *sockets, err error) {
	s := &sockets{}
	defer func() {
		if err != nil {
			s.close()
		}
	}()
	options := tunnel.SocketOptions{Interceptor: p.options.TunnelInterceptor}
	clientConfig := net.ListenConfig{KeepAlive: -1, Control: configureClientListener}
	if s.clients, s.verdictQueries, err = s.listenOnPair(clientConfig, netip.MustParseAddrPort(p.config.Listen), tunnel.SocketOptions{MostlySends: true}); err != nil {
		return nil, daemon.WrapSettingError("listen", err)
	}
	cluster := netip.MustParseAddrPort(p.config.ClusterListen)
	if s.cluster, s.mesh, err = s.listenOnPair(net.ListenConfig{}, cluster, options); err != nil {
		return nil, daemon.WrapSettingError("cluster-listen", err)
	}
	options.ExternalPoll = true
	for index := range p.loopCount {
		port := cluster.Port()
		if port != 0 {
			port += uint16(1 + index)
		}
		socket, err := tunnel.Listen(netip.AddrPortFrom(cluster.Addr(), port), options)
		if err != nil {
			return nil, daemon.WrapSettingError("cluster-listen", fmt.Errorf("data port %d: %w", index+1, err))
		}
		s.data, s.opened = append(s.data, socket), append(s.opened, socket)
	}
	return s, nil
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

func (s *sockets) close() {
	for _, socket := range s.opened {
		socket.Close()
	}
}
