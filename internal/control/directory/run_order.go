package directory

import (
	"bytes"
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// The time of a run's acceptance tells whether a signed statement about a domain is newer than its
// record, as after a rollback of the store. An older control node accepts runs without that time.
// Such a run may follow any receipt or placement, so it never counts as lost.

// setRun modifies vm, which must be a copy. The time never decreases.
func setRun(vm *ovgatev1.StoredVM, runID []byte, acceptedUnixMs int64) {
	vm.RunId, vm.TimedRunId, vm.RunAcceptedUnixMs = runID, runID, max(vm.RunAcceptedUnixMs, acceptedUnixMs)
}

func hasRunTime(vm *ovgatev1.StoredVM) bool {
	return vm.RunAcceptedUnixMs != 0 && bytes.Equal(vm.TimedRunId, vm.RunId)
}

// setCurrentRun is setRun with the current time. It orders the runs of vm also if the clocks of the control nodes differ.
func setCurrentRun(vm *ovgatev1.StoredVM, runID []byte) {
	setRun(vm, runID, max(time.Now().UnixMilli(), vm.RunAcceptedUnixMs+1))
}

// RecordRunTime gives the current time to a run that has none, if report shows that it is still active on its
// owner. It makes at most one write, after which ReportDomain makes none.
func (transaction *Transaction) RecordRunTime(host string, report *ovgatev1.ReportDomainRequest) {
	vm := transaction.findProviderVM(report.ProviderId)
	if vm.GetRunId() != nil && !hasRunTime(vm) && bytes.Equal(vm.RunId, report.RunId) && vm.Location.Host == host {
		vm = proto.CloneOf(vm)
		setCurrentRun(vm, vm.RunId)
		transaction.setVM(vm)
	}
}

// RecordBackupTime gives backupUnixMs, unless it is 0, to each domain of a restored backup that has no time. Like
// the time of RecordRunTime, it follows every earlier run and precedes every later one.
func (transaction *Transaction) RecordBackupTime(backupUnixMs int64) {
	for _, vm := range maps.Clone(transaction.vmsByProviderID) {
		if backupUnixMs != 0 && !hasRunTime(vm) {
			vm = proto.CloneOf(vm)
			setRun(vm, vm.RunId, backupUnixMs)
			transaction.setVM(vm)
		}
	}
}

// hasLostRun reports whether a rollback has left vm without a run that was current at unixMs.
func (transaction *Transaction) hasLostRun(vm *ovgatev1.StoredVM, unixMs int64) bool {
	return (transaction.IsRestored() || transaction.MayLackWrites) && hasRunTime(vm) && vm.RunAcceptedUnixMs < unixMs
}
