package directory

import (
	"testing"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// lostRun is the evidence that the host "b" has of a run that the store lacks.
type lostRun struct {
	record    *ovgatev1.StoredVM
	placement model.Grant
}

func newLostRunTest(t *testing.T) (domainTest, *lostRun) {
	test := newDomainTest(t)
	test.transaction.MayLackWrites = true
	vm := test.reportDomain("a", newRunReport(1))
	return test, &lostRun{proto.CloneOf(vm), model.Grant{VM: model.NewVMID(), Epoch: 1, To: "b", IssuedUnixMS: vm.RunAcceptedUnixMs + 1}}
}

func (run *lostRun) buildClaim(state model.State) model.Claim {
	claim := newClaim("b", run.placement.VM, 1, state)
	run.placement.DomainHash = hashDomain(run.record)
	claim.Grants = []model.Grant{run.placement}
	return claim
}

func TestOnlyALaterImportDeletesARestoredRecord(t *testing.T) {
	for name, testCase := range map[string]struct {
		modify          func(*lostRun)
		expectsDeletion bool
	}{
		"same import":              {func(*lostRun) {}, false},
		"another tenant":           {func(run *lostRun) { run.record.Tenant = "other" }, true},
		"another VNI":              {func(run *lostRun) { run.record.Vni++ }, true},
		"another domain":           {func(run *lostRun) { run.record.Tenant, run.record.ProviderId = "other", "other" }, false},
		"an earlier tenant":        {func(run *lostRun) { run.record.Tenant = "other"; run.placement.IssuedUnixMS-- }, false},
		"another host's placement": {func(run *lostRun) { run.record.Tenant, run.placement.To = "other", "a" }, false},
	} {
		test, run := newLostRunTest(t)
		testCase.modify(run)
		test.transaction.DeleteReplacedVM(run.buildClaim(model.StateRunning))
		if isDeleted := test.transaction.findProviderVM(testUUID) == nil; isDeleted != testCase.expectsDeletion {
			t.Errorf("%s: the record's deletion is %t, expected %t", name, isDeleted, testCase.expectsDeletion)
		}
	}
}

func TestReceiptOfALaterTenantDeletesARestoredRecord(t *testing.T) {
	test, run := newLostRunTest(t)
	run.record.Tenant = "other"
	later := domainTest{t, test.transaction.Begin()}
	later.transaction.setVM(run.record)
	receipt := later.runAndStop("a", 2)
	later.transaction.Rollback()
	test.repeatStop(receipt, true)
	if vm := test.transaction.findProviderVM(testUUID); vm != nil {
		t.Errorf("the domain still belongs to tenant %q", vm.Tenant)
	}
}

func TestStopOfALostRunLetsItsHostStartTheNext(t *testing.T) {
	test, run := newLostRunTest(t)
	stop := run.buildClaim(model.StateDeleted)
	test.transaction.StopLostRun(stop)
	test.requireVM(ovgatev1.State_STATE_STOPPED, "b")
	test.reportDomain("b", newRunReport(3))
	test.transaction.StopLostRun(stop)
	test.requireVM(ovgatev1.State_STATE_RUNNING, "b")
}

// The first start after a lost import has neither a placement nor a receipt.
func TestKnownBugRestoreReturnsAnUnstartedDomainToItsFormerTenant(t *testing.T) {
	test, run := newLostRunTest(t)
	id := GetVMID(run.record.Location)
	lost := test.transaction.Begin()
	lost.DeleteVM("", id)
	lost.setVM(&ovgatev1.StoredVM{Name: "db", Tenant: "other", ProviderId: testUUID, Location: &ovgatev1.Location{VmId: run.placement.VM[:]}})
	lost.Rollback()
	if tenant := test.reportDomain("a", newRunReport(2)).GetTenant(); tenant != run.record.Tenant {
		t.Errorf("the domain starts for tenant %q: remove this test and the known issue", tenant)
	}
}

// A fix refuses the start or makes the receipt delete the record. Update the known issue then.
func TestKnownBugStartBeforeAnotherHostsReceiptKeepsTheFormerTenant(t *testing.T) {
	test, run := newLostRunTest(t)
	run.record.Tenant = "other"
	later := domainTest{t, test.transaction.Begin()}
	later.transaction.setVM(run.record)
	receipt := later.runAndStop("b", 2)
	later.transaction.Rollback()
	test.reportDomain("a", newRunReport(3))
	test.repeatStop(receipt, false)
}
