package datapath

import (
	"maps"
	"sync"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

// congestionPeriod is the time for which a gateway's link counts as congested after a probe has stated that.
const congestionPeriod = 3 * time.Second

// congestedGateways holds the gateways to which the agent sends no packets of its own, such as unrequested
// copies of a guest's segments. On a saturated link those displace the guests' packets, whose timers back off.
type congestedGateways struct {
	mutex sync.Mutex
	// endTimes are uptimes.
	endTimes map[model.IncarnationID]time.Duration
}

func (gateways *congestedGateways) markCongested(id model.IncarnationID, now time.Duration) {
	gateways.mutex.Lock()
	defer gateways.mutex.Unlock()
	if gateways.endTimes == nil {
		gateways.endTimes = map[model.IncarnationID]time.Duration{}
	}
	if _, isKnown := gateways.endTimes[id]; !isKnown {
		maps.DeleteFunc(gateways.endTimes, func(_ model.IncarnationID, endTime time.Duration) bool { return endTime <= now })
	}
	gateways.endTimes[id] = now + congestionPeriod
}

func (gateways *congestedGateways) isCongested(id model.IncarnationID, now time.Duration) bool {
	gateways.mutex.Lock()
	defer gateways.mutex.Unlock()
	return now < gateways.endTimes[id]
}
