package traffic

import (
	"fmt"
	"time"

	"github.com/ovgate/ovgate/internal/sim/record"
)

// limitedReadInterval is the time between the reads of a receiver with a read limit.
const limitedReadInterval = 20 * time.Millisecond

type receiverState struct {
	Key        uint64
	Offset     uint64
	FrameIndex uint32
	// Partial collects the opening frame or a header.
	Partial     [openingSize]byte
	PartialSize uint8
	Header      frameHeader // Of the frame in progress.
	// ContentRemaining is 0 while a header is expected.
	ContentRemaining uint16
	FINTime          int64 // 0 before the FIN.

	BytesPerSecond int64 // 0 without a read limit.
	NextReadTime   int64
}

// getReadLimit returns how many bytes the driver may read now, at most bufferSize.
// If that is 0, it may read again at retryTime.
func (end *endpoint) getReadLimit(bufferSize int) (byteCount int, retryTime int64) {
	receiver := &end.Receiver
	if receiver.BytesPerSecond == 0 {
		return bufferSize, 0
	}
	now := end.environment.clock()
	switch {
	case now >= end.Opening.StopTime:
		return bufferSize, 0
	case now < receiver.NextReadTime:
		return 0, min(receiver.NextReadTime, end.Opening.StopTime)
	}
	return min(bufferSize, int(max(receiver.BytesPerSecond/int64(time.Second/limitedReadInterval), 1))), 0
}

// receiveData verifies data, which it does not retain, and queues the answers.
// The session ends at the first wrong byte; the driver must then reset the connection.
func (end *endpoint) receiveData(data []byte) {
	receiver := &end.Receiver
	if receiver.BytesPerSecond != 0 {
		idleLimit := end.environment.clock() - int64(limitedReadInterval)
		receiver.NextReadTime = max(receiver.NextReadTime, idleLimit) + int64(len(data))*int64(time.Second)/receiver.BytesPerSecond
	}
	for len(data) > 0 && !end.HasEnded {
		var consumedSize int
		switch {
		case receiver.FrameIndex == 0:
			consumedSize = end.receiveOpening(data)
		case receiver.ContentRemaining == 0:
			consumedSize = end.receiveHeader(data)
		default:
			consumedSize = end.receiveContent(data)
		}
		data = data[consumedSize:]
		receiver.Offset += uint64(consumedSize)
	}
}

// collectPartial appends to Partial until it has totalSize bytes.
func (receiver *receiverState) collectPartial(data []byte, totalSize uint8) (consumedSize int, isComplete bool) {
	consumedSize = copy(receiver.Partial[receiver.PartialSize:totalSize], data)
	receiver.PartialSize = (receiver.PartialSize + uint8(consumedSize)) % totalSize
	return consumedSize, receiver.PartialSize == 0
}

func (end *endpoint) receiveOpening(data []byte) int {
	consumedSize, isComplete := end.Receiver.collectPartial(data, openingSize)
	if !isComplete {
		return consumedSize
	}
	frame, isValid := decodeOpening(end.Receiver.Partial)
	if !isValid || frame.Kind < verificationKindIndex || int(frame.Kind) >= len(end.environment.Sessions.Kinds) {
		end.reportCorruption(1, "the opening frame")
		return consumedSize
	}
	if end.Side == record.Guest {
		end.openSession(frame, end.environment.clock())
		end.Opening.Identity = end.identity
		end.recordEvent(record.Event{Type: record.EventAccept, Accept: &record.Accept{VM: end.identity.VM, Peer: end.peer}})
	}
	if frame != end.Opening {
		end.endSession(record.Event{
			Type:      record.EventMisdelivered,
			ByteCount: openingSize + len(data) - consumedSize,
			Detail: fmt.Sprintf("received the opening frame of session %s for VM %s with tenant hash %x, expected VM %s with tenant hash %x",
				frame.Session, frame.Identity.VM, frame.Identity.TenantHash, end.Opening.Identity.VM, end.Opening.Identity.TenantHash),
		})
		return consumedSize
	}
	end.completeFrame()
	return consumedSize
}

func (end *endpoint) receiveHeader(data []byte) int {
	receiver := &end.Receiver
	frameOffset := receiver.Offset - uint64(receiver.PartialSize)
	consumedSize, isComplete := receiver.collectPartial(data, headerSize)
	if !isComplete {
		return consumedSize
	}
	header, isValid := decodeHeader([headerSize]byte(receiver.Partial[:]), receiver.Key, frameOffset)
	if !isValid {
		end.reportCorruption(1, "a header")
		return consumedSize
	}
	receiver.Header, receiver.ContentRemaining = header, header.Size-headerSize
	if receiver.ContentRemaining == 0 {
		end.completeFrame()
	}
	return consumedSize
}

func (end *endpoint) receiveContent(data []byte) int {
	receiver := &end.Receiver
	data = data[:min(len(data), int(receiver.ContentRemaining))]
	receiver.ContentRemaining -= uint16(len(data))
	if wrongCount := countWrongBytes(data, receiver.Key, receiver.Offset); wrongCount > 0 {
		end.reportCorruption(wrongCount, "content")
	} else if receiver.ContentRemaining == 0 {
		end.completeFrame()
	}
	return len(data)
}

func (end *endpoint) reportCorruption(wrongCount int, part string) {
	end.endSession(record.Event{
		Type:      record.EventCorrupt,
		ByteCount: wrongCount,
		Detail:    fmt.Sprintf("mismatch in %s of frame %d, in the bytes read at offset %d", part, end.Receiver.FrameIndex, end.Receiver.Offset),
	})
}

func (end *endpoint) completeFrame() {
	receiver, now := &end.Receiver, end.environment.clock()
	end.environment.records.WriteDelivered(record.Delivered{Session: end.Opening.Session, Sender: end.Side.Peer(), Index: receiver.FrameIndex, Time: now})
	receiver.FrameIndex++
	switch header := receiver.Header; header.Type {
	case frameRequest:
		end.enqueueMessage(message{DueTime: now, ByteCount: header.Argument, Type: frameData})
	case frameProbe:
		end.enqueueMessage(message{DueTime: now, ByteCount: end.drawProbeSize(), Type: frameData, PauseTag: header.Argument})
	}
}

// receiveFIN processes the end of the peer's direction.
func (end *endpoint) receiveFIN() {
	if end.HasEnded {
		return
	}
	end.Receiver.FINTime = end.environment.clock()
	end.recordEvent(record.Event{Type: record.EventFINReceived})
	// The checker finds a truncated frame by its sender's record, but not bytes beyond the last frame.
	if size := int(end.Receiver.PartialSize); size > 0 {
		end.reportCorruption(size, "the truncated start")
	}
}
