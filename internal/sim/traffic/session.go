package traffic

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/sim/alarm"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/record"
)

const (
	// idleBufferSize is the read buffer that a session holds while it waits for a frame.
	idleBufferSize     = 256
	transferBufferSize = 64 << 10
	// resetPollInterval bounds how long a receiver that waits for its read limit overlooks a reset.
	resetPollInterval = 50 * time.Millisecond
)

var transferBuffers = sync.Pool{New: func() any { return new([transferBufferSize]byte) }}

// clientConnection is the part of client.Conn that a session uses.
type clientConnection interface {
	io.ReadWriteCloser
	CloseWrite() error
	Abort()
	Err() error
}

// clientSession drives an endpoint over a blocking connection. It has one goroutine that reads,
// and one that writes only while frames are due.
type clientSession struct {
	connection clientConnection
	// onEnd runs once, after the connection is closed.
	onEnd      func(record.EventType)
	writeAlarm *alarm.Alarm
	resetAlarm *alarm.Alarm // The close mode client_reset; it must not wait for a blocked write.
	// write is writeFrames. A go statement with a stored function does not allocate.
	write      func()
	idleBuffer [idleBufferSize]byte

	mutex     sync.Mutex
	endpoint  *endpoint
	isWriting bool
	// isReleased is set once a goroutine is responsible for closing the connection.
	isReleased bool
}

func newClientSession(connection clientConnection, end *endpoint, onEnd func(record.EventType)) *clientSession {
	session := &clientSession{connection: connection, endpoint: end, onEnd: onEnd}
	session.write = session.writeFrames
	session.writeAlarm = alarm.New(session.write)
	session.resetAlarm = alarm.New(func() { session.endSession(record.Event{Type: record.EventAborted}) })
	return session
}

func (session *clientSession) startTransfer() {
	if opening := session.endpoint.Opening; opening.CloseMode == closeClientReset {
		session.resetAlarm.Set(opening.CloseTime)
	}
	go session.write()
	go session.readFrames()
}

// updateEndpoint calls update and then sends what has become due.
func (session *clientSession) updateEndpoint(update func(*endpoint)) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	update(session.endpoint)
	session.scheduleWrite()
}

// describeState requires the mutex.
func (session *clientSession) describeState() string {
	end := session.endpoint
	state := fmt.Sprintf("send offset %d, receive offset %d, writing %t, error %v", end.Sender.Offset, end.Receiver.Offset, session.isWriting, session.connection.Err())
	if conn, ok := session.connection.(interface{ Info() client.Info }); ok {
		info := conn.Info()
		state += fmt.Sprintf(", holder %s with incarnation %d at %s", info.Gateway, info.Incarnation, info.GatewayEndpoint)
	}
	return state
}

// scheduleWrite requires the mutex.
func (session *clientSession) scheduleWrite() {
	switch wakeTime := session.endpoint.getWakeTime(); {
	case session.isWriting:
	case wakeTime == never:
		session.writeAlarm.Set(0)
	case wakeTime <= monotime.Now():
		go session.write()
	default:
		session.writeAlarm.Set(wakeTime)
	}
}

func (session *clientSession) writeFrames() {
	session.mutex.Lock()
	if session.isWriting {
		session.mutex.Unlock()
		return
	}
	session.isWriting = true
	err := session.writeDueFrames()
	session.isWriting = false
	if err == nil {
		session.scheduleWrite()
	}
	isComplete := session.endpoint.isComplete()
	session.mutex.Unlock()
	if err != nil {
		session.endSession(record.Event{Type: record.EventReset, Detail: err.Error()})
	} else if isComplete {
		session.endSession(record.Event{Type: record.EventClosed})
	}
}

// writeDueFrames requires the mutex, and releases it during I/O.
func (session *clientSession) writeDueFrames() (err error) {
	buffer := transferBuffers.Get().(*[transferBufferSize]byte)
	defer transferBuffers.Put(buffer)
	end := session.endpoint
	for size := end.fillBuffer(buffer[:]); size > 0; size = end.fillBuffer(buffer[:]) {
		session.mutex.Unlock()
		_, err = session.connection.Write(buffer[:size])
		session.mutex.Lock()
		if err != nil {
			return err
		}
		end.markUnblocked()
	}
	if end.takeFIN() {
		session.mutex.Unlock()
		err = session.connection.CloseWrite()
		session.mutex.Lock()
	}
	return err
}

func (session *clientSession) readFrames() {
	var err error
	for hasEnded := false; err == nil && !hasEnded; {
		var isInsideFrame bool
		hasEnded, isInsideFrame, err = session.readChunk(session.idleBuffer[:])
		if isInsideFrame {
			buffer := transferBuffers.Get().(*[transferBufferSize]byte)
			for isInsideFrame {
				hasEnded, isInsideFrame, err = session.readChunk(buffer[:])
			}
			transferBuffers.Put(buffer)
		}
	}
	if err != nil && !errors.Is(err, io.EOF) {
		session.endSession(record.Event{Type: record.EventReset, Detail: err.Error()})
		return
	}
	var isCorrupt, isComplete bool
	session.updateEndpoint(func(end *endpoint) {
		end.receiveFIN()
		// A writer that is still in CloseWrite ends the session itself.
		isCorrupt, isComplete = end.HasEnded, end.isComplete() && !session.isWriting
	})
	if isCorrupt {
		session.endSession(record.Event{Type: record.EventCorrupt})
	} else if isComplete {
		session.endSession(record.Event{Type: record.EventClosed})
	}
}

// readChunk reads once. isInsideFrame is set if the session continues and more bytes are on their way.
func (session *clientSession) readChunk(buffer []byte) (hasEnded, isInsideFrame bool, err error) {
	session.mutex.Lock()
	limit, retryTime := session.endpoint.getReadLimit(len(buffer))
	session.mutex.Unlock()
	size := 0
	if limit == 0 {
		time.Sleep(min(monotime.Until(retryTime), resetPollInterval))
		err = session.connection.Err()
	} else {
		size, err = session.connection.Read(buffer[:limit])
	}
	session.updateEndpoint(func(end *endpoint) {
		end.receiveData(buffer[:size])
		hasEnded, isInsideFrame = end.HasEnded, end.Receiver.ContentRemaining > 0
	})
	return hasEnded, isInsideFrame && !hasEnded && err == nil, err
}

// endSession records event, unless the endpoint has recorded its own end, and closes the
// connection. Only the first call has an effect.
func (session *clientSession) endSession(event record.Event) {
	session.mutex.Lock()
	wasReleased := session.isReleased
	session.isReleased = true
	isOrderly := event.Type == record.EventClosed && !session.endpoint.HasEnded
	session.endpoint.endSession(event)
	session.mutex.Unlock()
	if wasReleased {
		return
	}
	session.writeAlarm.Set(0)
	session.resetAlarm.Set(0)
	if isOrderly {
		// The guest's records show whether the last bytes arrived.
		_ = session.connection.Close()
	} else {
		session.connection.Abort()
	}
	session.onEnd(event.Type)
}
