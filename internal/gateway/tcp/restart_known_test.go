package tcp

import (
	"testing"
	"time"
)

// This is a known issue of the README. An outage may have lost the guest's first bytes, but only the
// handshake's ACK follows the resume, which a socket neither answers nor takes for a sign of loss.
// A fix adds a probe or an ICMP error here, and removes the README's line.
func TestKnownGuestsFirstBytesGetNoTimerRepair(t *testing.T) {
	const outage, stallLimit = 14 * time.Second, 2 * time.Second
	s := runHandshake(t)
	s.Pause(s.now)
	s.now += outage
	s.Resume(s.now)
	for end := s.now + stallLimit; s.now < end; s.now = s.GetDeadline() {
		s.RunTimers(s.now)
		s.expect("A 0+0 ack 0")
	}
}
