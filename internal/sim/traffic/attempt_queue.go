package traffic

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// minBacklogWait is the wait of one step from which an attemptQueue has a backlog.
	minBacklogWait    = 20 * time.Millisecond
	processorHoldTime = time.Second
	// stepsPerFurtherProcessor keeps the processors busy while the one thread that polls waits for a core.
	stepsPerFurtherProcessor = 8
)

// attemptQueue is the run queue of a worker's connection attempts. It stands in for threads with a lower
// priority, which Go does not have: a worker is thousands of machines, and one user's key exchanges must
// not be ahead of another's frames.
//
// It has no timer, and limits neither the rate nor the number of attempts. Whenever a processor runs out
// of goroutines, the runtime polls the network, finds the queue's eventfd ready, and runs a step. So no
// processor is idle while a step waits. The step of the earliest scheduled attempt goes first, and an
// attempt's timeouts start with its first step, so the queue drops none before it has reached a server.
type attemptQueue struct {
	descriptor int
	backlogged wait.Signal

	mutex sync.Mutex
	steps []queuedStep // sorted by scheduledTime
}

type queuedStep struct {
	scheduledTime int64
	// turn is closed when the step may run.
	turn chan struct{}
}

// newAttemptQueue returns a queue that lives as long as the process.
func newAttemptQueue() (*attemptQueue, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the attempt queue's eventfd: %w", err)
	}
	raw, err := os.NewFile(uintptr(descriptor), "eventfd").SyscallConn()
	if err != nil {
		return nil, err
	}
	queue := &attemptQueue{descriptor: descriptor, backlogged: wait.NewSignal()}
	go func() {
		// The poller is edge-triggered, so each write causes a call, and the counter needs no read.
		err := raw.Read(func(uintptr) bool {
			queue.startSteps()
			return false
		})
		panic(fmt.Errorf("wait for the attempt queue's eventfd: %w", err))
	}()
	return queue, nil
}

func (queue *attemptQueue) signalPoller() {
	increment := uint64(1)
	// The call fails only after 2^64 writes. It is raw for the reason that package rawsocket gives.
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(queue.descriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

func (queue *attemptQueue) startSteps() {
	batchSize := 1 + (runtime.GOMAXPROCS(0)-1)*stepsPerFurtherProcessor
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for range min(batchSize, len(queue.steps)) {
		close(queue.steps[0].turn)
		queue.steps = queue.steps[1:]
	}
	if len(queue.steps) > 0 {
		queue.signalPoller()
	}
}

func (queue *attemptQueue) addStep(scheduledTime int64) (turn <-chan struct{}) {
	step := queuedStep{scheduledTime: scheduledTime, turn: make(chan struct{})}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(queue.steps, step, func(a, b queuedStep) int { return cmp.Compare(a.scheduledTime, b.scheduledTime) })
	queue.steps = slices.Insert(queue.steps, index, step)
	if len(queue.steps) == 1 {
		queue.signalPoller()
	}
	return step.turn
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
	queue         *attemptQueue
	scheduledTime int64
	// waitTime is the sum over all steps, in nanoseconds.
	waitTime atomic.Int64
}

// waitForProcessor precedes each costly step: the start, and both halves of each key exchange.
func (attempt *queuedAttempt) waitForProcessor() {
	start := monotime.Now()
	<-attempt.queue.addStep(attempt.scheduledTime)
	waitTime := monotime.Now() - start
	attempt.waitTime.Add(waitTime)
	if waitTime >= int64(minBacklogWait) {
		attempt.queue.backlogged.Notify()
	}
}
