package hypervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/monotime"
)

// outgoingMigration is the source's side of one migration.
//
// The guest's state and the agents' messages travel in parallel, so that neither the pause nor the
// restore waits for an agent:
//
//	state:  Open, [guest pauses], export, Transfer ----------------+
//	agents: Offer, Prepare, [guest pauses], Pause -> handoff ------+-> Commit
//
// At most one copy runs. The destination runs the guest only after Commit. Once Commit is sent, the
// source runs it only if the answer is a refusal: a lost connection is not one.
type outgoingMigration struct {
	hypervisor *Hypervisor
	machine    *machine
	request    MigrateRequest
	result     MigrateResult

	// opened is closed when the two fields below are final.
	opened     chan struct{}
	connection *rpcConnection
	openError  error

	// prepared is closed when the two fields below are final.
	prepared     chan struct{}
	destination  model.Host
	prepareError error

	// handoff is the result of the agent's Pause.
	handoff []byte
}

func (h *Hypervisor) migrateVM(request MigrateRequest) (MigrateResult, error) {
	switch {
	case request.Blackout < 0:
		return MigrateResult{}, fmt.Errorf("blackout is %s, expected at least 0s", request.Blackout)
	case request.Abort != AbortNone && request.Abort != AbortBeforePause && request.Abort != AbortAfterPause:
		return MigrateResult{}, fmt.Errorf("abort is %q, expected %q, %q or none", request.Abort, AbortBeforePause, AbortAfterPause)
	}
	m, err := h.findMachine(request.VM)
	if err != nil {
		return MigrateResult{}, err
	}
	if !m.operation.TryLock() {
		return MigrateResult{}, fmt.Errorf("%w: %s", ErrBusy, m.spec.Name)
	}
	defer m.operation.Unlock()
	if err := h.checkOwnership(m); err != nil {
		return MigrateResult{}, err
	}
	out := &outgoingMigration{hypervisor: h, machine: m, request: request, opened: make(chan struct{}), prepared: make(chan struct{})}
	go out.prepareDestination()
	defer out.closeConnection()
	err = out.run()
	return out.result, err
}

func (out *outgoingMigration) run() error {
	err := out.waitForPauseTime()
	if err != nil || out.request.Abort == AbortBeforePause {
		out.recordAbort(OutcomeAbortedBeforePause, err)
		return nil
	}
	pauseTime, err := out.machine.pauseGuest()
	if err != nil {
		out.recordAbort(OutcomeAbortedBeforePause, fmt.Errorf("pause guest: %w", err))
		return nil
	}
	out.result.PauseTime, out.result.RestoredTime = pauseTime, pauseTime

	var transfer errgroup.Group
	if out.request.Abort == AbortNone {
		transfer.Go(out.transferState)
	}
	err = cmp.Or(out.pauseAgent(), transfer.Wait())
	out.result.ResumeTime = max(pauseTime+int64(out.request.Blackout), out.result.RestoredTime)
	if err != nil || out.request.Abort == AbortAfterPause {
		return out.resumeOnSource(err)
	}
	return out.commit()
}

func (out *outgoingMigration) recordAbort(outcome Outcome, cause error) {
	out.result.Outcome = outcome
	if cause != nil {
		out.result.Failure = cause.Error()
	}
}

func (out *outgoingMigration) prepareDestination() {
	defer close(out.prepared)
	h := out.hypervisor
	ctx, cancel := context.WithTimeout(h.ctx, operationTimeout)
	defer cancel()
	if out.connection, out.openError = dialRPC(ctx, out.request.Destination); out.openError == nil {
		var deviceSocket string
		if deviceSocket, out.openError = callRPC[string](ctx, out.connection, migrationServiceName+".Open", out.machine.spec); out.openError == nil {
			out.openError = out.machine.instance.sendDevice(deviceSocket)
		}
	}
	close(out.opened)
	var offer []byte
	err := out.openError
	if vm, isLinux := out.machine.instance.(linuxInstance); isLinux && err == nil {
		_ = h.config.Agent.PrepareDevice(ctx, vm.id, vm.getPort()) // Abort repeats what fails here.
	}
	if err == nil {
		offer, err = h.config.Agent.Offer(ctx, out.request.VM)
	}
	if errors.Is(err, host.ErrNotFound) {
		// The agent has restarted, and reattachMachines has not reached the VM yet.
		h.reattachMachine(out.machine)
		offer, err = h.config.Agent.Offer(ctx, out.request.VM)
	}
	if err == nil {
		out.destination, err = callRPC[model.Host](ctx, out.connection, migrationServiceName+".Prepare", offer)
	}
	if err != nil {
		out.prepareError = fmt.Errorf("prepare destination %s: %w", out.request.Destination, err)
	}
}

// waitForPauseTime returns at the pause time, with an error if the preparation has failed by then.
func (out *outgoingMigration) waitForPauseTime() error {
	if out.request.PauseTime == 0 {
		<-out.prepared
	}
	waitUntil(out.hypervisor.ctx, out.request.PauseTime)
	select {
	case <-out.prepared:
		return cmp.Or(out.prepareError, out.hypervisor.ctx.Err())
	default:
		return out.hypervisor.ctx.Err()
	}
}

func (out *outgoingMigration) transferState() error {
	if <-out.opened; out.openError != nil {
		out.result.RestoredTime = monotime.Now() // As for a failed transfer. No agent takes part in either.
		return out.openError
	}
	state, err := out.machine.instance.export()
	if err != nil {
		return err
	}
	out.result.StateBytes = len(state)
	ctx, cancel := context.WithTimeout(out.hypervisor.ctx, operationTimeout)
	defer cancel()
	restoredTime, err := callRPC[int64](ctx, out.connection, migrationServiceName+".Transfer", state)
	if err != nil {
		// The guest could not have resumed here before the transfer failed.
		out.result.RestoredTime = monotime.Now()
		return fmt.Errorf("transfer state to %s: %w", out.request.Destination, err)
	}
	out.result.RestoredTime = restoredTime
	return nil
}

func (out *outgoingMigration) pauseAgent() error {
	if <-out.prepared; out.prepareError != nil {
		return out.prepareError
	}
	m := out.machine
	ctx, cancel := context.WithTimeout(out.hypervisor.ctx, operationTimeout)
	defer cancel()
	m.attachment.Lock()
	defer m.attachment.Unlock()
	m.attached = false
	handoff, epoch, err := out.hypervisor.config.Agent.Pause(ctx, m.spec.ID, out.destination)
	if err != nil {
		return fmt.Errorf("pause at the agent: %w", err)
	}
	out.handoff, m.epoch = handoff, epoch
	return nil
}

func (out *outgoingMigration) commit() error {
	h, m := out.hypervisor, out.machine
	defer h.beginDeparture(m.spec.ID)()
	out.result.Outcome = OutcomeCompleted
	response, err := callRPC[CommitResponse](h.ctx, out.connection, migrationServiceName+".Commit", CommitRequest{
		Handoff: out.handoff, Result: out.result, ResumeArgument: out.request.ResumeArgument,
	})
	out.result.DecisionTime = response.DecisionTime
	if err == nil && response.Refusal != "" {
		return out.resumeOnSource(errors.New("the destination refused the VM: " + response.Refusal))
	}
	out.result.RunningTime = response.RunningTime
	h.removeMachine(m)
	h.logFailure("detach", m.spec, h.config.Agent.Detach(h.ctx, m.spec.ID, m.epoch))
	h.logFailure("discard the source's copy", m.spec, m.instance.release())
	if err != nil {
		return fmt.Errorf("%w: commit of %s to %s: %w", ErrLost, m.spec.Name, out.request.Destination, err)
	}
	return nil
}

func (out *outgoingMigration) resumeOnSource(cause error) error {
	h, m := out.hypervisor, out.machine
	out.recordAbort(OutcomeAbortedAfterPause, cause)
	out.result.DecisionTime = cmp.Or(out.result.DecisionTime, monotime.Now())
	if waitUntil(h.ctx, out.result.ResumeTime); h.ctx.Err() != nil {
		return h.ctx.Err()
	}
	err := m.connectPort(h.ctx, func(port host.Port) (model.Epoch, error) {
		switch {
		case out.handoff != nil:
			return h.config.Agent.Abort(h.ctx, out.handoff, port)
		case m.attached:
			return m.epoch, nil
		}
		// The agent may have announced the pause at the next epoch before its answer was lost.
		return h.config.Agent.Attach(h.ctx, m.getAgentVM(), m.epoch+2, port)
	})
	if err := errors.Join(err, m.resumeGuest(&out.result, out.request.ResumeArgument)); err != nil {
		return fmt.Errorf("resume %s on the source: %w", m.spec.Name, err)
	}
	return nil
}

// closeConnection waits until the destination has discarded an aborted migration, so that the
// next one finds no trace of it.
func (out *outgoingMigration) closeConnection() {
	if <-out.prepared; out.connection == nil {
		return
	}
	defer out.connection.client.Close()
	if out.result.Outcome != OutcomeCompleted && !out.connection.failed.Load() {
		ctx, cancel := context.WithTimeout(out.hypervisor.ctx, dialTimeout)
		defer cancel()
		_, err := callRPC[struct{}](ctx, out.connection, migrationServiceName+".Cancel", struct{}{})
		out.hypervisor.logFailure("cancel at the destination", out.machine.spec, err)
	}
}
