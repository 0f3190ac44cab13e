// Package qemu derives the hypervisor's events from QEMU processes.
//
// A Follower connects one process to the agent. It learns the guest's run state from QMP or from
// package libvirt, and from the guest's frames. A Set holds the followers and their files.
//
//	follower.go activation and pause
//	offer.go    the epochs of a migration
//	departure.go grants for a guest that has moved without a valid one
//	devices.go  the guest's TAP devices and the repair of their filters and chains
//	ownership.go whether the process still holds those devices
//	ranges.go   the addresses that the filters select
//	set.go      the start and the end of a follower
//	record.go   the files
//	writer.go   the files of libvirt domains, off the migration's path
//
// Lock order: Set.commandMutex, Follower.mutex, the locks of the Agent.
package qemu

import (
	"context"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/host/datapath/tap"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
)

// TableEvent reads or changes the agent's table, under the agent's lock.
type TableEvent func(table *placement.Table, now time.Time) error

// Guest is what a follower knows about the guest that it connects.
type Guest struct {
	Connections conntrack.Table
	// Process identifies the QEMU process.
	Process string
	// Source is zero, unless the guest has arrived from that host and no agent has connected it since.
	Source model.Host
}

// Agent is the host agent, as far as a follower uses it.
type Agent interface {
	Host() model.Host
	GetEntry(id model.VMID) placement.Entry
	UpdateTable(event TableEvent) error
	// PrepareVM applies an offer, and returns its connections.
	PrepareVM(offer []byte) (conntrack.Table, error)
	// ConnectVM applies an event that makes the VM run here. A VM that is connected already keeps its port and connections.
	ConnectVM(eventName string, vm *ovgatev1.VMIdentity, port tap.Config, guest Guest, event TableEvent) error
	// PauseVM disconnects the VM, forwards its packets to destination, and returns its connections.
	PauseVM(id model.VMID, destination model.Host) (conntrack.Table, error)
	// KeepReplays precedes ReleaseVM. It disconnects the guest, and keeps its replay records for the host destination.
	KeepReplays(id model.VMID, destination string)
	// ReleaseVM ends the VM's stay without an announcement.
	ReleaseVM(id model.VMID) error
	// FindLocation returns the newest location that the gateways and the directory have.
	FindLocation(ctx context.Context, id model.VMID) (model.Location, error)
	// AskDestination asks destination whether it has a process for the VM, or has passed it on above epoch.
	AskDestination(ctx context.Context, destination model.Host, id model.VMID, epoch model.Epoch) (mayHaveGuest, hasAnswer bool)
	// RequestGrant asks the VM's recorded owner for a grant, if the VM runs here and its location is refused.
	RequestGrant(id model.VMID, runID []byte)
	// EncodeConnections returns nil unless the VM is connected.
	EncodeConnections(id model.VMID) []byte
	// SendConnections gives destination the connections with which the guest has stopped here. It does not block.
	SendConnections(id model.VMID, destination model.Host, connections []byte)
	// AddConnections gives a connected VM the connections that it lacks.
	AddConnections(id model.VMID, connections []byte) error
	// NewOffer describes the VM for a destination that buffers its packets from epoch on.
	NewOffer(vm *ovgatev1.VMIdentity, epoch model.Epoch, destination model.Host) (*ovgatev1.Transfer, error)
}
