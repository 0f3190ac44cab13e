package loop

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/model"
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

func TestKnownBugSessionThatOpensAsAPauseBeginsCannotFailOver(t *testing.T) {
	loop := newTransferLoop(t)
	loop.attachKey = new([ed25519.PublicKeySize]byte)
	s, _ := loop.startSession(t)
	s.request.AllowsFailover = true
	loop.handleDatagram(loop.config.Socket.Endpoint(), loop.peer.receiveSegment(loop.takeSegments()[0]))
	paused := s.guest.route.location
	paused.Epoch, paused.State = paused.Epoch+1, model.StatePaused
	loop.moveRoute(s.guest.route, paused)
	loop.advanceTime(time.Second)
	if s.machine.State() != session.Open || s.guest.isProtected {
		t.Errorf("the state is %d and isProtected is %t, expected an open session without a ticket; if the bug is fixed, update the known issues", s.machine.State(), s.guest.isProtected)
	}
}
