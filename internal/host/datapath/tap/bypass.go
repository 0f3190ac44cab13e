package tap

import (
	"errors"
	"fmt"

	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// AllowsBypass reports whether the kernel may now exchange frames with the guest in place of Write and the reader. It may wait for the kernel's RTNL lock.
func (device *Device) AllowsBypass() bool {
	exists := false
	_ = device.raw.Control(func(descriptor uintptr) { exists = probeDevice(int(descriptor)) != unix.EBADFD })
	return exists && (!device.isRedirected || device.allowsBypass != nil && device.allowsBypass())
}

// IsRedirected returns Config.IsRedirected.
func (device *Device) IsRedirected() bool { return device.isRedirected }

// GetAgentMAC returns the source address of the frames toward the guest.
func (device *Device) GetAgentMAC() [6]byte { return device.getOwnMAC() }

// OpenNamespace returns the device's network namespace, which the caller closes, and its name there.
func (device *Device) OpenNamespace() (namespace netns.NsHandle, name string, err error) {
	controlErr := device.raw.Control(func(descriptor uintptr) {
		var request unix.Ifreq
		var namespaceDescriptor int
		if err = unix.IoctlIfreq(int(descriptor), unix.TUNGETIFF, &request); err == nil {
			namespaceDescriptor, err = unix.IoctlRetInt(int(descriptor), unix.TUNGETDEVNETNS)
		}
		namespace, name = netns.NsHandle(namespaceDescriptor), request.Name()
	})
	if err := errors.Join(controlErr, err); err != nil {
		return netns.None(), "", fmt.Errorf("open the namespace of a TAP device: %w", err)
	}
	return namespace, name, nil
}
