package directory

import (
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// findLostRun returns the record that a rollback has left of the domain of claim, and the placement that shows
// that. It returns nil otherwise. The grants of claim must be verified.
func (transaction *Transaction) findLostRun(claim model.Claim) (*ovgatev1.StoredVM, model.Grant) {
	if _, isKnown := transaction.GetLocation(claim.Location.VM); isKnown || !transaction.provesOwnership(claim) {
		return nil, model.Grant{}
	}
	for _, grant := range claim.Grants {
		vm := transaction.vmsByProviderHash[grant.DomainHash>>registrationHashBits]
		if grant.IsPlacement() && vm != nil && transaction.hasLostRun(vm, grant.IssuedUnixMS) {
			return vm, grant
		}
	}
	return nil, model.Grant{}
}

// DeleteReplacedVM deletes and returns the record of the domain of claim, if a rollback has lost that domain's
// later import with another tenant, VNI or address. It returns nil otherwise. The grants of claim must be verified.
func (transaction *Transaction) DeleteReplacedVM(claim model.Claim) *ovgatev1.StoredVM {
	if vm, placement := transaction.findLostRun(claim); vm != nil && transaction.deleteIfReplaced(vm, placement.DomainHash) {
		return vm
	}
	return nil
}

// deleteIfReplaced takes the domain's hash in a later run, or 0 if that is unknown.
func (transaction *Transaction) deleteIfReplaced(vm *ovgatev1.StoredVM, laterHash uint64) bool {
	return laterHash != 0 && laterHash != hashDomain(vm) && transaction.DeleteVM("", GetVMID(vm.Location))
}

// StopLostRun applies the stop of a run that a rollback has lost, and returns the previous record. It returns nil
// for any other run. The grants of claim must be verified.
func (transaction *Transaction) StopLostRun(claim model.Claim) *ovgatev1.StoredVM {
	// A deletion has no owner.
	claim.Location.State, claim.Location.Host = model.StateRunning, model.Host{Name: claim.Sender, Endpoint: transaction.getHostRegistration(claim.Sender).Endpoint}
	vm, placement := transaction.findLostRun(claim)
	if vm != nil {
		// The run's ID is unknown, and only has to differ from that of every other.
		transaction.applyStop(vm, &ovgatev1.StopReceipt{RunId: claim.Location.VM[:], RunAcceptedUnixMs: placement.IssuedUnixMS, StoppedOn: claim.Sender, DomainHash: placement.DomainHash})
	}
	return vm
}

func (transaction *Transaction) applyStop(vm *ovgatev1.StoredVM, receipt *ovgatev1.StopReceipt) {
	if !transaction.deleteIfReplaced(vm, receipt.DomainHash) {
		stopped := proto.CloneOf(vm)
		// Otherwise receipt names the run of vm, and may have the time of an earlier one.
		if hasRunTime(vm) {
			setRun(stopped, receipt.RunId, receipt.RunAcceptedUnixMs)
		}
		transaction.stopVM(stopped, receipt.StoppedOn)
	}
}
