package libvirt

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/hypervisor/qemu"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// checkInterval separates the checks of a domain without events. They call libvirt only if something is due.
	checkInterval = time.Second
	// retryInterval follows a check that has failed.
	retryInterval = 250 * time.Millisecond
	// problemDelay hides the errors of a domain that is just starting or exiting.
	problemDelay = time.Second
)

// domain makes the agent agree with one libvirt domain, on a goroutine of its own.
type domain struct {
	manager *Manager
	uuid    uuid.UUID
	signal  wait.Signal

	// isChanged is set while description may be outdated.
	isChanged atomic.Bool
	// isReconciling is set from before isChanged is cleared until the description has been applied.
	isReconciling atomic.Bool
	// isInactive is set while the last read has found no process. It is cleared before isChanged is.
	isInactive atomic.Bool
	// isOfferDisclosed is set once a migration has copied the offer to another host.
	isOfferDisclosed atomic.Bool
	// isReportDue is set when the directory's answer may have changed.
	isReportDue atomic.Bool
	// follower stays set after its end, until the goroutine has recorded the exit.
	follower atomic.Pointer[qemu.Follower]
	// eventCause holds the exitCause of the last Stopped event, until the goroutine takes it.
	eventCause atomic.Int32
	// abandonment is the last statement of a destination since the last migration began, or nil.
	abandonment atomic.Pointer[abandonment]
	problem     atomic.Pointer[string]
	// fallback is nil without one. Only the goroutine replaces it, under Manager.mutex.
	fallback *fallbackGrant

	// The other fields belong to the goroutine.
	description  description
	failingSince time.Time
	exits        []exit
	reporter     reporter
	written      writtenOffer
	// announcedFollower is the last one for which announceIncoming was started.
	announcedFollower *qemu.Follower
	// endedRunProcess is the process_start of a process whose metadata belongs to a run that has ended.
	endedRunProcess string
}

func newDomain(manager *Manager, id uuid.UUID) *domain {
	d := &domain{manager: manager, uuid: id, signal: wait.NewSignal()}
	d.isChanged.Store(true)
	return d
}

func (d *domain) markChanged() {
	d.isChanged.Store(true)
	d.signal.Notify()
}

func (d *domain) setFollowerState(state qemu.State) {
	if follower := d.follower.Load(); follower != nil {
		follower.SetState(state, trigger)
	}
}

// handleLifecycleEvent runs on the goroutine that reads events, since that of the domain may be waiting for libvirt.
func (d *domain) handleLifecycleEvent(event golibvirt.DomainEventLifecycleMsg) {
	switch golibvirt.DomainEventType(event.Event) {
	case golibvirt.DomainEventSuspended:
		d.setFollowerState(qemu.StateStopped)
		if follower := d.follower.Load(); follower != nil && golibvirt.DomainEventSuspendedDetailType(event.Detail) == golibvirt.DomainEventSuspendedPostcopy {
			d.manager.Followers.AddDeparture(follower.GetRecord())
		}
	case golibvirt.DomainEventStopped:
		// A live follower has a later process than that of the event.
		if follower := d.follower.Load(); follower == nil || follower.HasEnded() {
			d.eventCause.Store(int32(getEventCause(event.Detail)))
		}
	}
}

func (d *domain) run() {
	for {
		err := d.reconcile()
		d.recordProblem(err)
		isGone := err == nil && d.description.status == (status{}) && d.follower.Load() == nil && len(d.exits) == 0 && !d.reporter.mayHaveStartedRun
		if isGone && d.manager.removeDomain(d) {
			return
		}
		interval := checkInterval
		if err != nil && d.problem.Load() == nil {
			interval = retryInterval
		}
		if !d.signal.WaitUntil(d.manager.ctx, time.Now().Add(interval)) {
			return
		}
	}
}

func (d *domain) recordProblem(err error) {
	switch {
	case err == nil, errors.Is(err, errDisconnected), errors.Is(err, errJobActive):
		d.failingSince = time.Time{}
		d.problem.Store(nil)
	case d.failingSince.IsZero():
		d.failingSince = time.Now()
	case time.Since(d.failingSince) >= problemDelay:
		name := cmp.Or(d.description.name, d.uuid.String())
		problem := fmt.Sprintf("domain %s: %s", name, err)
		if d.problem.Swap(&problem) == nil {
			d.manager.Logger.Warn("a libvirt domain has a problem", "domain", name, "error", err)
		}
	}
}

// reconcile takes every step that is due. It is idempotent.
func (d *domain) reconcile() error {
	d.isReconciling.Store(true)
	defer d.isReconciling.Store(false)
	if err := d.releaseEndedFollower(); err != nil {
		return err
	}
	if d.isChanged.Load() || d.description.isUnclassified {
		d.isInactive.Store(false)
		d.isChanged.Store(false)
		described, err := d.manager.describeDomain(d.uuid)
		if err == nil {
			err = d.classifyPause(&described)
		}
		if err != nil {
			d.isChanged.Store(true)
			return err
		}
		d.description = described
		d.isInactive.Store(!described.isActive())
	}
	exitErr := d.resolveExits()
	if d.follower.Load() == nil && d.description.hasProcess() {
		if err := d.followOffer(); err != nil {
			d.isChanged.Store(true)
			return err
		}
	}
	reportErr := d.reportRun()
	follower := d.follower.Load()
	if follower == nil || follower.GetRecord().ProcessStart != d.description.processStart {
		return cmp.Or(reportErr, exitErr)
	}
	return cmp.Or(d.updateFollower(follower), d.description.interfaceErr, follower.CheckInterfaces(), reportErr, exitErr)
}

func (d *domain) updateFollower(follower *qemu.Follower) error {
	// After an event, the description may be older than what the follower knows.
	if d.isChanged.Load() {
		return nil
	}
	follower.SetState(d.description.getGuestState(), trigger)
	if phase, isKnown := d.description.getMigrationPhase(d.isOfferDisclosed.Load()); isKnown {
		follower.SetMigrationPhase(phase)
	}
	if err := follower.SetInterfaces(d.description.interfaces); err != nil {
		d.isChanged.Store(true)
		return err
	}
	rateErr := follower.SetOutboundRate(d.description.getOutboundRate(follower.GetRecord().Process.Mac))
	if d.description.status == (status{golibvirt.DomainPaused, int32(golibvirt.DomainPausedPostcopy)}) {
		d.manager.Followers.AddDeparture(follower.GetRecord())
	}
	if !d.description.isSettled() {
		d.startAnnouncingIncoming(follower)
		return rateErr
	}
	d.manager.Followers.RemoveDeparture(follower.ID)
	return cmp.Or(d.renewOffer(follower), rateErr)
}

// followProcess completes record, which has the VM, its epochs and the run, and follows the described process.
func (d *domain) followProcess(record *ovgatev1.QEMURecord) error {
	record.Process = &ovgatev1.QEMUProcess{Pid: int32(d.description.pid), Mac: d.description.getMAC()}
	record.ProcessStart = d.description.processStart
	record.Domain.Uuid = d.uuid.String()
	record.Domain.RestoredPaused = d.description.isRestoredPaused
	record.Domain.Interfaces = d.description.interfaces
	follower, err := d.manager.Followers.AddFollower(record)
	if err != nil {
		return err
	}
	d.follower.Store(follower)
	d.reporter.mayHaveStartedRun = false
	d.eventCause.Store(int32(causeUnknown))
	d.isOfferDisclosed.Store(false)
	for _, ended := range d.exits {
		if ended.vm == follower.ID {
			// The guest may return from a host whose agent has never had them. Only a follower that has ended refuses them.
			_ = follower.AddConnections(ended.connections, false)
		}
	}
	d.removeExits(follower.ID)
	d.manager.Logger.Info("following a libvirt domain", "domain", d.description.name, "vm", follower.ID)
	return nil
}
