package loop

import (
	"testing"

	"github.com/ovgate/ovgate/internal/gateway/transfer"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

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
