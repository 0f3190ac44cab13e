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
	ruleFailoverTime  = "Failover: a session continues within 7 s"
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
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleEOF, ruleSurvival, ruleGuestSurvival, ruleStall, ruleUpload, ruleFailover, ruleFailoverTime)
}

// TestDisturbedFailoverKeepsPromises loses gateways while sessions move, clients reattach, agents restart and the control plane fails.
func TestDisturbedFailoverKeepsPromises(t *testing.T) {
	if requireExtendedRun(t); !runInOwnProcess(t) {
		return
	}
	s := newAgentScenario("disturbed-failover")
	s.duration = max(s.duration, 60*time.Second)
	s.gatewayCount, s.hasTransfers, s.hasFailover = 4, true, true
	s.upFlags = append(s.upFlags, "--ingress-range", "198.19.241.0/24")
	s.schedules = []faultSchedule{
		newSchedule(2*time.Second, gatewayKill, gatewayRestart, gatewayFreeze, gatewayTermination, networkRebalancing),
		newSchedule(12*time.Second, controlKill, controlOutage),
		newSchedule(12*time.Second, hostAgentRestart, hostAgentFreeze),
		newSchedule(8*time.Second, networkClientReset, networkClientAddress),
	}
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleEOF, ruleUpload, ruleSurvival, ruleGuestSurvival, ruleStall, ruleFailover, ruleFailoverTime)
}

// getFailoverWait returns the time from loss until s has moved or ended. ruleFailoverTime or ruleFailoverReset bounds it.
func (c *checker) getFailoverWait(s sessionRecord, loss faultRecord) span {
	// A transfer that the loss has overtaken ends no wait.
	if moveTime, hasMoved := c.findTransferTime(s, loss.Inner.Start.Add(transferUncertainty)); hasMoved {
		return span{loss.Outer.Start, moveTime}
	}
	if client.Code(s.Result) == client.CodeGatewayLost {
		return span{loss.Outer.Start, s.EndTime}
	}
	return span{loss.Outer.Start, c.getFailoverDeadline(s, loss)}
}

// getFailoverDeadline allows P3's 5 s for the verdict, and the 2 s of docs/failover.md from then on. The time starts again
// with each fault before it that may have met the chosen successor, the control plane or the client's new connection.
func (c *checker) getFailoverDeadline(s sessionRecord, loss faultRecord) time.Time {
	start := c.findQuorumSilence(loss.Node, loss.Inner.Start)
	for {
		deadline, latest := c.getGuestDeadline(s, start.Add(stallLimit)), start
		for _, fault := range c.findFaults("", span{start, deadline}, slices.Concat(gatewayLosses, controlOutages, []string{networkClientAddress})...) {
			restart := fault.Outer.End
			if slices.Contains(gatewayLosses, fault.Kind) {
				restart = c.findQuorumSilence(fault.Node, fault.Inner.Start)
			}
			if restart.After(latest) {
				latest = restart
			}
		}
		if latest.Equal(start) {
			return deadline
		}
		start = latest
	}
}

// checkFailoverTime also covers idle sessions, which have no stalls.
func (c *checker) checkFailoverTime(s sessionRecord, loss faultRecord) {
	if !s.Dial.End.Before(loss.Outer.Start) || len(c.listPossibleHolders(s, loss)) > 1 {
		return
	}
	end, hasMoved := c.findTransferTime(s, loss.Outer.Start)
	if !hasMoved {
		end = s.EndTime
	}
	if hasMoved || client.Code(s.Result) != client.CodeGatewayLost {
		deadline := c.getFailoverDeadline(s, loss)
		c.expect(ruleFailoverTime, !end.After(deadline), "%s; %s; it waited until %s after the deadline", s, loss, end.Sub(deadline))
	}
}

// checkFailover replaces checkResets. losses are those of the holders of s.
func (c *checker) checkFailover(s sessionRecord, losses []faultRecord) {
	if len(losses) == 0 {
		return
	}
	for _, loss := range losses {
		c.checkFailoverTime(s, loss)
	}
	loss, guest := losses[len(losses)-1], c.guests[s.ID]
	if client.Code(s.Result) == client.CodeGatewayLost {
		c.expect(ruleFailoverReset, s.EndTime.Before(loss.Inner.Start.Add(failoverResetLimit)), "%s; %s", s, loss)
	}
	isNew := s.Dial.End.After(loss.Outer.Start.Add(-deliveryAllowance))
	// A pause that begins as the session opens delays the round trip after which the gateway sends the ticket.
	isNew = isNew || strings.Contains(s.Detail, "no failover ticket") && slices.ContainsFunc(c.pauses[s.VM], func(pause span) bool {
		return pause.contains(span{s.Dial.End.Add(deliveryAllowance), loss.Outer.Start})
	})
	hasGuestEnded := guest.Result != "" && guest.Result != resultReset && guest.Time.Before(s.EndTime) || c.isRemovedBy(s.VM, s.EndTime)
	// A handoff carries only a part of a large backlog.
	hasMovedBacklog := strings.Contains(s.Detail, "lacks bytes") && slices.ContainsFunc(c.pauses[s.VM], span{s.Dial.End, s.EndTime}.overlaps)
	// An agent's restart drops the record, and only a live gateway restores it.
	hasLostRecord := len(c.findHostFaults(s.VM, span{loss.Outer.Start.Add(-deliveryAllowance), s.EndTime}, hostAgentRestart)) > 0
	c.expect(ruleFailover, client.Code(s.Result) != client.CodeGatewayLost || isNew || hasLostRecord || hasGuestEnded || hasMovedBacklog, "%s; %s; %s", s, loss, guest)
}

// mayAwaitFailover reports whether the run has ended before the agent had to reset the guest of s.
func (c *checker) mayAwaitFailover(s sessionRecord) bool {
	return c.HasFailover && slices.ContainsFunc(c.findLosses(s, s.EndTime), func(loss faultRecord) bool {
		return c.Run.End.Before(loss.Inner.Start.Add(failoverResetLimit))
	})
}
