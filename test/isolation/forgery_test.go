package isolation

import (
	"encoding/binary"
	"fmt"
	"log"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	// spooferCommand makes the test binary send spoofedCount resets from inside a linux VM.
	spooferCommand = "send-resets"
	spoofedCount   = 20
	hostDrops      = "ovgate_host_dropped_packets_total"
	gatewayDrops   = "ovgate_gateway_dropped_packets_total"
)

func encodeReset(source, destination netip.AddrPort) []byte {
	data := packet.EmptySegment{
		Source: source.Addr().As4(), SourcePort: source.Port(), Destination: destination.Addr().As4(), DestinationPort: destination.Port(), Flags: header.TCPFlagRst,
	}.Encode()
	return data[:]
}

func runSpooferIfRequested() {
	if len(os.Args) != 4 || os.Args[1] != spooferCommand {
		return
	}
	source, destination := netip.MustParseAddrPort(os.Args[2]), netip.MustParseAddrPort(os.Args[3])
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_RAW, unix.IPPROTO_RAW)
	for count := 0; count < spoofedCount && err == nil; count++ {
		err = unix.Sendto(descriptor, encodeReset(source, destination), 0, &unix.SockaddrInet4{Addr: destination.Addr().As4()})
	}
	if err != nil {
		log.Fatal(err)
	}
	os.Exit(0)
}

// requireDrops runs send, and waits until node has dropped count more datagrams for reason.
func requireDrops(t *testing.T, node harness.Node, reason string, count float64, send func()) {
	t.Helper()
	metric, label := map[string]string{"host": hostDrops, "gateway": gatewayDrops}[node.Role], fmt.Sprintf("reason=%q", reason)
	expected := harness.SumMetric(t, node, metric, label) + count
	send()
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if actual := harness.SumMetric(t, node, metric, label); actual < expected {
			return fmt.Errorf("%s has dropped %g datagrams as %s, expected %g", node.Name, actual, reason, expected)
		}
		return nil
	})
}

// Two guests on the victim's host send segments with the exact 4-tuple of its session. One uses a
// neighbor's address. The other owns the same address in another tenant's overlay.
func TestSpoofingGuest(t *testing.T) {
	testenv.RequireRoot(t)
	test := startIsolationTest(t, "--gateways=1")
	test.RunSim("vm", "create", "victim", "--address=10.0.0.5", "--host=host-0")
	test.RunSim("vm", "create", "neighbor", "--kind=linux", "--address=10.0.0.6", "--host=host-0")
	test.RunSim("vm", "create", "same-address", "--kind=linux", "--overlay=foreign", "--address=10.0.0.5", "--host=host-0")
	session := test.OpenEchoSession("victim", "")
	sendFrom := func(vm string) func() {
		return func() {
			test.RunSim("vm", "exec", vm, "--", os.Args[0], spooferCommand, "10.0.0.5:7", session.Info().IngressEndpoint)
		}
	}
	requireDrops(t, test.GetNode("host-0"), "spoofed_source", spoofedCount, sendFrom("neighbor"))
	requireDrops(t, test.GetNode("gateway-0"), "no_connection", spoofedCount, sendFrom("same-address"))
	harness.RequireEcho(t, session)
}

func listenUDP(t *testing.T, endpoint string) *net.UDPConn {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(endpoint)))
	requireSuccess(t, err)
	t.Cleanup(func() { socket.Close() })
	return socket
}

func encodeData(outer tunnel.Header, inner []byte) []byte {
	datagram := make([]byte, tunnel.HeaderSize)
	outer.Encode(datagram)
	return append(datagram, inner...)
}

func encodeControl(t *testing.T, prefix []byte, message proto.Message) []byte {
	datagram, err := proto.MarshalOptions{}.MarshalAppend(append(tunnel.AppendControlHeader(nil), prefix...), message)
	requireSuccess(t, err)
	return datagram
}

func encodeHello(t *testing.T, registration *ovgatev1.Signed) []byte {
	return encodeControl(t, []byte{1, 1}, &ovgatev1.Hello{Registration: registration})
}

// encodeUnauthenticated returns message in the name of sender, with the highest counter and a MAC of zeros.
func encodeUnauthenticated(t *testing.T, sender model.IncarnationID, message *ovgatev1.MeshMessage) []byte {
	prefix := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{1, 2}, uint64(sender)), 1<<63)
	return append(encodeControl(t, prefix, message), make([]byte, 16)...)
}

func newRegistration(t *testing.T, role ovgatev1.Role, name string, socket *net.UDPConn) *ovgatev1.Registration {
	identity, err := mesh.NewIdentity()
	requireSuccess(t, err)
	registration := identity.NewRegistration(pki.Identity{Role: role, Name: name}, socket.LocalAddr().(*net.UDPAddr).AddrPort())
	registration.IngressAddress, registration.DataPorts = "198.19.240.99", []uint32{1}
	return registration
}

// receiveIncarnation makes the node at endpoint introduce itself, which it does to any unknown sender.
func receiveIncarnation(t *testing.T, socket *net.UDPConn, endpoint netip.AddrPort) (model.IncarnationID, *ovgatev1.Signed) {
	_, err := socket.WriteToUDPAddrPort(encodeUnauthenticated(t, 1, &ovgatev1.MeshMessage{}), endpoint)
	requireSuccess(t, err)
	requireSuccess(t, socket.SetReadDeadline(time.Now().Add(harness.IOTimeout)))
	datagram, hello, registration := make([]byte, 2048), &ovgatev1.Hello{}, &ovgatev1.Registration{}
	size, err := socket.Read(datagram)
	requireSuccess(t, err)
	requireSuccess(t, proto.Unmarshal(datagram[tunnel.ControlHeaderSize+2:size], hello))
	requireSuccess(t, proto.Unmarshal(hello.Registration.GetPayload(), registration))
	return model.IncarnationID(registration.Incarnation), hello.Registration
}

// The sender knows every identifier of a live session, and has no valid key. It sends from an
// unregistered endpoint, and then from the endpoint of a host that has died.
func TestForgedDatagrams(t *testing.T) {
	test := startIsolationTest(t, "--gateways=1", "--hosts=3", "--gateway-flag=--loops=1")
	test.RunSim("vm", "create", "web", "--address=10.0.0.5", "--host=host-0")
	session := test.OpenEchoSession("web", "")
	gateway, host := test.GetNode("gateway-0"), test.GetNode("host-0")
	gatewayControl := netip.MustParseAddrPort(test.GetNodeFlag("gateway-0", "cluster-listen"))
	gatewayData := netip.AddrPortFrom(gatewayControl.Addr(), gatewayControl.Port()+1)
	hostEndpoint, deadEndpoint := netip.MustParseAddrPort(test.GetNodeFlag("host-0", "tunnel-listen")), test.GetNodeFlag("host-2", "tunnel-listen")

	// The address is a registered host's, and only the port differs.
	socket := listenUDP(t, test.GetNode("host-1").Address+":0")
	hostIncarnation, hostRegistration := receiveIncarnation(t, socket, hostEndpoint)
	deadIncarnation, _ := receiveIncarnation(t, socket, netip.MustParseAddrPort(deadEndpoint))
	requireDrop := func(node harness.Node, destination netip.AddrPort, reason string, datagram []byte) {
		t.Helper()
		requireDrops(t, node, reason, 1, func() {
			_, err := socket.WriteToUDPAddrPort(datagram, destination)
			requireSuccess(t, err)
		})
	}

	target := decodeTicket(t, test.getOffer("web", "gateway-0")).Targets[0]
	outer := tunnel.Header{VNI: model.VNI(target.Vni), VM: model.VMID(target.Location.VmId), Epoch: 99, Incarnation: model.IncarnationID(session.Info().Incarnation)}
	guestEnd, gatewayEnd := netip.MustParseAddrPort("10.0.0.5:7"), netip.MustParseAddrPort(session.Info().IngressEndpoint)
	toGuest, toGateway := encodeReset(gatewayEnd, guestEnd), encodeReset(guestEnd, gatewayEnd)
	requireDrop(host, hostEndpoint, "unregistered_endpoint", encodeData(outer, toGuest))
	requireDrop(gateway, gatewayData, "unregistered_source", encodeData(outer, toGateway))

	foreignHost, foreignControl := newForeignCredentials(t, ovgatev1.Role_ROLE_HOST, "host-0"), newForeignCredentials(t, ovgatev1.Role_ROLE_CONTROL, "control-0")
	otherHost := test.loadCredentials("host-1", ovgatev1.Role_ROLE_HOST)
	asHost, asGateway := newRegistration(t, ovgatev1.Role_ROLE_HOST, "host-0", socket), newRegistration(t, ovgatev1.Role_ROLE_GATEWAY, "gateway-0", socket)
	for _, registration := range []*ovgatev1.Signed{hostRegistration, signDocument(t, foreignHost, asHost), signDocument(t, otherHost, asHost)} {
		requireDrop(gateway, gatewayControl, "control_hello_refused", encodeHello(t, registration))
	}
	for _, signer := range []*pki.Credentials{foreignControl, otherHost, test.loadCredentials("gateway-0", ovgatev1.Role_ROLE_GATEWAY)} {
		requireDrop(host, hostEndpoint, "control_hello_refused", encodeHello(t, signDocument(t, signer, asGateway)))
	}

	deletion := &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_LocationUpdate{LocationUpdate: &ovgatev1.LocationUpdate{
		Location: wire.EncodeLocation(model.Location{VM: outer.VM, State: model.StateDeleted}),
	}}}
	verdict := &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_Verdict{Verdict: signDocument(t, foreignControl, &ovgatev1.Verdict{Incarnation: uint64(outer.Incarnation)})}}
	requireDrop(gateway, gatewayControl, "control_unknown_sender", encodeUnauthenticated(t, model.IncarnationID(asHost.Incarnation), deletion))
	requireDrop(gateway, gatewayControl, "control_wrong_source", encodeUnauthenticated(t, hostIncarnation, deletion))
	requireDrop(host, hostEndpoint, "control_wrong_source", encodeUnauthenticated(t, outer.Incarnation, verdict))

	test.RunSim("node", "kill", "host-2")
	socket = listenUDP(t, deadEndpoint)
	requireDrop(gateway, gatewayControl, "control_bad_mac", encodeUnauthenticated(t, deadIncarnation, deletion))
	requireDrop(gateway, gatewayControl, "control_bad_mac", encodeUnauthenticated(t, deadIncarnation, verdict))
	for _, alter := range []func(*tunnel.Header){func(h *tunnel.Header) { h.VM[0]++ }, func(h *tunnel.Header) { h.VNI++ }} {
		altered := outer
		alter(&altered)
		requireDrop(gateway, gatewayData, "no_connection", encodeData(altered, toGateway))
	}
	outer.Incarnation++
	requireDrop(gateway, gatewayData, "wrong_incarnation", encodeData(outer, toGateway))
	requireDrop(host, hostEndpoint, "unknown_gateway", encodeData(outer, toGuest))

	harness.RequireEcho(t, session)
	test.RunSim("vm", "migrate", "web", "--to=host-1")
	harness.RequireEcho(t, session)
	if gateways := test.ListGateways(); slices.ContainsFunc(gateways, func(row harness.Gateway) bool { return row.State == "dead" }) || len(gateways) != 1 {
		t.Errorf("the gateways are %+v, expected the one live incarnation", gateways)
	}
}
