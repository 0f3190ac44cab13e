package liveness

import (
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

// A heartbeat interval consists of slots of one observerTick, counted on the wall clock. Each
// incarnation receives in the slot that its ID selects, so the heartbeats of all senders wake it
// together, and each sender's load is spread over the interval. A wrong wall clock only shifts a
// sender's slots: no heartbeat is later than its interval on the running clock.

// getSlotOffset returns the time since the last start of the slot of id, in [0, interval).
func getSlotOffset(id model.IncarnationID, wallTime, interval time.Duration) time.Duration {
	start := time.Duration(uint64(id)%uint64(interval/observerTick)) * observerTick
	return ((wallTime-start)%interval + interval) % interval
}

func isInSlot(id model.IncarnationID, wallTime, interval time.Duration) bool {
	return getSlotOffset(id, wallTime, interval) < observerTick
}

// GetTickDelay returns the time from wallTime until the incarnation self must call Tick, which is
// at the start of a slot.
func (monitor *Monitor) GetTickDelay(self model.IncarnationID, wallTime time.Duration) time.Duration {
	return monitor.TickInterval() - getSlotOffset(self, wallTime, monitor.TickInterval())
}

// isHeartbeatDue reports whether the receiver's slot has come or interval has passed, and then
// records a heartbeat.
func (receiver *peer) isHeartbeatDue(running, wallTime, interval time.Duration) bool {
	if isInSlot(receiver.ID, wallTime, interval) {
		interval = observerTick
	}
	return isDue(&receiver.lastSent, running, interval)
}
