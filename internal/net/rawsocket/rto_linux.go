package rawsocket

import "golang.org/x/sys/unix"

const (
	// tcpRTOMaxMillis is the socket option TCP_RTO_MAX_MS of Linux 6.15.
	tcpRTOMaxMillis = 44
	// cappedRTOMillis bounds the wait for the first retransmission after an outage.
	cappedRTOMillis = 2_000
	// defaultRTOMillis is the kernel's default, and the largest value of the option.
	defaultRTOMillis = 120_000
)

// UpdateRTOCap limits a TCP socket's retransmission timeout to 2 s while it retransmits into an
// open window, and removes the limit otherwise. It takes the previous result, and must run every few
// seconds while that is true.
//
// The limit also applies to window probes. Whatever TCP_USER_TIMEOUT says, Linux aborts a connection after
// tcp_retries2 unanswered probes, and after twice the limit with segments in flight behind a zero window.
func UpdateRTOCap(descriptor int, wasCapped bool) (isCapped bool) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.SOL_TCP, unix.TCP_INFO)
	isCapped = err == nil && info.Retransmits > 0 && info.Unacked > 0 && info.Snd_wnd > 0
	if isCapped && !wasCapped {
		// An older kernel lacks the option and backs off to 2 minutes.
		_ = unix.SetsockoptInt(descriptor, unix.SOL_TCP, tcpRTOMaxMillis, cappedRTOMillis)
	} else if wasCapped && !isCapped {
		RemoveRTOCap(descriptor)
	}
	return isCapped
}

// RemoveRTOCap undoes UpdateRTOCap.
func RemoveRTOCap(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.SOL_TCP, tcpRTOMaxMillis, defaultRTOMillis)
}
