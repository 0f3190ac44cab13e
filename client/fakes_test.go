package client

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

const (
	testToken       = "test-token"
	testIncarnation = 77
	// testTimeout only bounds a test that would otherwise hang.
	testTimeout = 30 * time.Second
)

var testTarget = Target{Name: "vm-1", Port: 7}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectCode(t *testing.T, err error, expected Code) {
	t.Helper()
	if GetCode(err) != expected {
		t.Fatalf("got error %v, expected code %s", err, expected)
	}
}

func receive[Value any](t testing.TB, channel <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		t.Fatalf("nothing received within %v", testTimeout)
	}
	return value
}

// newServer returns an HTTP server that has not started.
func newServer(t testing.TB, listener net.Listener, handler http.Handler) *httptest.Server {
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler, ErrorLog: log.New(io.Discard, "", 0)}}
	t.Cleanup(server.Close)
	return server
}

// fakeCluster is one broker and one gateway whose side of each session the test scripts.
type fakeCluster struct {
	t                testing.TB
	control, gateway *pki.Credentials
	issue            func(role ovgatev1.Role, name string) *pki.Credentials
	broker           *fakeBroker
	offer            *ovgatev1.Offer
	legs             chan *gatewayLeg
	usesSockets      bool
}

// newFakeCluster uses the fake network.
func newFakeCluster(t testing.TB) *fakeCluster { return startCluster(t, false) }

// newSocketCluster uses loopback sockets, for tests of the kernel's buffers, resets and deadlines.
func newSocketCluster(t testing.TB) *fakeCluster { return startCluster(t, true) }

func startCluster(t testing.TB, usesSockets bool) *fakeCluster {
	authority, err := pki.NewAuthority()
	check(t, err)
	issue := func(role ovgatev1.Role, name string) *pki.Credentials {
		files, err := authority.Issue(role, name)
		check(t, err)
		credentials, err := pki.NewCredentials(files)
		check(t, err)
		return credentials
	}
	cluster := &fakeCluster{t: t, usesSockets: usesSockets, issue: issue, control: issue(ovgatev1.Role_ROLE_CONTROL, "control-0"), gateway: issue(ovgatev1.Role_ROLE_GATEWAY, "gateway-0"), legs: make(chan *gatewayLeg, 16)}
	cluster.offer = cluster.startGateway(admission.Config{})
	cluster.broker = cluster.startBroker(nil)
	return cluster
}

func (cluster *fakeCluster) listen() net.Listener {
	if !cluster.usesSockets {
		return listenFake(cluster.t, "tcp")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(cluster.t, err)
	return listener
}

func (cluster *fakeCluster) startGateway(config admission.Config) *ovgatev1.Offer {
	listener := admission.New(config, cluster.gateway.NewServerTLS(frame.ALPN)).Listen(cluster.listen())
	cluster.t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			cluster.legs <- &gatewayLeg{t: cluster.t, Conn: conn.(*tls.Conn)}
		}
	}()
	return &ovgatev1.Offer{Gateway: "gateway-0", Incarnation: testIncarnation, Endpoint: listener.Addr().String(), Ticket: &ovgatev1.Signed{}}
}

// fakeBroker answers every call with refusal, if that is set.
type fakeBroker struct {
	ovgatev1connect.UnimplementedBrokerServiceHandler
	ovgatev1connect.UnimplementedAdminServiceHandler
	address         string
	caPEM           []byte
	token           string
	tickets         *ovgatev1.IssueTicketsResponse
	refusal         atomic.Pointer[connect.Error]
	verdict         atomic.Pointer[ovgatev1.Signed]
	revocation      atomic.Pointer[ovgatev1.Revocation]
	rotations       []*ovgatev1.Signed
	authorityCount  atomic.Int32
	connectionCount atomic.Int32
	ticketCount     atomic.Int32
	mutationCount   atomic.Int32
	lastToken       atomic.Pointer[string]
}

func (cluster *fakeCluster) startBroker(refusal *connect.Error) *fakeBroker {
	broker := &fakeBroker{token: testToken, caPEM: cluster.control.CAPEM(), tickets: &ovgatev1.IssueTicketsResponse{Offers: []*ovgatev1.Offer{cluster.offer}}}
	broker.refusal.Store(refusal)
	mux := http.NewServeMux()
	mux.Handle(ovgatev1connect.NewBrokerServiceHandler(broker))
	mux.Handle(ovgatev1connect.NewAdminServiceHandler(broker))
	server := newServer(cluster.t, cluster.listen(), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		broker.lastToken.Store(new(request.Header.Get("Authorization")))
		if refusal := broker.refusal.Load(); refusal != nil {
			_ = connect.NewErrorWriter().Write(writer, request, refusal)
			return
		}
		mux.ServeHTTP(writer, request)
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			broker.connectionCount.Add(1)
		}
	}
	server.TLS = cluster.control.NewServerTLS("h2", "http/1.1")
	server.EnableHTTP2 = true
	server.StartTLS()
	broker.address = server.Listener.Addr().String()
	return broker
}

func (broker *fakeBroker) IssueTickets(context.Context, *ovgatev1.IssueTicketsRequest) (*ovgatev1.IssueTicketsResponse, error) {
	broker.ticketCount.Add(1)
	return broker.tickets, nil
}

func (broker *fakeBroker) GetVerdict(_ context.Context, request *ovgatev1.GetVerdictRequest) (*ovgatev1.GetVerdictResponse, error) {
	response := &ovgatev1.GetVerdictResponse{Verdict: broker.verdict.Load()}
	if revocation := broker.revocation.Load(); revocation != nil && request.NeedsRevocations {
		response.Revocations = append(response.Revocations, revocation)
	}
	return response, nil
}

func (broker *fakeBroker) GetAuthority(context.Context, *ovgatev1.GetAuthorityRequest) (*ovgatev1.GetAuthorityResponse, error) {
	hash := sha256.Sum256([]byte(broker.token))
	broker.authorityCount.Add(1)
	return &ovgatev1.GetAuthorityResponse{CaPem: broker.caPEM, Rotations: broker.rotations, Proof: admission.ComputeAuthorityProof(hash[:], broker.caPEM)}, nil
}

func (*fakeBroker) GetIdentity(context.Context, *ovgatev1.GetIdentityRequest) (*ovgatev1.GetIdentityResponse, error) {
	return &ovgatev1.GetIdentityResponse{}, nil
}

// CreateTenant breaks the stream for the name "abort", as a broker that dies after its commit would.
func (broker *fakeBroker) CreateTenant(_ context.Context, request *ovgatev1.CreateTenantRequest) (*ovgatev1.CreateTenantResponse, error) {
	broker.mutationCount.Add(1)
	if request.Name == "abort" {
		panic(http.ErrAbortHandler)
	}
	return &ovgatev1.CreateTenantResponse{}, nil
}

// newClient uses the cluster's own broker unless brokers are given.
func (cluster *fakeCluster) newClient(options Options, brokers ...string) *Client {
	if len(brokers) == 0 {
		brokers = []string{cluster.broker.address}
	}
	if options.DialContext == nil && !cluster.usesSockets {
		options.DialContext = dialFake
	}
	client, err := New(Config{Brokers: brokers, CA: string(cluster.control.CAPEM()), Token: testToken}, options)
	check(cluster.t, err)
	cluster.t.Cleanup(func() { client.Close() })
	return client
}

type dialResult struct {
	conn *Conn
	err  error
}

func (cluster *fakeCluster) startDial(ctx context.Context, client *Client) <-chan dialResult {
	results := make(chan dialResult, 1)
	go func() {
		conn, err := client.Dial(ctx, testTarget)
		results <- dialResult{conn, err}
	}()
	return results
}

// acceptTicket returns the first leg that presents a ticket. Hedged legs close without one.
func (cluster *fakeCluster) acceptTicket() *gatewayLeg {
	for {
		leg := receive(cluster.t, cluster.legs)
		cluster.t.Cleanup(leg.reset)
		if received, err := leg.readFrame(); err == nil && received.Type == frame.TypeOpen {
			return leg
		}
	}
}

func (cluster *fakeCluster) finishDial(results <-chan dialResult) (*Conn, *gatewayLeg) {
	leg := cluster.acceptTicket()
	leg.sendMessage(frame.TypeOpened, &ovgatev1.Opened{SessionId: 0xabc, Vm: "vm-1", ClientAddress: "127.0.0.1"})
	result := receive(cluster.t, results)
	check(cluster.t, result.err)
	cluster.t.Cleanup(result.conn.Abort)
	return result.conn, leg
}

func (cluster *fakeCluster) openSession(client *Client) (*Conn, *gatewayLeg) {
	return cluster.finishDial(cluster.startDial(cluster.t.Context(), client))
}

func openSession(t testing.TB) (*Conn, *gatewayLeg) {
	cluster := newFakeCluster(t)
	return cluster.openSession(cluster.newClient(Options{}))
}

func openSocketSession(t testing.TB) (*Conn, *gatewayLeg) {
	cluster := newSocketCluster(t)
	return cluster.openSession(cluster.newClient(Options{}))
}

// gatewayLeg is the gateway's side of a session.
type gatewayLeg struct {
	*tls.Conn
	t testing.TB
}

func (leg *gatewayLeg) readFrame() (frame.Frame, error) {
	header := make([]byte, frame.HeaderSize)
	if _, err := io.ReadFull(leg, header); err != nil {
		return frame.Frame{}, err
	}
	payload := make([]byte, int(header[1])<<16|int(header[2])<<8|int(header[3]))
	_, err := io.ReadFull(leg, payload)
	return frame.Frame{Type: frame.Type(header[0]), Payload: payload}, err
}

func encodeFrame(frameType frame.Type, payload []byte) []byte {
	return append(frame.AppendHeader(nil, frameType, len(payload)), payload...)
}

func (leg *gatewayLeg) send(encoded []byte) {
	leg.t.Helper()
	_, err := leg.Write(encoded)
	check(leg.t, err)
}

func (leg *gatewayLeg) sendMessage(frameType frame.Type, message proto.Message) {
	encoded, err := frame.AppendMessage(nil, frameType, message)
	check(leg.t, err)
	leg.send(encoded)
}

func (leg *gatewayLeg) reset() {
	socket := admission.Unwrap(leg.Conn)
	_ = socket.(tcpOptions).SetLinger(0)
	socket.Close()
}

// openSessionPair joins two sessions. The frames are the same in both directions, so relaying them
// unchanged makes each Conn the other's guest, with credit from end to end.
func openSessionPair(t testing.TB) (*Conn, *Conn) {
	cluster := newSocketCluster(t)
	client := cluster.newClient(Options{})
	first, firstLeg := cluster.openSession(client)
	second, secondLeg := cluster.openSession(client)
	relay := func(source, destination *gatewayLeg) {
		defer source.CloseWrite() //nolint:errcheck // The test may have reset the leg.
		buffer := make([]byte, 32<<10)
		for {
			count, err := source.Read(buffer)
			_, _ = destination.Write(buffer[:count]) // A closed destination discards its input.
			if err != nil {
				return
			}
		}
	}
	go relay(firstLeg, secondLeg)
	go relay(secondLeg, firstLeg)
	return first, second
}
