package promises

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

// maxReportedViolations limits the output for one rule.
const maxReportedViolations = 5

// checker applies the rules to a history. A rule's name starts with its promise.
type checker struct {
	*history
	pauses     map[string][]span // by VM
	residences map[string][]residenceRecord
	removals   map[string]span
	// guests holds the last record of each session's connection.
	guests map[uint64]guestRecord
	// guestStalls holds the states of each session's stalled guest socket, one on each line.
	guestStalls map[uint64]string
	transfers   map[string][]transferRecord

	caseCounts map[string]int
	violations map[string][]string
	// movedDeadlines describes the losses whose reset deadlines wait for a quorum.
	movedDeadlines map[string]bool
	// longestStall is the longest interval that ruleStall has counted, and longestStallSession its session.
	longestStall        span
	longestStallSession sessionRecord
}

func checkHistory(h *history) *checker {
	c := &checker{
		history: h, pauses: map[string][]span{}, residences: map[string][]residenceRecord{}, removals: map[string]span{},
		guests: map[uint64]guestRecord{}, guestStalls: map[uint64]string{}, caseCounts: map[string]int{}, violations: map[string][]string{},
		movedDeadlines: map[string]bool{},
	}
	c.transfers = indexTransfers(h.Transfers)
	for _, pause := range h.Pauses {
		c.pauses[pause.VM] = append(c.pauses[pause.VM], pause.Pause)
	}
	for _, residence := range h.Residences {
		c.residences[residence.VM] = append(c.residences[residence.VM], residence)
	}
	for _, removal := range h.Removals {
		c.removals[removal.VM] = removal.Interval
	}
	for _, guest := range h.Guests {
		if guest.Result == resultStalled {
			c.guestStalls[guest.SessionID] += guest.Time.Format("\n  15:04:05.000 ") + guest.Detail
			continue
		}
		c.expect(rulePackets, guest.Result != resultForeign, "%s received bytes of session %d: %s", guest.VM, guest.SessionID, guest.Detail)
		if guest.Result != resultForeign {
			c.guests[guest.SessionID] = guest
		}
	}
	for _, session := range h.Sessions {
		c.checkSession(session)
	}
	for _, change := range h.Epochs {
		// A restored directory has the saved epochs until the hosts report again.
		isRestored := strings.HasPrefix(change.Subject, "VM ") && len(c.findFaults("", span{change.Time.Add(-reportLimit), change.Time}, storeReversals...)) > 0
		c.expect(ruleEpoch, change.Current > change.Previous || isRestored, "%+v", change)
	}
	for _, migration := range h.Pauses {
		c.checkMigration(migration)
	}
	for _, admission := range h.Admissions {
		c.checkAdmission(admission)
	}
	for _, revocation := range h.Revocations {
		c.checkRevocation(revocation)
	}
	c.checkAddresses()
	c.checkSessionLimit()
	for _, offer := range h.Offers {
		c.checkOffer(offer)
	}
	c.checkLinearizability()
	return c
}

// expect counts one case of rule, which is a violation unless holds.
func (c *checker) expect(rule string, holds bool, format string, arguments ...any) {
	if c.caseCounts[rule]++; !holds {
		c.violations[rule] = append(c.violations[rule], fmt.Sprintf(format, arguments...))
	}
}

// report fails the test for each violated rule, and for each of requiredRules that had no case.
func (c *checker) report(t *testing.T, requiredRules ...string) {
	t.Logf("%s: %d sessions, %d migrations, %d removed VMs, %d transferred sessions, %d faults, %d ticket requests, %d API calls",
		c.Run.getDuration().Round(time.Second), len(c.Sessions), len(c.Pauses), len(c.Removals), len(c.transfers), len(c.Faults), len(c.Offers), len(c.Calls))
	t.Logf("%d sessions began without a broker, and %d of separate users had heartbeat datagrams",
		c.countSessions(func(s sessionRecord) bool { return s.HasSkippedBroker }), c.countSessions(func(s sessionRecord) bool { return s.HasDatagrams }))
	t.Logf("the longest stall lasted %s, %s, in session %d; %s", c.longestStall.getDuration().Round(time.Millisecond), c.longestStall,
		c.longestStallSession.ID, stallContext{c, c.longestStallSession, c.longestStall})
	t.Logf("timers were up to %s late; by over %s during %v", c.MaxSchedulingDelay.Round(time.Millisecond), minStall, c.LateTimers)
	for _, description := range slices.Sorted(maps.Keys(c.movedDeadlines)) {
		t.Log(description)
	}
	for _, rule := range slices.Sorted(maps.Keys(c.violations)) {
		found := c.violations[rule]
		t.Errorf("%d violations of %q:\n%s", len(found), rule, strings.Join(found[:min(len(found), maxReportedViolations)], "\n"))
	}
	for _, rule := range slices.Sorted(maps.Keys(c.caseCounts)) {
		t.Logf("%7d cases: %s", c.caseCounts[rule], rule)
	}
	for _, rule := range requiredRules {
		if c.caseCounts[rule] == 0 {
			t.Errorf("the history has no case of %q", rule)
		}
	}
	if t.Failed() {
		for _, fault := range c.Faults {
			t.Log(fault)
		}
	}
}

func (c *checker) countSessions(matches func(sessionRecord) bool) (count int) {
	for _, s := range c.Sessions {
		if matches(s) {
			count++
		}
	}
	return count
}

// findFaults returns the faults of the given kinds that may overlap interval, on node unless that is empty.
func (c *checker) findFaults(node string, interval span, kinds ...string) (found []faultRecord) {
	for _, fault := range c.Faults {
		if (node == "" || fault.Node == node) && slices.Contains(kinds, fault.Kind) && fault.Outer.overlaps(interval) {
			found = append(found, fault)
		}
	}
	return found
}

func (c *checker) isDuringFault(interval span, kind string) bool {
	return slices.ContainsFunc(c.findFaults("", interval, kind), func(fault faultRecord) bool { return fault.Inner.contains(interval) })
}

// findHostFaults returns the faults of the given kinds that may have met vm on their host during interval.
func (c *checker) findHostFaults(vm string, interval span, kinds ...string) []faultRecord {
	return slices.DeleteFunc(c.findFaults("", interval, kinds...), func(fault faultRecord) bool {
		return !c.mayReside(vm, fault.Outer, fault.Node)
	})
}

// mayReside reports whether vm may have been on one of nodes during interval.
func (c *checker) mayReside(vm string, interval span, nodes ...string) bool {
	return slices.ContainsFunc(c.residences[vm], func(residence residenceRecord) bool {
		return slices.Contains(nodes, residence.Host) && residence.Interval.overlaps(interval)
	})
}

// findLosses returns the faults up to end in which the incarnation of s counts as crashed.
func (c *checker) findLosses(s sessionRecord, end time.Time) []faultRecord {
	interval := span{s.Dial.Start, end}
	losses := slices.DeleteFunc(c.findFaults("", interval, gatewayLosses...), func(loss faultRecord) bool {
		return s.Dial.Start.After(loss.Inner.End) || !slices.Contains(c.listPossibleHolders(s, loss), loss.Node)
	})
	// The losing side may learn the verdict only with the first heartbeat after the partition.
	for _, fault := range c.findFaults("", interval.shift(-deliveryAllowance, 0), networkPartition) {
		if fault.Sides.IsOnLosingSide(s.Gateway) || isIsolated(fault.Sides, s.Gateway) {
			losses = append(losses, fault)
		}
	}
	return losses
}

// isCertainLoss reports whether s was open at loss, which findLosses has returned, and could be on no other gateway.
func (c *checker) isCertainLoss(s sessionRecord, loss faultRecord) bool {
	return s.Dial.End.Before(loss.Inner.Start) && len(c.listPossibleHolders(s, loss)) == 1
}

func (c *checker) isRemovedBy(vm string, moment time.Time) bool {
	removal, found := c.removals[vm]
	return found && !removal.Start.After(moment)
}

// listOutages returns, in order, the intervals in which vm could not be expected to answer.
// isCutOff reports whether a partition or a one-way cut counts as a fault of host.
func (c *checker) listOutages(vm string, isCutOff func(cut faultRecord, host string) bool) []span {
	outages := slices.Clone(c.pauses[vm])
	for _, fault := range c.findFaults("", c.Run, append(slices.Clip(hostOutages), networkPartition, hostOneWayCut)...) {
		// The guest's retransmission timer doubles, so it can be late by the length of the fault.
		recovery := fault.Outer.shift(0, fault.Outer.getDuration())
		for _, residence := range c.residences[vm] {
			isAffected := fault.Node == residence.Host
			if !slices.Contains(hostOutages, fault.Kind) {
				isAffected = isCutOff(fault, residence.Host)
			}
			if isAffected && residence.Interval.overlaps(fault.Outer) {
				// A resume on another host ends the outage, whatever the guest's timer is.
				outages = append(outages, recovery.intersect(residence.Interval))
			}
		}
	}
	if removal, found := c.removals[vm]; found {
		outages = append(outages, span{removal.Start, c.Run.End})
	}
	return sortSpans(outages)
}

func sortSpans(spans []span) []span {
	return slices.SortedFunc(slices.Values(spans), func(left, right span) int { return left.Start.Compare(right.Start) })
}

// findLongestRemainder returns the longest part of interval that none of the sorted outages covers.
func findLongestRemainder(interval span, outages []span) (longest span) {
	start := interval.Start
	for _, outage := range append(slices.Clip(outages), span{interval.End, interval.End}) {
		if outage.Start.After(interval.End) {
			continue
		}
		if remainder := (span{start, outage.Start}); remainder.getDuration() > longest.getDuration() {
			longest = remainder
		}
		if outage.End.After(start) {
			start = outage.End
		}
	}
	return longest
}
