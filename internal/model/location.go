package model

import "net/netip"

// Generation orders an operator's placements of a VM. Only the control plane sets it, to zero at the registration.
type Generation uint64

// Epoch counts the ownership changes of a VM. Only the VM's current owner increments it.
type Epoch uint64

// MaxEpoch is the last epoch from which a VM can migrate. It keeps every later sum from overflowing.
const MaxEpoch Epoch = 1 << 62

// IsNearOverflow reports whether a placement resets the epoch. Only a wrong Attach gets that far.
func (epoch Epoch) IsNearOverflow() bool { return epoch >= MaxEpoch/2 }

// State is the run state of a VM at a Location. Within one epoch, a greater State is newer.
type State uint8

// The states of a Location. The values are part of the wire protocols.
const (
	StatePaused  State = 1
	StateRunning State = 2
	StateDeleted State = 3
)

func (state State) String() string {
	switch state {
	case StatePaused:
		return "paused"
	case StateRunning:
		return "running"
	case StateDeleted:
		return "deleted"
	}
	return "unknown"
}

// Host names a host agent and its tunnel endpoint. Both stay the same across agent restarts.
type Host struct {
	Name     string
	Endpoint netip.AddrPort
}

// Location states where a VM runs or is about to run.
//
// A migration from host A to host B at epoch e produces (e+1, paused, B) and then
// (e+1, running, B). An abort after the pause produces (e+2, running, A) instead of the latter.
type Location struct {
	VM         VMID
	Generation Generation
	Epoch      Epoch
	State      State
	Host       Host
	// Source names the host that handed the VM to Host for this epoch, if any. Ownership.ApplyClaim sets it.
	Source string
	// WithdrawnEpoch is nonzero if the guest has stayed on Host after an offer that reserved this epoch. Whatever
	// ran on another host from that epoch up to Epoch was a copy that is discarded.
	WithdrawnEpoch Epoch
	// RestoredEpoch is nonzero if the guest's process has replaced another one at this epoch, without a migration.
	// The guest may be an earlier copy of the one that ran before that epoch.
	RestoredEpoch Epoch
}

// GetOwner returns the name of the host that owns the VM. Until the resume, that is the source.
// It is empty for a deleted VM, and for a pause that a directory without grants has recorded.
func (location Location) GetOwner() string {
	switch location.State {
	case StateRunning:
		return location.Host.Name
	case StatePaused:
		return location.Source
	}
	return ""
}

// Matches reports whether location and other are equal apart from Source, WithdrawnEpoch and RestoredEpoch, which a node may lack.
func (location Location) Matches(other Location) bool {
	other.Source, other.WithdrawnEpoch, other.RestoredEpoch = location.Source, location.WithdrawnEpoch, location.RestoredEpoch
	return location == other
}

// Supersedes reports whether location is newer than other, which describes the same VM.
// Deletion outranks every generation, and a generation every epoch. Every valid location supersedes the zero Location.
func (location Location) Supersedes(other Location) bool {
	switch {
	case other.State == StateDeleted:
		return false
	case location.State == StateDeleted:
		return true
	case location.Generation != other.Generation:
		return location.Generation > other.Generation
	case location.Epoch != other.Epoch:
		return location.Epoch > other.Epoch
	}
	return location.State > other.State
}
