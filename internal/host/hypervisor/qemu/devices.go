package qemu

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath/tap"
	"github.com/ovgate/ovgate/internal/host/hypervisor/process"
	"github.com/ovgate/ovgate/internal/host/hypervisor/qmp"
	"github.com/ovgate/ovgate/internal/host/hypervisor/redirect"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// repairDelay lets a provider's script add its qdisc after deleting the agent's.
	repairDelay = 100 * time.Millisecond
	// repairRetryInterval follows a repair that has failed.
	repairRetryInterval = time.Second
	// chainCheckInterval separates the checks of the devices' nftables chains, which a firewall's reload deletes.
	chainCheckInterval = time.Second
	// deviceOpenTimeout is the time for which a command waits for a starting QEMU to open a persistent device.
	deviceOpenTimeout = time.Second
)

// checkProcess validates the arguments of a command for the VM id.
func (set *Set) checkProcess(id model.VMID, record *ovgatev1.QEMURecord, running *process.Process) error {
	if _, err := parseGuestMAC(record.Process); err != nil {
		return err
	}
	deviceIndex, err := redirect.FindDevice(record.Process.Tap)
	if err != nil {
		return tap.WrapInvalid(err)
	}
	guest := redirect.Interface{DeviceIndex: deviceIndex}
	if err := set.releaseDevices(id, []redirect.Interface{guest}); err != nil {
		return err
	}
	// A migration proceeds without QMP, so only an attachment is refused.
	if record.ReceivedOffer == nil {
		if err := qmp.CheckGreeting(record.Process.QmpSocket); err != nil {
			return tap.WrapInvalid(fmt.Errorf("%w; give the agent a QMP socket of its own, or start it with --libvirt", err))
		}
	}
	if err := set.checkDevice(record, guest); err != nil {
		return tap.WrapInvalid(err)
	}
	for deadline := time.Now().Add(deviceOpenTimeout); ; {
		setAttachedInterface(record)
		if held, err := set.findHeldDevices(record, running, nil); err != nil {
			return err
		} else if len(held.devices) > 0 {
			return errors.Join(redirect.AddHostChains(set.getRanges()), guest.AddDropChain(set.getRanges()))
		}
		if time.Now().After(deadline) || !wait.Sleep(set.ctx, deviceCheckInterval) {
			return newDeviceNotHeldError(record.Process)
		}
	}
}

// SetInterfaces replaces the interfaces of a domain's follower.
func (f *Follower) SetInterfaces(messages []*ovgatev1.GuestInterface) error {
	if slices.EqualFunc(messages, f.GetRecord().Domain.Interfaces, func(left, right *ovgatev1.GuestInterface) bool { return proto.Equal(left, right) }) {
		return nil
	}
	if err := f.runCommand(func() error {
		return f.changeRecordLocked(func(record *ovgatev1.QEMURecord) { record.Domain.Interfaces = messages })
	}); err != nil {
		return err
	}
	return f.set.runCommand(f.reconcileDevices)
}

// followDevices disconnects the devices that the process closes, and connects those of the record that it opens.
// It polls, because the kernel delays the notification about a closed device by up to 1 s.
func (f *Follower) followDevices() {
	for isFailing := false; f.deviceSignal.WaitUntil(f.ctx, time.Now().Add(deviceCheckInterval)); {
		if isConfirmed := f.confirmDevices(); f.updateRanges() && isConfirmed {
			continue
		}
		err := f.set.runCommand(f.reconcileDevices)
		if err != nil && wait.Sleep(f.ctx, deviceCheckInterval) && !isFailing {
			f.set.Logger.Warn("the guest's TAP devices are not connected; retrying", "vm", f.ID, "error", err)
		}
		isFailing = err != nil
	}
}

// confirmDevices reports whether every device of the record is connected and held, and then records the time.
func (f *Follower) confirmDevices() bool {
	list, now := f.devices.Load(), time.Now()
	if !list.isHeld(true) {
		return false
	}
	f.devices.CompareAndSwap(list, &deviceList{devices: list.devices, checkedAt: now})
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return !f.isLinkIncomplete && len(list.devices) >= len(f.record.Domain.GetInterfaces())
}

// reconcileDevices connects exactly those devices of the record that the process holds. The caller holds commandMutex.
func (f *Follower) reconcileDevices() error {
	held, err := f.set.findHeldDevices(f.GetRecord(), f.process, f.listInterfaces())
	if err != nil {
		return err
	}
	if err := f.set.releaseDevices(f.ID, held.listInterfaces()); err != nil {
		return err
	}
	return f.runCommand(func() error { return f.connectDevicesLocked(held) })
}

// disconnectClosedDevices is reconcileDevices without the addition of a device.
func (f *Follower) disconnectClosedDevices() error {
	held, err := f.set.findHeldDevices(f.GetRecord(), f.process, f.listInterfaces())
	if err != nil {
		return err
	}
	held.devices = slices.DeleteFunc(held.devices, func(device heldDevice) bool { return !f.hasDevice(device.Interface) })
	return f.runCommand(func() error { return f.connectDevicesLocked(held) })
}

func (f *Follower) connectDevicesLocked(held *deviceList) error {
	if !f.isLinkIncomplete && slices.Equal(held.devices, f.devices.Load().devices) {
		return nil
	}
	f.isLinkIncomplete = true
	previous := f.devices.Swap(&deviceList{})
	err := f.link.Connect(held.listInterfaces())
	// A device that was only renamed is in both lists.
	removed := slices.DeleteFunc(slices.Clone(previous.devices), func(device heldDevice) bool { return slices.Contains(held.listInterfaces(), device.Interface) })
	if f.discardQueuedFrames(&deviceList{devices: removed}); err != nil {
		return err
	}
	f.devices.Store(held)
	if f.stopWatching != nil {
		if err := f.watchFramesLocked(); err != nil {
			return err
		}
	}
	f.isLinkIncomplete = false
	f.set.Logger.Info("the guest's interfaces have changed", "vm", f.ID, "tap_device_count", len(held.devices))
	return nil
}

// discardQueuedFrames keeps the unread frames of each device of list that the process has closed from the next holder of its descriptor.
// The agent must no longer write to those devices.
func (f *Follower) discardQueuedFrames(list *deviceList) {
	for _, device := range list.devices {
		if device.isHeld(true) {
			continue
		}
		if err := device.DiscardQueuedFrames(); err != nil {
			f.set.Logger.Warn("a TAP device may still have frames for its previous guest; delete it", "vm", f.ID, "error", err)
		}
	}
}

// repairDropChains also serves the devices that no command or hook has seen. It only logs
// a failure, since a guest without filters would expose more than one with them.
func (f *Follower) repairDropChains() {
	for isFailing, isRunning := false, true; isRunning; isRunning = wait.Sleep(f.ctx, chainCheckInterval) {
		var err error
		for _, device := range f.devices.Load().devices {
			err = errors.Join(err, device.AddDropChain(f.set.getRanges()))
		}
		if err != nil && !isFailing && f.devices.Load().isHeld(true) {
			f.set.Logger.Warn("session packets may reach the bridge while a TAP device has no filters; retrying", "vm", f.ID, "error", err)
		}
		isFailing = err != nil
	}
}

// CheckInterfaces explains why a device of the record is refused.
func (f *Follower) CheckInterfaces() (err error) {
	record := f.GetRecord()
	for _, guest := range listStatedInterfaces(record) {
		err = errors.Join(err, f.set.checkDevice(record, guest))
	}
	return err
}

// requireDevice fails unless the device of a repeated command is connected, with its filters. The caller holds commandMutex.
func (f *Follower) requireDevice() error {
	if err := f.runCommand(func() error { return f.changeRecordLocked(setAttachedInterface) }); err != nil {
		return err
	}
	if err := f.CheckInterfaces(); err != nil {
		return tap.WrapInvalid(err)
	}
	if err := f.reconcileDevices(); err != nil {
		return err
	}
	if len(f.listInterfaces()) == 0 {
		return newDeviceNotHeldError(f.GetRecord().Process)
	}
	return f.runCommand(f.link.AddMissingFilters)
}

// SetOutboundRate limits what the guest sends to the gateways, in bytes per second. 0 removes the limit.
func (f *Follower) SetOutboundRate(rate uint64) error {
	return f.runCommand(func() error { return f.link.SetOutboundRate(rate) })
}

// releaseDevices takes the devices of interfaces from the followers of other VMs than id. It fails if the process of one still holds its device.
func (set *Set) releaseDevices(id model.VMID, interfaces []redirect.Interface) error {
	for _, other := range set.ListFollowers() {
		if other.ID == id || !slices.ContainsFunc(interfaces, other.hasDevice) {
			continue
		}
		if err := other.disconnectClosedDevices(); err != nil {
			return err
		}
		if slices.ContainsFunc(interfaces, other.hasDevice) {
			return fmt.Errorf("a TAP device of VM %s belongs to VM %s: %w", id, other.ID, placement.ErrConflict)
		}
	}
	return nil
}

func (f *Follower) listInterfaces() []redirect.Interface {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.link.ListInterfaces()
}

func (f *Follower) hasDevice(guest redirect.Interface) bool {
	return slices.ContainsFunc(f.listInterfaces(), func(own redirect.Interface) bool { return own.DeviceIndex == guest.DeviceIndex })
}

// repairFilters adds the filters again whenever another program has deleted them.
func (f *Follower) repairFilters() {
	for f.link.WaitForDeletion() {
		for err := f.addMissingFilters(); err != nil && wait.Sleep(f.ctx, repairRetryInterval); err = f.addMissingFilters() {
			f.set.Logger.Warn("the filters of a TAP device were not repaired; retrying", "vm", f.ID, "error", err)
		}
	}
}

func (f *Follower) addMissingFilters() error {
	f.mutex.Lock()
	isComplete := f.link.HasFilters()
	domain := f.record.Domain
	f.mutex.Unlock()
	if isComplete {
		return nil
	}
	// The program that has deleted a qdisc fails if the agent adds one before it does.
	if domain != nil {
		f.set.WaitForDomain(domain.Uuid)
	} else {
		wait.Sleep(f.ctx, repairDelay)
	}
	return f.runCommand(func() error {
		if len(f.link.ListInterfaces()) > 0 && !f.holdsDevices() {
			return errDeviceClosed
		}
		f.set.Logger.Info("repairing the filters of a TAP device", "vm", f.ID)
		return f.link.AddMissingFilters()
	})
}
