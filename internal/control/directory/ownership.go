package directory

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// GetOwnership returns the location and the outstanding grants of a VM. It is zero for an unknown VM,
// and for one that no host has reported.
func (state *State) GetOwnership(id model.VMID) model.Ownership {
	stored, _ := state.GetLocation(id)
	// Both were validated before they were stored.
	location, _ := wire.DecodeLocation(stored)
	grants, _ := wire.DecodeGrants(id, state.VMs[id].GetGrants())
	return model.Ownership{Location: location, Chain: grants}
}

func (state *State) getHostRegistration(name string) model.HostRegistration {
	return wire.DecodeHostRegistration(state.Hosts[name].GetRegistration())
}

// ApplyClaim stores the location of claim if its sender may state it, and returns the VM's ownership
// afterwards. The claim's grants must be verified. The errors are those of model.Ownership.ApplyClaim.
//
// A claim on an unknown ID creates no VM, not even a tombstone. A stop makes two writes.
func (transaction *Transaction) ApplyClaim(claim model.Claim) (model.Ownership, error) {
	id := claim.Location.VM
	vm, stored := transaction.VMs[id], transaction.GetOwnership(id)
	previous := stored
	if stored.Location.State == 0 {
		if vm == nil {
			return stored, model.ErrUnknownVM
		}
		// The first reporter owns a VM that was registered without a host.
		previous.Location = model.Location{VM: id, State: model.StateRunning, Host: model.Host{Name: cmp.Or(vm.StoppedOn, claim.Sender)}}
	}
	current, err := previous.ApplyClaim(claim, transaction.getHostRegistration)
	if err != nil {
		return stored, err
	}
	// The location replaces the grants up to its epoch.
	current.Chain = slices.DeleteFunc(slices.Clone(current.Chain), func(grant model.Grant) bool {
		return grant.IsPlacement() || grant.Epoch <= current.Location.Epoch
	})
	switch {
	case current.Location.State == model.StateDeleted && claim.IsStop && vm != nil:
		transaction.stopVM(vm, claim.Sender)
	case current.Location.State == model.StateDeleted:
		transaction.DeleteVM("", id)
	case current.Location != stored.Location || !slices.Equal(current.Chain, stored.Chain):
		transaction.setOwnership(vm, current)
	}
	return current, nil
}

func (transaction *Transaction) setOwnership(vm *ovgatev1.StoredVM, ownership model.Ownership) *ovgatev1.StoredVM {
	vm = proto.CloneOf(vm)
	vm.Location = wire.EncodeLocation(ownership.Location)
	vm.Grants = wire.EncodeGrants(ownership.Chain...)
	vm.StoppedOn, vm.InventoryHost, vm.DepartedUnixMs = "", "", 0
	transaction.setVM(vm)
	return vm
}

// PlaceVM records that vm runs on the named host, in a new generation.
//
// The generation follows the clock, so that it also exceeds those that a restore has lost. The epoch
// grows as well, for the nodes that know no generations, unless it is near its overflow.
func (transaction *Transaction) PlaceVM(vm *ovgatev1.StoredVM, hostName string, now time.Time) (*ovgatev1.StoredVM, error) {
	if transaction.Hosts[hostName] == nil {
		return nil, newNotFoundError("host", hostName)
	}
	host := transaction.getHostRegistration(hostName)
	epoch := model.Epoch(vm.Location.Epoch)
	if epoch.IsNearOverflow() {
		epoch = 0
	}
	return transaction.setOwnership(vm, model.Ownership{Location: model.Location{
		VM:         GetVMID(vm.Location),
		Generation: model.Generation(max(vm.Location.Generation+1, uint64(now.UnixMilli()))),
		Epoch:      epoch + 1,
		State:      model.StateRunning,
		Host:       model.Host{Name: hostName, Endpoint: host.Endpoint},
	}}), nil
}
