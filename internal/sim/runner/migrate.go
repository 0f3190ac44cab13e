package runner

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/hypervisor"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/schedule"
	"github.com/ovgate/ovgate/internal/sim/workload"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// commitTimeout is how long after the source's death its commit may still reach the destination.
	commitTimeout       = time.Second
	arrivalPollInterval = 10 * time.Millisecond
	// resumeTimeout is by how much a migration that the run's end interrupts must be late to count as failed.
	resumeTimeout = 2 * time.Second
)

var aborts = map[workload.Outcome]hypervisor.Abort{
	workload.OutcomeComplete:         hypervisor.AbortNone,
	workload.OutcomeAbortBeforePause: hypervisor.AbortBeforePause,
	workload.OutcomeAbortAfterPause:  hypervisor.AbortAfterPause,
}

// notifyPause schedules the clients' probes in the blackout of a migration.
func (r *run) notifyPause(action schedule.Migrate) {
	if action.Outcome != workload.OutcomeAbortBeforePause {
		r.clients.NotifyPause(r.history.getVM(action.VM).ID, r.getInstant(action.PauseTime), action.Blackout, action.ProbeMode)
	}
}

// migrateVM executes a migration. It returns where the VM runs, and since when.
func (r *run) migrateVM(ctx context.Context, action schedule.Migrate) (schedule.Position, int64, error) {
	id, pauseTime, mode := r.history.getVM(action.VM).ID, r.getInstant(action.PauseTime), action.ProbeMode
	startTime := monotime.Now()
	recordFailure := func(cause string) {
		r.printf("migration %d to %s failed: %s", action.Index, cluster.HostName(action.Destination), cause)
		r.history.addFailedMigration(checker.FailedMigration{
			Index: action.Index, VM: id, Source: cluster.HostName(action.Source), Destination: cluster.HostName(action.Destination),
			Start: startTime, End: monotime.Now(), Cause: cause,
		})
	}
	result, err := r.getHypervisor(action.Source).Migrate(ctx, hypervisor.MigrateRequest{
		VM: id, Destination: r.cluster.HypervisorAddress(cluster.HostName(action.Destination)),
		PauseTime: pauseTime, Blackout: action.Blackout, Abort: aborts[action.Outcome], ResumeArgument: []byte(mode),
	})
	switch {
	case errors.Is(err, hypervisor.ErrBusy), errors.Is(err, hypervisor.ErrNotFound):
		return schedule.OnSource, monotime.Now(), err
	case ctx.Err() != nil:
		if monotime.Now() > r.getInstant(action.GetEndTime()+resumeTimeout) {
			recordFailure("it had not ended at the end of the run")
		}
		return schedule.OnSource, monotime.Now(), err
	case errors.Is(err, hypervisor.ErrLost):
		recordFailure(err.Error())
		return schedule.Nowhere, monotime.Now(), nil
	case err != nil:
		var hasArrived bool
		if result, hasArrived = r.waitForArrival(ctx, id, action.Destination); !hasArrived {
			recordFailure(err.Error())
			return schedule.Nowhere, monotime.Now(), nil
		}
	}
	if result.Failure != "" {
		recordFailure(result.Failure)
	}
	if result.Outcome == hypervisor.OutcomeAbortedBeforePause {
		return schedule.OnSource, monotime.Now(), nil
	}
	r.clients.NotifyResume(id, action.Index, result.ResumeTime, mode)
	isAborted, position, host := result.Outcome != hypervisor.OutcomeCompleted, schedule.OnDestination, action.Destination
	if isAborted {
		position, host = schedule.OnSource, action.Source
	}
	r.history.addPause(checker.Pause{
		Index: action.Index, VM: id, Source: cluster.HostName(action.Source), Destination: cluster.HostName(action.Destination),
		Machine: r.getHostMachine(host), Aborted: isAborted, Mode: mode, Blackout: action.Blackout,
		ScheduledTime: pauseTime, PauseTime: result.PauseTime, ResumeTime: result.ResumeTime,
		DecisionTime: result.DecisionTime, RunningTime: result.RunningTime,
	})
	return position, result.RunningTime, nil
}

// waitForArrival finds out whether a migration whose source died had been committed. If so, it
// waits for the resume on the destination and returns the result.
func (r *run) waitForArrival(ctx context.Context, id model.VMID, destination int) (hypervisor.MigrateResult, bool) {
	deadline := time.Now().Add(commitTimeout)
	for wait.Sleep(ctx, arrivalPollInterval) {
		isLate := time.Now().After(deadline)
		statuses, _ := r.getHypervisor(destination).List(ctx)
		index := slices.IndexFunc(statuses, func(status hypervisor.VMStatus) bool { return status.Spec.ID == id })
		if index >= 0 && !statuses[index].Paused {
			return statuses[index].LastMigration, true
		}
		if index < 0 && isLate {
			break
		}
	}
	return hypervisor.MigrateResult{}, false
}
