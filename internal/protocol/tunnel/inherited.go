package tunnel

import (
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/net/rawsocket"
)

// SyscallConn lets another process inherit the socket.
func (socket *Socket) SyscallConn() (syscall.RawConn, error) { return socket.raw, nil }

// Inherit returns a Socket on a duplicate of descriptor, which another process has opened with
// SocketOptions.MostlySends. It does not support SetSilentAddresses.
func Inherit(descriptor int) (*Socket, error) {
	bound, err := unix.Getsockname(descriptor)
	if err == nil {
		descriptor, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	}
	if err != nil {
		return nil, fmt.Errorf("inherit a UDP socket: %w", err)
	}
	socket := &Socket{file: os.NewFile(uintptr(descriptor), "tunnel"), descriptor: descriptor, endpoint: rawsocket.DecodeEndpoint(bound)}
	socket.send = socket.sendDirectly
	if socket.raw, err = socket.file.SyscallConn(); err == nil {
		err = socket.openReadPoller()
	}
	if err != nil {
		socket.Close()
		return nil, fmt.Errorf("inherit UDP %s: %w", socket.endpoint, err)
	}
	return socket, nil
}
