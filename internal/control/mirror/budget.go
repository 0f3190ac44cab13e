package mirror

import (
	"maps"
	"time"

	"connectrpc.com/connect"

	"github.com/ovgate/ovgate/internal/control/directory"
)

// The store keeps every version of a record for up to two minutes, so a quota on the records does not bound its size.
const (
	// tenantBytesPerSecond and tenantBurstDuration, which amounts to 16 MiB, bound one tenant's writes at one control node.
	tenantBytesPerSecond = 256 << 10
	tenantBurstDuration  = 64 * time.Second
	// Above highUsageBytes in the store, a byte counts highUsageFactor times. That throttles the
	// tenants that write much, long before maxUsageBytes would stop all.
	highUsageBytes  = 1 << 30
	highUsageFactor = 32
	// Above maxUsageBytes, only deletions and the writes of nodes succeed.
	maxUsageBytes = 2 << 30
)

// writeBudget holds, by tenant, the time at which its writes so far are within the rate.
type writeBudget map[string]time.Time

// checkChanges admits the changes of one mutation.
func (budget writeBudget) checkChanges(changes []directory.Change, getUsedBytes func() int64, now time.Time) (err error) {
	for _, change := range changes {
		record := change.Current.Record
		// A deletion must succeed, also if it rewrites the records that refer to the deleted one.
		if record == nil || record.GetTombstone() != nil {
			return nil
		}
		switch tenant, _ := change.GetQuotaCharge(); {
		case err != nil:
		case getUsedBytes() > maxUsageBytes && (tenant != "" || record.GetVm() != nil && change.Previous.Record == nil):
			err = directory.NewError(connect.CodeResourceExhausted,
				"the store holds %d bytes, expected at most %d: retry after the compaction of its history in two minutes, or delete records", getUsedBytes(), int64(maxUsageBytes))
		case budget[tenant].Sub(now) > tenantBurstDuration:
			err = directory.NewError(connect.CodeResourceExhausted,
				"tenant %q exceeds its rate of written bytes at this control node: retry in %v", tenant, (budget[tenant].Sub(now)-tenantBurstDuration).Truncate(time.Second)+time.Second)
		}
	}
	return err
}

// chargeChanges accounts for changes that may have been committed.
func (budget writeBudget) chargeChanges(changes []directory.Change, getUsedBytes func() int64, now time.Time) {
	maps.DeleteFunc(budget, func(_ string, endTime time.Time) bool { return endTime.Before(now) })
	for _, change := range changes {
		tenant, byteCount := change.GetQuotaCharge()
		if tenant == "" {
			continue
		}
		if getUsedBytes() > highUsageBytes {
			byteCount *= highUsageFactor
		}
		budget[tenant] = now.Add(max(budget[tenant].Sub(now), 0) + time.Duration(byteCount)*time.Second/tenantBytesPerSecond)
	}
}
