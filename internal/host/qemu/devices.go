package qemu

import (
	"fmt"
	"net"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/host/redirect"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/wait"
)

// repairDelay lets a provider's script add its qdisc after deleting the agent's.
const repairDelay = 100 * time.Millisecond

// findInterfaces returns the guest's interfaces that record names.
func findInterfaces(record *ovgatev1.QEMURecord) ([]redirect.Interface, error) {
	if record.Domain != nil {
		// A device may have been unplugged while no agent ran.
		return slices.DeleteFunc(decodeInterfaces(record.Domain.Interfaces), redirect.Interface.IsMissing), nil
	}
	mac, err := net.ParseMAC(record.Process.GetMac())
	if err != nil || len(mac) != 6 {
		return nil, fmt.Errorf("mac is %q, expected the guest's MAC address, such as 52:54:00:12:34:56: %w", record.Process.GetMac(), placement.ErrInvalid)
	}
	deviceIndex, err := redirect.FindDevice(record.Process.Tap)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", err, placement.ErrInvalid)
	}
	return []redirect.Interface{{DeviceIndex: deviceIndex, MAC: [6]byte(mac)}}, nil
}

func decodeInterfaces(messages []*ovgatev1.GuestInterface) []redirect.Interface {
	interfaces := make([]redirect.Interface, len(messages))
	for index, message := range messages {
		interfaces[index].DeviceIndex = int(message.DeviceIndex)
		copy(interfaces[index].MAC[:], message.Mac)
	}
	return interfaces
}

// SetInterfaces replaces the interfaces of a domain's follower.
func (f *Follower) SetInterfaces(messages []*ovgatev1.GuestInterface) error {
	interfaces := decodeInterfaces(messages)
	if slices.Equal(interfaces, decodeInterfaces(f.GetRecord().Domain.Interfaces)) {
		return nil
	}
	return f.set.runCommand(func() error {
		if err := f.set.releaseDevices(f.ID, interfaces); err != nil {
			return err
		}
		return f.runCommand(func() error {
			if err := f.link.Connect(interfaces); err != nil {
				return err
			}
			f.set.Logger.Info("the guest's interfaces have changed", "vm", f.ID, "tap_device_count", len(interfaces))
			return f.changeRecordLocked(func(record *ovgatev1.QEMURecord) { record.Domain.Interfaces = messages })
		})
	})
}

// SetOutboundRate limits what the guest sends to the gateways, in bytes per second. 0 removes the limit.
func (f *Follower) SetOutboundRate(rate uint64) error {
	return f.runCommand(func() error { return f.link.SetOutboundRate(rate) })
}

// releaseDevices removes the exited followers that have a device of interfaces. It fails for a live one of another VM than id.
func (set *Set) releaseDevices(id model.VMID, interfaces []redirect.Interface) error {
	for _, other := range set.ListFollowers() {
		if other.ID == id || !slices.ContainsFunc(interfaces, other.hasDevice) {
			continue
		}
		if !other.process.HasExited() {
			return fmt.Errorf("a TAP device of VM %s belongs to VM %s: %w", id, other.ID, placement.ErrConflict)
		}
		if err := set.removeFollower(other); err != nil {
			return err
		}
	}
	return nil
}

func (f *Follower) hasDevice(guest redirect.Interface) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.ContainsFunc(f.link.ListInterfaces(), func(own redirect.Interface) bool { return own.DeviceIndex == guest.DeviceIndex })
}

// repairFilters adds the filters again whenever another program has deleted them.
func (f *Follower) repairFilters() {
	for f.link.WaitForDeletion() {
		f.mutex.Lock()
		isComplete := f.link.HasFilters()
		domain := f.record.Domain
		f.mutex.Unlock()
		if isComplete {
			continue
		}
		// The program that has deleted a qdisc fails if the agent adds one before it does.
		if domain != nil {
			f.set.WaitForDomain(domain.Uuid)
		} else {
			wait.Sleep(f.ctx, repairDelay)
		}
		f.applyChange(func() error {
			f.set.Logger.Info("repairing the filters of a TAP device", "vm", f.ID)
			return f.link.AddMissingFilters()
		})
	}
}
