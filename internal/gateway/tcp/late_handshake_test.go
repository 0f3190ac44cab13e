package tcp_test

import (
	"testing"
	"time"
)

// The gateway resets a handshake whose probe has had no answer, and repeats it.
func TestEchoAfterAnAnswerThatIsLateInTheHandshake(t *testing.T) {
	t.Parallel()
	forEachPeer(t, guestEndpoint.Port(), func(_ *testing.T, d *driver) {
		receive := d.peer.receive
		var silenceEnd time.Time
		d.peer.receive = func(timeout time.Duration) []byte {
			if time.Now().Before(silenceEnd) {
				time.Sleep(timeout)
				return nil
			}
			packet := receive(timeout)
			if packet != nil && silenceEnd.IsZero() {
				silenceEnd = time.Now().Add(3 * time.Second) // It follows the SYN-ACK.
			}
			return packet
		}
		d.exchangeEcho(1<<19, func() bool { return true })
	})
}
