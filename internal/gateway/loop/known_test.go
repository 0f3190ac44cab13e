package loop

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/gateway/transfer"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

func TestKnownBugOldAgentsGuestGetsNoResetOfAMovedSession(t *testing.T) {
	loop := storeSession(t)
	loop.fleet.lacksFencing = true
	loop.receiveStep(transfer.KindCommit)
	loop.advanceTime(2 * tickleInterval)
	if segments := loop.takeSegments(); len(segments)+len(loop.legs)+len(loop.fleet.claims) > 0 {
		t.Errorf("%d segments, %d guest legs and %d claims could reset the guest, expected none; if the bug is fixed, update the known issues",
			len(segments), len(loop.legs), len(loop.fleet.claims))
	}
}

func TestKnownBugClientWithoutASuccessorPreventsEachTransfer(t *testing.T) {
	loop, s, _ := freezeSession(t)
	loop.receiveStep(transfer.KindRefused)
	for range 3 {
		loop.advanceTime(time.Second)
		loop.answerPackets()
		loop.advanceTime(maxRetryDelay)
		if loop.fleet.messages = nil; !s.canTransfer() {
			t.Fatal("canTransfer is false after maxRetryDelay")
		}
		s.prepareTransfer(otherGateway)
		s.OnClientUnready()
		loop.advanceTime(prepareTimeout + unreadyExtension + time.Second)
		if len(loop.fleet.messages) > 0 || s.transit != nil {
			t.Fatalf("the holder has sent %v, expected a cancellation without a freeze; if the bug is fixed, update the known issues", loop.fleet.messages)
		}
	}
}
