package client

import (
	"math"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/net/rawsocket"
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

// updateRTOCap applies rawsocket.UpdateRTOCap.
func updateRTOCap(socket net.Conn, wasCapped bool) (isCapped bool) {
	controlSocket(socket, func(descriptor uintptr) { isCapped = rawsocket.UpdateRTOCap(int(descriptor), wasCapped) })
	return isCapped
}

func removeRTOCap(socket net.Conn) {
	controlSocket(socket, func(descriptor uintptr) { rawsocket.RemoveRTOCap(int(descriptor)) })
}

// pushUnsentBytes transmits the bytes that found no route, which otherwise wait for the probe timer.
func pushUnsentBytes(socket net.Conn) {
	controlSocket(socket, func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.SOL_TCP, unix.TCP_NODELAY, 1) })
}

// setKeepAliveProbes starts or stops a TCP keepalive each second. TCP_USER_TIMEOUT overrides their maximum count.
func setKeepAliveProbes(socket net.Conn, isEnabled bool) {
	controlSocket(socket, func(descriptor uintptr) {
		value := 0
		if isEnabled {
			value = 1
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_TCP, unix.TCP_KEEPIDLE, 1)
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_TCP, unix.TCP_KEEPINTVL, 1)
		}
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_KEEPALIVE, value)
	})
}

// readTCPState returns false if socket is closed or has no TCP descriptor.
func readTCPState(socket net.Conn) (state tcpState, ok bool) {
	controlSocket(socket, func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.SOL_TCP, unix.TCP_INFO)
		if ok = err == nil; ok {
			now := readClock()
			// Data that cannot leave is never retransmitted. The probe timer counts for it instead, both
			// behind a zero window and after the removal of the source address. Every ACK clears Probes.
			state = tcpState{
				readAt: now, acknowledgedAt: now - time.Duration(info.Last_ack_recv)*time.Millisecond,
				timeoutCount: int(info.Retransmits) + int(info.Probes),
			}
		}
	})
	return state, ok
}
