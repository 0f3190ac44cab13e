package client

import (
	"math"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tcpRTOMaxMillis is the socket option TCP_RTO_MAX_MS of Linux 6.15.
	tcpRTOMaxMillis = 44
	// maxRetransmissionTimeout bounds the wait for the first retransmission after an outage.
	maxRetransmissionTimeout = 2 * time.Second
)

// controlSocket calls function, unless socket is closed or has no descriptor.
func controlSocket(socket net.Conn, function func(descriptor uintptr)) {
	if conn, ok := socket.(syscall.Conn); ok {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(function)
		}
	}
}

// configureRetransmission makes the kernel retransmit often during an outage, and for longer than
// clientTimeout, after which the monitor ends the session. It ignores errors: without the options
// the session works too, and recovers later.
func configureRetransmission(socket net.Conn, clientTimeout time.Duration) {
	controlSocket(socket, func(descriptor uintptr) {
		// Without a user timeout, the kernel would give up after 15 of the shorter timeouts.
		userTimeout := min(clientTimeout.Milliseconds()+time.Minute.Milliseconds(), math.MaxInt32)
		if unix.SetsockoptInt(int(descriptor), unix.SOL_TCP, unix.TCP_USER_TIMEOUT, int(userTimeout)) == nil {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_TCP, tcpRTOMaxMillis, int(maxRetransmissionTimeout.Milliseconds()))
		}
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
				timeoutCount: int(max(info.Retransmits, info.Probes)),
			}
		}
	})
	return state, ok
}
