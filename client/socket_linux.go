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

// configureRetransmission makes the kernel retransmit often during an outage, and for longer than
// clientTimeout, after which the monitor ends the session. It ignores errors: without the options
// the session works too, and recovers later.
func configureRetransmission(socket net.Conn, clientTimeout time.Duration) {
	conn, ok := socket.(syscall.Conn)
	if !ok {
		return
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(descriptor uintptr) {
		// Without a user timeout, the kernel would give up after 15 of the shorter timeouts.
		userTimeout := min(clientTimeout.Milliseconds()+time.Minute.Milliseconds(), math.MaxInt32)
		if unix.SetsockoptInt(int(descriptor), unix.SOL_TCP, unix.TCP_USER_TIMEOUT, int(userTimeout)) == nil {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_TCP, tcpRTOMaxMillis, int(maxRetransmissionTimeout.Milliseconds()))
		}
	})
}
