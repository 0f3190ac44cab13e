package client

import "sync"

// chunk fills the allocator's 32 KiB size class.
type chunk struct {
	next       *chunk
	start, end int32
	data       [32<<10 - 64]byte
}

var chunkPool = sync.Pool{New: func() any { return new(chunk) }}

func getChunk() *chunk { return chunkPool.Get().(*chunk) }

func (chunk *chunk) release() {
	chunk.next, chunk.start, chunk.end = nil, 0, 0
	chunkPool.Put(chunk)
}

func (chunk *chunk) bytes() []byte { return chunk.data[chunk.start:chunk.end] }

// byteQueue is a FIFO of pooled chunks, and holds none when it is empty. Unlike the ring of package
// bytequeue, it can pass its oldest bytes to a consumer that uses them without the lock.
type byteQueue struct {
	head, tail *chunk
}

func (queue *byteQueue) isEmpty() bool { return queue.head == nil }

// write copies data.
func (queue *byteQueue) write(data []byte) {
	for len(data) > 0 {
		if queue.head == nil {
			queue.head = getChunk()
			queue.tail = queue.head
		} else if int(queue.tail.end) == len(queue.tail.data) {
			queue.tail.next = getChunk()
			queue.tail = queue.tail.next
		}
		count := copy(queue.tail.data[queue.tail.end:], data)
		queue.tail.end += int32(count)
		data = data[count:]
	}
}

func (queue *byteQueue) read(buffer []byte) (total int) {
	for total < len(buffer) && queue.head != nil {
		count := copy(buffer[total:], queue.head.bytes())
		total += count
		if queue.head.start += int32(count); queue.head.start == queue.head.end {
			queue.pop().release()
		}
	}
	return total
}

// pop passes the first chunk to the caller. The queue must not be empty.
func (queue *byteQueue) pop() *chunk {
	first := queue.head
	if queue.head = first.next; queue.head == nil {
		queue.tail = nil
	}
	return first
}

func (queue *byteQueue) clear() {
	for queue.head != nil {
		queue.pop().release()
	}
}
