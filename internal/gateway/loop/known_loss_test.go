package loop

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

// The locations are those of "loadvm", which pauses the guest and continues an earlier copy in the same process.
// A copy that has lost input marks no answer with a D-SACK block.
func TestKnownBugRestoreOnTheSameHostContinuesASession(t *testing.T) {
	guest := startAdvancedGuest(t)
	guest.config.HostTimeout = time.Hour
	guest.moveRoute(guest.leg.route, model.Location{VM: fuzzHeader.VM, Epoch: 1002, State: model.StatePaused, Host: guest.destination, Source: guest.destination.Name})
	guest.now += minRestoreDuration
	guest.announceRun(guest.destination, 1003, 0)
	// The earlier copy lacks the upload that the discarded one has acknowledged. A lenient check would decide within these probes.
	for range 10 {
		guest.now += time.Second
		guest.stack.RunTimers()
		guest.leg.conn.Transmit(tcp.Allowance{DataSize: 100})
		if !guest.sendAck(guest.destination, 1003, 0) || !guest.leg.isRelaying() || guest.leg.conn.IsCheckingLineage() {
			t.Fatal("the gateway doubts the earlier copy; if the bug is fixed, update the known issues")
		}
	}
}

// The agent has the placement's epoch before the gateway, and the guest's second ACK overtakes its first.
func TestKnownBugLateAckWithThePlacementsEpochResetsASession(t *testing.T) {
	guest := startAdvancedGuest(t)
	guest.leg.Write([]byte("more"))
	guest.leg.conn.Transmit(tcp.Allowance{DataSize: 100})
	guest.sendAck(guest.destination, 1002, len("uploadmore"))
	guest.moveRoute(guest.leg.route, model.Location{VM: fuzzHeader.VM, Generation: 1, Epoch: 1002, State: model.StateRunning, Host: guest.destination})
	guest.runLineageProbes()
	if guest.sendAck(guest.destination, 1002, len("upload")); guest.leg.isRelaying() {
		t.Error("the session continues, expected a reset; if the bug is fixed, update the known issues")
	}
}

func TestKnownBugClientThatIsKilledAfterTheCommitLosesBytesBeyond64KiB(t *testing.T) {
	const frameSize, frameCount, earlySize = 8 << 10, 9, len("hello")
	holder, s, client := freezeSession(t)
	holder.receiveStep(transfer.KindStored)
	var records []byte
	for range frameCount {
		records = append(records, client.encryptRecord(t, append(frame.AppendHeader(nil, frame.TypeData, frameSize), make([]byte, frameSize)...))...)
	}
	records = append(records, client.encryptRecord(t, frame.AppendOffset(nil, frame.TypeFin, frame.Offset(earlySize+frameCount*frameSize)))...)
	result := make(chan error, 1)
	go func() {
		_, err := client.Conn.Write(records)
		result <- errors.Join(err, client.Close())
	}()
	var report *ovgatev1.TransferClientLoss
	for deadline := time.Now().Add(time.Minute); report == nil && time.Now().Before(deadline); {
		holder.runTasks()
		holder.handleQueuedEvents()
		s.client.HandleEvents(unix.EPOLLIN | unix.EPOLLRDHUP)
		holder.finishIteration(0)
		report = holder.fleet.messages[len(holder.fleet.messages)-1].GetClientLoss()
	}
	if len(report.GetData()) != 64<<10 || report.GetFin() != nil {
		t.Fatalf("the successor gets %d of %d bytes, expected 64 KiB and no FIN; if the bug is fixed, update the known issues", len(report.GetData()), frameCount*frameSize)
	}
	requireSuccess(t, <-result)
}

// The guest has no timestamps, and has returned with all of its state.
func TestKnownBugPlacementAfterAMigrationBackResetsAGuestWithoutTimestamps(t *testing.T) {
	guest := startAdvancedGuest(t)
	guest.moveRoute(guest.leg.route, model.Location{VM: fuzzHeader.VM, Generation: 1, Epoch: 2, State: model.StateRunning, Host: guest.source})
	if guest.sendAck(guest.source, 2, len("upload")); guest.leg.isRelaying() {
		t.Error("the session continues, expected a reset; if the bug is fixed, update the known issues")
	}
}

func TestKnownBugOldAgentResetsAMovedSession(t *testing.T) {
	for _, lacksFencing := range []bool{false, true} {
		loop := storeSession(t)
		loop.fleet.lacksFencing = lacksFencing
		s := loop.transfers.holdings[loop.key].session
		loop.receiveStep(transfer.KindCommit)
		loop.advanceTime(2 * tickleInterval)
		if hasFailed := s.machine.State() >= session.Failed; hasFailed != lacksFencing {
			t.Errorf("hasFailed is %t while lacksFencing is %t; if the bug is fixed, update the known issues", hasFailed, lacksFencing)
		}
	}
}

// fixedLocationFleet has no newer location of any VM.
type fixedLocationFleet struct{ FailoverFleet }

func (fixedLocationFleet) RefreshLocation(known model.Location) model.Location { return known }

// No agent answers, as if each datagram were lost.
func TestKnownBugEndOfASessionWithFailoverIsSentOnce(t *testing.T) {
	loop, s, _ := freezeSession(t)
	loop.receiveStep(transfer.KindRefused)
	loop.fleet.FailoverFleet, s.request.AllowsFailover = fixedLocationFleet{}, true
	s.resetLegs(ovgatev1.ErrorCode_ERROR_CODE_CONNECTION_RESET, "the session was deleted")
	loop.advanceTime(90 * time.Second)
	noticeCount := 0
	for _, claims := range loop.fleet.claims {
		if claims.GetReplayNotice().GetHasEnded() {
			noticeCount++
		}
	}
	if noticeCount != 1 {
		t.Errorf("noticeCount is %d, expected 1; if the bug is fixed, update the known issues", noticeCount)
	}
}
