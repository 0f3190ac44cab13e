package conntrack

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

// IsSteady reports whether the Table needs only the numbers of the connection's further in-order data and ACKs.
// The owner may then let such segments bypass it, if it calls TrackBypass before any other use of the connection.
func (table *Table) IsSteady(key Key) bool {
	value, isTracked := table.entries[key]
	if !isTracked || table.IsAwaitingReplays() || value.flags&^flagHandshake != 0 || value.resetCount != 0 || value.isAwaitingSocket || !value.hasGatewayNumbers || value.guestAck == 0 {
		return false
	}
	if record, found := table.aborted[key]; found && (record.state != stateOpen || record.isOpening || record.gatewayAck == 0) {
		return false
	}
	present, isFenced := table.fences[key]
	_, hasInquiry := table.inquiries[key]
	return !hasInquiry && !table.HasReplay(key) && (!isFenced || present.isVerified && present.holder == value.incarnation)
}

// Bypass describes a connection after one or more segments that the Table has not seen.
type Bypass struct {
	GatewayNext, GatewayAck, GuestNext, GuestAck seqnum.Value
	// GuestSentAt is the time of the guest's last data among them, or 0.
	GuestSentAt time.Duration
}

// TrackBypass takes a connection for which IsSteady has been true.
func (table *Table) TrackBypass(key Key, bypass Bypass) {
	value, isTracked := table.entries[key]
	if !isTracked {
		return
	}
	value.idleCount, value.gatewaySequence, value.gatewayAck = 0, bypass.GatewayNext, bypass.GatewayAck
	if bypass.GuestSentAt != 0 {
		value.flags &^= flagHandshake
		value.guestNext, value.guestSentAt = bypass.GuestNext, bypass.GuestSentAt
	}
	table.entries[key] = value
	table.TrackGuestAck(key, bypass.GuestAck)
}
