package gateway

import (
	"maps"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

type successorCounts = map[model.IncarnationID]int

// commitTransfers returns the successors of a gateway with sessionCount sessions, whose VMs alternate between hosts a and b.
func commitTransfers(plan transferPlan, capacities map[model.IncarnationID]*ovgatev1.TransferCapacity, sessionCount int) successorCounts {
	const now = time.Minute
	planner, counts := newTransferPlanner(), successorCounts{}
	planner.setPlan("test", plan, now)
	for gateway, capacity := range capacities {
		planner.applyCapacity(gateway, "", capacity, now)
	}
	planner.applyCapacity(99, "", &ovgatev1.TransferCapacity{FreeSessionCount: 1000}, now-2*capacityLifetime)
	for index := range sessionCount {
		if successor, _ := planner.selectSuccessor(sessionHost{name: []string{"a", "b"}[index%2]}, sessionCount, now); successor != 0 {
			counts[successor]++
			planner.finishTransfer(successor, true, now)
		}
	}
	return counts
}

func TestPlannerSelectsSuccessors(t *testing.T) {
	type capacities = map[model.IncarnationID]*ovgatev1.TransferCapacity
	roomy := &ovgatev1.TransferCapacity{FreeSessionCount: 1000}
	for name, test := range map[string]struct {
		plan       transferPlan
		capacities capacities
		expected   successorCounts
	}{
		"capacity":    {transferPlan{}, capacities{1: {FreeSessionCount: 30}, 2: {}, 3: {FreeSessionCount: 5}}, successorCounts{1: 30, 3: 5}},
		"silent host": {transferPlan{}, capacities{1: {FreeSessionCount: 1000, SilentHosts: []string{"z", "a"}}}, successorCounts{1: 50}},
		"kept count":  {transferPlan{keptCount: 93}, capacities{1: roomy}, successorCounts{1: 7}},
		"quotas":      {transferPlan{quotas: successorCounts{1: 3, 2: 4}}, capacities{1: roomy, 2: roomy, 3: roomy}, successorCounts{1: 3, 2: 4}},
		"one host":    {transferPlan{selectsHost: func(name string) bool { return name == "b" }}, capacities{1: roomy}, successorCounts{1: 50}},
	} {
		if counts := commitTransfers(test.plan, test.capacities, 100); !maps.Equal(counts, test.expected) {
			t.Errorf("%s: the successors get %v, expected %v", name, counts, test.expected)
		}
	}
	// The bounds are more than 10 standard deviations away.
	if counts := commitTransfers(transferPlan{}, capacities{1: {FreeSessionCount: 45000}, 2: {FreeSessionCount: 15000}}, 10000); counts[1] < 7000 || counts[1] > 8000 {
		t.Errorf("the successors get %v, expected three quarters for the first", counts)
	}
}

func TestPlannerKeepsSessionsInTheirZoneUntilItsHeadroomIsUsed(t *testing.T) {
	const local, capacity, now = 1, 1000, time.Minute
	planner := newTransferPlanner()
	planner.setPlan("test", transferPlan{}, now)
	for gateway, zone := range map[model.IncarnationID]string{local: "a", 2: "b", 3: "c"} {
		planner.applyCapacity(gateway, zone, &ovgatev1.TransferCapacity{FreeSessionCount: capacity, SessionCapacity: capacity}, now)
	}
	remoteCount := 0
	for index := range capacity {
		successor, _ := planner.selectSuccessor(sessionHost{"host", "a"}, 2*capacity, now)
		if successor == 0 || successor != local && index < capacity/4 {
			t.Fatalf("session %d goes to %d, expected a successor, and %d for the first %d", index, successor, local, capacity/4)
		}
		if planner.finishTransfer(successor, true, now); successor != local {
			remoteCount++
		}
	}
	if remoteCount < capacity/2 {
		t.Errorf("%d sessions have left the zone, expected at least %d", remoteCount, capacity/2)
	}
}

func TestPlannerDropsAnEndedCandidate(t *testing.T) {
	const now = time.Minute
	planner := newTransferPlanner()
	planner.setPlan("test", transferPlan{}, now)
	planner.applyCapacity(1, "", &ovgatev1.TransferCapacity{FreeSessionCount: 10}, now)
	planner.removeCandidates(func(gateway model.IncarnationID) bool { return gateway == 1 })
	if successor, _ := planner.selectSuccessor(sessionHost{}, 1, now); successor != 0 {
		t.Errorf("the successor is %d, expected none", successor)
	}
}

func TestTransferWindowFollowsTheHandshakes(t *testing.T) {
	var window transferWindow
	runRound := func(delay time.Duration) int {
		for range window.getSize() {
			window.addHandshake(delay, window.getSize())
		}
		return window.getSize()
	}
	// The clients are behind a proxy, which hides their round trips.
	const baseDelay = 120 * time.Millisecond
	sizes := [4]int{runRound(baseDelay), runRound(baseDelay + maxHandshakeQueueing), runRound(baseDelay + 2*maxHandshakeQueueing), runRound(baseDelay)}
	if expected := [4]int{128, 256, 128, 160}; sizes != expected {
		t.Errorf("the sizes are %v, expected %v", sizes, expected)
	}
}

// A drain ends the sessions of sleeping clients as soon as isTransferring reports false.
func TestFailedAttemptsKeepTheSessionsWaitingForTheirRetries(t *testing.T) {
	const start = time.Hour
	planner := newTransferPlanner()
	planner.setPlan("test", transferPlan{}, start)
	expectTransferring := func(elapsed time.Duration, expected bool) {
		t.Helper()
		if isTransferring := planner.isTransferring(start + elapsed); isTransferring != expected {
			t.Errorf("isTransferring is %t after %s, expected %t", isTransferring, elapsed, expected)
		}
	}
	expectTransferring(time.Second, true)
	expectTransferring(4*time.Second, false)
	planner.applyCapacity(1, "", &ovgatev1.TransferCapacity{FreeSessionCount: 1000}, start)
	successor, _ := planner.selectSuccessor(sessionHost{name: "a"}, 100, start)
	expectTransferring(4*time.Second, true)
	planner.finishTransfer(successor, false, start+4*time.Second)
	expectTransferring(45*time.Second, true)
	expectTransferring(time.Minute, false)
}

func TestUrgentPlanIgnoresTheWindow(t *testing.T) {
	for isUrgent, expected := range map[bool]int{false: minTransferWindow, true: maxTransferWindow} {
		planner := newTransferPlanner()
		planner.setPlan("test", transferPlan{isUrgent: isUrgent}, 0)
		planner.applyCapacity(1, "", &ovgatev1.TransferCapacity{FreeSessionCount: 10000}, 0)
		for range 5000 {
			planner.selectSuccessor(sessionHost{name: "a"}, 5000, 0)
		}
		if planner.pendingCount != expected {
			t.Errorf("isUrgent %t: %d transfers are pending, expected %d", isUrgent, planner.pendingCount, expected)
		}
	}
}
