package loop

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/gateway/locator"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

var (
	fuzzIngress = netip.MustParseAddr("198.19.240.1")
	fuzzGuest   = netip.MustParseAddrPort("10.0.0.5:7")
	fuzzHeader  = tunnel.Header{VNI: 5, VM: model.VMID{1}, Epoch: 1, Incarnation: 9}
)

// fuzzPeer is the gateway of a loop, and records what reaches the guest.
type fuzzPeer struct {
	Gateway
	written []byte
	// firstSequence is the sequence number of written[0].
	firstSequence uint32
	synOptions    []byte
	endCount      int
	isFenced      bool
}

func (*fuzzPeer) AcquireRoute(_ locator.UserSet, location model.Location) model.Location {
	return location
}
func (*fuzzPeer) ReleaseRoute(locator.UserSet, model.VMID)         {}
func (*fuzzPeer) ReportTimeout(model.VMID)                         {}
func (*fuzzPeer) ProbeEndpoint(netip.AddrPort, model.VMID)         {}
func (*fuzzPeer) HandleControlMessage(int, netip.AddrPort, []byte) {}
func (*fuzzPeer) IsChainEndpoint(model.VMID, netip.AddrPort) bool  { return false }
func (*fuzzPeer) IsHostEndpoint(netip.AddrPort) bool               { return true }
func (*fuzzPeer) IsUnknownToHost(model.VMID) bool                  { return false }
func (*fuzzPeer) MayBecomeSuspected() bool                         { return false }
func (*fuzzPeer) MayBeSuspected() bool                             { return false }
func (*fuzzPeer) IsHostHeard(string) bool                          { return true }
func (peer *fuzzPeer) IsFenced(time.Duration) bool                 { return peer.isFenced }
func (*fuzzPeer) GetWitnesses() ([]byte, uint32)                   { return nil, 0 }
func (peer *fuzzPeer) EndSession(*ovgatev1.Session, string)        { peer.endCount++ }

// fuzzLoop is a Loop that the test's goroutine drives. Its VM's host is the loop's own socket.
type fuzzLoop struct {
	*Loop
	peer                 *fuzzPeer
	serverTLS, clientTLS *tls.Config
	// attachKey is that of the next session.
	attachKey *[ed25519.PublicKeySize]byte
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newFuzzLoop(t testing.TB) fuzzLoop {
	authority, err := pki.NewAuthority()
	requireSuccess(t, err)
	files, err := authority.Issue(ovgatev1.Role_ROLE_GATEWAY, "gateway")
	requireSuccess(t, err)
	credentials, err := pki.NewCredentials(files)
	requireSuccess(t, err)
	socket, err := tunnel.Listen(netip.MustParseAddrPort("127.0.0.1:0"), tunnel.SocketOptions{ExternalPoll: true})
	requireSuccess(t, err)
	t.Cleanup(func() { socket.Close() })
	peer := &fuzzPeer{}
	loop, err := New(Config{
		Gateway: peer, LoopCount: 1, Incarnation: fuzzHeader.Incarnation, IngressAddress: fuzzIngress, Socket: socket, MTU: 1500,
		Limits: &session.Limits{ClientTimeout: time.Hour, ReattachTimeout: time.Hour}, Attachments: NewAttachments(), Counts: &Counts{}, Metrics: NewMetrics(prometheus.NewRegistry()),
	})
	requireSuccess(t, err)
	t.Cleanup(loop.closeDescriptors)
	loop.now = time.Second
	clientTLS := credentials.NewClientTLS(ovgatev1.Role_ROLE_GATEWAY)
	clientTLS.CurvePreferences = []tls.CurveID{tls.X25519}
	return fuzzLoop{loop, peer, credentials.NewServerTLS(), clientTLS, nil}
}

func (loop fuzzLoop) newRequest() Request {
	location := model.Location{VM: fuzzHeader.VM, Epoch: 1, State: model.StateRunning, Host: model.Host{Endpoint: loop.config.Socket.Endpoint()}}
	return Request{Port: fuzzGuest.Port(), Targets: []Target{{VNI: fuzzHeader.VNI, Address: fuzzGuest.Addr(), Location: location}}}
}

// tlsClient is the client's socket. After the handshake, its Write collects the ciphertext.
type tlsClient struct {
	net.Conn
	tls          *tls.Conn
	isCollecting bool
	ciphertext   []byte
}

func (client *tlsClient) Write(data []byte) (int, error) {
	if !client.isCollecting {
		return client.Conn.Write(data)
	}
	client.ciphertext = append(client.ciphertext, data...)
	return len(data), nil
}

func (client *tlsClient) encryptRecord(t testing.TB, plaintext []byte) []byte {
	client.ciphertext = nil
	_, err := client.tls.Write(plaintext)
	requireSuccess(t, err)
	return client.ciphertext
}

func createSocketPair(t testing.TB) (ends [2]net.Conn) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	requireSuccess(t, err)
	for index, descriptor := range descriptors {
		file := os.NewFile(uintptr(descriptor), "socket")
		ends[index], err = net.FileConn(file)
		requireSuccess(t, errors.Join(err, file.Close()))
	}
	return ends
}

// startSession returns a connecting TLS session.
func (loop fuzzLoop) startSession(t testing.TB) (*relay, *tlsClient) {
	ends := createSocketPair(t)
	transport, client := clientleg.NewTransport(ends[0]), &tlsClient{Conn: ends[1]}
	server := tls.Server(transport, transport.ConfigureHandshake(loop.serverTLS))
	client.tls = tls.Client(client, loop.clientTLS)
	clientResult := make(chan error)
	go func() { clientResult <- client.tls.Handshake() }()
	requireSuccess(t, errors.Join(server.Handshake(), <-clientResult))
	client.isCollecting = true

	*loop.peer = fuzzPeer{}
	s := &relay{loop: loop.Loop, request: loop.newRequest()}
	s.request.AttachKey = loop.attachKey
	conn, err := clientleg.TakeOver(server, transport)
	requireSuccess(t, err)
	s.client, err = loop.clientGroup.NewTLS(conn, s, loop.attachKey != nil)
	requireSuccess(t, err)
	s.start()
	leg := s.guest
	t.Cleanup(func() {
		loop.endSessions()
		leg.release()
		client.Close()
		if loop.peer.endCount != 1 || len(loop.sessions)+len(loop.routes) != 0 {
			t.Errorf("the session ended %d times, and left %d sessions and %d routes", loop.peer.endCount, len(loop.sessions), len(loop.routes))
		}
		loop.now += time.Minute
		loop.timers.Advance(loop.now)
		loop.finishIteration(0)
	})
	return s, client
}

// listDataBytes returns the payload of the Data frames in input, without the frame decoder.
func listDataBytes(input []byte) (data []byte) {
	for len(input) >= frame.HeaderSize {
		end := min(len(input), frame.HeaderSize+int(binary.BigEndian.Uint32(input)&0xFFFFFF))
		if frame.Type(input[0]) == frame.TypeData {
			data = append(data, input[frame.HeaderSize:end]...)
		}
		input = input[end:]
	}
	return data
}

// FuzzClientFrames sends plaintext inside TLS and then raw bytes. The guest may get only a prefix
// of the Data frames, within the credit, and all of them if the session stays open.
func FuzzClientFrames(f *testing.F) {
	data := append(frame.AppendHeader(nil, frame.TypeData, 5), "hello"...)
	valid := slices.Concat(data, frame.AppendCredit(nil, 100), frame.AppendHeader(nil, frame.TypeHeartbeat, 0), data, frame.AppendHeader(nil, frame.TypeFin, 0))
	f.Add(valid, []byte{}, uint8(7), true, false)
	f.Add(slices.Concat(valid, data), []byte("\x15\x03\x03\x00\x02\x01\x00"), uint8(200), true, false)
	f.Add(data, []byte{}, uint8(0), false, false)
	f.Add(slices.Concat(data, frame.AppendOffset(nil, frame.TypeAck, 0), frame.AppendOffset(nil, frame.TypeFin, 5), frame.AppendHeader(nil, frame.TypeClose, 0)), []byte("x"), uint8(3), true, true)
	loop := newFuzzLoop(f)
	f.Fuzz(func(t *testing.T, plaintext, raw []byte, partSize uint8, isOpen, canReattach bool) {
		if loop.attachKey = nil; canReattach {
			loop.attachKey = new([ed25519.PublicKeySize]byte)
		}
		s, client := loop.startSession(t)
		if isOpen {
			loop.answerPackets()
		}
		var ciphertext []byte
		for record := range slices.Chunk(plaintext, 3*int(partSize)+2) {
			ciphertext = append(ciphertext, client.encryptRecord(t, record)...)
		}
		for part := range slices.Chunk(append(ciphertext, raw...), int(partSize)+1) {
			if s.client.Descriptor() >= 0 {
				_, err := client.Conn.Write(part)
				requireSuccess(t, err)
				s.client.HandleEvents(unix.EPOLLIN)
				loop.flushTunnel()
			}
		}
		loop.answerPackets()
		written, expected := loop.peer.written, listDataBytes(plaintext)
		if !bytes.HasPrefix(expected, written) || len(written) > frame.InitialCredit || !isOpen && len(written) > 0 || s.machine.State() == session.Open && len(written) != len(expected) {
			t.Errorf("the guest got %q in state %d, and the Data frames hold %q", written, s.machine.State(), expected)
		}
	})
}

// FuzzTunnelInput checks that TCP sees a datagram only if its whole identity is the connection's.
func FuzzTunnelInput(f *testing.F) {
	loop := newFuzzLoop(f)
	// Every process of the fuzzer must use the same port.
	const port = 40000
	loop.ports.ports = []uint16{port}
	loop.startSession(f)
	loop.answerPackets()
	segment := packet.EmptySegment{
		Source: fuzzGuest.Addr().As4(), SourcePort: fuzzGuest.Port(), Destination: fuzzIngress.As4(), DestinationPort: port, Flags: header.TCPFlagAck,
	}.Encode()
	valid := make([]byte, tunnel.HeaderSize)
	fuzzHeader.Encode(valid)
	valid = append(valid, segment[:]...)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, datagram []byte) {
		loop.counters.packetsFromGuests = 0
		loop.handleDatagram(loop.config.Socket.Endpoint(), datagram)
		if loop.counters.packetsFromGuests == 0 {
			if bytes.Equal(datagram, valid) {
				t.Fatal("the valid datagram was dropped")
			}
			return
		}
		inner := header.IPv4(datagram[8+4*int(datagram[0]):])
		if inner.TransportProtocol() != header.TCPProtocolNumber {
			return
		}
		if !bytes.Equal(datagram[4:7], valid[4:7]) || !bytes.Contains(datagram, fuzzHeader.VM[:]) || !bytes.Contains(datagram, valid[36:44]) ||
			!bytes.Equal(inner[12:20], segment[12:20]) || header.TCP(inner.Payload()).SourcePort() != fuzzGuest.Port() || inner.More() || inner.FragmentOffset() != 0 {
			t.Errorf("TCP got the datagram %x", datagram)
		}
	})
}
