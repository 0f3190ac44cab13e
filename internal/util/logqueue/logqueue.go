// Package logqueue keeps the reader of a process's log from stopping or ending the process.
package logqueue

import (
	"fmt"
	"io"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"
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

	mutex      sync.Mutex
	records    []queuedRecord
	queuedSize int
	// drained is nil unless a goroutine writes the records, which closes it when none is left.
	drained chan struct{}
	// droppedCount is the part of lostCount that exceeded the queue's size. No record has stated unreportedCount of those yet.
	handledCount, lostCount, droppedCount, unreportedCount uint64
	// spool has a copy of each queued or held record that fits. It is nil before StartSpool.
	spool *spool
	// spoolLock is the spool's file, which stays locked until the process ends.
	spoolLock *os.File
}

type queuedRecord struct {
	text        []byte
	spoolOffset int
}

// New returns a Writer for output. From then on, a write to a closed stdout or stderr fails
// instead of ending the process.
func New(output io.Writer) *Writer {
	// Child processes would inherit an ignored signal.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	return &Writer{output: output}
}

// Write queues a copy of one record, which is in the spool when Write returns. It does not fail.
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
	writer.queueRecord(queued, writer.spool.addRecord(queued))
	return len(record), nil
}

// HoldRecord retains record, and puts it in the spool alone, so that the next process logs it if this one ends before
// release. The caller writes the record's replacement, if any, and then calls release once. If the
// queue has dropped a record in between, which may be the replacement, release queues the held one.
func (writer *Writer) HoldRecord(record []byte) (release func()) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	offset, droppedCount := writer.spool.addRecord(record), writer.droppedCount
	return func() {
		writer.mutex.Lock()
		defer writer.mutex.Unlock()
		if offset != notSpooled && writer.droppedCount != droppedCount {
			writer.queueRecord(record, offset)
		} else {
			writer.spool.removeRecord(offset)
		}
	}
}

// queueRecord retains text. The caller holds the mutex.
func (writer *Writer) queueRecord(text []byte, spoolOffset int) {
	writer.records = append(writer.records, queuedRecord{text, spoolOffset})
	writer.queuedSize += len(text)
	if writer.drained == nil {
		writer.drained = make(chan struct{})
		go writer.writeRecords()
	}
}

// writeRecords makes one write for each record, so that processes that share a pipe do not mix their lines.
func (writer *Writer) writeRecords() {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	for len(writer.records) > 0 {
		record := writer.records[0]
		writer.mutex.Unlock()
		_, err := writer.output.Write(record.text)
		writer.mutex.Lock()
		writer.spool.removeRecord(writer.records[0].spoolOffset) // StartSpool may have set it during the write.
		writer.records[0] = queuedRecord{}
		writer.records = writer.records[1:]
		writer.queuedSize -= len(record.text)
		writer.handledCount++
		if err != nil {
			writer.lostCount++
		}
	}
	close(writer.drained)
	writer.drained = nil
}

// Flush waits until the queue is empty, or the output has accepted nothing for flushTimeout.
func (writer *Writer) Flush() {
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

// RemoveEmptySpool removes the spool's file unless it has a record for the next process. Later records are not kept.
func (writer *Writer) RemoveEmptySpool() {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.spool != nil && writer.spool.header.Load() == 0 {
		_ = os.Remove(writer.spoolLock.Name()) // The next process removes it otherwise.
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
