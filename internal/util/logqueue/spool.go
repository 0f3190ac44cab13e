package logqueue

import (
	"encoding/binary"
	"sync/atomic"
	"unsafe"
)

const (
	// spoolSize leaves room for held records beside a full queue.
	spoolSize = maxQueuedSize + 8<<20
	// A spool starts with the offset and the size of the used part of its ring, in one word. The ring follows.
	spoolHeaderSize = 8
	// An entry is its state, its record's size in 4 bytes, and the record.
	entryHeaderSize = 5
	// notSpooled is the offset of a record that the spool does not have.
	notSpooled = -1
)

// The states of an entry.
const (
	entryPending byte = iota
	entryRemoved
)

// spool is a ring of records in memory that outlasts the process. Each change takes effect with one
// store, so the content is valid at any instruction. A nil spool keeps nothing.
type spool struct {
	header *atomic.Uint64
	ring   []byte
}

// newSpool retains memory, which is 8-byte aligned and longer than spoolHeaderSize.
func newSpool(memory []byte) *spool {
	return &spool{header: (*atomic.Uint64)(unsafe.Pointer(&memory[0])), ring: memory[spoolHeaderSize:]}
}

func (s *spool) getUsedRange() (start, size int) {
	header := s.header.Load()
	return int(header>>32) % len(s.ring), min(int(uint32(header)), len(s.ring))
}

func (s *spool) setUsedRange(start, size int) { s.header.Store(uint64(start)<<32 | uint64(size)) }

func (s *spool) copyIn(offset int, data []byte) {
	copy(s.ring, data[copy(s.ring[offset%len(s.ring):], data):])
}

func (s *spool) copyOut(offset int, data []byte) {
	copy(data[copy(data, s.ring[offset%len(s.ring):]):], s.ring)
}

func (s *spool) getEntrySize(offset int) int {
	var size [4]byte
	s.copyOut(offset+1, size[:])
	return entryHeaderSize + int(binary.LittleEndian.Uint32(size[:]))
}

// addRecord returns the offset of the new entry, or notSpooled if the ring is full.
func (s *spool) addRecord(record []byte) int {
	if s == nil {
		return notSpooled
	}
	start, size := s.getUsedRange()
	if size+entryHeaderSize+len(record) > len(s.ring) {
		return notSpooled
	}
	header := [entryHeaderSize]byte{entryPending}
	binary.LittleEndian.PutUint32(header[1:], uint32(len(record)))
	s.copyIn(start+size, header[:])
	s.copyIn(start+size+entryHeaderSize, record)
	s.setUsedRange(start, size+entryHeaderSize+len(record))
	return (start + size) % len(s.ring)
}

// removeRecord takes offsets in any order. The space is free once all earlier entries are removed too.
func (s *spool) removeRecord(offset int) {
	if offset == notSpooled {
		return
	}
	s.ring[offset] = entryRemoved
	start, size := s.getUsedRange()
	for size > 0 && s.ring[start] == entryRemoved {
		entrySize := s.getEntrySize(start)
		start, size = (start+entrySize)%len(s.ring), size-entrySize
	}
	if size == 0 {
		start = 0 // An output that keeps up uses only the first pages.
	}
	s.setUsedRange(start, size)
}

// listRecords returns copies of the pending records, up to the first entry that exceeds the used range.
func (s *spool) listRecords() (records [][]byte) {
	for start, size := s.getUsedRange(); size >= entryHeaderSize; {
		entrySize := s.getEntrySize(start)
		if entrySize > size {
			break
		}
		if s.ring[start] == entryPending {
			record := make([]byte, entrySize-entryHeaderSize)
			s.copyOut(start+entryHeaderSize, record)
			records = append(records, record)
		}
		start, size = (start+entrySize)%len(s.ring), size-entrySize
	}
	return records
}
