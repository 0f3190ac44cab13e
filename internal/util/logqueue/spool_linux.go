package logqueue

import (
	"bytes"
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	spoolPrefix = "pending-log-"
	// spoolInterval is the time for which a record waits before the queue is saved, and the time between two updates.
	spoolInterval = 100 * time.Millisecond
	// A spool file starts with the offset of its first record that is still queued. The records follow.
	spoolHeaderSize = 8
	// spoolBatchSize records share one write.
	spoolBatchSize = 256
)

// spool is the copy of a Writer's queue on a disk. Its process locks the file.
type spool struct {
	writer    *Writer
	directory string
	// file is nil while the output keeps up.
	file        *os.File
	start, size int
	// addedCount is that of the Writer at the last update.
	addedCount uint64
}

// StartSpool keeps the records that wait for a slow output in a file in directory, and queues those that earlier
// processes have left there. It is called at most once, and only Flush waits for the disk.
func (writer *Writer) StartSpool(directory string) {
	writer.hasSpool.Store(true)
	go func() {
		saved := &spool{writer: writer, directory: directory}
		entries, _ := os.ReadDir(directory) // The daemon reports a missing directory.
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name(), spoolPrefix) {
				saved.recoverFile(filepath.Join(directory, entry.Name()))
			}
		}
		saved.followQueue()
	}()
}

// recoverFile takes over the records of a file, unless its process still runs.
func (saved *spool) recoverFile(path string) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	var status unix.Stat_t
	if unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil || unix.Fstat(int(file.Fd()), &status) != nil || status.Nlink == 0 {
		return
	}
	content, err := io.ReadAll(file)
	// The process of an empty file may have yet to lock it.
	if err != nil || len(content) < spoolHeaderSize {
		return
	}
	for record := range bytes.Lines(content[min(binary.BigEndian.Uint64(content), uint64(len(content))):]) {
		if bytes.HasSuffix(record, []byte("\n")) {
			_, _ = saved.writer.Write(record)
		}
	}
	saved.updateFile()
	_ = os.Remove(path) // The next process then repeats the records.
}

// followQueue does not return. It leaves the disk alone for as long as no record waits for spoolInterval.
func (saved *spool) followQueue() {
	for writer := saved.writer; ; {
		addedCount, handledCount := writer.getCounts()
		started, timeout := writer.started, (<-chan time.Time)(nil)
		if addedCount > handledCount || saved.file != nil {
			started, timeout = nil, time.After(spoolInterval)
		}
		select {
		case <-started:
		case <-timeout:
			if _, handledCount = writer.getCounts(); handledCount < addedCount || saved.file != nil {
				saved.updateFile()
			}
		case updated := <-writer.spoolRequests:
			saved.updateFile()
			close(updated)
		}
	}
}

func (writer *Writer) getCounts() (addedCount, handledCount uint64) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return writer.addedCount, writer.handledCount
}

// listRecords returns the queued records after the first skippedCount that were ever added.
func (writer *Writer) listRecords(skippedCount uint64) (records [][]byte, addedCount uint64, queuedSize int) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return slices.Clone(writer.records[max(skippedCount, writer.handledCount)-writer.handledCount:]), writer.addedCount, writer.queuedSize
}

// updateFile makes the file equal to the queue. After an error, the next call tries again.
func (saved *spool) updateFile() {
	addedCount, handledCount := saved.writer.getCounts()
	if previous := saved.file; previous != nil && (handledCount == addedCount || saved.start > maxQueuedSize) {
		saved.file = nil
		defer previous.Close()
		defer os.Remove(previous.Name())
	}
	if handledCount == addedCount || (saved.file == nil && !saved.createFile()) {
		return
	}
	records, addedCount, queuedSize := saved.writer.listRecords(saved.addedCount)
	size := saved.size
	for batch := range slices.Chunk(records, spoolBatchSize) {
		count, err := saved.file.WriteAt(bytes.Join(batch, nil), int64(size))
		if err != nil {
			return
		}
		size += count
	}
	saved.size, saved.addedCount = size, addedCount
	saved.writeHeader(size - queuedSize)
	saved.writer.mutex.Lock()
	defer saved.writer.mutex.Unlock()
	saved.writer.runCallbacks(addedCount)
}

func (saved *spool) createFile() bool {
	file, err := os.CreateTemp(saved.directory, spoolPrefix)
	if err != nil {
		return false
	}
	_ = unix.Flock(int(file.Fd()), unix.LOCK_EX) // Without locks, no process recovers the file.
	saved.file, saved.start, saved.size, saved.addedCount = file, 0, spoolHeaderSize, 0
	saved.writeHeader(spoolHeaderSize)
	return true
}

func (saved *spool) writeHeader(start int) {
	if start != saved.start {
		_, _ = saved.file.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(start)), 0) // An old header only repeats records.
		saved.start = start
	}
}
