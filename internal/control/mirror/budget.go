package mirror

import (
	"maps"
	"time"

	"connectrpc.com/connect"

	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/store"
)

// The store keeps old versions of a record until a compaction, so a quota on the records does not bound
// its size. An embedded store compacts as it grows, but an external one only on its operator's schedule.
const (
	// tenantBytesPerSecond and tenantBurstDuration, which amounts to 16 MiB, bound one tenant's writes
	// at one control node while the store's usage is unknown.
	tenantBytesPerSecond = 256 << 10
	tenantBurstDuration  = 64 * time.Second
	// Above half of the store's limit, a byte counts highUsageFactor times. That throttles the tenants
	// that write much, long before the limit would stop all. Below it, a byte does not count.
	highUsageFactor = 32
)

func getChargeFactor(usage store.Usage) int {
	switch {
	case usage.LimitBytes == 0:
		return 1
	case usage.UsedBytes > usage.LimitBytes/2:
		return highUsageFactor
	}
	return 0
}

// writeBudget holds, by tenant, the time at which its writes so far are within the rate.
type writeBudget map[string]time.Time

// checkChanges admits the changes of one mutation.
func (budget writeBudget) checkChanges(changes []directory.Change, getUsage func() store.Usage, now time.Time) (err error) {
	for _, change := range changes {
		record := change.Current.Record
		// A deletion must succeed, also if it rewrites the records that refer to the deleted one.
		if record == nil || record.GetTombstone() != nil {
			return nil
		}
		switch tenant, _ := change.GetQuotaCharge(); {
		case err != nil:
		case getUsage().UsedBytes > getUsage().LimitBytes && (tenant != "" || record.GetVm() != nil && change.Previous.Record.GetVm() == nil):
			err = directory.NewError(connect.CodeResourceExhausted,
				"the store holds %d bytes, expected at most %d: retry after the compaction of its history, or delete records", getUsage().UsedBytes, getUsage().LimitBytes)
		case budget[tenant].Sub(now) > tenantBurstDuration && getChargeFactor(getUsage()) > 0:
			err = directory.NewError(connect.CodeResourceExhausted,
				"tenant %q exceeds its rate of written bytes at this control node: retry in %v", tenant, (budget[tenant].Sub(now)-tenantBurstDuration).Truncate(time.Second)+time.Second)
		}
	}
	return err
}

// chargeChanges accounts for changes that may have been committed.
func (budget writeBudget) chargeChanges(changes []directory.Change, getUsage func() store.Usage, now time.Time) {
	maps.DeleteFunc(budget, func(_ string, endTime time.Time) bool { return endTime.Before(now) })
	for _, change := range changes {
		tenant, byteCount := change.GetQuotaCharge()
		if tenant == "" {
			continue
		}
		byteCount *= getChargeFactor(getUsage())
		budget[tenant] = now.Add(max(budget[tenant].Sub(now), 0) + time.Duration(byteCount)*time.Second/tenantBytesPerSecond)
	}
}
