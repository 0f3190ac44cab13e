package qemu

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/hypervisor/process"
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

// departure is a guest that may have left this host for another one. The grant of that host is void if a domain migrates with
// an old offer, and if the source of a QEMU migration continues after the destination has stated further epochs.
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

// retireRecord takes the record of an exited QEMU process. Its file stays if the guest may continue on its source or its destination.
func (set *Set) retireRecord(record *ovgatev1.QEMURecord) error {
	if record.ReceivedOffer == nil && record.Destination == nil {
		return set.RemoveRecord(record)
	}
	set.AddDeparture(record)
	return nil
}

// FindOutstandingOffer returns the record of a plain QEMU process whose guest may have left under its offer, or nil.
func (set *Set) FindOutstandingOffer(id model.VMID) *ovgatev1.QEMURecord {
	set.mutex.Lock()
	f, left := set.byID[id], set.departures[id]
	set.mutex.Unlock()
	var record *ovgatev1.QEMURecord
	switch {
	case f != nil:
		// The guest may have left also in StateRunning, because QMP's events may still be queued.
		record = f.GetRecord()
	case f == nil && left != nil && !set.Agent.GetEntry(id).IsPresent():
		record = left.record
	}
	if record.GetDestination() == nil || record.Domain != nil {
		return nil
	}
	return record
}

// HasUnfollowedDestination reports whether a QEMU process without a follower was started to receive a guest with the given MAC address.
func (set *Set) HasUnfollowedDestination(mac net.HardwareAddr) bool {
	return process.HasProcess(func(pid int, arguments []string) bool {
		return slices.Contains(arguments, "-incoming") && strings.Contains(strings.ToLower(strings.Join(arguments, " ")), mac.String()) &&
			!slices.ContainsFunc(set.ListFollowers(), func(f *Follower) bool { return int(f.GetRecord().Process.Pid) == pid })
	})
}

// WithdrawAfterExit is Follower.Withdraw for a VM whose process has exited.
func (set *Set) WithdrawAfterExit(id model.VMID) error {
	return set.runCommand(func() error {
		record := set.FindOutstandingOffer(id)
		if record == nil || set.byID[id] != nil {
			return fmt.Errorf("no QEMU process is attached for VM %s, and no offer is outstanding: %w", id, placement.ErrNotFound)
		}
		if err := set.RemoveRecord(record); err != nil {
			return err
		}
		set.RemoveDeparture(id)
		return set.Agent.UpdateTable(func(table *placement.Table, _ time.Time) error {
			table.ExcludeDestination(id)
			return nil
		})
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

// removeExpiredDeparture keeps an offer for as long as the other nodes would accept this host's deletion of the VM.
func (set *Set) removeExpiredDeparture(id model.VMID, left *departure) {
	if left.record.Domain == nil && left.record.Destination != nil {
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
		// Only Attach vouches for a plain process at epoch 1, which may be another guest.
		if record := f.GetRecord(); record.Destination == nil && f.GetState() != StateStopped && (record.Domain != nil || record.Epoch > 1) {
			f.agent.RequestGrant(f.ID, record.Domain.GetRunId())
		}
	}
}
