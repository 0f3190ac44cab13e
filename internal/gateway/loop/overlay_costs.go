package loop

import (
	"sync"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

// A loop keeps the costs of its last costIntervalCount intervals. Each lasts costInterval, or one longer iteration.
const (
	costInterval      = 100 * time.Millisecond
	costIntervalCount = 5
	// CostPeriod is the time that AddOverlayCosts covers.
	CostPeriod = costIntervalCount * costInterval
)

type overlayCost struct {
	vni  model.VNI
	cost int
}

// overlayCosts attributes a loop's work to the overlays that cause it, in the cost units of package
// path. It always counts, because a loop that is far behind would answer a request too late.
type overlayCosts struct {
	// routes holds those with a cost in the current interval, and current the costs without a route.
	// They and intervalEnd belong to the loop's goroutine.
	routes      []*route
	current     []overlayCost
	intervalEnd time.Duration

	mutex       sync.Mutex
	finished    [costIntervalCount][]overlayCost
	oldestIndex int
}

func (costs *overlayCosts) addRouteCost(r *route, cost int) {
	if r.cost == 0 {
		costs.routes = append(costs.routes, r)
	}
	r.cost += cost
}

func (costs *overlayCosts) addCost(vni model.VNI, cost int) {
	if last := len(costs.current) - 1; last >= 0 && costs.current[last].vni == vni {
		costs.current[last].cost += cost
		return
	}
	costs.current = append(costs.current, overlayCost{vni, cost})
}

func (costs *overlayCosts) endIntervalIfDue(now time.Duration) {
	if now < costs.intervalEnd {
		return
	}
	for _, r := range costs.routes {
		costs.addCost(r.vni, r.cost)
		r.cost = 0
	}
	clear(costs.routes)
	costs.routes, costs.intervalEnd = costs.routes[:0], now+costInterval
	costs.mutex.Lock()
	defer costs.mutex.Unlock()
	oldest := &costs.finished[costs.oldestIndex]
	*oldest, costs.current = costs.current, (*oldest)[:0]
	costs.oldestIndex = (costs.oldestIndex + 1) % costIntervalCount
}

// AddOverlayCosts adds the loop's recent work for each overlay to totals. It does not wait for the loop.
func (loop *Loop) AddOverlayCosts(totals map[model.VNI]int) {
	costs := &loop.overlayCosts
	costs.mutex.Lock()
	defer costs.mutex.Unlock()
	for _, interval := range costs.finished {
		for _, entry := range interval {
			totals[entry.vni] += entry.cost
		}
	}
}
