// Package fault injects network faults into a simulated node. An Injector fills the daemons'
// hooks for tunnel datagrams and location records. A Firewall filters the sockets of the process.
package fault

import (
	"errors"
	"fmt"
	"time"

	"github.com/ovgate/ovgate/internal/sim/workload"
)

// Network describes the underlay. It applies to every tunnel datagram at its sender.
type Network struct {
	OneWayDelay time.Duration
	// Jitter is the bound of a uniform extra delay.
	Jitter            time.Duration
	LossFraction      float64
	DuplicateFraction float64
	// ReorderFraction of the datagrams are held for ReorderDelay.
	ReorderFraction float64
	ReorderDelay    time.Duration
	// ReplayDelay, unless zero, is the time after which every datagram is sent once more.
	ReplayDelay time.Duration
	// MTUBytes is the size of the largest outer IP packet. Zero means no limit.
	MTUBytes int
}

// Validate reports the values that are out of range.
func (network Network) Validate() error {
	var mtuErr error
	if network.MTUBytes < 0 {
		mtuErr = fmt.Errorf("MTU %d is negative", network.MTUBytes)
	}
	return errors.Join(mtuErr,
		validateDelay("delay", network.OneWayDelay),
		validateDelay("jitter", network.Jitter),
		validateDelay("reorder delay", network.ReorderDelay),
		validateDelay("replay delay", network.ReplayDelay),
		validateFraction("loss", network.LossFraction),
		validateFraction("duplicate", network.DuplicateFraction),
		validateFraction("reorder", network.ReorderFraction))
}

// LocationUpdates describes the delivery of the control plane's location records to gateways.
type LocationUpdates struct {
	DelayMS           workload.Distribution
	DropFraction      float64
	DuplicateFraction float64
	// DuplicateDelayMS is the time from a record's delivery to that of its duplicate.
	DuplicateDelayMS workload.Distribution
	// ExtraDelay is added at the gateway node with the given name.
	ExtraDelay map[string]time.Duration
	// Stalled stops the whole feed at its next location record, so that every later record waits too.
	Stalled bool
}

// Validate reports the values that are out of range.
func (updates LocationUpdates) Validate() error {
	err := errors.Join(validateFraction("drop", updates.DropFraction), validateFraction("duplicate", updates.DuplicateFraction))
	for name, delay := range updates.ExtraDelay {
		err = errors.Join(err, validateDelay("extra delay of "+name, delay))
	}
	return err
}

// DisabledPaths selects the ways in which a gateway must not learn a VM's location.
type DisabledPaths struct {
	// Announcement drops the owner's location announcements, and hides the epoch in its guests' packets.
	Announcement bool
	// Forwarding drops the packets that an old host forwards, and its redirects.
	Forwarding bool
	// Feed drops the control plane's location records.
	Feed bool
}

// Settings are the faults of an Injector.
type Settings struct {
	Network         Network
	LocationUpdates LocationUpdates
	DisabledPaths   DisabledPaths
}

func validateFraction(name string, value float64) error {
	if value >= 0 && value <= 1 {
		return nil
	}
	return fmt.Errorf("%s fraction %v is outside [0, 1]", name, value)
}

func validateDelay(name string, value time.Duration) error {
	if value < 0 {
		return fmt.Errorf("%s %s is negative", name, value)
	}
	return nil
}
