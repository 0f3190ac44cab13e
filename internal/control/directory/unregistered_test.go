package directory

import (
	"net/netip"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

func TestUnregisteredVMsAreBoundedAndExpire(t *testing.T) {
	transaction, now := NewState().Begin(), time.Now()
	requireCount := func(expected int) {
		t.Helper()
		if count := len(transaction.ListKeys()); count != expected {
			t.Fatalf("the store has %d records, expected %d", count, expected)
		}
	}
	claims := make([]model.Claim, maxUnregisteredCount+1)
	for index := range claims {
		claims[index] = model.Claim{Sender: "host-0", VNI: 1, Address: netip.MustParseAddr("10.0.0.2"), Location: model.Location{VM: model.NewVMID(), State: model.StateRunning}}
		transaction.RecordUnregisteredVM(claims[index], now)
	}
	requireCount(maxUnregisteredCount)
	claims[0].Location.State = model.StateDeleted
	transaction.RecordUnregisteredVM(claims[0], now)
	requireCount(maxUnregisteredCount)

	janitor := NewJanitor(time.Minute, time.Hour)
	janitor.FindExpired(transaction.State, now)
	for _, mutation := range janitor.FindExpired(transaction.State, now.Add(tombstoneRetention)) {
		requireCode(t, "expire the deletion", transaction.Apply(mutation), success)
	}
	requireCount(maxUnregisteredCount - 1)
	now = now.Add(unregisteredRetention)
	transaction.RecordUnregisteredVM(claims[1], now)
	for _, mutation := range janitor.FindExpired(transaction.State, now) {
		requireCode(t, "expire", transaction.Apply(mutation), success)
	}
	requireCount(1)
}

func TestSuspendedUnregisteredVMKeepsItsAddress(t *testing.T) {
	transaction, address := NewState().Begin(), netip.MustParseAddr("10.0.0.2")
	location := model.Location{VM: model.NewVMID(), State: model.StatePaused, Host: model.Host{Name: "host-0"}}
	transaction.RecordUnregisteredVM(model.Claim{Sender: "host-0", VNI: 1, Address: address, Location: location}, time.Now())
	if !transaction.unregistered.hasAddress(1, address) {
		t.Errorf("the address %s is free", address)
	}
}

func TestDeletedUnregisteredVMFreesItsAddressButNotItsID(t *testing.T) {
	transaction, _ := newVMTransaction(t)
	claim := model.Claim{Sender: "a", VNI: 1, Address: netip.MustParseAddr("10.0.0.99"), Location: model.Location{VM: model.NewVMID(), State: model.StateRunning}}
	transaction.RecordUnregisteredVM(claim, time.Now())
	claim.Location.State = model.StateDeleted
	transaction.RecordUnregisteredVM(claim, time.Now())
	if transaction.unregistered.hasAddress(1, claim.Address) {
		t.Errorf("the address %s is in use", claim.Address)
	}
	_, _, err := transaction.CreateVM(&ovgatev1.VM{Name: "db", Overlay: "net", Id: claim.Location.VM.String()})
	requireCode(t, "import", err, connect.CodeFailedPrecondition)
}
