package tcp_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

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

	"github.com/ovgate/ovgate/test/testenv"
)

const testMTU = 1424

var (
	gatewayAddress = netip.MustParseAddr("198.19.240.1")
	guestEndpoint  = netip.MustParseAddrPort("192.0.2.2:7")
)

// peer is an independent TCP implementation that listens at guestEndpoint.
type peer struct {
	listener net.Listener
	deliver  func(packet []byte)
	// receive returns the peer's next packet, or nil if it has sent none within timeout.
	receive func(timeout time.Duration) []byte
}

type peerFactory func(t *testing.T) peer

// newGVisorStack returns a guest at guestEndpoint's address, and its link.
func newGVisorStack(t *testing.T, clock tcpip.Clock) (*stack.Stack, *channel.Endpoint) {
	guest := stack.New(stack.Options{
		Clock:              clock,
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol},
	})
	link, address := channel.New(4096, testMTU, ""), tcpip.AddrFrom4(guestEndpoint.Addr().As4())
	for _, err := range []tcpip.Error{
		guest.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPSACKEnabled(true))),
		guest.CreateNIC(1, link),
		guest.AddProtocolAddress(1, tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: address.WithPrefix()}, stack.AddressProperties{}),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	guest.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, NIC: 1}})
	t.Cleanup(guest.Close)
	return guest, link
}

func injectPacket(link *channel.Endpoint, data []byte) {
	packet := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(data)})
	link.InjectInbound(ipv4.ProtocolNumber, packet)
	packet.DecRef()
}

func startGVisorPeer(t *testing.T) peer {
	guest, link := newGVisorStack(t, tcpip.NewStdClock())
	listener, err := gonet.ListenTCP(guest, tcpip.FullAddress{Port: guestEndpoint.Port()}, ipv4.ProtocolNumber)
	if err != nil {
		t.Fatal(err)
	}
	receive := func(timeout time.Duration) []byte {
		packet := link.Read()
		if packet == nil {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			if packet = link.ReadContext(ctx); packet == nil {
				return nil
			}
		}
		defer packet.DecRef()
		return packet.ToView().ToSlice()
	}
	return peer{listener: listener, deliver: func(data []byte) { injectPacket(link, data) }, receive: receive}
}

// newLinuxPeerFactory uses a TUN device in a new network namespace, with the given TCP options turned off, or set as NAME=VALUE.
// Linux processes a packet within deliver, so the next receive returns any answer that waits for no timer.
func newLinuxPeerFactory(disabledOptions ...string) peerFactory {
	return func(t *testing.T) peer {
		testenv.RequireRoot(t)
		var device *os.File
		var listener net.Listener
		result := make(chan error)
		go func() {
			runtime.LockOSThread() // The thread ends with the goroutine, and the namespace with the descriptors.
			var err error
			device, listener, err = createLinuxPeer(disabledOptions)
			result <- err
		}()
		if err := <-result; err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close(); device.Close() })
		return peer{listener: listener, deliver: func(packet []byte) { _, _ = device.Write(packet) }, receive: newDeviceReader(t, device)}
	}
}

// newDeviceReader returns a peer's receive. It also reads after its timeout, which can expire in a wait for a CPU.
func newDeviceReader(t *testing.T, device *os.File) func(timeout time.Duration) []byte {
	raw, err := device.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	readBuffer := make([]byte, testMTU)
	return func(timeout time.Duration) (packet []byte) {
		read := func(descriptor uintptr) bool {
			if size, err := unix.Read(int(descriptor), readBuffer); err == nil {
				packet = bytes.Clone(readBuffer[:size])
			}
			return packet != nil
		}
		err := errors.Join(device.SetReadDeadline(time.Now().Add(timeout)), raw.Read(read))
		if errors.Is(err, os.ErrDeadlineExceeded) {
			err = raw.Control(func(descriptor uintptr) { read(descriptor) })
		}
		if err != nil {
			t.Fatal(err)
		}
		return packet
	}
}

func createLinuxPeer(disabledOptions []string) (*os.File, net.Listener, error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return nil, nil, err
	}
	tun := &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: "tun0"}, Mode: netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI, Queues: 1, NonPersist: true}
	if err := netlink.LinkAdd(tun); err != nil {
		return nil, nil, err
	}
	err := errors.Join(
		netlink.LinkSetMTU(tun, testMTU),
		netlink.AddrAdd(tun, &netlink.Addr{IPNet: netlink.NewIPNet(guestEndpoint.Addr().AsSlice()), Peer: netlink.NewIPNet(gatewayAddress.AsSlice())}),
		netlink.LinkSetUp(tun),
	)
	for _, option := range disabledOptions {
		name, value, _ := strings.Cut(option, "=")
		err = errors.Join(err, os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(cmp.Or(value, "0")), 0))
	}
	listener, listenErr := net.Listen("tcp4", guestEndpoint.String())
	return tun.Fds[0], listener, errors.Join(err, listenErr)
}
