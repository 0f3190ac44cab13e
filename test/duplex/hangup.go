package duplex

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

var (
	// hangupCallbacks maps the ID in an epoll event to a func().
	hangupCallbacks sync.Map
	lastHangupID    atomic.Int32
)

// startHangupPoller returns the process's epoll instance. Polling each of 2,000 sockets instead would take several cores.
var startHangupPoller = sync.OnceValues(func() (int, error) {
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		go dispatchHangups(poller)
	}
	return poller, err
})

func dispatchHangups(poller int) {
	for events := make([]unix.EpollEvent, 256); ; {
		count, err := unix.EpollWait(poller, events, -1)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			panic(fmt.Errorf("wait for hangups: %w", err))
		}
		for _, event := range events[:count] {
			callback, _ := hangupCallbacks.LoadAndDelete(event.Fd)
			callback.(func())()
		}
	}
}

// watchHangup calls onHangup once the kernel has ended the connection, unless conn is closed first. It reads nothing.
func watchHangup(conn *net.TCPConn, onHangup func()) error {
	poller, pollerErr := startHangupPoller()
	raw, err := conn.SyscallConn()
	if err := errors.Join(pollerErr, err); err != nil {
		return err
	}
	// Without requested events, epoll reports only EPOLLHUP and EPOLLERR.
	event := unix.EpollEvent{Events: unix.EPOLLONESHOT, Fd: lastHangupID.Add(1)}
	hangupCallbacks.Store(event.Fd, onHangup)
	controlErr := raw.Control(func(descriptor uintptr) { err = unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, int(descriptor), &event) })
	return errors.Join(controlErr, err)
}
