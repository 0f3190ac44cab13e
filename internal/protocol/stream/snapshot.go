package stream

import (
	"fmt"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// maxOffset keeps a credit limit from overflowing.
const maxOffset = 1 << 62

// Export copies the state that continues the stream in another process.
func (sender *Sender) Export() *ovgatev1.SenderSnapshot {
	data := make([]byte, sender.queue.Len())
	sender.queue.CopyTo(data, 0)
	return &ovgatev1.SenderSnapshot{
		ConfirmedOffset: uint64(sender.confirmed), Data: data, SentSize: uint32(sender.sentSize),
		CreditLimit: uint64(frame.InitialCredit + sender.addedCredit), HasSentFin: sender.hasSentFin, IsRetaining: sender.isRetaining,
	}
}

// Import is the inverse of Export for a zero Sender. Rewind must precede its next output.
func (sender *Sender) Import(snapshot *ovgatev1.SenderSnapshot) error {
	confirmed, sentSize, size, limit := snapshot.GetConfirmedOffset(), uint64(snapshot.GetSentSize()), uint64(len(snapshot.GetData())), snapshot.GetCreditLimit()
	switch {
	case sentSize > size || size > 2*frame.MaxWindow || sentSize > 0 && !snapshot.GetIsRetaining():
		return fmt.Errorf("%d of %d held bytes are sent, expected at most %d held ones, and no sent one without retention", sentSize, size, 2*frame.MaxWindow)
	case confirmed > maxOffset || limit > maxOffset || limit < confirmed+sentSize:
		return fmt.Errorf("the credit limit is %d, expected %d to %d", limit, confirmed+sentSize, uint64(maxOffset))
	}
	*sender = Sender{
		confirmed: frame.Offset(confirmed), addedCredit: int64(limit) - frame.InitialCredit, nextIndex: int32(sentSize), sentSize: int32(sentSize),
		isRetaining: snapshot.GetIsRetaining(), hasSentFin: snapshot.GetHasSentFin(),
	}
	sender.queue.Append(snapshot.GetData())
	return nil
}

// Export returns the state that continues the stream in another process.
func (receiver *Receiver) Export() *ovgatev1.ReceiverSnapshot {
	window := &receiver.Window
	return &ovgatev1.ReceiverSnapshot{
		Offset: uint64(receiver.offset), HasFin: receiver.hasFin,
		WindowSize: uint32(window.Size()), BufferedSize: uint32(window.Buffered()), UnreturnedSize: uint32(window.Size() - window.Buffered() - window.Credit()),
	}
}

// Import is the inverse of Export. It fails for a window beyond maxWindowSize.
func (receiver *Receiver) Import(snapshot *ovgatev1.ReceiverSnapshot, maxWindowSize int) error {
	size, buffered, unreturned := int(snapshot.GetWindowSize()), int(snapshot.GetBufferedSize()), int(snapshot.GetUnreturnedSize())
	if size <= 0 || size > maxWindowSize || buffered < 0 || unreturned < 0 || buffered > size-unreturned {
		return fmt.Errorf("the window has %d bytes, of which %d are buffered and %d unreturned, expected their sum to %d", size, buffered, unreturned, maxWindowSize)
	}
	if offset := snapshot.GetOffset(); offset > maxOffset || offset < uint64(buffered) {
		return fmt.Errorf("the offset is %d, expected %d to %d", offset, buffered, uint64(maxOffset))
	}
	*receiver = Receiver{Window: frame.RestoreWindow(size, buffered, unreturned), offset: frame.Offset(snapshot.GetOffset()), hasFin: snapshot.GetHasFin()}
	return nil
}
