// Package redirect takes the traffic of the ingress ranges from a TAP device that a hypervisor owns,
// and leaves all other traffic to the bridge or switch that the device is on.
//
//	guest ◀─▶ hypervisor's TAP ◀─▶ provider's bridge
//	            │ tc ingress: IPv4 or ARP for an ingress range   ▲ tc ingress: every frame
//	            ▼                                                │
//	          agent's TAP ───────────────────────────────────────┘
//
// A guest may have several devices. The agent's frames go to the one with their destination MAC
// address, or else to all, so that ARP finds the interface with the VM's address.
//
// The agent's device ends with its process. The filters stay, and drop the frames that they match
// until a new agent replaces them. No other frame depends on the agent. A device without
// filters drops those frames in an nftables chain (chain.go), and the host's bridges and routes
// drop those of a device that has no chain yet (host_chains.go).
package redirect

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/host/datapath/tap"
)

// Qdisc is the kind of qdisc that a Link adds to a device which has neither.
type Qdisc string

// The kinds of qdisc.
const (
	// QdiscClsact also takes a provider's egress filters.
	QdiscClsact Qdisc = "clsact"
	// QdiscIngress is the only kind that libvirt can replace when it sets a bandwidth limit.
	QdiscIngress Qdisc = "ingress"
)

// Interface is a network interface of a guest, with the hypervisor's TAP device.
type Interface struct {
	DeviceIndex int
	MAC         [6]byte
}

// IsMissing reports whether the device has been deleted.
func (guest Interface) IsMissing() bool {
	_, err := netlink.LinkByIndex(guest.DeviceIndex)
	return IsNotFound(err)
}

// CheckTransient fails if the device outlasts its last descriptor. Its filters would then lead to its next VM.
func (guest Interface) CheckTransient() error {
	device, err := netlink.LinkByIndex(guest.DeviceIndex)
	if tunnel, isTAP := device.(*netlink.Tuntap); isTAP && !tunnel.NonPersist {
		return fmt.Errorf("TAP device %q is persistent, so its next VM could get this one's packets; let QEMU or libvirt create the device, "+
			"or set the agent's accept-persistent-taps if each device is deleted before another VM gets one", tunnel.Name)
	}
	if IsNotFound(err) {
		return nil
	}
	return err
}

// IsNotFound reports whether err says that a device does not exist.
func IsNotFound(err error) bool {
	_, isNotFound := errors.AsType[netlink.LinkNotFoundError](err)
	return isNotFound
}

// FindDevice returns the index of the named TAP device.
func FindDevice(name string) (int, error) {
	device, err := netlink.LinkByName(name)
	if err != nil {
		return 0, fmt.Errorf("find TAP device %q: %w", name, err)
	}
	if device.Type() != "tuntap" {
		return 0, fmt.Errorf("device %q has type %s, expected a TAP device", name, device.Type())
	}
	return device.Attrs().Index, nil
}

// Link is the agent's TAP device, connected to a hypervisor's. Only WaitForDeletion, HasOutboundRate and Close may run concurrently with other methods.
type Link struct {
	// File is the agent's device. The guest's frames wait in its queue until they are read.
	File *os.File
	// Setup lets the agent open File without blocking.
	Setup         *tap.Setup
	ownIndex      int
	notifications *os.File
	ingressRanges Ranges
	qdisc         Qdisc
	interfaces    []Interface
	outboundRate  atomic.Uint64
}

// Open redirects the guest's frames for ingressRanges from interfaces.
func Open(interfaces []Interface, ingressRanges Ranges, qdisc Qdisc) (*Link, error) {
	notifications, err := subscribeToTrafficControl()
	if err != nil {
		return nil, err
	}
	file, name, err := tap.Create("ovgate%d")
	if err != nil {
		return nil, errors.Join(err, notifications.Close())
	}
	link := &Link{File: file, notifications: notifications, ingressRanges: ingressRanges, qdisc: qdisc}
	if link.Setup, err = tap.Configure(file); err == nil {
		err = link.enableOwnDevice(name)
	}
	if err == nil {
		err = link.Connect(interfaces)
	}
	if err != nil {
		return nil, fmt.Errorf("redirect to TAP device %q: %w", name, errors.Join(err, link.RemoveFilters(), link.Close()))
	}
	return link, nil
}

func (link *Link) enableOwnDevice(name string) error {
	own, err := netlink.LinkByName(name)
	if err != nil {
		return err
	}
	link.ownIndex = own.Attrs().Index
	// Without a link-local address, the host sends nothing on the device. The call fails only without IPv6.
	_ = netlink.LinkSetIP6AddrGenMode(own, nl.IN6_ADDR_GEN_MODE_NONE)
	return netlink.LinkSetUp(own)
}

// Close deletes the agent's device and leaves the filters.
func (link *Link) Close() error { return errors.Join(link.notifications.Close(), link.File.Close()) }

// ListInterfaces returns the connected interfaces, which the caller must not modify.
func (link *Link) ListInterfaces() []Interface { return link.interfaces }

// Connect replaces the connected interfaces. It retains its argument.
func (link *Link) Connect(interfaces []Interface) error {
	for _, previous := range link.interfaces {
		if !slices.Contains(interfaces, previous) {
			if err := removeGuestFilters(previous); err != nil {
				return err
			}
		}
	}
	link.interfaces = interfaces
	for _, guest := range interfaces {
		if err := link.replaceGuestFilters(guest); err != nil {
			return err
		}
	}
	return link.replaceOwnFilters()
}

func (link *Link) replaceOwnFilters() error {
	const priority = 1
	if err := errors.Join(addQdisc(link.ownIndex, QdiscClsact), removeFilters(link.ownIndex, unix.ETH_P_ALL, priority)); err != nil || len(link.interfaces) == 0 {
		return err
	}
	var toAll []netlink.Action
	for _, guest := range link.interfaces {
		// Offsets count from the end of the Ethernet header, and are multiples of 4.
		destinationKeys := []netlink.TcU32Key{
			{Off: -16, Val: uint32(binary.BigEndian.Uint16(guest.MAC[:2])), Mask: 0xffff},
			{Off: -12, Val: binary.BigEndian.Uint32(guest.MAC[2:]), Mask: 0xffffffff},
		}
		if err := addFilter(link.ownIndex, unix.ETH_P_ALL, priority, destinationKeys, netlink.NewMirredAction(guest.DeviceIndex)); err != nil {
			return err
		}
		mirror := netlink.NewMirredAction(guest.DeviceIndex)
		mirror.MirredAction = netlink.TCA_EGRESS_MIRROR
		mirror.Action = netlink.TC_ACT_PIPE
		toAll = append(toAll, mirror)
	}
	// The host's own stack must not receive the frame.
	toAll[len(toAll)-1] = netlink.NewMirredAction(link.interfaces[len(toAll)-1].DeviceIndex)
	return addFilter(link.ownIndex, unix.ETH_P_ALL, priority, []netlink.TcU32Key{{}}, toAll...)
}

// HasFilters reports whether every device that still exists has its filters.
func (link *Link) HasFilters() bool {
	return !link.lacksOwnFilters() && !slices.ContainsFunc(link.interfaces, link.lacksFilters)
}

// AddMissingFilters restores the filters of each device that lacks some.
func (link *Link) AddMissingFilters() (err error) {
	if link.lacksOwnFilters() {
		err = link.replaceOwnFilters()
	}
	for _, guest := range link.interfaces {
		if link.lacksFilters(guest) {
			err = errors.Join(err, link.replaceGuestFilters(guest))
		}
	}
	return err
}

func (link *Link) lacksOwnFilters() bool {
	for index, guest := range link.interfaces {
		expectedCount := 1
		if index == len(link.interfaces)-1 {
			expectedCount++ // The filter for all other MAC addresses ends with this device.
		}
		if countRedirections(link.ownIndex, guest.DeviceIndex) < expectedCount {
			// No filter can name a deleted device, so the next Connect has to remove that first.
			return !slices.ContainsFunc(link.interfaces, Interface.IsMissing)
		}
	}
	return false
}

// countRedirections returns the number of filters on the device sourceIndex whose last action leads to targetIndex.
func countRedirections(sourceIndex, targetIndex int) (count int) {
	for _, filter := range listFilters(sourceIndex) {
		if filter.RedirIndex == targetIndex {
			count++
		}
	}
	return count
}

func listFilters(deviceIndex int) (result []*netlink.U32) {
	// A listing that fails counts as empty, and the repair then reports the error.
	filters, _ := netlink.FilterList(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: deviceIndex}}, netlink.HANDLE_MIN_INGRESS)
	for _, filter := range filters {
		if u32, isU32 := filter.(*netlink.U32); isU32 && u32.Sel != nil {
			result = append(result, u32)
		}
	}
	return result
}

// addQdisc keeps an ingress or clsact qdisc that the device has already.
func addQdisc(deviceIndex int, kind Qdisc) error {
	attributes := netlink.QdiscAttrs{LinkIndex: deviceIndex, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_INGRESS}
	if err := netlink.QdiscAdd(&netlink.GenericQdisc{QdiscAttrs: attributes, QdiscType: string(kind)}); err != nil && !errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("add %s qdisc: %w", kind, err)
	}
	return nil
}

func newFilterAttributes(deviceIndex int, protocol, priority uint16) netlink.FilterAttrs {
	return netlink.FilterAttrs{LinkIndex: deviceIndex, Parent: netlink.HANDLE_MIN_INGRESS, Protocol: protocol, Priority: priority}
}

// addFilter applies actions to the frames that the device receives and that match all keys.
func addFilter(deviceIndex int, protocol, priority uint16, keys []netlink.TcU32Key, actions ...netlink.Action) error {
	if err := netlink.FilterAdd(&netlink.U32{
		FilterAttrs: newFilterAttributes(deviceIndex, protocol, priority),
		Sel:         &netlink.TcU32Sel{Flags: netlink.TC_U32_TERMINAL, Keys: keys},
		Actions:     actions,
	}); err != nil {
		return fmt.Errorf("add u32 filter with priority %d and a mirred action: %w", priority, err)
	}
	return nil
}

func removeFilters(deviceIndex int, protocol, priority uint16) error {
	return deleteFilter(newFilterAttributes(deviceIndex, protocol, priority))
}

// deleteFilter deletes every filter of the priority, unless attributes has a handle.
func deleteFilter(attributes netlink.FilterAttrs) error {
	err := netlink.FilterDel(&netlink.GenericFilter{FilterAttrs: attributes, FilterType: "u32"})
	// The errors stand for a missing filter, device and qdisc.
	if err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENODEV) && !errors.Is(err, unix.EINVAL) {
		return fmt.Errorf("remove u32 filter with priority %d: %w", attributes.Priority, err)
	}
	return nil
}

func removeGuestFilters(guest Interface) (err error) {
	for _, filter := range guestFilters {
		err = errors.Join(err, removeFilters(guest.DeviceIndex, filter.protocol, filter.priority))
	}
	return err
}

// RemoveFilters disconnects those of the hypervisor's devices that still exist. Their chains stay.
func (link *Link) RemoveFilters() (err error) {
	for _, guest := range link.interfaces {
		err = errors.Join(err, removeGuestFilters(guest))
	}
	return err
}
