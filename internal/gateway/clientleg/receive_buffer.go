package clientleg

import (
	"errors"
	"math"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/frame"
)

// A plain client whose segment is dropped backs off for as long as the leg does not read, and an open
// window does not end that. So the socket must keep every byte that it has advertised, and its window
// must close (journal/bug-published-small-writes-stall.md).

const (
	// initialKernelShare is the socket's half of the initial window.
	initialKernelShare = frame.InitialCredit / 2
	// maxKernelShare sustains maxReceiveWindow on a device whose buffers are half full.
	maxKernelShare = 4 * initialKernelShare
	// receiveBufferBase is added to the socket's share of the window, in place of a TLS leg's state.
	receiveBufferBase = 40 << 10
	// maxReceiveWindow needs no window scale. Linux rounds a scaled window up, so small segments never close it.
	maxReceiveWindow = math.MaxUint16
)

// ConfigurePlainListener is ConfigureListener for the sockets of plain legs.
func ConfigurePlainListener(descriptor int) error {
	resizeReceiveBuffer(descriptor, receiveBufferBase+initialKernelShare, false)
	return errors.Join(ConfigureListener(descriptor), unix.SetsockoptInt(descriptor, unix.SOL_TCP, unix.TCP_WINDOW_CLAMP, maxReceiveWindow))
}

// resizeReceiveBuffer ignores errors, which leave a smaller buffer, or a locked one before Linux 5.14.
//
// The kernel advertises its window at the memory cost of earlier segments, and smaller ones cost more. It
// grows an unlocked buffer by exactly that overhead, which opens no window. A locked one drops the segment,
// unless compacting the queue makes room.
func resizeReceiveBuffer(descriptor, size int, isLocked bool) {
	// The kernel doubles the value. Without CAP_NET_ADMIN, it first limits it to net.core.rmem_max.
	if unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, size/2) != nil {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, size/2)
	}
	if !isLocked {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0)
	}
}

// receiveBuffer is the memory account of a plain leg's socket buffer.
type receiveBuffer struct {
	// share is the socket's part of the session's window.
	share int32
	// overhead is the reserved size beyond receiveBufferBase and share.
	overhead int32
	// isLocked is set from a refused reservation until the buffer is empty.
	isLocked bool
}

// reviewBuffer enlarges the buffer to the leg's share, reserves what the kernel has added, and takes back
// what cannot be reserved. With mayShrink, an empty buffer returns to its share. That must not happen
// in each burst, because the buffer is locked while its size is set.
func (leg *plainLeg) reviewBuffer(mayShrink bool) {
	var memory [unix.SK_MEMINFO_RCVBUF + 1]uint32
	length := uint32(unsafe.Sizeof(memory))
	if _, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(leg.descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&length)), 0); errno != 0 {
		return
	}
	buffer := &leg.buffer
	usedSize, size, baseSize := int(memory[unix.SK_MEMINFO_RMEM_ALLOC]), int(memory[unix.SK_MEMINFO_RCVBUF]), receiveBufferBase+int(buffer.share)
	overhead := max(0, size-baseSize)
	if mayShrink && usedSize == 0 {
		overhead = 0
	}
	if change := overhead - int(buffer.overhead); change != 0 {
		buffer.overhead += int32(leg.memory.ReserveInputMemory(change))
	}
	isLocked := int(buffer.overhead) < overhead || buffer.isLocked && usedSize > 0
	if reservedSize := baseSize + int(buffer.overhead); size/2 != reservedSize/2 || isLocked != buffer.isLocked {
		resizeReceiveBuffer(leg.Descriptor(), reservedSize, isLocked)
	}
	buffer.isLocked = isLocked
}
