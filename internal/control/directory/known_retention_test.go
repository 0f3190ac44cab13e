package directory

import (
	"fmt"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/model"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

// The first gateway's session passes through the second and the third to the fourth. None reports after its arrival.
func TestKnownBugAddressOfAnUnreportedSessionIsReleased(t *testing.T) {
	const lastHolder = 4
	test := newRetentionTest(t)
	for incarnation := model.IncarnationID(1); incarnation <= lastHolder; incarnation++ {
		test.start(incarnation)
	}
	test.advance(time.Minute)
	for holder := model.IncarnationID(1); holder < lastHolder; holder++ {
		delete(test.foreign, holder+1)
		test.kill(holder, true)
		test.advance(8 * time.Second)
	}
	if test.advance(retentionQuarantine); !test.transaction.Gateways[1].Released {
		t.Errorf("the address is retained by %v, expected its release; if the bug is fixed, update the known issues", test.janitor.ListRetainers())
	}
}

func TestKnownBugStoreGrowsWithEachEndedGatewayForHours(t *testing.T) {
	const processCount, lifetime = 100, 2 * time.Minute
	test := newRetentionTest(t)
	test.janitor = NewJanitor(retentionQuarantine, mesh.VerdictRetention)
	for incarnation := model.IncarnationID(1); incarnation <= processCount; incarnation++ {
		test.start(incarnation)
		test.kill(incarnation, true)
		test.now = test.now.Add(lifetime)
		test.advance(time.Second)
	}
	if count := len(test.transaction.Gateways); count != processCount {
		t.Errorf("the store has %d gateway records after %s, expected all %d; if the bug is fixed, update the known issues", count, processCount*lifetime, processCount)
	}
}

// The tenants have been deleted, and each has had 100 sessions of an hour with 1 GiB in each direction.
func TestKnownBugUsageOfManyTenantsExceedsATransaction(t *testing.T) {
	const tenantCount, maxRequestSize = 25000, 1536 << 10 // The store's limit.
	transaction := newUsageState(t).Begin()
	rows := make([]*ovgatev1.Usage, tenantCount)
	for index := range rows {
		rows[index] = &ovgatev1.Usage{
			Tenant: fmt.Sprint("customer-", index), TenantId: fmt.Sprintf("%016x", index), SessionCount: 100, SessionMs: 100 * 3600_000, BytesToGuests: 1 << 30, BytesToClients: 1 << 30,
		}
	}
	requireCode(t, "the batch", transaction.AddUsage(newUsageBatch(1, rows...), true, time.Now()), success)
	if _, byteCount := transaction.Size(); byteCount <= maxRequestSize {
		t.Errorf("the transaction has %d bytes, expected more than %d; if the bug is fixed, update the known issues", byteCount, maxRequestSize)
	}
}
