package store_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

// This test is not parallel: beside the clusters of the others, its large requests can exceed their timeouts.
func TestGrowthCompactsHistoryBeforeItsRetentionEnds(t *testing.T) {
	configs := storetest.NewConfigs(t, 1)
	configs[0].SetCompactionRetention(time.Hour)
	c := newStoppedCluster(t, configs)
	c.startAndWait(0)
	value := strings.Repeat("a", 512<<10)
	oldRevision := putKey(t, c.store(0), "key", value)
	// The bound is in bytes, because the time for these writes depends on the machine.
	for range c.store(0).GetUsage().LimitBytes / 4 / int64(len(value)) {
		time.Sleep(10 * time.Millisecond)
		putKey(t, c.store(0), "key", value)
		_, err := c.store(0).Client().Get(t.Context(), "key", clientv3.WithRev(oldRevision), clientv3.WithCountOnly())
		if usage := c.store(0).GetUsage(); usage.UsedBytes > usage.LimitBytes/4 {
			t.Fatalf("usage is %+v, expected a compaction below a quarter of the limit", usage)
		}
		if errors.Is(err, rpctypes.ErrCompacted) {
			return
		}
	}
	t.Fatal("the old revision is not compacted after writes of a quarter of the limit")
}

func TestExternalClusterStatesItsUsage(t *testing.T) {
	t.Parallel()
	c := newStoppedCluster(t, []store.Config{{ExternalEndpoints: []string{storetest.StartExternalCluster(t, 1)[0].Endpoint}, SchemaVersion: 1}})
	c.startAndWait(0)
	waitUntil(t, "the usage is known", func() bool {
		usage := c.store(0).GetUsage()
		return usage.UsedBytes > 0 && usage.LimitBytes == 3<<29
	})
}
