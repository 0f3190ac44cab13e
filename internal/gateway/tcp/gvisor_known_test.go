package tcp_test

import (
	"bytes"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// receiveSmallWrites is receiveBytes for an application that writes one small message in each step. It returns the received size.
func (d *download) receiveSmallWrites(duration time.Duration) int {
	initialSize := len(d.received)
	for range duration / downloadStep {
		d.clock.Advance(downloadStep)
		d.now = d.clock.getTime()
		d.deliverPackets()
		d.runGateway()
		if d.socket == nil {
			d.socket, _, _ = d.listener.Accept(nil) // It fails until the handshake is complete.
		} else {
			if len(d.unwritten) == 0 {
				d.unwritten = make([]byte, 500)
				_, _ = d.source.Read(d.unwritten)
			}
			count, err := d.socket.Write(bytes.NewReader(d.unwritten), tcpip.WriteOptions{})
			d.requireSuccess(err)
			d.unwritten = d.unwritten[count:]
		}
		for packet := d.link.Read(); packet != nil; packet = d.link.Read() {
			d.sendPacket(1-toGuest, packet.ToView().ToSlice())
			packet.DecRef()
		}
	}
	return len(d.received) - initialSize
}

// It saturates a CPU, so it precedes the parallel tests, whose Linux guests have real timers.
func TestKnownBugDescheduledGVisorGuestRetransmitsSmallSegmentsSlowly(t *testing.T) {
	const slowSize = 100_000
	for deschedulingPeriod, expectsSlowRate := range map[int64]bool{0: false, 23: true} {
		d := startDownload(t, 2*time.Millisecond)
		d.receiveSmallWrites(500 * time.Millisecond)
		d.isCut = true
		d.receiveSmallWrites(time.Second)
		d.isCut = false
		d.clock.deschedulingPeriod.Store(deschedulingPeriod)
		if size := d.receiveSmallWrites(2 * time.Second); (size < slowSize) != expectsSlowRate {
			t.Errorf("descheduling period %d: %d bytes have arrived after the cut, expected fewer than %d: %t; if the bug is fixed, update the known issues",
				deschedulingPeriod, size, slowSize, expectsSlowRate)
		}
	}
}
