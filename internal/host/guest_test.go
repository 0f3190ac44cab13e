package host

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"

	"github.com/ovgate/ovgate/internal/host/datapath"
	"github.com/ovgate/ovgate/test/testenv"
)

// testStack is a gVisor stack with a 1,500-byte MTU, so that only MSS clamping makes its packets fit the tunnel.
type testStack struct {
	*stack.Stack
	link *channel.Endpoint
}

func startStack(t testing.TB, address netip.Addr, send func(data []byte)) testStack {
	started := testStack{
		Stack: stack.New(stack.Options{
			NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
			TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol},
		}),
		link: channel.New(8192, 1500, ""),
	}
	protocolAddress := tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: tcpip.AddrFrom4(address.As4()).WithPrefix()}
	if started.CreateNIC(1, started.link) != nil || started.AddProtocolAddress(1, protocolAddress, stack.AddressProperties{}) != nil {
		t.Fatal("the stack's interface was not created")
	}
	started.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, NIC: 1}})
	var sender sync.WaitGroup
	sender.Go(func() {
		for outgoing := started.link.ReadContext(t.Context()); outgoing != nil; outgoing = started.link.ReadContext(t.Context()) {
			send(outgoing.ToView().AsSlice())
			outgoing.DecRef()
		}
	})
	t.Cleanup(func() {
		sender.Wait()
		started.Close()
	})
	return started
}

func (s testStack) injectPackets(packets [][]byte) {
	for _, data := range packets {
		incoming := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(data)})
		s.link.InjectInbound(ipv4.ProtocolNumber, incoming)
		incoming.DecRef()
	}
}

// newDialer gives the gateway a TCP stack that sends to the last known location of vm.
func (gateway *testGateway) newDialer(vm VM) (dial func() net.Conn) {
	t := gateway.t
	tcpStack := startStack(t, ingressAddress, func(data []byte) {
		location := gateway.getLocation(vm.ID)
		gateway.data.Send(location.Host.Endpoint, encodeDatagram(gateway.newHeader(vm, location.Epoch), data))
	})
	var receiver sync.WaitGroup
	receiver.Go(func() {
		for {
			select {
			case <-t.Context().Done():
				return
			case received := <-gateway.packets:
				tcpStack.injectPackets([][]byte{received.data})
			}
		}
	})
	t.Cleanup(func() {
		receiver.Wait()
		if count := tcpStack.Stats().TCP.ChecksumErrors.Value() + tcpStack.Stats().IP.MalformedPacketsReceived.Value(); count > 0 {
			t.Errorf("the gateway received %d packets with a wrong checksum", count)
		}
	})
	return func() net.Conn {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		connection, err := gonet.DialContextTCP(ctx, tcpStack.Stack, tcpip.FullAddress{Addr: tcpip.AddrFrom4(vm.Address.As4()), Port: guestPort}, ipv4.ProtocolNumber)
		requireSuccess(t, err)
		return connection
	}
}

// guestStarters start a guest with the address of newTestVM that listens on guestPort.
var guestStarters = map[string]func(testing.TB) (Port, net.Listener){"netstack": startNetstackGuest, "linux": startLinuxGuest}

func startNetstackGuest(t testing.TB) (Port, net.Listener) {
	var tcpStack testStack
	port := datapath.NewMemoryPort(func(packets [][]byte) { tcpStack.injectPackets(packets) })
	tcpStack = startStack(t, newTestVM().Address, func(data []byte) { port.Send([][]byte{data}) })
	listener, err := gonet.ListenTCP(tcpStack.Stack, tcpip.FullAddress{Port: guestPort}, ipv4.ProtocolNumber)
	requireSuccess(t, err)
	t.Cleanup(func() { listener.Close() })
	return port, listener
}

// startLinuxGuest creates a TAP device and a listener in a network namespace that ends with them.
func startLinuxGuest(t testing.TB) (Port, net.Listener) {
	testenv.RequireRoot(t)
	var port TAPPort
	var listener net.Listener
	done := make(chan error)
	go func() {
		// The thread ends with the goroutine, because it stays locked.
		runtime.LockOSThread()
		err := unix.Unshare(unix.CLONE_NEWNET)
		if err == nil {
			port.File, err = createGuestDevice()
		}
		if err == nil {
			listener, err = (&net.ListenConfig{KeepAlive: -1}).Listen(t.Context(), "tcp4", fmt.Sprint(":", guestPort))
		}
		done <- err
	}()
	requireSuccess(t, <-done)
	t.Cleanup(func() {
		listener.Close()
		port.File.Close()
	})
	return port, listener
}

func createGuestDevice() (*os.File, error) {
	device := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: "eth0"}, Mode: netlink.TUNTAP_MODE_TAP,
		Flags: netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR, Queues: 1, NonPersist: true,
	}
	if err := netlink.LinkAdd(device); err != nil {
		return nil, err
	}
	address := &netlink.Addr{IPNet: &net.IPNet{IP: newTestVM().Address.AsSlice(), Mask: net.CIDRMask(24, 32)}}
	route := &netlink.Route{LinkIndex: device.Index, Scope: netlink.SCOPE_LINK, Dst: &net.IPNet{IP: ingressAddress.AsSlice(), Mask: net.CIDRMask(32, 32)}}
	return device.Fds[0], errors.Join(netlink.AddrAdd(device, address), netlink.LinkSetUp(device), netlink.RouteAdd(route))
}
