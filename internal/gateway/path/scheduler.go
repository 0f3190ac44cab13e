// Package path decides, without I/O, when the TCP connections of one event loop send.
//
// Connections that each act alone overrun a host at a resume, and their retransmissions keep it
// overrun. So the unit of control is the Path from the loop to one host (RFC 3124):
//
//	Flow.Submit        a connection has output; it sends at once if nothing waits and both windows have space
//	VM                 otherwise it waits here, behind the window that the guest's answers free
//	Path               whose window the agent's receipts free, and which serves tenants, then VMs, in turn
//	Scheduler.Serve    gives the turns for which the windows have space
//
// Both windows count cost: an estimate of the work that packets cause, in units of one payload byte.
// A window update costs as much as the data that it lets the guest send, so the same windows and
// turns also control the direction from the guests. journal/path-window.md has the measurements.
package path

import (
	"sync/atomic"
	"time"

	"github.com/ovgate/ovgate/internal/util/timerwheel"
)

const (
	// PacketCost is added to the size of each packet.
	PacketCost = 256
	// TransmissionCost is added for each run of one connection's packets, which is one write to the guest's device.
	TransmissionCost = 4 << 10
	// quantum is the cost of one turn, unless a window is smaller.
	quantum = 128 << 10
)

// convertToCost returns the cost of size bytes in segments of segmentSize bytes.
func convertToCost(size, segmentSize int) int { return size + size*PacketCost/max(segmentSize, 1) }

// convertToSize is the inverse of convertToCost. Its result is positive if cost is.
func convertToSize(cost, segmentSize int) int {
	segmentSize = max(segmentSize, 1)
	return (cost*segmentSize + segmentSize + PacketCost - 1) / (segmentSize + PacketCost)
}

// Scheduler holds the paths of one event loop. Nothing in this package is safe for concurrent use,
// unless it says so.
type Scheduler struct {
	getTime func() time.Duration
	timers  *timerwheel.Wheel
	// ready holds the paths that may have both waiting flows and window space.
	ready fifo[*Path]
	// restartWindow is this loop's share of fleetWindow, and initialWindow the same, but at least minInitialWindow.
	restartWindow, initialWindow int
	silentPathCount              int
	linkLoss                     linkLoss
	congestedReceiptCount        atomic.Int64
	linkQueue                    linkQueue
	// holdEnd is the argument of HoldFlows.
	holdEnd atomic.Int64
}

// NewScheduler returns a Scheduler without paths. getTime returns a positive monotonic time.
func NewScheduler(getTime func() time.Duration) *Scheduler {
	scheduler := &Scheduler{getTime: getTime, timers: timerwheel.New(time.Millisecond)}
	scheduler.SetFleetLoopCount(1)
	return scheduler
}

// SetFleetLoopCount takes the number of event loops in all gateways.
func (scheduler *Scheduler) SetFleetLoopCount(count int) {
	scheduler.restartWindow = min(max(fleetWindow/max(count, 1), TransmissionCost), maxInitialWindow)
	scheduler.initialWindow = max(scheduler.restartWindow, minInitialWindow)
}

// getMinWindow returns the lower bound for the windows of paths and of VMs.
func (scheduler *Scheduler) getMinWindow() int { return scheduler.initialWindow / 4 }

// RunTimers repeats the probes that are due.
func (scheduler *Scheduler) RunTimers() { scheduler.timers.Advance(scheduler.getTime()) }

// Serve lets waiting flows send, as far as the windows allow. It returns the time at which
// RunTimers and Serve are due again, or zero for never.
func (scheduler *Scheduler) Serve() time.Duration {
	for !scheduler.ready.isEmpty() {
		scheduler.ready.pop().serveTenants()
	}
	return scheduler.timers.GetDeadline()
}
