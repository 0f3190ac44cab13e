package session

import (
	"errors"
	"reflect"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/util/timerwheel"
	"github.com/ovgate/ovgate/test/testenv"
)

func TestSnapshotCoversEveryField(t *testing.T) {
	exported := `state deadline reason guestFailure undeliveredSize isDelivered mustLinger hasWrittenInOutage
		attachment.counter attachment.silentSince attachment.deadline attachment.result attachment.cause attachment.loss attachment.isEnabled
		attachment.hasResult attachment.isUnconfirmed
		streams.outputReservation streams.withheldWindow streams.isDiscarding streams.hasDiscardedData
		streams.output.queue streams.output.confirmed streams.output.addedCredit streams.output.sentSize streams.output.isRetaining streams.output.hasSentFin
		waitStart streams.inputReservation streams.windowReservation`
	// These describe the process, the client's connection, or the growth of a window.
	rebuilt := `takenCount isClientUnreachable hasRequestedCredit attachment.isResultDue
		streams.client streams.owner streams.account streams.isDetached streams.isAckRequested streams.windowStepAt streams.output.nextIndex streams.output.isFinLost`
	// These are zero in a session that can move.
	const unused = `connectDeadline isEvicted hasSilentTarget pauseWait isOverdue`
	for _, direction := range []string{" streams.ToGuest.", " streams.ToClient."} {
		for _, name := range []string{"ByteCount", "LastProgress", "Receiver.offset", "Receiver.hasFin", "Receiver.Window.growth", "Receiver.Window.buffered", "Receiver.Window.unreturned"} {
			exported += direction + name
		}
		rebuilt += direction + "Receiver.Window.periodBytes" + direction + "Receiver.Window.periodStart"
	}
	testenv.RequireListedFields(t, reflect.TypeFor[Session](), exported, rebuilt, unused)
}

func newOpenScript() *script {
	s := newScript()
	s.OnGuestConnected(s.now)
	s.EnableReattachment()
	return s
}

// importSession continues the session of previous, which has no bytes for its guest, on a gateway that has just started.
func importSession(previous *script, growthBudget int64) (*script, error) {
	s := newScript()
	s.account.limits.GrowthBudget = growthBudget
	guest := &ovgatev1.ConnectionSnapshot{Send: &ovgatev1.SendSnapshot{}}
	return s, s.Import(previous.Export(previous.now), guest, timerwheel.NewShift(int64(previous.now), s.now), s, s, s.account)
}

func (s *script) runUntilClosed() (elapsed time.Duration) {
	start := s.now
	for ; s.State() != Closed; s.now += time.Second {
		s.OnTimer(s.now)
	}
	return s.now - time.Second - start
}

func TestTransferKeepsTheElapsedTimeOfTimeouts(t *testing.T) {
	for name, test := range map[string]struct {
		loss           Loss
		elapsed, total time.Duration
	}{
		"reattach timeout": {LossReset, 7 * time.Second, 10 * time.Second},
		"client timeout":   {LossTimeout, 40 * time.Minute, idleClientTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			holder := newOpenScript()
			holder.OnClientLoss(test.loss, holder.now)
			holder.now += test.elapsed
			successor, err := importSession(holder, 0)
			if err != nil {
				t.Fatal(err)
			}
			if remaining := successor.runUntilClosed(); remaining != test.total-test.elapsed {
				t.Errorf("the session has ended %s after its transfer, expected %s", remaining, test.total-test.elapsed)
			}
		})
	}
}

func TestEndOfTheEarlierConnectionReachesTheSuccessor(t *testing.T) {
	for loss, expected := range map[Loss]time.Duration{LossEnd: 0, LossReset: 10 * time.Second, LossTimeout: idleClientTimeout} {
		successor, err := importSession(newOpenScript(), 0)
		if err != nil {
			t.Fatal(err)
		}
		successor.OnEarlierClientLoss(loss, successor.now)
		if elapsed := max(0, successor.runUntilClosed()); elapsed != expected {
			t.Errorf("after loss %d, the session has ended in %s, expected %s", loss, elapsed, expected)
		}
	}
}

func TestImportReservesTheWindowsBeyond4GiB(t *testing.T) {
	const budget, size = 64 << 20, 5 << 30
	holder := newOpenScript()
	holder.account.limits.GrowthBudget = budget
	for data := make([]byte, frame.InitialCredit/2); holder.ToGuest.ByteCount < size; holder.actions = nil {
		holder.OnClientData(data, holder.now)
		holder.OnGuestAcknowledged(len(data), false, holder.now)
	}
	reserved := holder.account.reserved.Load()
	if successor, err := importSession(holder, reserved); !errors.Is(err, ErrNoMemory) || successor.account.reserved.Load() != 0 {
		t.Errorf("with a budget of %d bytes, Import returned %v and reserved %d, expected ErrNoMemory and 0", reserved, err, successor.account.reserved.Load())
	}
	successor, err := importSession(holder, budget)
	if err != nil || successor.account.reserved.Load() != reserved || successor.ToGuest.Offset() != size || successor.ToGuest.CreditLimit() != holder.ToGuest.CreditLimit() {
		t.Fatalf("Import returned %v, reserved %d bytes and continues at %v, expected %d and %v", err, successor.account.reserved.Load(), successor.ToGuest.State(), reserved, holder.ToGuest.State())
	}
	holder.Vacate()
	successor.Evict(vmGone, 0, successor.now)
	if remaining := [2]int64{holder.account.reserved.Load(), successor.account.reserved.Load()}; remaining != [2]int64{} {
		t.Errorf("%v bytes stay reserved, expected none", remaining)
	}
}
