package control

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/admission"
	"github.com/ovgate/ovgate/internal/broker"
	"github.com/ovgate/ovgate/internal/control/admin"
	"github.com/ovgate/ovgate/internal/daemon"
	"github.com/ovgate/ovgate/internal/tunnel"
)

const (
	requestReadTimeout    = 10 * time.Second
	clientIdleTimeout     = 30 * time.Second
	maxHeaderBytes        = 8 << 10
	maxBrokerRequestBytes = 4 << 10
	maxNodeRequestBytes   = 16 << 20
)

// withoutCompression saves more CPU time than gzip saves in transfer, for tickets and snapshots alike.
var withoutCompression = connect.WithCompression("gzip", nil, nil)

// listeners are a TCP and a UDP socket with the same address.
type listeners struct {
	tcp net.Listener
	udp *tunnel.Socket
}

func listenOnBoth(parameter string, endpoint netip.AddrPort, interceptor tunnel.Interceptor) (listeners, error) {
	// The HTTP servers have their own timeouts and pings, so TCP keepalive would only cost system calls.
	config := net.ListenConfig{KeepAlive: -1, Control: deferAccept}
	config.SetMultipathTCP(false)
	tcp, err := config.Listen(context.Background(), "tcp4", endpoint.String())
	if err != nil {
		return listeners{}, daemon.WrapSettingError(parameter, err)
	}
	endpoint = netip.AddrPortFrom(endpoint.Addr(), uint16(tcp.Addr().(*net.TCPAddr).Port))
	udp, err := tunnel.Listen(endpoint, tunnel.SocketOptions{Interceptor: interceptor})
	if err != nil {
		tcp.Close()
		return listeners{}, daemon.WrapSettingError(parameter, err)
	}
	return listeners{tcp: tcp, udp: udp}, nil
}

// deferAccept saves a wake-up for each connection: the kernel holds it until its ClientHello arrives, or for 1 s.
func deferAccept(_, _ string, raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.SOL_TCP, unix.TCP_DEFER_ACCEPT, 1)
	})
	return errors.Join(err, optionErr)
}

func (both listeners) Close() error { return errors.Join(both.tcp.Close(), both.udp.Close()) }

// servePublicAPI serves BrokerService and AdminService behind admission control, until ctx ends.
func (n *node) servePublicAPI(ctx context.Context, listener net.Listener) {
	ticketBroker := broker.New(broker.Config{
		Directory: n.mirror, Fleet: n.fleet, IssueTicket: n.mesh.IssueTicket, GetCA: n.credentials.CAPEM, Sign: n.credentials.Sign, GetVerdict: n.mesh.GetVerdict,
		TenantTicketRate: n.config.TenantTicketRate, Metrics: n.registry, Logger: n.logger,
	})
	// Session listings are rare, and a pooled connection could belong to a dead incarnation.
	gatewayTransport := &http.Transport{
		DialContext: n.options.DialContext, TLSClientConfig: n.credentials.NewMutualClientTLS(ovgatev1.Role_ROLE_GATEWAY),
		TLSHandshakeTimeout: requestReadTimeout, DisableKeepAlives: true, DisableCompression: true,
	}
	adminServer := &admin.Server{
		RequiredNodes: n.listRequiredNodes(), Sign: n.credentials.Sign, GetAuthorityPin: n.credentials.GetIssuerPin,
		Mesh: n.mesh, RebootQueries: &n.rebootQueries, KnowsAllGateways: n.knowsAllGateways,
		Mirror: n.mirror, Fleet: n.fleet, IngressRanges: n.ingressRanges, PublicationPolicy: n.publicationPolicy, GetReleaseTime: n.getReleaseTime,
		GatewayClient: &http.Client{Transport: gatewayTransport}, Logger: n.logger,
	}
	mux := http.NewServeMux()
	// Connect's own limit would read and discard the whole of an oversized body.
	brokerPath, brokerHandler := ovgatev1connect.NewBrokerServiceHandler(ticketBroker, withoutCompression, connect.WithReadMaxBytes(maxBrokerRequestBytes))
	mux.Handle(brokerPath, http.MaxBytesHandler(brokerHandler, 2*maxBrokerRequestBytes))
	mux.Handle(adminServer.NewHandler(withoutCompression))

	countRefusal := n.newReasonCounter("ovgate_broker_refused_handshakes_total", "Client connections that were evicted or did not complete the TLS handshake.")
	controller := admission.New(admission.Config{
		Classify:  ticketBroker.ClassifyHint,
		OnRefusal: func(reason admission.Reason) { countRefusal(string(reason)) },
	}, n.credentials.NewServerTLS("h2", "http/1.1"))
	n.serveHTTP(ctx, &http.Server{Handler: mux, ReadTimeout: requestReadTimeout, IdleTimeout: clientIdleTimeout}, controller.Listen(listener))
}

// serveClusterAPI serves NodeService and FeedService, until ctx ends. It is outside the clients'
// admission control, so that a flood of them cannot cost a gateway its coverage.
func (n *node) serveClusterAPI(ctx context.Context, listener net.Listener) {
	service, options := nodeService{n}, connect.WithHandlerOptions(withoutCompression, connect.WithReadMaxBytes(maxNodeRequestBytes))
	mux := http.NewServeMux()
	mux.Handle(ovgatev1connect.NewNodeServiceHandler(service, options))
	mux.Handle(ovgatev1connect.NewFeedServiceHandler(service, options))
	tlsConfig := n.credentials.NewMutualServerTLS(ovgatev1.Role_ROLE_GATEWAY, ovgatev1.Role_ROLE_HOST)
	tlsConfig.GetConfigForClient = n.hostGate.admitHandshake
	n.serveHTTP(ctx, &http.Server{
		Handler: n.authenticatePeer(mux), ReadHeaderTimeout: requestReadTimeout,
		// Pings end the streams of a subscriber whose machine is lost.
		HTTP2: &http.HTTP2Config{SendPingTimeout: 30 * time.Second},
	}, tls.NewListener(listener, tlsConfig))
}

func (n *node) serveHTTP(ctx context.Context, server *http.Server, listener net.Listener) {
	server.MaxHeaderBytes = maxHeaderBytes
	server.ErrorLog = slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug)
	defer server.Close()
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil && !errors.Is(err, net.ErrClosed) {
		n.logger.Error("listener failed", "address", listener.Addr(), "error", err)
	}
}
