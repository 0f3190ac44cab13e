package locator

import (
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

// GetOwnership returns the newest known location and the verified grants, which are zero for an unknown VM.
func (table *Table) GetOwnership(vm model.VMID) model.Ownership {
	return model.Ownership{Location: table.GetLocation(vm), Chain: table.chains[vm]}
}

// ApplyClaim is Apply for a location that a host states, if it may. The claim's grants must be verified.
// The errors are those of model.Ownership.ApplyClaim.
//
// The grants stay after the move, for a host or a directory that loses its state.
func (table *Table) ApplyClaim(claim model.Claim, registry model.HostRegistry, now time.Duration) error {
	vm := claim.Location.VM
	ownership, err := table.GetOwnership(vm).ApplyClaim(claim, registry)
	if len(ownership.Chain) > 0 && ownership.Location.State != 0 {
		table.chains[vm] = ownership.Chain
	}
	if err == nil {
		table.applyFromHost(claim.Sender, ownership.Location, now)
		table.withholdFallbackGrant(claim)
	}
	return err
}
