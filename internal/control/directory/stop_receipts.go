package directory

import (
	"bytes"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// restoreCorrectionPeriod is the time after a restore for which hosts keep the receipts of unknown domains.
// The operator may yet restore a later backup.
const restoreCorrectionPeriod = 7 * 24 * time.Hour

// FindStopReceipt returns the receipt for the run that had id, or nil unless its VM is stopped on the named host.
func (state *State) FindStopReceipt(host string, id model.VMID) *ovgatev1.StopReceipt {
	vm := state.VMs[deriveStoppedID(id)]
	if vm.GetRunId() == nil || vm.StoppedOn != host {
		return nil
	}
	return &ovgatev1.StopReceipt{ProviderId: normalizeProviderID(vm.ProviderId), VmId: id[:], RunId: vm.RunId, RunAcceptedUnixMs: vm.RunAcceptedUnixMs, StoppedOn: host, DomainHash: hashDomain(vm)}
}

// RepeatStop stops the VM of a verified receipt if the store has that run as the current one, or
// has rolled back to an earlier one. It returns the previous record then, and otherwise nil. It makes at most two writes.
func (transaction *Transaction) RepeatStop(receipt *ovgatev1.StopReceipt) (*ovgatev1.StoredVM, error) {
	vm := transaction.findProviderVM(receipt.ProviderId)
	if vm == nil {
		if time.Since(time.UnixMicro(transaction.GetEntry(restoreKey).Record.GetRestoredUnixUs())) < restoreCorrectionPeriod {
			return nil, nil
		}
		return nil, NewError(connect.CodeFailedPrecondition, "no VM has the provider_id %.80q", receipt.ProviderId)
	}
	hasSameRun := bytes.Equal(vm.RunId, receipt.RunId) && bytes.Equal(vm.Location.VmId, receipt.VmId)
	if !hasSameRun && !transaction.hasLostRun(vm, receipt.RunAcceptedUnixMs) {
		return nil, nil
	}
	transaction.applyStop(vm, receipt)
	return vm, nil
}
