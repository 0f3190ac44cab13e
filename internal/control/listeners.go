package control

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/control/admin"
	"github.com/ovgate/ovgate/internal/control/broker"
	"github.com/ovgate/ovgate/internal/daemon"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/net/rawsocket"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

const (
	requestReadTimeout    = 10 * time.Second
	clientIdleTimeout     = 30 * time.Second
	maxHeaderBytes        = 8 << 10
	maxBrokerRequestBytes = 4 << 10
	// A node has up to three connections to each control node.
	maxClusterConnectionCount = 65536
	maxFeedRequestBytes       = 1 << 20
	// receiveBufferBytes is what an HTTP/2 connection may send ahead of its handlers, and maxFrameBytes the protocol's minimum.
	receiveBufferBytes = 64 << 10
	maxFrameBytes      = 16 << 10
)

// The limits of one node's calls and of its subscriptions. A gateway node may run several processes.
var (
	nodeAllowance = admission.Allowance{RequestBytes: 16 << 20, TotalBytes: 32 << 20, RequestCount: 32, TransferTimeout: time.Minute}
	feedAllowance = admission.Allowance{TotalBytes: 64 * maxFeedRequestBytes, RequestCount: 64}
)

// withoutCompression saves more CPU time than gzip saves in transfer, for tickets and snapshots alike.
var withoutCompression = connect.WithCompression("gzip", nil, nil)

// listeners are a TCP and a UDP socket with the same address. An unspecified one stands for IPv4 and IPv6.
type listeners struct {
	tcp net.Listener
	udp *tunnel.Socket
}

func listenOnBoth(parameter string, endpoint netip.AddrPort, interceptor tunnel.Interceptor) (listeners, error) {
	// The HTTP servers have their own timeouts and pings, so TCP keepalive would only cost system calls.
	config := net.ListenConfig{KeepAlive: -1, Control: deferAccept}
	config.SetMultipathTCP(false)
	tcp, err := config.Listen(context.Background(), "tcp", endpoint.String())
	if err != nil {
		return listeners{}, daemon.WrapSettingError(parameter, err)
	}
	udp, err := tunnel.Listen(rawsocket.GetTCPEndpoint(tcp.Addr()), tunnel.SocketOptions{Interceptor: interceptor})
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
	connectionLimit := getClientConnectionLimit()
	ticketBroker := broker.New(broker.Config{
		Directory: n.mirror, Fleet: n.fleet, IssueTicket: n.mesh.IssueTicket, GetCA: n.credentials.CAPEM, Sign: n.credentials.Sign, GetVerdict: n.mesh.GetVerdict,
		TenantTicketRate: n.config.TenantTicketRate, MaxWaiterCount: connectionLimit / 2, Metrics: n.registry, Logger: n.logger,
	})
	gatewayTransport := newGatewayTransport(n.options, n.credentials.NewMutualClientTLS(ovgatev1.Role_ROLE_GATEWAY), getDescriptorLimit())
	adminServer := &admin.Server{
		CheckControlRemoval: n.checkControlRemoval, Sign: n.credentials.Sign, GetAuthorityPin: n.credentials.GetIssuerPin, GetCA: n.credentials.CAPEM,
		Mesh: n.mesh, RebootQueries: &n.rebootQueries, Inventory: n.inventory, KnowsAllGateways: n.knowsAllGateways,
		WaitForHostReports: n.waitForHostReports, ListUnreportedHosts: n.listUnreportedHosts, ListRetainers: n.listRetainers,
		Mirror: n.mirror, Fleet: n.fleet, IngressRanges: n.ingressRanges, PublicationPolicy: n.publicationPolicy, GetReleaseTime: n.getReleaseTime,
		GatewayClient: &http.Client{Transport: gatewayTransport}, Logger: n.logger, AuditLog: n.auditLog,
	}
	var collection sync.WaitGroup
	defer collection.Wait()
	collection.Go(func() { adminServer.RunUsageCollection(ctx) })
	mux := http.NewServeMux()
	// Connect's own limit would read and discard the whole of an oversized body.
	brokerPath, brokerHandler := ovgatev1connect.NewBrokerServiceHandler(ticketBroker, withoutCompression, connect.WithReadMaxBytes(maxBrokerRequestBytes))
	mux.Handle(brokerPath, http.MaxBytesHandler(brokerHandler, 2*maxBrokerRequestBytes))
	adminPath, adminHandler := adminServer.NewHandler(withoutCompression, withAdminCodecs)
	mux.Handle(adminPath, n.refuseOnSlowDisk(adminHandler))
	loginPath, loginHandler := adminServer.NewLoginHandler(withoutCompression, withAdminCodecs)
	mux.Handle(loginPath, n.refuseOnSlowDisk(loginHandler))

	countRefusal := n.newReasonCounter("ovgate_broker_refused_handshakes_total", "Client connections that were evicted or did not complete the TLS handshake.")
	controller := admission.New(admission.Config{
		MaxConnections:  connectionLimit,
		Classify:        ticketBroker.ClassifyHint,
		AnswerPlaintext: n.mesh.AnswerStreamQuery,
		OnRefusal:       func(reason admission.Reason) { countRefusal(string(reason)) },
	}, n.credentials.NewServerTLS("h2", "http/1.1"))
	n.serveHTTP(ctx, &http.Server{
		// With this limit, a connection's only request is never aborted.
		Handler: admission.LimitRequests(mux, connectionLimit), ReadTimeout: requestReadTimeout, IdleTimeout: clientIdleTimeout, HTTP2: &http.HTTP2Config{},
	}, controller.Listen(listener))
}

// serveClusterAPI serves NodeService and FeedService, until ctx ends. It is outside the clients'
// admission control, so that a flood of them cannot cost a gateway its coverage.
func (n *node) serveClusterAPI(ctx context.Context, listener net.Listener) {
	service, options := nodeService{n}, connect.WithHandlerOptions(withoutCompression, connect.WithCodec(nodeCodec))
	mux := http.NewServeMux()
	nodePath, nodeHandler := ovgatev1connect.NewNodeServiceHandler(service, options, connect.WithInterceptors(connect.UnaryInterceptorFunc(n.hub.AddPositionHeader)))
	mux.Handle(nodePath, limitNodes(nodeHandler, nodeAllowance))
	feedPath, feedHandler := ovgatev1connect.NewFeedServiceHandler(service, options, connect.WithReadMaxBytes(maxFeedRequestBytes))
	mux.Handle(feedPath, limitNodes(feedHandler, feedAllowance))
	tlsConfig := n.credentials.NewMutualServerTLS(ovgatev1.Role_ROLE_GATEWAY, ovgatev1.Role_ROLE_HOST)
	tlsConfig.GetConfigForClient = n.hostGate.admitHandshake
	n.serveHTTP(ctx, &http.Server{
		Handler: n.refuseOnSlowDisk(n.authenticatePeer(mux)), ReadHeaderTimeout: requestReadTimeout,
		// Pings end the streams of a subscriber whose machine is lost.
		HTTP2: &http.HTTP2Config{SendPingTimeout: 30 * time.Second},
	}, tls.NewListener(admission.LimitConnections(listener, getClusterConnectionLimit()), tlsConfig))
}

// getClusterConnectionLimit returns the descriptors that the clients and the store leave, which is at least half.
func getClusterConnectionLimit() int {
	return min(getDescriptorLimit()/8*7-getClientConnectionLimit(), maxClusterConnectionCount)
}

// getClientConnectionLimit keeps the clients within an eighth of the machine's memory, and leaves an eighth of the descriptors to the store.
func getClientConnectionLimit() int {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // It fails only for an invalid argument.
	return min(admission.ComputeConnectionLimit(runtime.GOMAXPROCS(0), int64(machine.Totalram)*int64(machine.Unit)/8), getDescriptorLimit()/8*3)
}

func getDescriptorLimit() int {
	var descriptors unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors) // It fails only for an invalid argument.
	return int(min(descriptors.Cur, math.MaxInt32))
}

// limitNodes keeps each authenticated node within allowance.
func limitNodes(next http.Handler, allowance admission.Allowance) http.Handler {
	var budgets admission.Budgets
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// JSON would bypass boundedCodec, and no node sends it.
		if strings.Contains(strings.ToLower(request.Header.Get("Content-Type")), "json") {
			http.Error(writer, "the content type is JSON, expected Protobuf", http.StatusUnsupportedMediaType)
		} else if err := budgets.ServeRequest(writer, request, "node "+getPeer(request.Context()).Name, allowance, next); err != nil {
			_ = connect.NewErrorWriter().Write(writer, request, err) // It fails only if the peer is gone.
		}
	})
}

func (n *node) serveHTTP(ctx context.Context, server *http.Server, listener net.Listener) {
	server.MaxHeaderBytes = maxHeaderBytes
	server.HTTP2.MaxReceiveBufferPerConnection = receiveBufferBytes
	server.HTTP2.MaxReadFrameSize = maxFrameBytes
	server.ErrorLog = slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug)
	defer server.Close()
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil && !errors.Is(err, net.ErrClosed) {
		n.logger.Error("listener failed", "address", listener.Addr(), "error", err)
	}
}
