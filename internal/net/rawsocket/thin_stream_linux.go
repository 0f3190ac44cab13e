package rawsocket

import "golang.org/x/sys/unix"

const (
	// tcpRTOMinMicros is TCP_RTO_MIN_US of Linux 6.15.
	tcpRTOMinMicros    = 45
	shortenedRTOMicros = 20_000
)

// ShortenRetransmissions makes a connection between two nodes recover sooner from heavy loss. Its timeout
// follows the round trip down to 20 ms instead of 200 ms, and does not back off at first while little is in flight.
func ShortenRetransmissions(descriptor int) {
	// An older kernel lacks the first option, and recovers later.
	_ = unix.SetsockoptInt(descriptor, unix.SOL_TCP, tcpRTOMinMicros, shortenedRTOMicros)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
}
