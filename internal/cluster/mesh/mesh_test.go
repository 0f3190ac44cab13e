package mesh

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// testNetwork intercepts every datagram, so that tests deliver them one by one.
type testNetwork struct {
	t         testing.TB
	authority *pki.Authority
	nodes     map[netip.AddrPort]*testNode
	queue     []testDatagram
}

type testDatagram struct {
	source, destination netip.AddrPort
	payload             []byte
}

type testNode struct {
	*Mesh
	network       *testNetwork
	registration  *ovgatev1.Registration
	signed        *ovgatev1.Signed
	messageCount  int
	verdictCount  int
	conflictCount int
	drops         []string
}

func newTestNetwork(t testing.TB) *testNetwork {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	return &testNetwork{t: t, authority: authority, nodes: map[netip.AddrPort]*testNode{}}
}

func (node *testNode) Intercept(destination netip.AddrPort, message []byte, _ int, _ tunnel.SendFunc) bool {
	node.network.queue = append(node.network.queue, testDatagram{node.socket.Endpoint(), destination, bytes.Clone(message[tunnel.ControlHeaderSize:])})
	return true
}

func (network *testNetwork) issue(role ovgatev1.Role, name string) *pki.Credentials {
	files, issueErr := network.authority.Issue(role, name)
	credentials, err := pki.NewCredentials(files)
	if err = errors.Join(issueErr, err); err != nil {
		network.t.Fatal(err)
	}
	return credentials
}

func (network *testNetwork) start(role ovgatev1.Role, name, endpoint string) *testNode {
	node := &testNode{network: network}
	socket, listenErr := tunnel.Listen(netip.MustParseAddrPort(endpoint), tunnel.SocketOptions{Interceptor: node})
	identity, identityErr := NewIdentity()
	if err := errors.Join(listenErr, identityErr); err != nil {
		network.t.Fatal(err)
	}
	network.t.Cleanup(func() { socket.Close() })
	credentials := network.issue(role, name)
	signer := credentials
	node.registration = identity.NewRegistration(credentials.Identity, socket.Endpoint())
	if role == ovgatev1.Role_ROLE_GATEWAY {
		signer = network.issue(ovgatev1.Role_ROLE_CONTROL, "control")
		node.registration.IngressAddress, node.registration.DataPorts = "198.19.240.1", []uint32{1}
	}
	node.signed, _ = signer.Sign(node.registration)
	node.Mesh, _ = New(Config{Identity: identity, Credentials: credentials, Registration: node.signed, Socket: socket, Callbacks: Callbacks{
		Message:         func(*Peer, *ovgatev1.MeshMessage) { node.messageCount++ },
		Verdict:         func(*ovgatev1.Verdict, *ovgatev1.Signed) { node.verdictCount++ },
		AddressConflict: func(*Peer) { node.conflictCount++ },
		Dropped:         func(reason string) { node.drops = append(node.drops, reason) },
	}})
	network.nodes[socket.Endpoint()] = node
	return node
}

func (network *testNetwork) deliverAll() {
	for count := 0; len(network.queue) > 0; count++ {
		if count > 100 {
			network.t.Fatal("the exchange does not end")
		}
		datagram := network.queue[0]
		network.queue = network.queue[1:]
		network.nodes[datagram.destination].Handle(datagram.source, datagram.payload)
	}
}

func (node *testNode) sendProbe(to *testNode) {
	node.SendTo(to.socket.Endpoint(), &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_LocationProbe{LocationProbe: &ovgatev1.LocationProbe{}}})
}

func startPair(t testing.TB) (network *testNetwork, gateway, host *testNode) {
	network = newTestNetwork(t)
	gateway, host = network.start(ovgatev1.Role_ROLE_GATEWAY, "g", "127.0.0.1:0"), network.start(ovgatev1.Role_ROLE_HOST, "h", "127.0.0.1:0")
	gateway.sendProbe(host)
	network.deliverAll()
	return network, gateway, host
}

func TestRepeatedMessageReachesARestartedPeer(t *testing.T) {
	network, gateway, host := startPair(t)
	host.socket.Close()
	restarted := network.start(ovgatev1.Role_ROLE_HOST, "h", host.socket.Endpoint().String())
	for range 2 {
		gateway.sendProbe(restarted)
		network.deliverAll()
	}
	if peer := gateway.GetHost("h"); restarted.messageCount != 1 || peer.Incarnation != restarted.identity.Incarnation || !gateway.IsHeard(peer) {
		t.Errorf("%d messages arrived, and the gateway knows incarnation %s", restarted.messageCount, peer.Incarnation)
	}
	if peer, err := gateway.AddRegistration(host.signed); peer != nil || err != nil {
		t.Errorf("a stale registration replaced a heard host: %v", err)
	}
}

func TestReplayOfAPredecessorKeepsThePeer(t *testing.T) {
	network, gateway, host := startPair(t)
	host.sendProbe(gateway)
	oldMessage := network.queue[0]
	network.deliverAll()
	host.socket.Close()
	restarted := network.start(ovgatev1.Role_ROLE_HOST, "h", host.socket.Endpoint().String())
	restarted.sendProbe(gateway)
	network.deliverAll()
	restarted.sendProbe(gateway)
	newMessage := network.queue[0]
	network.deliverAll()

	for _, payload := range [][]byte{host.getHelloPayload(t), oldMessage.payload, restarted.getHelloPayload(t), newMessage.payload} {
		gateway.Handle(oldMessage.source, payload)
		if peer := gateway.GetHost("h"); peer.Incarnation != restarted.identity.Incarnation || !gateway.IsHeard(peer) {
			t.Errorf("after a replay the host has incarnation %s, expected %s, which is heard", peer.Incarnation, restarted.identity.Incarnation)
		}
		network.deliverAll()
	}
	if gateway.messageCount != 2 {
		t.Errorf("%d messages were delivered, expected 2", gateway.messageCount)
	}
}

func TestSuccessorsThatKnowOnlyPredecessorsMeet(t *testing.T) {
	network := newTestNetwork(t)
	control, host := network.start(ovgatev1.Role_ROLE_CONTROL, "c", "127.0.0.1:0"), network.start(ovgatev1.Role_ROLE_HOST, "h", "127.0.0.1:0")
	_, controlErr := control.AddRegistration(network.start(ovgatev1.Role_ROLE_HOST, "h", "127.0.0.1:0").signed)
	_, hostErr := host.AddRegistration(network.start(ovgatev1.Role_ROLE_CONTROL, "c", "127.0.0.1:0").signed)
	if err := errors.Join(controlErr, hostErr); err != nil {
		t.Fatal(err)
	}
	control.Introduce(host.socket.Endpoint())
	network.deliverAll()
	control.sendProbe(host)
	host.sendProbe(control)
	if network.deliverAll(); control.messageCount != 1 || host.messageCount != 1 {
		t.Errorf("%d and %d messages were delivered, expected 1 each", control.messageCount, host.messageCount)
	}
}

func TestHeardGatewayKeepsItsIngressAddress(t *testing.T) {
	network, holder, host := startPair(t)
	duplicate := network.start(ovgatev1.Role_ROLE_GATEWAY, "duplicate", "127.0.0.1:0")
	for range 2 {
		duplicate.sendProbe(host)
		network.deliverAll()
	}
	address := netip.MustParseAddr(holder.registration.IngressAddress)
	if owner := host.GetGatewayByIngress(address); owner.Name != "g" || host.messageCount != 0 {
		t.Errorf("gateway %q has the address and %d messages were delivered, expected g and 0", owner.Name, host.messageCount)
	}
	if duplicate.conflictCount == 0 || holder.conflictCount != 0 {
		t.Errorf("the duplicate learned of %d conflicts and the holder of %d, expected only the duplicate to learn", duplicate.conflictCount, holder.conflictCount)
	}

	if err := holder.IssueVerdict(holder.registration, true); err != nil {
		t.Fatal(err)
	}
	duplicate.sendProbe(host)
	network.deliverAll()
	if owner := host.GetGatewayByIngress(address); owner == nil || owner.Name != "duplicate" || host.messageCount != 1 {
		t.Errorf("after the holder's verdict the owner is %v and %d messages were delivered, expected the duplicate and 1", owner, host.messageCount)
	}
}

func TestForgedMessagesAreDropped(t *testing.T) {
	network, gateway, host := startPair(t)
	gateway.sendProbe(host)
	gateway.sendProbe(host)
	first, second := network.queue[0], network.queue[1]
	altered := bytes.Clone(first.payload)
	altered[envelopeSize]++
	host.Handle(first.source, altered)
	host.Handle(host.socket.Endpoint(), first.payload)
	for _, datagram := range []testDatagram{second, first, first, second} {
		host.Handle(datagram.source, datagram.payload)
	}
	foreign := newTestNetwork(t).start(ovgatev1.Role_ROLE_GATEWAY, "g", "127.0.0.1:0")
	host.Handle(foreign.socket.Endpoint(), foreign.getHelloPayload(t))
	expected := []string{"control_bad_mac", "control_wrong_source", "control_replayed", "control_replayed", "control_hello_refused"}
	if host.messageCount != 2 || !slices.Equal(host.drops, expected) {
		t.Errorf("%d messages and drops %v, expected 2 and %v", host.messageCount, host.drops, expected)
	}
}

func TestVerdictIsFinalAndReachesItsSubject(t *testing.T) {
	network, gateway, host := startPair(t)
	verdict, _ := network.issue(ovgatev1.Role_ROLE_CONTROL, "control").Sign(&ovgatev1.Verdict{Incarnation: gateway.registration.Incarnation})
	if err := errors.Join(host.AddVerdict(verdict), host.AddVerdict(verdict)); err != nil {
		t.Fatal(err)
	}
	peer, _ := host.AddRegistration(gateway.signed)
	gateway.sendProbe(host)
	network.deliverAll()
	if peer != nil || host.messageCount != 0 || host.verdictCount != 1 || gateway.verdictCount != 1 {
		t.Errorf("peer %v, %d messages, %d verdicts at the host and %d at the gateway", peer, host.messageCount, host.verdictCount, gateway.verdictCount)
	}
}

func (node *testNode) getHelloPayload(t testing.TB) []byte {
	datagram, err := node.encodeHello(false)
	if err != nil {
		t.Fatal(err)
	}
	return datagram[tunnel.ControlHeaderSize:]
}

func FuzzHandle(f *testing.F) {
	network, gateway, host := startPair(f)
	gateway.sendProbe(host)
	f.Add(network.queue[0].payload)
	f.Add(gateway.getHelloPayload(f))
	f.Fuzz(func(t *testing.T, payload []byte) {
		network.queue, host.drops = nil, nil
		host.Handle(gateway.socket.Endpoint(), payload)
		if peers := host.ListPeers(ovgatev1.Role_ROLE_GATEWAY, ovgatev1.Role_ROLE_HOST); host.messageCount > 1 || host.verdictCount > 0 || len(peers) != 1 {
			t.Errorf("payload %x changed the host's state", payload)
		}
	})
}

// FuzzAuthenticatedBody seals each input, since FuzzHandle cannot produce a valid MAC.
func FuzzAuthenticatedBody(f *testing.F) {
	network, gateway, host := startPair(f)
	sender, err := gateway.GetPeerByEndpoint(host.socket.Endpoint()).getChannel()
	if err != nil {
		f.Fatal(err)
	}
	foreign := newTestNetwork(f).issue(ovgatev1.Role_ROLE_CONTROL, "control")
	verdict, _ := foreign.Sign(&ovgatev1.Verdict{Incarnation: gateway.registration.Incarnation})
	for _, message := range []*ovgatev1.MeshMessage{
		new(Mesh).newHeartbeat(true), newVerdictMessage(verdict),
		{Body: &ovgatev1.MeshMessage_SilenceQuery{SilenceQuery: &ovgatev1.SilenceQuery{Incarnation: 1, AskedAtNs: 2}}},
		{Body: &ovgatev1.MeshMessage_SilenceConfirmation{SilenceConfirmation: &ovgatev1.SilenceConfirmation{Incarnation: 1, AskedAtNs: 2}}},
	} {
		body, _ := proto.Marshal(message)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		network.queue, host.drops = nil, nil
		host.Handle(gateway.socket.Endpoint(), sender.appendSealed(nil, gateway.identity.Incarnation, body)[tunnel.ControlHeaderSize:])
		if host.verdictCount > 0 || len(network.queue) > 1 || slices.Contains(host.drops, "control_bad_mac") {
			t.Errorf("body %x caused %d verdicts, %d answers and the drops %v", body, host.verdictCount, len(network.queue), host.drops)
		}
	})
}

func TestRefusedNodeIsIntroducedOnlyOnce(t *testing.T) {
	network, gateway, host := startPair(t)
	gateway.Revoke(&ovgatev1.Revocation{Name: "h", IssuedBeforeUnix: time.Now().Add(time.Minute).Unix()})
	host.sendProbe(gateway)
	network.deliverAll()
	if expected := []string{"control_unknown_sender", "control_hello_refused", "control_unknown_sender"}; !slices.Equal(gateway.drops, expected) {
		t.Errorf("the drops are %v, expected %v", gateway.drops, expected)
	}
}
