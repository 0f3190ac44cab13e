package clientleg

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// unlimitedMemory takes no other event.
type unlimitedMemory struct{ Handler }

func (unlimitedMemory) ReserveInputMemory(size int) int    { return size }
func (unlimitedMemory) ReserveWindowMemory(size int) int   { return size }
func (unlimitedMemory) HasSpareWindowMemory() bool         { return true }
func (unlimitedMemory) ReserveRoundingMemory(size int) int { return size }

// connectPlainLeg returns a leg, its socket and its client's.
func connectPlainLeg(t *testing.T, group *Group, handler PlainHandler) (leg *plainLeg, accepted *net.TCPConn, client net.Conn) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(descriptor uintptr) { err = ConfigurePlainListener(int(descriptor)) })
		return errors.Join(controlErr, err)
	}}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp4", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp4", listener.Addr().String())
	requireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	accepted, err = listener.(*net.TCPListener).AcceptTCP()
	requireNoError(t, err)
	t.Cleanup(func() { accepted.Close() })
	raw, err := accepted.SyscallConn()
	requireNoError(t, err)
	requireNoError(t, raw.Control(func(descriptor uintptr) {
		leg = group.NewPlain(int(descriptor), nil, handler).(*plainLeg)
	}))
	return leg, accepted, client
}

// A window that the kernel has opened cannot be taken back when the account is spent.
func TestUploadLeavesNoLargeWindowOpen(t *testing.T) {
	leg, accepted, client := connectPlainLeg(t, new(Group), unlimitedMemory{})
	leg.buffer.share = maxKernelShare
	leg.reviewBuffer(false)
	// The kernel's own tuning does this at a time that depends on the machine's speed.
	requireNoError(t, unix.SetsockoptInt(leg.Descriptor(), unix.SOL_TCP, unix.TCP_WINDOW_CLAMP, 2*maxKernelShare))
	data := make([]byte, 16<<10)
	for range 100 {
		_, err := client.Write(data)
		requireNoError(t, err)
		_, err = io.ReadFull(accepted, data)
		requireNoError(t, err)
		leg.reviewBuffer(false)
	}
	info, err := unix.GetsockoptTCPInfo(leg.Descriptor(), unix.SOL_TCP, unix.TCP_INFO)
	if requireNoError(t, err); info.Rcv_wnd > initialReceiveWindow {
		t.Errorf("the kernel's window is %d bytes, expected at most %d", info.Rcv_wnd, initialReceiveWindow)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// countedMemory holds the sum of the reservations for the window.
type countedMemory struct {
	unlimitedMemory
	windowSize int
	isScarce   bool
}

func (memory *countedMemory) HasSpareWindowMemory() bool { return !memory.isScarce }

func (memory *countedMemory) ReserveWindowMemory(size int) int {
	memory.windowSize += size
	return size
}

func TestIdleWindowIsReservedUntilItIsUsed(t *testing.T) {
	var now time.Duration
	memory := &countedMemory{}
	leg, accepted, client := connectPlainLeg(t, &Group{getTime: func() time.Duration { return now }}, memory)
	if getListenerClamp(leg.Descriptor()) < initialReceiveWindow {
		t.Skip("a large window needs Linux 6.2")
	}
	// The round trip of loopback is too short for growWindow.
	leg.reserveExtension(1 << 20)
	leg.window.extension = leg.window.reservedExtension
	leg.setWindowClamp(leg.window.getLimit())
	data := make([]byte, 16<<10)
	upload := func(writeCount int) {
		for range writeCount {
			leg.SendHeartbeat(time.Second)
			leg.reviewBuffer(false)
			info, err := unix.GetsockoptTCPInfo(leg.Descriptor(), unix.SOL_TCP, unix.TCP_INFO)
			requireNoError(t, err)
			if covered := initialReceiveWindow + memory.windowSize/reservationPerWindowByte; now > 0 && int(info.Rcv_wnd) > covered {
				t.Fatalf("the open window is %d bytes, expected at most the reserved %d", info.Rcv_wnd, covered)
			}
			_, err = client.Write(data)
			requireNoError(t, err)
			_, err = io.ReadFull(accepted, data)
			requireNoError(t, err)
		}
	}
	upload(200)
	now += windowIdleTimeout
	if upload(1); memory.windowSize < 512<<10 {
		t.Errorf("%d bytes are reserved for the idle window, expected at least 512 KiB", memory.windowSize)
	}
	if upload(200); memory.windowSize != 0 {
		t.Errorf("%d bytes are reserved after the client has used its window, expected 0", memory.windowSize)
	}
}

func TestWindowCoversTheBacklogOfANearClient(t *testing.T) {
	for _, readSize := range []int{100 << 10, MaxReadSize} {
		memory := &countedMemory{}
		leg, _, _ := connectPlainLeg(t, &Group{getTime: func() time.Duration { return 0 }}, memory)
		if getListenerClamp(leg.Descriptor()) < initialReceiveWindow {
			t.Skip("a large window needs Linux 6.2")
		}
		// A short round trip causes this, but that of loopback depends on the machine's load.
		leg.window.isFinal = true
		if leg.growWindow(initialReceiveWindow); memory.windowSize != 0 {
			t.Errorf("a read of the initial window reserved %d bytes, expected 0", memory.windowSize)
		}
		memory.isScarce = true
		if leg.growWindow(readSize); memory.windowSize != 0 {
			t.Errorf("a backlog reserved %d bytes without spare memory, expected 0", memory.windowSize)
		}
		memory.isScarce = false
		for range 3 {
			leg.growWindow(readSize)
		}
		limit := leg.window.getLimit()
		if limit < 2*readSize {
			t.Errorf("the window is %d bytes after reads of %d, expected at least twice that", limit, readSize)
		}
		if expected := (limit - initialReceiveWindow) * reservationPerWindowByte; memory.windowSize != expected {
			t.Errorf("%d bytes are reserved for a window of %d, expected %d", memory.windowSize, limit, expected)
		}
	}
}
