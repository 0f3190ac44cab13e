// Package tap exchanges IPv4 packets with a guest through a TAP device, with segmentation and
// checksum offload in both directions. It handles the Ethernet layer and ARP.
package tap

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// RouterMAC is the agent's MAC address. It is the same on every host, so that a guest's neighbor
// entries stay valid across a migration.
var RouterMAC = [6]byte{0x02, 'o', 'v', 'g', 0x00, 0x01}

// RedirectMAC replaces RouterMAC on a redirected device. The bridges of a host of release 19bcf43 drop
// the frames for it, which protects a guest that arrives there while that host's agent is down.
var RedirectMAC = [6]byte{0x02, 'o', 'v', 'g', 0x01, 0x01}

const deviceFlags = unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR

// Config selects and describes a device.
type Config struct {
	// File is an attached TAP descriptor, which Open duplicates and makes non-blocking.
	File *os.File
	// Name selects a persistent device in the agent's network namespace, if File is nil.
	Name string
	// MAC is the guest's address until its frames show another. If it is nil, the device's own address is used.
	MAC net.HardwareAddr
	// Router is an optional address for which the agent answers ARP, besides the ingress addresses.
	Router netip.Addr
	// IsRedirected is set if a filter selects the frames by their IP destination. They are then
	// accepted with any destination MAC address, such as that of the provider's router.
	IsRedirected bool
	// ReachesGuest, unless it is nil, is asked for each batch toward the guest. The batch is dropped
	// if it returns false, since the device may then lead to another guest.
	ReachesGuest func() bool
}

// Device is an open TAP device.
type Device struct {
	file         *os.File
	raw          syscall.RawConn
	identity     Identity
	neighbor     neighbor
	router       netip.Addr
	isRedirected bool
	reachesGuest func() bool
	// readerDone is closed when the goroutine of StartReading has returned. It is nil before StartReading.
	readerDone chan struct{}
	writer     writer
}

// Open opens the device and enables its offloads.
func Open(config Config) (*Device, error) {
	if config.MAC != nil && len(config.MAC) != len(RouterMAC) {
		return nil, fmt.Errorf("open TAP device: MAC address %q does not have 6 bytes", config.MAC)
	}
	descriptor, err := openDescriptor(config)
	if err != nil {
		return nil, fmt.Errorf("open TAP device %q: %w", config.Name, err)
	}
	device := &Device{router: config.Router, isRedirected: config.IsRedirected, reachesGuest: config.ReachesGuest}
	device.identity = Identify(config)
	guestMAC, err := configureDescriptor(descriptor)
	if err == nil && device.identity.namespace == 0 {
		err = errors.New("the agent cannot tell whether another VM has the device, expected CAP_NET_ADMIN for its network namespace")
	}
	if err != nil {
		unix.Close(descriptor)
		return nil, fmt.Errorf("configure TAP device %q: %w", config.Name, err)
	}
	copy(guestMAC[:], config.MAC)
	device.neighbor.setMAC(guestMAC)
	device.file = os.NewFile(uintptr(descriptor), "tap")
	if device.raw, err = device.file.SyscallConn(); err != nil {
		return nil, errors.Join(err, device.file.Close())
	}
	device.writer.writeFunc = device.writeFrames
	return device, nil
}

func (device *Device) getOwnMAC() [6]byte {
	if device.isRedirected {
		return RedirectMAC
	}
	return RouterMAC
}

func (device *Device) isDetached() bool { return device.reachesGuest != nil && !device.reachesGuest() }

func openDescriptor(config Config) (descriptor int, err error) {
	if config.File != nil {
		raw, rawErr := config.File.SyscallConn()
		if rawErr != nil {
			return 0, rawErr
		}
		controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
		return descriptor, errors.Join(controlErr, err)
	}
	// TUNSETIFF would create a missing device, which no guest is connected to.
	if _, err := net.InterfaceByName(config.Name); err != nil {
		return 0, err
	}
	descriptor, _, err = attachDescriptor(config.Name)
	return descriptor, err
}

// Create makes a device that lasts until its last descriptor is closed. The kernel replaces %d in namePattern with a free number.
func Create(namePattern string) (file *os.File, name string, err error) {
	descriptor, name, err := attachDescriptor(namePattern)
	if err != nil {
		return nil, "", fmt.Errorf("create TAP device %q: %w", namePattern, err)
	}
	return os.NewFile(uintptr(descriptor), "tap"), name, nil
}

func attachDescriptor(namePattern string) (descriptor int, name string, err error) {
	request, err := unix.NewIfreq(namePattern)
	if err != nil {
		return 0, "", err
	}
	if descriptor, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0); err != nil {
		return 0, "", fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request.SetUint16(deviceFlags)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		unix.Close(descriptor)
		return 0, "", fmt.Errorf("TUNSETIFF: %w", err)
	}
	return descriptor, request.Name(), nil
}

// configureDescriptor checks the device's flags, sets its offloads and returns its MAC address.
func configureDescriptor(descriptor int) (mac [6]byte, err error) {
	var request unix.Ifreq
	if err := unix.IoctlIfreq(descriptor, unix.TUNGETIFF, &request); err != nil {
		return mac, fmt.Errorf("TUNGETIFF: %w", err)
	}
	if request.Uint16()&deviceFlags != deviceFlags {
		return mac, fmt.Errorf("flags are %#x, expected IFF_TAP, IFF_NO_PI and IFF_VNET_HDR", request.Uint16())
	}
	if hasPacketInformation(descriptor) {
		return mac, errors.New("the device has no IFF_NO_PI, expected IFF_TAP, IFF_NO_PI and IFF_VNET_HDR")
	}
	if err := unix.IoctlIfreq(descriptor, unix.SIOCGIFHWADDR, &request); err != nil {
		return mac, fmt.Errorf("SIOCGIFHWADDR: %w", err)
	}
	// Ifreq has no accessor for ifr_hwaddr, whose address follows the name and the address family.
	mac = *(*[6]byte)(unsafe.Add(unsafe.Pointer(&request), unix.IFNAMSIZ+2))
	return mac, errors.Join(
		unix.IoctlSetPointerInt(descriptor, unix.TUNSETVNETHDRSZ, virtioHeaderSize),
		unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4),
		unix.SetNonblock(descriptor, true),
	)
}

// hasPacketInformation reports whether a device with IFF_VNET_HDR lacks IFF_NO_PI. TUNGETIFF cannot tell, because IFF_NOFILTER has
// the same bit. This write of a null pointer sends nothing: the kernel either tries to read struct tun_pi, or finds the virtio header too short.
func hasPacketInformation(descriptor int) bool {
	const packetInformationSize = 4
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(descriptor), 0, packetInformationSize)
	return errno == unix.EFAULT
}
