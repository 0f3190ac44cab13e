package clientleg

import (
	"fmt"
	"math"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// TCP cannot revoke a window. So a plain leg opens a large one only for a client that needs it, reserves
// its memory first, and releases that only as the client uses the window up (journal/published-window.md).

const (
	initialReceiveWindow = 1 << 16
	// receiveWindowScale permits a window of 4 MiB. A larger one would need more of reserveRounding.
	receiveWindowScale = 6
	// maxUploadRate, in bytes a second, limits the window of a client with a short round trip and no backlog.
	maxUploadRate = 250_000_000
	// windowIdleTimeout is the time in which a client must send half of its window to keep it.
	windowIdleTimeout = 2 * time.Second
	// reservationPerWindowByte covers a buffer of 1.5 bytes, and the third of that which compaction may add.
	reservationPerWindowByte = 2
)

// getMaxBufferSize returns the size at which a leg starts to compact its buffer. The kernel grows
// none beyond the maximum of net.ipv4.tcp_rmem, and compaction needs a third more.
var getMaxBufferSize = sync.OnceValue(func() int {
	minimum, initial, maximum := 0, 0, 6<<20 // An error leaves the default before Linux 6.16.
	text, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_rmem")
	_, _ = fmt.Sscan(string(text), &minimum, &initial, &maximum)
	return min(maximum, 32<<20) / 4 * 3
})

// getListenerClamp returns the window clamp that selects the window scale of a listener's sockets. Before
// Linux 6.2, TCP_INFO does not tell how much of a window is open, so the sockets get no scale.
func getListenerClamp(descriptor int) int {
	var info unix.TCPInfo
	length := uint32(unsafe.Sizeof(info))
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&length)), 0)
	if errno != 0 || uintptr(length) <= unsafe.Offsetof(info.Rcv_wnd) {
		return math.MaxUint16
	}
	return math.MaxUint16 << receiveWindowScale
}

// receiveWindow is the part of a plain leg's window beyond initialReceiveWindow.
type receiveWindow struct {
	// A period lasts until the leg has read half of the window. periodSize is the number of bytes so far.
	periodStart time.Duration
	periodSize  int32
	// extension is what the kernel may advertise. reservedExtension also covers a larger window that is still open.
	extension, reservedExtension int32
	// isFinal is set once the window has the largest size for the client's scale, round trip and backlog.
	isFinal bool
}

func (window *receiveWindow) getLimit() int { return initialReceiveWindow + int(window.extension) }

func (window *receiveWindow) getBufferSize() int { return int(window.reservedExtension) / 2 * 3 }

// getBacklogLimit returns the window for a client whose socket has held readSize bytes, or 0 without a backlog or spare memory.
// With a smaller one, the client refills the socket in several bursts, each of which costs an ACK and an interrupt.
func (leg *plainLeg) getBacklogLimit(readSize int) int {
	if readSize <= initialReceiveWindow || !leg.memory.HasSpareWindowMemory() {
		return 0
	}
	return 2 * readSize
}

// growWindow counts size bytes of input, and doubles a window of which half has passed within one round trip.
// The caller then reviews the buffer.
func (leg *plainLeg) growWindow(size int) {
	window := &leg.window
	if window.periodSize == 0 && size > 0 {
		window.periodStart = leg.group.getTime()
	}
	if window.periodSize += int32(size); int(window.periodSize) < window.getLimit()/2 {
		return
	}
	backlogLimit := leg.getBacklogLimit(size)
	if window.periodSize = 0; (window.isFinal && backlogLimit <= window.getLimit()) || leg.buffer.isCompacting {
		return
	}
	info, err := unix.GetsockoptTCPInfo(leg.Descriptor(), unix.SOL_TCP, unix.TCP_INFO)
	if err != nil {
		return
	}
	roundTrip := time.Duration(info.Min_rtt) * time.Microsecond
	if info.Min_rtt == math.MaxUint32 { // A handshake with a SYN cookie gives no sample.
		roundTrip = time.Duration(info.Rcv_rtt) * time.Microsecond
	}
	if roundTrip == 0 {
		return
	}
	maxLimit := min(math.MaxUint16<<getReceiveScale(info), max(int(roundTrip.Seconds()*maxUploadRate), backlogLimit), getMaxBufferSize()/2)
	if window.isFinal = window.getLimit() >= maxLimit; window.isFinal || leg.group.getTime()-window.periodStart > roundTrip {
		return
	}
	extension := min(2*window.getLimit(), maxLimit) - initialReceiveWindow
	leg.reserveExtension(max(extension, int(window.reservedExtension)))
	window.extension = min(int32(extension), window.reservedExtension)
	leg.setWindowClamp(window.getLimit())
}

// shrinkWindow stops the renewal of a large window that the client does not use, and releases the memory for
// the part that is no longer open. It reports whether the caller must review the buffer.
func (leg *plainLeg) shrinkWindow() bool {
	window := &leg.window
	if window.reservedExtension == 0 || leg.isDrained || leg.buffer.isCompacting || leg.getUnreadSize() > 0 {
		return false
	}
	if window.extension > 0 {
		if leg.group.getTime()-window.periodStart < windowIdleTimeout {
			return false
		}
		window.extension, window.periodSize, window.isFinal = 0, 0, false
		leg.setWindowClamp(window.getLimit())
	}
	// In this order, a byte that arrives between the two calls counts as open or as unread.
	info, err := unix.GetsockoptTCPInfo(leg.Descriptor(), unix.SOL_TCP, unix.TCP_INFO)
	if err != nil || leg.getUnreadSize() > 0 {
		return false
	}
	openExtension := max(0, int(info.Rcv_wnd)-initialReceiveWindow)
	if leg.hasReadEOF {
		openExtension = 0
	}
	if openExtension >= int(window.reservedExtension) {
		return false
	}
	leg.reserveExtension(openExtension)
	return true
}

// reserveExtension brings reservedExtension as close to size as the account allows.
func (leg *plainLeg) reserveExtension(size int) {
	change := leg.memory.ReserveWindowMemory((size - int(leg.window.reservedExtension)) * reservationPerWindowByte)
	if remainder := change % reservationPerWindowByte; remainder != 0 {
		leg.memory.ReserveWindowMemory(-remainder)
	}
	leg.window.reservedExtension += int32(change / reservationPerWindowByte)
}
