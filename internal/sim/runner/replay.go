package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/sim/alarm"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/hypervisor"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/schedule"
	"github.com/ovgate/ovgate/internal/sim/workload"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// A precomputed migration can find that its VM has yet to arrive, or can fail. It is repeated,
	// because later steps depend on it. The lateness counts as pause delay.
	migrationRetryInterval  = 2 * time.Millisecond
	migrationRetryTimeout   = 30 * time.Second
	failedMigrationBackoff  = 250 * time.Millisecond
	replacementPollInterval = 50 * time.Millisecond
)

// replayer executes this machine's part of a precomputed schedule: the steps of its own hosts, and
// the notices to its own clients. One goroutine owns it.
type replayer struct {
	*run
	// departures holds the outbound migrations of each local host since its last stop.
	departures map[int][]departure
	// stops holds the last stop of each local host.
	stops map[int]*hostStop
	// lossTimes holds the hosts of the machines that the topology loses.
	lossTimes map[int]time.Duration
}

type departure struct {
	pauseTime time.Duration
	done      chan struct{}
}

type hostStop struct {
	time    int64 // Set before started is closed.
	started chan struct{}
}

// precomputeSchedule selects VMs by their initial sessions, which every machine can derive.
func (r *run) precomputeSchedule() []schedule.Step {
	sessionCounts := make([]int, len(r.plan.VMs))
	for _, slot := range planSlots(r.workload, r.plan) {
		if slot.Pinned || !r.workload.Sessions.Kinds[slot.Kind].IngressType.NamesService() {
			sessionCounts[slot.VM]++
		}
	}
	return schedule.Precompute(r.workload, r.plan, func(vm int) int { return sessionCounts[vm] }, r.share.getLossTimes(r.workload.Fleet.HostCount))
}

// replaySchedule returns after the last step, or when ctx ends.
func (r *run) replaySchedule(ctx context.Context, steps []schedule.Step) {
	p := &replayer{run: r, departures: map[int][]departure{}, stops: map[int]*hostStop{}, lossTimes: r.share.getLossTimes(r.workload.Fleet.HostCount)}
	expired := make(chan struct{}, 1)
	wakeup := alarm.New(func() { expired <- struct{}{} })
	defer wakeup.Set(0)
	for _, step := range steps {
		wakeup.Set(r.getInstant(step.Time))
		select {
		case <-expired:
			p.startStep(ctx, step)
		case <-ctx.Done():
			return
		}
	}
}

func (p *replayer) startStep(ctx context.Context, step schedule.Step) {
	switch action := step.Action.(type) {
	case schedule.Migrate:
		p.startMigration(ctx, action)
	case schedule.ReplaceVM:
		p.startTask(ctx, "vm_delete_reuse on "+cluster.HostName(action.Source), func() error {
			if !p.isLocalHost(action.Source) {
				return p.followReplacement(ctx, action)
			}
			p.waitForLateVM(ctx, action)
			_, err := p.replaceVM(ctx, action)
			return err
		})
	case schedule.StopHost:
		if p.isLocalHost(action.Host) {
			p.startHostStop(ctx, action, step.Time)
		}
	case schedule.LoseVM:
		p.startVMLoss(ctx, action, step.Time)
	case schedule.Skip:
		if p.isFirstMachine() {
			p.recordSkip(action)
		}
	}
}

// startVMLoss has the host's own machine report the VM, or the first machine if that one is lost too.
func (p *replayer) startVMLoss(ctx context.Context, action schedule.LoseVM, now time.Duration) {
	description := "report of a VM lost with " + cluster.HostName(action.Host)
	stop, isLocal := p.stops[action.Host]
	lossTime, isLost := p.lossTimes[action.Host]
	switch isLost = isLost && lossTime <= now; {
	case isLost && p.isFirstMachine():
		p.startTask(ctx, description, func() error { return p.reportLostVM(ctx, action.VM, p.getInstant(lossTime)) })
	case isLocal && !isLost:
		p.startTask(ctx, description, func() error {
			<-stop.started
			return p.reportLostVM(ctx, action.VM, stop.time)
		})
	default:
		p.clients.RemoveVM(action.VM, false)
	}
}

func (p *replayer) startMigration(ctx context.Context, action schedule.Migrate) {
	p.notifyPause(action)
	description := fmt.Sprintf("migration %d from %s", action.Index, cluster.HostName(action.Source))
	switch {
	case p.isLocalHost(action.Source):
		done := make(chan struct{})
		p.departures[action.Source] = append(p.departures[action.Source], departure{action.PauseTime, done})
		p.startTask(ctx, description, func() error {
			defer close(done)
			return p.migrateAsPlanned(ctx, action)
		})
	case action.Outcome != workload.OutcomeAbortBeforePause:
		id, resumeTime := p.history.getVM(action.VM).ID, p.getInstant(action.GetEndTime())
		p.startTask(ctx, description, func() error {
			defer p.clients.NotifyResume(id, action.Index, resumeTime, action.ProbeMode)
			return sleepUntil(ctx, resumeTime)
		})
	}
}

func (r *run) migrateAsPlanned(ctx context.Context, action schedule.Migrate) error {
	for deadline := r.getInstant(action.GetEndTime() + migrationRetryTimeout); ; {
		position, _, err := r.migrateVM(ctx, action)
		interval := migrationRetryInterval
		switch {
		case errors.Is(err, hypervisor.ErrBusy), errors.Is(err, hypervisor.ErrNotFound):
		case err != nil, position == action.GetPosition(), action.Outcome == workload.OutcomeAbortBeforePause:
			return err
		case position == schedule.Nowhere:
			return errors.New("the VM was lost on its way to " + cluster.HostName(action.Destination))
		default:
			interval, err = failedMigrationBackoff, errors.New("the VM cannot move to "+cluster.HostName(action.Destination))
		}
		if monotime.Now() > deadline || !wait.Sleep(ctx, interval) {
			return err
		}
	}
}

// startHostStop first waits for the VMs that have left the host according to the schedule.
func (p *replayer) startHostStop(ctx context.Context, action schedule.StopHost, now time.Duration) {
	departures := slices.DeleteFunc(p.departures[action.Host], func(migration departure) bool { return migration.pauseTime > now })
	stop := &hostStop{started: make(chan struct{})}
	p.departures[action.Host], p.stops[action.Host] = nil, stop
	p.startTask(ctx, "stop of "+cluster.HostName(action.Host), func() error {
		for _, migration := range departures {
			<-migration.done
		}
		stop.time = monotime.Now()
		close(stop.started)
		p.history.setHostStopped(action.Host, true)
		return p.rebootHost(ctx, action, stop.time)
	})
}

// waitForLateVM returns when the VM to replace runs on its host. The schedule prefers the VM
// whose migration has ended last, so a short delay of that migration would fail the deletion.
func (r *run) waitForLateVM(ctx context.Context, action schedule.ReplaceVM) {
	ctx, cancel := context.WithTimeout(ctx, migrationRetryTimeout)
	defer cancel()
	id := r.history.getVM(action.VM).ID
	isRunning := func(status hypervisor.VMStatus) bool { return status.Spec.ID == id && !status.Paused }
	for {
		// The deletion reports an error or the timeout.
		statuses, err := r.getHypervisor(action.Source).List(ctx)
		if err != nil || slices.ContainsFunc(statuses, isRunning) || !wait.Sleep(ctx, replacementPollInterval) {
			return
		}
	}
}

// followReplacement tells this machine's clients of a replacement that another machine carries out.
func (r *run) followReplacement(ctx context.Context, action schedule.ReplaceVM) (err error) {
	r.clients.RemoveVM(action.VM, true)
	old := r.history.getVM(action.VM)
	replacement := r.deriveReplacement(old, action)
	r.history.addVM(action.VM, replacement)
	if !r.hasClients() {
		return nil
	}
	for isRunning := false; !isRunning; {
		if err := wait.SleepOrFail(ctx, replacementPollInterval); err != nil {
			return err
		}
		statuses, _ := r.getHypervisor(action.Destination).List(ctx)
		isRunning = slices.ContainsFunc(statuses, func(status hypervisor.VMStatus) bool { return status.Spec.ID == replacement.ID })
	}
	var token string
	if tenant := replacement.overlay.Tenant; tenant != old.overlay.Tenant {
		token, err = r.createToken(ctx, tenant)
	}
	r.clients.ReplaceVM(action.VM, replacement.describeForTraffic(), token)
	return err
}
