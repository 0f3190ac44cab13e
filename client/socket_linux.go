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

// readTCPInfo returns zeros if socket is not the kernel's.
func readTCPInfo(socket net.Conn) (info unix.TCPInfo) {
	controlSocket(socket, func(descriptor uintptr) {
		if result, err := unix.GetsockoptTCPInfo(int(descriptor), unix.SOL_TCP, unix.TCP_INFO); err == nil {
			info = *result
		}
	})
	return info
}

// countTimeouts returns the number of consecutive retransmissions or window probes of socket that have no answer.
func countTimeouts(socket net.Conn) int {
	info := readTCPInfo(socket)
	return int(info.Retransmits) + int(info.Probes)
}

// getRetransmissionTimeout returns that of socket, or 0 if all its bytes are acknowledged. An ACK of
// bytes from before an outage ends the count of timeouts, but its round trip keeps the timeout long.
func getRetransmissionTimeout(socket net.Conn) time.Duration {
	if info := readTCPInfo(socket); info.Unacked > 0 {
		return time.Duration(info.Rto) * time.Microsecond
	}
	return 0
}

// getRoundTrip returns the kernel's estimate for socket, or 0.
func getRoundTrip(socket net.Conn) time.Duration {
	return time.Duration(readTCPInfo(socket).Rtt) * time.Microsecond
}
