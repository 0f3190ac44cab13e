package client

import (
	"math"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// controlSocket calls function, unless socket is closed or has no descriptor.
func controlSocket(socket net.Conn, function func(descriptor uintptr)) {
	if conn, ok := socket.(syscall.Conn); ok {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(function)
		}
	}
}

// configureRetransmission makes the kernel retransmit for longer than clientTimeout, after which the
// monitor ends the session. It ignores errors: without the option the kernel's own limit applies.
func configureRetransmission(socket net.Conn, clientTimeout time.Duration) {
	controlSocket(socket, func(descriptor uintptr) {
		userTimeout := min(clientTimeout.Milliseconds()+time.Minute.Milliseconds(), math.MaxInt32)
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_TCP, unix.TCP_USER_TIMEOUT, int(userTimeout))
	})
}

// countTimeouts returns the number of consecutive retransmissions or window probes of socket that have no answer.
func countTimeouts(socket net.Conn) (count int) {
	controlSocket(socket, func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.SOL_TCP, unix.TCP_INFO); err == nil {
			count = int(info.Retransmits) + int(info.Probes)
		}
	})
	return count
}
