package directory

import (
	"errors"
	"math"
	"net/netip"
	"testing"
	"time"

	"connectrpc.com/connect"
	"pgregory.net/rapid"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

var testEndpoint = netip.MustParseAddrPort("192.0.2.1:6081")

// newVMTransaction returns a directory with the hosts "a" and "b", and a VM without a host.
func newVMTransaction(t *testing.T) (*Transaction, model.VMID) {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	for _, name := range []string{"a", "b"} {
		transaction.RegisterNode(&ovgatev1.StoredNode{Registration: &ovgatev1.Registration{Name: name, Endpoint: testEndpoint.String(), SupportsGrants: true}})
	}
	vm, _, err := transaction.CreateVM(&ovgatev1.VM{Name: "web", Overlay: "net"})
	requireCode(t, "creation", err, success)
	return transaction, GetVMID(vm.Location)
}

func newClaim(sender string, id model.VMID, epoch model.Epoch, state model.State) model.Claim {
	return model.Claim{Sender: sender, Location: model.Location{VM: id, Epoch: epoch, State: state, Host: model.Host{Name: sender, Endpoint: testEndpoint}}}
}

func TestClaimOnAnUnregisteredVMWritesNothing(t *testing.T) {
	transaction, _ := newVMTransaction(t)
	expectedCount, _ := transaction.Size()
	for _, state := range []model.State{model.StatePaused, model.StateRunning, model.StateDeleted} {
		_, err := transaction.ApplyClaim(newClaim("a", model.NewVMID(), 2, state))
		if writeCount, _ := transaction.Size(); !errors.Is(err, model.ErrUnknownVM) || writeCount != expectedCount {
			t.Errorf("state %s: error %v and %d writes, expected an unknown VM and none", state, err, writeCount-expectedCount)
		}
	}
}

func TestFirstReporterOwnsAVMWithoutAHost(t *testing.T) {
	transaction, id := newVMTransaction(t)
	if _, err := transaction.ApplyClaim(newClaim("b", id, 3, model.StateRunning)); err != nil {
		t.Fatal(err)
	}
	for _, state := range []model.State{model.StateRunning, model.StateDeleted} {
		if result, err := transaction.ApplyClaim(newClaim("a", id, 4, state)); !errors.Is(err, model.ErrNotOwner) || result.Location.GetOwner() != "b" {
			t.Errorf("the second reporter's state %s gave %+v and error %v, expected the owner b and a refusal", state, result.Location, err)
		}
	}
}

func TestOwnersHighestLocationWinsInAnyOrder(t *testing.T) {
	rapid.Check(t, func(property *rapid.T) {
		transaction, id := newVMTransaction(t)
		var highest model.Location
		for range rapid.IntRange(1, 12).Draw(property, "count") {
			claim := newClaim("a", id, model.Epoch(rapid.IntRange(1, 4).Draw(property, "epoch")),
				rapid.SampledFrom([]model.State{1, 1, 1, 2, 2, 2, model.StateDeleted}).Draw(property, "state"))
			var expected error
			if highest.Supersedes(claim.Location) {
				expected = model.ErrOutdated
			} else {
				highest = claim.Location
			}
			if _, err := transaction.ApplyClaim(claim); !errors.Is(err, expected) {
				property.Fatalf("claim %v returned %v, expected %v", claim.Location, err, expected)
			}
			stored := transaction.GetOwnership(id).Location
			if stored.State != highest.State || (highest.State != model.StateDeleted && stored.Epoch != highest.Epoch) {
				property.Fatalf("stored location is %v, expected %v", stored, highest)
			}
		}
	})
}

func TestPlacementOutranksEveryEarlierLocation(t *testing.T) {
	transaction, id := newVMTransaction(t)
	if _, err := transaction.ApplyClaim(newClaim("a", id, math.MaxUint64, model.StateRunning)); err != nil {
		t.Fatal(err)
	}
	backup, now := transaction.VMs[id], time.Unix(1e9, 0)
	_, err := transaction.PlaceVM(backup, "absent", now)
	requireCode(t, "placement on an unknown host", err, connect.CodeNotFound)
	requireNewer := func(description string, vm *ovgatev1.StoredVM, now time.Time) {
		previous := transaction.GetOwnership(id).Location
		_, err := transaction.PlaceVM(vm, "b", now)
		if placed := transaction.GetOwnership(id).Location; err != nil || !placed.Supersedes(previous) || placed.Epoch >= model.MaxEpoch || placed.GetOwner() != "b" {
			t.Errorf("placement %s is %+v with error %v, expected it to supersede %+v at a usable epoch", description, placed, err, previous)
		}
	}
	requireNewer("after the last epoch", backup, now)
	requireNewer("after a step of the clock", transaction.VMs[id], now.Add(-time.Hour))
	requireNewer("after a restore", backup, now.Add(time.Second))
}
