package traffic

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"

	"github.com/ovgate/ovgate/internal/sim/record"
)

// goldenRatio is the increment of the SplitMix64 generator.
const goldenRatio = 0x9e3779b97f4a7c15

// mixBits is the output function of SplitMix64, a bijection.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// keyUsage makes the keys that are derived from one session independent of each other.
type keyUsage uint64

const (
	usageContent keyUsage = iota
	usageSchedule
	usageProbes
	usageLifetimes
)

func deriveKey(seed uint64, session record.SessionID, side record.Side, usage keyUsage) uint64 {
	key := mixBits(seed + goldenRatio)
	key = mixBits(key ^ (uint64(session.Slot)<<32 | uint64(session.Generation)))
	return mixBits(key + goldenRatio*(uint64(usage)<<1|uint64(side)))
}

// generator is a rand.Source whose whole state is one integer, so that it migrates with a VM.
type generator uint64

func (state *generator) Uint64() uint64 {
	*state += goldenRatio
	return mixBits(uint64(*state))
}

// getRandom returns a view of the generator. It does not allocate.
func (state *generator) getRandom() *rand.Rand { return rand.New(state) }

// fillContent writes the bytes of the stream with the given key, starting at offset.
func fillContent(buffer []byte, key, offset uint64) {
	state := generator(key + offset/8*goldenRatio)
	var word [8]byte
	if skipCount := offset % 8; skipCount != 0 {
		binary.LittleEndian.PutUint64(word[:], state.Uint64())
		buffer = buffer[copy(buffer, word[skipCount:]):]
	}
	for ; len(buffer) >= 8; buffer = buffer[8:] {
		binary.LittleEndian.PutUint64(buffer, state.Uint64())
	}
	binary.LittleEndian.PutUint64(word[:], state.Uint64())
	copy(buffer, word[:])
}

// countWrongBytes compares data with the stream with the given key, starting at offset.
func countWrongBytes(data []byte, key, offset uint64) (wrongCount int) {
	var scratch [512]byte
	for len(data) > 0 {
		expected := scratch[:min(len(scratch), len(data))]
		fillContent(expected, key, offset)
		if !bytes.Equal(data[:len(expected)], expected) {
			for index := range expected {
				if data[index] != expected[index] {
					wrongCount++
				}
			}
		}
		data, offset = data[len(expected):], offset+uint64(len(expected))
	}
	return wrongCount
}
