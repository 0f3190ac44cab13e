package redirect

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/host/datapath/tap"
	"github.com/ovgate/ovgate/test/testenv"
)

const virtioHeaderSize = 10

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// connectGuest returns the descriptor of a guest's device, and a Link to that device.
func connectGuest(t *testing.T) (*os.File, Interface, *Link) {
	file, name, err := tap.Create("vnet0")
	requireNoError(t, err)
	t.Cleanup(func() { file.Close() })
	device, err := netlink.LinkByName(name)
	requireNoError(t, err)
	requireNoError(t, netlink.LinkSetUp(device))
	guest := Interface{DeviceIndex: device.Attrs().Index}
	link, err := Open([]Interface{guest}, Ranges{}, QdiscClsact)
	requireNoError(t, err)
	t.Cleanup(func() { link.Close() })
	return file, guest, link
}

// writeFrame returns once the guest's device has the frame in its queue.
func writeFrame(t *testing.T, link *Link, marker byte) {
	_, err := link.File.Write(slices.Concat(make([]byte, virtioHeaderSize+6), tap.RedirectMAC[:], []byte{0x88, 0xb5}, slices.Repeat([]byte{marker}, 50)))
	requireNoError(t, err)
}

// readMarkers empties the queue, and returns the markers of the frames from writeFrame.
func readMarkers(t *testing.T, file *os.File) (markers string) {
	descriptor, frame := int(file.Fd()), make([]byte, 2048)
	requireNoError(t, unix.SetNonblock(descriptor, true))
	for {
		size, err := unix.Read(descriptor, frame)
		if errors.Is(err, unix.EAGAIN) {
			return markers
		}
		if requireNoError(t, err); [6]byte(frame[virtioHeaderSize+6:]) == tap.RedirectMAC {
			markers += string(frame[size-1])
		}
	}
}

func TestDiscardQueuedFrames(t *testing.T) {
	if !testenv.EnterNetworkNamespace(t) {
		return
	}
	const queueLength = 77
	file, guest, link := connectGuest(t)
	requireNoError(t, netlink.LinkSetTxQLen(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: guest.DeviceIndex}}, queueLength))
	for _, step := range []struct {
		isPersistent    int
		expectedMarkers string
	}{{1, "abc"}, {0, "c"}} {
		requireNoError(t, unix.IoctlSetInt(int(file.Fd()), unix.TUNSETPERSIST, step.isPersistent))
		writeFrame(t, link, 'a')
		writeFrame(t, link, 'b')
		requireNoError(t, guest.DiscardQueuedFrames())
		writeFrame(t, link, 'c')
		if markers := readMarkers(t, file); markers != step.expectedMarkers {
			t.Errorf("with TUNSETPERSIST %d, the queue has the frames %q, expected %q", step.isPersistent, markers, step.expectedMarkers)
		}
	}
	device, err := netlink.LinkByIndex(guest.DeviceIndex)
	if requireNoError(t, err); device.Attrs().TxQLen != queueLength {
		t.Errorf("txqueuelen is %d, expected %d", device.Attrs().TxQLen, queueLength)
	}
	requireNoError(t, netlink.LinkDel(device))
	requireNoError(t, guest.DiscardQueuedFrames())
}
