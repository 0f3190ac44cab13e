package session

import (
	"errors"
	"time"

	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/protocol/stream"
)

// The client's protocol violations.
var (
	errNotOpen        = errors.New("the client sent stream frames before the session was open")
	errCloseBeforeFin = errors.New("the client closed its connection before its FIN")
)

// Direction counts the progress of one byte stream, which the gateway receives.
type Direction struct {
	stream.Receiver
	// ByteCount is the number of bytes that the receiving leg has taken.
	ByteCount uint64
	// LastProgress is the time at which ByteCount last grew, or at which the first byte was discarded.
	LastProgress time.Duration
}

// Queued returns the number of bytes that the gateway holds.
func (direction *Direction) Queued() int { return direction.Window.Buffered() }

// streams relays the bytes of both directions within their credit. It does not know the session's state.
type streams struct {
	client  Client
	owner   Owner
	account *Account

	ToGuest, ToClient Direction
	// output holds the guest's bytes while the client has no credit or the owner admits none. If the
	// session can reattach, it also holds them from then until the client confirms them.
	output stream.Sender
	// windowStepAt is the time of the last step of reopenGuestWindow.
	windowStepAt time.Duration
	// outputReservation is the part of the account that covers the queue of the client leg, and the unconfirmed bytes.
	outputReservation int32
	// withheldWindow is the part of the guest's window that covers the rest of those.
	withheldWindow int32
	// inputReservation is the part of the account that covers the overhead of a plain leg's receive buffer.
	inputReservation int32
	// windowReservation is the sum of the results of ReserveWindowMemory.
	windowReservation int32
	// isDetached is set while the session waits for the client's next connection.
	isDetached bool
	// isAckRequested is set from an AckRequest frame until the next Ack.
	isAckRequested bool
	// isDiscarding is set once the client takes no more bytes.
	isDiscarding, hasDiscardedData bool
}

// ClientCredit returns the number of bytes that the client can still take.
func (s *streams) ClientCredit() int { return s.output.Credit() }

// IsFlushed reports whether the client's leg has taken everything that the guest sent.
func (s *streams) IsFlushed() bool { return s.output.IsFlushed() }

// mayBlockClient reports whether the client may have used up its credit. A plain leg reads only half
// of the window, and up to a quarter has not been returned.
func (s *streams) mayBlockClient() bool {
	return !s.ToGuest.HasFin() && s.ToGuest.Queued() >= s.ToGuest.Window.Size()/4
}

// mayBlockGuest reports whether the guest may have used up its window, of which up to a quarter has not been returned.
func (s *streams) mayBlockGuest() bool {
	return s.ToClient.Queued()+int(s.withheldWindow) >= s.ToClient.Window.Size()/2
}

func (s *streams) hasGuestWrittenSince(start time.Duration) bool {
	return !s.IsFlushed() || (s.ToClient.ByteCount > 0 && s.ToClient.LastProgress > start)
}

// countTakenBytes returns the wrapped number of the guest's bytes that have left the client leg's queue.
func (s *streams) countTakenBytes() uint32 {
	return uint32(s.ToClient.ByteCount) - uint32(s.getQueuedSize())
}

// getQueuedSize returns the number of sent bytes that the client's machine is not known to have.
func (s *streams) getQueuedSize() int {
	if s.isDetached {
		return s.output.UnconfirmedSize()
	}
	return s.client.GetQueuedSize() + s.output.LostSize()
}

// countReadBytes is countTakenBytes without the bytes that are known to wait in the client's own socket.
func (s *streams) countReadBytes() uint32 {
	// In this order, a segment that arrives between the two queries cannot count as read.
	takenCount := s.countTakenBytes()
	unreadSize, _ := s.client.GetPeerUnreadSize()
	return takenCount - uint32(unreadSize)
}

func (s *streams) relayToGuest(data []byte) error {
	err := s.ToGuest.ReceiveData(len(data))
	if err == nil {
		s.owner.WriteToGuest(data)
	}
	return err
}

func (s *streams) relayFinToGuest() error {
	err := s.ToGuest.ReceiveFin()
	if err == nil {
		s.owner.SendFinToGuest()
	}
	return err
}

// returnCredit accounts for count bytes that the guest has acknowledged.
func (s *streams) returnCredit(count int, now time.Duration) {
	s.ToGuest.ByteCount += uint64(count)
	s.ToGuest.LastProgress = now
	s.client.QueueAck(frame.Offset(s.ToGuest.ByteCount))
	s.sendCredit(s.consumeWindow(&s.ToGuest.Window, count, frame.MaxWindow, now))
}

func (s *streams) sendCredit(increment int) {
	if increment > 0 && !s.ToGuest.HasFin() {
		s.client.SendCredit(increment, s.ToGuest.Window.Size())
	}
}

// relayToClient fails if data exceeds the granted window.
func (s *streams) relayToClient(data []byte, now time.Duration) error {
	if err := s.ToClient.ReceiveData(len(data)); err != nil {
		return err
	}
	if s.isDiscarding {
		s.countDiscarded(len(data), now)
		return nil
	}
	// Nothing else flushes the output until the client returns credit, which it may have no reason to do.
	for s.IsFlushed() {
		count := s.sendToClient(data[:min(len(data), s.output.Credit())])
		if count == 0 {
			break
		}
		s.output.AppendSent(data[:count])
		s.countSent(count, now)
		data = data[count:]
	}
	s.output.Append(data)
	return nil
}

// flushOutput sends what the client has lost with its previous connection, then the held bytes, and then the FIN.
func (s *streams) flushOutput(now time.Duration) {
	if s.isDiscarding {
		s.countDiscarded(s.output.DiscardUnsent(), now)
	}
	for !s.IsFlushed() {
		isRepeated := s.output.LostSize() > 0
		count := s.sendToClient(s.output.PeekNext())
		if count == 0 {
			return
		}
		if s.output.MarkSent(count); !isRepeated {
			s.countSent(count, now)
		}
	}
	// A stream that has lost bytes at the gateway gets no FIN.
	isComplete := s.ToClient.HasFin() && s.ToClient.Offset() == s.output.SentOffset()
	if isComplete && !s.isDetached && s.output.TakeFin() {
		s.client.SendFin(s.output.SentOffset())
	}
}

// sendToClient returns the number of bytes of data that the client's leg took.
func (s *streams) sendToClient(data []byte) int {
	if len(data) == 0 || s.isDetached {
		return 0
	}
	count := s.owner.AdmitOutput(min(len(data), frame.MaxDataSize))
	if count > 0 {
		s.client.SendData(data[:count])
	}
	return count
}

func (s *streams) countSent(count int, now time.Duration) {
	s.ToClient.ByteCount += uint64(count)
	s.ToClient.LastProgress = now
	s.returnGuestWindow(count, now)
}

func (s *streams) countDiscarded(count int, now time.Duration) {
	if count == 0 {
		return
	}
	if !s.hasDiscardedData {
		s.hasDiscardedData, s.ToClient.LastProgress = true, now
	}
	s.returnGuestWindow(count, now)
}

func (s *streams) returnGuestWindow(count int, now time.Duration) {
	if increment := s.consumeWindow(&s.ToClient.Window, count, maxGuestWindow, now); increment > 0 {
		increment -= s.removeWindowSteps(increment)
		s.withheldWindow += int32(increment)
		s.grantGuestWindow(now)
	}
}
