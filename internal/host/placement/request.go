package placement

import (
	"fmt"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

// FindRefusingOwner returns the host that the other nodes have as the owner of a VM that runs here, unless that is handing it over.
func (table *Table) FindRefusingOwner(id model.VMID) (owner model.Host, isFound bool) {
	record := table.getRecord(id)
	known := record.foreignLocation
	isRefused := record.role == RoleRunning && (!record.isAccepted || record.isUnplaced())
	return known.Host, isRefused && known.GetOwner() != "" && known.GetOwner() == known.Host.Name
}

// SignRequestedGrant gives a VM whose guest has left this host to the host requester, from minEpoch or above. known is the other nodes' location.
func (table *Table) SignRequestedGrant(known model.Location, requester string, minEpoch model.Epoch) (model.Grant, error) {
	entry := table.GetEntry(known.VM)
	if known.GetOwner() != table.self.Name || known.Host.Name != table.self.Name || known.Epoch > model.MaxEpoch || entry.Deleted || entry.Prepared {
		return model.Grant{}, fmt.Errorf("grant VM %s to host %s: its location is %v, and its role here %s: %w", known.VM, requester, known, entry.Role, ErrConflict)
	}
	return table.sign(model.Grant{VM: known.VM, Generation: known.Generation, Epoch: max(known.Epoch+1, minEpoch), From: table.self.Name, To: requester})
}

// ApplyRequestedGrant runs a refused VM under a grant of its owner, and reports whether it did.
func (table *Table) ApplyRequestedGrant(now time.Time, grant model.Grant) (isApplied bool) {
	record := table.getRecord(grant.VM)
	owner, isRefused := table.FindRefusingOwner(grant.VM)
	// An answer may have brought the grant of a cancelled migration to this host, at the same epoch.
	isUsed := record.chain.Covers(grant) && record.location.Epoch >= grant.Epoch
	if !isRefused || grant.From != owner.Name || grant.To != table.self.Name || grant.Epoch > model.MaxEpoch ||
		grant.Generation != record.foreignLocation.Generation || grant.Generation < record.generation || isUsed {
		return false
	}
	record.addTransfer(Transfer{Generation: grant.Generation, Grants: []model.Grant{grant}})
	record.isUnconfirmed = false
	record.conflict = model.Location{}
	table.recoverVM(now, record, max(grant.Epoch, record.location.Epoch))
	return true
}
