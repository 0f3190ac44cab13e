package session

import (
	"errors"
	"fmt"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/util/timerwheel"
)

// maxSocketReservation exceeds the largest buffer of a plain leg.
const maxSocketReservation = 64 << 20

// ErrNoMemory is the refusal of a valid snapshot.
var ErrNoMemory = errors.New("the tenant's share of the memory budget does not cover the session's windows")

// CanExport reports whether the session is open, and is not about to be removed.
func (s *Session) CanExport() bool { return s.state != Connecting && s.state != Closed && !s.isEvicted }

// GetAttachCounter returns the counter of the last accepted Attach frame.
func (s *Session) GetAttachCounter() uint64 { return s.attachment.counter }

// Export copies the state of a session that CanExport. The owner passes the session no further event, and
// calls Vacate, unless the snapshot is discarded.
func (s *Session) Export(now time.Duration) *ovgatev1.StreamsSnapshot {
	snapshot := &ovgatev1.StreamsSnapshot{
		State: uint32(s.state), DeadlineAtNs: int64(s.deadline), Reason: s.reason, GuestFailure: s.guestFailure, UndeliveredSize: uint32(max(0, s.undeliveredSize)),
		IsDelivered: s.isDelivered, MustLinger: s.mustLinger, HasWrittenInOutage: s.hasWrittenInOutage, IsDiscarding: s.isDiscarding, HasDiscardedData: s.hasDiscardedData,
		ToGuest: s.ToGuest.export(), ToClient: s.ToClient.export(), Output: s.output.Export(),
		OutputReservation: uint32(s.outputReservation), WithheldWindow: uint32(s.withheldWindow),
	}
	if s.isPublished() {
		snapshot.Published = &ovgatev1.PublishedSnapshot{InputReservation: uint32(s.inputReservation), WindowReservation: uint32(s.windowReservation), TakenCount: s.takenCount}
	}
	if state := &s.attachment; state.isEnabled {
		silence, _ := s.getSilence(now)
		snapshot.Attachment = &ovgatev1.AttachmentSnapshot{
			Counter: state.counter, SilentSinceAtNs: int64(now - silence), DeadlineAtNs: int64(state.deadline), Loss: uint32(state.loss),
			HasResult: state.hasResult, Result: state.result, Cause: state.cause, IsUnconfirmed: state.isUnconfirmed,
		}
	}
	return snapshot
}

func (direction *Direction) export() *ovgatev1.DirectionSnapshot {
	return &ovgatev1.DirectionSnapshot{Receiver: direction.Export(), ByteCount: direction.ByteCount, LastProgressAtNs: int64(direction.LastProgress)}
}

func (direction *Direction) importSnapshot(snapshot *ovgatev1.DirectionSnapshot, maxWindowSize int, shift timerwheel.Shift) error {
	direction.ByteCount, direction.LastProgress = snapshot.GetByteCount(), shift.ConvertTime(snapshot.GetLastProgressAtNs())
	if direction.LastProgress == 0 {
		return errors.New("the time of the last progress is missing")
	}
	return direction.Import(snapshot.GetReceiver(), maxWindowSize)
}

// Import replaces Start. Unless the session is published, it is detached, so client is closed. guest is the snapshot of the guest's
// connection, if that is open. After a success, the owner calls either OnTimer or Vacate.
func (s *Session) Import(snapshot *ovgatev1.StreamsSnapshot, guest *ovgatev1.ConnectionSnapshot, shift timerwheel.Shift, client Client, owner Owner, account *Account) error {
	if state := snapshot.GetState(); state <= uint32(Connecting) || state >= uint32(Closed) {
		return fmt.Errorf("the state is %d, expected %d to %d", state, Open, Failed)
	}
	if snapshot.OutputReservation > 4*frame.MaxWindow || snapshot.WithheldWindow > MaxSteppedWindow || snapshot.UndeliveredSize > frame.MaxWindow {
		return fmt.Errorf("%d reserved, %d withheld or %d undelivered bytes exceed their window", snapshot.OutputReservation, snapshot.WithheldWindow, snapshot.UndeliveredSize)
	}
	*s = Session{
		streams: streams{
			client: client, owner: owner, account: account, outputReservation: int32(snapshot.OutputReservation), withheldWindow: int32(snapshot.WithheldWindow),
			isDiscarding: snapshot.IsDiscarding, hasDiscardedData: snapshot.HasDiscardedData,
		},
		state: State(snapshot.State), deadline: max(1, shift.ConvertDeadline(snapshot.DeadlineAtNs)), reason: snapshot.Reason, guestFailure: snapshot.GuestFailure,
		undeliveredSize: int32(snapshot.UndeliveredSize), isDelivered: snapshot.IsDelivered, mustLinger: snapshot.MustLinger, hasWrittenInOutage: snapshot.HasWrittenInOutage,
	}
	if state := snapshot.Attachment; state != nil {
		s.isDetached, s.attachment = true, attachment{
			isEnabled: true, counter: state.Counter, silentSince: shift.ConvertTime(state.SilentSinceAtNs), deadline: shift.ConvertDeadline(state.DeadlineAtNs),
			loss: Loss(state.Loss), hasResult: state.HasResult, isResultDue: state.HasResult, result: state.Result, cause: state.Cause, isUnconfirmed: state.IsUnconfirmed,
		}
	}
	err := errors.Join(s.ToGuest.importSnapshot(snapshot.ToGuest, frame.MaxWindow, shift), s.ToClient.importSnapshot(snapshot.ToClient, MaxSteppedWindow, shift), s.output.Import(snapshot.Output))
	if err == nil {
		err = s.checkImportedStreams(guest)
	}
	if err != nil {
		return err
	}
	if snapshot.Published != nil {
		return s.importPublished(snapshot.Published)
	}
	s.takenCount = s.countTakenBytes()
	size := s.countReservedBytes()
	if size > account.getAvailable() {
		return ErrNoMemory
	}
	account.addReservation(size)
	return nil
}

// ExceedAccount turns an Import that has returned ErrNoMemory into a success.
func (s *Session) ExceedAccount() { s.account.addReservation(s.countReservedBytes()) }

// CanExceedAccount reports whether the gateway's budget covers a session whose Import has returned ErrNoMemory.
// It leaves 1/16 of the budget to the tenants that are within their share.
func (s *Session) CanExceedAccount() bool {
	limits := s.account.limits
	return limits.reserved.Load()+int64(s.countReservedBytes()) <= limits.GrowthBudget-limits.GrowthBudget/16
}

// importPublished may exceed the account: the session's memory is in use on this machine already, and it has no other successor.
func (s *Session) importPublished(snapshot *ovgatev1.PublishedSnapshot) error {
	if size := max(snapshot.InputReservation, snapshot.WindowReservation); size > maxSocketReservation {
		return fmt.Errorf("%d bytes are reserved for the client's socket, expected at most %d", size, maxSocketReservation)
	}
	s.waitStart, s.takenCount = 1, snapshot.TakenCount
	s.inputReservation = int32(snapshot.InputReservation)
	s.account.addReservation(s.countReservedBytes() + int(s.inputReservation))
	s.addWindowReservation(int(snapshot.WindowReservation))
	return nil
}

// checkImportedStreams fails unless the session and its guest leg agree on the bytes that each holds.
func (s *Session) checkImportedStreams(guest *ovgatev1.ConnectionSnapshot) error {
	queuedSize, receive := len(guest.GetSend().GetData()), guest.GetReceive()
	switch {
	case (guest != nil) != (s.isRelaying() || s.state == GuestClosing):
		return fmt.Errorf("state %d contradicts the state of the guest's connection", s.state)
	case s.ToGuest.Window.Size() < frame.InitialCredit || s.ToGuest.ByteCount+uint64(s.ToGuest.Queued()) != uint64(s.ToGuest.Offset()):
		return fmt.Errorf("the guest has %d of %d bytes, with %d queued in a window of %d", s.ToGuest.ByteCount, s.ToGuest.Offset(), s.ToGuest.Queued(), s.ToGuest.Window.Size())
	case s.state < GuestClosing && s.output.UnsentSize() != s.ToClient.Queued():
		return fmt.Errorf("%d bytes wait for the client, expected %d", s.output.UnsentSize(), s.ToClient.Queued())
	case !s.isRelaying():
	case queuedSize != s.ToGuest.Queued() || guest.Send.GetIsFinQueued() != s.ToGuest.HasFin():
		return fmt.Errorf("%d bytes wait for the guest, expected %d, or only one leg has the client's FIN", queuedSize, s.ToGuest.Queued())
	case receive.GetHasFin() != s.ToClient.HasFin():
		return errors.New("only one leg has the guest's FIN")
	}
	return nil
}

// OnEarlierClientLoss takes the end of the client's last connection, which it had to the previous holder.
func (s *Session) OnEarlierClientLoss(loss Loss, now time.Duration) {
	switch state := &s.attachment; {
	case !s.isDetached:
	case loss == LossEnd || loss == LossAbort:
		s.OnClientLoss(loss, now)
	case state.deadline == 0:
		s.startReattachTimeout(loss, now)
	}
}

// Vacate ends a session that another gateway has. It calls neither the client leg nor the owner.
func (s *Session) Vacate() {
	s.releaseMemory()
	s.output.DisableRetention()
	s.output.DiscardUnsent()
	s.state, s.attachment, s.isDetached = Closed, attachment{}, false
}
