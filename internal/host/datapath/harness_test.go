package datapath

import (
	"bytes"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/host/statefile"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

var (
	loopback       = netip.MustParseAddrPort("127.0.0.1:0")
	ingressAddress = netip.MustParseAddr("198.19.240.1")
	testVM         = VM{ID: model.VMID{1}, VNI: 7, Address: netip.MustParseAddr("10.0.0.2")}
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func receiveValue[Value any](t testing.TB, channel <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(30 * time.Second):
		t.Fatalf("timeout while waiting for a %T", value)
	}
	return value
}

type testGateway struct {
	gateway       *mesh.Peer
	gatewaySocket *tunnel.Socket
	verdict       *ovgatev1.Signed
}

// testPath is a Plane with testVM and one gateway. The test is its receiving goroutine.
type testPath struct {
	plane    *Plane
	attached *Attachment
	inbound  *inboundBatch
	testGateway
	// header is that of the data packets in both directions.
	header tunnel.Header
}

func listenOnLoopback(t testing.TB, interceptor tunnel.Interceptor) *tunnel.Socket {
	socket, err := tunnel.Listen(loopback, tunnel.SocketOptions{Interceptor: interceptor})
	requireSuccess(t, err)
	t.Cleanup(func() { socket.Close() })
	return socket
}

// newTestMesh returns the mesh of a host that knows one gateway, whose socket nothing reads.
func newTestMesh(t testing.TB, socket *tunnel.Socket) (*mesh.Mesh, testGateway) {
	authority, err := pki.NewAuthority()
	requireSuccess(t, err)
	newNode := func(role ovgatev1.Role) (*pki.Credentials, *mesh.Identity) {
		files, err := authority.Issue(role, "node")
		requireSuccess(t, err)
		credentials, credentialsErr := pki.NewCredentials(files)
		identity, identityErr := mesh.NewIdentity()
		requireSuccess(t, errors.Join(credentialsErr, identityErr))
		return credentials, identity
	}
	credentials, identity := newNode(ovgatev1.Role_ROLE_HOST)
	signed, err := credentials.Sign(identity.NewRegistration(credentials.Identity, socket.Endpoint()))
	requireSuccess(t, err)
	peers, err := mesh.New(mesh.Config{Identity: identity, Credentials: credentials, Registration: signed, Socket: socket})
	requireSuccess(t, err)

	signer, gatewayIdentity := newNode(ovgatev1.Role_ROLE_CONTROL)
	gatewaySocket := listenOnLoopback(t, nil)
	endpoint := gatewaySocket.Endpoint()
	registration := gatewayIdentity.NewRegistration(pki.Identity{Role: ovgatev1.Role_ROLE_GATEWAY, Name: "gateway"}, endpoint)
	registration.IngressAddress, registration.DataPorts = ingressAddress.String(), []uint32{uint32(endpoint.Port())}
	signed, err = signer.Sign(registration)
	requireSuccess(t, err)
	gateway, err := peers.AddRegistration(signed)
	requireSuccess(t, err)
	verdict, err := signer.Sign(&ovgatev1.Verdict{Incarnation: registration.Incarnation, Gateway: "gateway", IngressAddress: registration.IngressAddress})
	requireSuccess(t, err)
	return peers, testGateway{gateway, gatewaySocket, verdict}
}

func newTestPath(t testing.TB, port Port, interceptor tunnel.Interceptor) testPath {
	socket := listenOnLoopback(t, interceptor)
	peers, gateway := newTestMesh(t, socket)
	table := placement.NewTable(model.Host{Name: "node", Endpoint: socket.Endpoint()}, nil)
	plane := New(Config{
		Socket: socket, Mesh: peers, InnerMTU: 1500 - tunnel.Overhead, State: statefile.New(t.TempDir()),
		Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry(), GetTime: time.Now,
		UpdateTable: func(apply func(*placement.Table, time.Time)) { apply(table, time.Now()) },
	})
	attached, err := plane.Connect(testVM, port, GuestState{}, func(now time.Time) error { return table.Attach(now, testVM.ID, 1) })
	requireSuccess(t, err)
	t.Cleanup(attached.Disconnect)
	plane.UpdateEpochs(table)
	return testPath{plane, attached, plane.newInboundBatch(), gateway, tunnel.Header{VM: testVM.ID, VNI: testVM.VNI, Epoch: 1, Incarnation: gateway.gateway.Incarnation}}
}

// newRecordedPath has a guest that ignores what it receives.
func newRecordedPath(t testing.TB) (testPath, *sendRecorder) {
	recorder := &sendRecorder{packets: make(chan tunnelPacket, 1024), probes: make(chan tunnel.Probe, 1024)}
	path := newTestPath(t, NewMemoryPort(func([][]byte) {}), recorder)
	time.Sleep(time.Nanosecond) // The plane's uptime must be positive, also in a synctest bubble.
	return path, recorder
}

func (path testPath) encodeDatagram(data []byte) []byte {
	datagram := make([]byte, tunnel.HeaderSize)
	path.header.Encode(datagram)
	return append(datagram, data...)
}

// receiveDatagram runs a batch with one datagram from the gateway.
func (path testPath) receiveDatagram(datagram []byte) {
	path.inbound.handleDatagram(path.gateway.DataEndpoints[0], datagram)
	path.inbound.endBatch()
}

type tunnelPacket struct {
	header tunnel.Header
	data   []byte
}

// sendRecorder takes the place of the network.
type sendRecorder struct {
	packets chan tunnelPacket
	probes  chan tunnel.Probe
}

func (recorder *sendRecorder) Intercept(_ netip.AddrPort, message []byte, segmentSize int, _ tunnel.SendFunc) bool {
	for datagram := range slices.Chunk(bytes.Clone(message), segmentSize) {
		if probe, isProbe := tunnel.ParseProbe(datagram); isProbe {
			recorder.probes <- probe
			continue
		}
		var sent tunnelPacket
		sent.data, _ = tunnel.Parse(datagram, &sent.header)
		recorder.packets <- sent
	}
	return true
}

func newSegment(source, destination netip.Addr, sequence uint32) []byte {
	segment := packet.EmptySegment{Source: source.As4(), Destination: destination.As4(), SourcePort: 22, DestinationPort: 22, Sequence: sequence, Flags: header.TCPFlagAck}
	data := segment.Encode()
	return data[:]
}
