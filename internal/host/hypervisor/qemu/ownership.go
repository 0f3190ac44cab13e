package qemu

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/hypervisor/process"
	"github.com/ovgate/ovgate/internal/host/hypervisor/redirect"
	"github.com/ovgate/ovgate/internal/host/placement"
)

const (
	// deviceCheckInterval separates the comparisons of a follower's devices with those of its process.
	deviceCheckInterval = 250 * time.Millisecond
	// maxDeviceCheckAge is the age of the last comparison beyond which a packet waits for a new one.
	maxDeviceCheckAge = 2 * deviceCheckInterval
)

// heldDevice is a guest's interface with the evidence that its TAP device is the guest's. The device
// is deleted before another VM gets one and its index is not reused, so no filter leads to the next VM.
type heldDevice struct {
	redirect.Interface
	descriptor process.TAPDescriptor
	// statedHolder replaces descriptor in a result of findStatedDevices.
	statedHolder *process.Process
}

// isHeld is deviceList.isHeld for one device.
func (device heldDevice) isHeld(comparesNames bool) bool {
	if device.statedHolder == nil {
		return (!comparesNames || !device.descriptor.HasOtherDevice()) && device.descriptor.IsOpen()
	}
	return (!comparesNames || !device.IsMissing()) && device.statedHolder.IsAlive()
}

// deviceList is the immutable result of a comparison that began at checkedAt.
type deviceList struct {
	devices   []heldDevice
	checkedAt time.Time
}

func (list *deviceList) listInterfaces() (interfaces []redirect.Interface) {
	for _, device := range list.devices {
		interfaces = append(interfaces, device.Interface)
	}
	return interfaces
}

// isHeld reports whether there are devices, and the process holds all. Without comparesNames it
// does not block, and misses a descriptor whose number the process has reused for another TAP device.
func (list *deviceList) isHeld(comparesNames bool) bool {
	for _, device := range list.devices {
		if !device.isHeld(comparesNames) {
			return false
		}
	}
	return len(list.devices) > 0
}

// holdsDevices reports whether frames may pass between the agent and the connected devices. It takes no mutex, but may wait for the kernel's RTNL lock.
func (f *Follower) holdsDevices() bool {
	isHeld, _ := f.checkHeldDevices(true)
	return isHeld
}

// checkHeldDevices is holdsDevices as tap.Config.ReachesGuest. Without mayBlock it has no result while a comparison of names is due.
func (f *Follower) checkHeldDevices(mayBlock bool) (isHeld, isKnown bool) {
	list := f.devices.Load()
	comparesNames := len(list.devices) > 0 && time.Since(list.checkedAt) > maxDeviceCheckAge
	if comparesNames && !mayBlock {
		return false, false
	}
	if isHeld = list.isHeld(comparesNames); !isHeld && len(list.devices) > 0 {
		f.deviceSignal.Notify()
	}
	return isHeld, true
}

// newBypassCheckLocked returns tap.Config.AllowsBypass. A persistent device may lead to another guest at any time, so it needs a check for each batch.
func (f *Follower) newBypassCheckLocked() func() bool {
	link, hasTransientDevices := f.link, f.record.RequiresTransientDevices && !f.set.AcceptsPersistentTAPs
	return func() bool { return hasTransientDevices && !link.HasOutboundRate() && f.holdsDevices() }
}

// checkDevice refuses a persistent device, unless the agent accepts those or has done so when it attached the process of record.
func (set *Set) checkDevice(record *ovgatev1.QEMURecord, guest redirect.Interface) error {
	if set.AcceptsPersistentTAPs || !record.RequiresTransientDevices {
		return nil
	}
	return guest.CheckTransient()
}

// findHeldDevices returns the interfaces of record whose device running holds and checkDevice accepts. A device of connected may have been renamed.
func (set *Set) findHeldDevices(record *ovgatev1.QEMURecord, running *process.Process, connected []redirect.Interface) (*deviceList, error) {
	list := &deviceList{checkedAt: time.Now()}
	descriptors, err := running.ListTAPDescriptors()
	if errors.Is(err, fs.ErrPermission) {
		list.devices = set.findStatedDevices(record, running)
		return list, nil
	} else if err != nil {
		return nil, err
	}
	candidates := connected
	if record.Domain != nil {
		candidates = listStatedInterfaces(record)
	}
	heldByIndex := map[int]heldDevice{}
	for _, descriptor := range descriptors {
		deviceIndex, err := redirect.FindDevice(descriptor.DeviceName)
		// The second read shows that the name was not reused before its resolution.
		if redirect.IsNotFound(err) || descriptor.HasOtherDevice() || !descriptor.IsOpen() {
			continue
		} else if err != nil {
			return nil, err
		}
		heldByIndex[deviceIndex] = heldDevice{descriptor: descriptor}
		if descriptor.DeviceName == record.Process.Tap {
			mac, err := parseGuestMAC(record.Process)
			if err != nil {
				return nil, err
			}
			candidates = []redirect.Interface{{DeviceIndex: deviceIndex, MAC: mac}}
		}
	}
	for _, candidate := range candidates {
		if device, isHeld := heldByIndex[candidate.DeviceIndex]; isHeld && set.checkDevice(record, candidate) == nil {
			device.Interface = candidate
			list.devices = append(list.devices, device)
		}
	}
	return list, nil
}

func parseGuestMAC(described *ovgatev1.QEMUProcess) ([6]byte, error) {
	mac, err := net.ParseMAC(described.Mac)
	if err != nil || len(mac) != 6 {
		return [6]byte{}, fmt.Errorf("mac is %q, expected the guest's MAC address, such as 52:54:00:12:34:56: %w", described.Mac, placement.ErrInvalid)
	}
	return [6]byte(mac), nil
}

func newDeviceNotHeldError(described *ovgatev1.QEMUProcess) error {
	return fmt.Errorf("process %d does not have TAP device %q open, expected the PID of QEMU and one of its devices: %w", described.Pid, described.Tap, placement.ErrInvalid)
}
