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
	errTruncated   = errors.New("closed without a TLS close_notify alert")

	recordPool = sync.Pool{New: func() any { return new([]byte) }}
	copyPool   = sync.Pool{New: func() any { return new([2 * maxBatchSize]byte) }}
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

// flusher says who writes the queued records to the socket. Records are queued only while someone does.
type flusher uint8

const (
	flusherNone flusher = iota
	// flusherWriter is a caller of Write, whose deadline applies to the socket.
	flusherWriter
	// flusherBackground is a goroutine that ends when the queue is empty or the socket is closed.
	flusherBackground
	// flusherFailed is permanent. The receiving goroutine ends the session, since it may still
	// read the gateway's reason.
	flusherFailed
)

// transport lies below crypto/tls. After the Open frame it queues records instead of writing them.
// So several records share a system call, a Credit frame never blocks Read, and a write deadline
// leaves the TLS state intact.
type transport struct {
	coalescingConn
	owner *Conn
	// stream replaces the socket's Read and Write after the Open frame, before the receiving goroutine starts.
	stream io.ReadWriter
}

func (transport *transport) Write(records []byte) (int, error) {
	if transport.stream == nil {
		return transport.coalescingConn.Write(records)
	}
	conn := transport.owner
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	if conn.flusher == flusherFailed {
		return len(records), nil
	}
	if conn.unsent == nil {
		conn.unsent = recordPool.Get().(*[]byte)
	}
	*conn.unsent = append(*conn.unsent, records...)
	if conn.flusher == flusherNone {
		conn.flusher = flusherBackground
		conn.updateSocketDeadline()
		go conn.flushRecords()
	}
	return len(records), nil
}

// Read keeps the end of the TCP stream, which any proxy can cause, apart from the gateway's
// close_notify alert. crypto/tls would report both as io.EOF.
func (transport *transport) Read(buffer []byte) (int, error) {
	var reader io.Reader = &transport.coalescingConn
	if transport.stream != nil {
		reader = transport.stream
	}
	count, err := reader.Read(buffer)
	if errors.Is(err, io.EOF) {
		err = errTruncated
	}
	return count, err
}

// SetWriteDeadline ignores the deadlines that crypto/tls sets around its close_notify alert.
func (*transport) SetWriteDeadline(time.Time) error { return nil }

// queueFrame queues one whole frame as one record. It does not block or retain encoded.
func (conn *Conn) queueFrame(encoded []byte) {
	// Writing fails only after a TLS alert in either direction, when no frame matters any more.
	_, _ = conn.tls.Write(encoded)
}

// updateSocketDeadline gives the socket the deadline of the current flusher. The caller holds the mutex.
func (conn *Conn) updateSocketDeadline() {
	var expected time.Time
	switch {
	case conn.flusher == flusherNone:
		return
	case conn.flusher == flusherWriter && conn.isClosed:
		expected = clockOrigin
	case conn.flusher == flusherWriter:
		expected = conn.writeDeadline.time
	}
	if !expected.Equal(conn.socketDeadline) {
		conn.socketDeadline = expected
		// An error means that the socket is closed, which the write reports.
		_ = conn.transport.Conn.SetWriteDeadline(expected)
	}
}

// flushRecords writes the queued records. Only the flusher calls it. If a deadline interrupts it, a
// goroutine takes over, since the bytes count as written.
func (conn *Conn) flushRecords() {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	next := flusherNone
	for conn.unsent != nil && next == flusherNone {
		records := conn.unsent
		conn.unsent = nil
		conn.mutex.Unlock()
		count, err := conn.transport.stream.Write(*records)
		conn.mutex.Lock()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			*records = append((*records)[:0], (*records)[count:]...)
			if conn.unsent != nil {
				*records = append(*records, *conn.unsent...)
			}
			conn.unsent, conn.flusher = records, flusherBackground
			conn.updateSocketDeadline()
			go conn.flushRecords()
			return
		}
		if err != nil {
			next = flusherFailed
		}
		*records = (*records)[:0]
		recordPool.Put(records)
	}
	conn.flusher = next
	conn.writable.Broadcast()
}

// reserveCredit waits until it can take credit for up to size bytes, and makes the caller the flusher.
func (conn *Conn) reserveCredit(size int) (int, error) {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	for {
		switch {
		case conn.isClosed:
			return 0, net.ErrClosed
		case conn.failure != nil:
			return 0, conn.failure
		case conn.finSent:
			return 0, errWriteClosed
		case conn.writeDeadline.hasPassed():
			return 0, os.ErrDeadlineExceeded
		case conn.credit > 0 && conn.flusher == flusherNone:
			size = min(size, conn.credit)
			conn.credit -= size
			conn.activityCount = maxActivityCount
			conn.flusher = flusherWriter
			conn.updateSocketDeadline()
			return size, nil
		}
		conn.writable.Wait()
	}
}

// releaseCredit answers a Reclaim frame, if the session has not used the credit that payload names.
func (conn *Conn) releaseCredit(payload []byte) error {
	size, err := frame.ParseCredit(payload)
	conn.mutex.Lock()
	isUnused := err == nil && conn.credit >= size && !conn.finSent
	if isUnused {
		conn.credit -= size
	}
	conn.mutex.Unlock()
	if isUnused {
		conn.queueFrame(frame.AppendSize(nil, frame.TypeRelease, size))
	}
	return err
}

// Write implements net.Conn. It blocks while the gateway grants no credit, for example during a
// pause of the VM. The bytes that it counts are sent even if it also returns a timeout.
func (conn *Conn) Write(data []byte) (total int, err error) {
	conn.writeMutex.Lock()
	defer conn.writeMutex.Unlock()
	for total < len(data) {
		size, err := conn.reserveCredit(min(len(data)-total, maxBatchSize))
		if err != nil {
			return total, err
		}
		conn.queueData(data[total : total+size])
		conn.flushRecords()
		total += size
	}
	return total, nil
}

// queueData gives each Data frame its own record, so that a Credit frame can go between any two.
func (conn *Conn) queueData(data []byte) {
	payloadLimit := conn.sizer.getRecordSize(len(data), readClock()) - frame.HeaderSize
	scratch := getChunk()
	defer scratch.release()
	for len(data) > 0 {
		size := min(len(data), payloadLimit)
		conn.queueFrame(append(frame.AppendHeader(scratch.data[:0], frame.TypeData, size), data[:size]...))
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

// sendFin queues Fin unless it was sent before. The caller holds writeMutex.
func (conn *Conn) sendFin() error {
	conn.mutex.Lock()
	failure, wasSent := conn.failure, conn.finSent
	conn.finSent, conn.activityCount = true, maxActivityCount
	conn.mutex.Unlock()
	if failure != nil {
		return failure
	}
	if !wasSent {
		conn.queueFrame(frame.AppendHeader(nil, frame.TypeFin, 0))
	}
	return nil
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
