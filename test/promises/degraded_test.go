package promises

import (
	"slices"
	"testing"
	"time"
)

const ruleDegraded = "Degraded: the sessions leave a gateway that is cut off from the hosts"

// TestDegradedGatewaysKeepPromises cuts one gateway off from the hosts. Its peers and the control nodes still hear it, so it gets no verdict.
func TestDegradedGatewaysKeepPromises(t *testing.T) {
	if !runInOwnProcess(t) {
		return
	}
	s := newScenario("degraded")
	s.hasUsers = true
	s.gatewayCount, s.hasTransfers = 4, true
	s.schedules = []faultSchedule{newSchedule(10*time.Second, gatewayHostCut), newSchedule(8*time.Second, controlKill, networkClientReset)}
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleEOF, ruleUpload, ruleSurvival, ruleGuestSurvival, ruleStall, ruleDegraded)
}

// listDegradedWaits returns the time from each cut of the gateway of s from the hosts until s has moved, or else until the cut's end.
func (c *checker) listDegradedWaits(s sessionRecord) (waits []span) {
	for _, cut := range c.findFaults("", span{s.Dial.Start, s.EndTime}, gatewayHostCut) {
		if !slices.Contains(c.listPossibleHolders(s, cut), cut.Node) {
			continue
		}
		wait := cut.Outer
		if moveTime, hasMoved := c.findTransferTime(s, cut.Outer.Start); hasMoved && moveTime.Before(wait.End) {
			wait.End = moveTime
		}
		waits = append(waits, wait)
	}
	return waits
}

// checkDegradation expects that s has moved or ended by the end of each cut that began after its handshake with the guest.
func (c *checker) checkDegradation(s sessionRecord) {
	for _, cut := range c.findFaults("", span{s.Dial.End, s.EndTime}, gatewayHostCut) {
		if s.Dial.End.Before(cut.Outer.Start) && slices.Equal(c.listPossibleHolders(s, cut), []string{cut.Node}) {
			moveTime, hasMoved := c.findTransferTime(s, cut.Outer.Start)
			c.expect(ruleDegraded, s.EndTime.Before(cut.Inner.End) || (hasMoved && moveTime.Before(cut.Inner.End)), "%s; %s", s, cut)
		}
	}
}
