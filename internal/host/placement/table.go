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
//
// table.go has the hypervisor's events, announce.go what the host tells the gateways and the directory,
// audience.go which gateways it tells, answer.go what it concludes from their answers, and route.go the decisions about packets.
// domain.go has the events that only a followed QEMU process causes, and request.go the grants that a host asks for.
package placement

import (
	"cmp"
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
	ErrInvalid  = errors.New("invalid argument")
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
	// generation and chain are those of location, or of the preparation.
	generation model.Generation
	chain      model.Chain
	// eventEpoch is the epoch after the hypervisor's last event. An answer may have changed that of location since.
	eventEpoch model.Epoch
	// offeredEpoch is the eventEpoch at the last offer of this stay, or 0.
	offeredEpoch model.Epoch
	// preparedEpoch is nonzero while the host is prepared to receive the VM.
	preparedEpoch model.Epoch
	refusedEpoch  model.Epoch
	// reservedEpoch is nonzero while another host may run the VM from that epoch on, without a Pause here.
	reservedEpoch model.Epoch
	// withdrawnEpoch and restoredEpoch are the arguments of SetWithdrawnEpoch and SetRestoredEpoch, until Release.
	withdrawnEpoch, restoredEpoch model.Epoch
	// expiresAt is the earliest time at which the record or its preparation may be removed.
	expiresAt time.Time

	// isUnconfirmed is set from an Attach until a gateway or the directory accepts a location.
	isUnconfirmed bool
	// isOutcomeOpen marks a RoleForwarding that only an answer or a process's exit has caused. The hypervisor may still end the migration here.
	isOutcomeOpen bool
	// isStop marks a deletion that leaves the VM's record in the directory.
	isStop bool
	// isAccepted is set once a gateway or the directory has accepted location.
	isAccepted bool
	// hasDirectoryAnswer is set once the directory has given any answer to the report of location.
	hasDirectoryAnswer bool
	// conflict is the newest known location that contradicts this host's ownership, or zero.
	conflict          model.Location
	grantsRequestedAt time.Time
	// foreignLocation is the newest location with another owner that an answer has had since location was issued, or zero.
	foreignLocation model.Location
	// outrankedHost is this host with the last former endpoint for which the record has spent an epoch.
	outrankedHost model.Host
	// otherHostEpoch is the greatest epoch at which an answer has had the VM running on another host.
	otherHostEpoch model.Epoch

	// awaited lists the live gateways that have not acknowledged location.
	awaited []model.IncarnationID
	// addressed lists the gateways to which an event or the timer has sent location.
	addressed []model.IncarnationID
	// subscribers outlast location. They may include gateways that are not in Table.gateways.
	subscribers map[model.IncarnationID]bool
	// lacksSubscribers is set for a stay that began with the Attach of a running VM, whose idle connections may be unknown.
	lacksSubscribers bool
	// recordedAt is a time at which the directory had location or a newer one, or zero.
	recordedAt time.Time
	// scheduled is set while the record is in Table.announcing.
	scheduled   bool
	announcedAt time.Time
	// repeatAt is zero after the timer's last repeat.
	repeatAt     time.Time
	redirectedAt map[model.IncarnationID]time.Time
}

// SignFunc returns grant with this host's proof.
type SignFunc func(grant model.Grant) (model.Grant, error)

// Table is the state machine of one host agent. It is not safe for concurrent use.
type Table struct {
	self          model.Host
	sign          SignFunc
	records       map[model.VMID]*record
	gateways      []model.IncarnationID
	gatewayStates map[model.IncarnationID]*gatewayState
	announcing    []*record
	unreported    map[model.VMID]*record
	outbox        []Update
	issuedCount   uint64
	// issuedVMs holds the VM of each location since the last TakeIssuedVMs.
	issuedVMs []model.VMID
}

// Transfer is what an offer or a handoff says about the VM's ownership.
type Transfer struct {
	VM         model.VMID
	Generation model.Generation
	// Epoch is the one at which the VM runs on the destination.
	Epoch  model.Epoch
	Grants []model.Grant
	// LacksSubscribers is set if the guest may have connections that the Transfer omits: it has run on
	// since, or the source attached it while it ran.
	LacksSubscribers bool
}

// NewTable returns the empty Table of the host self.
func NewTable(self model.Host, sign SignFunc) *Table {
	return &Table{self: self, sign: sign, records: map[model.VMID]*record{}, unreported: map[model.VMID]*record{}, gatewayStates: map[model.IncarnationID]*gatewayState{}}
}

// getRecord returns the record of id, or a new one that is not yet in the table.
func (table *Table) getRecord(id model.VMID) *record {
	if existing := table.records[id]; existing != nil {
		return existing
	}
	return &record{id: id}
}

func (record *record) newConflict(event string, epoch model.Epoch) error {
	return fmt.Errorf("%s VM %s at epoch %d: its role is %s at epoch %d; see 'ovgated host status': %w",
		event, record.id, epoch, record.role, record.location.Epoch, ErrConflict)
}

// checkEpoch refuses an event that was meant for another epoch. An expectedEpoch of 0 matches any.
func (record *record) checkEpoch(event string, expectedEpoch model.Epoch) error {
	if expectedEpoch == 0 || expectedEpoch == record.eventEpoch || expectedEpoch == record.location.Epoch {
		return nil
	}
	return newEpochError(event, record.location, expectedEpoch)
}

func newEpochError(event string, location model.Location, expectedEpoch model.Epoch) error {
	return fmt.Errorf("%s VM %s: it is at epoch %d, expected %d; drop this call if it is a late one, or else start again from the current epoch: %w",
		event, location.VM, location.Epoch, expectedEpoch, ErrConflict)
}

// addTransfer adopts the generation and the grants of transfer. Only gateways and the directory verify grants.
func (record *record) addTransfer(transfer Transfer) {
	record.setGeneration(max(record.generation, transfer.Generation))
	record.addGrants(transfer.Grants)
}

func (record *record) setGeneration(generation model.Generation) {
	if generation != record.generation {
		previous := record.chain
		record.generation = generation
		record.chain = nil
		record.otherHostEpoch = 0
		record.addGrants(previous)
	}
}

func (record *record) addGrants(grants []model.Grant) {
	for _, grant := range grants {
		if grant = grant.AssumeGeneration(record.generation); grant.Generation == record.generation {
			record.chain = record.chain.Add(grant)
		}
	}
}

// lacksGeneration reports whether no other node has confirmed generation, to this host or the previous one.
func (record *record) lacksGeneration() bool {
	return record.isUnconfirmed || len(record.chain) == 0 || record.chain[len(record.chain)-1].LacksGeneration
}

// isOutdated reports whether this host has issued or prepared a later epoch than that of transfer.
func (record *record) isOutdated(transfer Transfer) bool {
	if transfer.Generation > record.generation {
		return false
	}
	isIssued := record.location.Generation == record.generation && transfer.Epoch <= record.location.Epoch
	return isIssued || transfer.Epoch < record.preparedEpoch
}

// Attach records that the VM runs here at epoch, which is 0 for a new VM.
//
// A whole fleet may attach its VMs at once, and quick repeats would keep the gateways overloaded.
// None are needed: a ticket carries a new VM's location, and a gateway probes for a VM that it misses.
func (table *Table) Attach(now time.Time, id model.VMID, epoch model.Epoch) error {
	isNew := epoch == 0
	record, epoch := table.getRecord(id), max(epoch, 1)
	eventEpoch := epoch
	if record.isMigrating() && epoch == record.eventEpoch+1 {
		// learnPlacementAfterPause may have restated the pause above the epoch of its handoff.
		epoch = max(epoch, record.location.Epoch+1)
	}
	switch {
	case record.role == RoleRunning && epoch <= record.location.Epoch:
		record.eventEpoch = max(record.eventEpoch, epoch)
		return nil
	case record.role == RoleDeleted, epoch <= record.location.Epoch:
		return record.newConflict("attach", epoch)
	}
	if !record.isAbortEpoch(epoch) {
		record.isUnconfirmed = true
	}
	if record.role == RoleForwarding {
		record.reservedEpoch = 0 // The offer of the earlier stay would hide a refusal.
	}
	record.eventEpoch = eventEpoch
	table.setLocation(now, record, RoleRunning, epoch, table.self)
	if !isNew {
		table.startAnnouncing(now, record, nil)
		table.announceToAll(record, nil)
		record.lacksSubscribers = true
		record.repeatAt = now.Add(maxRepeatInterval)
	}
	return nil
}

// isAbortEpoch reports whether epoch is the one with which a hypervisor attaches the VM after a Pause without an answer.
func (record *record) isAbortEpoch(epoch model.Epoch) bool {
	return (record.role == RoleRunning && epoch == record.location.Epoch+2) || (record.isMigrating() && epoch == record.location.Epoch+1)
}

// Offer begins a migration of the running VM, and returns its epoch.
func (table *Table) Offer(id model.VMID, expectedEpoch model.Epoch) (model.Epoch, error) {
	record := table.getRecord(id)
	if record.role != RoleRunning {
		return 0, fmt.Errorf("offer VM %s: %w", id, ErrNotFound)
	}
	if err := cmp.Or(record.checkEpoch("offer", expectedEpoch), table.CheckDeparture("offer", id)); err != nil {
		return 0, err
	}
	record.offeredEpoch = record.eventEpoch
	return record.location.Epoch, nil
}

// CheckDeparture fails if no gateway would follow the VM from this host to another. A conflict with an
// older location is no reason, since that may be a late answer or come from a node that has missed a move.
func (table *Table) CheckDeparture(event string, id model.VMID) error {
	record := table.getRecord(id)
	switch {
	case record.isUnplaced() && !record.isPastEpoch(record.conflict):
		return table.CheckOwnership(event, id)
	case record.location.Epoch > model.MaxEpoch:
		return fmt.Errorf("%s VM %s: its epoch is %d, expected at most %d; reset it with 'ovgate vm place %s --host %s': %w",
			event, id, record.location.Epoch, model.MaxEpoch, id, table.self.Name, ErrConflict)
	}
	return nil
}

// Prepare records that the VM may resume here at the epoch of offer.
func (table *Table) Prepare(now time.Time, offer Transfer) error {
	record := table.getRecord(offer.VM)
	if record.role == RoleRunning || record.role == RoleDeleted || record.isOutdated(offer) {
		return record.newConflict("prepare", offer.Epoch)
	}
	if record.role == RolePaused {
		// Only a later owner offers a later epoch, so the earlier migration is complete.
		record.role = RoleForwarding
	}
	record.isOutcomeOpen = false
	record.addTransfer(offer)
	record.preparedEpoch = offer.Epoch
	record.refusedEpoch = 0
	record.expiresAt = now.Add(preparationTimeout)
	table.records[offer.VM] = record
	return nil
}

// Pause hands the running VM to destination, at the next epoch. An expectedEpoch of 0 stands for the
// epoch of the last offer, so that a Pause which the hypervisor has given up cannot follow its Attach.
func (table *Table) Pause(now time.Time, id model.VMID, destination model.Host, expectedEpoch model.Epoch) error {
	record := table.getRecord(id)
	isRepeated := record.role == RolePaused && record.location.Host == destination
	switch {
	case record.role == RoleNone:
		return fmt.Errorf("pause VM %s: %w", id, ErrNotFound)
	case isRepeated && (expectedEpoch == 0 || expectedEpoch == record.offeredEpoch || expectedEpoch == record.eventEpoch-1):
		return nil
	case record.role != RoleRunning:
		return record.newConflict("pause", cmp.Or(expectedEpoch, record.location.Epoch))
	}
	if err := cmp.Or(record.checkEpoch("pause", cmp.Or(expectedEpoch, record.offeredEpoch)), table.CheckDeparture("pause", id)); err != nil {
		return err
	}
	epoch := record.location.Epoch + 1
	if _, err := table.signGrant(record, destination, max(epoch, record.reservedEpoch)); err != nil {
		return err
	}
	record.eventEpoch = epoch
	table.issueLocation(now, record, RolePaused, epoch, destination)
	return nil
}

// NewGrant returns this host's grant of the VM at epoch, without a destination or a proof.
func (table *Table) NewGrant(id model.VMID, epoch model.Epoch) model.Grant {
	record := table.getRecord(id)
	return model.Grant{VM: id, Generation: record.generation, LacksGeneration: record.lacksGeneration(), Epoch: epoch, From: table.self.Name}
}

// signGrant adds a grant for destination to the chain, and reports whether that lacked it.
func (table *Table) signGrant(record *record, destination model.Host, epoch model.Epoch) (isNew bool, err error) {
	grant := table.NewGrant(record.id, epoch)
	grant.To = destination.Name
	if record.chain.Covers(grant) {
		return false, nil
	}
	if grant, err = table.sign(grant); err != nil {
		return false, fmt.Errorf("grant VM %s to host %s: %w", record.id, destination.Name, err)
	}
	record.chain = record.chain.Add(grant)
	return true, nil
}

// GetTransfer returns the VM's generation and chain, for a destination that runs it at epoch.
func (table *Table) GetTransfer(id model.VMID, epoch model.Epoch) Transfer {
	record := table.getRecord(id)
	return Transfer{VM: id, Generation: record.generation, Epoch: epoch, Grants: record.chain, LacksSubscribers: record.lacksSubscribers}
}

// GetHandoff is GetTransfer at the epoch of the last Pause, which the hypervisor passes to Detach.
func (table *Table) GetHandoff(id model.VMID) Transfer {
	return table.GetTransfer(id, table.getRecord(id).eventEpoch)
}

// Resume records that the VM runs here, at the epoch of its handoff.
func (table *Table) Resume(now time.Time, handoff Transfer) error {
	record := table.getRecord(handoff.VM)
	switch {
	case record.role == RoleRunning && handoff.Epoch == record.eventEpoch:
		return nil
	case handoff.Epoch == record.refusedEpoch:
		return fmt.Errorf("resume VM %s at epoch %d: the handoff was cancelled; abort the migration on the source: %w", handoff.VM, handoff.Epoch, ErrConflict)
	case record.role == RoleRunning, record.role == RoleDeleted, record.isOutdated(handoff):
		return record.newConflict("resume", handoff.Epoch)
	}
	record.offeredEpoch, record.lacksSubscribers = 0, false
	table.runHandoff(now, record, handoff, handoff.Epoch)
	if handoff.LacksSubscribers {
		table.notifyAll(record)
	}
	return nil
}

// Abort takes back handoff, so that the VM runs here at the epoch after it.
func (table *Table) Abort(now time.Time, handoff Transfer) error {
	record := table.getRecord(handoff.VM)
	switch {
	case record.role == RoleRunning && record.eventEpoch == handoff.Epoch+1:
		return nil
	case record.isMigrating() && record.eventEpoch == handoff.Epoch, record.role == RoleNone && record.preparedEpoch == 0:
		table.runHandoff(now, record, handoff, max(handoff.Epoch, record.location.Epoch)+1)
		record.eventEpoch = handoff.Epoch + 1
		return nil
	}
	return record.newConflict("abort the migration of", handoff.Epoch)
}

// isMigrating reports whether this host has paused the VM, and its hypervisor has not stated the outcome.
func (record *record) isMigrating() bool { return record.role == RolePaused || record.isOutcomeOpen }

func (table *Table) runHandoff(now time.Time, record *record, handoff Transfer, epoch model.Epoch) {
	record.addTransfer(handoff)
	record.eventEpoch = epoch
	record.isUnconfirmed = false
	record.conflict = model.Location{}
	table.runVM(now, record, epoch)
}

// Cancel ends the preparation, and refuses its handoff until the next Prepare. expectedEpoch is that
// of the source at the offer, or 0.
func (table *Table) Cancel(now time.Time, id model.VMID, expectedEpoch model.Epoch) error {
	record := table.getRecord(id)
	switch {
	case record.role == RoleRunning, record.role == RolePaused:
		return record.newConflict("cancel the migration of", record.location.Epoch)
	case record.preparedEpoch == 0 && expectedEpoch == 0:
		return nil
	case record.preparedEpoch == 0:
		// An earlier process may have had the preparation.
		record.refusedEpoch, record.expiresAt = max(record.refusedEpoch, expectedEpoch+1), now.Add(retentionPeriod)
		table.records[id] = record
		return nil
	case expectedEpoch != 0 && expectedEpoch != record.preparedEpoch-1:
		return newEpochError("cancel the migration of", model.Location{VM: id, Epoch: record.preparedEpoch - 1}, expectedEpoch)
	}
	record.refusedEpoch = record.preparedEpoch
	record.preparedEpoch = 0
	record.expiresAt = now.Add(retentionPeriod)
	return nil
}

// Detach records that the handoff with the given epoch is complete. It ignores any other epoch.
func (table *Table) Detach(now time.Time, id model.VMID, epoch model.Epoch) {
	if record := table.getRecord(id); record.isMigrating() && record.eventEpoch == epoch {
		record.role, record.expiresAt = RoleForwarding, now.Add(retentionPeriod)
		record.isOutcomeOpen = false
	}
}

// Delete records that the VM was destroyed here, unless it belongs to another host.
//
// A hypervisor may destroy a VM that is not attached, after the exit of its process or while the agent
// restarts. Only known, the newest location that the gateways and the directory have, then tells the owner.
func (table *Table) Delete(now time.Time, id model.VMID, expectedEpoch model.Epoch, known model.Location) error {
	// The source's process also exits after a migration that the destination has not announced yet.
	if record := table.getRecord(id); record.role == RoleForwarding && record.preparedEpoch == 0 {
		return newDeletionRefusal(record.location)
	}
	return table.EndRun(now, id, expectedEpoch, known)
}

// EndRun is Delete for a caller that knows that no destination has the guest.
func (table *Table) EndRun(now time.Time, id model.VMID, expectedEpoch model.Epoch, known model.Location) error {
	record := table.getRecord(id)
	if known.State != 0 {
		table.learnLocation(now, record, known)
	}
	switch {
	case record.role == RoleDeleted, record.role == RoleNone && known.State == model.StateDeleted:
		return nil
	case record.preparedEpoch != 0:
		return fmt.Errorf("delete VM %s: this host is only the destination of its migration; delete it on the source: %w", id, ErrConflict)
	case record.role == RoleForwarding && (!record.isOutcomeOpen || known.GetOwner() != table.self.Name):
		return newDeletionRefusal(record.location)
	case record.role != RoleNone:
		if err := record.checkEpoch("delete", expectedEpoch); err != nil {
			return err
		}
		table.issueDeletion(now, record, record.location.Epoch)
		return nil
	case known.State == 0:
		return fmt.Errorf("delete VM %s: no other node has a location for it either; compare the ID with 'ovgate vm list': %w", id, ErrNotFound)
	case known.GetOwner() != table.self.Name:
		return newDeletionRefusal(known)
	case expectedEpoch != 0 && expectedEpoch != known.Epoch:
		return newEpochError("delete", known, expectedEpoch)
	}
	table.RepeatDeletion(now, model.Claim{Location: known})
	return nil
}

// Stop is Delete for a VM that may be started again under a new ID.
func (table *Table) Stop(now time.Time, id model.VMID, known model.Location) error {
	switch role := table.getRecord(id).role; {
	case role == RoleDeleted:
		return nil
	case role == RoleNone && known.State == model.StateDeleted:
		// An earlier process may have told only the gateways.
		table.RepeatDeletion(now, model.Claim{Location: known})
	default:
		if err := table.EndRun(now, id, 0, known); err != nil {
			return err
		}
	}
	table.getRecord(id).isStop = true
	return nil
}

// RepeatDeletion states the deletion of a VM that is not attached, with the generation, epoch and grants of claim.
func (table *Table) RepeatDeletion(now time.Time, claim model.Claim) {
	record := table.getRecord(claim.Location.VM)
	record.addTransfer(Transfer{Generation: claim.Location.Generation, Grants: claim.Grants})
	record.isUnconfirmed = claim.IsUnconfirmed
	record.conflict = model.Location{}
	table.issueDeletion(now, record, claim.Location.Epoch)
	record.isStop = claim.IsStop
}

// issueDeletion tells every gateway, since only a host's deletion outlasts a rollback of the store.
func (table *Table) issueDeletion(now time.Time, record *record, epoch model.Epoch) {
	table.issueLocation(now, record, RoleDeleted, epoch, table.self)
	table.announceToAll(record, table.listNewGrants(record))
}

// Reserve grants the epochs from epoch on to destination, which will run the VM without a handoff. 0 ends that.
// The gateways and the directory get the grant at once, so that they verify it before the guest stops.
func (table *Table) Reserve(now time.Time, id model.VMID, destination model.Host, epoch model.Epoch) error {
	record := table.getRecord(id)
	record.reservedEpoch = epoch
	if epoch == 0 {
		return nil
	}
	table.records[id] = record
	isNew, err := table.signGrant(record, destination, epoch)
	if isNew && (record.role == RoleRunning || record.role == RolePaused) {
		table.issueLocation(now, record, record.role, record.location.Epoch, record.location.Host)
	}
	return err
}

// Release ends the VM's stay without a new location, when its process has exited. A paused VM is
// forwarded, and a running one is forgotten.
func (table *Table) Release(now time.Time, id model.VMID) {
	record := table.getRecord(id)
	record.preparedEpoch, record.withdrawnEpoch, record.restoredEpoch, record.expiresAt = 0, 0, 0, now.Add(retentionPeriod)
	switch record.role {
	case RolePaused:
		record.role, record.isOutcomeOpen = RoleForwarding, true
	case RoleRunning:
		table.clearLocation(now, record)
	}
}

// clearLocation leaves record with RoleNone. Its chain stays, for a deletion that follows.
func (table *Table) clearLocation(now time.Time, record *record) {
	record.role = RoleNone
	record.isOutcomeOpen = false
	record.location = model.Location{}
	record.conflict = model.Location{}
	record.offeredEpoch = 0
	record.reservedEpoch = 0
	record.awaited, record.addressed = nil, nil
	if record.preparedEpoch == 0 {
		record.expiresAt = now.Add(retentionPeriod)
	}
	delete(table.unreported, record.id)
}

func (table *Table) runVM(now time.Time, record *record, epoch model.Epoch) {
	table.issueLocation(now, record, RoleRunning, epoch, table.self)
}

// recoverVM is runVM after a refusal, when the gateways with sessions may not have reached this host.
func (table *Table) recoverVM(now time.Time, record *record, epoch model.Epoch) {
	table.runVM(now, record, epoch)
	table.announceToAll(record, table.listNewGrants(record))
}

// RemoveExpired removes finished records and abandoned preparations. Call it periodically.
func (table *Table) RemoveExpired(now time.Time) {
	for id, record := range table.records {
		if now.Before(record.expiresAt) || record.role == RoleRunning || record.role == RolePaused {
			continue
		}
		record.preparedEpoch = 0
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
	// Suspended is set from Suspend until the next location.
	Suspended bool
	// Migrating is set from Pause until the hypervisor states the outcome, or the VM is known to have moved on.
	Migrating bool
	// Unplaced is set for a running VM that belongs to another host.
	Unplaced bool
	// Deleted is set if this host has deleted the VM, or has learned of its deletion.
	Deleted bool
	// Accepted is set once a gateway or the directory has accepted Location, while none contradicts it.
	Accepted bool
	// AwaitsDirectory is set until the directory has given any answer to the report of Location.
	AwaitsDirectory bool
	// AwaitsGateway is set while a gateway that has been sent Location has not acknowledged it.
	AwaitsGateway bool
	// GrantedEpoch is that of the last grant that this host has signed, or 0.
	GrantedEpoch model.Epoch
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
	return Entry{
		VM:              id,
		Role:            record.role,
		Location:        record.location,
		Prepared:        record.preparedEpoch != 0,
		Suspended:       record.isSuspended(),
		Migrating:       record.isMigrating(),
		Unplaced:        record.isUnplaced(),
		Deleted:         record.role == RoleDeleted || record.conflict.State == model.StateDeleted,
		Accepted:        record.isAccepted && record.conflict.State == 0,
		AwaitsDirectory: isUnreported && !record.hasDirectoryAnswer,
		AwaitsGateway:   record.isAnswerOutstanding(),
		GrantedEpoch:    record.chain.GetGrantFrom(table.self.Name).Epoch,
		Unreported:      isUnreported,
		Awaited:         record.awaited,
	}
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
