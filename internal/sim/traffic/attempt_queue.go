package traffic

import (
	"container/list"
	"runtime"
	"sync"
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
// It limits neither the rate nor the number of attempts. One step is always in the runtime's queue, so no
// processor is idle while any waits. Attempts that a server has answered go first, and of the others the
// newest: on a saturated machine, equal progress would make all of them time out half done.
type attemptQueue struct {
	backlogged wait.Signal

	mutex sync.Mutex
	// isBusy is set while a step is in the runtime's queue.
	isBusy bool
	// Both hold a channel for each waiting step, which is closed when the step may run.
	steps, firstDials list.List
}

func newAttemptQueue() *attemptQueue { return &attemptQueue{backlogged: wait.NewSignal()} }

// waitForTurn returns when the step has a processor, or when cancelled is closed.
func (queue *attemptQueue) waitForTurn(isFirstDial bool, cancelled <-chan struct{}) {
	turn := make(chan struct{})
	queue.mutex.Lock()
	var element *list.Element
	if isFirstDial {
		element = queue.firstDials.PushFront(turn)
	} else {
		element = queue.steps.PushBack(turn)
	}
	if !queue.isBusy {
		queue.startNextLocked()
	}
	queue.mutex.Unlock()
	select {
	case <-turn:
		runtime.Gosched()
	case <-cancelled:
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	select {
	case <-turn:
		queue.startNextLocked()
	default:
		// Remove ignores an element of another list.
		queue.steps.Remove(element)
		queue.firstDials.Remove(element)
	}
}

func (queue *attemptQueue) startNextLocked() {
	waiting := &queue.steps
	if waiting.Len() == 0 {
		waiting = &queue.firstDials
	}
	queue.isBusy = waiting.Len() > 0
	if queue.isBusy {
		close(waiting.Remove(waiting.Front()).(chan struct{}))
	}
}

// provideProcessor adds a processor while the queue has a backlog, for the life of the process. A
// permanent one would wake a thread for each frame.
func (queue *attemptQueue) provideProcessor() {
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
	queue *attemptQueue
	// hasAnswer is set if the latest TLS handshake got an answer.
	hasAnswer atomic.Bool
	// waitTime is the sum over all steps, in nanoseconds.
	waitTime atomic.Int64
}

// waitForProcessor precedes each costly step: the start, each dial and each key exchange.
func (attempt *queuedAttempt) waitForProcessor(isFirstDial bool, cancelled <-chan struct{}) {
	start := monotime.Now()
	attempt.queue.waitForTurn(isFirstDial, cancelled)
	waitTime := monotime.Now() - start
	attempt.waitTime.Add(waitTime)
	if waitTime >= int64(minBacklogWait) {
		attempt.queue.backlogged.Notify()
	}
}
