package qemu

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// reservedEpochGap separates the epoch that an offer reserves from the source's.
//
// QEMU moves a guest without a handoff between the agents, and each agent learns of it late or
// never. So the destination announces the reserved epoch, and only once its guest has run. The
// source spends two epochs on each stop that ends without a move, and stays below the reserved one.
// Whatever it has announced, and in whichever order, the destination's location outranks it.
const reservedEpochGap = 1000

// maxConnectionListSize is the size of the largest offer that the API accepts.
const maxConnectionListSize = 32 << 20

// getEpochsLocked returns the epoch at which the VM runs here, and the greatest that this host has used or reserved.
func (f *Follower) getEpochsLocked() (current, last model.Epoch) {
	entry := f.agent.GetEntry(f.ID)
	current = max(entry.Location.Epoch, model.Epoch(f.record.Epoch))
	return current, max(current, entry.GrantedEpoch, model.Epoch(f.record.ReservedEpoch))
}

// changeRecordLocked saves a changed copy of the record, and then adopts it.
func (f *Follower) changeRecordLocked(change func(record *ovgatev1.QEMURecord)) error {
	record := proto.CloneOf(f.record)
	change(record)
	if !proto.Equal(record, f.record) {
		if err := f.set.saveRecord(record); err != nil {
			return err
		}
		f.record = record
	}
	return f.agent.UpdateTable(f.reserveLocked)
}

// reserveLocked gives the table the offer whose destination is known, or its end.
func (f *Follower) reserveLocked(table *placement.Table, now time.Time) error {
	if f.record.Destination == nil {
		return table.Reserve(now, f.ID, model.Host{}, 0)
	}
	return table.Reserve(now, f.ID, wire.DecodeHost(f.record.Destination), model.Epoch(f.record.ReservedEpoch))
}

// Offer replaces any earlier offer with one whose epoch outranks it.
func (f *Follower) Offer(destination model.Host) (offer []byte, err error) {
	err = f.runCommand(func() (err error) {
		offer, err = f.offerLocked(destination)
		return err
	})
	return offer, err
}

func (f *Follower) offerLocked(destination model.Host) ([]byte, error) {
	if entry := f.agent.GetEntry(f.ID); entry.Role == placement.RoleForwarding && !entry.Prepared {
		return nil, fmt.Errorf("offer VM %s: it has moved to host %s: %w", f.ID, entry.Location.Host.Name, placement.ErrConflict)
	}
	if err := f.agent.UpdateTable(func(table *placement.Table, _ time.Time) error { return table.CheckDeparture("offer", f.ID) }); err != nil {
		return nil, err
	}
	// The guest may have run on the earlier destination. The gateways must learn of that rollback before the guest moves on.
	if f.usedEpoch == f.record.ReservedEpoch {
		if err := f.withdrawLocked(); err != nil {
			return nil, err
		}
	}
	current, last := f.getEpochsLocked()
	if err := f.changeRecordLocked(func(record *ovgatev1.QEMURecord) {
		recordWithdrawal(record)
		record.ReceivedOffer = nil
		record.Destination = wire.EncodeHost(destination)
		record.ReservedEpoch = uint64(last + reservedEpochGap)
	}); err != nil {
		return nil, err
	}
	message, err := f.agent.NewOffer(f.record.Vm, current+1, destination)
	if err != nil {
		return nil, err
	}
	message.Connections, message.Fences = conntrack.SplitEncoding(f.encodeConnectionsLocked())
	message.ReservedEpoch = f.record.ReservedEpoch
	return proto.Marshal(message)
}

// Withdraw makes the VM outrank the offer's destination from the time at which it runs here.
func (f *Follower) Withdraw() error { return f.runCommand(f.withdrawLocked) }

func (f *Follower) withdrawLocked() error {
	if f.record.Destination == nil {
		return nil
	}
	_, last := f.getEpochsLocked()
	if err := f.changeRecordLocked(Epochs{Running: last + 1}.replaceOffer); err != nil || f.agent.GetEntry(f.ID).Role != placement.RoleRunning {
		return err
	}
	return f.activateLocked("withdraw")
}

// Epochs describes a standing offer, which is one whose destination is not known yet.
type Epochs struct {
	// Running is the source's epoch, and Reserved the destination's.
	Running, Reserved model.Epoch
}

// recordWithdrawal precedes the end of the record's offer. Its destination may have run a copy of the guest.
func recordWithdrawal(record *ovgatev1.QEMURecord) {
	if record.Destination != nil {
		record.WithdrawnEpoch = cmp.Or(record.WithdrawnEpoch, record.ReservedEpoch)
	}
}

func (epochs Epochs) replaceOffer(record *ovgatev1.QEMURecord) {
	recordWithdrawal(record)
	record.Epoch = uint64(epochs.Running)
	record.ReservedEpoch = uint64(epochs.Reserved)
	record.ReceivedOffer = nil
	record.Destination = nil
}

// PlanStandingOffer returns the epochs for CommitStandingOffer, and changes nothing. They outrank the
// present offer if isDisclosed is set or a destination has used it.
func (f *Follower) PlanStandingOffer(isDisclosed bool) Epochs {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	current, last := f.getEpochsLocked()
	epochs := Epochs{Running: current, Reserved: model.Epoch(f.record.ReservedEpoch)}
	if isDisclosed || f.record.Destination != nil || f.agent.GetEntry(f.ID).GrantedEpoch > current {
		epochs.Running = last + placement.SpareEpochOffset + 1
	}
	if epochs.Reserved < epochs.Running+reservedEpochGap/2 {
		epochs.Reserved = epochs.Running + reservedEpochGap
	}
	return epochs
}

// CommitStandingOffer withdraws every earlier offer. The caller knows that no migration uses one, and that the guest is here.
func (f *Follower) CommitStandingOffer(epochs Epochs, guestMAC string) error {
	return f.runCommand(func() error {
		if err := f.changeRecordLocked(func(record *ovgatev1.QEMURecord) {
			epochs.replaceOffer(record)
			record.Process.Mac = guestMAC
		}); err != nil {
			return err
		}
		return f.activateLocked("withdraw")
	})
}

// ApplySpareGrant takes the VM from a host that has announced it under the same offer. The caller has
// replaced that offer and knows that the guest is here, so the other host had it earlier.
func (f *Follower) ApplySpareGrant() error {
	return f.runCommand(func() error {
		if f.record.Domain.SpareGrant == nil || f.record.Domain.SpareGrantRevoked {
			return nil
		}
		spare, err := wire.DecodeGrant(f.record.Domain.SpareGrant)
		if err != nil {
			return err
		}
		return f.agent.UpdateTable(func(table *placement.Table, now time.Time) error {
			if table.ApplySpareGrant(now, spare) {
				f.set.Logger.Info("the previous host has not replaced the domain's offer; using the spare grant", "vm", f.ID)
			}
			return nil
		})
	})
}

// RevokePreviousOffer states an epoch above those at which the previous host, or a reader of its offer, can claim the VM.
// It does so once for each arrival. The caller has replaced that offer and knows that the guest is here.
func (f *Follower) RevokePreviousOffer() error {
	return f.runCommand(func() error {
		entry := f.agent.GetEntry(f.ID)
		if f.record.Domain.SpareGrant == nil || f.record.Domain.SpareGrantRevoked || f.record.Destination != nil || !entry.Accepted || entry.Location.State != model.StateRunning {
			return nil
		}
		epoch := entry.Location.Epoch + placement.SpareEpochOffset + 1
		if err := f.changeRecordLocked(func(record *ovgatev1.QEMURecord) { record.Epoch, record.Domain.SpareGrantRevoked = uint64(epoch), true }); err != nil {
			return err
		}
		return f.agent.UpdateTable(func(table *placement.Table, now time.Time) error {
			table.RaiseEpoch(now, f.ID, epoch)
			return nil
		})
	})
}

// AcceptDestination records that destination has the standing offer with reservedEpoch, and returns the VM's connections.
func (f *Follower) AcceptDestination(destination model.Host, reservedEpoch model.Epoch) (connections []byte, err error) {
	err = f.runCommand(func() error {
		if current, last := f.getEpochsLocked(); reservedEpoch <= current || reservedEpoch < last {
			return fmt.Errorf("the offer of VM %s has epoch %d, and epoch %d is in use: %w", f.ID, reservedEpoch, last, placement.ErrConflict)
		}
		connections = f.encodeConnectionsLocked()
		if wire.DecodeHost(f.record.Destination) == destination && f.record.ReservedEpoch == uint64(reservedEpoch) {
			return nil
		}
		if err := f.changeRecordLocked(func(record *ovgatev1.QEMURecord) {
			record.ReceivedOffer = nil
			record.Destination = wire.EncodeHost(destination)
			record.ReservedEpoch = uint64(reservedEpoch)
		}); err != nil {
			return err
		}
		return f.applyStateLocked("destination")
	})
	return connections, err
}

func (f *Follower) encodeConnectionsLocked() []byte {
	// At most one of the two has any.
	return append(f.connections.Encode(), f.agent.EncodeConnections(f.ID)...)
}

// AddConnections takes a part of the source's list of connections. The source repeats the list, and
// a prepared follower keeps the last two, so a lost part costs nothing. The last list may follow the guest.
func (f *Follower) AddConnections(part []byte, isFirst bool) error {
	return f.runCommand(func() (err error) {
		if !f.agent.GetEntry(f.ID).Prepared {
			return f.agent.AddConnections(f.ID, part)
		}
		if isFirst {
			f.connections = conntrack.Table{}
			err = f.connections.AddUnverified(f.lastConnectionList)
			f.lastConnectionList = nil
		}
		if len(f.lastConnectionList) > maxConnectionListSize {
			return fmt.Errorf("the connections of VM %s exceed %d bytes", f.ID, maxConnectionListSize)
		}
		f.lastConnectionList = append(f.lastConnectionList, part...)
		return cmp.Or(err, f.connections.AddUnverified(part))
	})
}
