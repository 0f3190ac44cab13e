package qemu

import (
	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/hypervisor/process"
	"github.com/ovgate/ovgate/internal/host/hypervisor/redirect"
)

// DescribeInterface identifies the present opening of a device, which a command or libvirt states to be the guest's.
func DescribeInterface(deviceIndex int, mac []byte) *ovgatev1.GuestInterface {
	count, _ := redirect.Interface{DeviceIndex: deviceIndex}.CountOpenings()
	return &ovgatev1.GuestInterface{DeviceIndex: int32(deviceIndex), Mac: mac, OpeningCount: count}
}

// setAttachedInterface gives a missing device the index 0, which no device has.
func setAttachedInterface(record *ovgatev1.QEMURecord) {
	deviceIndex, _ := redirect.FindDevice(record.Process.Tap)
	mac, _ := parseGuestMAC(record.Process) // checkProcess has validated it.
	record.AttachedInterface = DescribeInterface(deviceIndex, mac[:])
}

// findStatedDevices replaces the descriptors of running for an agent without CAP_SYS_PTRACE. A device
// stays the guest's until it is closed, since neither its index nor its count of openings is reused.
func findStatedDevices(record *ovgatev1.QEMURecord, running *process.Process) (devices []heldDevice) {
	stated := record.Domain.GetInterfaces()
	if record.Domain == nil {
		stated = []*ovgatev1.GuestInterface{record.AttachedInterface}
	}
	for index, guest := range decodeInterfaces(stated) {
		if device := (heldDevice{Interface: guest, statedHolder: running, openingCount: stated[index].OpeningCount, isTransient: guest.IsTransient()}); device.isHeld(true) {
			devices = append(devices, device)
		}
	}
	return devices
}
