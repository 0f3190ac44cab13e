package mirror

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
)

func newServiceChanges(tenant string) []directory.Change {
	service := &ovgatev1.Service{Tenant: tenant, Backends: []string{strings.Repeat("a", 64<<10)}}
	return []directory.Change{{Current: directory.Entry{Record: &ovgatev1.Record{Body: &ovgatev1.Record_Service{Service: service}}}}}
}

func TestWriteBudgetBoundsOneTenant(t *testing.T) {
	for usedBytes, expectedBytes := range map[int64]int{0: 46 << 20, highUsageBytes + 1: 46 << 20 / highUsageFactor} {
		getUsedBytes := func() int64 { return usedBytes }
		budget, now, changes, writtenBytes := writeBudget{}, time.Now(), newServiceChanges("red"), 0
		for range 12000 { // 100 writes a second for two minutes
			now = now.Add(10 * time.Millisecond)
			if budget.checkChanges(changes, getUsedBytes, now) == nil {
				budget.chargeChanges(changes, getUsedBytes, now)
				writtenBytes += 64 << 10
			}
		}
		if writtenBytes < expectedBytes*9/10 || writtenBytes > expectedBytes*11/10 {
			t.Errorf("the tenant wrote %d bytes to a store of %d, expected about %d", writtenBytes, usedBytes, expectedBytes)
		}
		requireSuccess(t, budget.checkChanges(newServiceChanges("blue"), getUsedBytes, now))
	}
}

func TestFullStoreAdmitsDeletionsAndNodes(t *testing.T) {
	checkChanges := func(changes ...directory.Change) error {
		return writeBudget{}.checkChanges(changes, func() int64 { return maxUsageBytes + 1 }, time.Now())
	}
	if err := checkChanges(newServiceChanges("red")...); connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Errorf("error is %v, expected resource_exhausted", err)
	}
	requireSuccess(t, checkChanges(append(newServiceChanges("red"), directory.Change{Key: "deleted"})...))
	requireSuccess(t, checkChanges(directory.Change{Current: directory.Entry{Record: &ovgatev1.Record{Body: &ovgatev1.Record_Node{Node: &ovgatev1.StoredNode{}}}}}))
}

func TestRewritesWithinTheQuotaAreThrottled(t *testing.T) {
	mirror, _ := startMirrorsWithOverlay(t)
	template := &ovgatev1.Token{Tenant: "red", Role: directory.RoleMember}
	for index := range 1024 {
		template.Vms = append(template.Vms, fmt.Sprintf("vm-%060d", index))
	}
	for range 1000 { // 64 MiB
		_, stored := directory.NewToken(template, "")
		err := mirror.Catalog.Write(t.Context(), func(transaction *directory.Transaction) error { return transaction.CreateToken(stored) })
		if connect.CodeOf(err) == connect.CodeResourceExhausted {
			return
		}
		requireSuccess(t, err)
		requireSuccess(t, mirror.Catalog.Write(t.Context(), func(transaction *directory.Transaction) error {
			return transaction.DeleteToken("red", stored.Token.Name)
		}))
	}
	t.Error("every write succeeded, expected resource_exhausted")
}
