package locator

import (
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

const (
	// fallbackProbeCount is the number of consecutive probes that an owner must miss before its fallback grant is released.
	fallbackProbeCount = 4
	// fallbackProbeTimeout is the least time in which the owner may answer each.
	fallbackProbeTimeout = 150 * time.Millisecond
)

// fallback is an owner's grant to a key that the VM's previous host knows too. It serves a migration
// that the owner cannot grant itself, so it stays secret while the owner confirms its location.
type fallback struct {
	grant                model.Grant
	unansweredProbeCount int
	nextProbe            time.Duration
}

// isUsable reports whether grant would take the VM from an owner that is not handing it over.
func (table *Table) isUsable(grant model.Grant) bool {
	location := table.GetLocation(grant.VM)
	return location.GetOwner() == grant.From && location.Host.Name == grant.From && location.Generation == grant.Generation && location.Epoch < grant.Epoch
}

// SetFallbackGrant keeps grant, which its signer has sent, and reports whether it is the VM's current one.
func (table *Table) SetFallbackGrant(grant model.Grant) (isKept bool) {
	if previous := table.fallbacks[grant.VM]; !table.isUsable(grant) || (previous != nil && table.isUsable(previous.grant) && previous.grant.Epoch > grant.Epoch) {
		return false
	}
	table.fallbacks[grant.VM] = &fallback{grant: grant}
	return true
}

// RequestFallbackGrant probes the owner of vm, and returns its fallback grant once it has missed fallbackProbeCount probes.
func (table *Table) RequestFallbackGrant(vm model.VMID, now time.Duration) (grant model.Grant, isReleased bool) {
	kept := table.fallbacks[vm]
	if kept == nil || !table.isUsable(kept.grant) || now < kept.nextProbe {
		return model.Grant{}, false
	}
	if kept.unansweredProbeCount == fallbackProbeCount {
		return kept.grant, true
	}
	kept.unansweredProbeCount++
	kept.nextProbe = now + fallbackProbeTimeout
	table.effects.Probe(table.GetLocation(vm).Host, vm)
	return model.Grant{}, false
}

// withholdFallbackGrant follows each accepted claim.
func (table *Table) withholdFallbackGrant(claim model.Claim) {
	if kept := table.fallbacks[claim.Location.VM]; kept != nil && kept.grant.From == claim.Sender {
		kept.unansweredProbeCount = 0
	}
}
