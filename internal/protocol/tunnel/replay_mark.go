package tunnel

import "encoding/binary"

// ReplayMark is zero, except in a gateway's packet on a connection that allows failover. There it
// states the sequence number up to which the client has confirmed the guest's bytes.
//
// Its 24 bits are a flag and bits 3 to 25 of that number. So it names a number within 32 MiB of the packet's ACK.
type ReplayMark uint32

const (
	replayMarkFlag  = 1 << 23
	replayMarkShift = 3
	// replayMarkExcess is the number of a sequence number's high bits that a mark lacks.
	replayMarkExcess = 32 - 23 - replayMarkShift
)

// NewReplayMark returns the mark for the sequence number of the first unconfirmed byte.
func NewReplayMark(sequence uint32) ReplayMark {
	return ReplayMark(replayMarkFlag | sequence>>replayMarkShift&(replayMarkFlag-1))
}

// GetSequence returns the argument of NewReplayMark, rounded down to a multiple of 8.
func (mark ReplayMark) GetSequence(acknowledgment uint32) uint32 {
	distance := uint32(mark)<<replayMarkShift - acknowledgment
	return acknowledgment + uint32(int32(distance<<replayMarkExcess)>>replayMarkExcess)
}

// Encode sets the mark in datagram, which begins with the header of a data packet that no host has forwarded.
func (mark ReplayMark) Encode(datagram []byte) {
	binary.BigEndian.PutUint32(datagram[hopCountOffset:], uint32(mark))
}
