package host

import (
	"net/netip"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// testPath is one VM that is attached to an agent that knows one gateway.
type testPath struct {
	cluster *testCluster
	gateway *testGateway
	agent   *Agent
	vm      VM
}

func newTestPath(t testing.TB, port Port) testPath {
	cluster := newTestCluster(t)
	path := testPath{cluster, cluster.startGateway("gateway-0", ingressAddress), cluster.startHost("a"), newTestVM()}
	path.gateway.greet(path.agent)
	attachVM(t, path.agent, path.vm, 1, port)
	return path
}

func TestInboundChecks(t *testing.T) {
	guest := newRecordingGuest()
	path := newTestPath(t, guest)
	for reason, corrupt := range map[string]func(*tunnel.Header, header.IPv4){
		"unknown_vm":            func(tunnelHeader *tunnel.Header, _ header.IPv4) { tunnelHeader.VM = model.NewVMID() },
		"wrong_vni":             func(tunnelHeader *tunnel.Header, _ header.IPv4) { tunnelHeader.VNI++ },
		"unknown_gateway":       func(tunnelHeader *tunnel.Header, _ header.IPv4) { tunnelHeader.Incarnation++ },
		"wrong_ingress_address": func(_ *tunnel.Header, ip header.IPv4) { ip[15]++ },
		"wrong_address":         func(_ *tunnel.Header, ip header.IPv4) { ip[19]++ },
		"fragment":              func(_ *tunnel.Header, ip header.IPv4) { ip.SetFlagsFragmentOffset(header.IPv4FlagMoreFragments, 0) },
		"unsupported_protocol":  func(_ *tunnel.Header, ip header.IPv4) { ip[9] = uint8(header.UDPProtocolNumber) },
		"malformed_packet":      func(_ *tunnel.Header, ip header.IPv4) { ip.SetTotalLength(1000) },
	} {
		tunnelHeader, data := path.gateway.newHeader(path.vm, 1), newSegment(ingressAddress, path.vm.Address, 1)
		corrupt(&tunnelHeader, data)
		path.gateway.data.Send(path.agent.Host().Endpoint, encodeDatagram(tunnelHeader, data))
		waitForDrop(t, path.agent, reason)
	}
	receiveValue(t, path.gateway.unknownVMs)

	unregistered, err := tunnel.Listen(loopback, tunnel.SocketOptions{})
	requireSuccess(t, err)
	defer unregistered.Close()
	unregistered.Send(path.agent.Host().Endpoint, encodeDatagram(path.gateway.newHeader(path.vm, 1), newSegment(ingressAddress, path.vm.Address, 1)))
	waitForDrop(t, path.agent, "unregistered_endpoint")

	path.gateway.sendSegment(path.agent, path.vm, 1, 2)
	guest.expectSequence(t, 2)
}

func TestOutboundPacketsAreCheckedAndStamped(t *testing.T) {
	guest := newRecordingGuest()
	path := newTestPath(t, guest)
	fragment := header.IPv4(newSegment(path.vm.Address, ingressAddress, 1))
	fragment.SetFlagsFragmentOffset(0, 8)
	icmp := header.IPv4(newSegment(path.vm.Address, ingressAddress, 2))
	icmp[9] = uint8(header.ICMPv4ProtocolNumber)
	guest.Send([][]byte{
		newSegment(path.vm.Address.Next(), ingressAddress, 1),
		newSegment(path.vm.Address, netip.MustParseAddr("10.0.0.3"), 1),
		fragment,
		icmp,
	})
	for _, reason := range []string{"spoofed_source", "no_gateway", "fragment"} {
		waitForDrop(t, path.agent, reason)
	}
	received := receiveValue(t, path.gateway.packets)
	if expected := path.gateway.newHeader(path.vm, 1); received.header != expected || string(received.data) != string(icmp) {
		t.Fatalf("the gateway received %+v, expected header %+v and the ICMP packet", received, expected)
	}
}

func TestReusedAddressReceivesNothingOfTheDeletedVM(t *testing.T) {
	path := newTestPath(t, newRecordingGuest())
	requireSuccess(t, path.agent.Delete(t.Context(), path.vm.ID))
	path.gateway.waitForLocation(path.vm, 1, model.StateDeleted, path.agent)
	successor, guest := newTestVM(), newRecordingGuest()
	attachVM(t, path.agent, successor, 1, guest)
	path.gateway.sendSegment(path.agent, path.vm, 1, 1)
	path.gateway.sendSegment(path.agent, successor, 1, 2)
	guest.expectSequence(t, 2)
	waitForDrop(t, path.agent, "deleted_vm")
}
