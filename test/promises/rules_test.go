package promises

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

const (
	ruleBytes         = "P1: each end reads a prefix of the other's stream"
	ruleEOF           = "P1: EOF follows only a complete stream"
	ruleSurvival      = "P1: a session is reset only with its gateway or VM"
	ruleUpload        = "P1: an upload that ends in order is complete"
	ruleGuestSurvival = "P1: a guest is reset only with its session"
	ruleClientEnd     = "P3: no client outlives its guest's connection"
	ruleDrainWait     = "P5: a drain's wait ends only after the last session"
	ruleUndrain       = "P5: an undrained gateway gets sessions again"
	ruleEmptyStore    = "API: control nodes that have all lost their data do not answer"
	ruleMigration     = "P1: a migration fails only with a fault of its hosts"
	ruleStall         = "P1: a stall ends within 2 s of the resume"
	ruleEpoch         = "P1: a route never moves back to an older epoch"
	rulePackets       = "P2: a guest sees no packet of another VM"
	ruleVM            = "P2: a session reaches the VM that it names"
	ruleTenant        = "P2: another tenant's VM does not exist"
	ruleClientReset   = "P3: the client is reset within 5 s"
	ruleToken         = "Access: a deleted token opens no session"
	ruleGuestReset    = "P3: the guest is reset within 5 s"
	ruleGuestEnd      = "P3: no guest connection outlives its session"
	ruleDial          = "P3: a dial fails only without a control plane, host or VM"
	ruleCoverage      = "P4: a silent or draining gateway is not offered"
	ruleQuorum        = "P4: a broker without quorum refuses"
	ruleOutage        = "P4: no session begins without a control plane"
	ruleRefusal       = "P4: a refusal is ingress_unavailable"
	ruleDrain         = "P5: a drained gateway gets no session"
	ruleAddress       = "P5: an address is not reused while it has sessions"
	ruleAPI           = "API: calls are linearizable, and no confirmed write is lost"

	rulePublicSurvival = "P1: a published session is reset only with its gateway or VM"
	rulePublicReset    = "P3: a published service's client is reset within 5 s"
	rulePublicRefusal  = "P3: a published service refuses only after a fault of the gateway, control plane, host or VM"
	rulePublicDrain    = "P5: a drained gateway serves no published session"

	stallLimit     = 2 * time.Second
	resetLimit     = 5 * time.Second
	reportLimit    = 3 * time.Second
	quorumLimit    = 5 * time.Second
	verdictSilence = 3 * time.Second
	admissionLimit = 5 * time.Second
	// endLimit is for a client that does not read, and silentEndLimit for a guest that sends no RST.
	endLimit       = 30 * time.Second
	silentEndLimit = 2 * time.Minute
	// deliveryAllowance is for a message that was sent before a fault and is processed after it.
	deliveryAllowance = 500 * time.Millisecond
	// verdictExchange is an observer's tick, its interval between queries and its last request to the suspect.
	verdictExchange = (50 + 250 + 200) * time.Millisecond
	// witnessTime lets a witness miss a gateway's heartbeats, and answer a client's query.
	witnessTime = 1500 * time.Millisecond
)

var (
	gatewayLosses  = []string{gatewayKill, gatewayRestart, gatewayFreeze, gatewayMachineLoss, gatewayIsolation}
	gatewayDrains  = []string{gatewayDrain, gatewayProbedDrain, gatewayDeadlineDrain, gatewayTransferDrain}
	hostOutages    = []string{hostFreeze, hostCut, hostAgentRestart, hostAgentStop, hostAgentFreeze}
	storeReversals = []string{controlRestore, controlRollback, controlDataLoss}
	controlOutages = append([]string{controlOutage, controlStaleStart}, storeReversals...)
)

func (s sessionRecord) String() string {
	return fmt.Sprintf("%s session %d to %s through %q, %s, ended with %s (%s) after %d bytes in and %d out",
		behaviorNames[getBehavior(s.ID)], s.ID, s.VM, cmp.Or(s.Command, s.Gateway), span{s.Dial.End, s.EndTime}, s.Result, s.Detail, s.ReceivedBytes, s.SentBytes)
}

func (g guestRecord) String() string {
	return fmt.Sprintf("the guest's last record at %s is %q (%s) after %d bytes in and %d out",
		g.Time.Format("15:04:05.000"), g.Result, g.Detail, g.ReceivedBytes, g.SentBytes)
}

func (f faultRecord) String() string {
	if f.Kind == networkPartition {
		return fmt.Sprintf("%s %s %v, won by %v", f.Outer, f.Kind, f.Sides, f.Sides.FindWinningSide())
	}
	return fmt.Sprintf("%s %s (in effect %s)", f.Outer, strings.TrimSpace(strings.Join([]string{f.Kind, f.Node, f.Disk, f.Detail}, " ")), f.Inner)
}

func (c *checker) checkSession(s sessionRecord) {
	if s.IsPublished {
		c.checkPublishedSession(s)
		return
	}
	for _, outage := range c.findFaults("", s.Dial, controlOutage) {
		if outage.Inner.shift(reportLimit+deliveryAllowance, 0).contains(span{s.Dial.Start, s.Dial.Start}) {
			c.expect(ruleOutage, s.Gateway == "" || s.Dial.End.After(outage.Inner.End), "%s; %s", s, outage)
		}
	}
	c.checkPolicy(s)
	if s.Gateway == "" {
		c.checkFailedDial(s)
		return
	}
	losses := c.findLosses(s, s.EndTime)
	isExplained := s.Result == resultEOF || s.Result == resultAborted
	switch client.Code(s.Result) {
	case client.CodeGatewayLost:
		isExplained = len(losses) > 0
	case client.CodeVMGone:
		isExplained = c.isRemovedBy(s.VM, s.EndTime)
	case client.CodeConnectionReset, resultReset:
		isExplained = c.isResetRequested(s, s.EndTime)
	}
	c.expect(ruleSurvival, isExplained, "%s; %s", s, c.guests[s.ID])
	c.checkStreams(s)
	c.checkEnds(s)
	c.checkStalls(s, losses)
	c.checkUpgrades(s, isExplained)
	c.checkDegradation(s)
	c.checkFormerHolders(s, isExplained)
	c.checkDrains(s)
	if c.HasFailover {
		c.checkFailover(s, losses)
		return
	}
	for index, loss := range losses {
		switch holders := c.listPossibleHolders(s, loss); {
		case len(holders) > 1 && index == len(losses)-1 && client.Code(s.Result) == client.CodeGatewayLost:
			moved := s
			moved.Gateway = loss.Node
			c.checkResets(moved, loss, ruleInterruptedTransfer)
		case !c.isCertainLoss(s, loss):
		case holders[0] == s.Gateway:
			c.checkResets(s, loss, ruleClientReset)
		default:
			moved := s
			moved.Gateway = holders[0]
			c.checkResets(moved, loss, ruleNewHolder)
		}
	}
}

// isResetRequested reports whether the guest, a withdrawal of access or a drain's deadline explains a reset of s at resetTime.
func (c *checker) isResetRequested(s sessionRecord, resetTime time.Time) bool {
	if guest := c.guests[s.ID]; guest.Result == resultAborted && guest.Time.Before(resetTime) {
		return true
	}
	if slices.ContainsFunc(c.listWithdrawals(s), func(call span) bool { return call.Start.Before(resetTime) }) {
		return true
	}
	return len(c.findFaults(s.Gateway, span{resetTime.Add(-deliveryAllowance), resetTime}, gatewayDeadlineDrain)) > 0
}

// mayBeUndone reports whether fault is a drain, and a restore came between its confirmation and end.
func (c *checker) mayBeUndone(fault faultRecord, end time.Time) bool {
	reversals := c.findFaults("", span{fault.Inner.Start, end}, controlRestore, controlDataLoss)
	return slices.Contains(gatewayDrains, fault.Kind) &&
		slices.ContainsFunc(reversals, func(reversal faultRecord) bool { return reversal.Inner.End.After(fault.Inner.Start) })
}

func (c *checker) checkDrains(s sessionRecord) {
	for _, drain := range c.findFaults("", span{s.Dial.Start, s.EndTime}, gatewayDrains...) {
		if drain.Inner.contains(span{s.ConnectTime, s.Dial.End}) && !c.mayBeUndone(drain, s.Dial.End) {
			c.expect(ruleDrain, s.Gateway != drain.Node, "%s; it connected during the drain %s", s, drain.Inner)
		}
		holders := c.listHolders(s, span{drain.Outer.Start, drain.Inner.Start})
		if (drain.Kind == gatewayDeadlineDrain || drain.Kind == gatewayTransferDrain) && slices.Contains(holders, drain.Node) && s.Dial.End.Before(drain.Inner.Start) {
			c.expect(ruleDrainWait, holders[len(holders)-1] != drain.Node || s.EndTime.Before(drain.Inner.Start.Add(deliveryAllowance)), "%s; %s", s, drain)
		}
	}
}

func (c *checker) checkMigration(migration pauseRecord) {
	// The hypervisor attaches its VMs just after an agent's start.
	faults := c.findFaults("", migration.Pause.shift(-deliveryAllowance, 0), hostKill, hostAgentRestart, hostAgentStop, hostAgentFreeze)
	hasFault := slices.ContainsFunc(faults, func(fault faultRecord) bool { return c.mayReside(migration.VM, migration.Pause, fault.Node) })
	c.expect(ruleMigration, migration.Error == "" || hasFault || c.isRemovedBy(migration.VM, migration.Pause.End), "%+v", migration)
}

func (c *checker) checkAdmission(admission admissionRecord) {
	var outages []span
	for _, fault := range c.findFaults("", admission.Wait, controlOutages...) {
		outages = append(outages, fault.Outer)
	}
	remainder := findLongestRemainder(admission.Wait, sortSpans(outages))
	c.expect(ruleUndrain, remainder.getDuration() <= admissionLimit, "%s got no session from %s", admission.Gateway, admission.Wait)
}

// checkRevocation allows for a gateway's records, which may be reportLimit old, and a broker's, which may be quorumLimit old.
func (c *checker) checkRevocation(revocation revocationRecord) {
	s, limit := revocation.Attempt, quorumLimit
	if s.HasSkippedBroker {
		limit = reportLimit
	}
	if len(c.findFaults("", span{revocation.DeletionTime.Add(-deliveryAllowance), s.Dial.End}, storeReversals...)) > 0 {
		return
	}
	age := s.Dial.Start.Sub(revocation.DeletionTime)
	c.expect(ruleToken, s.Gateway == "" || age < limit+deliveryAllowance, "%s; its dial began %s after the deletion", s, age)
}

func (c *checker) checkFailedDial(s sessionRecord) {
	isExplained := false
	switch client.Code(s.Result) {
	case client.CodeVMGone, client.CodeNotFound:
		isExplained = c.isRemovedBy(s.VM, s.EndTime)
	case client.CodeIngressUnavailable:
		isExplained = c.isRemovedBy(s.VM, s.EndTime) || len(c.findFaults("", s.Dial, controlOutages...)) > 0 ||
			len(c.findHostFaults(s.VM, s.Dial, hostOutages...)) > 0 || c.mayLackCoverage(s) || c.mayHideSessionLimit(s)
	case client.CodePermissionDenied:
		isExplained = len(c.findSuspensions(s, s.Dial)) > 0
	case client.CodeConnectionReset:
		// A suspension also resets an admitted session that still waits for its guest.
		isExplained = slices.ContainsFunc(c.findSuspensions(s, s.Dial), func(suspension faultRecord) bool {
			return s.Dial.Start.Before(suspension.Inner.Start.Add(deliveryAllowance))
		})
	case client.CodeResourceExhausted:
		isExplained = c.SessionLimit > 0 && s.isOfLimitedTenant()
	}
	c.expect(ruleDial, isExplained, "%s; dial %s", s, s.Dial)
}

// mayLackCoverage reports whether a partition during the dial of s left its VM without the store's quorum or a live gateway.
func (c *checker) mayLackCoverage(s sessionRecord) bool {
	for _, fault := range c.findFaults("", s.Dial, networkPartition) {
		for _, side := range fault.Sides {
			hasCoverage := fault.Sides.CompareWithHalf(side, "control") > 0 && harness.CountRole(side, "gateway") > 0 && !fault.Sides.IsOnLosingSide(side[0])
			if !hasCoverage && c.mayReside(s.VM, fault.Outer.intersect(s.Dial), side...) {
				return true
			}
		}
	}
	return false
}

func (c *checker) checkStreams(s sessionRecord) {
	guest, isKnown := c.guests[s.ID]
	isPrefix := guest.ReceivedBytes <= s.SentBytes && (guest.Result == "" || s.ReceivedBytes <= guest.SentBytes)
	if getBehavior(s.ID) == behaviorEcho {
		isPrefix = isPrefix && s.ReceivedBytes <= s.SentBytes
	}
	c.expect(ruleBytes, s.Result != resultCorrupt && guest.Result != resultCorrupt && isPrefix, "%s; %s", s, guest)
	// A guest that is destroyed writes no last record.
	isDestroyed := guest.Result == "" && c.isRemovedBy(s.VM, c.Run.End)
	if s.Result == resultEOF {
		isComplete := isDestroyed || (guest.Result == resultEOF && s.ReceivedBytes == guest.SentBytes)
		switch getBehavior(s.ID) {
		case behaviorEcho:
			isComplete = isComplete && s.ReceivedBytes == s.SentBytes
		case behaviorSlowRead:
			isComplete = isKnown || isDestroyed
		}
		c.expect(ruleEOF, !s.FinTime.IsZero() && isComplete, "%s; %s", s, guest)
	}
	if s.Result == resultEOF && !s.isPlainTCP() && !isDestroyed {
		c.expect(ruleUpload, guest.ReceivedBytes == s.SentBytes, "%s; %s", s, guest)
	}
	if guest.Result == resultEOF {
		c.expect(ruleEOF, !s.FinTime.IsZero() && guest.ReceivedBytes == s.SentBytes, "%s; %s", s, guest)
	}
	if isKnown {
		c.expect(ruleVM, guest.VM == s.VM, "%s; it reached %s", s, guest.VM)
	}
}

// checkEnds expects that neither end of s remains long after the other.
func (c *checker) checkEnds(s sessionRecord) {
	guest, isKnown := c.guests[s.ID]
	if !isKnown {
		return
	}
	removal, isRemoved := c.removals[s.VM]
	if isRemoved && s.EndTime.After(removal.Start) {
		c.expect(ruleClientEnd, s.EndTime.Sub(removal.End) <= endLimit, "%s; the VM was removed %s", s, removal)
	}
	// A live gateway resets the guest without the agent's record.
	if !isRemoved && (!c.mayBeUntracked(s) || len(c.findLosses(s, c.getGuestDeadline(s, s.EndTime))) == 0) {
		c.expect(ruleGuestEnd, guest.Result != "", "%s; the guest's connection is still open", s)
	}
	switch guest.Result {
	case resultAborted:
		limit := endLimit
		if getBehavior(s.ID) == behaviorSilentAbort {
			limit = silentEndLimit
		}
		c.expect(ruleClientEnd, s.EndTime.Sub(guest.Time) <= limit, "%s; %s", s, guest)
	case resultReset:
		// ruleSurvival judges the cause of a reset that the client has also seen.
		hasClientEnded := s.Result != resultEOF && s.EndTime.Before(guest.Time.Add(deliveryAllowance))
		hasCause := len(c.findLosses(s, guest.Time)) > 0 || c.isRemovedBy(s.VM, guest.Time) || c.isResetRequested(s, guest.Time)
		c.expect(ruleGuestSurvival, hasClientEnded || hasCause, "%s; %s", s, guest)
	}
}

// mayBeUntracked reports whether an agent may have lost its record of the session's connection:
// with its disk, or because it was killed before it could write the record.
func (c *checker) mayBeUntracked(s sessionRecord) bool {
	resetTime := c.getGuestDeadline(s, c.findQuorumSilence(s.Gateway, s.EndTime))
	if c.HasFailover {
		resetTime = resetTime.Add(failoverResetLimit - resetLimit)
	}
	restarts := c.findHostFaults(s.VM, span{s.Dial.Start, resetTime}, hostAgentRestart)
	return slices.ContainsFunc(restarts, func(restart faultRecord) bool {
		return restart.Disk != diskCurrent || s.Dial.overlaps(span{restart.Outer.Start, restart.Inner.Start})
	})
}

func (c *checker) checkStalls(s sessionRecord, losses []faultRecord) {
	stalls := slices.Concat(s.Stalls, c.guests[s.ID].Stalls)
	if len(stalls) == 0 {
		return
	}
	outages := c.listOutages(s.VM, func(cut faultRecord, host string) bool {
		if cut.Kind == hostOneWayCut {
			return cut.Node == host && cut.Gateway == s.Gateway
		}
		return cut.Sides.Separates(host, s.Gateway)
	})
	for _, fault := range slices.Concat(c.findFaults(s.Gateway, c.Run, gatewayShortFreeze), c.findFaults("", c.Run, networkLoss, networkClientAddress)) {
		outages = append(outages, fault.Outer)
	}
	for _, loss := range losses {
		if c.HasFailover {
			outages = append(outages, c.getFailoverWait(s, loss))
		} else {
			outages = append(outages, loss.Outer)
		}
	}
	for _, loss := range losses {
		// A restart ends its fault, but not the loss of the incarnation. No byte is due while the client awaits its
		// reset, or until its planned abort if that comes first. checkResets bounds both.
		if s.Result == string(client.CodeGatewayLost) || (s.Result == resultAborted && !c.HasFailover && c.isCertainLoss(s, loss)) {
			outages = append(outages, span{loss.Inner.Start, c.getClientDeadline(s, loss)})
		}
	}
	outages = sortSpans(append(outages, c.listDegradedWaits(s)...))
	for _, stall := range stalls {
		remainder := findLongestRemainder(stall, outages)
		if remainder.getDuration() > c.longestStall.getDuration() {
			c.longestStall, c.longestStallSession = remainder, s
		}
		c.expect(ruleStall, remainder.getDuration() <= stallLimit, "%s; it stalled for %s, %s; %s%s",
			s, remainder.getDuration(), remainder, stallContext{c, s, remainder}, c.guestStalls[s.ID])
	}
}

func (c *checker) checkResets(s sessionRecord, loss faultRecord, clientRule string) {
	silenceStart := c.findQuorumSilence(s.Gateway, loss.Inner.Start)
	deadline := c.getClientDeadline(s, loss)
	if silenceStart.After(loss.Inner.Start) {
		c.movedDeadlines[fmt.Sprintf("the deadline is %s later for guests and %s later for clients after %s",
			silenceStart.Sub(loss.Inner.Start), deadline.Sub(loss.Inner.Start)-resetLimit, loss)] = true
	}
	c.expect(clientRule, !s.EndTime.After(deadline), "%s; %s", s, loss)
	c.checkGuestReset(s, loss, ruleGuestReset, 0)
}

// checkGuestReset expects the end of the guest's connection within delay after P3's deadline.
func (c *checker) checkGuestReset(s sessionRecord, loss faultRecord, rule string, delay time.Duration) {
	silenceStart := c.findQuorumSilence(cmp.Or(loss.Node, s.Gateway), loss.Inner.Start)
	guest, isKnown := c.guests[s.ID]
	if !isKnown || c.mayBeUntracked(s) || getBehavior(s.ID) == behaviorSlowRead {
		return // A slow reader notices its reset late. ruleGuestEnd applies to it.
	}
	if loss.Kind == networkPartition && loss.Sides.FindWinningSide() == nil {
		// The isolated gateway reaches its clients, but no host gets a verdict until the partition ends.
		silenceStart = loss.Outer.End
	}
	if deadline := c.getGuestDeadline(s, silenceStart.Add(delay)); deadline.Before(c.Run.End) {
		c.expect(rule, guest.Result != "" && !guest.Time.After(deadline), "%s; %s; %s, %s after the deadline", s, loss, guest, guest.Time.Sub(deadline))
	}
}

// getClientDeadline returns the time by which the client of s must be reset after loss. The kernel of a killed
// process refuses connections, so the client library needs one witness and no quorum.
func (c *checker) getClientDeadline(s sessionRecord, loss faultRecord) time.Time {
	if (loss.Kind == gatewayKill || loss.Kind == gatewayRestart) && !s.IsPublished && c.hasWitness(loss) {
		return loss.Inner.Start.Add(resetLimit)
	}
	return c.findQuorumSilence(s.Gateway, loss.Inner.Start).Add(resetLimit)
}

// hasWitness reports whether a control node or another gateway runs for witnessTime within verdictSilence of loss.
func (c *checker) hasWitness(loss faultRecord) bool {
	interruptions := slices.Concat(gatewayLosses, controlOutages, []string{gatewayShortFreeze, gatewayTermination, controlKill, controlFreeze, controlPlaneFreeze})
	for offset := time.Duration(0); offset+witnessTime <= verdictSilence; offset += 50 * time.Millisecond {
		start := loss.Inner.Start.Add(offset)
		faults := c.findFaults("", span{start, start.Add(witnessTime)}, interruptions...)
		for _, node := range c.Nodes {
			if node != loss.Node && getRole(node) != "host" && !slices.ContainsFunc(faults, func(fault faultRecord) bool { return fault.interrupts(node) }) {
				return true
			}
		}
	}
	return false
}

// findQuorumSilence returns the first time from lossTime on after which a quorum without gateway has
// run for verdictSilence and verdictExchange. That is lossTime itself unless hosts fail in the same seconds.
func (c *checker) findQuorumSilence(gateway string, lossTime time.Time) time.Time {
	interruptions := slices.Concat(hostOutages, controlOutages, []string{controlKill, controlFreeze, controlPlaneFreeze})
	for start := lossTime; ; start = start.Add(50 * time.Millisecond) {
		faults := c.findFaults("", span{start, start.Add(verdictSilence + verdictExchange)}, interruptions...)
		var running, absent []string
		for _, node := range c.Nodes {
			if node == gateway || slices.ContainsFunc(faults, func(fault faultRecord) bool { return fault.interrupts(node) }) {
				absent = append(absent, node)
			} else {
				running = append(running, node)
			}
		}
		if slices.Equal(harness.Partition{running, absent}.FindWinningSide(), running) {
			return start
		}
	}
}

func (f faultRecord) interrupts(node string) bool {
	affectsAllControls := f.Kind == controlPlaneFreeze || slices.Contains(controlOutages, f.Kind)
	return f.Node == node || (affectsAllControls && getRole(node) == "control")
}

// getGuestDeadline returns the time by which the guest of s must be reset after a loss at lossTime.
func (c *checker) getGuestDeadline(s sessionRecord, lossTime time.Time) time.Time {
	return c.extendPastOutages(s, lossTime.Add(resetLimit))
}

// extendPastOutages postpones a deadline at which the guest of s cannot be reached until stallLimit after its resume.
func (c *checker) extendPastOutages(s sessionRecord, deadline time.Time) time.Time {
	for _, outage := range c.listOutages(s.VM, func(cut faultRecord, host string) bool { return cut.Sides.IsOnLosingSide(host) }) {
		if outage.Start.Before(deadline) && outage.End.Add(stallLimit).After(deadline) {
			deadline = outage.End.Add(stallLimit)
		}
	}
	return deadline
}

// checkAddresses compares the periods in which incarnations with the same address had sessions.
func (c *checker) checkAddresses() {
	type lease struct {
		gateway, address string
		incarnation      uint64
	}
	periods := map[lease]span{}
	for _, s := range c.Sessions {
		if c.hasMovedInDial(s) {
			continue
		}
		key := lease{s.Gateway, s.IngressAddress, s.Incarnation}
		period, found := periods[key]
		if !found || s.Dial.End.Before(period.Start) {
			period.Start = s.Dial.End
		}
		if s.EndTime.After(period.End) {
			period.End = s.EndTime
		}
		periods[key] = period
	}
	for first, firstPeriod := range periods {
		for second, secondPeriod := range periods {
			if first.address == second.address && first.incarnation < second.incarnation {
				c.expect(ruleAddress, !firstPeriod.overlaps(secondPeriod), "%s had sessions of two incarnations, %s and %s", first.address, firstPeriod, secondPeriod)
			}
			if first.gateway == second.gateway && first.incarnation < second.incarnation && firstPeriod.overlaps(secondPeriod) {
				c.expect(ruleRetention, first.address != second.address, "%s had %s again from %s, beside its former sessions of %s", first.gateway, first.address, secondPeriod, firstPeriod)
			}
		}
	}
}

func (c *checker) checkOffer(o offerRecord) {
	isUnavailable, isNotFound := o.Code == string(client.CodeIngressUnavailable), o.Code == string(client.CodeNotFound)
	if o.IsForeign {
		c.expect(ruleTenant, len(o.Gateways) == 0 && (o.Code == "" || isUnavailable || isNotFound), "%+v", o)
		return
	}
	if o.Code != "" {
		c.expect(ruleRefusal, isUnavailable || isNotFound && c.isRemovedBy(o.VM, o.Request.End), "%+v", o)
	}
	for _, fault := range c.findFaults("", o.Request, slices.Concat(gatewayLosses, gatewayDrains, []string{gatewayControlCut})...) {
		if fault.Inner.shift(reportLimit+deliveryAllowance, 0).contains(o.Request) && !c.mayBeUndone(fault, o.Request.End) {
			c.expect(ruleCoverage, !slices.Contains(o.Gateways, fault.Node), "%+v during %+v", o, fault)
		}
	}
	for _, fault := range c.findFaults("", o.Request, networkPartition) {
		if fault.Inner.shift(quorumLimit+deliveryAllowance, 0).contains(o.Request) && fault.Sides.CompareWithHalf(fault.Sides.GetSide(o.Broker), "control") <= 0 {
			c.expect(ruleQuorum, len(o.Gateways) == 0 && !isNotFound, "%+v during %s", o, fault)
		}
		if fault.Inner.shift(reportLimit+deliveryAllowance, 0).contains(o.Request) {
			isSeparated := func(gateway string) bool { return fault.Sides.Separates(o.Broker, gateway) }
			c.expect(ruleCoverage, !slices.ContainsFunc(o.Gateways, isSeparated), "%+v during %s", o, fault)
		}
	}
	for _, fault := range c.findFaults(o.Broker, o.Request, controlCut, controlStaleStart) {
		if fault.Kind == controlCut {
			fault.Inner = fault.Inner.shift(quorumLimit+deliveryAllowance, 0)
		}
		if fault.Inner.contains(o.Request) {
			c.expect(ruleQuorum, len(o.Gateways) == 0 && !isNotFound, "%+v during %+v", o, fault)
		}
	}
}
