package relay

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// hasPendingOutput reports whether an open connection has output that its peer has not acknowledged.
func hasPendingOutput(raw syscall.RawConn) bool {
	const stateClosed = 0 // TCPS_CLOSED
	var info *unix.TCPConnectionInfo
	err := controlDescriptor(raw, func(descriptor int) (err error) {
		info, err = unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
		return err
	})
	return err == nil && info.State != stateClosed && info.Snd_sbbytes > 0
}
