package loop

import (
	"sync"

	"github.com/ovgate/ovgate/internal/model"
)

// overlayCosts attributes a loop's work to the overlays that cause it, in the cost units of package
// path. It counts only while the gateway needs to know the cause of a delay.
type overlayCosts struct {
	// counting belongs to the loop's goroutine. It is nil while nothing is counted.
	counting map[model.VNI]int

	mutex sync.Mutex
	// finished holds the counts that TakeOverlayCosts has not returned yet.
	finished []map[model.VNI]int
	// isRequested is the latest argument of TakeOverlayCosts.
	isRequested bool
}

func (costs *overlayCosts) addCost(vni model.VNI, cost int) {
	if costs.counting != nil {
		costs.counting[vni] += cost
	}
}

// TakeOverlayCosts returns the costs of the intervals that have ended since the previous call. It
// ends the current interval, and starts another if isCounting. It does not wait for the loop.
func (loop *Loop) TakeOverlayCosts(isCounting bool) []map[model.VNI]int {
	costs := &loop.overlayCosts
	costs.mutex.Lock()
	defer costs.mutex.Unlock()
	if isCounting || costs.isRequested {
		loop.postTask(func() { costs.endInterval(isCounting) })
	}
	finished := costs.finished
	costs.finished, costs.isRequested = nil, isCounting
	return finished
}

func (costs *overlayCosts) endInterval(isCounting bool) {
	costs.mutex.Lock()
	defer costs.mutex.Unlock()
	costs.finished = append(costs.finished, costs.counting)
	costs.counting = nil
	if isCounting {
		costs.counting = map[model.VNI]int{}
	}
}
