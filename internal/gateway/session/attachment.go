package session

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// A session that can reattach is attached or detached in each of its states (journal/reattachment.md).
//
//	Event of the present connection  The session then waits for
//	RST or FIN                       ReattachTimeout, because the client's process may have been killed
//	No answer for detachDelay        the client timeout. The gateway closes the connection, so no later RST shortens that.
//	End frame                        nothing
//
// While it is detached, the guest's bytes wait as for a client that does not read.
const detachDelay = 3 * time.Second

// The refusals of Attach. Neither changes the session.
var (
	ErrCannotReattach = errors.New("the session no longer waits for its client")
	ErrOutdatedAttach = errors.New("the client has attached a later connection")
)

type attachment struct {
	// counter is that of the last accepted Attach frame.
	counter uint64
	// silentSince is the time from which a detached session counts its client timeout.
	silentSince time.Duration
	// deadline is zero, or the end of ReattachTimeout after loss.
	deadline time.Duration
	// result is nil for success. cause is the first failure that a client without a result is told.
	result, cause *ovgatev1.Failure
	loss          Loss
	isEnabled     bool
	// hasResult is set with result. isResultDue is set while the present connection has not been given it.
	hasResult, isResultDue bool
	// isUnconfirmed is set from an Attach without KeepsConnection until the client's Ack shows that it has read Attached.
	isUnconfirmed bool
}

// EnableReattachment follows OnGuestConnected if the client has sent a key for its Attach frames.
func (s *Session) EnableReattachment() {
	s.attachment.isEnabled = true
	s.output.EnableRetention()
}

// CanReattach reports whether the end of the client's connection leaves the session open.
func (s *Session) CanReattach() bool { return s.attachment.isEnabled }

// GetConfirmedOffset returns the number of the guest's bytes that the client has confirmed.
func (s *Session) GetConfirmedOffset() frame.Offset {
	return s.output.SentOffset() - frame.Offset(s.output.UnconfirmedSize())
}

// IsDetached reports whether the session waits for the client's next connection.
func (s *Session) IsDetached() bool { return s.isDetached }

// CheckAttach returns the reason why Attach must not follow for an authenticated frame with counter.
func (s *Session) CheckAttach(counter uint64) error {
	switch {
	case !s.attachment.isEnabled:
		return ErrCannotReattach
	case counter <= s.attachment.counter:
		return ErrOutdatedAttach
	}
	return nil
}

// Attach closes the present connection and continues on client, which has been sent an Attached frame with
// the state of ToGuest. It resets the session if the client's state would leave a gap.
func (s *Session) Attach(client Client, attach *ovgatev1.Attach, now time.Duration) {
	s.client.Close()
	s.client, s.isDetached, s.isAckRequested, s.hasRequestedCredit, s.isClientUnreachable = client, false, false, false, false
	state := &s.attachment
	state.counter, state.deadline, state.isUnconfirmed, state.isResultDue = attach.Counter, 0, !attach.KeepsConnection, state.hasResult
	if err := s.output.Rewind(attach.Download); err != nil {
		failure := NewReset("client leg: " + err.Error())
		s.endReattachment(failure)
		s.client.End(failure, 0)
		s.handleClientLoss(LossAbort, now)
		return
	}
	s.client.QueueAck(frame.Offset(s.ToGuest.ByteCount))
	s.confirmOutput(frame.Offset(attach.Download.GetOffset()), now)
	if s.state == GuestReset || (s.state == Failed && !s.isEvicted) {
		s.enterState(s.state, now)
	}
	s.Flush(now)
}

// OnClientAck releases the guest's bytes before offset.
func (s *Session) OnClientAck(offset frame.Offset, now time.Duration) {
	s.attachment.isUnconfirmed, s.isAckRequested = false, false
	s.confirmOutput(offset, now)
}

func (s *Session) confirmOutput(offset frame.Offset, now time.Duration) {
	s.OnClientError(s.output.Confirm(offset), now)
	if s.withheldWindow > 0 && s.state < GuestClosing {
		s.grantGuestWindow(now)
	}
}

// CheckConnection detaches a client that does not answer. The owner calls it each second while output is unacknowledged.
func (s *Session) CheckConnection(now time.Duration) {
	if !s.attachment.isEnabled || s.isDetached {
		return
	}
	if silence, isUnreachable := s.client.GetSilence(); isUnreachable && silence >= detachDelay {
		s.detachClient(LossTimeout, now)
	}
}

func (s *Session) detachClient(loss Loss, now time.Duration) {
	silence, _ := s.client.GetSilence()
	s.client.Close()
	s.isDetached, s.attachment.silentSince = true, now-silence
	s.startReattachTimeout(loss, now)
}

func (s *Session) startReattachTimeout(loss Loss, now time.Duration) {
	// Without KeepsConnection, a client that misses Attached resets that connection itself, and tries again.
	if state := &s.attachment; loss != LossTimeout && !state.isUnconfirmed {
		state.loss, state.deadline = loss, now+s.account.limits.ReattachTimeout
		s.owner.ScheduleTimer(state.deadline)
	}
}

func (s *Session) checkReattachTimeout(now time.Duration) {
	switch state := &s.attachment; {
	case state.deadline == 0:
	case now < state.deadline:
		s.owner.ScheduleTimer(state.deadline)
	default:
		s.handleClientLoss(state.loss, now)
	}
}

// getSilence is Client.GetSilence for a session that may be detached.
func (s *Session) getSilence(now time.Duration) (silence time.Duration, isUnreachable bool) {
	if s.isDetached {
		return now - s.attachment.silentSince, true
	}
	return s.client.GetSilence()
}

// endClient is Client.End. If the session can reattach, the result follows the bytes that the client has lost, on each connection.
func (s *Session) endClient(failure *ovgatev1.Failure) (mustLinger bool) {
	state := &s.attachment
	if !state.isEnabled {
		return s.client.End(failure, s.output.SentOffset())
	}
	state.result, state.hasResult, state.isResultDue = failure, true, true
	state.cause = cmp.Or(state.cause, failure)
	s.sendResultIfDue()
	return true
}

func (s *Session) sendResultIfDue() {
	if state := &s.attachment; state.isResultDue && !s.isDetached && s.IsFlushed() {
		state.isResultDue = false
		if !s.isEvicted {
			s.owner.RequestEnd()
		}
		s.client.End(state.result, s.output.SentOffset())
	}
}

// confirmEnd answers the End frame of a client that has no result, which would otherwise repeat it on a new connection.
func (s *Session) confirmEnd() {
	if state := &s.attachment; state.isEnabled && !s.isDetached && (!state.hasResult || state.isResultDue) {
		s.client.End(NewReset("aborted by the client"), 0)
	}
}

// confirmAbort closes the connection of a client that resets the session after its bytes, and waits to learn that they have arrived.
func (s *Session) confirmAbort() {
	if s.attachment.isEnabled {
		failure := NewReset("aborted by the client")
		s.client.End(failure, 0)
		s.endReattachment(failure)
	}
	s.client.Close()
}

// abandonReattachment stops waiting for a client that has not confirmed a result.
func (s *Session) abandonReattachment(loss Loss) {
	if !s.attachment.isEnabled {
		return
	}
	failure := &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_CLIENT_TIMEOUT, Message: "the client was unreachable for longer than the gateway's client timeout"}
	if loss != LossTimeout {
		failure.Message = fmt.Sprintf("the connection to the gateway was reset or closed, and the client did not return within %v", s.account.limits.ReattachTimeout)
	}
	s.endReattachment(cmp.Or(s.attachment.cause, failure))
}

func (s *Session) endReattachment(failure *ovgatev1.Failure) {
	if s.attachment.isEnabled {
		s.attachment, s.isDetached = attachment{}, false
		s.output.DisableRetention()
		s.owner.EndReattachment(failure)
	}
}
