package placement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// Answer is what a gateway or the directory replies to a claim.
type Answer struct {
	// Location is the newest one that the node knows after the claim. With IsUnknown, it is the claim's.
	Location model.Location
	// IsUnknown is set if the node has no record of the VM.
	IsUnknown bool
	Grants    []model.Grant
	// HasSessions is set by a gateway that has a session to the VM.
	HasSessions bool
}

// HandleAck processes a gateway's LocationAck.
func (table *Table) HandleAck(now time.Time, gateway model.IncarnationID, answer Answer) {
	record := table.records[answer.Location.VM]
	if record == nil {
		return
	}
	table.learnAnswer(now, record, answer)
	switch {
	case !record.location.Supersedes(answer.Location):
		record.awaited = removeGateway(record.awaited, gateway)
	case !slices.Contains(record.awaited, gateway) && slices.Contains(table.gateways, gateway):
		// The gateway has started from an outdated directory, and needs the chain.
		table.announceLocation(now, record, []model.IncarnationID{gateway}, record.chain)
	}
	if answer.HasSessions {
		table.Subscribe(now, record.id, gateway)
	}
}

// HandleDirectoryAnswer processes the answer to the report of a location. Unless isFinal is set, the report stays due.
func (table *Table) HandleDirectoryAnswer(now time.Time, reported model.Location, answer Answer, isFinal bool) {
	if record := table.unreported[reported.VM]; record != nil && record.location == reported {
		// A repeated report is accepted after a deletion only if the store has rolled back.
		isAccepted := !answer.IsUnknown && answer.Location.Matches(reported)
		if record.hasDirectoryAnswer && isAccepted && record.role == RoleRunning && record.conflict.State == model.StateDeleted {
			record.conflict = model.Location{}
		}
		record.hasDirectoryAnswer = true
		if isFinal {
			delete(table.unreported, reported.VM)
		}
	}
	record := table.records[reported.VM]
	if record == nil {
		return
	}
	hadChain := len(record.chain) > 0
	table.learnAnswer(now, record, answer)
	if record.location == reported && record.recordedAt.IsZero() && !answer.IsUnknown && !reported.Supersedes(answer.Location) {
		record.recordedAt = now
	}
	if record.role == RoleRunning && record.generation != 0 && !hadChain && len(record.chain) > 0 {
		// The gateways keep the proof of an operator's placement, in case the store loses it.
		table.startAnnouncing(now, record, record.chain)
		table.announceToAll(record, record.chain)
	}
}

func (table *Table) learnAnswer(now time.Time, record *record, answer Answer) {
	if !answer.IsUnknown {
		table.learnLocation(now, record, answer.Location)
		record.addGrants(answer.Grants)
	}
}

// CheckRecordedLocation processes a location that the directory has on this host, and reports whether
// the VM is here. This is how a host learns of an operator's placement.
func (table *Table) CheckRecordedLocation(now time.Time, recorded model.Location) (isPresent bool) {
	if record := table.records[recorded.VM]; record != nil && recorded.Generation > record.generation {
		recorded.Host = table.self
		table.learnLocation(now, record, recorded)
	}
	return table.GetEntry(recorded.VM).IsPresent()
}

// learnLocation processes a location that a gateway or the directory knows.
func (table *Table) learnLocation(now time.Time, record *record, known model.Location) {
	if known.State == model.StateRunning && known.Host.Name != table.self.Name && known.Generation == record.generation {
		record.otherHostEpoch = max(record.otherHostEpoch, known.Epoch)
	}
	if known.GetOwner() != table.self.Name && known.Supersedes(record.foreignLocation) {
		record.foreignLocation = known
	}
	switch {
	case record.role == RoleNone:
	case record.role == RoleDeleted:
		table.checkDeletion(now, record, known)
	case known.Matches(record.location):
		record.isAccepted = true
		record.isUnconfirmed = false
		if !record.conflict.Supersedes(known) {
			record.conflict = model.Location{}
		}
	case record.conflict.Supersedes(known):
	case known.Supersedes(record.location):
		table.learnNewerLocation(now, record, known)
	case record.role == RoleRunning && known.Host.Name == table.self.Name && known.Host != record.outrankedHost && !record.location.Supersedes(known):
		// Only the endpoint differs: an import or a placement has recorded this host before it was renumbered.
		record.outrankedHost = known.Host
		table.adoptEpoch(now, record, known.Generation, known.Epoch+1)
	default:
		// The node has refused the location, or its answer is a late one.
		if record.isUnconfirmed && known.GetOwner() != table.self.Name {
			record.conflict = known
		}
		table.requestGrants(now, record)
	}
}

// learnNewerLocation never overrides a location on another host, so an attachment of a VM that has
// left cannot take its sessions.
func (table *Table) learnNewerLocation(now time.Time, record *record, known model.Location) {
	isHere := known.Host.Name == table.self.Name
	isOwnPause := known.State == model.StatePaused && cmp.Or(known.Source, table.self.Name) == table.self.Name
	isOnlyGenerationNewer := known.Generation > record.generation && record.isPastEpoch(known)
	switch {
	case known.State == model.StateDeleted:
		record.conflict = known
	case isOnlyGenerationNewer && record.lacksGeneration():
		if record.preparedEpoch == 0 {
			record.setGeneration(known.Generation)
			table.issueLocation(now, record, record.role, record.location.Epoch, record.location.Host)
		}
	case record.role != RoleRunning && isHere && known.State == model.StateRunning && known.Generation > record.generation:
		table.learnPlacementAfterPause(now, record, known)
	case record.isMigrating():
		if record.role == RolePaused {
			record.role, record.expiresAt = RoleForwarding, now.Add(retentionPeriod)
		}
		// The destination announces its Resume before the guest runs there, and may still discard its copy.
		record.isOutcomeOpen = known.Generation == record.generation && known.Epoch == record.location.Epoch
	case record.role == RoleForwarding:
	case isHere:
		// The hypervisor attached the VM with an outdated epoch, or an operator has placed it here.
		table.adoptEpoch(now, record, known.Generation, known.Epoch)
	case record.reservedEpoch != 0 && known.Epoch >= record.reservedEpoch:
		// The VM has left unnoticed, for the destination of its offer.
	case isOwnPause:
		// An earlier process of this agent announced a pause, and exited before the hypervisor received
		// the handoff. The hypervisor has since attached the VM at the earlier epoch, which is an abort.
		table.adoptEpoch(now, record, known.Generation, known.Epoch+1)
	default:
		record.conflict = known
	}
}

// learnPlacementAfterPause processes an operator's placement on this host of a VM that it has handed over.
func (table *Table) learnPlacementAfterPause(now time.Time, record *record, placed model.Location) {
	paused, isOutcomeOpen := record.location, record.isOutcomeOpen
	// A placement has the epoch after the directory's.
	precedesPause := placed.Epoch == paused.Epoch && record.otherHostEpoch < paused.Epoch && record.preparedEpoch == 0
	record.setGeneration(placed.Generation)
	if precedesPause {
		// The handoff has the former generation. Its destination adopts this one from the pause.
		grant := model.Grant{VM: record.id, Generation: placed.Generation, Epoch: max(placed.Epoch+1, record.reservedEpoch), From: table.self.Name, To: paused.Host.Name}
		if signed, err := table.sign(grant); err == nil {
			record.chain = record.chain.Add(signed)
			table.issueLocation(now, record, record.role, placed.Epoch+1, paused.Host)
			record.isOutcomeOpen = isOutcomeOpen
			return
		}
	}
	// The operator overrules the migration, and the hypervisor may attach the VM at any epoch.
	table.clearLocation(now, record)
}

// isPastEpoch reports whether the record's location supersedes known, if their generations are left aside.
func (record *record) isPastEpoch(known model.Location) bool {
	known.Generation = record.location.Generation
	return record.location.Supersedes(known)
}

// adoptEpoch keeps a higher epoch of the hypervisor, since an earlier process may have used those below
// it, unless the placement has reset an epoch near its overflow.
func (table *Table) adoptEpoch(now time.Time, record *record, generation model.Generation, epoch model.Epoch) {
	if !record.location.Epoch.IsNearOverflow() {
		epoch = max(epoch, record.location.Epoch)
	}
	record.setGeneration(generation)
	record.conflict = model.Location{}
	table.recoverVM(now, record, epoch)
}

// checkDeletion takes back a deletion once another host is known to own the VM at its epoch or later.
func (table *Table) checkDeletion(now time.Time, record *record, known model.Location) {
	beforeDeletion := record.location
	beforeDeletion.State = model.StatePaused
	switch {
	case known.State == model.StateDeleted:
		record.isAccepted = true
		record.conflict = model.Location{}
	case known.GetOwner() != table.self.Name && known.Supersedes(beforeDeletion):
		table.clearLocation(now, record)
		record.conflict = known
	default:
		table.requestGrants(now, record)
	}
}

// requestGrants asks the gateways for the grants that this host may lack, while a node keeps refusing its location.
func (table *Table) requestGrants(now time.Time, record *record) {
	if now.Sub(record.grantsRequestedAt) < maxRepeatInterval {
		return
	}
	record.grantsRequestedAt = now
	for _, gateway := range table.gateways {
		table.sendUpdates(record, Update{Gateway: gateway, Cause: ovgatev1.LocationCause_LOCATION_CAUSE_ANNOUNCEMENT, RequestsGrants: true}, nil)
	}
}

// isUnplaced reports whether the VM runs here and belongs to another host.
func (record *record) isUnplaced() bool {
	return record.role == RoleRunning && record.conflict.State != 0 && record.conflict.State != model.StateDeleted
}

// ListRefusedAttachments returns the unplaced VMs that this host has never been known to own, ordered by ID.
func (table *Table) ListRefusedAttachments() []model.VMID {
	var ids []model.VMID
	for id, record := range table.records {
		if record.isUnplaced() && record.isUnconfirmed {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, compareIDs)
	return ids
}

// CheckOwnership fails if the answers so far show that event, the last one of the VM, has no effect.
func (table *Table) CheckOwnership(event string, id model.VMID) error {
	record := table.getRecord(id)
	switch {
	case record.conflict.State == 0, record.role == RoleDeleted && record.conflict.State == model.StateDeleted:
		return nil
	case record.role != RoleRunning:
		return newDeletionRefusal(record.conflict)
	case record.conflict.State == model.StateDeleted:
		return fmt.Errorf("%s VM %s: it was deleted, and IDs are never reused; register it again with 'ovgate vm import': %w", event, id, ErrConflict)
	}
	return fmt.Errorf("%s VM %s: it belongs to host %s, which has not handed it over; if it does run here, run 'ovgate vm place %s --host %s': %w",
		event, id, getOwnerName(record.conflict), id, table.self.Name, ErrConflict)
}

// ReleaseUnplaced is Delete for an unplaced VM: it ends the stay, and returns the refusal of the deletion.
func (table *Table) ReleaseUnplaced(now time.Time, id model.VMID) error {
	refusal := newDeletionRefusal(table.getRecord(id).conflict)
	table.Release(now, id)
	return refusal
}

func newDeletionRefusal(location model.Location) error {
	return fmt.Errorf("delete VM %s: it belongs to host %s; if it was destroyed, delete it there or with 'ovgate vm delete': %w",
		location.VM, getOwnerName(location), ErrConflict)
}

// getOwnerName takes the destination for the owner of a pause whose source is not known.
func getOwnerName(location model.Location) string {
	return cmp.Or(location.GetOwner(), location.Host.Name)
}
