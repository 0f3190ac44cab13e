package mirror

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/store"
)

func newServiceChanges(tenant string) []directory.Change {
	service := &ovgatev1.Service{Tenant: tenant, Backends: []string{strings.Repeat("a", 64<<10)}}
	return []directory.Change{{Current: directory.Entry{Record: &ovgatev1.Record{Body: &ovgatev1.Record_Service{Service: service}}}}}
}

func TestWriteBudgetBoundsOneTenant(t *testing.T) {
	for usage, expectedBytes := range map[store.Usage]int{
		{}: 46 << 20, {UsedBytes: 50, LimitBytes: 100}: 750 << 20, {UsedBytes: 51, LimitBytes: 100}: 46 << 20 / highUsageFactor,
	} {
		getUsage := func() store.Usage { return usage }
		budget, now, changes, writtenBytes := writeBudget{}, time.Now(), newServiceChanges("red"), 0
		for range 12000 { // 100 writes a second for two minutes
			now = now.Add(10 * time.Millisecond)
			if budget.checkChanges(changes, getUsage, now) == nil {
				budget.chargeChanges(changes, getUsage, now)
				writtenBytes += 64 << 10
			}
		}
		if writtenBytes < expectedBytes*9/10 || writtenBytes > expectedBytes*11/10 {
			t.Errorf("the tenant wrote %d bytes to a store with %+v, expected about %d", writtenBytes, usage, expectedBytes)
		}
		requireSuccess(t, budget.checkChanges(newServiceChanges("blue"), getUsage, now))
	}
}

func TestFullStoreAdmitsDeletionsAndNodes(t *testing.T) {
	checkChanges := func(changes ...directory.Change) error {
		return writeBudget{}.checkChanges(changes, func() store.Usage { return store.Usage{UsedBytes: 101, LimitBytes: 100} }, time.Now())
	}
	if err := checkChanges(newServiceChanges("red")...); connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Errorf("error is %v, expected resource_exhausted", err)
	}
	requireSuccess(t, checkChanges(append(newServiceChanges("red"), directory.Change{Key: "deleted"})...))
	requireSuccess(t, checkChanges(directory.Change{Current: directory.Entry{Record: &ovgatev1.Record{Body: &ovgatev1.Record_Node{Node: &ovgatev1.StoredNode{}}}}}))
}

func TestRewritesWithinTheQuotaSucceed(t *testing.T) {
	mirror, _ := startMirrorsWithOverlay(t)
	template := &ovgatev1.Token{Tenant: "red", Role: directory.RoleMember}
	for index := range 1024 {
		template.Vms = append(template.Vms, fmt.Sprintf("vm-%060d", index))
	}
	for range 400 { // 25 MiB
		_, stored := directory.NewToken(template, "")
		err := mirror.Catalog.Write(t.Context(), func(transaction *directory.Transaction) error { return transaction.CreateToken(stored) })
		requireSuccess(t, err)
		requireSuccess(t, mirror.Catalog.Write(t.Context(), func(transaction *directory.Transaction) error {
			return transaction.DeleteToken("red", stored.Token.Name, false)
		}))
	}
}
