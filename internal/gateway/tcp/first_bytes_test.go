package tcp_test

import (
	"net"
	"testing"
	"time"
)

// No segment has shown the guest's socket before the outage, and its next retransmission is 5 s after the resume.
func TestLostFirstBytesContinueAfterAnOutage(t *testing.T) {
	t.Parallel()
	const outage, greeting = 7500 * time.Millisecond, "hello"
	for name, isProbeAnswered := range map[string]bool{"answer without D-SACK": true, "lost answer": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startDriver(t, newLinuxPeerFactory("tcp_dsack"), guestEndpoint.Port())
			paused := make(chan struct{})
			d.serve(func(conn net.Conn) error {
				<-paused
				_, err := conn.Write([]byte(greeting))
				<-t.Context().Done()
				return err
			})
			hasAnswer := false
			d.filter = func(direction int, _ []byte) bool {
				hasAnswer = direction != toGuest && d.isConnected
				return !hasAnswer || isProbeAnswered
			}
			d.runUntil(func() bool { return hasAnswer })
			d.filter = func(int, []byte) bool { return false }
			d.conn.Pause()
			close(paused)
			d.runFor(outage)
			d.filter = nil
			d.conn.Resume()
			start := d.now
			d.runUntil(func() bool { return string(d.received) == greeting })
			if stall := d.now - start; stall > stallLimit {
				t.Errorf("the greeting arrived after %s, expected at most %s", stall, stallLimit)
			}
		})
	}
}
