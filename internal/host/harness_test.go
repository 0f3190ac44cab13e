package host

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/host/datapath"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

const (
	testTimeout = 30 * time.Second
	guestPort   = 22
)

var (
	loopback       = netip.MustParseAddrPort("127.0.0.1:0")
	ingressAddress = netip.MustParseAddr("198.19.240.1")
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func receiveValue[Value any](t testing.TB, channel <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		t.Fatalf("timeout while waiting for a %T", value)
	}
	return value
}

// testCluster has credentials but no control plane: its agents never reach one.
type testCluster struct {
	t         testing.TB
	authority *pki.Authority
	// bufferTime is the clock of the agents' packet buffers, in nanoseconds. Only a test advances it.
	bufferTime atomic.Int64
	// adoptsSessions is the capability of the gateways that start from now on.
	adoptsSessions bool
}

func newTestCluster(t testing.TB) *testCluster {
	authority, err := pki.NewAuthority()
	requireSuccess(t, err)
	return &testCluster{t: t, authority: authority}
}

func (cluster *testCluster) newCredentials(role ovgatev1.Role, name string) *pki.Credentials {
	files, err := cluster.authority.Issue(role, name)
	requireSuccess(cluster.t, err)
	credentials, err := pki.NewCredentials(files)
	requireSuccess(cluster.t, err)
	return credentials
}

func (cluster *testCluster) newConfig(name string) Config {
	config := DefaultConfig()
	config.Credentials, config.DataDirectory = cluster.t.TempDir(), cluster.t.TempDir()
	config.Controls, config.TunnelListen = []string{"control.invalid:7445"}, loopback.String()
	files, err := cluster.authority.Issue(ovgatev1.Role_ROLE_HOST, name)
	requireSuccess(cluster.t, err)
	requireSuccess(cluster.t, files.Save(config.Credentials))
	return config
}

// startAgent stores the bound endpoint in config, so that a second call restarts the same host.
func (cluster *testCluster) startAgent(config *Config) *Agent {
	getBufferTime := func() time.Time { return time.Unix(0, cluster.bufferTime.Load()) }
	agent, err := Start(context.Background(), *config, Options{Logger: slog.New(slog.DiscardHandler), DialContext: refuseDial, getBufferTime: getBufferTime})
	requireSuccess(cluster.t, err)
	cluster.t.Cleanup(func() { requireSuccess(cluster.t, agent.Close()) })
	config.TunnelListen = agent.Host().Endpoint.String()
	return agent
}

func refuseDial(context.Context, string, string) (net.Conn, error) {
	return nil, errors.New("the test has no control plane")
}

func (cluster *testCluster) startHost(name string) *Agent {
	config := cluster.newConfig(name)
	return cluster.startAgent(&config)
}

// getMetric returns a counter or gauge without labels, or the one whose only label has labelValue.
func getMetric(t testing.TB, agent *Agent, name, labelValue string) float64 {
	families, err := agent.registry.Gather()
	requireSuccess(t, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "ovgate_host_"+name && (len(metric.Label) == 0 || metric.Label[0].GetValue() == labelValue) {
				return metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
	}
	return 0
}

func waitForDrop(t testing.TB, agent *Agent, reason string) {
	t.Helper()
	waitUntil(t, "a packet is dropped as "+reason, func() bool { return getMetric(t, agent, "dropped_packets_total", reason) > 0 })
}

type tunnelPacket struct {
	header tunnel.Header
	data   []byte
}

// testGateway speaks a gateway's side of the tunnel and of the location protocol.
type testGateway struct {
	t           testing.TB
	incarnation model.IncarnationID
	signed      *ovgatev1.Signed
	verdict     *ovgatev1.Signed
	mesh        *mesh.Mesh
	data        *tunnel.Socket
	packets     chan tunnelPacket
	unknownVMs  chan model.VMID
	// These three lose the messages that find them full.
	claimResults    chan *ovgatev1.ClaimResults
	holderQueries   chan *ovgatev1.HolderQuery
	connectionParts chan *ovgatev1.DomainConnections
	// ignoredCause makes the gateway drop the updates with that cause.
	ignoredCause atomic.Int32

	mutex     sync.Mutex
	locations map[model.VMID]model.Location
}

func (cluster *testCluster) startGateway(name string, address netip.Addr) *testGateway {
	t := cluster.t
	identity, err := mesh.NewIdentity()
	requireSuccess(t, err)
	gateway := &testGateway{
		t: t, incarnation: identity.Incarnation, locations: map[model.VMID]model.Location{},
		packets: make(chan tunnelPacket, 8192), unknownVMs: make(chan model.VMID, 1024),
		claimResults: make(chan *ovgatev1.ClaimResults, 64), holderQueries: make(chan *ovgatev1.HolderQuery, 64),
		connectionParts: make(chan *ovgatev1.DomainConnections, 64),
	}
	control, err := tunnel.Listen(loopback, tunnel.SocketOptions{})
	requireSuccess(t, err)
	gateway.data, err = tunnel.Listen(loopback, tunnel.SocketOptions{})
	requireSuccess(t, err)
	credentials, signer := cluster.newCredentials(ovgatev1.Role_ROLE_GATEWAY, name), cluster.newCredentials(ovgatev1.Role_ROLE_CONTROL, "control")
	registration := identity.NewRegistration(credentials.Identity, control.Endpoint())
	registration.IngressAddress, registration.DataPorts = address.String(), []uint32{uint32(gateway.data.Endpoint().Port())}
	registration.AdoptsSessions = cluster.adoptsSessions
	gateway.signed, err = signer.Sign(registration)
	requireSuccess(t, err)
	gateway.verdict, err = signer.Sign(&ovgatev1.Verdict{Incarnation: registration.Incarnation, Gateway: name, IngressAddress: address.String()})
	requireSuccess(t, err)
	gateway.mesh, err = mesh.New(mesh.Config{
		Identity: identity, Credentials: credentials, Registration: gateway.signed, Socket: control,
		Callbacks: mesh.Callbacks{Message: gateway.handleMessage},
	})
	requireSuccess(t, err)
	var goroutines sync.WaitGroup
	goroutines.Go(gateway.mesh.Serve)
	goroutines.Go(func() { gateway.data.NewReceiver(8).Run(gateway.handleDatagram, nil) })
	t.Cleanup(func() {
		control.Close()
		gateway.data.Close()
		goroutines.Wait()
	})
	return gateway
}

func (gateway *testGateway) handleDatagram(_ netip.AddrPort, datagram []byte) {
	if _, isProbe := tunnel.ParseProbe(datagram); isProbe {
		return
	}
	var received tunnelPacket
	payload, err := tunnel.Parse(datagram, &received.header)
	if err != nil || len(payload) > 1500-tunnel.Overhead {
		gateway.t.Errorf("datagram with %d payload bytes: %v", len(payload), err)
	}
	received.data = bytes.Clone(payload)
	select {
	case gateway.packets <- received:
	default:
	}
}

func (gateway *testGateway) handleMessage(sender *mesh.Peer, message *ovgatev1.MeshMessage) {
	if unknown := message.GetUnknownVm(); unknown != nil {
		select {
		case gateway.unknownVMs <- model.VMID(unknown.VmId):
		default:
		}
	}
	if probe := message.GetLocationProbe(); probe != nil {
		if known := gateway.getLocation(model.VMID(probe.VmId)); known.State != 0 {
			ack := &ovgatev1.LocationAck{Location: wire.EncodeLocation(known)}
			gateway.mesh.Send(sender, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_LocationAck{LocationAck: ack}})
		}
	}
	offerMessage(gateway.claimResults, message.GetClaimResults())
	offerMessage(gateway.holderQueries, message.GetHolderQuery())
	offerMessage(gateway.connectionParts, message.GetDomainConnections())
	update := message.GetLocationUpdate()
	location, err := wire.DecodeLocation(update.GetLocation())
	if err != nil || int32(update.Cause) == gateway.ignoredCause.Load() {
		return
	}
	gateway.mutex.Lock()
	defer gateway.mutex.Unlock()
	if location.Supersedes(gateway.locations[location.VM]) {
		gateway.locations[location.VM] = location
	}
	ack := &ovgatev1.LocationAck{Location: wire.EncodeLocation(gateway.locations[location.VM])}
	gateway.mesh.Send(sender, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_LocationAck{LocationAck: ack}})
}

func offerMessage[Message any](channel chan *Message, message *Message) {
	if message != nil && len(channel) < cap(channel) {
		channel <- message
	}
}

// greet makes the gateway and agent known to each other.
func (gateway *testGateway) greet(agent *Agent) {
	waitUntil(gateway.t, "the agent knows the gateway", func() bool {
		gateway.mesh.Introduce(agent.Host().Endpoint)
		return agent.mesh.IsHeard(agent.mesh.GetPeer(gateway.incarnation))
	})
}

func (gateway *testGateway) getLocation(id model.VMID) model.Location {
	gateway.mutex.Lock()
	defer gateway.mutex.Unlock()
	return gateway.locations[id]
}

func (gateway *testGateway) waitForLocation(vm VM, epoch model.Epoch, state model.State, agent *Agent) {
	gateway.t.Helper()
	expected := model.Location{VM: vm.ID, Epoch: epoch, State: state, Host: agent.Host()}
	waitUntil(gateway.t, fmt.Sprint("the gateway knows ", expected), func() bool { return gateway.getLocation(vm.ID) == expected })
}

func (gateway *testGateway) newHeader(vm VM, epoch model.Epoch) tunnel.Header {
	return tunnel.Header{VM: vm.ID, VNI: vm.VNI, Epoch: epoch, Incarnation: gateway.incarnation}
}

func encodeDatagram(header tunnel.Header, data []byte) []byte {
	datagram := make([]byte, tunnel.HeaderSize)
	header.Encode(datagram)
	return append(datagram, data...)
}

// sendSegment sends agent an ACK for vm, which sequence identifies.
func (gateway *testGateway) sendSegment(agent *Agent, vm VM, epoch model.Epoch, sequence uint32) {
	gateway.data.Send(agent.Host().Endpoint, encodeDatagram(gateway.newHeader(vm, epoch), newSegment(ingressAddress, vm.Address, sequence)))
}

func newSegment(source, destination netip.Addr, sequence uint32) []byte {
	data := packet.EmptySegment{
		Source: source.As4(), Destination: destination.As4(), SourcePort: guestPort, DestinationPort: guestPort,
		Sequence: sequence, Flags: header.TCPFlagAck,
	}.Encode()
	return data[:]
}

func newTestVM() VM {
	return VM{ID: model.NewVMID(), VNI: 7, Address: netip.MustParseAddr("10.0.0.2")}
}

// recordingGuest records the sequence numbers of the segments that it receives.
type recordingGuest struct {
	*datapath.MemoryPort
	sequences chan uint32
}

func newRecordingGuest() *recordingGuest {
	guest := &recordingGuest{sequences: make(chan uint32, 1024)}
	guest.MemoryPort = datapath.NewMemoryPort(func(packets [][]byte) {
		for _, data := range packets {
			guest.sequences <- header.TCP(header.IPv4(data).Payload()).SequenceNumber()
		}
	})
	return guest
}

func (guest *recordingGuest) expectSequence(t testing.TB, expected uint32) {
	t.Helper()
	if sequence := receiveValue(t, guest.sequences); sequence != expected {
		t.Fatalf("the guest received segment %d, expected %d", sequence, expected)
	}
}

func attachVM(t testing.TB, agent API, vm VM, epoch model.Epoch, port Port) {
	t.Helper()
	_, err := agent.Attach(t.Context(), vm, epoch, port)
	requireSuccess(t, err)
}

// pauseVM runs a migration up to the pause.
func pauseVM(t testing.TB, source, destination API, vm VM) (handoff []byte, epoch model.Epoch) {
	t.Helper()
	offer, err := source.Offer(t.Context(), vm.ID)
	requireSuccess(t, err)
	host, err := destination.Prepare(t.Context(), offer)
	requireSuccess(t, err)
	handoff, epoch, err = source.Pause(t.Context(), vm.ID, host)
	requireSuccess(t, err)
	return handoff, epoch
}

func resumeVM(t testing.TB, destination API, handoff []byte, port Port) {
	t.Helper()
	_, err := destination.Resume(t.Context(), handoff, port)
	requireSuccess(t, err)
}

func migrateVM(t testing.TB, source, destination API, vm VM, port Port) {
	t.Helper()
	handoff, epoch := pauseVM(t, source, destination, vm)
	resumeVM(t, destination, handoff, port)
	requireSuccess(t, source.Detach(t.Context(), vm.ID, epoch))
}
