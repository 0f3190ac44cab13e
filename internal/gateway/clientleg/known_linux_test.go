package clientleg

import (
	"fmt"
	"io"
	"os"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/test/testenv"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// Each message gets its own ACK, and the leg reads nothing.
func TestKnownBugSmallWriterLosesASegmentAtTheLargestBuffer(t *testing.T) {
	if !testenv.EnterNetworkNamespace(t) {
		return
	}
	const messageSize, maxBufferSize = 60, 256 << 10
	requireNoError(t, os.WriteFile("/proc/sys/net/ipv4/tcp_rmem", fmt.Append(nil, "4096 131072 ", maxBufferSize), 0))
	leg, accepted, client := connectPlainLeg(t, new(Group), unlimitedMemory{})
	if getListenerClamp(leg.Descriptor()) < initialReceiveWindow {
		t.Skip("a window scale needs Linux 6.2")
	}
	hasDropped := func() bool {
		var memory [unix.SK_MEMINFO_VARS]uint32
		size := uint32(unsafe.Sizeof(memory))
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(leg.Descriptor()), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0)
		return errno == 0 && memory[unix.SK_MEMINFO_DROPS] > 0
	}
	message, deadline := make([]byte, messageSize), time.Now().Add(20*time.Second)
	for sentSize := messageSize; !hasDropped(); sentSize += messageSize {
		_, err := client.Write(message)
		requireNoError(t, err)
		for ; leg.getUnreadSize() < sentSize && !hasDropped(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the socket takes no more than %d bytes, expected it to drop a segment; if the bug is fixed, update the known issues", leg.getUnreadSize())
			}
		}
		leg.reviewBuffer(false)
		_, err = accepted.Write(message[:1])
		requireNoError(t, err)
		_, err = io.ReadFull(client, message[:1])
		requireNoError(t, err)
	}
	if size := leg.getUnreadSize(); size < maxBufferSize/4 {
		t.Errorf("the socket has dropped a segment after %d bytes, expected that only near its largest buffer of %d", size, maxBufferSize*3/4)
	}
}
