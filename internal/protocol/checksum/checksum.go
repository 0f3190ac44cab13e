// Package checksum computes the Internet checksum (RFC 1071), with vector instructions where it can.
package checksum

import (
	"math/bits"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"
)

// Combine returns the one's complement sum of two sums.
func Combine(left, right uint16) uint16 { return checksum.Combine(left, right) }

// Sum returns the one's complement sum of initial and the big-endian 16-bit words of data.
func Sum(data []byte, initial uint16) uint16 {
	total, size := sumPrefix(data)
	return finishSum(total, data[size:], initial)
}

// CopyAndSum copies source to destination, which must not be shorter or overlap it, and returns Sum(source, initial).
func CopyAndSum(destination, source []byte, initial uint16) uint16 {
	destination = destination[:len(source):len(destination)]
	total, size := copyAndSumPrefix(destination, source)
	if size < len(source) {
		copy(destination[size:], source[size:])
	}
	return finishSum(total, source[size:], initial)
}

// finishSum combines initial, the total of a prefix of even size, and the rest of the data.
func finishSum(total uint64, rest []byte, initial uint16) uint16 {
	folded := uint32((total + bits.RotateLeft64(total, 32)) >> 32)
	// A sum of little-endian words is that of big-endian words with its bytes swapped (RFC 1071, section 2).
	sum := Combine(initial, bits.ReverseBytes16(uint16((folded+bits.RotateLeft32(folded, 16))>>16)))
	if len(rest) == 0 {
		return sum
	}
	return checksum.Checksum(rest, sum)
}
