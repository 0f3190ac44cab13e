package tunnel

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/net/rawsocket"
)

// socketBufferSize holds the burst that follows the resume of a VM with thousands of sessions.
const socketBufferSize = 16 << 20

// Interceptor sees every outgoing message of a Socket. Only the simulator provides one.
type Interceptor interface {
	// Intercept reports whether it took over message, which holds consecutive datagrams of
	// segmentSize bytes, the last of which may be shorter. It may be called concurrently and must
	// not retain message. It may call send at any time, from any goroutine, with one datagram.
	Intercept(destination netip.AddrPort, message []byte, segmentSize int, send SendFunc) bool
}

// SendFunc transmits message as datagrams of segmentSize bytes, without interception.
type SendFunc func(destination netip.AddrPort, message []byte, segmentSize int)

// SocketOptions configure Listen.
type SocketOptions struct {
	Interceptor Interceptor
	// ExternalPoll keeps the descriptor out of the Go network poller, for a caller that has its
	// own epoll loop. Such a socket does not support Receiver.Run.
	ExternalPoll bool
	// MostlySends keeps a sent datagram from waking a thread of the Go runtime. A received one costs slightly more.
	MostlySends bool
}

// Socket is a UDP socket with segmentation offload in both directions. Its methods are
// safe for concurrent use. No send blocks: as on any network, an overflow is a lost datagram.
type Socket struct {
	file        *os.File
	raw         syscall.RawConn
	descriptor  int
	endpoint    netip.AddrPort
	interceptor Interceptor
	send        SendFunc
	// readRaw waits for input. It belongs to readPoller with SocketOptions.MostlySends, and otherwise to file.
	readRaw    syscall.RawConn
	readPoller *os.File

	silent     atomic.Pointer[AddressSet]
	silentFile *os.File
	silentRaw  syscall.RawConn
}

// Listen opens a socket at endpoint. Port 0 selects a free port. The address :: includes IPv4.
// An IPv6 socket, which only serves clients, does not support SetSilentAddresses.
func Listen(endpoint netip.AddrPort, options SocketOptions) (*Socket, error) {
	family := unix.AF_INET6
	if endpoint.Addr().Is4() {
		family = unix.AF_INET
	}
	flags := unix.SOCK_DGRAM | unix.SOCK_CLOEXEC
	if !options.ExternalPoll && !options.MostlySends {
		flags |= unix.SOCK_NONBLOCK // os.NewFile registers only non-blocking descriptors with the poller.
	}
	descriptor, err := unix.Socket(family, flags, 0)
	if err != nil {
		return nil, fmt.Errorf("listen on UDP %s: %w", endpoint, err)
	}
	socket := &Socket{file: os.NewFile(uintptr(descriptor), "tunnel"), descriptor: descriptor, interceptor: options.Interceptor}
	socket.send = socket.sendDirectly
	err = socket.bindEndpoint(endpoint)
	socket.readRaw = socket.raw
	if err == nil && options.MostlySends {
		err = socket.openReadPoller()
	}
	if err != nil {
		socket.Close()
		return nil, fmt.Errorf("listen on UDP %s: %w", endpoint, err)
	}
	return socket, nil
}

func (socket *Socket) bindEndpoint(endpoint netip.AddrPort) (err error) {
	descriptor := socket.descriptor
	if socket.raw, err = socket.file.SyscallConn(); err != nil {
		return err
	}
	err = errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBufferSize),
		unix.SetsockoptInt(descriptor, unix.SOL_UDP, unix.UDP_GRO, 1),
		setSendOptions(descriptor),
	)
	if err != nil {
		return err
	}
	// With CAP_NET_ADMIN, the buffer may exceed net.core.rmem_max. Without it, the limited size stays.
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBufferSize)
	if endpoint.Addr().Is4() {
		return socket.bindDescriptors(endpoint)
	}
	err = errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_IPV6, unix.IPV6_V6ONLY, 0),
		unix.Bind(descriptor, &unix.SockaddrInet6{Addr: endpoint.Addr().As16(), Port: int(endpoint.Port())}),
	)
	bound, _ := unix.Getsockname(descriptor) // It cannot fail on an open socket.
	socket.endpoint = rawsocket.DecodeEndpoint(bound)
	return err
}

func setSendOptions(descriptor int) error {
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBufferSize),
		// Setting the DF bit avoids fragmentation (RFC 8926, section 4.4.1) and the allocation of an IP ID.
		// This mode ignores ICMP "fragmentation needed", which may be forged or outdated: probes find the MTU.
		unix.SetsockoptInt(descriptor, unix.SOL_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE),
	)
}

// Endpoint returns the bound address.
func (socket *Socket) Endpoint() netip.AddrPort { return socket.endpoint }

// Descriptor returns the file descriptor, for registration with epoll.
func (socket *Socket) Descriptor() int { return socket.descriptor }

// GetDropCount returns the kernel's count of the messages that the socket has dropped. It wraps around.
// The caller must not close the socket concurrently.
func (socket *Socket) GetDropCount() uint32 {
	var memory [unix.SK_MEMINFO_DROPS + 1]uint32
	length := uint32(unsafe.Sizeof(memory))
	// The call cannot fail on an open socket.
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(socket.descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&length)), 0)
	return memory[unix.SK_MEMINFO_DROPS]
}

// Close closes the socket and ends Receiver.Run.
func (socket *Socket) Close() error {
	var err error
	if socket.readPoller != nil {
		err = socket.readPoller.Close() // This waits until Receiver.Run no longer uses the descriptor.
	}
	return errors.Join(err, socket.silentFile.Close(), socket.file.Close())
}

// Send transmits one datagram and does not retain it.
func (socket *Socket) Send(destination netip.AddrPort, datagram []byte) {
	if socket.interceptor == nil || !socket.interceptor.Intercept(destination, datagram, len(datagram), socket.send) {
		socket.sendDirectly(destination, datagram, len(datagram))
	}
}

func (socket *Socket) sendDirectly(destination netip.AddrPort, message []byte, segmentSize int) {
	if !destination.IsValid() {
		return
	}
	var (
		headers [1]messageHeader
		slot    messageSlot
	)
	linkSendSlot(&headers[0], &slot)
	fillSendSlot(&headers[0], &slot, destination, message, segmentSize)
	raw := socket.raw
	if socket.getSilentAddresses()[destination.Addr()] {
		raw = socket.silentRaw
	}
	_ = raw.Control(func(descriptor uintptr) { sendMessages(descriptor, headers[:]) })
}
