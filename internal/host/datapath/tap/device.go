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
	// Setup, unless it is nil, is the result of Configure for File. Open then waits for no lock of the kernel.
	Setup *Setup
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
	// if it returns false, since the device may then lead to another guest. Without mayBlock it
	// may return isKnown as false. The batch then waits for a call with mayBlock on another goroutine.
	ReachesGuest func(mayBlock bool) (reachesGuest, isKnown bool)
	// AllowsBypass reports whether the frames of a redirected device may skip ReachesGuest and the device's qdisc.
	AllowsBypass func() bool
}

// Device is an open TAP device.
type Device struct {
	file         *os.File
	raw          syscall.RawConn
	identity     Identity
	neighbor     neighbor
	router       netip.Addr
	isRedirected bool
	reachesGuest func(mayBlock bool) (reachesGuest, isKnown bool)
	allowsBypass func() bool
	// readerDone is closed when the goroutine of StartReading has returned. It is nil before StartReading.
	readerDone chan struct{}
	writer     writer
	backlog    backlog
}

// Setup describes a configured descriptor. Every ioctl of a TAP device takes the kernel's RTNL lock, which the
// deletion of any network device holds for tens of milliseconds, so a resume must need none (journal/device-setup.md).
type Setup struct {
	identity     Identity
	mac          [6]byte
	isMultiQueue bool
}

// Configure does the part of Open that can block.
func Configure(file *os.File) (*Setup, error) {
	config := Config{File: file}
	descriptor, err := openDescriptor(config)
	if err != nil {
		return nil, fmt.Errorf("open TAP device: %w", err)
	}
	defer unix.Close(descriptor)
	setup, err := configureDescriptor(descriptor, Identify(config))
	if err != nil {
		return nil, fmt.Errorf("configure TAP device: %w", err)
	}
	return setup, nil
}

// Duplicate returns another descriptor for the open file of file.
func Duplicate(file *os.File) (*os.File, error) {
	descriptor, err := openDescriptor(Config{File: file})
	if err != nil {
		return nil, fmt.Errorf("duplicate the descriptor of a TAP device: %w", err)
	}
	return os.NewFile(uintptr(descriptor), "tap"), nil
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
	device := &Device{router: config.Router, isRedirected: config.IsRedirected, reachesGuest: config.ReachesGuest, allowsBypass: config.AllowsBypass}
	setup := config.Setup
	if setup == nil || probeDevice(descriptor) == unix.EBADFD {
		if setup, err = configureDescriptor(descriptor, Identify(config)); err != nil {
			unix.Close(descriptor)
			return nil, fmt.Errorf("configure TAP device %q: %w", config.Name, err)
		}
	}
	device.identity = setup.identity
	guestMAC := setup.mac
	copy(guestMAC[:], config.MAC)
	device.neighbor.initialize(guestMAC, config.MAC != nil)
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

// configureDescriptor checks the device's flags and sets its offloads.
func configureDescriptor(descriptor int, identity Identity) (*Setup, error) {
	var request unix.Ifreq
	if err := unix.IoctlIfreq(descriptor, unix.TUNGETIFF, &request); err != nil {
		return nil, fmt.Errorf("TUNGETIFF: %w", err)
	}
	if request.Uint16()&deviceFlags != deviceFlags {
		return nil, fmt.Errorf("flags are %#x, expected IFF_TAP, IFF_NO_PI and IFF_VNET_HDR", request.Uint16())
	}
	if probeDevice(descriptor) == unix.EFAULT {
		return nil, errors.New("the device has no IFF_NO_PI, expected IFF_TAP, IFF_NO_PI and IFF_VNET_HDR")
	}
	if identity.errno != 0 && identity.errno != unix.EPERM {
		return nil, fmt.Errorf("TUNGETDEVNETNS: %w", identity.errno)
	}
	if identity.namespace == 0 {
		return nil, errors.New("the agent cannot tell whether another VM has the device, expected CAP_NET_ADMIN for its network namespace")
	}
	setup := &Setup{identity: identity, isMultiQueue: request.Uint16()&unix.IFF_MULTI_QUEUE != 0}
	if err := unix.IoctlIfreq(descriptor, unix.SIOCGIFHWADDR, &request); err != nil {
		return nil, fmt.Errorf("SIOCGIFHWADDR: %w", err)
	}
	// Ifreq has no accessor for ifr_hwaddr, whose address follows the name and the address family.
	setup.mac = *(*[6]byte)(unsafe.Add(unsafe.Pointer(&request), unix.IFNAMSIZ+2))
	return setup, errors.Join(
		unix.IoctlSetPointerInt(descriptor, unix.TUNSETVNETHDRSZ, virtioHeaderSize),
		unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4),
		unix.SetNonblock(descriptor, true),
	)
}

// probeDevice returns EBADFD for a deleted device, and EFAULT if one with IFF_VNET_HDR lacks IFF_NO_PI. TUNGETIFF cannot tell that, because
// IFF_NOFILTER has the same bit. This write of a null pointer sends nothing: the kernel either tries to read struct tun_pi, or finds the virtio header too short.
func probeDevice(descriptor int) unix.Errno {
	const packetInformationSize = 4
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(descriptor), 0, packetInformationSize)
	return errno
}
