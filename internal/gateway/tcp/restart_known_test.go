package tcp

import (
	"testing"
	"time"
)

// docs/known-issues.md has this bug. An outage may have lost the first bytes of a guest without D-SACK, but only
// the handshake's ACK follows the resume, which a socket neither answers nor takes for a sign of loss.
// A fix adds a probe or an ICMP error here, and removes that line.
func TestKnownGuestsFirstBytesGetNoTimerRepair(t *testing.T) {
	const outage, stallLimit = 14 * time.Second, 2 * time.Second
	s := runHandshake(t)
	s.inject(ack, 0, 0, nil, nil)
	s.Pause(s.now)
	s.now += outage
	s.Resume(s.now)
	for end := s.now + stallLimit; s.now < end; s.now = s.GetDeadline() {
		s.RunTimers(s.now)
		s.expect("A 0+0 ack 0")
	}
}
