package redirect

import (
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/host/datapath/tap"
)

// ProtectBridges calls addBridgeRule, and protectBridge for every bridge, since a guest may arrive on any while no agent runs.
func ProtectBridges() error {
	devices, err := netlink.LinkList()
	for _, device := range devices {
		err = errors.Join(err, protectBridge(device))
	}
	return errors.Join(err, addBridgeRule())
}

// protectBridge makes tap.RedirectMAC a local address of device, if that is a Linux bridge. The bridge would otherwise
// flood a guest's frames for the agent while the guest's device has no filters. The entry outlasts the agent and a flush of the ruleset.
func protectBridge(device netlink.Link) error {
	if device.Type() != "bridge" {
		return nil
	}
	entry := &netlink.Neigh{LinkIndex: device.Attrs().Index, Family: unix.AF_BRIDGE, State: netlink.NUD_PERMANENT, Flags: netlink.NTF_SELF, HardwareAddr: tap.RedirectMAC[:]}
	if err := netlink.NeighSet(entry); err != nil {
		return fmt.Errorf("add a local FDB entry for %s to bridge %q: %w", entry.HardwareAddr, device.Attrs().Name, err)
	}
	return nil
}

// ProtectBridge calls protectBridge and addBridgeRule if the master of the interface's device is a Linux bridge.
func (guest Interface) ProtectBridge() error {
	device, err := netlink.LinkByIndex(guest.DeviceIndex)
	if err != nil || device.Attrs().MasterIndex == 0 {
		return err
	}
	master, err := netlink.LinkByIndex(device.Attrs().MasterIndex)
	if err != nil || master.Type() != "bridge" {
		return err
	}
	return errors.Join(protectBridge(master), addBridgeRule())
}
