package model

import (
	"cmp"
	"slices"
	"unique"
)

// Grant lets the host To run a VM from Epoch on. The host From signs it.
//
// A grant without From is a placement. A control node signs it, to state that the directory has had
// the VM running on To at Epoch.
type Grant struct {
	VM         VMID
	Generation Generation
	// LacksGeneration is set by a restarted agent that has reached no other node, and must still be able to evacuate its VMs.
	LacksGeneration bool
	Epoch           Epoch
	From, To        string
	// IssuedUnixMS is a time at which VM was the current ID in the directory, or 0. Only a placement has one.
	IssuedUnixMS int64
	// DomainHash identifies the libvirt domain that has the ID VM, or is 0. Only a placement has one.
	DomainHash uint64
	Proof      Proof
}

// Proof is the signed form of a Grant, which this package only carries.
type Proof struct {
	Payload, Signature string
	// Certificate is interned, because a gateway holds grants for every VM that has migrated.
	Certificate unique.Handle[string]
}

// IsPlacement reports whether a control node signs the grant.
func (grant Grant) IsPlacement() bool { return grant.From == "" }

// AssumeGeneration returns the grant in the given generation, if it lacks one.
func (grant Grant) AssumeGeneration(generation Generation) Grant {
	if grant.LacksGeneration {
		grant.Generation = max(grant.Generation, generation)
	}
	return grant
}

// GetLocation returns the location that the grant allows, without the host's endpoint.
func (grant Grant) GetLocation() Location {
	return Location{VM: grant.VM, Generation: grant.Generation, Epoch: grant.Epoch, State: StateRunning, Host: Host{Name: grant.To}}
}

// voids reports whether a chain with grant has no use for other.
func (grant Grant) voids(other Grant) bool {
	if grant.Generation != other.Generation {
		return grant.Generation > other.Generation
	}
	return grant.Epoch >= other.Epoch && (grant.IsPlacement() || grant.From == other.From)
}

// renewsSignature reports whether grant is a later placement that adds a DomainHash or has another certificate.
// That of other may be revoked or about to expire.
func (grant Grant) renewsSignature(other Grant) bool {
	return grant.IsPlacement() && grant.IssuedUnixMS > other.IssuedUnixMS && (grant.Proof.Certificate != other.Proof.Certificate || (other.DomainHash == 0 && grant.DomainHash != 0))
}

// Chain holds grants of one VM and one generation, ordered by epoch. It is immutable.
//
// It keeps the last placement and, after that, only the last grant of each host. Those still lead
// from every former owner to the current one, so a chain never has more grants than the fleet has hosts.
type Chain []Grant

// Covers reports whether the chain has grant, or a later one that voids it.
func (chain Chain) Covers(grant Grant) bool {
	return slices.ContainsFunc(chain, func(other Grant) bool {
		// An agent that has lost its state may grant the same epoch to another host.
		isReplacement := grant.voids(other) && (grant.To != other.To || grant.renewsSignature(other))
		return other.voids(grant) && !isReplacement
	})
}

// Add returns the chain with grant, and without the grants that it voids.
func (chain Chain) Add(grant Grant) Chain {
	if chain.Covers(grant) {
		return chain
	}
	result := append(slices.DeleteFunc(slices.Clone(chain), grant.voids), grant)
	slices.SortStableFunc(result, func(a, b Grant) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return result
}

// GetGrantFrom returns the grant that the named host has signed, or the zero Grant.
func (chain Chain) GetGrantFrom(host string) Grant {
	for _, grant := range chain {
		if grant.From == host {
			return grant
		}
	}
	return Grant{}
}
