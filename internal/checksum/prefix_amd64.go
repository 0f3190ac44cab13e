package checksum

import "golang.org/x/sys/cpu"

const (
	blockSize = 64
	// minVectorSize is the size from which the vector loop makes up for its final reduction.
	minVectorSize = 256
)

// sumPrefix returns the sum of the little-endian 32-bit words in data[:size], for a size that it chooses.
func sumPrefix(data []byte) (total uint64, size int) {
	if len(data) < minVectorSize || !cpu.X86.HasAVX2 {
		return 0, 0
	}
	size = len(data) &^ (blockSize - 1)
	return sumBlocks(&data[0], size), size
}

// sumBlocks requires a size that is a positive multiple of blockSize.
//
//go:noescape
func sumBlocks(data *byte, size int) uint64
