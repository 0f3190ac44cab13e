package runner

import (
	"context"
	"fmt"
	"time"

	"github.com/ovgate/ovgate/internal/sim/alarm"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/schedule"
)

// driver connects the scheduler to the clock and to the fleet. One goroutine owns it. Each action
// runs in a task of its own, so that a slow host delays no other action.
type driver struct {
	*run
	scheduler *schedule.Scheduler
	// events carries the results of actions to the owning goroutine. It is never closed.
	events chan func()
	// lossTimes holds the time of each host's last old_host_loss.
	lossTimes map[int]int64
}

// driveSchedule executes the schedule until ctx ends.
func (r *run) driveSchedule(ctx context.Context) {
	countSessions := func(vm int) int { return r.clients.CountSessions(r.history.getVM(vm).ID) }
	d := &driver{run: r, scheduler: schedule.New(r.workload, r.plan, countSessions), events: make(chan func()), lossTimes: map[int]int64{}}
	wakeup := alarm.New(func() { d.postEvent(ctx, func() {}) })
	defer wakeup.Set(0)
	for {
		for _, action := range d.scheduler.Advance(r.getOffset(monotime.Now())) {
			d.startAction(ctx, action)
		}
		if deadline, found := d.scheduler.GetDeadline(); found {
			wakeup.Set(r.getInstant(deadline))
		}
		select {
		case event := <-d.events:
			event()
		case <-ctx.Done():
			return
		}
	}
}

func (d *driver) postEvent(ctx context.Context, event func()) {
	select {
	case d.events <- event:
	case <-ctx.Done():
	}
}

func (d *driver) getCurrentOffset() time.Duration { return d.getOffset(monotime.Now()) }

func (d *driver) startAction(ctx context.Context, action schedule.Action) {
	switch action := action.(type) {
	case schedule.Migrate:
		d.startTask(ctx, fmt.Sprintf("migration %d from %s", action.Index, cluster.HostName(action.Source)), func() error {
			d.notifyPause(action)
			position, endTime, err := d.migrateVM(ctx, action)
			d.postEvent(ctx, func() { d.scheduler.FinishMigration(d.getOffset(endTime), action.VM, position) })
			return err
		})
	case schedule.ReplaceVM:
		d.startTask(ctx, "vm_delete_reuse on "+cluster.HostName(action.Source), func() error {
			position, err := d.replaceVM(ctx, action)
			d.postEvent(ctx, func() { d.scheduler.FinishReplacement(d.getCurrentOffset(), action.VM, position) })
			return err
		})
	case schedule.StopHost:
		stopTime := monotime.Now()
		d.history.setHostStopped(action.Host, true)
		if action.Lost {
			d.lossTimes[action.Host] = stopTime
		}
		d.startTask(ctx, "stop of "+cluster.HostName(action.Host), func() error {
			if err := d.rebootHost(ctx, action, stopTime); err != nil || !action.Restarts {
				return err
			}
			d.postEvent(ctx, func() { d.scheduler.FinishHostStart(d.getCurrentOffset(), action.Host) })
			return nil
		})
	case schedule.LoseVM:
		lossTime, isScheduled := d.lossTimes[action.Host]
		if !isScheduled {
			lossTime = monotime.Now()
			d.addViolation("promise: %s was lost, although no fault stopped %s", d.history.getVM(action.VM).Name, cluster.HostName(action.Host))
		}
		d.startTask(ctx, "report of a VM lost with "+cluster.HostName(action.Host), func() error { return d.reportLostVM(ctx, action.VM, lossTime) })
	case schedule.Skip:
		d.recordSkip(action)
	}
}

func (r *run) recordSkip(action schedule.Skip) {
	if action.Excused {
		r.printf("%s is skipped: %s", action.Field, action.Reason)
		r.history.incrementCount("skipped_scripted_migration_count")
	} else {
		r.addViolation("goal: %s did not take place: %s", action.Field, action.Reason)
	}
}
