package directory

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	running = ovgatev1.State_STATE_RUNNING
	stopped = ovgatev1.State_STATE_STOPPED
)

func newInventoryRow(host string, state ovgatev1.State) *ovgatev1.VM {
	return &ovgatev1.VM{ProviderId: testUUID, Name: "db", Tenant: "red", Overlay: "net", Host: host, State: state}
}

func (test domainTest) restoreStore() {
	test.Helper()
	requireCode(test.T, "restore", test.transaction.RecordRestore(time.Now()), success)
}

func (test domainTest) confirmRestore(host string, state ovgatev1.State) {
	test.Helper()
	pending, err := test.transaction.CheckInventory([]*ovgatev1.VM{newInventoryRow(host, state)})
	requireCode(test.T, "inventory", err, success)
	for _, row := range pending {
		test.transaction.ApplyInventoryRow(row)
	}
	test.transaction.ConfirmRestore(time.Now())
}

// requireRefusal also checks that report writes nothing.
func (test domainTest) requireRefusal(host string, report *ovgatev1.ReportDomainRequest, expected string) {
	test.Helper()
	previousCount, _ := test.transaction.Size()
	vm, err := test.transaction.ReportDomain(host, report)
	if count, _ := test.transaction.Size(); connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), expected) || count != previousCount {
		test.Fatalf("the report of host %s returned %v, %v after %d writes, expected a refusal with %q", host, vm, err, count-previousCount, expected)
	}
}

// newStoppedDomainTest has the domain stopped on the host "a" after its first run.
func newStoppedDomainTest(t *testing.T) domainTest {
	test := newDomainTest(t)
	requireCode(t, "stop", test.reportStop("a", GetVMID(test.reportDomain("a", newRunReport(1)).Location)), success)
	return test
}

func TestRestoreGivesNoRunToADomainsFormerTenant(t *testing.T) {
	for _, newTest := range []func(*testing.T) domainTest{newDomainTest, newStoppedDomainTest} {
		test := newTest(t)
		test.restoreStore()
		for _, host := range []string{"a", "b"} {
			test.requireRefusal(host, newRunReport(2), "confirm-restore")
			test.requireRefusal(host, newMigratedReport(2, deriveVMID(newRunReport(2)), host), "confirm-restore")
		}
		row := newInventoryRow("a", running)
		row.Tenant = "other"
		_, err := test.transaction.CheckInventory([]*ovgatev1.VM{row})
		requireCode(t, "an inventory with another tenant", err, connect.CodeFailedPrecondition)
	}
}

func TestInventoryMustMatchTheRecords(t *testing.T) {
	test := newStoppedDomainTest(t)
	for expected, modify := range map[string][]func(*ovgatev1.VM){
		"import it again": {
			func(row *ovgatev1.VM) { row.Name = "other" },
			func(row *ovgatev1.VM) { row.Overlay = "other" },
			func(row *ovgatev1.VM) { row.Address = "10.0.0.8" },
		},
		"has no tenant":           {func(row *ovgatev1.VM) { row.Tenant = "" }},
		"is not registered: impo": {func(row *ovgatev1.VM) { row.ProviderId = "other" }},
		"is not in the inventory": {func(row *ovgatev1.VM) { row.ProviderId = "other" }},
		"start its agent":         {func(row *ovgatev1.VM) { row.Host = "unknown" }},
		"needs a host": {
			func(row *ovgatev1.VM) { row.Host = "" },
			func(row *ovgatev1.VM) { row.State = ovgatev1.State_STATE_UNSPECIFIED },
			func(row *ovgatev1.VM) { row.State = ovgatev1.State_STATE_DELETED },
		},
	} {
		for _, modifyRow := range modify {
			row := newInventoryRow("a", stopped)
			modifyRow(row)
			if _, err := test.transaction.CheckInventory([]*ovgatev1.VM{row}); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("the row %v returned %v, expected %q", row, err, expected)
			}
		}
	}
	respelled := newInventoryRow("a", stopped)
	respelled.ProviderId = strings.ToUpper(testUUID)
	if pending, err := test.transaction.CheckInventory([]*ovgatev1.VM{respelled}); err != nil || len(pending) != 0 {
		t.Errorf("a matching inventory returned %v, %v, expected no change", pending, err)
	}
	_, err := test.transaction.CheckInventory([]*ovgatev1.VM{newInventoryRow("b", running), respelled})
	requireCode(t, "a repeated row", err, connect.CodeFailedPrecondition)
}

func TestInventoryRestoresALostStop(t *testing.T) {
	for _, hasRun := range []bool{false, true} {
		test := newDomainTest(t)
		if hasRun {
			test.reportDomain("a", newRunReport(1))
		}
		test.restoreStore()
		test.confirmRestore("b", stopped)
		test.requireVM(stopped, "b")
		test.requireRefusal("a", newRunReport(3), "vm place")
		test.reportDomain("b", newRunReport(3))
		if id, expected := test.requireVM(running, "b"), deriveVMID(newRunReport(3)); id != expected {
			t.Errorf("the next run has the ID %s, expected %s, which no lost run can have used", id, expected)
		}
	}
}

func TestLostRunKeepsItsIDOnlyOnTheInventorysHost(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		test := newStoppedDomainTest(t)
		if !isStopped {
			test.reportDomain("a", newRunReport(2))
		}
		id := deriveVMID(newRunReport(3))
		// The second backup precedes the host's report.
		for range 2 {
			test.restoreStore()
			test.confirmRestore("b", running)
		}
		if vm := test.reportDomain("a", &ovgatev1.ReportDomainRequest{ProviderId: testUUID, ConfirmsStop: true}); vm != nil {
			t.Errorf("the former host's idle definition returned %v, expected no VM to stop", vm)
		}
		test.requireRefusal("c", newMigratedReport(3, id, "c"), "vm place")
		test.reportDomain("b", newMigratedReport(3, id, "b"))
		if adopted := test.requireVM(running, "b"); adopted != id {
			t.Errorf("the run has the ID %s, expected %s", adopted, id)
		}
	}
}

func TestFirstRunOnTheInventorysHostIsLocatedThere(t *testing.T) {
	test := newDomainTest(t)
	test.restoreStore()
	test.confirmRestore("b", running)
	test.reportDomain("b", newRunReport(1))
	test.requireVM(running, "b")
}

func TestOutdatedInventoryOverrulesNoMigration(t *testing.T) {
	test := newDomainTest(t)
	id := GetVMID(test.reportDomain("a", newRunReport(1)).Location)
	test.restoreStore()
	claim := newClaim("b", id, 2, model.StateRunning)
	claim.Grants = []model.Grant{{VM: id, Epoch: 2, From: "a", To: "b"}}
	_, err := test.transaction.ApplyClaim(claim)
	requireCode(t, "migration", err, success)
	test.reportDomain("b", newRunReport(1))
	test.confirmRestore("a", running)
	if current := test.requireVM(running, "b"); current != id {
		t.Errorf("the VM has the ID %s, expected %s", current, id)
	}
}

func TestRestoreKeepsTheRunOfAnIdleArrival(t *testing.T) {
	test := newStoppedDomainTest(t)
	report := newRunReport(2)
	report.Inherited = true
	test.restoreStore()
	test.requireRefusal("b", report, "confirm-restore")
	test.confirmRestore("b", running)
	if vm, expected := test.reportDomain("b", report), deriveVMID(report); !bytes.Equal(vm.GetLocation().GetVmId(), expected[:]) {
		t.Errorf("the report returned %v, expected the run's ID %s", vm, expected)
	}
}

func TestRollbackPermitsOnlyNamedAddressesAndVNIs(t *testing.T) {
	for name, rollBack := range map[string]func(domainTest){
		"restore":         domainTest.restoreStore,
		"unreported host": func(test domainTest) { test.transaction.UnreportedHosts = []string{"b"} },
	} {
		test := newDomainTest(t)
		rollBack(test)
		_, _, err := test.transaction.CreateVM(&ovgatev1.VM{Name: "new", Overlay: "net"})
		requireCode(t, name, err, connect.CodeUnavailable)
		_, _, err = test.transaction.CreateVM(&ovgatev1.VM{Name: "new", Overlay: "net", Address: "10.0.0.10"})
		requireCode(t, name, err, success)
		_, err = test.transaction.selectVNI(0)
		requireCode(t, name, err, connect.CodeUnavailable)
		_, err = test.transaction.selectVNI(77)
		requireCode(t, name, err, success)
	}
}

func TestFreePortsLeaveTheirQuarantineAfterAFullPeriod(t *testing.T) {
	policy := PublicationPolicy{FirstPort: 20000, LastPort: 20001, TenantPortLimit: 1, Quarantine: time.Hour}
	for age, expected := range map[time.Duration]connect.Code{59 * time.Minute: connect.CodeFailedPrecondition, time.Hour: success} {
		test, service := newDomainTest(t), &ovgatev1.Service{Tenant: "red", Name: "web"}
		test.restoreStore()
		_, err := test.transaction.selectPublicPort(service, 20000, policy)
		requireCode(t, "before the confirmation", err, connect.CodeFailedPrecondition)
		test.transaction.ConfirmRestore(time.Now().Add(-age))
		_, err = test.transaction.selectPublicPort(service, 0, policy)
		requireCode(t, age.String(), err, expected)
	}
}

func TestGatewaysHaveNoVMDigestUntilTheConfirmation(t *testing.T) {
	test := newDomainTest(t)
	digest := ComputeVMDigest(test.transaction.findProviderVM(testUUID))
	hasDigest := true
	applyMutation := func(mutate func()) {
		firstIndex, _ := test.transaction.Size()
		mutate()
		for _, change := range test.transaction.DescribeAdmissions(test.transaction.log[firstIndex:]) {
			if access := change.Record.GetAccess(); bytes.Equal(access.GetDigest(), digest[:]) {
				hasDigest = !access.Deleted
			}
		}
		if hasDigest == test.transaction.IsFenced() {
			t.Fatalf("the feed has the VM's digest: %t, expected %t", hasDigest, !hasDigest)
		}
	}
	applyMutation(test.restoreStore)
	applyMutation(func() { test.transaction.setVM(test.transaction.findProviderVM(testUUID)) })
	applyMutation(func() { test.transaction.ConfirmRestore(time.Now()) })
}

func TestInventoryStopsNoVMThatCannotBeADomain(t *testing.T) {
	transaction, _ := newVMTransaction(t)
	vm, _, err := transaction.CreateVM(&ovgatev1.VM{Name: "db", Overlay: "net", ProviderId: "i-0a41", Host: "a"})
	requireCode(t, "creation", err, success)
	requireCode(t, "restore", transaction.RecordRestore(time.Now()), success)
	for _, row := range []*ovgatev1.VM{newInventoryRow("a", stopped), newInventoryRow("", stopped), newInventoryRow("b", running)} {
		row.ProviderId = vm.ProviderId
		if pending, err := transaction.CheckInventory([]*ovgatev1.VM{row}); err != nil || len(pending) != 0 {
			t.Errorf("the row %v returned %v, %v, expected no change", row, pending, err)
		}
	}
}

func TestOwnersReportEndsThePermissionOfAnOutdatedInventory(t *testing.T) {
	test := newDomainTest(t)
	report := newRunReport(1)
	report.VmId = test.reportDomain("a", report).Location.VmId
	test.restoreStore()
	test.confirmRestore("b", running) // The domain has migrated from there since the export.
	idleArrival, lostRun := newRunReport(1), newMigratedReport(2, deriveVMID(newRunReport(2)), "a")
	test.transaction.ClearInventoryHost("a", idleArrival)
	test.transaction.ClearInventoryHost("a", lostRun)
	test.transaction.ClearInventoryHost("c", report)
	if host := test.transaction.findProviderVM(testUUID).InventoryHost; host != "b" {
		t.Fatalf("inventory_host is %q before the owner's report of the recorded run, expected b", host)
	}
	test.transaction.ClearInventoryHost("a", report)
	// A definition that has stayed on the former host starts.
	test.requireRefusal("b", newRunReport(2), "vm place")
}
