package loop

// SetFleetLoopCount takes the number of event loops in all gateways, which share each host's queue.
func (loop *Loop) SetFleetLoopCount(count int) {
	loop.postTask(func() { loop.scheduler.SetFleetLoopCount(count) })
}
