package traffic

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/alarm"
	"github.com/ovgate/ovgate/internal/sim/guest"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// pipeCapacity is small enough for partial writes and back pressure.
const pipeCapacity = 20000

// Harness connects a real worker to real guest applications through in-memory pipes, in place
// of the product. It is exported for the tests that also need package checker.
type Harness struct {
	Timeline Timeline
	VMIDs    []model.VMID
	// Alter replaces the byte that sender writes at offset, on each connection of the harness.
	Alter func(connectionIndex int, sender record.Side, offset int, value byte) []byte
	// Route returns the index of the VM that receives a connection, and of the one that is reported.
	Route func(connectionIndex, vm int) (actual, reported int)

	t      *testing.T
	vms    []VM
	worker *worker
	buffer []byte

	mutex        sync.Mutex
	changed      *sync.Cond
	guests       *environment
	applications []*application
	isPaused     []bool
	pipes        []*pipe
}

// NewHarness returns a harness whose run has not begun.
func NewHarness(t *testing.T, setup Setup, vms []VM, slots []Slot) *Harness {
	harness := &Harness{t: t, vms: vms, buffer: make([]byte, 64<<10), isPaused: make([]bool, len(vms))}
	harness.changed = sync.NewCond(&harness.mutex)
	harness.guests = newTestEnvironment(t, setup)
	for index := range vms {
		harness.VMIDs = append(harness.VMIDs, model.NewVMID())
		harness.applications = append(harness.applications, harness.newApplication(index))
	}
	config := workerConfig{ClientsConfig: ClientsConfig{Setup: setup, VMs: vms, Slots: slots}, WorkerCount: 1, TotalSlotCount: len(slots)}
	harness.worker = newWorker(config, newTestEnvironment(t, setup), harness.dial)
	return harness
}

func newTestEnvironment(t testing.TB, setup Setup) *environment {
	environment, err := newEnvironment(setup, "test")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := environment.records.Close(); err != nil {
			t.Error(err)
		}
	})
	return environment
}

func (harness *Harness) newApplication(vm int) *application {
	return &application{environment: harness.guests, identity: newIdentity(harness.vms[vm].Tenant, harness.VMIDs[vm]), getBuffer: func() []byte { return harness.buffer }}
}

// Begin starts the run.
func (harness *Harness) Begin(definition workload.Timeline) {
	timeline := Timeline{RampStart: monotime.Now()}
	timeline.Start = timeline.RampStart + int64(workload.Seconds(definition.RampUpS))
	timeline.Stop = timeline.Start + int64(definition.GetPhasesEnd())
	timeline.End = timeline.Stop + int64(workload.Seconds(definition.VerificationS))
	harness.Timeline = timeline
	harness.worker.applyCommand(command{Begin: &timeline})
}

// StartBurst is Clients.StartBurst for the only burst of a run.
func (harness *Harness) StartBurst(burst Burst) {
	harness.worker.applyCommand(command{Burst: &burstNotice{Burst: burst, FirstSlot: harness.worker.config.TotalSlotCount}})
}

// WaitUntil polls the worker's progress.
func (harness *Harness) WaitUntil(condition func(Progress) bool) {
	for !condition(harness.worker.getStatus().Progress) {
		if monotime.Now() > harness.Timeline.End+int64(10*time.Second) {
			harness.t.Fatal("the condition was not met 10 s after the end of verification")
		}
		time.Sleep(time.Millisecond)
	}
}

// WaitForOpeningFrames returns when each open session has completed its opening exchange.
func (harness *Harness) WaitForOpeningFrames() {
	harness.WaitUntil(func(Progress) bool {
		isComplete := true
		for _, vm := range harness.VMIDs {
			harness.worker.updateEndpoints(vm, func(end *endpoint) { isComplete = isComplete && end.Receiver.FrameIndex > 0 })
		}
		return isComplete
	})
}

// Finish waits until the clients have finished and the guests have closed their connections.
func (harness *Harness) Finish() {
	harness.WaitUntil(func(progress Progress) bool {
		harness.mutex.Lock()
		defer harness.mutex.Unlock()
		isOpen := slices.ContainsFunc(harness.pipes, func(pipe *pipe) bool { return pipe.handler != nil })
		return progress.Finished && (!isOpen || monotime.Now() > harness.Timeline.End)
	})
}

// Migrate pauses a VM, moves its state to a new application and resumes it resumeDelay too late.
func (harness *Harness) Migrate(pauseIndex, vm int, mode workload.ProbeMode, blackout, resumeDelay time.Duration) (pauseTime, resumeTime int64) {
	harness.mutex.Lock()
	harness.isPaused[vm], pauseTime = true, monotime.Now()
	harness.mutex.Unlock()
	resumeTime = pauseTime + int64(blackout)
	for _, next := range []*command{newPauseCommand(harness.VMIDs[vm], pauseTime, blackout, mode), newResumeCommand(harness.VMIDs[vm], pauseIndex, resumeTime, mode)} {
		if next != nil {
			harness.worker.applyCommand(*next)
		}
	}
	alarm.SleepUntil(resumeTime + int64(resumeDelay))

	harness.mutex.Lock()
	defer harness.mutex.Unlock()
	destination := harness.newApplication(vm)
	for _, pipe := range harness.pipes {
		if pipe.vm == vm && pipe.handler != nil {
			var err error
			if pipe.handler, err = destination.restoreHandler(guestEnd{pipe}, pipe.handler.Save()); err != nil {
				harness.t.Fatal(err)
			}
			pipe.notifyGuest()
		}
	}
	destination.Resume(guest.ResumeEvent{PauseTime: pauseTime, ResumeTime: resumeTime, Argument: []byte(mode)})
	harness.applications[vm], harness.isPaused[vm] = destination, false
	harness.changed.Broadcast()
	return pauseTime, resumeTime
}

// ResetConnections resets both ends of every connection.
func (harness *Harness) ResetConnections() {
	harness.mutex.Lock()
	defer harness.mutex.Unlock()
	for _, pipe := range harness.pipes {
		pipe.reset()
	}
}

// DelayDownload keeps the guest's bytes and FIN on one connection from its client until deadline.
func (harness *Harness) DelayDownload(connectionIndex int, deadline int64) {
	setDelayed := func(isDelayed bool) {
		harness.mutex.Lock()
		defer harness.mutex.Unlock()
		harness.pipes[connectionIndex].directions[record.Guest].isDelayed = isDelayed
		harness.changed.Broadcast()
	}
	setDelayed(true)
	harness.WaitUntil(func(progress Progress) bool { return progress.Finished && monotime.Now() > deadline })
	setDelayed(false)
}

// InjectFIN gives the client of one connection an EOF that its guest did not send.
func (harness *Harness) InjectFIN(connectionIndex int) {
	harness.mutex.Lock()
	defer harness.mutex.Unlock()
	harness.pipes[connectionIndex].directions[record.Guest].hasFIN = true
	harness.changed.Broadcast()
}

func (harness *Harness) dial(_ context.Context, destination target, attempt *record.Attempt) (clientConnection, error) {
	harness.mutex.Lock()
	defer harness.mutex.Unlock()
	vm := slices.IndexFunc(harness.vms, func(vm VM) bool { return vm.Name == destination.name || ServicePrefix+vm.Service == destination.name })
	for harness.isPaused[vm] {
		harness.changed.Wait()
	}
	pipe := &pipe{harness: harness, index: len(harness.pipes), vm: vm}
	if harness.Route != nil {
		pipe.vm, vm = harness.Route(pipe.index, vm)
	}
	attempt.VM, attempt.Gateway, attempt.ProductID = harness.VMIDs[vm], "gateway-0", fmt.Sprint(pipe.index)
	pipe.alarm = alarm.New(pipe.runGuest)
	pipe.handler = harness.applications[pipe.vm].newHandler(guestEnd{pipe})
	harness.pipes = append(harness.pipes, pipe)
	return clientEnd{pipe}, nil
}

// pipe is one connection. The harness's mutex guards it, and guests run with that mutex held.
type pipe struct {
	harness    *Harness
	index, vm  int
	alarm      *alarm.Alarm
	handler    *handler // nil once the guest has closed the connection
	isReset    bool
	directions [2]struct { // By sender.
		data              []byte
		offset            int
		hasFIN, isDelayed bool
	}
}

func (pipe *pipe) notifyGuest() { go pipe.runGuest() }

func (pipe *pipe) runGuest() {
	pipe.harness.mutex.Lock()
	defer pipe.harness.mutex.Unlock()
	if pipe.handler != nil && !pipe.harness.isPaused[pipe.vm] {
		pipe.handler.Ready()
		pipe.harness.changed.Broadcast()
	}
}

func (pipe *pipe) reset() {
	pipe.isReset = true
	pipe.notifyGuest()
	pipe.harness.changed.Broadcast()
}

func (pipe *pipe) getError() error {
	if pipe.isReset {
		return guest.ErrReset
	}
	return nil
}

func (pipe *pipe) read(sender record.Side, buffer []byte) (int, error) {
	direction := &pipe.directions[sender]
	switch {
	case pipe.isReset:
		return 0, guest.ErrReset
	case direction.isDelayed:
		return 0, guest.ErrWouldBlock
	case len(direction.data) == 0 && direction.hasFIN:
		return 0, io.EOF
	case len(direction.data) == 0:
		return 0, guest.ErrWouldBlock
	}
	size := copy(buffer, direction.data)
	direction.data = direction.data[size:]
	return size, nil
}

func (pipe *pipe) write(sender record.Side, data []byte) (int, error) {
	if pipe.isReset {
		return 0, guest.ErrReset
	}
	direction := &pipe.directions[sender]
	size := min(len(data), max(pipeCapacity-len(direction.data), 0))
	if alter := pipe.harness.Alter; alter == nil {
		direction.data = append(direction.data, data[:size]...)
	} else {
		for index, value := range data[:size] {
			direction.data = append(direction.data, alter(pipe.index, sender, direction.offset+index, value)...)
		}
	}
	if direction.offset += size; size < len(data) {
		return size, guest.ErrWouldBlock
	}
	return size, nil
}

type guestEnd struct{ *pipe }

func (end guestEnd) Read(buffer []byte) (int, error) { return end.read(record.Client, buffer) }
func (end guestEnd) Write(data []byte) (int, error)  { return end.write(record.Guest, data) }
func (end guestEnd) Err() error                      { return end.getError() }
func (end guestEnd) CloseWrite()                     { end.directions[record.Guest].hasFIN = true }
func (end guestEnd) Close()                          { end.handler = nil }
func (end guestEnd) Abort()                          { end.Close(); end.reset() }
func (end guestEnd) SetTimer(deadline int64)         { end.alarm.Set(deadline) }
func (end guestEnd) Peer() netip.AddrPort            { return netip.MustParseAddrPort("198.19.240.1:1024") }

type clientEnd struct{ *pipe }

// repeatWhileBlocked makes a non-blocking operation block.
func (end clientEnd) repeatWhileBlocked(operation func() error) error {
	end.harness.mutex.Lock()
	defer end.harness.mutex.Unlock()
	for {
		if err := operation(); !errors.Is(err, guest.ErrWouldBlock) {
			return err
		}
		end.harness.changed.Wait()
	}
}

func (end clientEnd) Read(buffer []byte) (size int, err error) {
	defer end.notifyGuest()
	err = end.repeatWhileBlocked(func() error {
		size, err = end.read(record.Guest, buffer)
		return err
	})
	return size, err
}

func (end clientEnd) Write(data []byte) (totalSize int, err error) {
	err = end.repeatWhileBlocked(func() error {
		size, err := end.write(record.Client, data[totalSize:])
		if totalSize += size; size > 0 {
			end.notifyGuest()
		}
		return err
	})
	return totalSize, err
}

func (end clientEnd) CloseWrite() error {
	return end.repeatWhileBlocked(func() error {
		end.directions[record.Client].hasFIN = true
		end.notifyGuest()
		return end.getError()
	})
}

func (end clientEnd) Close() error { return nil }
func (end clientEnd) Err() error   { return end.repeatWhileBlocked(end.getError) }

func (end clientEnd) Abort() {
	end.harness.mutex.Lock()
	defer end.harness.mutex.Unlock()
	end.reset()
}
