// Package redirect takes the traffic of the ingress ranges from a TAP device that a hypervisor owns,
// and leaves all other traffic to the bridge or switch that the device is on.
//
//	guest ◀─▶ hypervisor's TAP ◀─▶ provider's bridge
//	            │ tc ingress: IPv4 or ARP for an ingress range   ▲ tc ingress: every frame
//	            ▼                                                │
//	          agent's TAP ───────────────────────────────────────┘
//
// The agent's device ends with its process. The filters stay, and drop the frames that they match
// until a new agent replaces them. No other frame depends on the agent.
package redirect

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/host/tap"
)

// guestFilters describes the filters on the hypervisor's device. Their priorities leave room for
// the provider's own filters before and after them.
var guestFilters = []struct {
	protocol, priority uint16
	// addressOffset is the offset of the destination or target address in the protocol's header.
	addressOffset int32
}{{unix.ETH_P_IP, 30000, 16}, {unix.ETH_P_ARP, 30001, 24}}

// Link is the agent's TAP device, connected to a hypervisor's.
type Link struct {
	// File is the agent's device. The guest's frames wait in its queue until they are read.
	File       *os.File
	guestIndex int
}

// Open redirects the guest's frames for ingressRanges, which are IPv4 prefixes, from the named device.
func Open(guestDevice string, ingressRanges []netip.Prefix) (*Link, error) {
	guest, err := netlink.LinkByName(guestDevice)
	if err != nil {
		return nil, fmt.Errorf("find TAP device %q: %w", guestDevice, err)
	}
	if guest.Type() != "tuntap" {
		return nil, fmt.Errorf("device %q has type %s, expected a TAP device", guestDevice, guest.Type())
	}
	file, name, err := tap.Create("ovgate%d")
	if err != nil {
		return nil, err
	}
	link := &Link{File: file, guestIndex: guest.Attrs().Index}
	if err := link.connectDevices(name, ingressRanges); err != nil {
		return nil, fmt.Errorf("redirect from TAP device %q to %q: %w", guestDevice, name, errors.Join(err, link.RemoveFilters(), file.Close()))
	}
	return link, nil
}

func (link *Link) connectDevices(name string, ingressRanges []netip.Prefix) error {
	own, err := netlink.LinkByName(name)
	if err != nil {
		return err
	}
	ownIndex := own.Attrs().Index
	// Without a link-local address, the host sends nothing on the device. The call fails only without IPv6.
	_ = netlink.LinkSetIP6AddrGenMode(own, nl.IN6_ADDR_GEN_MODE_NONE)
	if err := errors.Join(addIngressHook(ownIndex), addIngressHook(link.guestIndex), addFilter(ownIndex, unix.ETH_P_ALL, 1, netlink.TcU32Key{}, link.guestIndex),
		netlink.LinkSetUp(own), link.RemoveFilters()); err != nil {
		return err
	}
	for _, filter := range guestFilters {
		for _, prefix := range ingressRanges {
			key := netlink.TcU32Key{
				Off: filter.addressOffset, Val: binary.BigEndian.Uint32(prefix.Masked().Addr().AsSlice()), Mask: binary.BigEndian.Uint32(net.CIDRMask(prefix.Bits(), 32)),
			}
			if err := addFilter(link.guestIndex, filter.protocol, filter.priority, key, ownIndex); err != nil {
				return err
			}
		}
	}
	return nil
}

// addIngressHook keeps an ingress or clsact qdisc that the device has already.
func addIngressHook(deviceIndex int) error {
	attributes := netlink.QdiscAttrs{LinkIndex: deviceIndex, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_CLSACT}
	if err := netlink.QdiscAdd(&netlink.Clsact{QdiscAttrs: attributes}); err != nil && !errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("add clsact qdisc: %w", err)
	}
	return nil
}

func newFilterAttributes(deviceIndex int, protocol, priority uint16) netlink.FilterAttrs {
	return netlink.FilterAttrs{LinkIndex: deviceIndex, Parent: netlink.HANDLE_MIN_INGRESS, Protocol: protocol, Priority: priority}
}

// addFilter transmits on the target the frames that the device receives and that match key.
func addFilter(deviceIndex int, protocol, priority uint16, key netlink.TcU32Key, targetIndex int) error {
	if err := netlink.FilterAdd(&netlink.U32{
		FilterAttrs: newFilterAttributes(deviceIndex, protocol, priority),
		Sel:         &netlink.TcU32Sel{Flags: netlink.TC_U32_TERMINAL, Keys: []netlink.TcU32Key{key}},
		Actions:     []netlink.Action{netlink.NewMirredAction(targetIndex)},
	}); err != nil {
		return fmt.Errorf("add u32 filter with priority %d and a mirred action: %w", priority, err)
	}
	return nil
}

// RemoveFilters gives the ingress ranges back to the hypervisor's device, if that still exists.
func (link *Link) RemoveFilters() error {
	for _, filter := range guestFilters {
		err := netlink.FilterDel(&netlink.GenericFilter{FilterAttrs: newFilterAttributes(link.guestIndex, filter.protocol, filter.priority), FilterType: "u32"})
		if err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENODEV) {
			return fmt.Errorf("remove u32 filter with priority %d: %w", filter.priority, err)
		}
	}
	return nil
}

// FrameWatcher notices the guest's frames, whatever their protocol and destination.
type FrameWatcher struct{ file *os.File }

// WatchFrames starts to observe the hypervisor's device. It takes no frame away.
func (link *Link) WatchFrames() (*FrameWatcher, error) {
	// With protocol 0, the socket receives nothing from other devices before it is bound.
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open packet socket: %w", err)
	}
	everyProtocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	if err := errors.Join(unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1),
		unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: everyProtocol, Ifindex: link.guestIndex})); err != nil {
		unix.Close(descriptor)
		return nil, fmt.Errorf("bind packet socket to device %d: %w", link.guestIndex, err)
	}
	return &FrameWatcher{os.NewFile(uintptr(descriptor), "packet")}, nil
}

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
