package client

import (
	"context"
	"runtime"
	"sync/atomic"
)

// maxUngatedDialCount concurrent attempts are too few to delay the open sessions.
const maxUngatedDialCount = 8

// dialGate gives a Client's open sessions priority over its dials. Go has no priorities, so hundreds
// of concurrent dials would fill the run queue, and each message of a session would wait behind all
// of them. They would also take their own delay for the servers', and hedge (journal/client-run-queue.md).
type dialGate struct {
	attemptCount atomic.Int32
	// turn is full while a dial is in the run queue.
	turn chan struct{}
}

func newDialGate() *dialGate { return &dialGate{turn: make(chan struct{}, 1)} }

// waitForTurn precedes a dial's expensive steps. One dial at a time goes to the end of the run queue,
// so dials start as fast as the process has time for them. The wait postpones the deadlines of state.
func (gate *dialGate) waitForTurn(ctx context.Context, state *dialState) {
	if gate.attemptCount.Load() <= maxUngatedDialCount {
		return
	}
	start := readClock()
	select {
	case gate.turn <- struct{}{}:
		runtime.Gosched()
		<-gate.turn
	case <-ctx.Done():
	}
	waitTime := readClock() - start
	state.deadline += waitTime
	state.attemptDeadline += waitTime
}
