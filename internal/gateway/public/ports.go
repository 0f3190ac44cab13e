package public

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/gateway/clientleg"
)

const (
	// closedPortGracePeriod lets a SYN that was dropped just before its listener closed get a RST.
	closedPortGracePeriod = time.Second
	// maxOpenBatchSize listeners are opened in one review, so that a gateway with many keeps selecting its backups.
	maxOpenBatchSize = 256
	// acceptBatchSize is the number of connections that share one update to the backups, at most.
	acceptBatchSize = 64
)

// listenerSet has one listener for each open public port, all in one epoll instance. Its work follows the
// ports that change or have clients, not the number of ports. It belongs to Server.Run, except where stated.
type listenerSet struct {
	address       netip.Addr
	maxCount      int
	clientTimeout time.Duration
	getTime       func() time.Duration
	// poller is the epoll instance. The Fd of an event is a port.
	poller           *os.File
	pollerDescriptor int

	// mutex guards the writes to descriptors, and keeps a listener open during an accept.
	mutex       sync.Mutex
	descriptors map[uint16]int
	// bitmap has the bits of the ports in descriptors.
	bitmap [1 << 16 / 8]byte
	// queuedPorts and failedPorts hold the published ports without a listener, before and after their first attempt.
	queuedPorts, failedPorts map[uint16]bool
	// closedPorts holds the ports that have closed since the last review.
	closedPorts map[uint16]bool
	// gatedUntil has, for each port, the time until which a listener's filter may have dropped a captured SYN.
	gatedUntil [1 << 16]atomic.Int64
}

// acceptedClient is a connection that no session has yet.
type acceptedClient struct {
	descriptor int
	client     netip.AddrPort
	publicPort uint16
	// isListed is set if a backup has confirmed the connection's tuple for its SYN.
	isListed bool
	// On the shared port, either input has been read for the guest, or termination is set.
	input       []byte
	termination *clientleg.Termination
}

func (accepted acceptedClient) getTuple() tuple {
	return newTuple(accepted.client.Addr().As4(), accepted.client.Port(), accepted.publicPort)
}

// newListenerSet returns an empty set. The caller must close its poller.
func newListenerSet(address netip.Addr, maxCount int, clientTimeout time.Duration, getTime func() time.Duration) (*listenerSet, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the epoll instance of the public listeners: %w", err)
	}
	_ = unix.SetNonblock(descriptor, true) // It fails only for an invalid descriptor.
	return &listenerSet{
		address: address, maxCount: maxCount, clientTimeout: clientTimeout, getTime: getTime,
		poller: os.NewFile(uintptr(descriptor), "public listeners"), pollerDescriptor: descriptor,
		descriptors: map[uint16]int{}, queuedPorts: map[uint16]bool{}, failedPorts: map[uint16]bool{}, closedPorts: map[uint16]bool{},
	}, nil
}

// setPublished closes the listener of port, or queues one for openQueuedPorts.
func (set *listenerSet) setPublished(port uint16, isPublished bool) {
	switch _, isOpen := set.descriptors[port]; {
	case !isPublished:
		set.closePort(port)
		delete(set.queuedPorts, port)
		delete(set.failedPorts, port)
	case !isOpen && !set.failedPorts[port]:
		set.queuedPorts[port] = true
	}
}

// openQueuedPorts opens a batch of listeners, and reports whether queued ports remain. Once none
// does, it tries failed ports again.
func (set *listenerSet) openQueuedPorts(filter []unix.SockFilter) (hasQueuedPorts bool) {
	ports, attemptCount := set.queuedPorts, 0
	if len(ports) == 0 {
		ports = set.failedPorts
	}
	for port := range ports {
		if attemptCount++; attemptCount > maxOpenBatchSize {
			break
		}
		delete(set.queuedPorts, port)
		if err := set.openPort(port, filter); err == nil {
			delete(set.failedPorts, port)
		} else if !set.failedPorts[port] {
			slog.Warn("published service not served", "port", port, "error", err)
			set.failedPorts[port] = true
		}
	}
	return len(set.queuedPorts) > 0
}

func (set *listenerSet) openPort(port uint16, filter []unix.SockFilter) error {
	if len(set.descriptors) >= set.maxCount {
		return fmt.Errorf("all %d descriptors of public-listeners are in use", set.maxCount)
	}
	// The listener's filter drops SYNs from its first moment.
	previousDeadline := set.gatedUntil[port].Swap(math.MaxInt64)
	descriptor, err := openListener(netip.AddrPortFrom(set.address, port), set.clientTimeout, filter)
	if err == nil {
		if err = set.addListener(port, descriptor); err != nil {
			unix.Close(descriptor)
		}
	}
	if err != nil {
		set.gatedUntil[port].Store(previousDeadline)
	}
	return err
}

// addListener takes over descriptor, unless it fails.
func (set *listenerSet) addListener(port uint16, descriptor int) error {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if err := unix.EpollCtl(set.pollerDescriptor, unix.EPOLL_CTL_ADD, descriptor, newListenerEvent(port)); err != nil {
		return fmt.Errorf("watch the listener of port %d: %w", port, err)
	}
	set.descriptors[port] = descriptor
	set.bitmap[port/8] |= 1 << (port % 8)
	set.gatedUntil[port].Store(math.MaxInt64)
	return nil
}

// closePort leaves the accepted connections alone.
func (set *listenerSet) closePort(port uint16) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	descriptor, isOpen := set.descriptors[port]
	if !isOpen {
		return
	}
	// A close alone leaves the registration while another descriptor refers to the socket.
	_ = unix.EpollCtl(set.pollerDescriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
	unix.Close(descriptor)
	delete(set.descriptors, port)
	set.bitmap[port/8] &^= 1 << (port % 8)
	set.gatedUntil[port].Store(int64(set.getTime() + closedPortGracePeriod))
	set.closedPorts[port] = true
}

// closeAllPorts also forgets the ports without a listener.
func (set *listenerSet) closeAllPorts() {
	for port := range set.descriptors {
		set.closePort(port)
	}
	clear(set.queuedPorts)
	clear(set.failedPorts)
}

func (set *listenerSet) replaceFilters(filter []unix.SockFilter) error {
	for port, descriptor := range set.descriptors {
		if err := attachFilter(descriptor, filter); err != nil {
			return fmt.Errorf("attach a filter to the listener of port %d: %w", port, err)
		}
	}
	return nil
}

// getBitmap returns the open ports. The result is valid until the next change.
func (set *listenerSet) getBitmap() []byte { return bytes.TrimRight(set.bitmap[:], "\x00") }

// isGated reports whether a captured SYN for port may need a release. It is safe for concurrent use.
func (set *listenerSet) isGated(port uint16, now time.Duration) bool {
	return int64(now) < set.gatedUntil[port].Load()
}

func newListenerEvent(port uint16) *unix.EpollEvent {
	return &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: int32(port)}
}

// takeReadyPorts calls onReady for some of the ports that have a connection, and reports whether more may be ready.
// A port is reported again only after watchPort. Like the next two methods, it is safe for concurrent use.
func (set *listenerSet) takeReadyPorts(onReady func(port uint16)) (mayHaveMore bool) {
	var events [acceptBatchSize]unix.EpollEvent
	eventCount, err := unix.EpollWait(set.pollerDescriptor, events[:], 0)
	for _, event := range events[:max(0, eventCount)] {
		onReady(uint16(event.Fd))
	}
	return eventCount == len(events) || errors.Is(err, unix.EINTR)
}

func (set *listenerSet) watchPort(port uint16) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if listener, isOpen := set.descriptors[port]; isOpen {
		_ = unix.EpollCtl(set.pollerDescriptor, unix.EPOLL_CTL_MOD, listener, newListenerEvent(port)) // It fails only for an unregistered descriptor.
	}
}

// acceptBatch returns up to acceptBatchSize connections of port, also with an error.
func (set *listenerSet) acceptBatch(port uint16) (batch []acceptedClient, err error) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for listener, isOpen := set.descriptors[port]; isOpen && len(batch) < acceptBatchSize; {
		descriptor, peer, err := unix.Accept4(listener, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.ECONNABORTED) {
			break
		} else if err != nil {
			return batch, err
		}
		source := peer.(*unix.SockaddrInet4)
		batch = append(batch, acceptedClient{descriptor: descriptor, client: netip.AddrPortFrom(netip.AddrFrom4(source.Addr), uint16(source.Port)), publicPort: port})
	}
	return batch, nil
}
