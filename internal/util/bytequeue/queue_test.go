package bytequeue

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestQueueMatchesSlice(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	var queue Queue
	var expected []byte
	for step := range 20000 {
		size := random.IntN(1 << random.IntN(15))
		if random.IntN(2) == 0 {
			data := make([]byte, size)
			_, _ = source.Read(data)
			queue.Append(data)
			expected = append(expected, data...)
		} else {
			queue.Discard(size)
			expected = expected[min(size, len(expected)):]
		}
		offset := random.IntN(len(expected) + 1)
		actual := make([]byte, min(size, len(expected)-offset))
		if queue.Len() != len(expected) || queue.CopyTo(actual, offset) != len(actual) || !bytes.HasPrefix(expected[offset:], actual) {
			t.Fatalf("step %d: the queue differs from the reference at offset %d", step, offset)
		}
		if len(expected) == 0 && queue.ring != nil {
			t.Fatalf("step %d: an empty queue holds a buffer", step)
		}
	}
}
