package tunnel

import (
	"testing"

	"golang.org/x/sys/unix"
)

// Linux answers UDP_SEGMENT with EIO on an IPsec route, which this test cannot set up.
func TestSegmentsLeaveSinglyIfOffloadIsRefused(t *testing.T) {
	source, destination := listenAt(t, "127.0.0.1", SocketOptions{}), listenAt(t, "127.0.0.1", SocketOptions{})
	sizes := receiveSizes(destination)
	var headers [2]messageHeader
	var slots [2]messageSlot
	for index, size := range []int{250, 70} {
		linkSendSlot(&headers[index], &slots[index])
		fillSendSlot(&headers[index], &slots[index], destination.Endpoint(), make([]byte, size), 100)
	}
	refuseOffload := func(descriptor uintptr, ready []messageHeader) (int, unix.Errno) {
		if ready[0].header.Controllen != 0 {
			return 0, unix.EIO
		}
		return callSendmmsg(descriptor, ready[:1])
	}
	if err := source.raw.Control(func(descriptor uintptr) { sendMessagesWith(refuseOffload, descriptor, headers[:]) }); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []int{100, 100, 50, 70} {
		requireSize(t, sizes, expected)
	}
}
