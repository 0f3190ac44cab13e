package clientleg

import "golang.org/x/sys/unix"

// Linux rounds a window up to the unit of its scale at each ACK, so a client that sends less than one unit
// for each ACK never closes it. A compacting buffer must therefore grow with the number of its ACKs.

const (
	// bufferSizePerByte allows for the kernel's compaction, which leaves a half-full segment as it is.
	bufferSizePerByte = 2
	// minRoundingSize fits into the margin of a compacting buffer.
	minRoundingSize = 4 << 10
)

func (leg *plainLeg) startRoundingCount() {
	if info, err := unix.GetsockoptTCPInfo(leg.Descriptor(), unix.SOL_TCP, unix.TCP_INFO); err == nil {
		leg.buffer.coveredAckCount = info.Segs_out
	}
}

// reserveRounding adds the bytes that further ACKs may have advertised to the buffer's overhead,
// up to maxOverhead. It returns the size that it has added.
func (leg *plainLeg) reserveRounding(maxOverhead int) int {
	info, err := unix.GetsockoptTCPInfo(leg.Descriptor(), unix.SOL_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	buffer := &leg.buffer
	size := bufferSizePerByte * int(info.Segs_out-buffer.coveredAckCount) << getReceiveScale(info)
	// The segments of a download are ACKs too, but add nothing without the client's bytes.
	size = min(size, min(maxOverhead, bufferSizePerByte*leg.getUnreadSize())-int(buffer.overhead))
	if size < minRoundingSize {
		return 0
	}
	size = leg.memory.ReserveRoundingMemory(size)
	if size > 0 {
		buffer.overhead, buffer.coveredAckCount = buffer.overhead+int32(size), info.Segs_out
	}
	return size
}
