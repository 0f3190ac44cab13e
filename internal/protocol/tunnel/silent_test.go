package tunnel

import (
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// `ss -K` disconnects a UDP socket in the same way.
func TestSocketWorksAfterItsSilentDescriptorIsDisconnected(t *testing.T) {
	socket, peer := listenAt(t, "127.0.0.1", SocketOptions{}), listenAt(t, "127.0.0.2", SocketOptions{})
	var errno unix.Errno
	if err := socket.silentRaw.Control(func(descriptor uintptr) {
		unspecified := unix.RawSockaddrInet4{Family: unix.AF_UNSPEC}
		_, _, errno = unix.Syscall(unix.SYS_CONNECT, descriptor, uintptr(unsafe.Pointer(&unspecified)), unix.SizeofSockaddrInet4)
	}); err != nil || errno != 0 {
		t.Fatal(err, errno)
	}
	peer.Send(socket.Endpoint(), make([]byte, 7))
	requireSize(t, receiveSizes(socket), 7)
	bound, err := unix.Getsockname(int(socket.silentFile.Fd()))
	if err != nil || bound.(*unix.SockaddrInet4).Port != int(socket.Endpoint().Port()) {
		t.Errorf("the silent descriptor has the address %v and the error %v, expected %s", bound, err, socket.Endpoint())
	}
}
