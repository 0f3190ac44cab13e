package directory

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

const testUUID = "6f0b1f0e-5c1d-4a53-9d57-0d2f6a4b7c11"

// domainTest has the VM "db", which was registered on the host "a".
type domainTest struct {
	*testing.T
	transaction *Transaction
}

func newDomainTest(t *testing.T) domainTest {
	transaction, _ := newVMTransaction(t)
	_, _, err := transaction.CreateVM(&ovgatev1.VM{Name: "db", Overlay: "net", Address: "10.0.0.9", ProviderId: testUUID, Host: "a"})
	requireCode(t, "creation", err, success)
	return domainTest{t, transaction}
}

func newRunReport(runNumber byte) *ovgatev1.ReportDomainRequest {
	return &ovgatev1.ReportDomainRequest{ProviderId: testUUID, RunId: bytes.Repeat([]byte{runNumber}, runIDSize)}
}

func (test domainTest) reportDomain(host string, report *ovgatev1.ReportDomainRequest) *ovgatev1.StoredVM {
	test.Helper()
	vm, err := test.transaction.ReportDomain(host, report)
	requireCode(test.T, "report", err, success)
	return vm
}

// requireVM returns the VM's current ID.
func (test domainTest) requireVM(state ovgatev1.State, host string) model.VMID {
	test.Helper()
	vm := test.transaction.vmsByProviderID[testUUID]
	if listed := test.transaction.DescribeVM(vm); listed.State != state || listed.Host != host || listed.Name != "db" || listed.Address != "10.0.0.9" {
		test.Fatalf("the VM is %v, expected db at 10.0.0.9 with %s on host %s", listed, state, host)
	}
	return GetVMID(vm.Location)
}

func (test domainTest) reportStop(host string, id model.VMID) error {
	claim := newClaim(host, id, 1, model.StateDeleted)
	claim.IsStop = true
	_, err := test.transaction.ApplyClaim(claim)
	return err
}

func TestEachRunOfADomainHasItsOwnID(t *testing.T) {
	test := newDomainTest(t)
	first := test.requireVM(ovgatev1.State_STATE_RUNNING, "a")
	for _, host := range []string{"a", "a", "b"} {
		if id := GetVMID(test.reportDomain(host, newRunReport(1)).Location); id != first {
			t.Fatalf("the first run has the ID %s on host %s, expected the registered %s", id, host, first)
		}
	}
	_, err := test.transaction.ReportDomain("b", newRunReport(2))
	requireCode(t, "another host's run", err, connect.CodeFailedPrecondition)
	test.reportDomain("a", newRunReport(2))
	second := test.requireVM(ovgatev1.State_STATE_RUNNING, "a")
	if second == first || test.transaction.Tombstones[first] == nil {
		t.Fatalf("the second run has the ID %s, expected a new one and a tombstone for %s", second, first)
	}
	test.reportDomain("a", newRunReport(3))
	if vm := test.reportDomain("a", newRunReport(2)); vm != nil {
		t.Fatalf("a late report of the second run returned %v, expected none", vm)
	}

	restored := newDomainTest(t)
	restored.reportDomain("a", newRunReport(1))
	if id := GetVMID(restored.reportDomain("a", newRunReport(2)).Location); id != second {
		t.Errorf("a restored store gave the second run the ID %s, expected %s again", id, second)
	}
}

func TestOnlyTheOwnerStopsAndStartsAVM(t *testing.T) {
	test := newDomainTest(t)
	first := GetVMID(test.reportDomain("a", newRunReport(1)).Location)
	if err := test.reportStop("b", first); !errors.Is(err, model.ErrNotOwner) {
		t.Fatalf("another host's stop returned %v, expected a refusal", err)
	}
	if err := errors.Join(test.reportStop("a", first), test.reportStop("a", first)); err != nil || test.transaction.Tombstones[first] == nil {
		t.Fatalf("the owner's repeated stop returned %v, expected success and a tombstone", err)
	}
	stopped := test.requireVM(ovgatev1.State_STATE_STOPPED, "a")
	if _, err := test.transaction.ApplyClaim(newClaim("b", stopped, 1, model.StateRunning)); !errors.Is(err, model.ErrNotOwner) {
		t.Fatalf("another host's attachment returned %v, expected a refusal", err)
	}
	snapshot := newRunReport(9)
	snapshot.Inherited = true
	for _, report := range []*ovgatev1.ReportDomainRequest{newRunReport(1), snapshot} {
		if vm := test.reportDomain("a", report); vm != nil {
			t.Fatalf("the saved run %v returned %v, expected none", report, vm)
		}
	}
	_, err := test.transaction.ReportDomain("b", newRunReport(2))
	requireCode(t, "a start on another host", err, connect.CodeFailedPrecondition)
	_, err = test.transaction.PlaceVM(test.transaction.VMs[stopped], "b", time.Now())
	requireCode(t, "placement", err, success)
	test.reportDomain("b", newRunReport(2))
	test.requireVM(ovgatev1.State_STATE_RUNNING, "b")
}

func TestShutOffDomainStopsOnlyAVMThatHasNeverRun(t *testing.T) {
	test, shutOff := newDomainTest(t), &ovgatev1.ReportDomainRequest{ProviderId: testUUID}
	test.reportDomain("b", shutOff)
	test.requireVM(ovgatev1.State_STATE_RUNNING, "a")
	test.reportDomain("a", shutOff)
	test.requireVM(ovgatev1.State_STATE_STOPPED, "a")
	test.reportDomain("a", newRunReport(1))
	test.reportDomain("a", shutOff)
	test.requireVM(ovgatev1.State_STATE_RUNNING, "a")
}

// newMigratedReport returns the report of a host that runs the domain as id, with a placement.
func newMigratedReport(runNumber byte, id model.VMID, host string) *ovgatev1.ReportDomainRequest {
	payload, _ := proto.Marshal(wire.NewGrantDocument(model.Grant{VM: id, Epoch: 1001, To: host}))
	report := newRunReport(runNumber)
	report.Inherited, report.VmId = true, id[:]
	report.Claim = wire.EncodeClaim(newClaim(host, id, 1001, model.StateRunning))
	report.Claim.Grants = []*ovgatev1.Signed{{Payload: payload}}
	return report
}

func TestRunKeepsItsIDInAStoreFromBeforeTheFirstRun(t *testing.T) {
	for _, runCount := range []byte{1, 2} {
		test := newDomainTest(t)
		test.transaction = test.transaction.Begin()
		test.reportDomain("a", &ovgatev1.ReportDomainRequest{ProviderId: testUUID})
		var id model.VMID
		for index := range runCount {
			id = GetVMID(test.reportDomain("a", newRunReport(index+1)).Location)
		}
		test.transaction.Rollback()
		report := newRunReport(runCount)
		report.VmId = id[:]
		test.reportDomain("a", report)
		if adopted := test.requireVM(ovgatev1.State_STATE_RUNNING, "a"); adopted != id {
			t.Errorf("run %d has the ID %s, expected %s", runCount, adopted, id)
		}
	}
}

func TestDomainMatchesEverySpellingOfItsUUID(t *testing.T) {
	for _, spelling := range []string{strings.ToUpper(testUUID), strings.ReplaceAll(testUUID, "-", "")} {
		transaction, _ := newVMTransaction(t)
		_, _, err := transaction.CreateVM(&ovgatev1.VM{Name: "db", Overlay: "net", ProviderId: spelling, Host: "a"})
		requireCode(t, "creation", err, success)
		if vm := (domainTest{t, transaction}).reportDomain("a", newRunReport(1)); vm.GetProviderId() != spelling {
			t.Errorf("the report returned %v, expected the provider ID %s", vm, spelling)
		}
		_, _, err = transaction.CreateVM(&ovgatev1.VM{Name: "copy", Overlay: "net", ProviderId: testUUID})
		requireCode(t, "another spelling", err, connect.CodeAlreadyExists)
	}
}

func TestRepeatedImportAdoptsOnlyTheIDOfItsOwnDomain(t *testing.T) {
	imported := &ovgatev1.VM{Name: "db", Overlay: "net", Address: "10.0.0.9", ProviderId: testUUID}
	for name, test := range map[string]struct {
		providerID, importedHost, placedHost string
		isAdopted                            bool
		code                                 connect.Code
	}{
		"same import":              {testUUID, "a", "a", true, success},
		"no host":                  {testUUID, "", "a", true, success},
		"another domain's ID":      {"another", "a", "a", false, success},
		"another host":             {testUUID, "b", "a", false, connect.CodeFailedPrecondition},
		"another host's placement": {testUUID, "", "b", false, connect.CodeFailedPrecondition},
	} {
		transaction, _ := newVMTransaction(t)
		imported.Host = test.importedHost
		_, _, err := transaction.CreateVM(imported)
		requireCode(t, "creation", err, success)
		// The placement of another registration has other low bits.
		id, domainHash := model.NewVMID(), hashDomain(&ovgatev1.StoredVM{ProviderId: test.providerID})^0xabcdef
		report := newMigratedReport(1, id, "a")
		report.Claim.Grants[0].Payload, _ = proto.Marshal(wire.NewGrantDocument(model.Grant{VM: id, Epoch: 1001, To: test.placedHost, DomainHash: domainHash}))
		vm, err := transaction.ReportDomain("a", report)
		requireCode(t, name, err, test.code)
		if isAdopted := bytes.Equal(vm.GetLocation().GetVmId(), id[:]); isAdopted != test.isAdopted {
			t.Errorf("%s: the report returned %v, expected the ID %s: %t", name, vm, id, test.isAdopted)
		}
	}
}

func TestOnlyALaterStartFollowsAnUnclaimedMigration(t *testing.T) {
	test := newDomainTest(t)
	id := GetVMID(test.reportDomain("a", newRunReport(1)).Location)
	reportDeparture := func(host string, reservedEpoch uint64) {
		departure := &ovgatev1.DomainDeparture{VmId: id[:], ReservedEpoch: reservedEpoch, AgeMs: time.Hour.Milliseconds()}
		test.reportDomain(host, &ovgatev1.ReportDomainRequest{ProviderId: testUUID, ConfirmsStop: true, Departure: departure})
	}
	requireStart := func(name string, age time.Duration, expected connect.Code) {
		report := newRunReport(2)
		report.ProcessAgeMs = age.Milliseconds()
		_, err := test.transaction.ReportDomain("b", report)
		requireCode(t, name, err, expected)
	}
	reportDeparture("b", 1001)
	reportDeparture("a", 1)
	requireStart("another host's statement and a late one", time.Second, connect.CodeFailedPrecondition)
	reportDeparture("a", 1001)
	requireStart("an earlier copy", 2*time.Hour, connect.CodeFailedPrecondition)
	requireStart("an older agent", 0, connect.CodeFailedPrecondition)
	_, err := test.transaction.ApplyClaim(newClaim("a", id, 1001, model.StateRunning))
	requireCode(t, "return", err, success)
	requireStart("a start after the return", time.Second, connect.CodeFailedPrecondition)
	reportDeparture("a", 2001)
	requireStart("a later start", time.Second, success)
	test.requireVM(ovgatev1.State_STATE_RUNNING, "b")
}

func TestPlacementHasTheDomainHashOfOlderVersions(t *testing.T) {
	test := newDomainTest(t)
	const expected uint64 = 0xb80d9ef2553391ac // 19bcf43 computes it for this record.
	if hash := test.transaction.GetDomainHash(GetVMID(test.reportDomain("a", newRunReport(1)).Location)); hash != expected {
		t.Errorf("the hash is %#x, expected %#x", hash, expected)
	}
}
