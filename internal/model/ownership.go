package model

import (
	"errors"
	"net/netip"
	"slices"
)

// The reasons for which Ownership.ApplyClaim does not accept a claim.
var (
	ErrUnknownVM     = errors.New("the VM has no known location")
	ErrOutdated      = errors.New("the VM has a newer location")
	ErrNotOwner      = errors.New("the host neither owns the VM nor has a grant for that epoch")
	ErrWrongEndpoint = errors.New("the location does not name the registered endpoint of its host")
)

// Claim is a host's statement of a location.
type Claim struct {
	// Sender is the name with which the host has authenticated itself.
	Sender   string
	Location Location
	// IsUnconfirmed is set while the location rests on a hypervisor's Attach alone. Otherwise the
	// host asserts that it has made the transition that gave it the VM, which a receiver may have missed.
	IsUnconfirmed bool
	// IsStop marks a deletion that ends only the VM ID. The directory keeps the VM's name and address for its next start.
	IsStop bool
	// Grants is any part of the VM's chain. A receiver verifies the signatures before ApplyClaim.
	Grants []Grant
	// VNI and Address are those of the attached VM, and only in a report to the directory.
	VNI     VNI
	Address netip.Addr
}

// HostRegistration is what the ownership rule needs to know of a host.
type HostRegistration struct {
	Endpoint netip.AddrPort
}

// HostRegistry returns the current registration of the named host, which is zero for an unknown host.
type HostRegistry func(name string) HostRegistration

// Ownership is what the directory or a gateway knows about who may state the location of one VM.
type Ownership struct {
	Location Location
	// Chain holds the verified grants.
	Chain Chain
}

// ApplyClaim decides whether a host may state a location. The result has the claim's location unless
// there is an error. It always has the grants that connect to the VM's owner, so a chain may arrive in parts.
//
// The owner may state any higher location of its generation, and the deletion. Another host first
// has to become the owner through a transition: see listTransitions.
func (ownership Ownership) ApplyClaim(claim Claim, registry HostRegistry) (Ownership, error) {
	ownership.Chain = ownership.getCurrentChain()
	for _, grant := range claim.Grants {
		if ownership.NeedsGrant(grant) {
			ownership.Chain = ownership.Chain.Add(grant.AssumeGeneration(ownership.getProvenLocation().Generation))
		}
	}
	known := ownership.getProvenLocation()
	claimed := &claim.Location
	switch {
	case known.State == 0:
		return ownership, ErrUnknownVM
	case claimed.Matches(ownership.Location), claimed.State == StateDeleted && known.State == StateDeleted:
		return ownership, nil
	case known.Supersedes(*claimed):
		return ownership, ErrOutdated
	}
	source, isOwner := ownership.findSource(claim)
	switch {
	case !isOwner, !claimed.Supersedes(ownership.Location):
		return ownership, ErrNotOwner
	case claimed.State == StateDeleted:
		return Ownership{Location: Location{VM: claimed.VM, Epoch: max(claimed.Epoch, known.Epoch), State: StateDeleted}}, nil
	case claimed.Generation != known.Generation, claimed.State == StateRunning && claimed.Host.Name != claim.Sender:
		return ownership, ErrNotOwner
	case claimed.Host.Endpoint != registry(claimed.Host.Name).Endpoint:
		return ownership, ErrWrongEndpoint
	case claimed.State == StatePaused:
		source = claim.Sender
	}
	claimed.Source = source
	ownership.Location = *claimed
	return ownership, nil
}

// NeedsGrant reports whether ApplyClaim would add grant to the chain. No other grant needs to be verified.
func (ownership Ownership) NeedsGrant(grant Grant) bool {
	known := ownership.getProvenLocation()
	grant = grant.AssumeGeneration(known.Generation)
	switch {
	case known.State == StateDeleted, grant.Generation < known.Generation, ownership.Chain.Covers(grant):
		return false
	case grant.IsPlacement():
		return true
	}
	return grant.Generation == known.Generation && ownership.hasHost(grant.From)
}

// AcceptsPackets reports whether the guest's packets may come from the named host: it has just run
// the VM, runs it, or may be about to.
func (ownership Ownership) AcceptsPackets(host string) bool {
	return ownership.hasHost(host) || ownership.hasUnknownOwner()
}

func (ownership Ownership) hasHost(name string) bool {
	known := ownership.getProvenLocation()
	return name == known.GetOwner() || name == known.Source ||
		slices.ContainsFunc(ownership.listTransitions(), func(allowed transition) bool { return allowed.to == name })
}

// getCurrentChain returns the chain, unless an operator has placed the VM since.
func (ownership Ownership) getCurrentChain() Chain {
	if len(ownership.Chain) > 0 && ownership.Chain[0].Generation < ownership.Location.Generation {
		return nil
	}
	return ownership.Chain
}

// getProvenLocation returns the newer one of the location and the chain's placement.
func (ownership Ownership) getProvenLocation() Location {
	for _, grant := range ownership.Chain {
		if grant.IsPlacement() && grant.GetLocation().Supersedes(ownership.Location) {
			return grant.GetLocation()
		}
	}
	return ownership.Location
}

// transition lets the host to become the owner, by running the VM at exactly epoch.
type transition struct {
	// from is empty for a return.
	from, to string
	epoch    Epoch
}

// listTransitions returns the transitions that can follow the proven location:
//
//   - The destination of a pause may resume the VM, and the source of a running VM may take it back at
//     the next epoch. A further grant of the owner voids both.
//   - Each grant counts whose signer is the owner, or may become it through an earlier transition.
func (ownership Ownership) listTransitions() []transition {
	known := ownership.getProvenLocation()
	var transitions []transition
	chain := ownership.getCurrentChain()
	ownersGrant := chain.GetGrantFrom(known.GetOwner())
	switch {
	case ownersGrant.Epoch > known.Epoch && ownersGrant.To != known.Host.Name:
	case known.State == StatePaused:
		transitions = append(transitions, transition{from: known.Source, to: known.Host.Name, epoch: known.Epoch})
	case known.Source != "":
		transitions = append(transitions, transition{to: known.Source, epoch: known.Epoch + 1})
	}
	for _, grant := range chain {
		if grant.Epoch <= known.Epoch {
			continue
		}
		leadsToSigner := func(earlier transition) bool { return earlier.to == grant.From && earlier.epoch < grant.Epoch }
		if grant.From == known.GetOwner() || slices.ContainsFunc(transitions, leadsToSigner) {
			transitions = append(transitions, transition{from: grant.From, to: grant.To, epoch: grant.Epoch})
		}
	}
	return transitions
}

// findSource reports whether the sender of claim is the owner or has become it. If the claim is itself
// the transition, source names the host from which the VM came.
func (ownership Ownership) findSource(claim Claim) (source string, isOwner bool) {
	// runEpoch is the last epoch at which the sender claims to have run the VM.
	runEpoch := claim.Location.Epoch
	if claim.Location.State == StatePaused {
		runEpoch--
	}
	known := ownership.getProvenLocation()
	owner := known.GetOwner()
	isOwner = claim.Sender == owner
	for _, allowed := range ownership.listTransitions() {
		switch {
		case allowed.to != claim.Sender:
		case allowed.epoch == runEpoch:
			return allowed.from, true
		case allowed.epoch < runEpoch && !claim.IsUnconfirmed:
			isOwner = true
		}
	}
	if ownership.hasUnknownOwner() && runEpoch > known.Epoch && claim.Sender != owner {
		return owner, true
	}
	return "", isOwner
}

// hasUnknownOwner reports whether the location is a pause without a source, which only a store of fc94469 has.
func (ownership Ownership) hasUnknownOwner() bool {
	known := ownership.getProvenLocation()
	return known.State == StatePaused && known.Source == ""
}
