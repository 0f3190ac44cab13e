package conntrack

import (
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

const (
	// ResetInterval is the period at which the owner calls ListResets. Linux answers at most one
	// unacceptable segment per connection in 500 ms (tcp_invalid_ratelimit).
	ResetInterval = 600 * time.Millisecond
	// After maxResetCount rounds of ListResets, a dead gateway's connection is left to the probes of Sweep.
	maxResetCount = 10
)

// Evidence is what the owner of a Table knows about the gateways.
type Evidence interface {
	AdoptionEvidence
	HasVerdict(incarnation model.IncarnationID) bool
	// IsHeard reports whether an incarnation runs now, so that no later one can have had its address.
	IsHeard(incarnation model.IncarnationID) bool
	// IsAddressUnused reports whether a current source has stated that no live gateway holds an ingress address.
	IsAddressUnused(address [4]byte) bool
}

// Tickle is a segment that makes the guest state the sequence number of a connection.
type Tickle struct {
	Key
	// IsSYN adds a SYN to the ACK. A stateful firewall in the guest drops an ACK outside its
	// window, but passes a SYN, which the guest answers with a challenge ACK (RFC 5961, section 4.2).
	// A SYN is the second choice, because it reaches the listener if the connection has ended.
	IsSYN bool
}

// takeTickle returns a SYN after an unanswered ACK, and otherwise an ACK. A dead connection also gets
// a SYN while it may be in its handshake, where the guest would answer an ACK with a RST and yet keep the connection.
func (value *entry) takeTickle(key Key) Tickle {
	isSYN := value.hasUnansweredACK || (value.isDead() && value.flags&flagHandshake != 0)
	value.hasUnansweredACK, value.isAwaitingSocket = !isSYN, true
	return Tickle{Key: key, IsSYN: isSYN}
}

// IsAwaitingSocket reports whether the connection's last Tickle has had no answer other than a RST.
func (table *Table) IsAwaitingSocket(key Key) bool { return table.entries[key].isAwaitingSocket }

// ListResets marks the connections of dead incarnations, and returns the tickles that are due. The
// owner answers the guest's ACK with a RST. The guest's answer to a later SYN confirms the reset
// and removes the entry. needsRepetition asks for another call after ResetInterval.
//
// A verdict on the incarnation of an unverified entry is not enough, because a later holder of the
// address may have reused the 4-tuple. Such a connection is dead only if the address is unused. Until
// then the answers to its tickles go to the holder, which resets a connection that it does not have.
func (table *Table) ListResets(evidence Evidence) (tickles []Tickle, needsRepetition bool) {
	table.concludeInquiries(evidence)
	for key, value := range table.entries {
		if !value.isDead() {
			if holder, isFenced := table.GetHolder(key); isFenced && holder == 0 {
				continue
			}
			isVerified := value.flags&flagUnverified == 0
			if !isVerified && evidence.IsHeard(value.incarnation) {
				value.flags &^= flagUnverified
				table.entries[key] = value
			}
			if !value.isOrphan() && !evidence.HasVerdict(value.incarnation) {
				needsRepetition = needsRepetition || !isVerified
				continue
			}
			needsRepetition = true
			if table.findFailoverRecord(key) != nil || !table.mayReset(key, evidence) {
				continue
			}
			if value.idleCount == refusedIdleCount {
				value.idleCount = idleSweepCount
			}
			if isVerified || evidence.IsAddressUnused(key.Gateway) {
				value.flags |= flagDead
				value.idleCount = max(value.idleCount, idleSweepCount)
				// The answers of earlier rounds had no destination, and a firewall may not pass another ACK.
				value.hasUnansweredACK = value.resetCount > 0
				value.resetCount = 0
			}
		}
		if value.resetCount < maxResetCount && !value.isDisowned() {
			tickles = append(tickles, value.takeTickle(key))
			value.resetCount++
			table.entries[key] = value
			needsRepetition = true
		}
	}
	return tickles, needsRepetition
}

// RestartResets discounts the rounds of ListResets so far, which a stopped guest could not answer.
func (table *Table) RestartResets() {
	for key, value := range table.entries {
		if value.resetCount > 1 {
			// A count of 0 would also end the SYNs of Sweep.
			value.resetCount = 1
			table.entries[key] = value
		}
	}
}
