package store

import (
	"cmp"
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage"

	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	embeddedLimitBytes = 2 << 30
	usagePollInterval  = time.Second
)

// Usage is the size of the database without its free pages, and the size up to which writers may fill it.
// It is zero while an external cluster does not state them.
type Usage struct{ UsedBytes, LimitBytes int64 }

// GetUsage does no I/O.
func (s *Store) GetUsage() Usage {
	if s.node != nil {
		return Usage{UsedBytes: s.GetUsedBytes(), LimitBytes: embeddedLimitBytes}
	}
	return *cmp.Or(s.externalUsage.Load(), &Usage{})
}

// pollExternalUsage returns when the Store ends.
func (s *Store) pollExternalUsage() {
	for isRunning := true; isRunning; isRunning = wait.Sleep(s.lifetime, usagePollInterval) {
		ctx, cancel := context.WithTimeout(s.lifetime, requestTimeout)
		status, err := etcdserverpb.NewMaintenanceClient(s.Client().ActiveConnection()).Status(ctx, &etcdserverpb.StatusRequest{})
		cancel()
		if err != nil {
			s.externalUsage.Store(nil)
			continue
		}
		s.externalUsage.Store(new(computeExternalUsage(status.DbSizeInUse, status.DbSizeQuota)))
	}
}

// computeExternalUsage stays below the quota, at which etcd refuses every write until its operator acts.
// Version 3.5 states no quota. Its default then only shows that a small database is far from full.
func computeExternalUsage(usedBytes, quotaBytes int64) Usage {
	usage := Usage{UsedBytes: usedBytes, LimitBytes: cmp.Or(max(quotaBytes, 0), storage.DefaultQuotaBytes) / 4 * 3}
	if quotaBytes <= 0 && usedBytes > usage.LimitBytes/2 {
		return Usage{}
	}
	return usage
}
