package model

import "math"

// Term orders the holders of one session's guest leg. Terms of different sessions are unrelated.
type Term uint32

// FirstTerm is that of the gateway that has opened the session.
const FirstTerm Term = 1

// Next returns the term of a successor. Terms never wrap, so a session with the last one stays on its holder.
func (term Term) Next() (next Term, exists bool) {
	if term == math.MaxUint32 {
		return 0, false
	}
	return term + 1, true
}

// ConnectionKey identifies a TCP connection of one guest. Gateway is an ingress address.
type ConnectionKey struct {
	Gateway                [4]byte
	GatewayPort, GuestPort uint16
}

// SessionClaim asks a VM's agent to make its sender the holder of a guest connection.
type SessionClaim struct {
	Connection ConnectionKey
	Session    SessionID
	Term       Term
	// InitialSequence is the sequence number of the SYN that the guest has accepted.
	InitialSequence uint32
	// Progress is set while the session allows failover. IsOrphan is set by a tombstone that will reset the guest.
	Progress *Progress
	IsOrphan bool
	// NeedsFence is set if a failover may have preceded the claim. Only a verified fence of the session shows that none has.
	NeedsFence bool
	// LostHolder is zero, or the dead gateway that has had an orphan at the previous term, if that allows failover.
	LostHolder IncarnationID
	// Predecessor is zero, or the gateway that has transferred a session with failover to the sender, which has had no grant since.
	Predecessor IncarnationID
}

// ApplyVerdicts returns claim as an agent decides on it. The sender may lack a verdict after which an agent has granted a failover.
func (claim SessionClaim) ApplyVerdicts(hasVerdict func(IncarnationID) bool) SessionClaim {
	claim.NeedsFence = claim.NeedsFence || claim.Predecessor != 0 && hasVerdict(claim.Predecessor)
	return claim
}

// GetIdentity returns the part of claim that its ClaimResult repeats.
func (claim SessionClaim) GetIdentity() SessionClaim {
	claim.Progress, claim.IsOrphan, claim.NeedsFence, claim.LostHolder, claim.Predecessor = nil, false, false, 0, 0
	return claim
}

// ClaimOutcome is an agent's decision on a SessionClaim. Only ClaimGranted changes the holder.
type ClaimOutcome int32

// The values equal those of the protobuf enum.
const (
	ClaimGranted ClaimOutcome = 1 + iota
	// ClaimNotRunning means that the VM does not run on the host at the claim's epoch, or that an
	// orphan's claim must wait for a failover. The claimant repeats it.
	ClaimNotRunning
	// ClaimConflict means that another session has the connection's key. The agent asks that
	// session's holder whether it has ended, and the claimant repeats the claim.
	ClaimConflict
	// ClaimSuperseded means that another holder has the same or a higher term. It is final.
	ClaimSuperseded
	// ClaimEnded means that the agent has reset the connection, or that a later one has replaced it. It is final.
	ClaimEnded
	// ClaimFenceLost refuses a claim with NeedsFence.
	ClaimFenceLost
)

// ClaimResult answers a SessionClaim.
type ClaimResult struct {
	Claim   SessionClaim
	Outcome ClaimOutcome
	// Holder and Term describe the agent's record after the decision. Each is 0 if the agent does not know it.
	Holder IncarnationID
	Term   Term
	// WasHolder means that a grant has changed nothing, so the agent has not been dropping the claimant's packets.
	WasHolder bool
}

// AddressFilter is a set of ingress addresses that may also contain others. Filters merge with a bitwise OR.
type AddressFilter uint64

// NewAddressFilter returns a filter that contains address. Consecutive addresses have different filters.
func NewAddressFilter(address [4]byte) AddressFilter { return 1 << (address[3] % 64) }

// MayContain reports false only if address has never been added.
func (filter AddressFilter) MayContain(address [4]byte) bool {
	return filter&NewAddressFilter(address) != 0
}
