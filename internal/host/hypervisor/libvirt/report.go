package libvirt

import (
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/hypervisor/process"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

const (
	// A failed report is repeated after the time for which it has failed, within these limits.
	minReportDelay = time.Second
	maxReportDelay = 10 * time.Second
	// confirmationInterval separates the reports that no session waits for. They repair what nothing else has noticed.
	confirmationInterval = 5 * time.Minute
	// unlistedTimeout lies between one and two rounds of the control nodes' inventory.
	unlistedTimeout = 3 * time.Second
	// maxAbsentCount bounds Manager.absent. A full set is emptied.
	maxAbsentCount = 4096
)

// reporter repeats one report of a domain to the directory. The calls have their own goroutine, so that
// no migration waits for the control plane.
type reporter struct {
	// processStart and request identify the report. Another value starts a new reporter.
	processStart string
	request      *ovgatev1.ReportDomainRequest
	// pending is not nil while a call is in progress, and has capacity for its answer.
	pending                     chan reportAnswer
	sentAt, dueAt, failingSince time.Time
	err                         error
	// mayHaveStartedRun is set from the report of a run without a follower until its follower exists or the directory refuses it.
	mayHaveStartedRun bool
}

type reportAnswer struct {
	vm  *ovgatev1.VMIdentity
	err error
}

// NoteAbsentVM takes a location that the directory has on this host, for a VM that is not here. A new one comes
// from an import or a placement, which may be that of a domain that waits for it.
func (manager *Manager) NoteAbsentVM(location model.Location) {
	manager.mutex.Lock()
	defer manager.mutex.Unlock()
	if manager.absent[location] || len(manager.domains) == 0 {
		return
	}
	if len(manager.absent) >= maxAbsentCount {
		clear(manager.absent)
	}
	manager.absent[location] = true
	for _, d := range manager.domains {
		d.isReportDue.Store(true)
		d.signal.Notify()
	}
}

// NoteInventory takes a part of the VMs that the directory has on this host.
func (manager *Manager) NoteInventory(locations []*ovgatev1.Location) {
	now := time.Now()
	for _, location := range locations {
		id, _ := model.DecodeVMID(location.VmId) // No follower has the zero ID.
		if follower := manager.Followers.GetFollower(id); follower != nil {
			follower.ListedAt.Store(&now)
		}
	}
	manager.mutex.Lock()
	defer manager.mutex.Unlock()
	manager.inventoryAt = now
}

// isUnlisted reports whether the inventory has left the followed VM out since the last report. Nothing else tells a host of `ovgate vm delete`.
func (d *domain) isUnlisted() bool {
	follower := d.follower.Load()
	if follower == nil {
		return false
	}
	d.manager.mutex.Lock()
	cutoff := d.manager.inventoryAt.Add(-unlistedTimeout)
	d.manager.mutex.Unlock()
	listedAt := follower.ListedAt.Load()
	return d.reporter.sentAt.Before(cutoff) && (listedAt == nil || listedAt.Before(cutoff))
}

// RepeatReports reports every domain again, for a directory that may have lost its run, or that it is shut off.
func (manager *Manager) RepeatReports() {
	for _, d := range manager.listDomains() {
		d.isReportDue.Store(true)
		d.signal.Notify()
	}
}

// addClaim returns a copy of request with this host's proof that it owns the ID in use, if it has one.
func (manager *Manager) addClaim(request *ovgatev1.ReportDomainRequest) *ovgatev1.ReportDomainRequest {
	request = proto.CloneOf(request)
	if id, err := model.DecodeVMID(request.VmId); err == nil {
		if claim := manager.Agent.GetClaim(id); claim.Location.State != 0 {
			request.Claim = wire.EncodeClaim(claim)
		}
	}
	return request
}

// sendReport returns the VM of the reported run. It confirms the stop of a VM that has never run, unless a gateway knows that it has moved.
// For a domain that is shut off, it returns a VM that has run and that the other nodes have on this host.
func (manager *Manager) sendReport(request *ovgatev1.ReportDomainRequest) (*ovgatev1.VMIdentity, error) {
	request = manager.addClaim(request)
	vm, err := manager.Controls.ReportDomain(manager.ctx, request)
	if err != nil || vm == nil || !request.ConfirmsStop {
		return vm, err
	}
	id, err := model.ParseVMID(vm.Id)
	if err != nil {
		return nil, err
	}
	known, err := manager.Agent.FindLocation(manager.ctx, id)
	if err != nil {
		return nil, err
	}
	if known.State != model.StateDeleted && known.Epoch > 1 {
		// An operator may have placed the VM on a host that has only an old definition.
		mayBePlacement := known.Generation != 0 && known.Source == ""
		if self := manager.Agent.Host().Name; known.GetOwner() != self || known.Host.Name != self || mayBePlacement {
			return nil, nil
		}
		return vm, nil
	}
	return manager.Controls.ReportDomain(manager.ctx, &ovgatev1.ReportDomainRequest{ProviderId: request.ProviderId, ConfirmsStop: true, VmId: id[:]})
}

// buildReport returns nil while it is open whether the guest stays here.
func (d *domain) buildReport() *ovgatev1.ReportDomainRequest {
	request := &ovgatev1.ReportDomainRequest{ProviderId: d.uuid.String()}
	follower := d.follower.Load()
	switch {
	case d.description.status == status{}:
		return nil
	case !d.description.hasProcess():
		request.ConfirmsStop = true
	case d.description.isIdleArrival && follower != nil:
		// Without an ID in use, this asks whether the run has ended.
		request.RunId, request.Inherited = follower.GetRecord().Domain.RunId, true
	case !d.description.isSettled():
		return nil
	case follower != nil:
		run := follower.GetRecord().Domain
		request.RunId, request.Inherited, request.VmId = run.RunId, run.Inherited, follower.ID[:]
	case d.reporter.processStart == d.description.processStart:
		return d.reporter.request
	default:
		runID := uuid.New()
		request.RunId = runID[:]
	}
	return request
}

// reportRun applies the directory's last answer, and starts the next call if that is due.
func (d *domain) reportRun() error {
	// Only the answer tells the ID of a run whose process has exited meanwhile.
	hasMissedRun := d.reporter.mayHaveStartedRun && d.reporter.processStart != d.description.processStart && d.follower.Load() == nil
	request := d.reporter.request
	if !hasMissedRun {
		if request = d.buildReport(); request == nil {
			return nil
		}
		if d.reporter.processStart != d.description.processStart || !proto.Equal(request, d.reporter.request) {
			d.reporter = reporter{processStart: d.description.processStart, request: request}
		}
	}
	select {
	case answer := <-d.reporter.pending:
		d.reporter.pending = nil
		defer d.signal.Notify()
		err := answer.err
		isRefused := connect.CodeOf(err) == connect.CodeFailedPrecondition
		switch {
		case hasMissedRun && (err == nil || isRefused):
			if answer.vm != nil {
				d.addExit(&ovgatev1.QEMURecord{Vm: answer.vm}, causeStopped)
			}
			d.reporter = reporter{}
			return nil
		case isRefused:
			d.reporter.mayHaveStartedRun = false
		case err == nil && d.description.hasProcess():
			err = d.applyAnswer(answer.vm)
		case answer.vm != nil:
			d.addUnrecordedExit(answer.vm)
		}
		d.reporter.scheduleRepeat(err, d.reporter.processStart != "", time.Now())
		return d.reporter.err
	default:
	}
	if d.reporter.pending == nil && (d.isReportDue.Swap(false) || time.Now().After(d.reporter.dueAt) || d.isUnlisted()) {
		pending := make(chan reportAnswer, 1)
		d.reporter.pending, d.reporter.sentAt = pending, time.Now()
		d.reporter.mayHaveStartedRun = len(request.RunId) > 0 && d.follower.Load() == nil
		sent := proto.CloneOf(request)
		sent.ProcessAgeMs = process.GetAge(d.reporter.processStart).Milliseconds()
		d.manager.goroutines.Go(func() {
			vm, err := d.manager.sendReport(sent)
			pending <- reportAnswer{vm, err}
			d.signal.Notify()
		})
	}
	return d.reporter.err
}

// scheduleRepeat ignores the error of a domain that is shut off, which need not be registered.
func (current *reporter) scheduleRepeat(err error, hasProcess bool, now time.Time) {
	delay := confirmationInterval
	if err == nil || !hasProcess {
		current.err = nil
	} else {
		if current.err == nil {
			current.failingSince = now
		}
		current.err = err
		delay = min(max(now.Sub(current.failingSince), minReportDelay), maxReportDelay)
	}
	current.dueAt = now.Add(delay/2 + rand.N(delay/2))
}

// applyAnswer takes the VM of the reported run, which is nil if the run has ended.
func (d *domain) applyAnswer(vm *ovgatev1.VMIdentity) error {
	follower := d.follower.Load()
	switch {
	case follower != nil && !proto.Equal(vm, follower.GetRecord().Vm):
		return d.releaseFollower(follower, causeRunEnded)
	case follower != nil:
		return nil
	case vm == nil:
		d.reporter = reporter{}
		return nil
	}
	// A VM that has a greater epoch on this host learns it from the gateways or the directory.
	if err := d.followProcess(&ovgatev1.QEMURecord{Vm: vm, Epoch: 1, Domain: &ovgatev1.DomainRecord{RunId: d.reporter.request.RunId}}); err != nil {
		return fmt.Errorf("attach VM %s: %w", vm.Id, err)
	}
	return nil
}
