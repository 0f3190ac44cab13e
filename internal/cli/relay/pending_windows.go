package relay

import (
	"syscall"
	"unsafe"
)

// Winsock's SIO_TCP_INFO, and the values of TCPSTATE in which no output waits.
const (
	ioctlTCPInfo     = 0xd8000027
	tcpStateClosed   = 0
	tcpStateFinWait2 = 6
	tcpStateTimeWait = 10
)

// tcpInfo is TCP_INFO_v0.
type tcpInfo struct {
	state uint32
	_     uint32
	_     [10]uint64
}

// hasPendingOutput reports whether the peer has not yet acknowledged the FIN. It is valid only after
// CloseWrite, because Winsock does not report the size of the send queue.
func hasPendingOutput(raw syscall.RawConn) (isPending bool) {
	_ = raw.Control(func(descriptor uintptr) { // A closed socket has no output.
		var info tcpInfo
		var version, resultSize uint32
		err := syscall.WSAIoctl(syscall.Handle(descriptor), ioctlTCPInfo, (*byte)(unsafe.Pointer(&version)), uint32(unsafe.Sizeof(version)),
			(*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info)), &resultSize, nil, 0)
		isPending = err == nil && info.state != tcpStateClosed && info.state != tcpStateFinWait2 && info.state != tcpStateTimeWait
	})
	return isPending
}
