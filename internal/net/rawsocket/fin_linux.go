package rawsocket

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// HasReceivedFin reports whether a TCP socket has received its peer's FIN, also behind unread bytes and
// after a RST. The socket's error shows that only until its own FIN. No read may run concurrently, and
// a result of false may clear the pending error.
func HasReceivedFin(descriptor int) bool {
	if unix.SetsockoptInt(descriptor, unix.SOL_TCP, unix.TCP_INQ, 1) != nil {
		return false
	}
	control := make([]byte, unix.CmsgSpace(4))
	_, controlSize, _, _, err := unix.Recvmsg(descriptor, make([]byte, 1), control, unix.MSG_PEEK|unix.MSG_DONTWAIT)
	if err != nil || controlSize < unix.CmsgLen(4) {
		return false
	}
	// TCP_INQ counts a FIN as one byte, even after a read has returned EOF. SIOCINQ never does.
	unreadCount, err := unix.IoctlGetUint32(descriptor, unix.SIOCINQ)
	return err == nil && binary.NativeEndian.Uint32(control[unix.CmsgLen(0):]) > unreadCount
}
