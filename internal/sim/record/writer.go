package record

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	maxFileBytes     = 16 << 30
	growthBytes      = 256 << 10
	maxFrameBodySize = 7 * binary.MaxVarintLen64
)

// Writer appends records to a memory-mapped file. A record costs no system call and no
// allocation, and it survives a SIGKILL of the process as soon as the method has returned.
// It is safe for concurrent use.
type Writer struct {
	file *os.File

	mutex         sync.Mutex
	mapping       []byte // nil after Close
	allocatedSize int    // always greater than size, which leaves room for typeTruncated
	size          int
	previousTime  int64 // Frame records store the difference to it.
	err           error
}

// Create starts a new file in directory, whose name begins with processName.
func Create(directory, processName string) (*Writer, error) {
	machine, err := os.Hostname()
	if err != nil {
		return nil, fmt.Errorf("create record file: %w", err)
	}
	file, err := os.CreateTemp(directory, processName+"-*"+fileSuffix)
	if err != nil {
		return nil, fmt.Errorf("create record file: %w", err)
	}
	writer := &Writer{file: file}
	writer.mapping, err = unix.Mmap(int(file.Fd()), 0, maxFileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err == nil {
		err = writer.growFile()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map record file %s: %w", file.Name(), err), writer.Close())
	}
	writer.size = copy(writer.mapping, fileHeaderPrefix+machine+"\n")
	return writer, nil
}

// growFile allocates blocks in advance, so that a full disk is an error and not a SIGBUS.
func (writer *Writer) growFile() error {
	if writer.allocatedSize == maxFileBytes {
		return fmt.Errorf("size has reached the limit of %d bytes", maxFileBytes)
	}
	if err := unix.Fallocate(int(writer.file.Fd()), 0, int64(writer.allocatedSize), growthBytes); err != nil {
		return err
	}
	writer.allocatedSize += growthBytes
	return nil
}

// appendRecord requires the mutex.
func (writer *Writer) appendRecord(recordType byte, body []byte) {
	end := writer.size + 1 + len(body)
	for writer.err == nil && end >= writer.allocatedSize {
		if err := writer.growFile(); err != nil && !errors.Is(err, unix.EINTR) {
			writer.truncateRecords(fmt.Errorf("extend record file %s: %w", writer.file.Name(), err))
		}
	}
	if writer.err != nil {
		return
	}
	// The type byte comes last, so that a killed process leaves no partial record.
	copy(writer.mapping[writer.size+1:], body)
	writer.mapping[writer.size] = recordType
	writer.size = end
}

// truncateRecords marks the file as incomplete. It requires the mutex.
func (writer *Writer) truncateRecords(err error) {
	if writer.err == nil {
		slog.Error("discarding all further records", "error", err)
		writer.err = err
		writer.mapping[writer.size] = typeTruncated
	}
}

// appendFrameKey encodes the fields that both frame records have. It requires the mutex.
func (writer *Writer) appendFrameKey(body []byte, session SessionID, index uint32, time int64) []byte {
	body = binary.AppendUvarint(body, uint64(session.Slot))
	body = binary.AppendUvarint(body, uint64(session.Generation))
	body = binary.AppendUvarint(body, uint64(index))
	body = binary.AppendVarint(body, time-writer.previousTime)
	writer.previousTime = time
	return body
}

// WriteSent appends a record.
func (writer *Writer) WriteSent(sent Sent) {
	sizeAndFlag := uint64(sent.ByteCount) << 1
	if sent.EndsMessage {
		sizeAndFlag |= 1
	}
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	body := writer.appendFrameKey(make([]byte, 0, maxFrameBodySize), sent.Session, sent.Index, sent.ScheduledTime)
	body = binary.AppendUvarint(body, sizeAndFlag)
	body = binary.AppendVarint(body, sent.Lag)
	body = binary.AppendUvarint(body, uint64(sent.PauseTag))
	writer.appendRecord(typeSent+byte(sent.Sender), body)
}

// WriteDelivered appends a record.
func (writer *Writer) WriteDelivered(delivered Delivered) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	body := writer.appendFrameKey(make([]byte, 0, maxFrameBodySize), delivered.Session, delivered.Index, delivered.Time)
	writer.appendRecord(typeDelivered+byte(delivered.Sender), body)
}

// WriteEvent appends a record.
func (writer *Writer) WriteEvent(event Event) {
	encoded, err := json.Marshal(event)
	body := append(binary.AppendUvarint(nil, uint64(len(encoded))), encoded...)
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if err != nil {
		writer.truncateRecords(fmt.Errorf("encode event %s of session %s: %w", event.Type, event.Session, err))
	}
	writer.appendRecord(typeEvent, body)
}

// Close returns the error that truncated the file, if any. Later records are discarded.
func (writer *Writer) Close() error {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	err := writer.err
	if writer.mapping != nil {
		err = errors.Join(err, unix.Munmap(writer.mapping))
	}
	writer.mapping, writer.err = nil, os.ErrClosed
	return errors.Join(err, writer.file.Close())
}
