// Package logqueue keeps the reader of a process's log from stopping or ending the process.
package logqueue

import (
	"fmt"
	"io"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// maxQueuedSize holds the audit records for the end of all sessions of a gateway at once.
	maxQueuedSize = 24 << 20
	// flushTimeout is the time without progress after which Flush gives up.
	flushTimeout = time.Second
)

// Writer passes records to an output in order, and never waits for it. A record that exceeds the
// queue's size, or that the output refuses, is counted as lost. It is safe for concurrent use.
type Writer struct {
	output io.Writer
	// started reports a record in an empty queue.
	started wait.Signal
	// spoolRequests carries a channel that the spool closes after its next update.
	spoolRequests chan chan struct{}
	hasSpool      atomic.Bool

	mutex      sync.Mutex
	records    [][]byte
	queuedSize int
	// drained is nil unless a goroutine writes the records, which closes it when none is left.
	drained chan struct{}
	// droppedCount is the part of lostCount that exceeded the queue's size. No record has stated unreportedCount of those yet.
	handledCount, lostCount, droppedCount, unreportedCount uint64
	// callbacks are due when the queue has handled the first addedCount records.
	addedCount uint64
	callbacks  []callback
}

type callback struct {
	dueCount uint64
	run      func()
}

// New returns a Writer for output. From then on, a write to a closed stdout or stderr fails
// instead of ending the process.
func New(output io.Writer) *Writer {
	// Child processes would inherit an ignored signal.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	return &Writer{output: output, started: wait.NewSignal(), spoolRequests: make(chan chan struct{}, 1)}
}

// Write queues a copy of one record. It does not fail.
func (writer *Writer) Write(record []byte) (int, error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.queuedSize+len(record) > maxQueuedSize {
		writer.lostCount++
		writer.droppedCount++
		writer.unreportedCount++
		return len(record), nil
	}
	var queued []byte
	if writer.unreportedCount > 0 {
		queued = fmt.Appendf(nil, "level=ERROR msg=\"log records were lost while stderr was blocked\" record_count=%d\n", writer.unreportedCount)
		writer.unreportedCount = 0
	}
	queued = append(queued, record...)
	writer.records = append(writer.records, queued)
	writer.queuedSize += len(queued)
	writer.addedCount++
	if writer.drained == nil {
		writer.drained = make(chan struct{})
		go writer.writeRecords()
		writer.started.Notify()
	}
	return len(record), nil
}

// writeRecords makes one write for each record, so that processes that share a pipe do not mix their lines.
func (writer *Writer) writeRecords() {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	for len(writer.records) > 0 {
		record := writer.records[0]
		writer.mutex.Unlock()
		_, err := writer.output.Write(record)
		writer.mutex.Lock()
		writer.records[0] = nil
		writer.records = writer.records[1:]
		writer.queuedSize -= len(record)
		writer.handledCount++
		if err != nil {
			writer.lostCount++
		}
		writer.runCallbacks(writer.handledCount)
	}
	close(writer.drained)
	writer.drained = nil
}

// runCallbacks runs those that wait for at most the first recordCount records. The caller holds the mutex, which is released during each call.
func (writer *Writer) runCallbacks(recordCount uint64) {
	for len(writer.callbacks) > 0 && writer.callbacks[0].dueCount <= recordCount {
		run := writer.callbacks[0].run
		writer.callbacks = writer.callbacks[1:]
		writer.mutex.Unlock()
		run()
		writer.mutex.Lock()
	}
}

// RunAfterOutput calls run when the records so far have left the queue or are in the spool. Flush waits for that too.
func (writer *Writer) RunAfterOutput(run func()) {
	writer.mutex.Lock()
	isQueued := writer.handledCount < writer.addedCount
	if isQueued {
		writer.callbacks = append(writer.callbacks, callback{writer.addedCount, run})
	}
	writer.mutex.Unlock()
	if !isQueued {
		run()
	}
}

// Flush waits until the queue is empty, or the output has accepted nothing for flushTimeout.
func (writer *Writer) Flush() {
	defer writer.flushSpool()
	for drained, count := writer.getProgress(); drained != nil; {
		select {
		case <-drained:
			return
		case <-time.After(flushTimeout):
		}
		previousCount := count
		if drained, count = writer.getProgress(); count == previousCount {
			return
		}
	}
}

// flushSpool waits up to flushTimeout until the spool has exactly the queued records.
func (writer *Writer) flushSpool() {
	if !writer.hasSpool.Load() {
		return
	}
	updated := make(chan struct{})
	select {
	case writer.spoolRequests <- updated:
	default:
	}
	select {
	case <-updated:
	case <-time.After(flushTimeout):
	}
}

func (writer *Writer) getProgress() (drained <-chan struct{}, handledCount uint64) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return writer.drained, writer.handledCount
}

// GetLostCount returns the number of records that have not reached the output and never will.
func (writer *Writer) GetLostCount() uint64 {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return writer.lostCount
}

// GetDroppedCount returns the number of records that exceeded the queue's size. RunAfterOutput does not wait for those.
func (writer *Writer) GetDroppedCount() uint64 {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return writer.droppedCount
}
