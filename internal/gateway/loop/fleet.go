package loop

import "time"

// SetFleetLoopCount takes the number of event loops in all gateways, which share each host's queue.
func (loop *Loop) SetFleetLoopCount(count int) {
	loop.postTask(func() { loop.scheduler.SetFleetLoopCount(count) })
}

// TakeCongestedReceiptCount returns the number of receipts on congested paths since its last call.
func (loop *Loop) TakeCongestedReceiptCount() int { return loop.scheduler.TakeCongestedReceiptCount() }

// HoldFlows is path.Scheduler.HoldFlows. Any goroutine may call it.
func (loop *Loop) HoldFlows(end time.Duration) { loop.scheduler.HoldFlows(end) }
