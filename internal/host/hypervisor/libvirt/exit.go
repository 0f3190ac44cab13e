package libvirt

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/hypervisor/qemu"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
)

// unknownExitTimeout is the time for which a destination may still claim a VM whose process has exited for
// an unknown cause. It equals the gateways' default host timeout, which ends the VM's sessions anyway.
const unknownExitTimeout = 5 * time.Minute

// exitCause is why a domain's process is no longer followed.
type exitCause int32

const (
	causeUnknown exitCause = iota
	causeMigrated
	// causeStopped means that the guest in this process has ended. A copy may have left before.
	causeStopped
	// causeSaved is causeStopped after a save or a snapshot, whose iterations libvirt reports like those of a migration.
	causeSaved
	// causeRunEnded means that the other nodes no longer know the domain by this VM ID.
	causeRunEnded
)

func getEventCause(detail int32) exitCause {
	switch golibvirt.DomainEventStoppedDetailType(detail) {
	case golibvirt.DomainEventStoppedMigrated:
		return causeMigrated
	case golibvirt.DomainEventStoppedSaved, golibvirt.DomainEventStoppedFromSnapshot:
		return causeSaved
	}
	return causeStopped
}

// getExitCause returns what the present state says about an earlier process whose event was missed.
func (described description) getExitCause() exitCause {
	switch {
	case described.isSettled() && described.offer == nil:
		return causeStopped // Only a migration keeps the offer.
	case described.state != golibvirt.DomainShutoff:
		return causeUnknown
	}
	switch golibvirt.DomainShutoffReason(described.reason) {
	case golibvirt.DomainShutoffMigrated:
		return causeMigrated
	case golibvirt.DomainShutoffShutdown, golibvirt.DomainShutoffDestroyed, golibvirt.DomainShutoffCrashed:
		return causeStopped
	case golibvirt.DomainShutoffSaved, golibvirt.DomainShutoffFromSnapshot:
		return causeSaved
	}
	return causeUnknown
}

// exit is the end of a process whose VM may have stopped or moved.
type exit struct {
	vm     model.VMID
	record *ovgatev1.QEMURecord
	time   time.Time
	cause  exitCause
	// isAbandoned is set if the record's destination has stated that it has no copy of the guest.
	isAbandoned bool
	// connections is nil unless this agent has followed the process.
	connections []byte
	// unclaimed and stopWatching are the results of watchDeparture, or nil unless the guest may have migrated.
	unclaimed    context.Context
	stopWatching context.CancelFunc
}

type exitAction int

const (
	actionWait exitAction = iota
	// actionForget removes the record, once another host has claimed the VM.
	actionForget
	// actionStop ends the VM ID, unless another node knows a new owner.
	actionStop
)

// chooseAction decides about the VM, for which this host has role. A stop is final, and a destination
// whose agent is down cannot object, so it needs evidence that no copy of the guest runs elsewhere.
func (ended exit) chooseAction(role placement.Role, now time.Time) exitAction {
	switch {
	case ended.cause == causeMigrated:
		return actionForget
	case ended.cause == causeRunEnded, now.Sub(ended.time) >= unknownExitTimeout:
		return actionStop
	case ended.cause == causeUnknown:
		return actionWait
	case ended.record.Domain.GetMigrationPhase() == ovgatev1.MigrationPhase_MIGRATION_PHASE_POSTCOPY:
		return actionStop
	case ended.record.ReceivedOffer != nil:
		return actionWait // The source continues a guest whose destination has failed.
	case role == placement.RoleForwarding && !ended.isAbandoned, ended.mayBeLeftover():
		return actionWait // The guest was paused for a migration, which may have succeeded.
	}
	return actionStop
}

// mayBeLeftover reports whether the guest had stopped for a migration whose destination has not denied having it.
// Unlike the VM's role, that needs no running agent on the destination.
func (ended exit) mayBeLeftover() bool {
	return ended.record.Domain.GetMigrationPhase() == ovgatev1.MigrationPhase_MIGRATION_PHASE_SWITCHOVER && !ended.isAbandoned && ended.cause != causeSaved
}

// mayHaveMigrated allows for the event that names the cause, which follows the exit.
func (ended exit) mayHaveMigrated(now time.Time) bool {
	isUncertain := ended.cause == causeUnknown || (ended.cause == causeStopped && ended.mayBeLeftover())
	return ended.cause == causeMigrated || (isUncertain && now.Sub(ended.time) >= checkInterval)
}

func (d *domain) addExit(record *ovgatev1.QEMURecord, cause exitCause) {
	id, _ := model.ParseVMID(record.Vm.GetId()) // Package qemu has validated it.
	if record.Domain.GetMigrated() {
		cause = causeMigrated
	}
	d.exits = append(d.exits, exit{vm: id, record: record, time: time.Now(), cause: cause})
}

// addUnrecordedExit takes a VM that the other nodes have on this host, although its domain is shut off. Without
// a record of its process, only libvirt's reason can show that the guest has ended here.
func (d *domain) addUnrecordedExit(vm *ovgatev1.VMIdentity) {
	id, _ := model.ParseVMID(vm.Id) // sendReport has validated it.
	isKnown := d.manager.Followers.GetFollower(id) != nil || d.manager.Agent.GetEntry(id).Role != placement.RoleNone ||
		slices.ContainsFunc(d.exits, func(ended exit) bool { return ended.vm == id })
	if cause := d.description.getExitCause(); !isKnown && (cause == causeStopped || cause == causeSaved) {
		d.addExit(&ovgatev1.QEMURecord{Vm: vm}, cause)
	}
}

func (d *domain) removeExits(id model.VMID) {
	d.exits = slices.DeleteFunc(d.exits, func(ended exit) bool {
		if ended.vm == id {
			ended.endWatch()
		}
		return ended.vm == id
	})
}

func (ended exit) endWatch() {
	if ended.stopWatching != nil {
		ended.stopWatching()
	}
}

// releaseEndedFollower records the exit of the follower's process, or the deletion of its VM ID.
func (d *domain) releaseEndedFollower() error {
	switch follower := d.follower.Load(); {
	case follower == nil:
	case d.manager.Agent.GetEntry(follower.ID).Deleted:
		return d.releaseFollower(follower, causeRunEnded)
	case follower.HasEnded():
		return d.releaseFollower(follower, causeUnknown)
	}
	return nil
}

func (d *domain) releaseFollower(follower *qemu.Follower, cause exitCause) error {
	if err := d.manager.Followers.RemoveFollower(follower); err != nil {
		return err
	}
	record := follower.GetRecord()
	if cause == causeRunEnded {
		d.endedRunProcess = record.ProcessStart
	} else {
		d.announceAbandonment(follower)
	}
	d.follower.Store(nil)
	d.reporter = reporter{}
	d.addExit(record, cause)
	d.exits[len(d.exits)-1].connections = follower.GetFinalConnections()
	d.markChanged()
	return nil
}

func (d *domain) resolveExits() (err error) {
	eventCause := causeUnknown
	// The event may have arrived after releaseEndedFollower.
	if d.follower.Load() == nil {
		eventCause = exitCause(d.eventCause.Swap(int32(causeUnknown)))
	}
	var unresolved []exit
	for _, ended := range d.exits {
		ended.cause = cmp.Or(ended.cause, eventCause, d.description.getExitCause())
		if stated := d.abandonment.Load(); stated != nil {
			ended.isAbandoned = *stated == abandonment{ended.record.Destination.GetName(), ended.record.ReservedEpoch}
		}
		if ended.mayHaveMigrated(time.Now()) {
			err = cmp.Or(err, d.recordDeparture(&ended))
		}
		isResolved, exitErr := d.resolveExit(ended)
		if isResolved {
			ended.endWatch()
		} else {
			unresolved = append(unresolved, ended)
		}
		err = cmp.Or(err, exitErr)
	}
	d.exits = unresolved
	return err
}

// recordDeparture lets this agent, and after a migration also the next one, grant the VM to its destination.
func (d *domain) recordDeparture(ended *exit) error {
	d.manager.Followers.AddDeparture(ended.record)
	if ended.unclaimed == nil {
		ended.unclaimed, ended.stopWatching = d.watchDeparture(*ended)
	}
	if ended.cause != causeMigrated || ended.record.Domain.Migrated {
		return nil
	}
	ended.record = proto.CloneOf(ended.record)
	ended.record.Domain.Migrated = true
	return d.manager.Followers.ReplaceRecord(ended.record)
}

func (d *domain) resolveExit(ended exit) (isResolved bool, err error) {
	manager := d.manager
	switch ended.chooseAction(manager.Agent.GetEntry(ended.vm).Role, time.Now()) {
	case actionWait:
		return false, nil
	case actionForget:
		if ended.unclaimed.Err() == nil {
			return false, nil
		}
	case actionStop:
		err := manager.Agent.StopVM(manager.ctx, ended.vm)
		if err == nil {
			manager.Logger.Info("the run of a libvirt domain has ended", "domain", d.uuid, "vm", ended.vm)
		} else if !errors.Is(err, placement.ErrConflict) && !errors.Is(err, placement.ErrNotFound) {
			return false, fmt.Errorf("report its stop: %w", err)
		}
	}
	return true, manager.Followers.RemoveRecord(ended.record)
}
