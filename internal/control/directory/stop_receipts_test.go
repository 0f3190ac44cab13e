package directory

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// runAndStop places the VM on the named host, and returns the receipt of a run there.
func (test domainTest) runAndStop(host string, runNumber byte) *ovgatev1.StopReceipt {
	test.Helper()
	_, err := test.transaction.PlaceVM(test.transaction.findProviderVM(testUUID), host, time.Now())
	requireCode(test.T, "placement", err, success)
	id := GetVMID(test.reportDomain(host, newRunReport(runNumber)).Location)
	requireCode(test.T, "stop", test.reportStop(host, id), success)
	return test.transaction.FindStopReceipt(host, id)
}

func (test domainTest) repeatStop(receipt *ovgatev1.StopReceipt, expectsStop bool) {
	test.Helper()
	if vm, err := test.transaction.RepeatStop(receipt); err != nil || (vm != nil) != expectsStop {
		test.Fatalf("the receipt %v returned %v, %v, expected a stop: %t", receipt, vm, err, expectsStop)
	}
}

func TestReceiptsRestoreTheLastStopInAnyOrder(t *testing.T) {
	for _, isReversed := range []bool{false, true} {
		test := newDomainTest(t)
		test.reportDomain("a", newRunReport(1))
		test.transaction = test.transaction.Begin()
		first, second := test.runAndStop("a", 1), test.runAndStop("b", 2)
		test.transaction.Rollback()
		requireCode(t, "restore", test.transaction.RecordRestore(time.Now()), success)
		if !isReversed {
			test.repeatStop(first, true)
			test.requireVM(ovgatev1.State_STATE_STOPPED, "a")
		}
		test.repeatStop(second, true)
		requireNoEffect := func() {
			t.Helper()
			test.repeatStop(first, false)
			test.repeatStop(second, false)
		}
		requireNoEffect()
		stopped := test.requireVM(ovgatev1.State_STATE_STOPPED, "b")
		_, err := test.transaction.PlaceVM(test.transaction.VMs[stopped], "a", time.Now())
		requireCode(t, "placement", err, success)
		requireNoEffect()
		test.reportDomain("a", newRunReport(3))
		requireNoEffect()
	}
}

func TestReceiptFromAFastClockStopsNoLaterRun(t *testing.T) {
	test := newDomainTest(t)
	requireCode(t, "restore", test.transaction.RecordRestore(time.Now()), success)
	receipt := &ovgatev1.StopReceipt{ProviderId: testUUID, RunId: newRunReport(1).RunId, RunAcceptedUnixMs: time.Now().Add(time.Hour).UnixMilli(), StoppedOn: "a"}
	test.repeatStop(receipt, true)
	test.reportDomain("a", newRunReport(2))
	test.repeatStop(receipt, false)
}

// loseStop returns the receipt of a run that the store then loses.
func (test *domainTest) loseStop() *ovgatev1.StopReceipt {
	test.transaction = test.transaction.Begin()
	receipt := test.runAndStop("a", 2)
	test.transaction.Rollback()
	return receipt
}

// acceptUntimedRun stores a run as a control node does that knows no times of runs.
func (test domainTest) acceptUntimedRun(runNumber byte) {
	vm := proto.CloneOf(test.transaction.findProviderVM(testUUID))
	vm.RunId = newRunReport(runNumber).RunId
	test.transaction.setVM(vm)
}

func TestReceiptStopsNoLaterRunOfAnOlderVersion(t *testing.T) {
	test := newDomainTest(t)
	receipt := test.loseStop()
	requireCode(t, "restore", test.transaction.RecordRestore(time.Now()), success)
	test.acceptUntimedRun(3)
	test.repeatStop(receipt, false)
	requireCode(t, "second restore", test.transaction.RecordRestore(time.Now()), success)
	test.repeatStop(receipt, false)
}

func TestReceiptsOfTwoHostsEndNoLaterRunOfAnOlderVersion(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		test := newDomainTest(t)
		test.transaction.MayLackWrites = true
		first, second := test.runAndStop("a", 1), test.runAndStop("b", 2)
		imported := proto.CloneOf(test.reportDomain("b", newRunReport(3)))
		imported.Tenant, imported.RunAcceptedUnixMs, imported.TimedRunId = "other", 0, nil
		test.transaction.setVM(imported)
		if isRestored {
			requireCode(t, "restore", test.transaction.RecordRestore(time.Now()), success)
			test.transaction.RecordBackupTime(0)
		}
		test.repeatStop(first, false)
		test.repeatStop(second, false)
		test.requireVM(ovgatev1.State_STATE_RUNNING, "b")
	}
}

func TestReceiptStopsAnOlderVersionsRunThatItsOwnerHasReported(t *testing.T) {
	for host, expectsStop := range map[string]bool{"a": true, "b": false} {
		test := newDomainTest(t)
		test.reportDomain("a", newRunReport(1))
		test.acceptUntimedRun(3)
		test.transaction.RecordRunTime(host, newRunReport(3))
		test.repeatStop(test.loseRestartAndStop(), expectsStop)
	}
}

// loseRestartAndStop returns the receipt of the next run on the host "a", and restores the store to the current run.
func (test *domainTest) loseRestartAndStop() *ovgatev1.StopReceipt {
	test.transaction = test.transaction.Begin()
	requireCode(test.T, "stop", test.reportStop("a", GetVMID(test.transaction.findProviderVM(testUUID).Location)), success)
	receipt := test.runAndStop("a", 2)
	test.transaction.Rollback()
	requireCode(test.T, "restore", test.transaction.RecordRestore(time.Now()), success)
	return receipt
}

func TestBackupTimeOrdersTheReceiptsOfAnOlderVersionsRecord(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		test := newDomainTest(t)
		earlier := test.runAndStop("a", 1)
		if !isStopped {
			test.reportDomain("a", newRunReport(2))
		}
		test.acceptUntimedRun(3)
		backupUnixMs := time.Now().Add(time.Hour).UnixMilli()
		later := proto.CloneOf(earlier)
		earlier.RunAcceptedUnixMs = backupUnixMs - 1
		later.RunId, later.RunAcceptedUnixMs, later.StoppedOn = newRunReport(4).RunId, backupUnixMs+1, "b"

		requireCode(t, "restore", test.transaction.RecordRestore(time.Now()), success)
		test.transaction.RecordBackupTime(backupUnixMs)
		test.repeatStop(earlier, false)
		test.repeatStop(later, true)
		test.requireVM(ovgatev1.State_STATE_STOPPED, "b")
	}
}

// A fix makes the receipt stop the VM. Remove the known issue then.
func TestKnownBugOlderVersionsBackupIgnoresALaterRun(t *testing.T) {
	test := newDomainTest(t)
	test.acceptUntimedRun(1)
	receipt := test.loseStop()
	requireCode(t, "restore", test.transaction.RecordRestore(time.Now()), success)
	test.repeatStop(receipt, false)
}

// A fix keeps the run. Remove the known issue then.
func TestKnownBugRestoreEndsTheRunOfAnIdleArrival(t *testing.T) {
	test := newDomainTest(t)
	test.runAndStop("a", 1)
	report := newRunReport(2)
	test.transaction = test.transaction.Begin()
	test.reportDomain("a", report)
	report.Inherited = true
	if test.reportDomain("b", report) == nil {
		t.Fatal("the run has ended before the restore")
	}
	test.transaction.Rollback()
	requireCode(t, "restore", test.transaction.RecordRestore(time.Now()), success)
	if vm := test.reportDomain("b", report); vm != nil {
		t.Errorf("the run continues with the VM %v", vm)
	}
}

func TestReceiptStopsAnEarlierRunOnAnOldDisk(t *testing.T) {
	test := newDomainTest(t)
	test.reportDomain("a", newRunReport(1))
	receipt := test.loseStop()
	test.transaction.MayLackWrites = true
	test.repeatStop(receipt, true)
}

func TestReceiptOfAnUnknownDomainOutlastsARecentRestore(t *testing.T) {
	for age, expected := range map[time.Duration]connect.Code{time.Hour: success, restoreCorrectionPeriod: connect.CodeFailedPrecondition} {
		transaction, _ := newVMTransaction(t)
		requireCode(t, "restore", transaction.RecordRestore(time.Now().Add(-age)), success)
		_, err := transaction.RepeatStop(&ovgatev1.StopReceipt{ProviderId: testUUID})
		requireCode(t, "receipt", err, expected)
	}
}
