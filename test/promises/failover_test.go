package promises

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
)

const (
	ruleFailover      = "Failover: a session outlasts its gateway"
	ruleFailoverReset = "Failover: a session that does not continue is reset within 40 s"

	failoverResetLimit = 40 * time.Second
)

// TestFailoverKeepsPromises loses gateways in every way while VMs migrate. All clients have failover.
func TestFailoverKeepsPromises(t *testing.T) {
	if !runInOwnProcess(t) {
		return
	}
	s := newScenario("failover")
	s.gatewayCount, s.hasTransfers, s.hasFailover = 4, true, true
	s.schedules = []faultSchedule{newSchedule(time.Second, gatewayKill, gatewayRestart, gatewayFreeze, gatewayMachineLoss, gatewayIsolation)}
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleEOF, ruleSurvival, ruleGuestSurvival, ruleStall, ruleUpload, ruleFailover)
}

// listFailoverWaits returns the times until the verdicts on losses. A failover counts as stall from then on.
func (c *checker) listFailoverWaits(losses []faultRecord) (waits []span) {
	for _, loss := range losses {
		if c.HasFailover {
			waits = append(waits, span{loss.Outer.Start, loss.Inner.Start.Add(resetLimit)})
		}
	}
	return waits
}

// checkFailover replaces checkResets. losses are those of the holders of s.
func (c *checker) checkFailover(s sessionRecord, losses []faultRecord) {
	if len(losses) == 0 {
		return
	}
	loss, guest := losses[len(losses)-1], c.guests[s.ID]
	if client.Code(s.Result) == client.CodeGatewayLost {
		c.expect(ruleFailoverReset, s.EndTime.Before(loss.Inner.Start.Add(failoverResetLimit)), "%s; %s", s, loss)
	}
	isNew := s.Dial.End.After(loss.Outer.Start.Add(-deliveryAllowance))
	hasGuestEnded := guest.Result != "" && guest.Result != resultReset && guest.Time.Before(s.EndTime) || c.isRemovedBy(s.VM, s.EndTime)
	// A handoff carries only a part of a large backlog.
	hasMovedBacklog := strings.Contains(s.Detail, "lacks bytes") && slices.ContainsFunc(c.pauses[s.VM], span{s.Dial.End, s.EndTime}.overlaps)
	c.expect(ruleFailover, client.Code(s.Result) != client.CodeGatewayLost || isNew || hasGuestEnded || hasMovedBacklog, "%s; %s; %s", s, loss, guest)
}

// mayAwaitFailover reports whether the run has ended before the agent had to reset the guest of s.
func (c *checker) mayAwaitFailover(s sessionRecord) bool {
	return c.HasFailover && slices.ContainsFunc(c.findLosses(s, s.EndTime), func(loss faultRecord) bool {
		return c.Run.End.Before(loss.Inner.Start.Add(failoverResetLimit))
	})
}
