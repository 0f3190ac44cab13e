package redirect

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// DiscardQueuedFrames empties the queue toward the guest, if the device is transient and still exists. After its guest has
// closed it, that means that another process has kept a descriptor, whose next reader would get those frames.
func (guest Interface) DiscardQueuedFrames() error {
	device, err := netlink.LinkByIndex(guest.DeviceIndex)
	if tunnel, isTAP := device.(*netlink.Tuntap); IsNotFound(err) || isTAP && !tunnel.NonPersist {
		return nil
	} else if err != nil {
		return fmt.Errorf("find the TAP device with index %d: %w", guest.DeviceIndex, err)
	}
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return fmt.Errorf("open a netlink socket: %w", err)
	}
	defer unix.Close(socket)
	// The kernel frees the frames beyond a new length. It handles both requests within one
	// system call, so that no crash of the agent leaves the device without a queue.
	requests := slices.Concat(guest.encodeQueueLength(0), guest.encodeQueueLength(device.Attrs().TxQLen))
	if _, err := unix.Write(socket, requests); err != nil {
		return fmt.Errorf("resize the queue of TAP device %q: %w", device.Attrs().Name, err)
	}
	// Only a request that has failed has a reply.
	reply := make([]byte, unix.NLMSG_HDRLEN+unix.SizeofNlMsgerr)
	if _, _, err = unix.Recvfrom(socket, reply, unix.MSG_DONTWAIT); err == nil {
		err = unix.Errno(-int32(nl.NativeEndian().Uint32(reply[unix.NLMSG_HDRLEN:])))
	}
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.ENODEV) {
		return nil
	}
	return fmt.Errorf("set the txqueuelen of TAP device %q to 0 and back to %d: %w", device.Attrs().Name, device.Attrs().TxQLen, err)
}

func (guest Interface) encodeQueueLength(frameCount int) []byte {
	request, header := nl.NewNetlinkRequest(unix.RTM_SETLINK, 0), nl.NewIfInfomsg(unix.AF_UNSPEC)
	header.Index = int32(guest.DeviceIndex)
	request.AddData(header)
	request.AddData(nl.NewRtAttr(unix.IFLA_TXQLEN, nl.Uint32Attr(uint32(frameCount))))
	return request.Serialize()
}
