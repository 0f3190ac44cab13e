package checksum

import "golang.org/x/sys/cpu"

// minVectorSize is the size from which the vector loop makes up for its final reduction.
const minVectorSize = 256

// getPrefixSize returns the number of leading bytes of data for the vector loop, or zero.
func getPrefixSize(data []byte) int {
	if len(data) < minVectorSize || !cpu.X86.HasAVX2 {
		return 0
	}
	return len(data) &^ 3
}

// sumPrefix returns the sum of the little-endian 32-bit words in data[:size], for a size that it chooses.
func sumPrefix(data []byte) (total uint64, size int) {
	if size = getPrefixSize(data); size > 0 {
		total = sumWords(&data[0], size)
	}
	return total, size
}

// copyAndSumPrefix is sumPrefix for source, and copies the prefix to destination, which has the same length.
func copyAndSumPrefix(destination, source []byte) (total uint64, size int) {
	if size = getPrefixSize(source); size > 0 {
		total = copyAndSumWords(&destination[0], &source[0], size)
	}
	return total, size
}

// sumWords requires a size that is a multiple of 4, and above 64.
//
//go:noescape
func sumWords(data *byte, size int) uint64

// copyAndSumWords requires the same size as sumWords.
//
//go:noescape
func copyAndSumWords(destination, source *byte, size int) uint64
