package client

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/ovgate/ovgate/internal/protocol/frame"
)

const (
	// smallRecordSize fits the buffer that the gateway's crypto/tls allocated for the handshake.
	// That buffer grows to the largest record and never shrinks.
	smallRecordSize = 1400
	largeRecordSize = 16 << 10
	// sustainedSize is the number of bytes within one second from which records become large.
	sustainedSize = 128 << 10
	// maxBatchSize is the payload of one write to the socket: eight full records.
	maxBatchSize = 8 * (largeRecordSize - frame.HeaderSize)
	// idleCopySize is the buffer with which ReadFrom waits for an interactive source.
	idleCopySize = 2 << 10
)

var (
	errWriteClosed = errors.New("write after CloseWrite")
	copyPool       = sync.Pool{New: func() any { return new([2 * maxBatchSize]byte) }}
)

// recordSizer chooses the size of TLS records.
type recordSizer struct {
	periodStart time.Duration
	periodBytes int
}

// getRecordSize accounts for size bytes written at now. The large size is permanent, because the
// gateway's buffer has grown by then.
func (sizer *recordSizer) getRecordSize(size int, now time.Duration) int {
	if sizer.periodBytes >= sustainedSize {
		return largeRecordSize
	}
	if now-sizer.periodStart > time.Second {
		sizer.periodStart, sizer.periodBytes = now, 0
	}
	sizer.periodBytes += size
	return smallRecordSize
}

// queueControl queues frames that matter only on the present connection, unless that is not attached.
func (conn *Conn) queueControl(encoded []byte) {
	conn.mutex.Lock()
	c := conn.current
	isAttached := c.isAttached()
	conn.mutex.Unlock()
	if isAttached {
		c.queueFrames(encoded)
	}
}

// appendAck appends an Ack frame if bytes have arrived since the connection's last one. It requires the mutex.
func (c *connection) appendAck(buffer []byte) []byte {
	offset := c.session.download.Offset()
	if !c.session.canReattach || offset == c.ackedOffset {
		return buffer
	}
	c.ackedOffset = offset
	return frame.AppendOffset(buffer, frame.TypeAck, offset)
}

// acceptData waits until the stream can take a prefix of data, and returns its size. Unless c is nil, the
// caller has become its flusher, and must send ack and that prefix. Otherwise the next connection's replay does.
func (conn *Conn) acceptData(data, ackBuffer []byte) (size int, c *connection, ack []byte, err error) {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	for {
		c, size = conn.current, min(len(data), conn.upload.Credit()-conn.upload.UnsentSize())
		switch {
		case conn.isClosed:
			return 0, nil, nil, net.ErrClosed
		case conn.failure != nil:
			return 0, nil, nil, conn.failure
		case conn.isWriteClosed:
			return 0, nil, nil, errWriteClosed
		case conn.writeDeadline.hasPassed():
			return 0, nil, nil, os.ErrDeadlineExceeded
		case size <= 0 || conn.isEnding:
		case c.state != stateReady && conn.canReattach:
			conn.upload.Append(data[:size])
			return size, nil, nil, nil
		case c.state == stateReady && c.flusher == flusherNone:
			conn.upload.AppendSent(data[:size])
			conn.activityCount = maxActivityCount
			c.setFlusher(flusherWriter)
			return size, c, c.appendAck(ackBuffer), nil
		}
		conn.writable.Wait()
	}
}

// releaseCredit answers a Reclaim frame, if the session has not used the credit that payload names. It requires the mutex.
func (conn *Conn) releaseCredit(payload []byte) (reply []byte, err error) {
	size, err := frame.ParseCredit(payload)
	if err != nil || conn.upload.Credit()-conn.upload.UnsentSize() < size || conn.isWriteClosed {
		return nil, err
	}
	conn.upload.AddCredit(-size)
	return frame.AppendSize(nil, frame.TypeRelease, size), nil
}

// Write implements net.Conn. It blocks while the gateway grants no credit, for example during a
// pause of the VM. The bytes that it counts are sent even if it also returns a timeout.
func (conn *Conn) Write(data []byte) (total int, err error) {
	conn.writeMutex.Lock()
	defer conn.writeMutex.Unlock()
	var ackBuffer [frame.OffsetFrameSize]byte
	for total < len(data) {
		size, c, ack, err := conn.acceptData(data[total:min(len(data), total+maxBatchSize)], ackBuffer[:0])
		if err != nil {
			return total, err
		}
		if c != nil {
			c.queueData(ack, data[total:total+size])
			c.flushRecords()
		}
		total += size
	}
	return total, nil
}

// queueData gives each Data frame its own record, so that a Credit frame can go between any two. The frames of prefix share the first.
func (c *connection) queueData(prefix, data []byte) {
	payloadLimit := c.sizer.getRecordSize(len(data), readClock()) - frame.HeaderSize
	scratch := getChunk()
	defer scratch.release()
	for record := append(scratch.data[:0], prefix...); len(data) > 0; record = record[:0] {
		size := min(len(data), payloadLimit-len(record))
		c.queueFrames(append(frame.AppendHeader(record, frame.TypeData, size), data[:size]...))
		data = data[size:]
	}
}

// CloseWrite ends the stream to the guest, which reads EOF after the bytes written so far. The
// stream from the guest stays open.
func (conn *Conn) CloseWrite() error {
	conn.writeMutex.Lock()
	defer conn.writeMutex.Unlock()
	conn.mutex.Lock()
	isClosed := conn.isClosed
	conn.mutex.Unlock()
	if isClosed {
		return net.ErrClosed // Abort may have interrupted a Write, and not yet have ended the session.
	}
	return conn.sendFin()
}

// sendFin ends the stream. The caller holds writeMutex. A connection that is not ready sends Fin after its replay.
func (conn *Conn) sendFin() error {
	conn.mutex.Lock()
	c, failure := conn.current, conn.failure
	conn.isWriteClosed, conn.activityCount = true, maxActivityCount
	var frames []byte
	if failure == nil && c.state == stateReady && conn.upload.TakeFin() {
		frames = frame.AppendOffset(c.appendAck(nil), frame.TypeFin, conn.upload.SentOffset())
	}
	conn.mutex.Unlock()
	if failure != nil {
		return failure
	}
	c.queueFrames(frames)
	return nil
}

// sendClose tells the gateway not to wait for the end of the guest's stream. The caller holds writeMutex.
// The frame is only queued, so a failure surfaces as the session's error.
func (conn *Conn) sendClose() {
	conn.mutex.Lock()
	c, canReattach := conn.current, conn.canReattach
	isReady := c.state == stateReady
	conn.isCloseDue = true
	conn.mutex.Unlock()
	switch {
	case !canReattach:
		_ = c.tls.CloseWrite()
	case isReady:
		c.queueFrames(frame.AppendHeader(nil, frame.TypeClose, 0))
	}
}

// ReadFrom implements io.ReaderFrom. It borrows a large buffer only while reader delivers large reads.
func (conn *Conn) ReadFrom(reader io.Reader) (total int64, err error) {
	small := make([]byte, idleCopySize)
	var large *[2 * maxBatchSize]byte
	for buffer := small; ; {
		count, readErr := reader.Read(buffer)
		written, err := conn.Write(buffer[:count])
		total += int64(written)
		// An error that wraps io.EOF reports a truncated source.
		if err != nil || readErr == io.EOF {
			return total, err
		}
		if readErr != nil {
			return total, readErr
		}
		if large == nil && count == idleCopySize {
			large = copyPool.Get().(*[2 * maxBatchSize]byte)
			buffer = large[:]
		} else if large != nil && count < idleCopySize {
			copyPool.Put(large)
			large, buffer = nil, small
		}
	}
}
