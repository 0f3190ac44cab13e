package clientleg

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// unlimitedMemory takes no other event.
type unlimitedMemory struct{ Handler }

func (unlimitedMemory) ReserveInputMemory(size int) int  { return size }
func (unlimitedMemory) ReserveWindowMemory(size int) int { return size }

// A window that the kernel has opened cannot be taken back when the account is spent.
func TestUploadLeavesNoLargeWindowOpen(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(descriptor uintptr) { err = ConfigurePlainListener(int(descriptor)) })
		return errors.Join(controlErr, err)
	}}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp4", "127.0.0.1:0")
	requireSuccess(err)
	defer listener.Close()
	client, err := net.Dial("tcp4", listener.Addr().String())
	requireSuccess(err)
	defer client.Close()
	accepted, err := listener.(*net.TCPListener).AcceptTCP()
	requireSuccess(err)
	defer accepted.Close()
	raw, err := accepted.SyscallConn()
	requireSuccess(err)
	var leg *plainLeg
	requireSuccess(raw.Control(func(descriptor uintptr) {
		leg = new(Group).NewPlain(int(descriptor), nil, unlimitedMemory{}).(*plainLeg)
	}))
	leg.buffer.share = maxKernelShare
	leg.reviewBuffer(false)
	// The kernel's own tuning does this at a time that depends on the machine's speed.
	requireSuccess(unix.SetsockoptInt(leg.Descriptor(), unix.SOL_TCP, unix.TCP_WINDOW_CLAMP, 2*maxKernelShare))
	data := make([]byte, 16<<10)
	for range 100 {
		_, err := client.Write(data)
		requireSuccess(err)
		_, err = io.ReadFull(accepted, data)
		requireSuccess(err)
		leg.reviewBuffer(false)
	}
	info, err := unix.GetsockoptTCPInfo(leg.Descriptor(), unix.SOL_TCP, unix.TCP_INFO)
	if requireSuccess(err); info.Rcv_wnd > initialReceiveWindow {
		t.Errorf("the kernel's window is %d bytes, expected at most %d", info.Rcv_wnd, initialReceiveWindow)
	}
}
