package tcp_test

import (
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// The gateway resets a handshake whose probe has had no answer, and repeats it.
func TestEchoAfterAnAnswerThatIsLateInTheHandshake(t *testing.T) {
	t.Parallel()
	forEachPeer(t, guestEndpoint.Port(), func(t *testing.T, d *driver) {
		var initialSequences []uint32
		var silenceEnd time.Time
		d.filter = func(direction int, data []byte) bool {
			var parsed packet.Packet
			switch {
			case packet.Parse(data, &parsed) != nil || parsed.TCP == nil || !parsed.TCP.Flags().Contains(header.TCPFlagSyn):
			case direction == toGuest && !slices.Contains(initialSequences, parsed.TCP.SequenceNumber()):
				initialSequences = append(initialSequences, parsed.TCP.SequenceNumber())
			case direction != toGuest && silenceEnd.IsZero():
				silenceEnd = time.Now().Add(3 * time.Second)
			}
			return true
		}
		// The packets that follow the first SYN-ACK wait for 3 s, and for the SYN of the second handshake.
		receive := d.peer.receive
		d.peer.receive = func(timeout time.Duration) []byte {
			if !silenceEnd.IsZero() && (time.Now().Before(silenceEnd) || len(initialSequences) < 2) {
				time.Sleep(timeout)
				return nil
			}
			return receive(timeout)
		}
		d.exchangeEcho(1<<19, func() bool { return true })
		if hasAcceptedAgain := d.hasAcceptedAgain.Load(); len(initialSequences) < 2 || !hasAcceptedAgain {
			t.Errorf("the SYNs had the sequence numbers %v and a second accept is %t, expected a second handshake and accept", initialSequences, hasAcceptedAgain)
		}
	})
}
