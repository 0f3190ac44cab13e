package traffic

import (
	"slices"

	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// message is split into frames when it is sent.
type message struct {
	DueTime   int64
	ByteCount uint32    // Not yet sent.
	Type      frameType // Of the last frame.
	Argument  uint32    // Of the last frame.
	PauseTag  uint32
}

type senderState struct {
	Key        uint64
	OpenTime   int64
	Offset     uint64
	FrameIndex uint32
	Schedule   schedule
	Current    message // In progress while its ByteCount is not 0.
	// UnblockedTime is the last resume or end of back pressure. Earlier time is not generator lag.
	UnblockedTime    int64
	HasSentLastFrame bool
	HasSentFIN       bool
}

// markUnblocked states that the endpoint was unable to send until now.
func (end *endpoint) markUnblocked() { end.Sender.UnblockedTime = end.environment.clock() }

// enqueueMessage has no effect once the direction is closed. The queue is bounded by the
// number of requests that the peer's schedule contains.
func (end *endpoint) enqueueMessage(next message) {
	if !end.IsOpen || end.Sender.HasSentFIN {
		return
	}
	index := len(end.queue)
	for index > 0 && end.queue[index-1].DueTime > next.DueTime {
		index--
	}
	end.queue = slices.Insert(end.queue, index, next)
}

func (end *endpoint) drawProbeSize() uint32 {
	return uint32(end.environment.Probes.MessageBytes.SampleCount(end.Generator.getRandom()))
}

func (end *endpoint) enqueueProbe(dueTime int64, pauseTag uint32) {
	end.enqueueMessage(message{DueTime: dueTime, ByteCount: end.drawProbeSize(), Type: frameProbe, Argument: pauseTag, PauseTag: pauseTag})
}

// getFINTime returns the time from which this end closes its direction.
func (end *endpoint) getFINTime() int64 {
	finTime := int64(never)
	if end.Receiver.FINTime != 0 {
		finTime = end.Receiver.FINTime
	}
	mode := end.Opening.CloseMode
	if end.IsOpen && mode != closeClientReset && (mode == closeGuestFIN) == (end.Side == record.Guest) {
		finTime = min(finTime, end.Opening.CloseTime)
	}
	return finTime
}

func (end *endpoint) needsLastFrame() bool {
	mode := end.Opening.CloseMode
	return !end.Sender.HasSentLastFrame && (mode == closeVerification || mode == closeHalf && end.Side == record.Guest)
}

// getNextDueTime returns the time of the first message that has not been started.
func (end *endpoint) getNextDueTime() int64 {
	if len(end.queue) > 0 {
		return min(end.queue[0].DueTime, end.Sender.Schedule.NextTime)
	}
	return end.Sender.Schedule.NextTime
}

// getWakeTime returns when fillBuffer or takeFIN next has a result, or never.
func (end *endpoint) getWakeTime() int64 {
	switch {
	case end.HasEnded || end.Sender.HasSentFIN:
		return never
	case !end.IsOpen:
		return end.getFINTime()
	case end.Sender.Current.ByteCount > 0:
		return end.Sender.Current.DueTime
	}
	return min(end.getNextDueTime(), end.getFINTime())
}

// selectMessage makes the earliest due message the current one, and reports whether there is one.
func (end *endpoint) selectMessage(now int64) bool {
	sender, kind := &end.Sender, end.getKind()
	if kind.StallClass == workload.StallBackpressure && now >= sender.Schedule.EndTime {
		// A slow reader's sender is behind by design. Like a blocked application, it stops there.
		sender.Schedule.NextTime = never
	}
	switch dueTime := end.getNextDueTime(); {
	case sender.Current.ByteCount > 0:
	case dueTime <= now && dueTime == sender.Schedule.NextTime:
		sender.Current = sender.Schedule.takeMessage(kind)
	case dueTime <= now:
		sender.Current = end.queue[0]
		end.queue = slices.Delete(end.queue, 0, 1)
	case end.getFINTime() <= now && end.needsLastFrame():
		sender.HasSentLastFrame = true
		sender.Current = message{DueTime: max(end.getFINTime(), sender.OpenTime), ByteCount: lastFrameSize, Type: frameData}
	default:
		return false
	}
	return true
}

// fillBuffer writes whole frames that are due into buffer, which must hold maxFrameSize bytes,
// and returns their total size.
func (end *endpoint) fillBuffer(buffer []byte) (filledSize int) {
	if !end.IsOpen || end.HasEnded || end.Sender.HasSentFIN {
		return 0
	}
	sender, now := &end.Sender, end.environment.clock()
	for end.selectMessage(now) {
		current := &sender.Current
		frameSize := min(max(current.ByteCount, headerSize), maxFrameSize)
		if int(frameSize) > len(buffer)-filledSize {
			break
		}
		current.ByteCount -= min(frameSize, current.ByteCount)
		end.encodeFrame(buffer[filledSize:][:frameSize])
		end.environment.records.WriteSent(record.Sent{
			Session: end.Opening.Session, Sender: end.Side, Index: sender.FrameIndex,
			ByteCount: frameSize, EndsMessage: current.ByteCount == 0, PauseTag: current.PauseTag,
			ScheduledTime: current.DueTime, Lag: now - max(current.DueTime, sender.UnblockedTime),
		})
		sender.FrameIndex++
		sender.Offset += uint64(frameSize)
		filledSize += int(frameSize)
	}
	return filledSize
}

func (end *endpoint) encodeFrame(frame []byte) {
	sender := &end.Sender
	if sender.FrameIndex == 0 {
		copy(frame, end.Opening.encode())
		return
	}
	header := frameHeader{Type: frameData, Size: uint16(len(frame))}
	if sender.Current.ByteCount == 0 {
		header.Type, header.Argument = sender.Current.Type, sender.Current.Argument
	}
	*(*[headerSize]byte)(frame) = header.encode(sender.Key, sender.Offset)
	fillContent(frame[headerSize:], sender.Key, sender.Offset+headerSize)
}

// takeFIN reports, at most once, that the driver must close its direction now.
// The driver calls it when it has written everything that fillBuffer returned.
func (end *endpoint) takeFIN() bool {
	now := end.environment.clock()
	if end.HasEnded || end.Sender.HasSentFIN || end.getFINTime() > now || end.IsOpen && end.selectMessage(now) {
		return false
	}
	end.Sender.HasSentFIN, end.queue = true, nil
	end.recordEvent(record.Event{Type: record.EventFINSent})
	return true
}
