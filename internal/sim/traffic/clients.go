package traffic

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/scheduling"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

const (
	defaultDescriptorLimit = 20000
	// descriptorsPerSession leaves room for broker connections and for sessions that are closing.
	descriptorsPerSession = 2
	// maxSessionsPerWorker keeps a worker with one processor well below saturation.
	maxSessionsPerWorker = 5000
	maxWorkerCoreCount   = 4
	// commandQueueLength bounds the commands that wait for one worker. Senders block beyond it.
	commandQueueLength = 16384
	workerExitTimeout  = 10 * time.Second
)

// ClientsConfig describes all client sessions of a run.
type ClientsConfig struct {
	Setup  Setup
	Client client.Config
	// Tokens maps a tenant to its token. Other tenants' sessions use Client.Token, an operator's.
	Tokens            map[string]string
	VMs               []VM
	Slots             []Slot
	SourcePrefix      netip.Prefix // The kernel chooses the source address if it is not set.
	DescriptorLimit   int          // Of one process; 0 selects 20,000.
	BurstSessionCount int          // The sum over all bursts.
	// MachineCount machines run equal shares of the workers, and this is the one with MachineIndex.
	// A count of 0 means 1. With an index of -1 there is no worker.
	MachineIndex, MachineCount int
	Public                     PublicNetwork
	// RoundTrip is added between the clients and the fleet. InterruptSessions needs IsInterruptible.
	RoundTrip       time.Duration
	IsInterruptible bool
	Failover        bool
}

// Progress summarizes the clients' state.
type Progress struct {
	OpenCount          int
	FailedAttemptCount int
	ResetCount         int
	Finished           bool // Verification is over.
}

// Clients controls the worker processes that run the client sessions. It is safe for concurrent use.
type Clients struct {
	processes []*workerProcess
	waitGroup sync.WaitGroup
	closing   chan struct{}
	closeOnce sync.Once
	// changed receives a value after each status and exit of a worker.
	changed chan struct{}

	mutex         sync.Mutex // Also guards the mutable fields of each workerProcess.
	nextBurstSlot int
	err           error
}

type workerProcess struct {
	command  *exec.Cmd
	commands chan command
	exited   chan struct{}

	isReady       bool
	progress      Progress
	sessionCounts map[model.VMID]int
}

// StartClients starts as many workers as the sessions and the descriptor limit require, and returns when all are ready.
func StartClients(config ClientsConfig) (*Clients, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, fmt.Errorf("start client workers: %w", err)
	}
	slots := slices.Clone(config.Slots)
	state := generator(config.Setup.Seed)
	state.getRandom().Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
	sessionsPerWorker := min(max(cmp.Or(config.DescriptorLimit, defaultDescriptorLimit)/descriptorsPerSession, 1), maxSessionsPerWorker)
	workerCount := max((len(slots)+config.BurstSessionCount+sessionsPerWorker-1)/sessionsPerWorker, 1)
	machineCount := max(config.MachineCount, 1)
	workerCount = (workerCount + machineCount - 1) / machineCount * machineCount

	clients := &Clients{closing: make(chan struct{}), changed: make(chan struct{}, 1), nextBurstSlot: len(slots)}
	for workerIndex := range workerCount {
		if workerIndex%machineCount != config.MachineIndex {
			continue
		}
		own := workerConfig{ClientsConfig: config, WorkerIndex: workerIndex, WorkerCount: workerCount, TotalSlotCount: len(slots)}
		own.Slots = nil
		for index := workerIndex; index < len(slots); index += workerCount {
			own.Slots = append(own.Slots, slots[index])
		}
		if err := clients.startWorker(executable, own); err != nil {
			return nil, errors.Join(fmt.Errorf("start client worker %d: %w", workerIndex, err), clients.Close())
		}
	}
	if clients.waitForWorkers(context.Background(), func(process *workerProcess) bool { return process.isReady }) != nil {
		return nil, clients.Close()
	}
	return clients, nil
}

// computeWorkerCoreCount gives the workers of a machine half of its cores. Many workers with one
// processor cost less than few with two, in which each goroutine that becomes runnable wakes a thread.
func computeWorkerCoreCount(workerCount int) int {
	return min(max(runtime.GOMAXPROCS(0)/2/workerCount, 1), maxWorkerCoreCount)
}

func (clients *Clients) startWorker(executable string, config workerConfig) error {
	process := &workerProcess{
		command: exec.Command(executable), commands: make(chan command, commandQueueLength),
		exited: make(chan struct{}), sessionCounts: map[model.VMID]int{},
	}
	process.command.Env = append(os.Environ(), workerVariable+"=1", fmt.Sprintf("GOMAXPROCS=%d", computeWorkerCoreCount(config.WorkerCount/max(config.MachineCount, 1))))
	process.command.Stderr = os.Stderr
	input, err := process.command.StdinPipe()
	if err != nil {
		return err
	}
	output, err := process.command.StdoutPipe()
	if err != nil {
		return errors.Join(err, input.Close())
	}
	if err := scheduling.StartProcess(process.command); err != nil {
		return err
	}
	clients.processes = append(clients.processes, process)
	clients.waitGroup.Go(func() { clients.writeCommands(process, config, input) })
	clients.waitGroup.Go(func() { clients.readStatuses(process, config.WorkerIndex, output) })
	return nil
}

// writeCommands ends the worker at a write error, which readStatuses then reports as its exit.
func (clients *Clients) writeCommands(process *workerProcess, config workerConfig, input io.WriteCloser) {
	defer input.Close()
	encoder := gob.NewEncoder(input)
	for err := encoder.Encode(config); err == nil; {
		select {
		case next := <-process.commands:
			err = encoder.Encode(next)
		case <-clients.closing:
			return
		}
	}
}

func (clients *Clients) readStatuses(process *workerProcess, workerIndex int, output io.Reader) {
	for decoder := gob.NewDecoder(output); ; {
		var status workerStatus
		if decoder.Decode(&status) != nil {
			break
		}
		clients.updateState(func() {
			process.isReady, process.progress = true, status.Progress
			for vm, count := range status.SessionCounts {
				process.sessionCounts[vm] = count
			}
		})
	}
	err := process.command.Wait()
	close(process.exited)
	select {
	case <-clients.closing:
	default:
		err = cmp.Or(err, errors.New("unexpected exit"))
	}
	if err != nil {
		clients.updateState(func() { clients.err = errors.Join(clients.err, fmt.Errorf("client worker %d: %w", workerIndex, err)) })
	}
}

func (clients *Clients) updateState(update func()) {
	clients.mutex.Lock()
	update()
	clients.mutex.Unlock()
	select {
	case clients.changed <- struct{}{}:
	default:
	}
}

// waitForWorkers returns when all workers meet condition or one has failed.
func (clients *Clients) waitForWorkers(ctx context.Context, condition func(*workerProcess) bool) error {
	for {
		clients.mutex.Lock()
		err := clients.err
		isPending := slices.ContainsFunc(clients.processes, func(process *workerProcess) bool { return !condition(process) })
		clients.mutex.Unlock()
		if err != nil || !isPending {
			return err
		}
		select {
		case <-clients.changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (clients *Clients) broadcastCommand(next command) {
	for _, process := range clients.processes {
		select {
		case process.commands <- next:
		case <-process.exited:
		}
	}
}

// Begin starts the run. The workers then carry out ramp-up, phases and verification by themselves.
func (clients *Clients) Begin(timeline Timeline) { clients.broadcastCommand(command{Begin: &timeline}) }

// StartBurst schedules a burst. Call it after Begin and no later than burst.Start.
func (clients *Clients) StartBurst(burst Burst) {
	clients.mutex.Lock()
	firstSlot := clients.nextBurstSlot
	clients.nextBurstSlot += burst.SessionCount
	clients.mutex.Unlock()
	clients.broadcastCommand(command{Burst: &burstNotice{Burst: burst, FirstSlot: firstSlot}})
}

// InterruptSessions applies a client fault to a fraction of the open sessions, other than published ones.
func (clients *Clients) InterruptSessions(faultType workload.FaultType, fraction float64) {
	clients.broadcastCommand(command{Interruption: &interruptionNotice{Type: faultType, Fraction: fraction}})
}

// NotifyPause schedules the clients' probes in a blackout. Call it no later than pauseTime.
func (clients *Clients) NotifyPause(vm model.VMID, pauseTime int64, blackout time.Duration, mode workload.ProbeMode) {
	if next := newPauseCommand(vm, pauseTime, blackout, mode); next != nil {
		clients.broadcastCommand(*next)
	}
}

// NotifyResume schedules the deferred probes of the pause with the given index.
func (clients *Clients) NotifyResume(vm model.VMID, pauseIndex int, resumeTime int64, mode workload.ProbeMode) {
	if next := newResumeCommand(vm, pauseIndex, resumeTime, mode); next != nil {
		clients.broadcastCommand(*next)
	}
}

// RemoveVM stops new sessions to the VM at index. If willBeReplaced is set, its sessions back off
// until ReplaceVM; otherwise they reconnect to other VMs.
func (clients *Clients) RemoveVM(index int, willBeReplaced bool) {
	clients.broadcastCommand(command{Removal: &removalNotice{Index: index, WillBeReplaced: willBeReplaced}})
}

// ReplaceVM puts a running VM at index. token is empty if its tenant's token is known already.
func (clients *Clients) ReplaceVM(index int, replacement VM, token string) {
	clients.broadcastCommand(command{Replacement: &replacementNotice{Index: index, VM: replacement, Token: token}})
}

// CountSessions returns the number of open sessions to a VM, as of at most 100 ms ago.
func (clients *Clients) CountSessions(vm model.VMID) (sessionCount int) {
	clients.mutex.Lock()
	defer clients.mutex.Unlock()
	for _, process := range clients.processes {
		sessionCount += process.sessionCounts[vm]
	}
	return sessionCount
}

// GetProgress returns the sum over all workers.
func (clients *Clients) GetProgress() Progress {
	clients.mutex.Lock()
	defer clients.mutex.Unlock()
	total := Progress{Finished: true}
	for _, process := range clients.processes {
		total.OpenCount += process.progress.OpenCount
		total.FailedAttemptCount += process.progress.FailedAttemptCount
		total.ResetCount += process.progress.ResetCount
		total.Finished = total.Finished && process.progress.Finished
	}
	return total
}

// PIDs returns the workers' process IDs.
func (clients *Clients) PIDs() []int {
	var ids []int
	for _, process := range clients.processes {
		ids = append(ids, process.command.Process.Pid)
	}
	return ids
}

// Wait returns when every session has closed in verification, at Timeline.End, or with an error
// when a worker has failed.
func (clients *Clients) Wait(ctx context.Context) error {
	return clients.waitForWorkers(ctx, func(process *workerProcess) bool { return process.progress.Finished })
}

// Close ends the workers and returns their failures. Their records are complete afterwards.
func (clients *Clients) Close() error {
	clients.closeOnce.Do(func() {
		close(clients.closing)
		timer := time.AfterFunc(workerExitTimeout, func() {
			for _, process := range clients.processes {
				_ = process.command.Process.Kill() // It fails for a process that has exited.
			}
		})
		defer timer.Stop()
		clients.waitGroup.Wait()
	})
	clients.mutex.Lock()
	defer clients.mutex.Unlock()
	return clients.err
}
