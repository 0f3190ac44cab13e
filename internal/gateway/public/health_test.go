package public

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/model"
)

const testHealthInterval = 5 * time.Second

// healthFleet connects the healthMonitors of several gateways that have one service.
type healthFleet struct {
	t             *testing.T
	now           time.Duration
	monitors      []*healthMonitor
	pools         []*pool
	isUnavailable map[int]bool
	isFailing     bool
	losesReports  bool
	// checkCounts is indexed by gateway.
	checkCounts []int
	resultCount int
}

func newHealthRecord(tenant string, backendCount int) *ovgatev1.PublicationRecord {
	record := &ovgatev1.PublicationRecord{Tenant: tenant, BackendPort: 65535, Publication: &ovgatev1.Publication{HealthIntervalMs: uint32(testHealthInterval.Milliseconds())}}
	for index := range backendCount {
		id := model.VMID{1, byte(index), byte(index >> 8)}
		record.Backends = append(record.Backends, &ovgatev1.Target{Address: "10.0.0.1", Location: &ovgatev1.Location{VmId: id[:]}})
	}
	return record
}

func locateRunningVM(vm model.VMID) (model.Location, bool) {
	return model.Location{VM: vm, State: model.StateRunning}, true
}

func newHealthFleet(t *testing.T, gatewayCount, backendCount int) *healthFleet {
	fleet := &healthFleet{t: t, isUnavailable: map[int]bool{}}
	for index := range gatewayCount {
		monitor, p := newHealthMonitor(model.IncarnationID(index+1), func() time.Duration { return fleet.now }), newPool(newHealthRecord("acme", backendCount), nil)
		monitor.setPool(&publishedService{}, p)
		fleet.monitors, fleet.pools = append(fleet.monitors, monitor), append(fleet.pools, p)
	}
	fleet.advanceTime(2 * testHealthInterval)
	return fleet
}

// advanceTime counts the checks and results of duration.
func (fleet *healthFleet) advanceTime(duration time.Duration) {
	fleet.checkCounts, fleet.resultCount = make([]int, len(fleet.monitors)), 0
	for range duration / reviewInterval {
		fleet.now += reviewInterval
		for index, monitor := range fleet.monitors {
			checks, reports := monitor.reviewChecks(locateRunningVM, !fleet.isUnavailable[index])
			fleet.checkCounts[index] += len(checks)
			for _, check := range checks {
				if !fleet.isFailing {
					check.Plain.Observer.OnOpen(nil)
				}
				check.Plain.Observer.OnEnd()
			}
			for _, report := range reports {
				if fleet.resultCount += len(report.Results); proto.Size(report) > 720 {
					fleet.t.Fatalf("a report has %d bytes, expected at most 720", proto.Size(report))
				}
				for _, receiver := range fleet.monitors {
					if receiver != monitor && (!fleet.losesReports || len(report.Results) == 0) {
						receiver.applyReport(monitor.self, report)
					}
				}
			}
		}
	}
}

func (fleet *healthFleet) requireHealth(expectsUnhealthy bool) {
	fleet.t.Helper()
	for index, p := range fleet.pools {
		for _, member := range p.backends {
			if isUnhealthy := fleet.monitors[index].isUnhealthy(p.getBackendKey(member)); isUnhealthy != expectsUnhealthy {
				fleet.t.Fatalf("at %s gateway %d has isUnhealthy=%t for %s, expected %t", fleet.now, index, isUnhealthy, member.target.Location.VM, expectsUnhealthy)
			}
		}
	}
}

func TestCheckCountDoesNotGrowWithTheGateways(t *testing.T) {
	const backendCount = 2048
	for _, gatewayCount := range []int{1, 3, 32} {
		fleet := newHealthFleet(t, gatewayCount, backendCount)
		fleet.advanceTime(testHealthInterval)
		var total int
		for _, count := range fleet.checkCounts {
			total += count
		}
		if largest := slices.Max(fleet.checkCounts); total != backendCount || largest > backendCount/gatewayCount*3/2 || fleet.resultCount != 0 {
			t.Errorf("%d gateways made %d checks, one of them %d, and reported %d results; expected %d in even shares and no result", gatewayCount, total, largest, fleet.resultCount, backendCount)
		}
	}
}

func TestEveryGatewayLearnsHealth(t *testing.T) {
	fleet := newHealthFleet(t, 3, 2000)
	fleet.isFailing = true
	fleet.advanceTime(testHealthInterval)
	fleet.requireHealth(false)
	fleet.advanceTime(testHealthInterval + reviewInterval)
	fleet.requireHealth(true)

	// The backends stay unhealthy while another gateway becomes their checker.
	fleet.isUnavailable[0] = true
	for range 2 * getUnhealthyDuration(testHealthInterval) / time.Second {
		fleet.advanceTime(time.Second)
		fleet.requireHealth(true)
	}

	// The second successful check repairs the lost result of the first.
	fleet.isFailing, fleet.losesReports = false, true
	fleet.advanceTime(testHealthInterval + reviewInterval)
	fleet.losesReports = false
	fleet.advanceTime(testHealthInterval + reviewInterval)
	fleet.requireHealth(false)

	fleet.advanceTime(getUnhealthyDuration(testHealthInterval))
	if fleet.advanceTime(testHealthInterval); fleet.resultCount != 0 {
		t.Errorf("%d results are reported long after the recovery, expected none", fleet.resultCount)
	}
}

func TestResultExpiresWithoutAChecker(t *testing.T) {
	fleet := newHealthFleet(t, 2, 10)
	fleet.isFailing = true
	fleet.advanceTime(3 * testHealthInterval)
	fleet.requireHealth(true)
	fleet.isUnavailable = map[int]bool{0: true, 1: true}
	fleet.advanceTime(getUnhealthyDuration(testHealthInterval))
	fleet.requireHealth(false)
}

func TestBackendOrderAndHealth(t *testing.T) {
	record := &ovgatev1.PublicationRecord{Publication: &ovgatev1.Publication{HealthIntervalMs: 1000}}
	for index, name := range []string{"idle", "busy", "paused", "failing", "uncovered"} {
		id := model.VMID{byte(index + 1)}
		record.Backends = append(record.Backends, &ovgatev1.Target{Name: name, Address: "10.0.0.1", Location: &ovgatev1.Location{VmId: id[:]}})
	}
	locate := func(vm model.VMID) (model.Location, bool) {
		if vm[0] == 3 {
			return model.Location{VM: vm, State: model.StatePaused}, true
		}
		return model.Location{VM: vm, State: model.StateRunning}, vm[0] != 5
	}
	p, checkCounts, now := newPool(record, nil), map[string]int{}, time.Second
	p.backends[1].sessionCount.Store(7)
	monitor, service := newHealthMonitor(1, func() time.Duration { return now }), &publishedService{}
	// The check of the paused VM stays open, as it does in the event loop.
	runChecks := func(failingName string, expected ...string) {
		t.Helper()
		monitor.setPool(service, p)
		for range unhealthyFailureCount + 1 {
			now += time.Second
			checks, _ := monitor.reviewChecks(locate, true)
			for _, check := range checks {
				name, observer := check.Targets[0].Name, check.Plain.Observer
				if checkCounts[name]++; name == "paused" {
					continue
				}
				if name != failingName {
					observer.OnOpen(nil)
				}
				observer.OnEnd()
			}
		}
		p = newPool(record, p)
		var order []string
		for _, target := range p.selectTargets(locate, monitor, false) {
			order = append(order, target.Name)
		}
		if !slices.Equal(order, expected) || checkCounts["paused"] != 1 || checkCounts["uncovered"] != 0 {
			t.Fatalf("order is %v after checks %v, expected %v, one check of the paused VM and none of the uncovered one", order, checkCounts, expected)
		}
	}
	runChecks("failing", "idle", "busy", "paused", "failing")
	runChecks("idle", "failing", "busy", "paused", "idle")
}

func TestHealthChecksLeaveThePortsToSessions(t *testing.T) {
	const sparePortCount = 1<<16 - 1024 - loop.MaxVMSessionCount
	now := time.Second
	monitor := newHealthMonitor(1, func() time.Duration { return now })
	var open []loop.Request
	for _, tenant := range []string{"first", "second", "third"} {
		monitor.setPool(&publishedService{}, newPool(newHealthRecord(tenant, 2*sparePortCount), nil))
		for range 2 {
			now += testHealthInterval
			checks, _ := monitor.reviewChecks(locateRunningVM, true)
			open = append(open, checks...)
		}
		if !slices.ContainsFunc(open, func(check loop.Request) bool { return check.Tenant == tenant }) || len(open) > sparePortCount {
			t.Fatalf("%d checks are open, expected at most %d, with some of tenant %s", len(open), sparePortCount, tenant)
		}
	}
	for _, check := range open {
		check.Plain.Observer.OnEnd()
	}
	if checks, _ := monitor.reviewChecks(locateRunningVM, true); len(checks) == 0 {
		t.Error("the refused checks did not start after the others had ended")
	}
}
