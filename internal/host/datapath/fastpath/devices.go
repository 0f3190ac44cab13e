package fastpath

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"strings"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/model"
)

// Path is the fast path of one agent. Its methods are safe for concurrent use.
type Path struct {
	local         netip.AddrPort
	underlayIndex int
	slots         sharedArray[slotData]
	control       sharedArray[controlData]
	decapsulation link.Link
}

// Open attaches to the Ethernet device deviceName, through which the tunnel socket at local reaches every gateway.
func Open(deviceName string, local netip.AddrPort) (*Path, error) {
	underlay, err := netlink.LinkByName(deviceName)
	if err != nil {
		return nil, fmt.Errorf("find device %q: %w", deviceName, err)
	}
	if linkType := underlay.Attrs().EncapType; linkType != "ether" && linkType != "loopback" {
		return nil, fmt.Errorf("device %q has the link type %s, expected Ethernet", deviceName, linkType)
	}
	path := &Path{local: local, underlayIndex: underlay.Attrs().Index}
	if err := path.start(); err != nil {
		return nil, errors.Join(err, path.Close())
	}
	return path, nil
}

func (path *Path) start() (err error) {
	if err := errors.Join(path.slots.create("ovgate_slots", slotCount), path.control.create("ovgate_control", 1), path.deleteStaleDevices()); err != nil {
		return err
	}
	path.decapsulation, err = attachProgram(path.underlayIndex, ebpf.AttachTCXIngress, path.loadDecapsulation)
	return err
}

// Close follows the last use of every Slot and Port.
func (path *Path) Close() error {
	return errors.Join(closeLink(path.decapsulation), path.slots.close(), path.control.close())
}

// IsRouted reports whether the kernel's route to a gateway leads through the underlay device.
func (path *Path) IsRouted(gateway netip.Addr) bool {
	routes, err := netlink.RouteGetWithOptions(gateway.AsSlice(), &netlink.RouteGetOptions{SrcAddr: path.local.Addr().AsSlice()})
	return err == nil && len(routes) == 1 && routes[0].LinkIndex == path.underlayIndex
}

// getNamePrefix tells this agent's veth devices from those of another agent in the namespace.
func (path *Path) getNamePrefix() string {
	return fmt.Sprintf("ovg%06x", crc32.ChecksumIEEE([]byte(path.local.String()))>>8)
}

const outerSuffix, innerSuffix = "o", "i"

// DeleteStaleDevices serves an agent without a Path, whose tunnel socket is at local.
func DeleteStaleDevices(local netip.AddrPort) error {
	return (&Path{local: local}).deleteStaleDevices()
}

// deleteStaleDevices deletes those that a crash has left.
func (path *Path) deleteStaleDevices() error {
	devices, err := netlink.LinkList()
	if errors.Is(err, netlink.ErrDumpInterrupted) {
		err = nil // A device that the list lacks drops every packet, and the next start deletes it.
	}
	for _, device := range devices {
		if name := device.Attrs().Name; device.Type() == "veth" && strings.HasPrefix(name, path.getNamePrefix()) && strings.HasSuffix(name, outerSuffix) {
			err = errors.Join(err, deleteDevice(device))
		}
	}
	return err
}

// deleteDevice accepts a pair that has ended with the namespace of its inner device.
func deleteDevice(device netlink.Link) error {
	if err := netlink.LinkDel(device); err != nil && !errors.Is(err, unix.ENODEV) {
		return fmt.Errorf("delete device %q: %w", device.Attrs().Name, err)
	}
	return nil
}

// attachProgram attaches the result of load until the link is closed or the process ends.
func attachProgram(deviceIndex int, direction ebpf.AttachType, load func() (*ebpf.Program, error)) (link.Link, error) {
	program, err := load()
	if err != nil {
		return nil, err
	}
	defer program.Close()
	attached, err := link.AttachTCX(link.TCXOptions{Interface: deviceIndex, Program: program, Attach: direction})
	if err != nil {
		return nil, fmt.Errorf("attach a BPF program to device %d: %w", deviceIndex, err)
	}
	return attached, nil
}

func closeLink(attached link.Link) error {
	if attached == nil {
		return nil
	}
	return attached.Close()
}

// PortConfig describes a guest's TAP device.
type PortConfig struct {
	// Namespace is the device's network namespace. Another one than the agent's needs CAP_SYS_ADMIN.
	Namespace netns.NsHandle
	Name      string
	VNI       model.VNI
	// IsRedirected accepts the guest's frames with any destination MAC address.
	IsRedirected bool
}

// Port connects a TAP device to the Path by a pair of veth devices. The outer one is in the agent's namespace.
type Port struct {
	outer               netlink.Link
	delivery, diversion link.Link
}

// OpenPort takes tens of milliseconds.
func (path *Path) OpenPort(config PortConfig) (*Port, error) {
	name := fmt.Sprintf("%s%05x", path.getNamePrefix(), rand.N(1<<20))
	pair := netlink.NewVeth(netlink.NewLinkAttrs())
	pair.Name, pair.PeerName, pair.PeerNamespace = name+outerSuffix, name+innerSuffix, netlink.NsFd(config.Namespace)
	// The programs compare each packet with its path's MTU.
	pair.MTU, pair.NumTxQueues, pair.NumRxQueues = 0xFFFF, 1, 1
	if err := netlink.LinkAdd(pair); err != nil {
		return nil, fmt.Errorf("add veth device %q: %w", pair.Name, err)
	}
	port := &Port{outer: pair}
	err := path.configureOuterDevice(pair, config.VNI)
	if err == nil {
		err = runInNamespace(config.Namespace, func() error { return path.configureInnerDevice(port, pair.PeerName, config) })
	}
	if err == nil {
		err = waitForCarrier(pair)
	}
	if err != nil {
		return nil, fmt.Errorf("connect TAP device %q to %q: %w", config.Name, pair.Name, errors.Join(err, port.Close()))
	}
	return port, nil
}

// Close takes a Port that no armed Slot names.
func (port *Port) Close() error {
	return errors.Join(closeLink(port.diversion), deleteDevice(port.outer), closeLink(port.delivery))
}

// configureOuterDevice uses a tc filter, which outlasts the process. So the pair never leads from a guest to the host's stack.
func (path *Path) configureOuterDevice(outer netlink.Link, vni model.VNI) error {
	index := outer.Attrs().Index
	program, err := path.loadEncapsulation(vni, index)
	if err != nil {
		return err
	}
	defer program.Close()
	qdisc := netlink.QdiscAttrs{LinkIndex: index, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_CLSACT}
	if err := netlink.QdiscAdd(&netlink.Clsact{QdiscAttrs: qdisc}); err != nil {
		return fmt.Errorf("add clsact qdisc: %w", err)
	}
	filter := netlink.FilterAttrs{LinkIndex: index, Parent: netlink.HANDLE_MIN_INGRESS, Protocol: unix.ETH_P_ALL, Priority: 1}
	if err := netlink.FilterAdd(&netlink.BpfFilter{FilterAttrs: filter, Fd: program.FD(), Name: "ovgate", DirectAction: true}); err != nil {
		return fmt.Errorf("add a filter, which needs cls_bpf: %w", err)
	}
	return enableDevice(outer)
}

// configureInnerDevice runs in the namespace of the TAP device.
func (path *Path) configureInnerDevice(port *Port, name string, config PortConfig) error {
	inner, innerErr := netlink.LinkByName(name)
	guest, guestErr := netlink.LinkByName(config.Name)
	err := errors.Join(innerErr, guestErr, disableChecksumOffload(name))
	if err != nil {
		return err
	}
	innerIndex, tapIndex := inner.Attrs().Index, guest.Attrs().Index
	if port.delivery, err = attachProgram(innerIndex, ebpf.AttachTCXIngress, func() (*ebpf.Program, error) { return loadDelivery(tapIndex) }); err != nil {
		return err
	}
	if err := enableDevice(inner); err != nil {
		return err
	}
	port.diversion, err = attachProgram(tapIndex, ebpf.AttachTCXEgress, func() (*ebpf.Program, error) {
		return path.loadDiversion(config, port.outer.Attrs().Index, innerIndex)
	})
	return err
}

func enableDevice(device netlink.Link) error {
	// Without a link-local address, no stack sends on the device. The call fails only without IPv6.
	_ = netlink.LinkSetIP6AddrGenMode(device, nl.IN6_ADDR_GEN_MODE_NONE)
	return netlink.LinkSetUp(device)
}

// waitForCarrier takes the device of a pair that was enabled first. It drops packets until the kernel has processed the other's change.
func waitForCarrier(device netlink.Link) error {
	const pollInterval, timeout = 5 * time.Millisecond, 3 * time.Second
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if current, err := netlink.LinkByIndex(device.Attrs().Index); err != nil || current.Attrs().OperState == netlink.OperUp {
			return err
		}
	}
	return fmt.Errorf("device %q has no carrier after %s", device.Attrs().Name, timeout)
}

// disableChecksumOffload also disables segmentation offload, so the kernel does both for what the device sends.
func disableChecksumOffload(name string) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	// The types are struct ifreq and struct ethtool_value.
	request := struct {
		name  [unix.IFNAMSIZ]byte
		value *[2]uint32
		_     [16]byte
	}{value: &[2]uint32{unix.ETHTOOL_STXCSUM, 0}}
	copy(request.name[:], name)
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), unix.SIOCETHTOOL, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return fmt.Errorf("disable the checksum offload of %q: %w", name, errno)
	}
	return nil
}

func runInNamespace(namespace netns.NsHandle, run func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		original, err := netns.Get()
		if err != nil {
			result <- err
			return
		}
		defer original.Close()
		if original.Equal(namespace) {
			runtime.UnlockOSThread()
			result <- run()
			return
		}
		if err = netns.Set(namespace); err == nil {
			err = run()
		}
		// A thread that stays locked ends with the goroutine, and so runs nothing else in namespace.
		if netns.Set(original) == nil {
			runtime.UnlockOSThread()
		}
		result <- err
	}()
	return <-result
}
