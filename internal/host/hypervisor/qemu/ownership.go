package qemu

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath/tap"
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

// heldDevice is a guest's interface with the evidence that its TAP device is the guest's. Names and
// indexes are no evidence: a name is reused, and a persistent device keeps its index for the next VM.
type heldDevice struct {
	redirect.Interface
	descriptor process.TAPDescriptor
	// openingCount is the result of CountOpenings while the process held the device.
	openingCount uint32
	// statedHolder and isTransient replace descriptor in a result of findStatedDevices.
	statedHolder *process.Process
	isTransient  bool
}

// isHeld is deviceList.isHeld for one device.
func (device heldDevice) isHeld(comparesNames bool) bool {
	if device.statedHolder == nil {
		return (!comparesNames || !device.descriptor.HasOtherDevice()) && device.descriptor.IsOpen()
	}
	if comparesNames || !device.isTransient {
		if count, isOpen := device.CountOpenings(); !isOpen || count != device.openingCount {
			return false
		}
	}
	return device.statedHolder.IsAlive()
}

// mayBeReopened reports whether another process may have had the device since.
func (device heldDevice) mayBeReopened() bool {
	count, isOpen := device.CountOpenings()
	// An orchestrator may keep a descriptor, and pass it to the next process.
	isHeldByOther := isOpen && !device.isHeld(true)
	return count == 0 || count != device.openingCount || isHeldByOther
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

// isHeld reports whether there are devices, and the process holds all. Without comparesNames it blocks only
// for a persistent device without a descriptor, and misses a descriptor whose number the process has reused for another TAP device.
func (list *deviceList) isHeld(comparesNames bool) bool {
	for _, device := range list.devices {
		if !device.isHeld(comparesNames) {
			return false
		}
	}
	return len(list.devices) > 0
}

// holdsDevices reports whether frames may pass between the agent and the connected devices. It takes no lock.
func (f *Follower) holdsDevices() bool {
	list := f.devices.Load()
	isHeld := list.isHeld(time.Since(list.checkedAt) > maxDeviceCheckAge)
	if !isHeld && len(list.devices) > 0 {
		f.deviceSignal.Notify()
	}
	return isHeld
}

// pinDevices returns new descriptors of the connected devices that are persistent. No other process can open those until the caller closes them.
func (f *Follower) pinDevices() (descriptors []int) {
	for _, device := range *f.persistentDevices.Load() {
		if device.statedHolder != nil || !slices.Contains(f.devices.Load().devices, device) {
			continue
		}
		// After an error, holdsDevices is false too, unless a security policy has refused the call.
		if descriptor, err := device.descriptor.Duplicate(); err == nil {
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors
}

// recordPersistentDevices makes persistentDevices those of earlier, and the persistent ones of held.
func (f *Follower) recordPersistentDevices(earlier []heldDevice, held *deviceList) {
	devices := slices.Clone(earlier)
	for _, device := range held.devices {
		if !device.IsTransient() && !slices.Contains(devices, device) {
			devices = append(devices, device)
		}
	}
	f.persistentDevices.Store(&devices)
}

// hasOnlyOwnFrames reports whether every frame that has been read is this guest's, even after its process has exited.
func (f *Follower) hasOnlyOwnFrames() bool {
	devices := *f.persistentDevices.Load()
	return len(devices) == 0 || f.holdsDevices() || !slices.ContainsFunc(devices, heldDevice.mayBeReopened)
}

// discardForeignFrames follows the connection of held. The queue may have frames from the next guest of a device that this has disconnected.
func (f *Follower) discardForeignFrames(held *deviceList) error {
	devices := *f.persistentDevices.Load()
	index := slices.IndexFunc(devices, heldDevice.mayBeReopened)
	if index < 0 {
		f.recordPersistentDevices(nil, held)
		return nil
	}
	// That device stays in the list, for a frame that has been read and not yet checked.
	f.recordPersistentDevices(devices[index:index+1], held)
	return tap.DiscardFrames(f.link.File)
}

// findHeldDevices returns the interfaces of record whose device running holds. A device of connected may have been renamed.
func findHeldDevices(record *ovgatev1.QEMURecord, running *process.Process, connected []redirect.Interface) (*deviceList, error) {
	list := &deviceList{checkedAt: time.Now()}
	descriptors, err := running.ListTAPDescriptors()
	if errors.Is(err, fs.ErrPermission) {
		list.devices = findStatedDevices(record, running)
		return list, nil
	} else if err != nil {
		return nil, err
	}
	candidates := connected
	if record.Domain != nil {
		candidates = decodeInterfaces(record.Domain.Interfaces)
	}
	heldByIndex := map[int]heldDevice{}
	for _, descriptor := range descriptors {
		deviceIndex, err := redirect.FindDevice(descriptor.DeviceName)
		openingCount, _ := redirect.Interface{DeviceIndex: deviceIndex}.CountOpenings()
		// The second read shows that the name was not reused before its resolution, nor the device before the count.
		if redirect.IsNotFound(err) || descriptor.HasOtherDevice() || !descriptor.IsOpen() {
			continue
		} else if err != nil {
			return nil, err
		}
		heldByIndex[deviceIndex] = heldDevice{descriptor: descriptor, openingCount: openingCount}
		if descriptor.DeviceName == record.Process.Tap {
			mac, err := parseGuestMAC(record.Process)
			if err != nil {
				return nil, err
			}
			candidates = []redirect.Interface{{DeviceIndex: deviceIndex, MAC: mac}}
		}
	}
	for _, candidate := range candidates {
		if device, isHeld := heldByIndex[candidate.DeviceIndex]; isHeld {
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
