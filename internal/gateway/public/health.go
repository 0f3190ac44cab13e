package public

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/model"
)

// One gateway, the backend's checker, checks a backend and tells the others while it is unhealthy.
// The checker is the gateway with the highest hash among those that send HealthReports, so the
// gateways need no agreement: where their views differ, a backend has two checkers or none for a
// few seconds. Health only orders the backends, so neither case refuses a session (journal/health-checks.md).

const (
	// unhealthyFailureCount consecutive failed checks move a backend behind all others.
	unhealthyFailureCount = 2
	// healthReportInterval is the longest time between the HealthReports of a checker.
	healthReportInterval = time.Second
	// checkerTimeout outlasts two lost HealthReports.
	checkerTimeout = 3*healthReportInterval + 2*reviewInterval
	// maxReportResultCount keeps a HealthReport within the size of a control message.
	maxReportResultCount = 24
)

// backendKey identifies what a check connects to. It does not depend on the service or on its public port.
type backendKey struct {
	vm   model.VMID
	port uint16
}

// getUnhealthyDuration returns the time for which a failed check counts. It outlasts two lost
// results, or the replacement of the checker and its first check.
func getUnhealthyDuration(interval time.Duration) time.Duration {
	return 3*(interval+session.BackendTimeout) + checkerTimeout
}

// checkSchedule is the state of a backend that this gateway checks.
type checkSchedule struct {
	nextCheck    time.Duration
	isChecking   bool
	failureCount int
	// reportedUntil is the time until which another gateway may count the backend as unhealthy.
	reportedUntil time.Duration
}

// healthMonitor schedules this gateway's share of the checks and holds the results of all checkers.
// It has no I/O, and is safe for concurrent use.
type healthMonitor struct {
	self    model.IncarnationID
	getTime func() time.Duration
	limiter checkLimiter

	// scheduleMutex is never taken by an event loop, because a new assignment visits every backend.
	scheduleMutex sync.Mutex
	// pools has the services with health checks, and assigned their backends whose checker is self.
	pools    map[*publishedService]*pool
	assigned map[*publishedService][]*backend
	// checkers is sorted, and includes self.
	checkers   []model.IncarnationID
	nextReport time.Duration

	// mutex also guards each backend's checkSchedule.
	mutex sync.Mutex
	// reportTimes has the arrival time of each other checker's last HealthReport.
	reportTimes    map[model.IncarnationID]time.Duration
	unhealthyUntil map[backendKey]time.Duration
	unsentResults  []*ovgatev1.HealthResult
}

func newHealthMonitor(self model.IncarnationID, getTime func() time.Duration) *healthMonitor {
	return &healthMonitor{
		self: self, getTime: getTime, checkers: []model.IncarnationID{self},
		pools: map[*publishedService]*pool{}, assigned: map[*publishedService][]*backend{},
		reportTimes: map[model.IncarnationID]time.Duration{}, unhealthyUntil: map[backendKey]time.Duration{},
	}
}

// setPool replaces the backends of service. p is nil for a deleted service.
func (monitor *healthMonitor) setPool(service *publishedService, p *pool) {
	monitor.scheduleMutex.Lock()
	defer monitor.scheduleMutex.Unlock()
	if p == nil || p.getHealthInterval() == 0 {
		delete(monitor.pools, service)
		delete(monitor.assigned, service)
		return
	}
	monitor.pools[service] = p
	monitor.assignBackends(service, p)
}

func (monitor *healthMonitor) assignBackends(service *publishedService, p *pool) {
	delete(monitor.assigned, service)
	for _, member := range p.backends {
		if monitor.isChecker(p.getBackendKey(member)) {
			monitor.assigned[service] = append(monitor.assigned[service], member)
		}
	}
}

// isChecker uses rendezvous hashing, so a gateway that starts or ends moves only its own share.
func (monitor *healthMonitor) isChecker(key backendKey) bool {
	keyHash := mixBits(binary.BigEndian.Uint64(key.vm[:8]) ^ mixBits(binary.BigEndian.Uint64(key.vm[8:])^uint64(key.port)))
	ownScore := mixBits(keyHash ^ uint64(monitor.self))
	return !slices.ContainsFunc(monitor.checkers, func(checker model.IncarnationID) bool { return mixBits(keyHash^uint64(checker)) > ownScore })
}

// mixBits is the finalizer of SplitMix64. It is a bijection, so two gateways never have equal scores.
// All versions in one fleet must compute the same scores.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// isUnhealthy reports whether the last checks of a backend have failed.
func (monitor *healthMonitor) isUnhealthy(key backendKey) bool {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	until, isListed := monitor.unhealthyUntil[key]
	return isListed && monitor.getTime() < until
}

// applyReport takes a HealthReport of another gateway.
func (monitor *healthMonitor) applyReport(sender model.IncarnationID, report *ovgatev1.HealthReport) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	now := monitor.getTime()
	monitor.reportTimes[sender] = now
	for _, result := range report.GetResults() {
		if vm, err := model.DecodeVMID(result.VmId); err == nil {
			monitor.applyResult(backendKey{vm, uint16(result.Port)}, time.Duration(result.UnhealthySeconds)*time.Second, now)
		}
	}
}

func (monitor *healthMonitor) applyResult(key backendKey, unhealthyDuration, now time.Duration) {
	if unhealthyDuration == 0 {
		delete(monitor.unhealthyUntil, key)
	} else {
		monitor.unhealthyUntil[key] = now + unhealthyDuration
	}
}

// reviewChecks returns the checks to start and the reports for every other public gateway. Unless
// isAvailable, it returns neither, so the others take over this gateway's share after checkerTimeout.
func (monitor *healthMonitor) reviewChecks(locate locateFunc, isAvailable bool) (checks []loop.Request, reports []*ovgatev1.HealthReport) {
	monitor.scheduleMutex.Lock()
	defer monitor.scheduleMutex.Unlock()
	now := monitor.getTime()
	checkers, results := monitor.takeState(now)
	if !isAvailable || len(monitor.pools) == 0 {
		return nil, nil
	}
	if !slices.Equal(checkers, monitor.checkers) {
		monitor.checkers = checkers
		for service, p := range monitor.pools {
			monitor.assignBackends(service, p)
		}
	}
	for service, members := range monitor.assigned {
		p := monitor.pools[service]
		for _, member := range members {
			if check := monitor.startCheck(p, member, now); check == nil {
				continue
			} else if target, isCovered := member.locateTarget(locate); isCovered {
				checks = append(checks, p.newRequest([]loop.Target{target}, check))
			} else {
				check.release()
			}
		}
	}
	for chunk := range slices.Chunk(results, maxReportResultCount) {
		reports = append(reports, &ovgatev1.HealthReport{Results: chunk})
	}
	if len(reports) == 0 && now >= monitor.nextReport {
		reports = append(reports, &ovgatev1.HealthReport{})
	}
	if len(reports) > 0 {
		monitor.nextReport = now + healthReportInterval - reviewInterval/2
	}
	return checks, reports
}

// takeState removes what has expired, and returns the sorted checkers and the unsent results.
func (monitor *healthMonitor) takeState(now time.Duration) (checkers []model.IncarnationID, results []*ovgatev1.HealthResult) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	maps.DeleteFunc(monitor.unhealthyUntil, func(_ backendKey, until time.Duration) bool { return now >= until })
	maps.DeleteFunc(monitor.reportTimes, func(_ model.IncarnationID, reportTime time.Duration) bool { return now-reportTime > checkerTimeout })
	checkers = slices.AppendSeq([]model.IncarnationID{monitor.self}, maps.Keys(monitor.reportTimes))
	slices.Sort(checkers)
	results, monitor.unsentResults = monitor.unsentResults, nil
	return checkers, results
}

// startCheck returns nil unless a check of member is due. A backend has one at a time, and one that
// the limiter refuses stays due.
func (monitor *healthMonitor) startCheck(p *pool, member *backend, now time.Duration) *healthCheck {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	schedule, interval := &member.schedule, p.getHealthInterval()
	if schedule.nextCheck == 0 || schedule.nextCheck > now+interval {
		schedule.nextCheck = now + rand.N(interval)
	}
	if now < schedule.nextCheck || schedule.isChecking || !monitor.limiter.acquireCheck(p.record.Tenant) {
		return nil
	}
	schedule.nextCheck, schedule.isChecking = now+interval, true
	return &healthCheck{monitor: monitor, pool: p, backend: member}
}

// healthCheck observes one check of a backend.
type healthCheck struct {
	monitor   *healthMonitor
	pool      *pool
	backend   *backend
	hasOpened bool
}

func (*healthCheck) SelectTargets() []loop.Target { return nil }

func (check *healthCheck) OnOpen(*loop.Target) { check.hasOpened = true }

func (check *healthCheck) OnEnd() {
	check.recordResult()
	check.release()
}

// recordResult queues each result while any gateway may count the backend as unhealthy, so the next check repairs a lost report.
func (check *healthCheck) recordResult() {
	monitor, schedule, key := check.monitor, &check.backend.schedule, check.pool.getBackendKey(check.backend)
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	now := monitor.getTime()
	// The entry may be that of a previous checker.
	schedule.reportedUntil = max(schedule.reportedUntil, monitor.unhealthyUntil[key])
	var unhealthyDuration time.Duration
	if check.hasOpened {
		if schedule.failureCount = 0; now >= schedule.reportedUntil {
			return
		}
	} else {
		if schedule.failureCount++; schedule.failureCount < unhealthyFailureCount && now >= monitor.unhealthyUntil[key] {
			return
		}
		unhealthyDuration = getUnhealthyDuration(check.pool.getHealthInterval())
	}
	monitor.applyResult(key, unhealthyDuration, now)
	monitor.unsentResults = append(monitor.unsentResults, &ovgatev1.HealthResult{VmId: key.vm[:], Port: uint32(key.port), UnhealthySeconds: uint32(unhealthyDuration / time.Second)})
}

func (check *healthCheck) release() {
	check.monitor.limiter.releaseCheck(check.pool.record.Tenant)
	check.monitor.mutex.Lock()
	defer check.monitor.mutex.Unlock()
	check.backend.schedule.isChecking = false
}
