package relay

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/net/rawsocket"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// canFindFin is true if hasReceivedFin is exact.
const canFindFin = true

func hasReceivedFin(raw syscall.RawConn) (hasFin bool) {
	err := raw.Control(func(descriptor uintptr) { hasFin = rawsocket.HasReceivedFin(int(descriptor)) })
	return err == nil && hasFin
}

// hasUnreadInput also counts the bytes that preceded a reset, which only Linux keeps readable.
func hasUnreadInput(raw syscall.RawConn) bool {
	var size int
	err := controlDescriptor(raw, func(descriptor int) (err error) {
		size, err = unix.IoctlGetInt(descriptor, unix.SIOCINQ)
		return err
	})
	return err == nil && size > 0
}

// readOrphanedInput returns up to maxSize bytes of the receive queue, if the peer's kernel still holds further ones of a closed socket.
// It never takes the end of the stream or an error.
func readOrphanedInput(raw syscall.RawConn, maxSize int) (data []byte) {
	_ = raw.Control(func(descriptor uintptr) { // A closed socket has no input.
		if size, _ := unix.IoctlGetInt(int(descriptor), unix.SIOCINQ); min(size, maxSize) > 0 && rawsocket.IsPeerOrphaned(int(descriptor)) {
			data = make([]byte, min(size, maxSize))
			count, _, _ := unix.Recvfrom(int(descriptor), data, unix.MSG_DONTWAIT)
			data = data[:max(count, 0)]
		}
	})
	return data
}

func getTCPInfo(raw syscall.RawConn) (info *unix.TCPInfo, err error) {
	err = controlDescriptor(raw, func(descriptor int) (err error) {
		info, err = unix.GetsockoptTCPInfo(descriptor, unix.SOL_TCP, unix.TCP_INFO)
		return err
	})
	return info, err
}

// hasPendingOutput reports whether an open connection has output that its peer has not acknowledged.
func hasPendingOutput(raw syscall.RawConn) bool {
	info, err := getTCPInfo(raw)
	return err == nil && info.State != unix.BPF_TCP_CLOSE && (info.Unacked > 0 || info.Notsent_bytes > 0)
}

// waitUntilAcknowledged polls, because no event reports an empty send queue.
func waitUntilAcknowledged(raw syscall.RawConn) {
	for interval := time.Millisecond; hasPendingOutput(raw); interval = min(2*interval, resetPollInterval) {
		time.Sleep(interval)
	}
}

// resetIfAcknowledged makes the close of a loopback socket send a RST, unless that would discard output.
// The peer still reads what it has acknowledged, and its next write fails.
func resetIfAcknowledged(raw syscall.RawConn) {
	if !hasPendingOutput(raw) {
		// An error means that the socket is closed.
		_ = sharedFile{raw: raw}.SetLinger(0)
	}
}

// enlargeOutput raises the capacity of a pipe or a Unix socket as far as this process may, which wakes a blocked write.
func enlargeOutput(raw syscall.RawConn) {
	// Other kinds of file keep their capacity.
	_ = raw.Control(func(descriptor uintptr) {
		const maxSize = 2 * frame.MaxWindow
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF, maxSize)
		current, err := unix.FcntlInt(descriptor, unix.F_GETPIPE_SZ, 0)
		for size := maxSize; err == nil && size > current; size /= 2 {
			if _, err := unix.FcntlInt(descriptor, unix.F_SETPIPE_SZ, size); err == nil {
				return
			}
		}
	})
}

// newProgressClock returns a localEnd.getOutputProgress for a TCP socket. A slow reader's window opens
// only after about 64 KiB, so it also watches the receive queue of a peer on this machine.
func newProgressClock(raw syscall.RawConn) func() time.Time {
	var readAt time.Time
	previousSize := -1
	return func() time.Time {
		_ = raw.Control(func(descriptor uintptr) { // A closed socket makes no progress.
			if size, ok := rawsocket.GetPeerUnreadSize(int(descriptor)); ok && size != previousSize {
				previousSize, readAt = size, time.Now()
			}
		})
		if sentAt := getLastSendTime(raw); sentAt.After(readAt) {
			return sentAt
		}
		return readAt
	}
}

// getLastSendTime returns the zero time if the socket is closed.
func getLastSendTime(raw syscall.RawConn) time.Time {
	info, err := getTCPInfo(raw)
	if err != nil {
		return time.Time{}
	}
	return time.Now().Add(-time.Duration(info.Last_data_sent) * time.Millisecond)
}
