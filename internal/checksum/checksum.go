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
	if size == 0 {
		return checksum.Checksum(data, initial)
	}
	folded := uint32((total + bits.RotateLeft64(total, 32)) >> 32)
	// A sum of little-endian words is that of big-endian words with its bytes swapped (RFC 1071, section 2).
	prefix := bits.ReverseBytes16(uint16((folded + bits.RotateLeft32(folded, 16)) >> 16))
	return checksum.Checksum(data[size:], Combine(initial, prefix))
}
