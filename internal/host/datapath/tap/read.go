package tap

import (
	"encoding/binary"
	"errors"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// The layout of struct virtio_net_hdr, in the machine's byte order, and of the frame after it.
const (
	virtioHeaderSize     = 10
	flagsOffset          = 0
	gsoTypeOffset        = 1
	headerSizeOffset     = 2
	gsoSizeOffset        = 4
	checksumStartOffset  = 6
	checksumOffsetOffset = 8
	frameHeaderSize      = virtioHeaderSize + header.EthernetMinimumSize
	maxFrameSize         = frameHeaderSize + 1<<16
)

const (
	// readBatchSize bounds the frames that are read before their packets are sent.
	readBatchSize = 32
	// maxDrainBatchCount bounds Drain for a guest that has not stopped.
	maxDrainBatchCount = 512
)

// framePool keeps idle devices free of buffers.
var framePool = sync.Pool{New: func() any { return new([maxFrameSize]byte) }}

// Offload is the work that the guest left to the device for one packet.
type Offload struct {
	NeedsChecksum bool
	// SegmentSize is the largest TCP payload on the wire, or 0 for a packet that needs no segmentation.
	SegmentSize int
}

// Handler consumes what a guest sends. One goroutine calls it.
type Handler interface {
	// HandlePacket processes an IPv4 packet, which is not validated. It may modify data, and must not retain it.
	HandlePacket(data []byte, offload Offload)
	// HandleForeignFrame counts a frame that is malformed, is not IPv4, or is not addressed to the agent.
	HandleForeignFrame()
	// EndBatch follows one or more calls of HandlePacket.
	EndBatch()
	// IsIngressAddress reports whether the agent answers ARP for address.
	IsIngressAddress(address [4]byte) bool
	// GetGuestAddress returns the IP address whose frames show the guest's MAC address.
	GetGuestAddress() [4]byte
}

// StartReading passes the guest's frames to handler, until Close or the removal of the device.
func (device *Device) StartReading(handler Handler) {
	device.readerDone = make(chan struct{})
	go func() {
		defer close(device.readerDone)
		var readErr error
		// The function returns true after a full batch, so that Read notices the deadline of Close.
		processBatch := func(descriptor uintptr) bool {
			readErr = device.readBatch(int(descriptor), handler)
			return !errors.Is(readErr, unix.EAGAIN)
		}
		for device.raw.Read(processBatch) == nil && readErr == nil {
		}
		device.Drain(handler)
	}()
}

// Drain passes the frames that are queued to handler. It must not run beside the goroutine of StartReading.
func (device *Device) Drain(handler Handler) {
	_ = device.raw.Control(func(descriptor uintptr) {
		for count := 0; count < maxDrainBatchCount && device.readBatch(int(descriptor), handler) == nil; count++ {
		}
	})
}

// Close passes the frames that are still queued to the handler, and closes the descriptor. It discards the backlog.
func (device *Device) Close() error {
	device.backlog.close()
	if device.readerDone != nil {
		_ = device.file.SetReadDeadline(time.Unix(0, 1))
		<-device.readerDone
	}
	return device.file.Close()
}

func (device *Device) readBatch(descriptor int, handler Handler) error {
	frame := framePool.Get().(*[maxFrameSize]byte)
	defer framePool.Put(frame)
	defer handler.EndBatch()
	for range readBatchSize {
		size, err := readFrame(descriptor, frame)
		if err != nil {
			return err
		}
		if reply := device.handleFrame(frame[:min(size, maxFrameSize)], handler); reply != nil {
			// The guest repeats a request whose reply is lost.
			_, _ = unix.Write(descriptor, reply)
		}
	}
	return nil
}

// readFrame does not block. An ordinary system call would wake the runtime's monitor thread in an idle process.
func readFrame(descriptor int, frame *[maxFrameSize]byte) (int, error) {
	size, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(descriptor), uintptr(unsafe.Pointer(frame)), maxFrameSize)
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}

// handleFrame processes one frame with its virtio header. It returns a reply, which aliases frame, or nil.
func (device *Device) handleFrame(frame []byte, handler Handler) (reply []byte) {
	if len(frame) >= frameHeaderSize {
		switch ethernet := header.Ethernet(frame[virtioHeaderSize:]); {
		case ethernet.Type() == header.IPv4ProtocolNumber && (device.isRedirected || [6]byte(ethernet) == RouterMAC):
			if ip := frame[frameHeaderSize:]; len(ip) >= header.IPv4MinimumSize && [4]byte(ip[12:]) == handler.GetGuestAddress() {
				device.neighbor.handlePacketSource([6]byte(ethernet[6:]))
			}
			offload := Offload{NeedsChecksum: frame[flagsOffset]&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM != 0}
			if frame[gsoTypeOffset] != unix.VIRTIO_NET_HDR_GSO_NONE {
				offload.SegmentSize = int(binary.NativeEndian.Uint16(frame[gsoSizeOffset:]))
			}
			handler.HandlePacket(frame[frameHeaderSize:], offload)
			return nil
		case ethernet.Type() == header.ARPProtocolNumber && header.ARP(frame[frameHeaderSize:]).IsValid():
			return device.handleARP(frame, handler)
		}
	}
	handler.HandleForeignFrame()
	return nil
}

// writeFrameHeader writes a virtio header without offloads, and an Ethernet header from the agent to destination.
func writeFrameHeader(frame []byte, source, destination [6]byte, etherType uint16) {
	clear(frame[:virtioHeaderSize])
	ethernet := frame[virtioHeaderSize:]
	copy(ethernet, destination[:])
	copy(ethernet[6:], source[:])
	binary.BigEndian.PutUint16(ethernet[12:], etherType)
}
