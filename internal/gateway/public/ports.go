package public

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// closedPortGracePeriod lets a SYN that was dropped just before its port closed get a RST.
const closedPortGracePeriod = time.Second

// portListener accepts the clients of all open public ports on one socket. The kernel answers a SYN
// for any other port with a RST. It belongs to Server.Run, except for isGated.
type portListener struct {
	address netip.Addr
	getTime func() time.Duration
	// socket and table are nil while the gateway is unavailable.
	socket *os.File
	table  *steeringTable

	openPorts map[uint16]bool
	// bitmap has the bits of openPorts.
	bitmap [1 << 16 / 8]byte
	// occupiedPorts holds the published ports on which another program listens.
	occupiedPorts map[uint16]bool
	// closedPorts holds the ports that have closed since the last review.
	closedPorts map[uint16]bool
	// gatedUntil has, for each port, the time until which the socket's filter may have dropped a captured SYN.
	gatedUntil [1 << 16]atomic.Int64
}

func newPortListener(address netip.Addr, getTime func() time.Duration) *portListener {
	return &portListener{address: address, getTime: getTime, openPorts: map[uint16]bool{}, occupiedPorts: map[uint16]bool{}, closedPorts: map[uint16]bool{}}
}

// open creates the socket, without a port. If it succeeds, close must follow.
func (listener *portListener) open(tableName string, clientTimeout time.Duration, filter []unix.SockFilter) error {
	socket, endpoint, err := openListener(clientTimeout, filter)
	if err != nil {
		return err
	}
	if listener.table, err = openSteeringTable(tableName, listener.address, endpoint); err != nil {
		socket.Close()
		return err
	}
	listener.socket = socket
	return nil
}

// close closes every port, which leaves the accepted connections alone.
func (listener *portListener) close() {
	if listener.socket == nil {
		return
	}
	// The kernel refuses clients from here on. Deleting the table takes some milliseconds more.
	listener.socket.Close()
	listener.table.close()
	listener.socket, listener.table = nil, nil
	for port := range listener.openPorts {
		listener.markClosed(port)
	}
	clear(listener.occupiedPorts)
}

// updatePorts opens or closes each port of changes, whose value says whether it is published, and tries the
// occupied ports again. After an error, the caller must call close.
func (listener *portListener) updatePorts(changes map[uint16]bool) error {
	for port := range listener.occupiedPorts {
		if _, hasChanged := changes[port]; !hasChanged {
			changes[port] = true
		}
	}
	var added, removed []uint16
	for port, isPublished := range changes {
		switch isOpen := listener.openPorts[port]; {
		case !isPublished && isOpen:
			removed = append(removed, port)
		case !isPublished:
			delete(listener.occupiedPorts, port)
		case !isOpen && listener.claimPort(port):
			added = append(added, port)
		}
	}
	if err := listener.table.updatePorts(added, removed); err != nil {
		return err
	}
	for _, port := range removed {
		listener.markClosed(port)
	}
	return nil
}

// claimPort marks port as open, unless steering it would take the clients of another program.
func (listener *portListener) claimPort(port uint16) bool {
	if err := checkPortUnused(netip.AddrPortFrom(listener.address, port)); err != nil {
		if !listener.occupiedPorts[port] {
			slog.Warn("published service not served", "port", port, "error", err)
		}
		listener.occupiedPorts[port] = true
		return false
	}
	delete(listener.occupiedPorts, port)
	listener.openPorts[port] = true
	listener.bitmap[port/8] |= 1 << (port % 8)
	listener.gatedUntil[port].Store(math.MaxInt64)
	return true
}

func (listener *portListener) markClosed(port uint16) {
	delete(listener.openPorts, port)
	listener.bitmap[port/8] &^= 1 << (port % 8)
	listener.gatedUntil[port].Store(int64(listener.getTime() + closedPortGracePeriod))
	listener.closedPorts[port] = true
}

// getBitmap returns the open ports. The result is valid until the next change.
func (listener *portListener) getBitmap() []byte { return bytes.TrimRight(listener.bitmap[:], "\x00") }

// isGated reports whether a captured SYN for port may need a release. It is safe for concurrent use.
func (listener *portListener) isGated(port uint16, now time.Duration) bool {
	return int64(now) < listener.gatedUntil[port].Load()
}

// checkPortUnused fails if endpoint cannot be bound. The gateway's own connections are no conflict, since they have SO_REUSEADDR.
func checkPortUnused(endpoint netip.AddrPort) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		defer unix.Close(descriptor)
		err = errors.Join(
			unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
			unix.SetsockoptInt(descriptor, unix.SOL_IP, unix.IP_FREEBIND, 1),
			unix.Bind(descriptor, &unix.SockaddrInet4{Addr: endpoint.Addr().As4(), Port: int(endpoint.Port())}),
		)
	}
	if err != nil {
		return fmt.Errorf("bind %s: %w", endpoint, err)
	}
	return nil
}
