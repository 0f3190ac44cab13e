package redirect

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func subscribeToTrafficControl() (*os.File, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("open netlink socket: %w", err)
	}
	if err := unix.Bind(descriptor, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: unix.RTMGRP_TC}); err != nil {
		unix.Close(descriptor)
		return nil, fmt.Errorf("subscribe to traffic control notifications: %w", err)
	}
	return os.NewFile(uintptr(descriptor), "netlink"), nil
}

// WaitForDeletion returns true when a qdisc or filter of any device may have been deleted, and false after Close.
func (link *Link) WaitForDeletion() bool {
	// The read discards the rest of a notification. That of a replacement begins with the deletion.
	header := make([]byte, unix.SizeofNlMsghdr)
	for {
		if _, err := link.notifications.Read(header); err != nil {
			return errors.Is(err, unix.ENOBUFS) // Notifications were lost.
		}
		if messageType := binary.NativeEndian.Uint16(header[4:]); messageType == unix.RTM_DELQDISC || messageType == unix.RTM_DELTFILTER {
			return true
		}
	}
}

// FrameWatcher notices the guest's frames, whatever their protocol and destination.
type FrameWatcher struct{ file *os.File }

// WatchFrames starts to observe the interface's device. It takes no frame away.
func (guest Interface) WatchFrames() (*FrameWatcher, error) {
	// With protocol 0, the socket receives nothing from other devices before it is bound.
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open packet socket: %w", err)
	}
	everyProtocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	if err := errors.Join(unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1),
		unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: everyProtocol, Ifindex: guest.DeviceIndex})); err != nil {
		unix.Close(descriptor)
		return nil, fmt.Errorf("bind packet socket to device %d: %w", guest.DeviceIndex, err)
	}
	return &FrameWatcher{os.NewFile(uintptr(descriptor), "packet")}, nil
}

// SendFrame gives the guest an Ethernet frame, which is lost if the device is down.
func (watcher *FrameWatcher) SendFrame(frame []byte) { _, _ = watcher.file.Write(frame) }

// WaitForFrame returns true at the guest's first frame since WatchFrames, and false after Close.
func (watcher *FrameWatcher) WaitForFrame() bool {
	for {
		// The socket reports once that the device is down, and receives again when it is up.
		if _, err := watcher.file.Read(make([]byte, 1)); !errors.Is(err, unix.ENETDOWN) {
			return err == nil
		}
	}
}

// Close blocks for an RCU grace period, which can be tens of milliseconds.
func (watcher *FrameWatcher) Close() error { return watcher.file.Close() }
