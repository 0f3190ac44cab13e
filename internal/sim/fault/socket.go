package fault

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// DropAllInput keeps the kernel from receiving, and thus from acknowledging, any packet of the socket.
func DropAllInput(descriptor int) error {
	return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}})
}

// ResetConnection connects to AF_UNSPEC, which sends a RST and makes the socket's next call fail with ECONNRESET.
func ResetConnection(descriptor int) error {
	address := unix.RawSockaddr{Family: unix.AF_UNSPEC}
	if _, _, errno := unix.Syscall(unix.SYS_CONNECT, uintptr(descriptor), uintptr(unsafe.Pointer(&address)), unsafe.Sizeof(address)); errno != 0 {
		return errno
	}
	return nil
}
