// Package bytequeue provides a FIFO of bytes that holds memory only while it holds data.
package bytequeue

import "math/bits"

const (
	minSizeClass = 9
	// bulkSize is the size of an append that indicates a sustained transfer.
	bulkSize = 8 << 10
)

type ring struct{ data []byte }

// Queue is a ring buffer from a pool. The zero value is empty. It is not safe for concurrent use.
type Queue struct {
	ring          *ring
	start, length int32
	// sizeClass is that of the current or previous ring. A bulk transfer empties its queue often,
	// and would otherwise repeat every step of the growth.
	sizeClass uint8
	// wasHalfFull means that a ring of half the size would not have been enough.
	wasHalfFull bool
}

// Len returns the number of queued bytes.
func (queue *Queue) Len() int { return int(queue.length) }

// Append copies data to the end of the queue, which must stay below 1 GiB.
func (queue *Queue) Append(data []byte) { queue.CopyFrom(data, queue.Len()) }

// CopyFrom copies data to offset, and extends the queue as needed. The bytes between its previous
// end and offset are those of the ring's previous user, so the caller must overwrite or skip them.
func (queue *Queue) CopyFrom(data []byte, offset int) {
	if len(data) == 0 {
		return
	}
	length := max(queue.Len(), offset+len(data))
	if queue.ring == nil || length > len(queue.ring.data) {
		queue.growRing(length)
	}
	buffer := queue.ring.data
	index := (int(queue.start) + offset) & (len(buffer) - 1)
	copy(buffer, data[copy(buffer[index:], data):])
	queue.length = int32(length)
	queue.wasHalfFull = queue.wasHalfFull || queue.Len() > len(buffer)/2
}

func getSizeClass(size int) uint8 { return uint8(max(minSizeClass, bits.Len(uint(size-1)))) }

func (queue *Queue) growRing(needed int) {
	sizeClass := getSizeClass(needed)
	if needed >= bulkSize && queue.wasHalfFull {
		sizeClass = max(sizeClass, queue.sizeClass)
	} else if needed >= bulkSize && queue.sizeClass > 0 {
		sizeClass = max(sizeClass, queue.sizeClass-1)
	}
	queue.replaceRing(sizeClass)
}

func (queue *Queue) replaceRing(sizeClass uint8) {
	replacement := acquireRing(sizeClass)
	length := queue.CopyTo(replacement.data, 0)
	queue.Clear()
	*queue = Queue{ring: replacement, length: int32(length), sizeClass: sizeClass}
}

// Peek returns contiguous queued bytes from offset on: at least one, unless offset is past the end.
// They are valid until the queue changes.
func (queue *Queue) Peek(offset int) []byte {
	if offset >= queue.Len() {
		return nil
	}
	buffer := queue.ring.data
	index := (int(queue.start) + offset) & (len(buffer) - 1)
	return buffer[index:min(len(buffer), index+queue.Len()-offset)]
}

// CopyTo copies queued bytes from offset on into destination, and returns their number.
func (queue *Queue) CopyTo(destination []byte, offset int) int {
	count := copy(destination, queue.Peek(offset))
	return count + copy(destination[count:], queue.Peek(offset+count))
}

// Discard removes the first count bytes.
func (queue *Queue) Discard(count int) {
	if count >= queue.Len() {
		queue.Clear()
		return
	}
	queue.start = (queue.start + int32(count)) & int32(len(queue.ring.data)-1)
	queue.length -= int32(count)
}

// Truncate removes all but the first length bytes.
func (queue *Queue) Truncate(length int) {
	if length == 0 {
		queue.Clear()
	}
	queue.length = min(queue.length, int32(length))
}

// Compact moves the bytes to a smaller ring if they fill less than a quarter of theirs. A queue that
// never becomes empty would otherwise keep the ring of its largest burst.
func (queue *Queue) Compact() {
	if queue.ring != nil && queue.sizeClass > minSizeClass && queue.Len() < len(queue.ring.data)/4 {
		queue.replaceRing(getSizeClass(queue.Len()))
	}
}

// Clear empties the queue and returns its memory to the pool.
func (queue *Queue) Clear() {
	if queue.ring != nil {
		releaseRing(queue.ring, queue.sizeClass)
	}
	*queue = Queue{sizeClass: queue.sizeClass, wasHalfFull: queue.wasHalfFull}
}
