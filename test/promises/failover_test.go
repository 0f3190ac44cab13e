package promises

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
)

const (
	ruleFailover      = "Failover: a session outlasts its gateway"
	ruleFailoverTime  = "Failover: a session continues within 2 s of the verdict"
	ruleFailoverReset = "Failover: a session that does not continue is reset within 40 s"

	ruleFailoverGuest = "Failover: the guest of a session that does not continue is reset within 35 s of running time"

	failoverResetLimit = 40 * time.Second
	// failoverWait is the time by which failover delays a guest's reset, and for which an agent keeps a closed connection's record.
	failoverWait = 30 * time.Second
)

// verdictRecord is a node's log record of a verdict that it has issued.
type verdictRecord struct {
	Gateway string
	Time    time.Time
	// ReplacementTime is when the gateway registered the incarnation after that of the verdict, if it did.
	ReplacementTime time.Time
}

var (
	verdictPattern      = regexp.MustCompile(`(?m)^time=(\S+) .* msg="issuing a verdict.* gateway=(\S+) incarnation=(\S+)`)
	registrationPattern = regexp.MustCompile(`(?m)^time=(\S+) .* msg="incarnation registered" incarnation=(\S+)`)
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

func (r *run) recordVerdicts() {
	parseTime := func(text string) time.Time {
		parsed, err := time.Parse(time.RFC3339, text)
		r.reportError(err)
		return parsed
	}
	var verdicts [][]string
	replacementTimes := map[string]time.Time{} // by incarnation
	for _, process := range r.listProcesses() {
		log, err := os.ReadFile(process.LogFile)
		r.reportError(err)
		verdicts = append(verdicts, verdictPattern.FindAllStringSubmatch(string(log), -1)...)
		previous := ""
		for _, match := range registrationPattern.FindAllStringSubmatch(string(log), -1) {
			replacementTimes[previous], previous = parseTime(match[1]), match[2]
		}
	}
	for _, match := range verdicts {
		addRecord(r.history, &r.history.Verdicts, verdictRecord{Gateway: match[2], Time: parseTime(match[1]), ReplacementTime: replacementTimes[match[3]]})
	}
}

// waitForGuestResets returns when the guests' connections have ended, or the agents no longer wait for a failover.
func (r *run) waitForGuestResets() {
	for deadline := time.Now().Add(failoverResetLimit - settleTime); time.Now().Before(deadline) && r.history.hasOpenGuestConnection(); {
		time.Sleep(time.Second)
	}
}

// hasOpenGuestConnection disregards the VMs that have been removed.
func (h *history) hasOpenGuestConnection() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	openVMs := map[uint64]string{}
	for _, guest := range h.Guests {
		if guest.Result == "" && !slices.ContainsFunc(h.Removals, func(removal removalRecord) bool { return removal.VM == guest.VM }) {
			openVMs[guest.SessionID] = guest.VM
		} else if guest.Result != resultStalled {
			delete(openVMs, guest.SessionID)
		}
	}
	return len(openVMs) > 0
}

// findVerdictTime returns the time of the first verdict after loss, or P3's limit for it if that comes first.
func (c *checker) findVerdictTime(loss faultRecord) time.Time {
	earliest := c.findQuorumSilence(loss.Node, loss.Inner.Start).Add(resetLimit)
	for _, verdict := range c.Verdicts {
		// The verdict for a restart can follow the next incarnation's loss.
		isForEarlierLoss := !verdict.ReplacementTime.IsZero() && verdict.ReplacementTime.Before(loss.Outer.Start)
		if verdict.Gateway == loss.Node && !isForEarlierLoss && verdict.Time.After(loss.Outer.Start) && verdict.Time.Before(earliest) {
			earliest = verdict.Time
		}
	}
	return earliest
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

// getFailoverDeadline allows the 2 s of docs/failover.md from the verdict on. They start again after each fault that may have met
// the chosen successor, with its verdict, or the control plane or the client's new connection, with 5 s for their recovery.
func (c *checker) getFailoverDeadline(s sessionRecord, loss faultRecord) time.Time {
	start := c.findVerdictTime(loss)
	for {
		deadline, latest := c.extendPastOutages(s, start.Add(stallLimit)), start
		for _, fault := range c.findFaults("", span{loss.Inner.Start, deadline}, slices.Concat(gatewayLosses, controlOutages, []string{networkClientAddress})...) {
			restart := fault.Outer.End.Add(resetLimit)
			if slices.Contains(gatewayLosses, fault.Kind) {
				restart = c.findVerdictTime(fault)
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

// getFailoverDelay returns the time by which failover may delay the reset of the guest of s. An agent does not count its pauses.
func (c *checker) getFailoverDelay(s sessionRecord, loss faultRecord) time.Duration {
	verdictTime := c.findVerdictTime(loss)
	wait := span{verdictTime, verdictTime.Add(failoverWait)}
	for _, pause := range c.pauses[s.VM] {
		if pause.overlaps(wait) {
			wait.End = wait.End.Add(pause.getDuration())
		}
	}
	return wait.getDuration()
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
	if _, hasMoved := c.findTransferTime(s, loss.Outer.Start); !hasMoved && c.isCertainLoss(s, loss) {
		c.checkGuestReset(s, loss, ruleFailoverGuest, c.getFailoverDelay(s, loss))
	}
	isNew := s.Dial.End.After(loss.Outer.Start.Add(-deliveryAllowance))
	// A pause that begins as the session opens delays the round trip after which the gateway sends the ticket.
	isNew = isNew || strings.Contains(s.Detail, "no failover ticket") && slices.ContainsFunc(c.pauses[s.VM], func(pause span) bool {
		return pause.contains(span{s.Dial.End.Add(deliveryAllowance), loss.Outer.Start})
	})
	hasGuestEnded := guest.Result == resultAborted && guest.Time.Before(s.EndTime) || guest.Result == resultEOF && guest.Time.Add(failoverWait).Before(s.EndTime) ||
		c.isRemovedBy(s.VM, s.EndTime)
	// An agent's restart drops the record, and only a live gateway restores it.
	hasLostRecord := len(c.findHostFaults(s.VM, span{loss.Outer.Start.Add(-deliveryAllowance), s.EndTime}, hostAgentRestart)) > 0
	c.expect(ruleFailover, client.Code(s.Result) != client.CodeGatewayLost || isNew || hasLostRecord || hasGuestEnded, "%s; %s; %s", s, loss, guest)
}
