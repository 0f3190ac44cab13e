package directory

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

const runIDSize = 16

// ReportDomain returns the VM of the domain that the named host reports, or nil if the domain is shut
// off or its run has ended. It makes at most two writes.
//
// The first run keeps the registered ID. Each later one gets a new ID, and only on the VM's last owner.
func (transaction *Transaction) ReportDomain(host string, report *ovgatev1.ReportDomainRequest) (*ovgatev1.StoredVM, error) {
	if size := len(report.RunId); size != 0 && size != runIDSize {
		return nil, NewError(connect.CodeInvalidArgument, "run_id has %d bytes, expected %d", size, runIDSize)
	}
	vm := transaction.vmsByProviderID[report.ProviderId]
	if vm == nil {
		return nil, NewError(connect.CodeFailedPrecondition, "no VM has the provider_id %.80q: register the domain with 'ovgate vm import'", report.ProviderId)
	}
	owner := cmp.Or(vm.StoppedOn, transaction.GetOwnership(GetVMID(vm.Location)).Location.GetOwner(), vm.Location.Host)
	if len(report.RunId) == 0 {
		// A definition may stay on a host that the VM has left, so only the host of the registration is believed.
		if vm.RunId == nil && vm.Location.Epoch == 1 && owner == host {
			transaction.stopVM(vm, host)
		}
		return nil, nil
	}
	isSameRun := bytes.Equal(vm.RunId, report.RunId)
	id := deriveVMID(report)
	switch {
	case vm.StoppedOn != "" && (isSameRun || report.Inherited):
		return nil, nil
	case isSameRun:
		return vm, nil
	case owner != "" && owner != host:
		return nil, NewError(connect.CodeFailedPrecondition, "its VM belongs to host %s; if it does run here, run 'ovgate vm place %s --host %s'", owner, GetVMID(vm.Location), host)
	case transaction.Hosts[host] == nil:
		return nil, NewError(connect.CodeFailedPrecondition, "host %q has not registered yet", host)
	case transaction.Tombstones[id] != nil, transaction.VMs[id] != nil && transaction.VMs[id] != vm:
		return nil, nil
	}
	if vm.RunId != nil && transaction.VMs[id] != vm {
		vm = transaction.replaceVMID(vm, id)
	}
	vm = proto.CloneOf(vm)
	vm.RunId = report.RunId
	if vm.Location.State != ovgatev1.State_STATE_UNSPECIFIED {
		transaction.setVM(vm)
		return vm, nil
	}
	return transaction.setOwnership(vm, model.Ownership{Location: model.Location{
		VM: GetVMID(vm.Location), Epoch: 1, State: model.StateRunning, Host: model.Host{Name: host, Endpoint: transaction.getHostRegistration(host).Endpoint},
	}}), nil
}

// deriveVMID returns the ID of a run. A restored store arrives at the same ID again, and a host cannot choose that of another VM.
func deriveVMID(report *ovgatev1.ReportDomainRequest) model.VMID {
	hash := sha256.Sum256(slices.Concat(report.RunId, []byte(report.ProviderId)))
	return model.VMID(hash[:])
}

// stopVM ends the ID of vm, and keeps its record without a location.
func (transaction *Transaction) stopVM(vm *ovgatev1.StoredVM, lastOwner string) {
	vm = transaction.replaceVMID(vm, model.NewVMID())
	vm.StoppedOn = lastOwner
	transaction.setVM(vm)
}

// replaceVMID writes the tombstone of vm, and returns a copy with the given ID and no location, which the caller stores.
func (transaction *Transaction) replaceVMID(vm *ovgatev1.StoredVM, id model.VMID) *ovgatev1.StoredVM {
	transaction.DeleteVM("", GetVMID(vm.Location))
	vm = proto.CloneOf(vm)
	vm.Location = &ovgatev1.Location{VmId: id[:]}
	vm.Grants = nil
	return vm
}
