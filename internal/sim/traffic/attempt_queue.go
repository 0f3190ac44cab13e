package traffic

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/wait"
)

const (
	// minBacklogWait is the wait of one step from which an attemptQueue has a backlog.
	minBacklogWait    = 20 * time.Millisecond
	processorHoldTime = time.Second
)

// attemptQueue is the run queue of a worker's connection attempts. It stands in for threads of their
// own, which Go cannot reserve: a worker is thousands of machines, and one user's handshakes must not
// be ahead of another's frames.
//
// It limits neither the rate nor the number of attempts. Their steps run in the order in which they
// became runnable, and one is always in the runtime's queue, so no processor is idle while any waits.
type attemptQueue struct {
	// head is full while a step is in the runtime's queue.
	head       chan struct{}
	backlogged wait.Signal
}

func newAttemptQueue() attemptQueue {
	return attemptQueue{head: make(chan struct{}, 1), backlogged: wait.NewSignal()}
}

// provideProcessor adds a processor while the queue has a backlog, for the life of the process. A
// permanent one would wake a thread for each frame.
func (queue attemptQueue) provideProcessor() {
	baseCount := runtime.GOMAXPROCS(0)
	for range queue.backlogged {
		runtime.GOMAXPROCS(baseCount + 1)
		time.Sleep(processorHoldTime)
		if len(queue.backlogged) == 0 {
			runtime.GOMAXPROCS(baseCount)
		}
	}
}

// queuedAttempt is one attempt's use of an attemptQueue.
type queuedAttempt struct {
	queue attemptQueue
	// waitTime is the sum over all steps, in nanoseconds.
	waitTime atomic.Int64
}

// waitForProcessor precedes each costly step: the start, and both halves of each TLS handshake.
func (attempt *queuedAttempt) waitForProcessor() {
	start := monotime.Now()
	attempt.queue.head <- struct{}{}
	runtime.Gosched()
	<-attempt.queue.head
	waitTime := monotime.Now() - start
	attempt.waitTime.Add(waitTime)
	if waitTime >= int64(minBacklogWait) {
		attempt.queue.backlogged.Notify()
	}
}
