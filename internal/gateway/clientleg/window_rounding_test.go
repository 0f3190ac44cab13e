package clientleg

import (
	"io"
	"testing"
	"time"
)

// spentMemory grants only the memory for rounding.
type spentMemory struct {
	Handler
	reservedSize int
}

func (*spentMemory) ReserveWindowMemory(int) int { return 0 }
func (*spentMemory) HasSpareWindowMemory() bool  { return false }

func (memory *spentMemory) ReserveInputMemory(size int) int {
	memory.reservedSize += min(size, 0)
	return min(size, 0)
}

func (memory *spentMemory) ReserveRoundingMemory(size int) int {
	memory.reservedSize += size
	return size
}

// Each message gets its own ACK, so the window stays open although the leg reads nothing.
func TestSpentAccountDropsNoBytesOfASmallWriter(t *testing.T) {
	for _, messageSize := range []int{20, 60} {
		const totalSize = 300_000
		memory := &spentMemory{}
		leg, accepted, client := connectPlainLeg(t, new(Group), memory)
		if getListenerClamp(leg.Descriptor()) < initialReceiveWindow {
			t.Skip("a window scale needs Linux 6.2")
		}
		message := make([]byte, messageSize)
		for sentSize := messageSize; sentSize <= totalSize; sentSize += messageSize {
			_, err := client.Write(message)
			requireNoError(t, err)
			for deadline := time.Now().Add(10 * time.Second); leg.getUnreadSize() < sentSize; time.Sleep(time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("the socket has %d bytes in messages of %d, expected %d", leg.getUnreadSize(), messageSize, sentSize)
				}
			}
			leg.reviewBuffer(false)
			_, err = accepted.Write(message[:1])
			requireNoError(t, err)
			_, err = io.ReadFull(client, message[:1])
			requireNoError(t, err)
		}
		if memory.reservedSize > bufferSizePerByte*totalSize {
			t.Errorf("%d bytes are reserved, expected at most %d", memory.reservedSize, bufferSizePerByte*totalSize)
		}
		_, err := io.ReadFull(accepted, make([]byte, totalSize))
		requireNoError(t, err)
		if leg.reviewBuffer(false); memory.reservedSize != 0 {
			t.Errorf("%d bytes are reserved for the empty buffer, expected 0", memory.reservedSize)
		}
	}
}
