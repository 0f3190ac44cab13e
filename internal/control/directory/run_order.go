package directory

import (
	"bytes"
	"maps"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// The time of a run's acceptance tells whether a signed statement about a domain is newer than its
// record, as after a rollback of the store. An older control node accepts runs without that time.

// setRun modifies vm, which must be a copy. The time never decreases.
func setRun(vm *ovgatev1.StoredVM, runID []byte, acceptedUnixMs int64) {
	vm.RunId, vm.TimedRunId, vm.RunAcceptedUnixMs = runID, runID, max(vm.RunAcceptedUnixMs, acceptedUnixMs)
}

func hasRunTime(vm *ovgatev1.StoredVM) bool {
	return vm.RunAcceptedUnixMs != 0 && bytes.Equal(vm.TimedRunId, vm.RunId)
}

// setRunTime gives the run of vm a lower bound as its time.
func (transaction *Transaction) setRunTime(vm *ovgatev1.StoredVM, acceptedUnixMs int64) {
	vm = proto.CloneOf(vm)
	setRun(vm, vm.RunId, acceptedUnixMs)
	transaction.setVM(vm)
}

// setRestoredRunTimes lets the runs of a backup that have no time precede every later one.
func (transaction *Transaction) setRestoredRunTimes() {
	for _, vm := range maps.Clone(transaction.vmsByProviderID) {
		if !hasRunTime(vm) {
			transaction.setRunTime(vm, 1)
		}
	}
}

// hasLostRun reports whether a rollback has left vm without a run that was current at unixMs.
func (transaction *Transaction) hasLostRun(vm *ovgatev1.StoredVM, unixMs int64) bool {
	return (transaction.IsRestored() || transaction.MayLackWrites) && hasRunTime(vm) && vm.RunAcceptedUnixMs < unixMs
}
