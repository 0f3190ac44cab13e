package checker

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/ovgate/ovgate/client"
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
	for _, session := range checker.sessions {
		if reason := checker.findCoverageFailure(session, gatewayNames); reason != "" {
			checker.addCount(countAssignmentsWithoutCoverage, 1, session, reason)
		}
		for _, fault := range checker.Faults {
			if fault.Type == workload.FaultGatewayDrain && fault.Gateway == session.attempt.Gateway && session.getAssignmentTime() > fault.Start {
				checker.addCount(countAssignmentsToDrainingGateway, 1, session, fmt.Sprintf("the drain was acknowledged at %.3f s", checker.toSeconds(fault.Start)))
				break
			}
		}
	}
}

// findCoverageFailure counts every gateway that an attempt connected to, also if the attempt then
// succeeded through another one: the broker routed it through a gateway without coverage.
func (checker *checker) findCoverageFailure(session *session, gatewayNames map[string]string) (reason string) {
	attempt := session.attempt
	if attempt.Code == string(client.CodeHostTimeout) && !slices.ContainsFunc(checker.targetVMs[targetKey{attempt.Tenant, attempt.Target}],
		func(vm *vmHistory) bool { return vm.GoneTime != 0 && vm.GoneTime <= session.openTime }) {
		return "the gateway did not reach the running VM"
	}
	for _, fault := range checker.Faults {
		if !fault.stopsGateway() && fault.Type != workload.FaultGatewayControlPartition || max(attempt.ScheduledTime, attempt.StartTime) <= fault.Start+int64(coverageExemption) {
			continue
		}
		for _, dial := range attempt.GatewayDials {
			if gatewayNames[dial.Endpoint] == fault.Gateway && dial.Time < fault.End {
				return fmt.Sprintf("the broker offered %s after its %s at %.3f s", fault.Gateway, fault.Type, checker.toSeconds(fault.Start))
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
		for _, vm := range checker.targetVMs[targetKey{session.attempt.Tenant, session.attempt.Target}] {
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
