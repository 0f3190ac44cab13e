package relay

import (
	"context"
	"fmt"

	"github.com/ovgate/ovgate/client"
)

const (
	// descriptorsPerSession counts the local socket and the connection to the gateway.
	descriptorsPerSession = 2
	// Queries, reattachments and transfers of open sessions need new sockets. New sessions leave them
	// 1/recoveryReserveDivisor of the descriptors, and at least minRecoveryReserve.
	recoveryReserveDivisor = 8
	minRecoveryReserve     = 64
)

// SessionSlots has an element for each session. Its capacity keeps descriptors free for the recovery of those sessions.
type SessionSlots chan struct{}

// NewSessionSlots returns the slots of a process with listenerCount listeners.
func NewSessionSlots(listenerCount int) SessionSlots {
	return make(SessionSlots, countSessionSlots(getDescriptorLimit(), listenerCount))
}

func countSessionSlots(descriptorLimit, listenerCount int) int {
	// Each listener may also hold one accepted connection that waits for a slot.
	reserve := max(descriptorLimit/recoveryReserveDivisor, minRecoveryReserve) + 2*listenerCount
	return max((descriptorLimit-reserve)/descriptorsPerSession, 1)
}

// acquireSlot calls reportWait if no slot is free, and returns false if ctx ends first.
func (slots SessionSlots) acquireSlot(ctx context.Context, reportWait func(error)) bool {
	select {
	case slots <- struct{}{}:
		return true
	default:
	}
	message := fmt.Sprintf("new connections wait until one of %d sessions ends, because the descriptor limit (ulimit -n) allows no more", cap(slots))
	reportWait(&client.Error{Code: client.CodeResourceExhausted, Message: message})
	select {
	case slots <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (slots SessionSlots) releaseSlot() { <-slots }
