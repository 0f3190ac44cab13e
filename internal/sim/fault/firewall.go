package fault

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	minRescanInterval = 50 * time.Millisecond
	// rescanIdleFactor limits the rescans of a process with many sockets to 2% of one core.
	rescanIdleFactor = 50
)

// ErrUnsupported means that this machine or user cannot have the requested fault.
var ErrUnsupported = errors.New("unsupported on this machine")

// CheckFirewallSupport returns ErrUnsupported unless a Firewall works for the current user.
// Recent kernels require CAP_NET_ADMIN for a filter on a TCP socket.
func CheckFirewallSupport() error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open a TCP socket: %w", err)
	}
	defer unix.Close(descriptor)
	if err := attachFilter(descriptor, acceptAll); err != nil {
		return fmt.Errorf("%w: partitions and machine loss need root: attach a TCP socket filter: %w", ErrUnsupported, err)
	}
	if err := invalidateSegments(descriptor, netip.AddrFrom4([4]byte{127, 0, 0, 1})); err != nil {
		return fmt.Errorf("%w: machine loss needs CONFIG_TCP_MD5SIG: %w", ErrUnsupported, err)
	}
	return nil
}

// Firewall drops incoming packets at every IPv4 socket of this process, whichever library opened
// it. A socket filter runs before TCP does, so the kernel sends neither ACK nor RST for a dropped
// packet. A socket's own filter stays in effect. Nothing outside the process changes, and the filters end with it.
type Firewall struct {
	// PublicAddress, if set before the first Block, is a local address that only clients connect to. Its
	// thousands of listeners are filtered only by an inverted set, which is the form that blocks clients.
	PublicAddress netip.Addr

	exemptPorts []uint16

	mutex   sync.Mutex
	blocked AddressSet
	prefix  []unix.SockFilter // nil if blocked is empty
	// isLost also invalidates the segments that the kernel sends on established connections.
	isLost bool
	// current holds the cookies of the sockets that are up to date as of the last scan.
	current map[uint64]bool
	rescan  *time.Timer
}

// NewFirewall returns a Firewall that never filters the sockets with one of the given ports at either end.
func NewFirewall(exemptPorts ...uint16) *Firewall { return &Firewall{exemptPorts: exemptPorts} }

// Block replaces the set of source addresses whose packets are dropped.
func (firewall *Firewall) Block(blocked AddressSet) error {
	firewall.mutex.Lock()
	defer firewall.mutex.Unlock()
	if firewall.isLost || blocked.Equal(firewall.blocked) {
		return nil
	}
	return firewall.replaceFilter(blocked)
}

// LoseMachine permanently drops all incoming packets and all outgoing TCP segments, including
// the FIN or RST that the kernel sends when the process dies. The caller stops the process next.
func (firewall *Firewall) LoseMachine() error {
	firewall.mutex.Lock()
	defer firewall.mutex.Unlock()
	firewall.isLost, firewall.exemptPorts = true, nil
	return firewall.replaceFilter(AddressSet{Inverted: true})
}

func (firewall *Firewall) replaceFilter(blocked AddressSet) error {
	var prefix []unix.SockFilter
	if !blocked.IsEmpty() {
		var err error
		if prefix, err = compilePrefix(blocked); err != nil {
			return err
		}
	}
	firewall.blocked, firewall.prefix, firewall.current = blocked, prefix, nil
	// The second scan finds the connections that were accepted during the first.
	return errors.Join(firewall.scanSockets(), firewall.scanSockets())
}

// scanSockets updates the sockets that are not current. It repeats while a filter is active or
// new sockets appear, because an accepted connection inherits its listener's former filter.
func (firewall *Firewall) scanSockets() error {
	start := time.Now()
	entries, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		return fmt.Errorf("list the sockets of the process: %w", err)
	}
	current, hasStaleFilter := make(map[uint64]bool, len(entries)), false
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		cookie, cookieErr := unix.GetsockoptUint64(descriptor, unix.SOL_SOCKET, unix.SO_COOKIE)
		if cookieErr != nil {
			continue
		}
		current[cookie] = true
		if firewall.current[cookie] {
			continue
		}
		// The peer of a connecting socket may turn out to be exempt.
		if isConnecting(descriptor) {
			delete(current, cookie)
			continue
		}
		wasFiltered, updateErr := firewall.updateSocket(descriptor)
		hasStaleFilter = hasStaleFilter || wasFiltered
		// The socket's owner may close the descriptor at any time.
		if updateErr != nil && !errors.Is(updateErr, unix.EBADF) && !errors.Is(updateErr, unix.ENOTSOCK) {
			err = fmt.Errorf("filter socket %d: %w", descriptor, updateErr)
		}
	}
	firewall.current = current
	if firewall.prefix != nil || hasStaleFilter {
		firewall.scheduleRescan(minRescanInterval + rescanIdleFactor*time.Since(start))
	}
	return err
}

func (firewall *Firewall) scheduleRescan(delay time.Duration) {
	if firewall.rescan != nil {
		firewall.rescan.Stop()
	}
	firewall.rescan = time.AfterFunc(delay, func() {
		firewall.mutex.Lock()
		defer firewall.mutex.Unlock()
		if err := firewall.scanSockets(); err != nil {
			slog.Error("update the socket filters", "error", err)
		}
	})
}

func isConnecting(descriptor int) bool {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && (info.State == unix.BPF_TCP_CLOSE || info.State == unix.BPF_TCP_SYN_SENT)
}

// updateSocket attaches or removes the prefix of one socket's filter, and reports whether it removed one.
func (firewall *Firewall) updateSocket(descriptor int) (wasFiltered bool, err error) {
	name, _ := unix.Getsockname(descriptor)
	local, ok := name.(*unix.SockaddrInet4)
	if !ok || slices.Contains(firewall.exemptPorts, uint16(local.Port)) {
		return false, nil
	}
	var peer netip.Addr
	var isPeerExempt bool
	if address, _ := unix.Getpeername(descriptor); address != nil {
		if address, ok := address.(*unix.SockaddrInet4); ok {
			isPeerExempt = slices.Contains(firewall.exemptPorts, uint16(address.Port))
			peer = netip.AddrFrom4(address.Addr)
		}
	}
	if kind, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TYPE); firewall.isLost && kind == unix.SOCK_STREAM {
		if peer.IsValid() {
			return false, invalidateSegments(descriptor, peer)
		}
		// No packet has this TTL. Compiling a filter for each of thousands of public listeners would
		// take seconds, in which the machine would still send heartbeats to its clients.
		return false, unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_MINTTL, math.MaxUint8)
	}
	isReachable := firewall.blocked.Inverted || netip.AddrFrom4(local.Addr) != firewall.PublicAddress
	own, hasPrefix, err := readOwnFilter(descriptor)
	switch {
	case err != nil:
		return false, err
	// The kernel compiles a filter for each socket, so connections to other peers get no prefix.
	case firewall.prefix != nil && isReachable && !isPeerExempt && (!peer.IsValid() || firewall.blocked.Contains(peer)):
		return false, attachFilter(descriptor, slices.Concat(firewall.prefix, own))
	case hasPrefix:
		return true, attachFilter(descriptor, own)
	}
	return false, nil
}

// invalidateSegments gives a connection a TCP MD5 key (RFC 2385) that its peer lacks. Each kernel
// then silently discards the other's segments. A socket filter alone cannot drop outgoing ones.
func invalidateSegments(descriptor int, peer netip.Addr) error {
	signature := unix.TCPMD5Sig{Addr: unix.SockaddrStorage{Family: unix.AF_INET}, Keylen: 1}
	const addressOffset = 2 // Data starts with the port.
	copy(signature.Addr.Data[addressOffset:], peer.AsSlice())
	return unix.SetsockoptTCPMD5Sig(descriptor, unix.IPPROTO_TCP, unix.TCP_MD5SIG, &signature)
}
