package datapath

import (
	"errors"
	"fmt"

	"github.com/ovgate/ovgate/internal/host/datapath/tap"
)

// FindPortUser returns the attachment that has the TAP device of port, or nil.
func (plane *Plane) FindPortUser(port Port) *Attachment {
	described, isTAP := port.(TAPPort)
	if !isTAP {
		return nil
	}
	matchesPort := tap.NewMatcher(tap.Config(described))
	for _, attached := range plane.ListAttachments() {
		attached.deliveryMutex.Lock()
		device, isConnected := attached.device.(tapDevice)
		attached.deliveryMutex.Unlock()
		if isConnected && matchesPort(device.Device) {
			return attached
		}
	}
	return nil
}

// ReplacePort opens port, and uses it instead of the present one if apply succeeds. It must not run beside Disconnect.
func (attached *Attachment) ReplacePort(port TAPPort, apply func() error) error {
	attached.deliveryMutex.Lock()
	previous := attached.device
	attached.deliveryMutex.Unlock()
	// No guest has moved to a device that does not exist.
	if present, isTAP := previous.(tapDevice); tap.IsMissing(tap.Config(port)) && (!isTAP || present.Exists()) {
		return apply()
	}
	device, err := port.Open()
	if err != nil {
		return fmt.Errorf("connect VM %s: %w", attached.vm.ID, err)
	}
	if err := apply(); err != nil {
		return errors.Join(err, device.Close())
	}
	attached.deliveryMutex.Lock()
	attached.device = device
	attached.closeBypass()
	attached.deliveryMutex.Unlock()
	if err := previous.Close(); err != nil {
		attached.plane.Logger.Warn("port not closed", "vm", attached.vm.ID, "error", err)
	}
	device.StartReading(attached)
	return nil
}
