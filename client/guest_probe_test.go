package client

import (
	"io"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// Without an answer, nothing shows that the guest has acknowledged the last bytes.
func TestUnansweredGuestProbeCountsAsReading(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		conn, leg := openSession(t)
		leg.send(encodeFrame(frame.TypeFin, nil))
		_, err := io.ReadAll(conn)
		check(t, err)
		waitForResult := func(expected bool) {
			t.Helper()
			for deadline := time.Now().Add(10 * maxGuestProbeDelay); conn.ProbeGuest() != expected; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("ProbeGuest returns %t, expected %t", !expected, expected)
				}
			}
		}
		waitForResult(true)
		leg.send(encodeFrame(frame.TypeGuestProbe, []byte{0}))
		waitForResult(false)
	})
}
