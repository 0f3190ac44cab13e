package tunnel

import (
	"encoding/binary"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// receiveBufferSize holds the largest message that UDP_GRO delivers.
const receiveBufferSize = 64 << 10

// DatagramHandler processes one datagram. The memory of all datagrams of a batch stays valid,
// and may be modified, until the next batch is received.
type DatagramHandler func(source netip.AddrPort, datagram []byte)

// Receiver reads batches of datagrams for one goroutine.
type Receiver struct {
	socket  *Socket
	buffers []byte
	headers []messageHeader
	slots   []messageSlot
	// busySince is the time of the first batch after one that emptied the socket.
	busySince    time.Time
	wasBatchFull bool
}

// NewReceiver returns a Receiver that reads up to batchSize messages in one system call.
// Each takes 64 KiB of address space.
func (socket *Socket) NewReceiver(batchSize int) *Receiver {
	receiver := &Receiver{
		socket:  socket,
		buffers: make([]byte, batchSize*receiveBufferSize),
		headers: make([]messageHeader, batchSize),
		slots:   make([]messageSlot, batchSize),
	}
	for index := range batchSize {
		linkSlot(&receiver.headers[index], &receiver.slots[index])
		receiver.headers[index].header.SetControllen(controlSize)
		receiver.slots[index].vector = unix.Iovec{Base: &receiver.buffers[index*receiveBufferSize], Len: receiveBufferSize}
	}
	return receiver
}

// Poll handles one batch without waiting, and reports whether more datagrams may be queued.
// The caller must not close the socket concurrently.
func (receiver *Receiver) Poll(handle DatagramHandler) bool {
	count := receiver.receiveBatch()
	receiver.dispatchBatch(count, handle)
	return count == len(receiver.headers)
}

// Run handles datagrams until the socket is closed. It calls endBatch, if not nil, after each batch.
func (receiver *Receiver) Run(handle DatagramHandler, endBatch func()) {
	// Read waits for the next readiness edge whenever the function returns false. A short batch
	// has emptied the queue, which saves the system call that would return EAGAIN. After a full
	// one the function returns true, so that Read notices a closed socket.
	processBatch := func(uintptr) bool {
		count := receiver.receiveBatch()
		receiver.dispatchBatch(count, handle)
		if count > 0 && endBatch != nil {
			endBatch()
		}
		return count == len(receiver.headers)
	}
	for receiver.socket.readRaw.Read(processBatch) == nil {
	}
}

func (receiver *Receiver) receiveBatch() int {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(receiver.socket.descriptor), uintptr(unsafe.Pointer(&receiver.headers[0])), uintptr(len(receiver.headers)), unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		receiver.wasBatchFull = false
		return 0
	}
	if !receiver.wasBatchFull {
		receiver.busySince = time.Now()
	}
	receiver.wasBatchFull = int(count) == len(receiver.headers)
	return int(count)
}

// GetBusyTime returns, inside a handler, the time for which the receiver has worked on a non-empty socket.
func (receiver *Receiver) GetBusyTime() time.Duration { return time.Since(receiver.busySince) }

func (receiver *Receiver) dispatchBatch(count int, handle DatagramHandler) {
	for index := range count {
		message, slot := &receiver.headers[index], &receiver.slots[index]
		data := receiver.buffers[index*receiveBufferSize:][:message.length]
		source := slot.address.decodeEndpoint()
		segmentSize := len(data)
		if message.header.Controllen > 0 && slot.control.Level == unix.SOL_UDP && slot.control.Type == unix.UDP_GRO {
			segmentSize = max(1, int(binary.NativeEndian.Uint32(slot.segmentSize[:])))
		}
		message.header.SetControllen(controlSize)
		for len(data) > 0 {
			size := min(len(data), segmentSize)
			handle(source, data[:size:size])
			data = data[size:]
		}
	}
}
