package stream

import (
	"fmt"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/util/bytequeue"
)

// UnlimitedCredit is more than a peer can ever receive.
const UnlimitedCredit = 1 << 60

// Sender holds a stream's bytes until the peer no longer needs them. It holds no memory while it has none.
// The zero value is the start of a stream with frame.InitialCredit, and forgets each byte once it is sent.
type Sender struct {
	queue     bytequeue.Queue
	confirmed frame.Offset
	// addedCredit is the credit limit minus frame.InitialCredit.
	addedCredit int64
	// nextIndex and sentSize are the offsets next and sent, relative to confirmed.
	nextIndex, sentSize int32
	isRetaining         bool
	// hasSentFin is set once any connection has been given the FIN. isFinLost is set while the present one has not.
	hasSentFin, isFinLost bool
}

// EnableRetention keeps the bytes that are sent from now on until Confirm covers them.
func (sender *Sender) EnableRetention() { sender.isRetaining = true }

// SentOffset returns the number of bytes that have been sent at least once.
func (sender *Sender) SentOffset() frame.Offset {
	return sender.confirmed + frame.Offset(sender.sentSize)
}

// UnconfirmedSize returns the number of bytes that have been sent and are still held.
func (sender *Sender) UnconfirmedSize() int { return int(sender.sentSize) }

// LostSize returns the number of bytes that were sent on an earlier connection, and must be sent again.
func (sender *Sender) LostSize() int { return int(sender.sentSize - sender.nextIndex) }

// UnsentSize returns the number of bytes that have never been sent.
func (sender *Sender) UnsentSize() int { return sender.queue.Len() - int(sender.sentSize) }

// IsFlushed reports whether the present connection has been given every byte.
func (sender *Sender) IsFlushed() bool { return int(sender.nextIndex) == sender.queue.Len() }

// Credit returns the number of bytes that may be sent beyond SentOffset.
func (sender *Sender) Credit() int {
	return int(frame.InitialCredit + sender.addedCredit - int64(sender.SentOffset()))
}

// AddCredit takes a Credit frame. A negative increment gives up credit, and must not exceed Credit.
func (sender *Sender) AddCredit(increment int) {
	sender.addedCredit = min(sender.addedCredit+int64(increment), UnlimitedCredit)
}

// Append copies data to the end of the stream.
func (sender *Sender) Append(data []byte) { sender.queue.Append(data) }

// AppendSent is Append and MarkSent for data that the caller sends itself. It requires IsFlushed, and Credit for data.
func (sender *Sender) AppendSent(data []byte) {
	if sender.isRetaining {
		sender.queue.Append(data)
	}
	sender.MarkSent(len(data))
}

// PeekLost returns the next contiguous bytes to send again, which need no credit. They are valid until the Sender changes.
func (sender *Sender) PeekLost() []byte {
	data := sender.queue.Peek(int(sender.nextIndex))
	return data[:min(len(data), sender.LostSize())]
}

// PeekNext returns the lost bytes of PeekLost if there are any, and otherwise unsent ones within the credit.
func (sender *Sender) PeekNext() []byte {
	if sender.LostSize() > 0 {
		return sender.PeekLost()
	}
	data := sender.queue.Peek(int(sender.nextIndex))
	return data[:min(len(data), sender.Credit())]
}

// ReadSent returns a copy of the bytes from start to end, which must have been sent and not confirmed.
func (sender *Sender) ReadSent(start, end frame.Offset) ([]byte, error) {
	if start < sender.confirmed || start > end || end > sender.SentOffset() {
		return nil, fmt.Errorf("the peer asks for the offsets %d to %d, expected a part of %d to %d", start, end, sender.confirmed, sender.SentOffset())
	}
	data := make([]byte, end-start)
	sender.queue.CopyTo(data, int(start-sender.confirmed))
	return data, nil
}

// MarkSent records that the present connection has been given the first size bytes of PeekNext.
func (sender *Sender) MarkSent(size int) {
	sender.nextIndex += int32(size)
	sender.sentSize = max(sender.sentSize, sender.nextIndex)
	if !sender.isRetaining {
		sender.discardConfirmed(sender.sentSize)
	}
}

// TakeFin reports whether the caller, whose stream has ended, must send its FIN now. That holds once
// for each connection on which the peer lacks it.
func (sender *Sender) TakeFin() bool {
	isDue := sender.IsFlushed() && (!sender.hasSentFin || sender.isFinLost)
	if isDue {
		sender.hasSentFin, sender.isFinLost = true, false
	}
	return isDue
}

// HasSentFin reports whether TakeFin has ever reported true.
func (sender *Sender) HasSentFin() bool { return sender.hasSentFin }

// Confirm takes an Ack frame of the present connection. Frames may overtake each other inside the peer, so it ignores a lower offset.
func (sender *Sender) Confirm(offset frame.Offset) error {
	if next := sender.confirmed + frame.Offset(sender.nextIndex); offset > next {
		return fmt.Errorf("acknowledged offset is %d, expected at most %d", offset, next)
	}
	if offset > sender.confirmed {
		sender.discardConfirmed(int32(offset - sender.confirmed))
	}
	return nil
}

func (sender *Sender) discardConfirmed(size int32) {
	sender.queue.Discard(int(size))
	sender.confirmed += frame.Offset(size)
	sender.nextIndex, sender.sentSize = sender.nextIndex-size, sender.sentSize-size
}

// Rewind continues on a new connection at the peer's state. It fails without a change if that would leave a gap,
// or if the peer states what it cannot have. It confirms nothing: a gateway confirms only what the guest has.
func (sender *Sender) Rewind(state *ovgatev1.ReceiverState) error {
	offset, limit, sent := frame.Offset(state.GetOffset()), frame.Offset(state.GetCreditLimit()), sender.SentOffset()
	switch {
	case offset < sender.confirmed || offset > sent:
		return fmt.Errorf("the peer continues at offset %d, expected %d to %d", offset, sender.confirmed, sent)
	case state.GetHasFin() && (!sender.hasSentFin || offset != sent):
		return fmt.Errorf("the peer has a FIN at offset %d, where none was sent", offset)
	case limit < sent || limit-offset > frame.MaxWindow:
		return fmt.Errorf("the peer's credit limit is %d, expected %d to %d", limit, sent, offset+frame.MaxWindow)
	}
	sender.nextIndex, sender.isFinLost = int32(offset-sender.confirmed), sender.hasSentFin && !state.GetHasFin()
	sender.addedCredit = int64(limit) - frame.InitialCredit
	return nil
}

// DiscardUnsent removes the bytes that have never been sent, and returns their number. Only further discarded bytes may follow them.
func (sender *Sender) DiscardUnsent() int {
	size := sender.UnsentSize()
	sender.queue.Truncate(int(sender.sentSize))
	return size
}

// DisableRetention forgets the sent bytes, for a peer that needs none of them again.
func (sender *Sender) DisableRetention() {
	sender.isRetaining, sender.isFinLost = false, false
	sender.discardConfirmed(sender.sentSize)
	sender.nextIndex = 0
}

// Compact returns the memory that an earlier burst has left.
func (sender *Sender) Compact() { sender.queue.Compact() }
