package tcp

import (
	"slices"
	"time"
)

// This file turns a connection's small writes into full segments after an outage. Each packet costs
// the host one write to the guest's device, for which the VM's other connections wait.

// canMergeFlights excludes a loss recovery, in which each segment may get its own SACK, and an
// unconfirmed connection, which must repeat its exact first segment.
func (s *sender) canMergeFlights() bool { return !s.isRecovering && !s.isUnconfirmed }

// mergeLostFlights extends the lost flight at index over the lost ones that follow it.
func (s *sender) mergeLostFlights(index int) {
	last := index
	for s.canMergeFlights() && last+1 < len(s.flights) && s.flights[last+1].isLost {
		last++
	}
	s.flights = slices.Delete(s.flights, index, last)
}

// joinNewData marks the unsent data as lost if it follows a lost flight and one call of retransmitLost
// can send both. It reports whether it has marked any.
func (c *Conn) joinNewData(pipeLimit int32, now time.Duration) bool {
	s := &c.send
	if s.lostBytes == 0 || !s.canMergeFlights() || !s.flights[len(s.flights)-1].isLost {
		return false
	}
	const finSize = 1
	if s.lostBytes+s.getUnsent()+finSize > s.getRetransmissionSpace(pipeLimit) || !c.addNewFlight(pipeLimit, now) {
		return false
	}
	s.setFlightState(len(s.flights)-1, false, true)
	return true
}
