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

// bindDescriptors opens the silent descriptor, and binds both. They share the endpoint only meanwhile, so no other process can bind it too.
//
// `ss -K` disconnects the silent descriptor. The first one still receives then, because the kernel prefers
// the socket that was bound last. Both name their port, since a disconnect releases one that the kernel has chosen.
func (socket *Socket) bindDescriptors(endpoint netip.AddrPort) error {
	reservation, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(reservation)
	address := endpoint.Addr().As4()
	if err := unix.Bind(reservation, &unix.SockaddrInet4{Addr: address, Port: int(endpoint.Port())}); err != nil {
		return err
	}
	bound, err := unix.Getsockname(reservation)
	if err != nil {
		return err
	}
	socket.endpoint = netip.AddrPortFrom(endpoint.Addr(), uint16(bound.(*unix.SockaddrInet4).Port))
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	socket.silentFile = os.NewFile(uintptr(descriptor), "tunnel to silent machines")
	if socket.silentRaw, err = socket.silentFile.SyscallConn(); err != nil {
		return err
	}
	setSharing := func(value int) (err error) {
		for _, sharer := range []int{reservation, descriptor, socket.descriptor} {
			err = errors.Join(err, unix.SetsockoptInt(sharer, unix.SOL_SOCKET, unix.SO_REUSEADDR, value))
		}
		return err
	}
	return errors.Join(
		setSendOptions(descriptor),
		setSharing(1),
		unix.Bind(descriptor, bound),
		// A connected socket receives only from its peer.
		unix.Connect(descriptor, &unix.SockaddrInet4{Addr: address, Port: discardPort}),
		unix.Bind(socket.descriptor, bound),
		setSharing(0),
	)
}
