package directory

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// allocateAllAddresses returns the addresses in the order of their allocation, each in its own transaction.
func allocateAllAddresses(t *testing.T, state *State) (addresses []string) {
	for {
		vm, _, err := state.Begin().CreateVM(&ovgatev1.VM{Name: fmt.Sprint("vm-", len(addresses)), Tenant: "red", Overlay: "net"})
		if err != nil {
			requireCode(t, "create VM", err, connect.CodeResourceExhausted)
			return addresses
		}
		addresses = append(addresses, vm.Address)
	}
}

func TestRestoredStoreSkipsTheNextAllocationsAndCanFillAnOverlay(t *testing.T) {
	const cidr, lostCount = "10.0.0.0/24", 30
	original := allocateAllAddresses(t, newTenantTransaction(t, cidr).State)
	usedVNIs := []uint32{2}
	for restoredAt := range int64(20) {
		transaction := newTenantTransaction(t, cidr)
		requireCode(t, "restore", transaction.RecordRestore(time.Unix(restoredAt, 0)), success)
		vni, err := transaction.selectVNI(0)
		if err != nil || slices.Contains(usedVNIs, vni) {
			t.Fatalf("the VNI is %d (%v), expected none of %v", vni, err, usedVNIs)
		}
		usedVNIs = append(usedVNIs, vni)
		restored := allocateAllAddresses(t, transaction.State)
		isLost := func(address string) bool { return slices.Contains(original[:lostCount], address) }
		if len(restored) != len(original) || restored[len(restored)-1] != "10.0.0.1" || slices.ContainsFunc(restored[:lostCount], isLost) {
			t.Fatalf("the order is %v, expected all addresses, 10.0.0.1 last, and none of %v among the first", restored, original[:lostCount])
		}
	}
}
