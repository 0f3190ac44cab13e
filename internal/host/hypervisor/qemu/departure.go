package qemu

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// departureRetention is the time for which a host grants a VM after its guest has left.
	departureRetention = time.Hour
	// grantRequestInterval separates the requests of a host whose location is refused.
	grantRequestInterval = 200 * time.Millisecond
)

// departure is a guest whose process has exited, or that has left this host for another one. Its record allows a deletion,
// or a grant to that host. The original grant is void if a domain migrates with an old offer, and if the source
// of a QEMU migration continues after the destination has stated further epochs.
type departure struct {
	record    *ovgatev1.QEMURecord
	expiresAt time.Time
	// grantee is the only host that gets a grant, once one has asked. isSigning is set while its request is in progress.
	grantee   string
	isSigning bool
}

// isEntitled reports whether requester has shown that it may have the guest.
func (left *departure) isEntitled(requester string, runID []byte) bool {
	if left.grantee != "" && left.grantee != requester {
		return false
	}
	if domain := left.record.Domain; domain != nil {
		return len(runID) > 0 && bytes.Equal(runID, domain.RunId)
	}
	offer := &ovgatev1.Transfer{}
	return proto.Unmarshal(left.record.ReceivedOffer, offer) == nil && offer.Source.GetName() == requester
}

// AddDeparture states that the guest of record has left its process. It keeps an earlier statement about that process.
func (set *Set) AddDeparture(record *ovgatev1.QEMURecord) {
	id, _ := model.ParseVMID(record.Vm.GetId()) // addFollower has validated it.
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if known := set.departures[id]; known == nil || known.record.ProcessStart != record.ProcessStart {
		set.departures[id] = &departure{record: record, expiresAt: time.Now().Add(departureRetention)}
	}
}

// RemoveDeparture states that the guest of the VM id is here again.
func (set *Set) RemoveDeparture(id model.VMID) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	delete(set.departures, id)
}

// FindRecord returns the record of the VM's follower, or else that of its last plain QEMU process here, or nil.
func (set *Set) FindRecord(id model.VMID) *ovgatev1.QEMURecord {
	set.mutex.Lock()
	f, left := set.byID[id], set.departures[id]
	set.mutex.Unlock()
	switch {
	case f != nil:
		return f.GetRecord()
	case left != nil && left.record.Domain == nil && !set.Agent.GetEntry(id).IsPresent():
		return left.record
	}
	return nil
}

// ListOffers returns the destination of each VM for which FindRecord has an offer.
func (set *Set) ListOffers() map[model.VMID]model.Host {
	set.mutex.Lock()
	ids := slices.AppendSeq(slices.Collect(maps.Keys(set.byID)), maps.Keys(set.departures))
	set.mutex.Unlock()
	offers := map[model.VMID]model.Host{}
	for _, id := range ids {
		if destination := set.FindRecord(id).GetDestination(); destination != nil {
			offers[id] = wire.DecodeHost(destination)
		}
	}
	return offers
}

// WithdrawAfterExit is Follower.Withdraw for a VM whose process has exited.
func (set *Set) WithdrawAfterExit(id model.VMID) error {
	return set.runCommand(func() error {
		record := proto.CloneOf(set.FindRecord(id))
		if record == nil || set.byID[id] != nil {
			return fmt.Errorf("no QEMU process is attached for VM %s, and this host has no record of an earlier one: %w", id, placement.ErrNotFound)
		}
		record.Destination = nil
		if err := set.saveRecord(record); err != nil {
			return err
		}
		set.RemoveDeparture(id)
		set.AddDeparture(record)
		return nil
	})
}

// RemoveExpiredDepartures does not block. Call it periodically.
func (set *Set) RemoveExpiredDepartures(now time.Time) {
	if !set.commandMutex.TryLock() {
		return
	}
	defer set.commandMutex.Unlock()
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for id, left := range set.departures {
		if now.After(left.expiresAt) && set.ctx.Err() == nil {
			left.expiresAt = now.Add(departureRetention)
			set.goroutines.Go(func() { set.removeExpiredDeparture(id, left) })
		}
	}
}

// removeExpiredDeparture keeps the record of a plain process for as long as the other nodes would accept this host's deletion of the VM.
func (set *Set) removeExpiredDeparture(id model.VMID, left *departure) {
	if left.record.Domain == nil {
		if known, err := set.Agent.FindLocation(set.ctx, id); err != nil || known.GetOwner() == set.Agent.Host().Name {
			return
		}
	}
	// After an error, the next agent finds the file again.
	_ = set.runCommand(func() error {
		set.mutex.Lock()
		isCurrent := set.departures[id] == left
		if isCurrent {
			delete(set.departures, id)
		}
		set.mutex.Unlock()
		if !isCurrent || left.record.Domain != nil {
			return nil
		}
		return set.RemoveRecord(left.record)
	})
}

// SignRequestedGrant answers the host requester. It waits for the other nodes, which must have this host as the owner.
func (set *Set) SignRequestedGrant(requester string, id model.VMID, runID []byte) (grant model.Grant, err error) {
	set.mutex.Lock()
	left := set.departures[id]
	if left == nil || left.isSigning || !left.isEntitled(requester, runID) {
		set.mutex.Unlock()
		return grant, fmt.Errorf("the guest of VM %s has not left for host %s: %w", id, requester, placement.ErrNotFound)
	}
	left.isSigning = true
	set.mutex.Unlock()
	var known model.Location
	if err = set.checkOtherDestination(id, left.record, requester); err == nil {
		known, err = set.Agent.FindLocation(set.ctx, id)
	}
	if err == nil {
		// At the epoch of the current offer, the grant leaves that offer valid.
		err = set.Agent.UpdateTable(func(table *placement.Table, _ time.Time) (err error) {
			// The source of a post-copy migration still has its follower. Without one, the hypervisor's API has attached the VM.
			if table.GetEntry(id).Role == placement.RoleRunning && set.GetFollower(id) == nil {
				return fmt.Errorf("VM %s runs here again: %w", id, placement.ErrConflict)
			}
			grant, err = table.SignRequestedGrant(known, requester, model.Epoch(left.record.ReservedEpoch))
			return err
		})
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	left.isSigning = false
	if err == nil && set.departures[id] != left {
		err = fmt.Errorf("the guest of VM %s has returned: %w", id, placement.ErrConflict)
	}
	if err == nil {
		left.grantee = requester
	}
	return grant, err
}

// checkOtherDestination fails if another host than requester has the offer of record, unless that host denies having the guest.
func (set *Set) checkOtherDestination(id model.VMID, record *ovgatev1.QEMURecord, requester string) error {
	if record.Destination == nil || record.Destination.Name == requester {
		return nil
	}
	if mayHaveGuest, hasAnswer := set.Agent.AskDestination(set.ctx, wire.DecodeHost(record.Destination), id, model.Epoch(record.ReservedEpoch)); mayHaveGuest || !hasAnswer {
		return fmt.Errorf("the guest of VM %s may have left for host %s: %w", id, record.Destination.Name, placement.ErrConflict)
	}
	return nil
}

// requestGrants asks the recorded owner for the VM whenever the guest is here and its location is refused.
func (f *Follower) requestGrants() {
	for wait.Sleep(f.ctx, grantRequestInterval) {
		// Only Attach vouches for a plain process at its first epoch, which may be another guest.
		if record := f.GetRecord(); record.Destination == nil && f.GetState() != StateStopped && (record.Domain != nil || record.Epoch > getAttachEpoch(record)) {
			f.agent.RequestGrant(f.ID, record.Domain.GetRunId())
		}
	}
}
