package tunnel

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxMessageSize and maxSegmentCount are the kernel's limits for one UDP_SEGMENT message.
	maxMessageSize  = 65507
	maxSegmentCount = 64

	// sendBatchSize is the number of messages in one system call, and maxPendingCount in one Flush.
	sendBatchSize   = 64
	maxPendingCount = 512
	// sendArenaSize holds 256 KiB of payload with its headers, which is a gateway's largest read from a client.
	sendArenaSize = 5 * maxMessageSize
)

var sendErrorCount atomic.Uint64

// GetSendErrorCount returns the number of messages that the kernel refused to send, for all sockets.
func GetSendErrorCount() uint64 { return sendErrorCount.Load() }

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	header unix.Msghdr
	length uint32
}

// messageSlot holds what one messageHeader points to.
type messageSlot struct {
	address socketAddress
	vector  unix.Iovec
	control unix.Cmsghdr
	// segmentSize is the data of control: a uint16 for UDP_SEGMENT, an int32 for UDP_GRO.
	segmentSize [8]byte
}

const controlSize = int(unsafe.Sizeof(unix.Cmsghdr{})) + len(messageSlot{}.segmentSize)

func linkSlot(message *messageHeader, slot *messageSlot) {
	message.header = unix.Msghdr{
		Name:    (*byte)(unsafe.Pointer(&slot.address)),
		Namelen: unix.SizeofSockaddrInet6,
		Iov:     &slot.vector,
		Iovlen:  1,
		Control: (*byte)(unsafe.Pointer(&slot.control)),
	}
}

func linkSendSlot(message *messageHeader, slot *messageSlot) {
	linkSlot(message, slot)
	slot.control = unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}
	slot.control.SetLen(unix.CmsgLen(2))
}

func fillSendSlot(message *messageHeader, slot *messageSlot, destination netip.AddrPort, data []byte, segmentSize int) {
	slot.address = encodeAddress(destination)
	slot.vector.Base = unsafe.SliceData(data)
	slot.vector.SetLen(len(data))
	message.header.SetControllen(0)
	if len(data) > segmentSize {
		binary.NativeEndian.PutUint16(slot.segmentSize[:], uint16(segmentSize))
		message.header.SetControllen(controlSize)
	}
}

// pendingMessage is a run of datagrams of equal size for one destination.
type pendingMessage struct {
	destination       netip.AddrPort
	start, end        int
	segmentSize       int
	segmentCount      int
	endsWithShortTail bool
	// nextIndex links the members of a group. It is zero for the last.
	nextIndex int
}

// Sender batches the datagrams of one goroutine. Consecutive datagrams of equal size for one
// destination become a single message, which the kernel or the NIC segments. So do the
// small datagrams for one destination, with padding. Each destination receives in the order of Reserve.
type Sender struct {
	grouper  grouper
	socket   *Socket
	arena    []byte
	pending  []pendingMessage
	headers  [sendBatchSize]messageHeader
	slots    [sendBatchSize]messageSlot
	ready    []messageHeader
	transmit func(uintptr)
}

// NewSender returns a Sender for socket. A socket may have several.
func (socket *Socket) NewSender() *Sender {
	sender := &Sender{socket: socket, arena: make([]byte, 0, sendArenaSize), pending: make([]pendingMessage, 0, sendBatchSize)}
	for index := range sender.headers {
		linkSendSlot(&sender.headers[index], &sender.slots[index])
	}
	sender.grouper.latest = map[netip.AddrPort]int{}
	sender.transmit = func(descriptor uintptr) { sendMessages(descriptor, sender.ready) }
	return sender
}

// Reserve queues a data packet of size bytes, from 1 to 65,507, for an IPv4 destination. It may
// arrive with trailing zeros. The caller must overwrite the whole returned slice before its next
// call of Reserve or Flush.
func (sender *Sender) Reserve(destination netip.AddrPort, size int) []byte {
	if len(sender.arena)+size > cap(sender.arena) {
		sender.Flush()
	}
	if !sender.extendLastMessage(destination, size) {
		if len(sender.pending) == maxPendingCount {
			sender.Flush()
		}
		start := len(sender.arena)
		sender.pending = append(sender.pending, pendingMessage{destination: destination, start: start, end: start + size, segmentSize: size, segmentCount: 1})
	}
	start := len(sender.arena)
	sender.arena = sender.arena[:start+size]
	return sender.arena[start : start+size : start+size]
}

// CancelLast removes the datagram of the last call of Reserve, which had size bytes. No Flush may lie between them.
func (sender *Sender) CancelLast(size int) {
	last := &sender.pending[len(sender.pending)-1]
	last.end -= size
	last.segmentCount--
	last.endsWithShortTail = false
	sender.arena = sender.arena[:last.end]
	if last.segmentCount == 0 {
		sender.pending = sender.pending[:len(sender.pending)-1]
	}
}

func (sender *Sender) extendLastMessage(destination netip.AddrPort, size int) bool {
	if len(sender.pending) == 0 {
		return false
	}
	last := &sender.pending[len(sender.pending)-1]
	if last.destination != destination || size > last.segmentSize || last.endsWithShortTail ||
		last.segmentCount == maxSegmentCount || last.end-last.start+size > maxMessageSize {
		return false
	}
	last.end += size
	last.segmentCount++
	last.endsWithShortTail = size < last.segmentSize
	return true
}

// Flush transmits the queued datagrams.
func (sender *Sender) Flush() {
	if len(sender.pending) == 0 {
		return
	}
	messages := sender.grouper.groupMessages(sender.pending, sender.arena)
	silent := sender.socket.getSilentAddresses()
	sender.sendSelection(messages, sender.socket.raw, func(address netip.Addr) bool { return !silent[address] })
	if len(silent) > 0 {
		sender.sendSelection(messages, sender.socket.silentRaw, func(address netip.Addr) bool { return silent[address] })
	}
	sender.arena, sender.pending = sender.arena[:0], sender.pending[:0]
}

// sendSelection sends the messages for which isSelected reports true through raw.
func (sender *Sender) sendSelection(messages []outgoingMessage, raw syscall.RawConn, isSelected func(netip.Addr) bool) {
	socket, count := sender.socket, 0
	for _, message := range messages {
		if address := message.destination.Addr(); !address.Is4() || !isSelected(address) {
			continue
		}
		if socket.interceptor != nil && socket.interceptor.Intercept(message.destination, message.data, message.segmentSize, socket.send) {
			continue
		}
		fillSendSlot(&sender.headers[count], &sender.slots[count], message.destination, message.data, message.segmentSize)
		if count++; count == sendBatchSize {
			sender.sendHeaders(raw, count)
			count = 0
		}
	}
	sender.sendHeaders(raw, count)
}

func (sender *Sender) sendHeaders(raw syscall.RawConn, count int) {
	if count > 0 {
		sender.ready = sender.headers[:count]
		_ = raw.Control(sender.transmit)
	}
}

// sendmmsgFunc returns the number of messages sent, or the error of the first.
type sendmmsgFunc func(descriptor uintptr, ready []messageHeader) (int, unix.Errno)

// callSendmmsg does not block. An ordinary system call would wake the runtime's monitor thread in an idle process.
func callSendmmsg(descriptor uintptr, ready []messageHeader) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, descriptor, uintptr(unsafe.Pointer(&ready[0])), uintptr(len(ready)), unix.MSG_DONTWAIT, 0, 0)
	return int(count), errno
}

func sendMessages(descriptor uintptr, ready []messageHeader) {
	sendMessagesWith(callSendmmsg, descriptor, ready)
}

func sendMessagesWith(sendmmsg sendmmsgFunc, descriptor uintptr, ready []messageHeader) {
	for len(ready) > 0 {
		count, errno := sendmmsg(descriptor, ready)
		switch {
		case errno == unix.EIO && ready[0].header.Controllen != 0:
			// Linux refuses UDP_SEGMENT on IPsec routes and, before 6.11, on devices without checksum offload.
			sendMessagesWith(sendmmsg, descriptor, splitMessage(&ready[0].header))
			count = 1
		case errno != 0:
			// The other messages may have other destinations.
			sendErrorCount.Add(1)
			count = 1
		}
		ready = ready[count:]
	}
}

// splitMessage returns one message for each segment of message, which linkSendSlot has linked.
func splitMessage(message *unix.Msghdr) (segments []messageHeader) {
	slot := (*messageSlot)(unsafe.Pointer(message.Name)) // The address is the slot's first field.
	data := unsafe.Slice(slot.vector.Base, slot.vector.Len)
	for segment := range slices.Chunk(data, int(binary.NativeEndian.Uint16(slot.segmentSize[:]))) {
		vector := &unix.Iovec{Base: unsafe.SliceData(segment)}
		vector.SetLen(len(segment))
		segments = append(segments, messageHeader{header: unix.Msghdr{Name: message.Name, Namelen: message.Namelen, Iov: vector, Iovlen: 1}})
	}
	return segments
}
