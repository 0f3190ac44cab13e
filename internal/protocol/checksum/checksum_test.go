package checksum

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"
)

func TestSumEqualsScalarSum(t *testing.T) {
	const maxSize = 1 << 16
	source := rand.NewChaCha8([32]byte{})
	random, randomBytes := rand.New(source), make([]byte, 2*maxSize)
	_, _ = source.Read(randomBytes)
	for _, buffer := range [][]byte{randomBytes, make([]byte, 2*maxSize), bytes.Repeat([]byte{0xFF}, 2*maxSize)} {
		for size := 0; size <= maxSize; size += 1 + size/1500*97 {
			offset := random.IntN(maxSize)
			for _, initial := range []uint16{0, 0xFFFF, uint16(random.Uint32())} {
				data := buffer[offset : offset+size]
				if actual, expected := Sum(data, initial), checksum.Checksum(data, initial); actual != expected {
					t.Fatalf("%d bytes at offset %d with initial %#x sum to %#x, expected %#x", size, offset, initial, actual, expected)
				}
				copied := bytes.Repeat([]byte{0x5A}, size+1)
				if actual, expected := CopyAndSum(copied, data, initial), checksum.Checksum(data, initial); actual != expected {
					t.Fatalf("a copy of %d bytes at offset %d with initial %#x sums to %#x, expected %#x", size, offset, initial, actual, expected)
				}
				if !bytes.Equal(copied[:size], data) || copied[size] != 0x5A {
					t.Fatalf("the copy of %d bytes at offset %d differs from its source, or exceeds it", size, offset)
				}
			}
		}
	}
}

func BenchmarkFullSegment(b *testing.B) {
	data := bytes.Repeat([]byte{0xA5}, 1404)
	for name, sum := range map[string]func([]byte, uint16) uint16{"vector": Sum, "scalar": checksum.Checksum} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				sum(data, 1)
			}
		})
	}
}
