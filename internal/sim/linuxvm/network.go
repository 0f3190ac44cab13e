package linuxvm

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

const (
	interfaceName = "eth0"
	// queueLength is the capacity of the TAP queue, which holds the guest's frames during a pause.
	queueLength = 10000
)

// runWithPrivateNamespace runs function on a thread whose network namespace it may change.
func runWithPrivateNamespace(function func() error) error {
	runtime.LockOSThread()
	original, err := netns.Get()
	if err != nil {
		runtime.UnlockOSThread()
		return fmt.Errorf("open current network namespace: %w", err)
	}
	defer original.Close()
	err = function()
	if restoreError := netns.Set(original); restoreError != nil {
		// The thread stays locked, so no other goroutine runs in the wrong namespace.
		return errors.Join(err, fmt.Errorf("return to the original network namespace: %w", restoreError))
	}
	runtime.UnlockOSThread()
	return err
}

// createNetwork creates the named namespace with its interfaces, and returns the TAP device.
func createNetwork(name string, address netip.Prefix) (device *os.File, err error) {
	if err := mountNamespaceDirectory(); err != nil {
		return nil, err
	}
	err = runWithPrivateNamespace(func() error {
		namespace, err := netns.NewNamed(name)
		if err != nil {
			return fmt.Errorf("create namespace %s: %w", name, err)
		}
		defer namespace.Close()
		if device, err = createDevice(); err != nil {
			return fmt.Errorf("create TAP device: %w", err)
		}
		return configureInterfaces(address)
	})
	if err != nil && device != nil {
		device.Close()
	}
	return device, err
}

func createDevice() (*os.File, error) {
	request, err := unix.NewIfreq(interfaceName)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), interfaceName), nil
}

func configureInterfaces(address netip.Prefix) error {
	if err := netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}); err != nil {
		return fmt.Errorf("enable lo: %w", err)
	}
	link, err := netlink.LinkByName(interfaceName)
	if err != nil {
		return fmt.Errorf("find %s: %w", interfaceName, err)
	}
	if err := netlink.LinkSetTxQLen(link, queueLength); err != nil {
		return fmt.Errorf("set queue length %d: %w", queueLength, err)
	}
	network := &net.IPNet{IP: address.Addr().AsSlice(), Mask: net.CIDRMask(address.Bits(), 32)}
	if err := netlink.AddrAdd(link, &netlink.Addr{IPNet: network}); err != nil {
		return fmt.Errorf("add address %s: %w", address, err)
	}
	if err := netlink.LinkSetUp(link); err != nil {
		return fmt.Errorf("enable %s: %w", interfaceName, err)
	}
	everything := &net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 32)}
	if err := netlink.RouteAdd(&netlink.Route{LinkIndex: link.Attrs().Index, Scope: netlink.SCOPE_LINK, Dst: everything}); err != nil {
		return fmt.Errorf("add default route: %w", err)
	}
	return nil
}
