package tcp

import (
	"time"
)

const (
	minRetransmissionTimeout = 200 * time.Millisecond
	// minProbeTimeout covers the scheduling delay of a busy guest.
	minProbeTimeout = 5 * time.Millisecond
	// guestAckDelay exceeds the usual delay of Linux's ACK for a single segment, which is 40 ms.
	guestAckDelay = 50 * time.Millisecond
	maxBackoff    = 4
	// Unlike RFC 8985, an unanswered probe is repeated, at intervals that double from at least
	// minProbeInterval. Otherwise two lost packets would cost a retransmission timeout.
	maxProbeCount    = 3
	minProbeInterval = 25 * time.Millisecond
)

// timerKind says what the sender's one timer waits for.
type timerKind uint8

const (
	timerRetransmission timerKind = iota
	timerTailProbe
	timerReordering
	timerPersist
	// timerHandshake delays the SYN of repeatHandshake.
	timerHandshake
)

// roundTripEstimator follows RFC 6298, section 2.
type roundTripEstimator struct {
	smoothed, variation, minimum time.Duration
}

func (e *roundTripEstimator) addSample(sample time.Duration) {
	if sample = max(sample, 1); e.smoothed == 0 {
		*e = roundTripEstimator{smoothed: sample, variation: sample / 2, minimum: sample}
		return
	}
	e.variation += ((e.smoothed - sample).Abs() - e.variation) / 4
	e.smoothed += (sample - e.smoothed) / 8
	e.minimum = min(e.minimum, sample)
}

func (s *sender) getRetransmissionTimeout() time.Duration {
	timeout := max(s.roundTrip.smoothed+4*s.roundTrip.variation, minRetransmissionTimeout)
	return min(timeout<<s.backoff, MaxRetransmissionTimeout)
}

// getProbeTimeout follows RFC 8985, section 7.2. After a resume, a user is waiting. So the probe
// does not allow for a delayed ACK, and the smoothed time may include such delays.
func (s *sender) getProbeTimeout() time.Duration {
	timeout := 2*s.roundTrip.smoothed + minProbeTimeout
	switch {
	case s.probeCount > 0:
		// A duplicate segment is acknowledged without delay.
		timeout = max(timeout, minProbeInterval) << (s.probeCount - 1)
	case s.isResuming:
		timeout = 2*s.roundTrip.minimum + minProbeTimeout
	case s.getPipe() <= s.mss && s.sackedBytes == 0:
		timeout += guestAckDelay
	}
	return min(timeout, s.getRetransmissionTimeout())
}

func (s *sender) startTimer(now time.Duration) {
	switch {
	case len(s.flights) > 0 && (s.probeCount == 0 || s.probeCount < maxProbeCount && s.backoff == 0 && s.getProbeTimeout() < minRetransmissionTimeout):
		// Unlike RFC 8985, this also probes in recovery, where a lost retransmission would cost a timeout.
		s.timer, s.timerAt = timerTailProbe, now+s.getProbeTimeout()
	case len(s.flights) > 0:
		s.timer, s.timerAt = timerRetransmission, now+s.getRetransmissionTimeout()
	case s.getUnsent() > 0 || s.isFinQueued && s.awaitsProbeAnswer:
		s.timer, s.timerAt = timerPersist, now+s.getRetransmissionTimeout()
	}
}

func (s *sender) getLatestSendTime() time.Duration { return s.flights[len(s.flights)-1].sentAt }

// deferRetransmission extends an expired timer while the oldest segment is younger than
// Owner.GetMinTimeout. It does so in steps, because that value can fall.
func (c *Conn) deferRetransmission(now time.Duration) bool {
	s := &c.send
	if s.timer == timerReordering || len(s.flights) == 0 {
		return false
	}
	timeoutAt := s.flights[0].sentAt + c.owner.GetMinTimeout()
	if now >= timeoutAt {
		return false
	}
	s.timerAt = min(timeoutAt, now+minRetransmissionTimeout)
	return true
}

// deferProbe extends the expired timer of a tail loss probe to which the owner objects, up to the retransmission timeout.
func (c *Conn) deferProbe(now time.Duration) bool {
	s := &c.send
	if s.timer != timerTailProbe || len(s.flights) == 0 || c.owner.AllowProbe() {
		return false
	}
	sentAt := s.getLatestSendTime()
	timeoutAt := sentAt + s.getRetransmissionTimeout()
	if now >= timeoutAt {
		s.timer, s.probeCount = timerRetransmission, maxProbeCount
		return false
	}
	s.timerAt = min(now+max(minProbeTimeout, (now-sentAt)/2), timeoutAt)
	return true
}

// handleTimer reports whether the guest has failed to answer for a retransmission timeout.
func (s *sender) handleTimer(now time.Duration) (isTimeout bool) {
	s.timerAt = 0
	switch s.timer {
	case timerHandshake:
	case timerReordering:
		s.detectLoss(now)
	case timerTailProbe:
		s.isProbeDue, s.probeCount = true, s.probeCount+1
	case timerPersist:
		isTimeout = s.probeCount > 0 || s.awaitsProbeAnswer
		s.isProbeDue, s.probeCount, s.backoff = true, 1, min(s.backoff+1, maxBackoff)
	case timerRetransmission:
		// RFC 5681, section 3.1. Only the first timeout of a series lowers the threshold.
		if s.backoff == 0 {
			s.isRecovering = false
			s.enterRecovery()
		}
		s.markAllLost(true)
		s.congestionWindow, s.backoff, isTimeout = s.mss, min(s.backoff+1, maxBackoff), true
	}
	return isTimeout
}
