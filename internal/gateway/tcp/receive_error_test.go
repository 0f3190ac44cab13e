package tcp_test

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// getErrorAfterCut returns the pending error of a socket with IP_RECVERR whose flight a cut has lost.
// With hasHostCopy, the guest's last retransmission arrives before the resume.
func getErrorAfterCut(t *testing.T, algorithm string, hasHostCopy bool) unix.Errno {
	g := startPacedGuest(t, algorithm, nil, &pausePath{})
	raw, err := g.socket.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	controlSocket := func(control func(descriptor int) error) {
		controlErr := raw.Control(func(descriptor uintptr) { err = control(int(descriptor)) })
		if err := errors.Join(controlErr, err); err != nil {
			t.Fatal(err)
		}
	}
	controlSocket(func(descriptor int) error { return unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_RECVERR, 1) })
	g.path.edge = 0
	g.writeBytes(8 * g.mss)
	g.receiveUpTo(g.writtenSize)
	g.runFor(50 * time.Millisecond)

	g.path.isPaused = true
	g.conn.Pause()
	g.writeBytes(4 * g.mss)
	g.runFor(4 * time.Second)
	g.path.isPaused = false
	if hasHostCopy {
		g.incoming = append(g.incoming, g.path.queue[len(g.path.queue)-1])
		g.runFor(0)
	}
	g.conn.Resume()
	start := g.now
	if g.receiveUpTo(g.writtenSize); g.now-start > stallLimit {
		t.Errorf("the flight arrived after %s, expected at most %s", g.now-start, stallLimit)
	}
	var pending int
	controlSocket(func(descriptor int) (err error) {
		pending, err = unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_ERROR)
		return err
	})
	return unix.Errno(pending)
}

func TestGuestWithACopiedSegmentGetsNoICMPError(t *testing.T) {
	t.Parallel()
	for _, algorithm := range []string{"cubic", "bbr"} {
		t.Run(algorithm, func(t *testing.T) {
			t.Parallel()
			if err := getErrorAfterCut(t, algorithm, true); err != 0 {
				t.Errorf("the socket's error is %q, expected none", err)
			}
		})
	}
}

func TestKnownBugICMPErrorReachesAGuestWithoutACopy(t *testing.T) {
	t.Parallel()
	if err := getErrorAfterCut(t, "cubic", false); err != unix.ENETUNREACH {
		t.Errorf("the socket's error is %d, expected %q; if the bug is fixed, update the known issues", err, unix.ENETUNREACH)
	}
}
