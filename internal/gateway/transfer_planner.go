package gateway

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// capacityInterval separates the queries to the other gateways, whose answers count for capacityLifetime.
	capacityInterval = 250 * time.Millisecond
	capacityLifetime = time.Second
	// transferGracePeriod is the time after a new plan or a commit for which more transfers are expected.
	transferGracePeriod = 3 * time.Second
	// retryGracePeriod replaces it while attempts are pending or fail. It covers a session's first six.
	retryGracePeriod = time.Minute
)

// transferPlan says which sessions a gateway gives to others.
type transferPlan struct {
	// keptCount is the number of sessions that may stay.
	keptCount int
	// quotas is the number of further sessions for each successor. If it is nil, any gateway takes any number.
	quotas map[model.IncarnationID]int
	// selectsHost limits the plan to the sessions whose VM is on certain hosts, unless it is nil. It runs on the loops.
	selectsHost func(name string) bool
	// isUrgent lifts the transferWindow, which would take the holder's own loss for a saturated successor.
	isUrgent bool
}

// candidate is another gateway's last TransferCapacity.
type candidate struct {
	freeCount, capacity int
	silentHosts         []string
	zone                string
	reportedAt          time.Duration
}

// sessionHost is the host of a session's VM. It is zero if the guest's connection has closed.
type sessionHost struct{ name, zone string }

// successorChoice is a candidate that can take a session.
type successorChoice struct {
	gateway model.IncarnationID
	// weight is the number of sessions that it may still get, and headroom the free share of its capacity.
	weight   int
	headroom float64
	// isRemote is set if it is known to be outside the zone of the session's VM.
	isRemote bool
}

// transferPlanner selects successors, without I/O. It is safe for concurrent use.
type transferPlanner struct {
	// changed tells runTransfers of a new plan or a new candidate.
	changed wait.Signal
	// wasClientUnready is set from a transfer that its client has declined until another result, or a session without a successor.
	wasClientUnready atomic.Bool

	mutex sync.Mutex
	// plans holds one for each reason. A session moves if any of them selects it.
	plans      map[string]transferPlan
	candidates map[model.IncarnationID]*candidate
	// pendingCounts holds the uncommitted transfers to each successor, and pendingCount their sum.
	pendingCounts map[model.IncarnationID]int
	pendingCount  int
	window        transferWindow
	// leavingCount is the number of committed sessions that the gate still counts.
	leavingCount           int
	plannedAt, committedAt time.Duration
	// lacksSuccessor is set if the last session that a plan has selected could go nowhere, and wasCanceled if the last transfer has failed.
	lacksSuccessor, wasCanceled bool
}

func newTransferPlanner() *transferPlanner {
	return &transferPlanner{
		changed: wait.NewSignal(), plans: map[string]transferPlan{}, candidates: map[model.IncarnationID]*candidate{}, pendingCounts: map[model.IncarnationID]int{},
	}
}

// setPlan replaces the plan for reason.
func (planner *transferPlanner) setPlan(reason string, plan transferPlan, now time.Duration) {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	if len(planner.plans) == 0 {
		planner.window = transferWindow{}
	}
	plan.quotas = maps.Clone(plan.quotas)
	planner.plans[reason], planner.plannedAt, planner.lacksSuccessor, planner.wasCanceled = plan, now, false, false
	planner.changed.Notify()
}

// clearPlan lets the transfers that have begun finish.
func (planner *transferPlanner) clearPlan(reason string) {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	delete(planner.plans, reason)
}

func (planner *transferPlanner) hasPlan() bool {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	return len(planner.plans) > 0
}

// getCommitTime returns the time of the last committed transfer, or 0.
func (planner *transferPlanner) getCommitTime() time.Duration {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	return planner.committedAt
}

// isSettled reports whether every transfer has ended, and no further one is expected.
func (planner *transferPlanner) isSettled(now time.Duration) bool {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	return planner.pendingCount == 0 && len(planner.plans) == 0 && now-planner.committedAt >= transferGracePeriod
}

// isTransferring reports whether a session that has not moved yet may expect to.
func (planner *transferPlanner) isTransferring(now time.Duration) bool {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	gracePeriod := transferGracePeriod
	if planner.pendingCount > 0 || planner.wasCanceled {
		gracePeriod = retryGracePeriod
	}
	return len(planner.plans) > 0 && now-max(planner.plannedAt, planner.committedAt) < gracePeriod
}

func (planner *transferPlanner) applyCapacity(gateway model.IncarnationID, zone string, capacity *ovgatev1.TransferCapacity, now time.Duration) {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	maps.DeleteFunc(planner.candidates, func(_ model.IncarnationID, known *candidate) bool { return now-known.reportedAt > capacityLifetime })
	if planner.candidates[gateway] == nil {
		planner.changed.Notify()
	}
	planner.candidates[gateway] = &candidate{
		freeCount: int(capacity.GetFreeSessionCount()), capacity: int(max(capacity.GetSessionCapacity(), capacity.GetFreeSessionCount())),
		silentHosts: slices.Sorted(slices.Values(capacity.GetSilentHosts())), zone: zone, reportedAt: now,
	}
}

// removeCandidates forgets the capacity of each gateway for which hasEnded reports true.
func (planner *transferPlanner) removeCandidates(hasEnded func(model.IncarnationID) bool) {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	maps.DeleteFunc(planner.candidates, func(gateway model.IncarnationID, _ *candidate) bool { return hasEnded(gateway) })
}

// selectSuccessor is a loop.SelectSuccessor for a gateway whose gate counts sessionCount.
func (planner *transferPlanner) selectSuccessor(host sessionHost, sessionCount int, now time.Duration) (successor model.IncarnationID, isLast bool) {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	isLast = true
	for _, plan := range planner.plans {
		if planner.pendingCount >= maxTransferWindow || !plan.isUrgent && planner.pendingCount >= planner.window.getSize() {
			continue
		}
		if sessionCount-planner.leavingCount-planner.pendingCount <= plan.keptCount {
			continue
		}
		if plan.selectsHost != nil && !plan.selectsHost(host.name) {
			isLast = false
			continue
		}
		successor, hasAny := planner.drawCandidate(plan.quotas, host, now)
		if planner.lacksSuccessor = successor == 0; successor != 0 {
			planner.pendingCounts[successor]++
			planner.pendingCount++
			return successor, false
		}
		planner.wasClientUnready.Store(false)
		isLast = isLast && !hasAny
	}
	return 0, isLast
}

// drawCandidate weights the gateways that hear host by their free capacity. hasAny includes those that do not hear it.
func (planner *transferPlanner) drawCandidate(quotas map[model.IncarnationID]int, host sessionHost, now time.Duration) (drawn model.IncarnationID, hasAny bool) {
	var choices []successorChoice
	for gateway, known := range planner.candidates {
		freeCount, pendingCount := known.freeCount, planner.pendingCounts[gateway]
		if quotas != nil {
			freeCount = min(freeCount, quotas[gateway])
		}
		if freeCount -= pendingCount; freeCount <= 0 || now-known.reportedAt > capacityLifetime {
			continue
		}
		hasAny = true
		if _, isSilent := slices.BinarySearch(known.silentHosts, host.name); !isSilent {
			isRemote := host.zone != "" && known.zone != "" && known.zone != host.zone
			choices = append(choices, successorChoice{gateway, freeCount, float64(known.freeCount-pendingCount) / float64(known.capacity), isRemote})
		}
	}
	totalCount := 0
	for _, choice := range preferOwnZone(choices) {
		if totalCount += choice.weight; rand.IntN(totalCount) < choice.weight {
			drawn = choice.gateway
		}
	}
	return drawn, hasAny
}

// preferOwnZone applies the rule of a broker's offers, since nothing moves a session back into its VM's zone.
func preferOwnZone(choices []successorChoice) []successorChoice {
	remoteSum, remoteCount := 0.0, 0
	for _, choice := range choices {
		if choice.isRemote {
			remoteSum, remoteCount = remoteSum+choice.headroom, remoteCount+1
		}
	}
	minHeadroom := model.MinHeadroomRatio * remoteSum / float64(max(remoteCount, 1))
	isPreferred := func(choice successorChoice) bool { return !choice.isRemote && choice.headroom >= minHeadroom }
	if !slices.ContainsFunc(choices, isPreferred) {
		return choices
	}
	return slices.DeleteFunc(choices, func(choice successorChoice) bool { return !isPreferred(choice) })
}

// hasAnsweredSince reports whether the last capacity of gateway has arrived at start or later.
func (planner *transferPlanner) hasAnsweredSince(gateway model.IncarnationID, start time.Duration) bool {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	known := planner.candidates[gateway]
	return known != nil && known.reportedAt >= start
}

// isHostSilentAt reports whether the last capacity of gateway says that the named host does not answer it.
func (planner *transferPlanner) isHostSilentAt(gateway model.IncarnationID, host string) bool {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	known := planner.candidates[gateway]
	return known != nil && slices.Contains(known.silentHosts, host)
}

// hasCandidate reports whether gateway has answered a query for its capacity.
func (planner *transferPlanner) hasCandidate(gateway model.IncarnationID) bool {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	return planner.candidates[gateway] != nil
}

// reserveSuccessor is selectSuccessor for a session that can go only to successor. It reports false if the window is full.
func (planner *transferPlanner) reserveSuccessor(successor model.IncarnationID) bool {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	if planner.pendingCount >= planner.window.getSize() {
		return false
	}
	planner.pendingCounts[successor]++
	planner.pendingCount++
	return true
}

// addTransfer is reserveSuccessor for a client that has completed its handshake, and so needs no part of the window.
func (planner *transferPlanner) addTransfer(successor model.IncarnationID) {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	planner.pendingCounts[successor]++
	planner.pendingCount++
}

func (planner *transferPlanner) addHandshake(delay time.Duration) {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	planner.window.addHandshake(delay, planner.pendingCount)
}

// finishTransfer follows each successor from selectSuccessor.
func (planner *transferPlanner) finishTransfer(successor model.IncarnationID, isCommitted bool, now time.Duration) {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	planner.pendingCount--
	if planner.pendingCounts[successor]--; planner.pendingCounts[successor] == 0 {
		delete(planner.pendingCounts, successor)
	}
	planner.wasClientUnready.Store(false)
	if planner.wasCanceled = !isCommitted; !isCommitted {
		return
	}
	planner.leavingCount++
	planner.committedAt = now
	if known := planner.candidates[successor]; known != nil {
		known.freeCount--
	}
	for _, plan := range planner.plans {
		if plan.quotas[successor] > 0 {
			plan.quotas[successor]--
		}
	}
}

// releaseSession follows the gate's release of a committed session.
func (planner *transferPlanner) releaseSession() {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	planner.leavingCount--
}

// getProgress returns the sum of the quotas, with the committed sessions that the gate still counts, and whether a successor is missing.
func (planner *transferPlanner) getProgress(now time.Duration) (remainingQuota int, lacksSuccessor bool) {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	for _, plan := range planner.plans {
		for _, quota := range plan.quotas {
			remainingQuota += quota
		}
	}
	hasAnswers := now-planner.plannedAt > capacityInterval
	isRefused := planner.wasCanceled && now-max(planner.plannedAt, planner.committedAt) >= transferGracePeriod
	return remainingQuota + planner.leavingCount, len(planner.plans) > 0 && (planner.lacksSuccessor && hasAnswers || isRefused)
}
