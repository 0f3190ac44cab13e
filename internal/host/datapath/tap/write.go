package tap

import (
	"encoding/binary"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// maxSegmentCount bounds the segments in one frame, far below IOV_MAX.
const maxSegmentCount = 128

// writer holds the state of Device.Write, so that a call does not allocate.
type writer struct {
	header      [frameHeaderSize + packet.MaxHeaderSize]byte
	vectors     []unix.Iovec
	packets     [][]byte
	failedCount int
	writeFunc   func(descriptor uintptr)
}

// Write gives one or more packets, which have passed packet.Parse, to the guest and returns how many the device
// refused. Consecutive segments of a connection become one frame. Calls must not be concurrent.
// It does not block or retain packets. The result includes those of earlier calls that have failed in the backlog.
func (device *Device) Write(packets [][]byte) (failedCount int) {
	if device.reachesGuest != nil {
		return device.writeOrQueue(packets)
	}
	return device.writeBatch(packets)
}

func (device *Device) writeBatch(packets [][]byte) (failedCount int) {
	device.writer.packets, device.writer.failedCount = packets, 0
	err := device.raw.Control(device.writer.writeFunc)
	device.writer.packets = nil
	if err != nil {
		return len(packets)
	}
	return device.writer.failedCount
}

func (device *Device) writeFrames(descriptor uintptr) {
	writer := &device.writer
	// The check precedes the write, whose own answer must count for the next check.
	isResolutionDue := device.neighbor.isResolutionDue(time.Since(startTime))
	writeFrameHeader(writer.header[:], device.getOwnMAC(), device.neighbor.getMAC(), uint16(header.IPv4ProtocolNumber))
	writer.writePackets(descriptor)
	for range len(device.neighbor.candidates) {
		writeFrameHeader(writer.header[:], device.getOwnMAC(), <-device.neighbor.candidates, uint16(header.IPv4ProtocolNumber))
		// A later write repeats a copy that fails.
		_ = writer.writeFrame(descriptor, writer.packets[:1])
	}
	if isResolutionDue {
		// A later write repeats a request that fails.
		_, _ = unix.Write(int(descriptor), buildARPRequest(writer.header[:], writer.packets[0], device.getOwnMAC()))
	}
}

func (writer *writer) writePackets(descriptor uintptr) {
	for packets := writer.packets; len(packets) > 0; {
		count := packet.CountCoalescible(packets[:min(len(packets), maxSegmentCount)])
		if writer.writeFrame(descriptor, packets[:count]) != 0 {
			writer.failedCount += count
		}
		packets = packets[count:]
	}
}

func (writer *writer) writeFrame(descriptor uintptr, segments [][]byte) unix.Errno {
	writer.buildFrame(segments)
	// A TAP device has no send buffer to wait for: the call runs the receiver's network stack and returns.
	_, _, errno := unix.RawSyscall(unix.SYS_WRITEV, descriptor, uintptr(unsafe.Pointer(&writer.vectors[0])), uintptr(len(writer.vectors)))
	clear(writer.vectors)
	return errno
}

// buildFrame points writer.vectors to the frame that carries segments.
func (writer *writer) buildFrame(segments [][]byte) {
	virtio, headerSize := writer.header[:virtioHeaderSize], 0
	clear(virtio)
	if len(segments) > 1 {
		// CountCoalescible has verified the checksums, so the guest need not verify them again.
		headerSize = packet.WriteCoalescedHeader(writer.header[frameHeaderSize:], segments)
		virtio[flagsOffset], virtio[gsoTypeOffset] = unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, unix.VIRTIO_NET_HDR_GSO_TCPV4
		binary.NativeEndian.PutUint16(virtio[headerSizeOffset:], uint16(header.EthernetMinimumSize+headerSize))
		binary.NativeEndian.PutUint16(virtio[gsoSizeOffset:], uint16(len(segments[0])-headerSize))
		binary.NativeEndian.PutUint16(virtio[checksumStartOffset:], header.EthernetMinimumSize+header.IPv4MinimumSize)
		binary.NativeEndian.PutUint16(virtio[checksumOffsetOffset:], header.TCPChecksumOffset)
	}
	writer.vectors = append(writer.vectors[:0], newVector(writer.header[:frameHeaderSize+headerSize]))
	for _, segment := range segments {
		writer.vectors = append(writer.vectors, newVector(segment[headerSize:]))
	}
}

func newVector(data []byte) unix.Iovec {
	vector := unix.Iovec{Base: &data[0]}
	vector.SetLen(len(data))
	return vector
}
