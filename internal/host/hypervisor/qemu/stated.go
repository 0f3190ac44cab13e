package qemu

import (
	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/hypervisor/process"
	"github.com/ovgate/ovgate/internal/host/hypervisor/redirect"
)

// setAttachedInterface gives a missing device the index 0, which no device has.
func setAttachedInterface(record *ovgatev1.QEMURecord) {
	deviceIndex, _ := redirect.FindDevice(record.Process.Tap)
	mac, _ := parseGuestMAC(record.Process) // checkProcess has validated it.
	record.AttachedInterface = &ovgatev1.GuestInterface{DeviceIndex: int32(deviceIndex), Mac: mac[:]}
}

// listStatedInterfaces returns the interfaces that libvirt or the last command has stated to be the guest's.
func listStatedInterfaces(record *ovgatev1.QEMURecord) []redirect.Interface {
	messages := record.Domain.GetInterfaces()
	if record.Domain == nil {
		messages = []*ovgatev1.GuestInterface{record.AttachedInterface}
	}
	interfaces := make([]redirect.Interface, len(messages))
	for index, message := range messages {
		interfaces[index].DeviceIndex = int(message.DeviceIndex)
		copy(interfaces[index].MAC[:], message.Mac)
	}
	return interfaces
}

// findStatedDevices replaces the descriptors of running for an agent without CAP_SYS_PTRACE. A device
// stays the guest's until it is closed, since its index is not reused.
func (set *Set) findStatedDevices(record *ovgatev1.QEMURecord, running *process.Process) (devices []heldDevice) {
	for _, guest := range listStatedInterfaces(record) {
		if device := (heldDevice{Interface: guest, statedHolder: running}); device.isHeld(true) && set.checkDevice(record, guest) == nil {
			devices = append(devices, device)
		}
	}
	return devices
}
