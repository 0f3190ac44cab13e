// Package placement holds a host agent's decisions about where VMs are: epochs, handoffs,
// announcements, forwarding and reports. It performs no I/O and reads no clock.
//
// A VM's role on one host changes as follows:
//
//	Attach, Resume ──▶ running ── Pause ──▶ paused ── Detach ──▶ forwarding ── acknowledged ──▶ removed
//	                     ▲  ▲                 │                      │
//	                     │  └───── Abort ─────┘                      │
//	                     └──────────────────── Resume ───────────────┘
//
// A preparation is independent of the role, because a VM may return to a host that still forwards for it.
// A Table starts empty in every process: each location that it states derives from a hypervisor's event.
// Only a deletion, which is final, may be an event that an earlier process received.
package placement

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

// Errors of the hypervisor's events.
var (
	ErrNotFound = errors.New("the VM is not on this host")
	ErrConflict = errors.New("the event conflicts with the VM's state")
)

const (
	// retentionPeriod keeps a finished record for packets in flight and for repeated events.
	retentionPeriod = time.Minute
	// preparationTimeout ends a preparation that is neither resumed nor cancelled. Resume does not depend on it.
	preparationTimeout = 6 * time.Hour
)

// Role is a host's relation to a VM.
type Role uint8

// The roles of a host.
const (
	// RoleNone means that the host has no location of the VM to state.
	RoleNone Role = iota
	RoleRunning
	// RolePaused is the source's role until the outcome of the migration is known.
	RolePaused
	RoleForwarding
	RoleDeleted
)

func (role Role) String() string {
	return [...]string{"none", "running", "paused", "forwarding", "deleted"}[role]
}

type record struct {
	id   model.VMID
	role Role
	// location is the last one that this host issued. It is zero for RoleNone.
	location model.Location
	// expectedEpoch is nonzero while the host is prepared to receive the VM.
	expectedEpoch model.Epoch
	refusedEpoch  model.Epoch
	// reservedEpoch is nonzero while another host may run the VM from that epoch on, without a Pause here.
	reservedEpoch model.Epoch
	// expiresAt is the earliest time at which the record or its preparation may be removed.
	expiresAt time.Time

	// awaited lists the live gateways that have not acknowledged location.
	awaited []model.IncarnationID
	// scheduled is set while the record is in Table.announcing.
	scheduled    bool
	announcedAt  time.Time
	repeatAt     time.Time
	redirectedAt map[model.IncarnationID]time.Time
}

// Table is the state machine of one host agent. It is not safe for concurrent use.
type Table struct {
	self        model.Host
	records     map[model.VMID]*record
	gateways    []model.IncarnationID
	announcing  []*record
	unreported  map[model.VMID]model.Location
	outbox      []Update
	issuedCount uint64
}

// NewTable returns the empty Table of the host self.
func NewTable(self model.Host) *Table {
	return &Table{self: self, records: map[model.VMID]*record{}, unreported: map[model.VMID]model.Location{}}
}

// getRecord returns the record of id, or a new one that is not yet in the table.
func (table *Table) getRecord(id model.VMID) *record {
	if existing := table.records[id]; existing != nil {
		return existing
	}
	return &record{id: id}
}

func (record *record) newConflict(event string, epoch model.Epoch) error {
	return fmt.Errorf("%s VM %s at epoch %d: its role is %s at epoch %d: %w",
		event, record.id, epoch, record.role, record.location.Epoch, ErrConflict)
}

// Attach records that the VM runs here at epoch, which is 0 for a new VM.
//
// A whole fleet may attach its VMs at once, and quick repeats would keep the gateways overloaded.
// None are needed: a ticket carries a new VM's location, and a gateway probes for a VM that it misses.
func (table *Table) Attach(now time.Time, id model.VMID, epoch model.Epoch) error {
	isNew := epoch == 0
	record, epoch := table.getRecord(id), max(epoch, 1)
	switch {
	case record.role == RoleRunning && epoch <= record.location.Epoch:
		return nil
	case record.role == RoleDeleted, epoch <= record.location.Epoch:
		return record.newConflict("attach", epoch)
	}
	table.setLocation(now, record, RoleRunning, model.Location{VM: id, Epoch: epoch, State: model.StateRunning, Host: table.self})
	if !isNew {
		table.startAnnouncing(now, record, table.gateways)
		record.repeatAt = now.Add(maxRepeatInterval)
	}
	return nil
}

// Prepare records that the VM may resume here at epoch.
func (table *Table) Prepare(now time.Time, id model.VMID, epoch model.Epoch) error {
	record := table.getRecord(id)
	if record.role == RoleRunning || record.role == RoleDeleted || epoch <= record.location.Epoch || epoch < record.expectedEpoch {
		return record.newConflict("prepare", epoch)
	}
	if record.role == RolePaused {
		// Only a later owner offers a later epoch, so the earlier migration is complete.
		record.role = RoleForwarding
	}
	record.expectedEpoch, record.refusedEpoch, record.expiresAt = epoch, 0, now.Add(preparationTimeout)
	table.records[id] = record
	return nil
}

// Pause hands the running VM to destination, at the next epoch.
func (table *Table) Pause(now time.Time, id model.VMID, destination model.Host) error {
	record := table.getRecord(id)
	switch {
	case record.role == RoleNone:
		return fmt.Errorf("pause VM %s: %w", id, ErrNotFound)
	case record.role == RolePaused && record.location.Host == destination:
		return nil
	case record.role != RoleRunning:
		return record.newConflict("pause", record.location.Epoch)
	}
	table.issueLocation(now, record, RolePaused, model.Location{VM: id, Epoch: record.location.Epoch + 1, State: model.StatePaused, Host: destination})
	return nil
}

// Resume records that the VM runs here, at the epoch of its handoff.
func (table *Table) Resume(now time.Time, id model.VMID, epoch model.Epoch) error {
	record := table.getRecord(id)
	switch {
	case record.role == RoleRunning && epoch == record.location.Epoch:
		return nil
	case epoch == record.refusedEpoch:
		return fmt.Errorf("resume VM %s at epoch %d: the handoff was cancelled: %w", id, epoch, ErrConflict)
	case record.role == RoleRunning, record.role == RoleDeleted, epoch <= record.location.Epoch, epoch < record.expectedEpoch:
		return record.newConflict("resume", epoch)
	}
	table.runVM(now, record, epoch)
	return nil
}

// Abort takes back the handoff with the given epoch, so that the VM runs here at the next one.
func (table *Table) Abort(now time.Time, id model.VMID, epoch model.Epoch) error {
	record := table.getRecord(id)
	switch {
	case record.role == RoleRunning && record.location.Epoch == epoch+1:
		return nil
	case record.role == RolePaused && record.location.Epoch == epoch, record.role == RoleNone && record.expectedEpoch == 0:
		table.runVM(now, record, epoch+1)
		return nil
	}
	return record.newConflict("abort the migration of", epoch)
}

// Cancel ends the preparation, and refuses its handoff until the next Prepare.
func (table *Table) Cancel(now time.Time, id model.VMID) error {
	record := table.getRecord(id)
	if record.role == RoleRunning || record.role == RolePaused {
		return record.newConflict("cancel the migration of", record.location.Epoch)
	}
	if record.expectedEpoch != 0 {
		record.refusedEpoch, record.expectedEpoch, record.expiresAt = record.expectedEpoch, 0, now.Add(retentionPeriod)
	}
	return nil
}

// Detach records that the handoff with the given epoch is complete. It ignores any other epoch.
func (table *Table) Detach(now time.Time, id model.VMID, epoch model.Epoch) {
	if record := table.getRecord(id); record.role == RolePaused && record.location.Epoch == epoch {
		record.role, record.expiresAt = RoleForwarding, now.Add(retentionPeriod)
	}
}

// Delete records that the VM was destroyed here. It refuses a VM that is known to run on another
// host. It accepts an unknown VM, which a hypervisor may destroy while the agent restarts.
func (table *Table) Delete(now time.Time, id model.VMID) error {
	record := table.getRecord(id)
	switch {
	case record.role == RoleDeleted:
		return nil
	case record.role == RoleForwarding, record.expectedEpoch != 0, record.refusedEpoch != 0:
		return record.newConflict("delete", record.location.Epoch)
	}
	table.issueLocation(now, record, RoleDeleted, model.Location{VM: id, Epoch: record.location.Epoch, State: model.StateDeleted, Host: table.self})
	return nil
}

// Reserve records that the epochs from epoch on belong to the destination of an offer. 0 ends that.
func (table *Table) Reserve(id model.VMID, epoch model.Epoch) {
	table.getRecord(id).reservedEpoch = epoch
}

// Release ends the VM's stay without a new location, when its process has exited. A paused VM is
// forwarded, and a running one is forgotten.
func (table *Table) Release(now time.Time, id model.VMID) {
	record := table.getRecord(id)
	record.expectedEpoch, record.expiresAt = 0, now.Add(retentionPeriod)
	switch record.role {
	case RolePaused:
		record.role = RoleForwarding
	case RoleRunning:
		record.awaited = nil
		delete(table.records, id)
		delete(table.unreported, id)
	}
}

func (table *Table) runVM(now time.Time, record *record, epoch model.Epoch) {
	table.issueLocation(now, record, RoleRunning, model.Location{VM: record.id, Epoch: epoch, State: model.StateRunning, Host: table.self})
}

// RemoveExpired removes finished records and abandoned preparations. Call it periodically.
func (table *Table) RemoveExpired(now time.Time) {
	for id, record := range table.records {
		if now.Before(record.expiresAt) || record.role == RoleRunning || record.role == RolePaused {
			continue
		}
		record.expectedEpoch = 0
		// An unconfirmed deletion keeps refusing the events that would replace its report.
		_, isUnreported := table.unreported[id]
		if len(record.awaited) == 0 && (record.role != RoleDeleted || !isUnreported) {
			delete(table.records, id)
		}
	}
}

// Entry describes one VM of a Table.
type Entry struct {
	VM       model.VMID
	Role     Role
	Location model.Location
	Prepared bool
	// Unreported is set until the directory has confirmed Location.
	Unreported bool
	// Awaited lists the live gateways that have not acknowledged Location. It is valid until the next event.
	Awaited []model.IncarnationID
}

// IsPresent reports whether the VM is running, paused or prepared on the host.
func (entry Entry) IsPresent() bool {
	return entry.Role == RoleRunning || entry.Role == RolePaused || entry.Prepared
}

// GetEntry returns the entry of id. An unknown VM has RoleNone.
func (table *Table) GetEntry(id model.VMID) Entry {
	record := table.getRecord(id)
	_, isUnreported := table.unreported[id]
	return Entry{VM: id, Role: record.role, Location: record.location, Prepared: record.expectedEpoch != 0, Unreported: isUnreported, Awaited: record.awaited}
}

// ListEntries returns the entries of all VMs and of the additional ones, ordered by ID.
func (table *Table) ListEntries(additional ...model.VMID) []Entry {
	ids := append(slices.Collect(maps.Keys(table.records)), additional...)
	slices.SortFunc(ids, compareIDs)
	var entries []Entry
	for _, id := range slices.Compact(ids) {
		entries = append(entries, table.GetEntry(id))
	}
	return entries
}
