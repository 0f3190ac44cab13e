package client

import (
	"cmp"
	"time"
)

const (
	// probeInterval separates the Heartbeat frames that a silent session sends while the network works.
	probeInterval = 5 * time.Second
	// addressChangeDelay is the time for which a session must stay silent while the network works
	// with another client address.
	addressChangeDelay = 5 * time.Second
	// tcpCheckInterval separates the reads of a session's tcpState.
	tcpCheckInterval = time.Second
	// minTimeoutCount keeps the loss of one segment from counting as an unreachable peer.
	minTimeoutCount = 2
)

// tcpState is what the kernel knew about a session's socket at readAt. All times are values of readClock.
type tcpState struct {
	readAt, acknowledgedAt time.Duration
	// timeoutCount is the number of consecutive retransmissions or window probes without an answer.
	timeoutCount int
}

// silence is the state of one silent session.
type silence struct {
	start         time.Duration
	clientAddress string // from Opened; empty before it
	localAddress  string
	probedAt      time.Duration
	// activeAt is 0, or the time since which the session has had bytes or a probe in transit.
	activeAt time.Duration
	// readTCPState returns false if the state is not available.
	readTCPState func() (tcpState, bool)
	// newAddress is empty, or the address that has replaced the session's since changedAt.
	newAddress string
	changedAt  time.Duration
	// checkedAt is the time of the last tcpState. stalledAt is 0, or the time of the first one since
	// changedAt and since the last ACK that had a timeout.
	checkedAt, stalledAt time.Duration
	// stalledCount is the timeoutCount at stalledAt.
	stalledCount int
	isRTOCapped  bool
}

type action uint8

const (
	actionWait action = iota
	actionProbe
	actionResetDead
	actionResetTimeout
	actionResetMoved
)

func (silence *silence) markActive(now time.Duration) {
	silence.activeAt = cmp.Or(silence.activeAt, now)
}

func isDifferentAddress(current, original string) bool {
	return current != "" && original != "" && current != original
}

// findNewAddress returns the client's address if the network works and that is not the session's.
func (silence *silence) findNewAddress(now time.Duration, evidence evidence) string {
	switch {
	case now-evidence.gatewayAnsweredAt < 2*queryTimeout && isDifferentAddress(evidence.clientAddress, silence.clientAddress):
		return evidence.clientAddress
	case now-evidence.answeredAt < 2*queryTimeout && isDifferentAddress(evidence.localAddress, silence.localAddress):
		return evidence.localAddress
	}
	return ""
}

// checkPeerUnreachable reports whether the kernel has retransmitted for addressChangeDelay without an
// ACK. Another address alone proves nothing, since a NAT with several addresses can give the queries
// another one than the session. Neither does an old ACK, since a late process may have sent no probe.
// The timeouts of an earlier outage count only if the local address has changed, or that of every new socket.
func (silence *silence) checkPeerUnreachable(now time.Duration, evidence evidence) bool {
	if now-silence.checkedAt < tcpCheckInterval {
		return false
	}
	silence.checkedAt = now
	isLocalChange := isDifferentAddress(evidence.localAddress, silence.localAddress)
	state, ok := silence.readTCPState()
	switch {
	case !ok:
		return isLocalChange || !evidence.addresses.isMixed // The addresses are the only evidence.
	case state.timeoutCount == 0:
		silence.stalledAt = 0
		return false
	case silence.stalledAt == 0 || state.acknowledgedAt >= silence.stalledAt:
		silence.stalledAt, silence.stalledCount = state.readAt, state.timeoutCount
	}
	if !isLocalChange && !evidence.addresses.isUniform() {
		state.timeoutCount -= silence.stalledCount
	}
	return state.timeoutCount >= minTimeoutCount && state.readAt-silence.stalledAt >= addressChangeDelay
}

// decideAction returns what a silent session must do at now.
func (silence *silence) decideAction(now time.Duration, evidence evidence, options *Options) action {
	if address := silence.findNewAddress(now, evidence); address != silence.newAddress {
		silence.newAddress, silence.changedAt, silence.stalledAt = address, now, 0
	}
	hasNewAddress := silence.newAddress != ""
	switch {
	case evidence.isDead:
		return actionResetDead
	case now-silence.start >= options.idleClientTimeout, silence.activeAt != 0 && now-silence.activeAt >= options.ClientTimeout:
		return actionResetTimeout
	case hasNewAddress && silence.checkPeerUnreachable(now, evidence) && now-silence.changedAt >= addressChangeDelay:
		return actionResetMoved
	case (hasNewAddress || now-evidence.answeredAt < queryTimeout) && now-silence.probedAt >= probeInterval:
		// A segment draws a TCP reset if a NAT lost the connection. During an outage it would only
		// start TCP's retransmission backoff, which would delay the recovery.
		silence.probedAt = now
		silence.markActive(now)
		return actionProbe
	}
	return actionWait
}
