package promises

import (
	"fmt"
	"slices"
	"time"

	"github.com/ovgate/ovgate/client"
)

const (
	ruleBytes       = "P1: each end reads a prefix of the other's stream"
	ruleEOF         = "P1: EOF follows only a complete stream"
	ruleSurvival    = "P1: a session is reset only with its gateway or VM"
	ruleStall       = "P1: a stall ends within 2 s of the resume"
	ruleEpoch       = "P1: a route never moves back to an older epoch"
	rulePackets     = "P2: a guest sees no packet of another VM"
	ruleVM          = "P2: a session reaches the VM that it names"
	ruleTenant      = "P2: another tenant's VM does not exist"
	ruleClientReset = "P3: the client is reset within 5 s"
	ruleGuestReset  = "P3: the guest is reset within 5 s"
	ruleGuestEnd    = "P3: no guest connection outlives its session"
	ruleDial        = "P3: a dial fails only without a control plane, host or VM"
	ruleCoverage    = "P4: a silent or draining gateway is not offered"
	ruleQuorum      = "P4: a broker without quorum refuses"
	ruleRefusal     = "P4: a refusal is ingress_unavailable"
	ruleDrain       = "P5: a drained gateway gets no session"
	ruleAddress     = "P5: an address is not reused while it has sessions"
	ruleAPI         = "API: calls are linearizable, and no confirmed write is lost"

	rulePublicSurvival = "P1: a published session is reset only with its gateway or VM"
	rulePublicReset    = "P3: a published service's client is reset within 5 s"
	rulePublicRefusal  = "P3: a published service refuses only after a fault of the gateway, host or VM"
	rulePublicDrain    = "P5: a drained gateway serves no published session"

	stallLimit  = 2 * time.Second
	resetLimit  = 5 * time.Second
	reportLimit = 3 * time.Second
	quorumLimit = 5 * time.Second
	// deliveryAllowance is for a message that was sent before a fault and is processed after it.
	deliveryAllowance = 500 * time.Millisecond
)

var (
	gatewayLosses = []string{gatewayKill, gatewayRestart, gatewayFreeze, gatewayMachineLoss, gatewayIsolation}
	gatewayDrains = []string{gatewayDrain, gatewayProbedDrain}
)

func (s sessionRecord) String() string {
	return fmt.Sprintf("session %d to %s through %q, %s, ended with %s (%s) after %d of %d bytes",
		s.ID, s.VM, s.Gateway, span{s.Dial.End, s.EndTime}, s.Result, s.Detail, s.ReceivedBytes, s.SentBytes)
}

func (c *checker) checkSession(s sessionRecord) {
	if s.IsPublished {
		c.checkPublishedSession(s)
		return
	}
	if s.Gateway == "" {
		c.checkFailedDial(s)
		return
	}
	losses := slices.DeleteFunc(c.findFaults(s.Gateway, span{s.Dial.Start, s.EndTime}, gatewayLosses...),
		func(loss faultRecord) bool { return s.Dial.Start.After(loss.Inner.End) })
	isExplained := s.Result == resultEOF || s.Result == resultAborted ||
		s.Result == string(client.CodeGatewayLost) && len(losses) > 0 ||
		s.Result == string(client.CodeVMGone) && c.isRemovedBy(s.VM, s.EndTime)
	c.expect(ruleSurvival, isExplained, "%s", s)
	c.checkStreams(s)
	c.checkStalls(s, losses)
	for _, loss := range losses {
		if s.Dial.End.Before(loss.Inner.Start) {
			c.checkResets(s, loss, ruleClientReset)
		}
	}
	for _, drain := range c.findFaults("", s.Dial, gatewayDrains...) {
		if drain.Inner.contains(span{s.ConnectTime, s.Dial.End}) {
			c.expect(ruleDrain, s.Gateway != drain.Node, "%s; it connected during the drain %s", s, drain.Inner)
		}
	}
}

func (c *checker) checkFailedDial(s sessionRecord) {
	isExplained := false
	switch client.Code(s.Result) {
	case client.CodeVMGone, client.CodeNotFound:
		isExplained = c.isRemovedBy(s.VM, s.EndTime)
	case client.CodeIngressUnavailable:
		isExplained = c.isRemovedBy(s.VM, s.EndTime) || len(c.findFaults("", s.Dial, controlOutage, controlStaleStart)) > 0 ||
			len(c.findHostFaults(s.VM, s.Dial, hostFreeze, hostCut, hostAgentRestart)) > 0
	}
	c.expect(ruleDial, isExplained, "%s; dial %s", s, s.Dial)
}

func (c *checker) checkStreams(s sessionRecord) {
	guest, isKnown := c.guests[s.ID]
	c.expect(ruleBytes, s.Result != resultCorrupt && guest.Result != resultCorrupt && max(s.ReceivedBytes, guest.ReceivedBytes) <= s.SentBytes,
		"%s; the guest read %d bytes: %s", s, guest.ReceivedBytes, guest.Detail)
	if s.Result == resultEOF {
		c.expect(ruleEOF, !s.FinTime.IsZero() && s.ReceivedBytes == s.SentBytes, "%s", s)
	}
	if guest.Result == resultEOF {
		c.expect(ruleEOF, !s.FinTime.IsZero() && guest.ReceivedBytes == s.SentBytes, "%s; the guest read EOF after %d bytes", s, guest.ReceivedBytes)
	}
	if isKnown {
		c.expect(ruleVM, guest.VM == s.VM, "%s; it reached %s", s, guest.VM)
	}
	if isKnown && !c.isRemovedBy(s.VM, c.Run.End) && !c.mayBeUntracked(s) {
		c.expect(ruleGuestEnd, guest.Result != "", "%s; the guest's connection is still open", s)
	}
}

// mayBeUntracked reports whether an agent may have lost its record of the session's connection.
func (c *checker) mayBeUntracked(s sessionRecord) bool {
	return len(c.findHostFaults(s.VM, span{s.Dial.Start, s.EndTime.Add(resetLimit)}, hostAgentRestart)) > 0
}

func (c *checker) checkStalls(s sessionRecord, losses []faultRecord) {
	if len(s.Stalls) == 0 {
		return
	}
	outages := c.listOutages(s.VM)
	for _, fault := range slices.Concat(losses, c.findFaults(s.Gateway, c.Run, gatewayShortFreeze), c.findFaults("", c.Run, networkLoss)) {
		outages = append(outages, fault.Outer)
	}
	outages = sortSpans(outages)
	for _, stall := range s.Stalls {
		remainder := findLongestRemainder(stall, outages)
		c.expect(ruleStall, remainder.getDuration() <= stallLimit, "%s; it stalled for %s, %s%s",
			s, remainder.getDuration(), remainder, c.guestStalls[s.ID])
	}
}

func (c *checker) checkResets(s sessionRecord, loss faultRecord, clientRule string) {
	deadline := loss.Inner.Start.Add(resetLimit)
	c.expect(clientRule, !s.EndTime.After(deadline), "%s; %s at %s", s, loss.Kind, loss.Inner)
	guest, isKnown := c.guests[s.ID]
	if !isKnown || c.mayBeUntracked(s) {
		return
	}
	// A guest that cannot be reached at the deadline is reset when it resumes.
	for _, outage := range c.listOutages(s.VM) {
		if outage.Start.Before(deadline) && outage.End.Add(stallLimit).After(deadline) {
			deadline = outage.End.Add(stallLimit)
		}
	}
	if deadline.Before(c.Run.End) {
		c.expect(ruleGuestReset, guest.Result != "" && !guest.Time.After(deadline),
			"%s; %s at %s; the guest's last record is %q, %s after the deadline", s, loss.Kind, loss.Inner, guest.Result, guest.Time.Sub(deadline))
	}
}

// checkAddresses compares the periods in which incarnations with the same address had sessions.
func (c *checker) checkAddresses() {
	type lease struct {
		address     string
		incarnation uint64
	}
	periods := map[lease]span{}
	for _, s := range c.Sessions {
		key := lease{s.IngressAddress, s.Incarnation}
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
		if fault.Inner.shift(reportLimit+deliveryAllowance, 0).contains(o.Request) {
			c.expect(ruleCoverage, !slices.Contains(o.Gateways, fault.Node), "%+v during %+v", o, fault)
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
