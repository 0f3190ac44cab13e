package checker

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// coverageExemption is how long after its failure a gateway may still be offered.
const coverageExemption = 5 * time.Second

func (checker *checker) checkAssignments() {
	gatewayNames := map[string]string{} // By endpoint.
	for _, session := range checker.sessions {
		if session.isOpened() {
			gatewayNames[session.attempt.GatewayEndpoint] = session.attempt.Gateway
		}
	}
	acceptTimes := map[string]int64{} // By session ID.
	for _, assignment := range checker.Assignments {
		acceptTimes[assignment.SessionID] = assignment.Time
	}
	failedAssignments := checker.findFailedAssignments()
	for _, session := range checker.sessions {
		if reason := cmp.Or(checker.explainFailedAssignment(session, failedAssignments), checker.findCoverageFailure(session, gatewayNames, acceptTimes[session.attempt.ProductID])); reason != "" {
			checker.addCount(countAssignmentsWithoutCoverage, 1, session, reason)
		}
		for _, fault := range checker.Faults {
			if fault.drainsGateway() && fault.Gateway == session.attempt.Gateway && session.getAssignmentTime() > fault.Start && session.openTime < cmp.Or(fault.UndrainTime, never) {
				checker.addCount(countAssignmentsToDrainingGateway, 1, session, fmt.Sprintf("the drain was acknowledged at %.3f s", checker.toSeconds(fault.Start)))
				break
			}
		}
	}
}

// assignmentKey joins a gateway's record of an attempt with the client's. A client does not learn
// the session ID of every assignment that fails.
type assignmentKey struct {
	targetKey
	clientEndpoint string
}

func (session *session) getTargetKey() targetKey {
	return targetKey{session.attempt.Tenant, session.attempt.Target}
}

// findFailedAssignments returns the gateway of each assignment that gave its client no session.
func (checker *checker) findFailedAssignments() map[assignmentKey]string {
	isOpened := map[string]bool{} // By session ID.
	publishedCounts := map[assignmentKey]int{}
	for _, session := range checker.sessions {
		switch {
		case !session.isOpened():
		case session.attempt.IsPublished:
			publishedCounts[assignmentKey{session.getTargetKey(), session.attempt.ProductID}]++
		default:
			isOpened[session.attempt.ProductID] = true
		}
	}
	gateways := map[assignmentKey]string{}
	for _, assignment := range checker.Assignments {
		switch key := (assignmentKey{targetKey{assignment.Tenant, assignment.Target}, assignment.ClientEndpoint}); {
		case isOpened[assignment.SessionID]:
		case publishedCounts[key] > 0:
			publishedCounts[key]--
		default:
			gateways[key] = assignment.Gateway
		}
	}
	return gateways
}

// explainFailedAssignment describes a gateway that accepted the attempt and did not reach its
// running VM, also if another gateway then did.
func (checker *checker) explainFailedAssignment(session *session, failedAssignments map[assignmentKey]string) (reason string) {
	for _, dial := range session.attempt.GatewayDials {
		gateway, hasFailed := failedAssignments[assignmentKey{session.getTargetKey(), dial.ClientEndpoint}]
		if !hasFailed || !checker.wasTargetRunning(session) {
			continue
		}
		isExempt := slices.ContainsFunc(checker.Faults, func(fault Fault) bool {
			return fault.Gateway == gateway && fault.endsCoverage() && fault.Start <= session.openTime && fault.exemptsAttempt(session.attempt)
		})
		if !isExempt && !checker.isNewlyPartitioned(session) {
			return gateway + " accepted the attempt and did not reach the running VM"
		}
	}
	return ""
}

// wasTargetRunning reports whether every VM that a gateway can have selected ran at the attempt's
// end. A gateway may select a service's lost backend until it has to know of the loss.
func (checker *checker) wasTargetRunning(session *session) bool {
	lossTimeout := getTimeout(checker.Workload.Expected.VMLossResetMaxMs, never)
	hasRunningVM := false
	for _, vm := range checker.targetVMs[session.getTargetKey()] {
		switch {
		case vm.blackouts.overlaps(interval{session.openTime, session.openTime}):
			return false
		case vm.GoneTime == 0 || vm.GoneTime > session.openTime:
			hasRunningVM = true
		case checker.outages.measureOutside(vm.GoneTime, session.attempt.ScheduledTime) <= lossTimeout:
			return false
		}
	}
	return hasRunningVM
}

func (fault Fault) drainsGateway() bool {
	return fault.Type == workload.FaultGatewayDrain || fault.Type == workload.FaultGatewayTransferDrain
}

func (fault Fault) endsCoverage() bool {
	return fault.stopsGateway() || fault.Type == workload.FaultGatewayControlPartition
}

func (fault Fault) exemptsAttempt(attempt *record.Attempt) bool {
	return max(attempt.ScheduledTime, attempt.StartTime) <= fault.Start+int64(coverageExemption)
}

// findCoverageFailure counts every gateway that an attempt connected to, also if the attempt then
// succeeded through another one: the broker routed it through a gateway without coverage. A fallback
// ticket can be older than the fault, so it counts only if that gateway accepted it before the fault's
// end. acceptTime is 0 without the gateway's record, and the last dial to that gateway then stands for it.
func (checker *checker) findCoverageFailure(session *session, gatewayNames map[string]string, acceptTime int64) (reason string) {
	attempt := session.attempt
	if acceptTime == 0 {
		for _, dial := range attempt.GatewayDials {
			if gatewayNames[dial.Endpoint] == attempt.Gateway {
				acceptTime = max(acceptTime, dial.Time)
			}
		}
	}
	for _, fault := range checker.Faults {
		if !fault.endsCoverage() || fault.exemptsAttempt(attempt) {
			continue
		}
		for _, dial := range attempt.GatewayDials {
			switch {
			case gatewayNames[dial.Endpoint] != fault.Gateway || dial.Time >= fault.End:
			case !dial.IsFallback:
				return fmt.Sprintf("the broker offered %s after its %s at %.3f s", fault.Gateway, fault.Type, checker.toSeconds(fault.Start))
			case session.isOpened() && attempt.Gateway == fault.Gateway && acceptTime < fault.End:
				return fmt.Sprintf("%s accepted a fallback ticket after its %s at %.3f s", fault.Gateway, fault.Type, checker.toSeconds(fault.Start))
			}
		}
	}
	return ""
}

// addressUse is one incarnation's use of one ingress address.
type addressUse struct {
	firstTime   int64
	lastTime    int64 // Of its sessions; 0 without any.
	lastSession *session
}

func (checker *checker) checkAddressReuse() {
	uses := map[netip.Addr]map[uint64]*addressUse{}
	addUse := func(lease AddressLease) *addressUse {
		if uses[lease.Address] == nil {
			uses[lease.Address] = map[uint64]*addressUse{}
		}
		if uses[lease.Address][lease.Incarnation] == nil {
			uses[lease.Address][lease.Incarnation] = &addressUse{firstTime: never}
		}
		use := uses[lease.Address][lease.Incarnation]
		use.firstTime = min(use.firstTime, lease.Time)
		return use
	}
	for _, lease := range checker.AddressLeases {
		addUse(lease)
	}
	for _, session := range checker.sessions {
		// The client of a published service does not learn the incarnation.
		if session.accept == nil || !session.isOpened() || session.attempt.IsPublished {
			continue
		}
		use := addUse(AddressLease{Address: session.accept.Peer.Addr(), Incarnation: session.attempt.Incarnation, Time: session.acceptTime})
		// The address is in use for as long as the guest has the connection.
		lastTime := session.sides[record.Guest].endTime
		if session.vm.GoneTime != 0 {
			lastTime = min(lastTime, session.vm.GoneTime)
		}
		if lastTime > use.lastTime {
			use.lastTime, use.lastSession = lastTime, session
		}
	}
	for _, address := range slices.SortedFunc(maps.Keys(uses), netip.Addr.Compare) {
		for incarnation, later := range uses[address] {
			for _, earlier := range uses[address] {
				if earlier.firstTime < later.firstTime && later.firstTime < earlier.lastTime {
					checker.addCount(countPrematureAddressReuses, 1, earlier.lastSession,
						fmt.Sprintf("incarnation %016x had the address %s at %.3f s, while it was in use", incarnation, address, checker.toSeconds(later.firstTime)))
					break
				}
			}
		}
	}
}

func (checker *checker) checkVerification() {
	isReached := map[string]bool{}
	lastAttempts := map[string]*session{}
	for _, session := range checker.sessions {
		if session.attempt.Purpose != record.PurposeVerification {
			continue
		}
		for _, vm := range checker.targetVMs[session.getTargetKey()] {
			lastAttempts[vm.Overlay] = session
			isReached[vm.Overlay] = isReached[vm.Overlay] || session.vm == vm && session.getWorkingTime() != never
		}
	}
	isCounted := map[string]bool{}
	for _, vm := range checker.VMs {
		if vm.GoneTime == 0 && !isReached[vm.Overlay] && !isCounted[vm.Overlay] {
			isCounted[vm.Overlay] = true
			checker.addCount(countUnreachableOverlays, 1, lastAttempts[vm.Overlay], fmt.Sprintf("overlay %s accepted no session", vm.Overlay))
		}
	}
}
