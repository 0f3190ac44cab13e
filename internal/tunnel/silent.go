package tunnel

import (
	"errors"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// The kernel charges a datagram that waits for ARP to its socket, for 3 s. A few dead machines on
// the local subnet would therefore fill the send buffer, and stop the datagrams for all others. So
// a Socket has a second descriptor with the same endpoint and its own buffer, which sends to the
// machines that are silent. They answer to the first descriptor.

// discardPort never sends a datagram (RFC 863).
const discardPort = 9

// AddressSet is a set of IP addresses.
type AddressSet map[netip.Addr]bool

// SetSilentAddresses names the machines that may be down. The caller must not change addresses afterwards.
func (socket *Socket) SetSilentAddresses(addresses AddressSet) { socket.silent.Store(&addresses) }

func (socket *Socket) getSilentAddresses() AddressSet {
	if addresses := socket.silent.Load(); addresses != nil {
		return *addresses
	}
	return nil
}

// openSilentDescriptor shares the endpoint only while it binds, so no other process can bind it too.
func (socket *Socket) openSilentDescriptor() error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	socket.silentFile = os.NewFile(uintptr(descriptor), "tunnel to silent machines")
	if socket.silentRaw, err = socket.silentFile.SyscallConn(); err != nil {
		return err
	}
	setSharing := func(value int) error {
		return errors.Join(
			unix.SetsockoptInt(socket.descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, value),
			unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, value),
		)
	}
	address := socket.endpoint.Addr().As4()
	return errors.Join(
		setSendOptions(descriptor),
		setSharing(1),
		unix.Bind(descriptor, &unix.SockaddrInet4{Addr: address, Port: int(socket.endpoint.Port())}),
		// A connected socket receives only from its peer.
		unix.Connect(descriptor, &unix.SockaddrInet4{Addr: address, Port: discardPort}),
		setSharing(0),
	)
}
