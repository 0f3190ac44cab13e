package tcp_test

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// At one byte per second, the pacing delay after a segment outlasts the test, however long that waits for a CPU.
func TestPacingDelayOfALinuxGuestIsReported(t *testing.T) {
	t.Parallel()
	// Linux does not pace the first 10 segments of a connection.
	const unpacedCount, segmentSize = 10, 1000
	d := startDriver(t, newLinuxPeerFactory(), guestEndpoint.Port())
	d.useCongestionControl("reno")
	g := &pacedGuest{driver: d, socket: d.acceptSocket()}
	for range unpacedCount {
		g.writeBytes(1)
		d.runUntil(func() bool { return len(d.received) == g.writtenSize })
	}
	d.conn.Write([]byte("x")) // It carries the ACK, so that no retransmission is paced.
	d.runUntil(func() bool { return d.acknowledged == 1 })
	d.runFor(0)
	if d.pacingDelay != 0 {
		t.Fatalf("the reported pacing delay is %s before the guest paces", d.pacingDelay)
	}

	raw, err := g.socket.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, 1)
	})
	if err := errors.Join(controlErr, err); err != nil {
		t.Fatal(err)
	}
	g.writeBytes(segmentSize)
	d.runUntil(func() bool { return len(d.received) == g.writtenSize })
	for d.pacingDelay == 0 && d.now < testTimeout {
		d.conn.Write([]byte("x"))
		d.runFor(20 * time.Millisecond)
	}
	// Linux deducts the time since its previous segment, and the gateway the time until the first ACK. Both lie within d.now.
	const expected = segmentSize * time.Second
	if d.pacingDelay > expected || d.pacingDelay < expected-d.now {
		t.Errorf("the reported pacing delay is %s, expected %s less at most %s", d.pacingDelay, expected, d.now)
	}
}
