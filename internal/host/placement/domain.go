package placement

import (
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

// SpareEpochOffset separates the epoch of a spare grant from that of the grant which it accompanies.
// The epoch between the two is the one at which their signer may take the VM back.
const SpareEpochOffset = 2

// Suspend states that the running VM is paused on this host, and reports whether that is new.
// The VM keeps RoleRunning, so its packets wait in its port, and any other event states that it runs.
func (table *Table) Suspend(now time.Time, id model.VMID) (isNew bool) {
	record := table.getRecord(id)
	if record.location.State != model.StateRunning {
		return false
	}
	table.setLocation(now, record, RoleRunning, record.location.Epoch+1, table.self)
	record.location.State = model.StatePaused
	table.startAnnouncing(now, record, nil)
	return true
}

// EndSuspension undoes Suspend. It ignores a VM that is not suspended.
func (table *Table) EndSuspension(now time.Time, id model.VMID) {
	if record := table.getRecord(id); record.isSuspended() {
		table.runVM(now, record, record.location.Epoch)
	}
}

func (record *record) isSuspended() bool {
	return record.role == RoleRunning && record.location.State == model.StatePaused
}

// ApplySpareGrant runs the VM under spare if another host has used the grant with which the VM arrived
// here, and reports whether it did. The caller knows that the guest has left that host for this one.
func (table *Table) ApplySpareGrant(now time.Time, spare model.Grant) (isApplied bool) {
	record := table.getRecord(spare.VM)
	spare = spare.AssumeGeneration(record.generation)
	isContested := record.otherHostEpoch+SpareEpochOffset == spare.Epoch && spare.Generation == record.generation
	if record.role != RoleRunning || !isContested || record.chain.Covers(spare) {
		return false
	}
	record.chain = record.chain.Add(spare)
	record.isUnconfirmed = false
	table.recoverVM(now, record, max(spare.Epoch, record.location.Epoch))
	return true
}

// RaiseEpoch states that the running VM is at epoch. Unlike after Attach, a node that has missed the VM's arrival accepts that.
func (table *Table) RaiseEpoch(now time.Time, id model.VMID, epoch model.Epoch) {
	if record := table.getRecord(id); record.role == RoleRunning && epoch > record.location.Epoch {
		table.runVM(now, record, epoch)
	}
}

// SetWithdrawnEpoch sets model.Location.WithdrawnEpoch for the locations that the VM gets on this host from now until Release.
func (table *Table) SetWithdrawnEpoch(id model.VMID, epoch model.Epoch) {
	record := table.getRecord(id)
	record.withdrawnEpoch = epoch
	table.records[id] = record
}

// SetRestoredEpoch is SetWithdrawnEpoch for model.Location.RestoredEpoch.
func (table *Table) SetRestoredEpoch(id model.VMID, epoch model.Epoch) {
	record := table.getRecord(id)
	record.restoredEpoch = epoch
	table.records[id] = record
}
