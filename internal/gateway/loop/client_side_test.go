package loop

import (
	"crypto/ed25519"
	"testing"

	"github.com/ovgate/ovgate/internal/gateway/session"
)

// The gateway's budget for handshakes includes the descriptors of such sessions.
func TestDetachedSessionCountsAsSocketlessUntilItsEnd(t *testing.T) {
	loop := newTransferLoop(t)
	loop.attachKey = new([ed25519.PublicKeySize]byte)
	s, _ := loop.startSession(t)
	loop.answerPackets()
	requireCount := func(state string, expected int32) {
		t.Helper()
		if count := loop.config.Counts.Socketless.Load(); count != expected {
			t.Errorf("the count is %d for %s session, expected %d", count, state, expected)
		}
	}
	requireCount("an attached", 0)
	s.OnClientLoss(session.LossReset)
	requireCount("a detached", 1)
	s.evict(session.NewReset("deleted"), 0)
	requireCount("an ended", 0)
}
