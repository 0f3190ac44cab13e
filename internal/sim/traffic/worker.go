package traffic

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/alarm"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/record"
)

const (
	// firstVerificationSlot is above the numbers of the initial slots and of all bursts.
	firstVerificationSlot = 1 << 30
	// maxRampMargin is the end of the ramp-up that is left for the last sessions to open.
	maxRampMargin = 250 * time.Millisecond
)

// dialFunction makes one connection attempt, or those that destination.retries allows, and describes the current one in attempt.
type dialFunction func(ctx context.Context, destination target, attempt *record.Attempt) (clientConnection, error)

// worker runs every workerCount-th slot of a workload.
type worker struct {
	*environment
	config    workerConfig
	directory *directory
	dial      dialFunction
	timeline  Timeline // Immutable after beginRun.

	dialContext context.Context
	cancelDials context.CancelFunc
	// dialMutex is held for reading during each dial, so that finishRun can wait for their records.
	dialMutex sync.RWMutex

	// pendingCount counts the lifetimes that are scheduled or in progress, and the verification
	// until it has started. The worker has finished when it is 0.
	pendingCount       atomic.Int64
	failedAttemptCount atomic.Int64
	resetCount         atomic.Int64

	mutex             sync.Mutex
	sessions          map[model.VMID]map[*clientSession]struct{}
	changedVMs        map[model.VMID]int // Session counts that getStatus has not returned yet.
	openCount         int
	hasExpired        bool
	interruptionCount uint64
}

func newWorker(config workerConfig, environment *environment, dial dialFunction) *worker {
	worker := &worker{
		environment: environment, config: config, directory: newDirectory(config.VMs, config.Tokens), dial: dial,
		sessions: map[model.VMID]map[*clientSession]struct{}{}, changedVMs: map[model.VMID]int{},
	}
	worker.dialContext, worker.cancelDials = context.WithCancel(context.Background())
	worker.pendingCount.Store(1)
	return worker
}

func (worker *worker) applyCommand(next command) {
	switch {
	case next.Begin != nil:
		worker.beginRun(*next.Begin)
	case next.Burst != nil:
		worker.startBurst(next.Burst.Burst, next.Burst.FirstSlot)
	case next.Pause != nil:
		alarm.New(func() { worker.probeBlackout(*next.Pause) }).Set(next.Pause.Time)
	case next.Resume != nil:
		worker.probeDeferred(*next.Resume)
	case next.Removal != nil:
		worker.directory.removeVM(next.Removal.Index, next.Removal.WillBeReplaced)
	case next.Replacement != nil:
		worker.directory.replaceVM(next.Replacement.Index, next.Replacement.VM, next.Replacement.Token)
	case next.Interruption != nil:
		worker.interruptSessions(*next.Interruption)
	}
}

// interruptSessions selects sessions by the seed, their ID and the number of earlier interruptions.
func (worker *worker) interruptSessions(notice interruptionNotice) {
	worker.mutex.Lock()
	defer worker.mutex.Unlock()
	worker.interruptionCount++
	for _, sessions := range worker.sessions {
		for session := range sessions {
			id := session.endpoint.Opening.Session
			state := generator(deriveKey(worker.Seed+worker.interruptionCount, id, record.Guest, usageLifetimes))
			if connection, ok := session.connection.(interruptibleConnection); ok && state.getRandom().Float64() < notice.Fraction {
				worker.records.WriteEvent(record.Event{Type: record.EventInterrupted, Session: id, Side: record.Client, Time: monotime.Now()})
				connection.network.interruptSockets(notice.Type)
			}
		}
	}
}

// spreadTime returns the index-th of count evenly spaced times in an interval.
func spreadTime(start, duration int64, index, count int) int64 {
	return start + int64(float64(duration)*float64(index)/float64(count))
}

func (worker *worker) beginRun(timeline Timeline) {
	worker.timeline = timeline
	duration := timeline.Start - timeline.RampStart
	duration -= min(duration/10, int64(maxRampMargin))
	for index, initial := range worker.config.Slots {
		number := worker.config.WorkerIndex + index*worker.config.WorkerCount
		worker.startSlot(
			&slot{Slot: initial, number: uint32(number), purpose: record.PurposeConcurrent, lifetimeS: worker.getKind(initial.Kind).LifetimeS},
			spreadTime(timeline.RampStart, duration, number, worker.config.TotalSlotCount))
	}
	alarm.New(worker.startVerification).Set(timeline.Stop)
	alarm.New(worker.finishVerification).Set(timeline.End)
}

func (worker *worker) startBurst(burst Burst, firstSlot int) {
	if !burst.LifetimeS.IsSet() {
		burst.LifetimeS = worker.getKind(burst.Kind).LifetimeS
	}
	for index := worker.config.WorkerIndex; index < burst.SessionCount; index += worker.config.WorkerCount {
		worker.startSlot(
			&slot{Slot: Slot{Kind: burst.Kind, VM: noVM}, number: uint32(firstSlot + index), purpose: record.PurposeBurst, lifetimeS: burst.LifetimeS},
			spreadTime(burst.Start, int64(burst.Duration), index, burst.SessionCount))
	}
}

func (worker *worker) startVerification() {
	state := generator(worker.Seed)
	for _, vm := range worker.directory.pickOverlayVMs(state.getRandom()) {
		openTime := worker.timeline.drawVerificationTime(state.getRandom())
		if vm%worker.config.WorkerCount == worker.config.WorkerIndex {
			worker.startSlot(&slot{Slot: Slot{Kind: verificationKindIndex, VM: vm}, number: uint32(firstVerificationSlot + vm), purpose: record.PurposeVerification}, openTime)
		}
	}
	worker.pendingCount.Add(-1)
}

// finishVerification records the attempts and sessions that are still in progress. The sessions continue, so that the
// runner can count them as leaks, and its final wait can show how they end.
func (worker *worker) finishVerification() { worker.recordUnfinishedSessions((*endpoint).recordEvent) }

// finishRun is finishVerification for the end of the process, after which no session has a record.
func (worker *worker) finishRun() { worker.recordUnfinishedSessions((*endpoint).endSession) }

func (worker *worker) recordUnfinishedSessions(recordEvent func(*endpoint, record.Event)) {
	worker.cancelDials()
	worker.dialMutex.Lock()
	defer worker.dialMutex.Unlock()
	worker.mutex.Lock()
	defer worker.mutex.Unlock()
	for _, sessions := range worker.sessions {
		for session := range sessions {
			session.updateEndpoint(func(end *endpoint) {
				if !end.HasEnded {
					recordEvent(end, record.Event{Type: record.EventUnfinished, Detail: session.describeState()})
				}
			})
		}
	}
	worker.hasExpired = true
}

// runSession starts the transfer and keeps the session registered under its VM until it ends.
func (worker *worker) runSession(connection clientConnection, end *endpoint, onEnd func(record.EventType)) {
	vm := end.Opening.Identity.VM
	var session *clientSession
	session = newClientSession(connection, end, func(ending record.EventType) {
		worker.mutex.Lock()
		delete(worker.sessions[vm], session)
		worker.changedVMs[vm] = len(worker.sessions[vm])
		worker.openCount--
		worker.mutex.Unlock()
		if ending == record.EventReset {
			worker.resetCount.Add(1)
		}
		onEnd(ending)
	})
	worker.mutex.Lock()
	defer worker.mutex.Unlock()
	if worker.sessions[vm] == nil {
		worker.sessions[vm] = map[*clientSession]struct{}{}
	}
	worker.sessions[vm][session] = struct{}{}
	worker.changedVMs[vm] = len(worker.sessions[vm])
	worker.openCount++
	session.startTransfer()
}

func (worker *worker) updateEndpoints(vm model.VMID, update func(*endpoint)) {
	worker.mutex.Lock()
	sessions := slices.Collect(maps.Keys(worker.sessions[vm]))
	worker.mutex.Unlock()
	for _, session := range sessions {
		session.updateEndpoint(update)
	}
}

func (worker *worker) probeBlackout(pause pauseNotice) {
	worker.updateEndpoints(pause.VM, func(end *endpoint) {
		end.enqueueProbe(pause.Time+end.Generator.getRandom().Int64N(int64(pause.Blackout)+1), 0)
	})
}

func (worker *worker) probeDeferred(resume resumeNotice) {
	worker.updateEndpoints(resume.VM, func(end *endpoint) {
		if end.Sender.OpenTime <= resume.Time {
			delay := worker.Probes.DeferredDelayS.SampleSeconds(end.Generator.getRandom())
			end.enqueueProbe(max(resume.Time, min(resume.Time+int64(delay), worker.timeline.Stop)), uint32(resume.PauseIndex)+1)
		}
	})
}

func (worker *worker) getStatus() workerStatus {
	worker.mutex.Lock()
	defer worker.mutex.Unlock()
	status := workerStatus{SessionCounts: worker.changedVMs, Progress: Progress{
		OpenCount:          worker.openCount,
		FailedAttemptCount: int(worker.failedAttemptCount.Load()),
		ResetCount:         int(worker.resetCount.Load()),
		Finished:           worker.hasExpired || worker.pendingCount.Load() == 0,
	}}
	worker.changedVMs = map[model.VMID]int{}
	return status
}
