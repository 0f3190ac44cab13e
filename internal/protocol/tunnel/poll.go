package tunnel

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// openReadPoller puts an epoll instance between the socket and Go's network poller, which always asks
// for EPOLLOUT too. The kernel reports that event when it frees a sent datagram (journal/message-cost.md).
func (socket *Socket) openReadPoller() error {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	err = errors.Join(
		unix.SetNonblock(descriptor, true),
		unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, socket.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN}),
	)
	socket.readPoller = os.NewFile(uintptr(descriptor), "tunnel read events")
	if err != nil {
		return err
	}
	socket.readRaw, err = socket.readPoller.SyscallConn()
	return err
}
