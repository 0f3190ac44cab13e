package store_test

import (
	"bytes"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

// compactionLog records whether a compaction has failed.
type compactionLog struct{ hasFailure atomic.Bool }

func (log *compactionLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("store compaction")) {
		log.hasFailure.Store(true)
	}
	return len(line), nil
}

func TestFailedCompactionIsRepeatedWhenTheQuorumReturns(t *testing.T) {
	t.Parallel()
	const retention = 20 * time.Second
	var log compactionLog
	configs := storetest.NewConfigs(t, 3)
	configs[0].Logger = slog.New(slog.NewTextHandler(&log, nil))
	configs[0].SetCompactionRetention(retention)
	configs[1].SetCompactionRetention(time.Hour)
	configs[2].SetCompactionRetention(time.Hour)
	c := newStoppedCluster(t, configs)
	c.startAndWait(0, 1, 2)
	oldRevision := putKey(t, c.store(0), "key", "old")
	putKey(t, c.store(0), "key", "new")
	// A member's first compaction covers the revisions in its database at its start.
	c.stop(0, 1, 2)
	c.startAndWait(0, 1, 2)
	c.stop(1, 2)
	waitUntil(t, "a compaction fails", log.hasFailure.Load)
	failureTime := time.Now()
	c.startAndWait(1, 2)
	waitUntil(t, "the old revision is compacted", func() bool {
		_, err := c.store(0).Client().Get(t.Context(), "key", clientv3.WithRev(oldRevision))
		return errors.Is(err, rpctypes.ErrCompacted)
	})
	if elapsed := time.Since(failureTime); elapsed >= retention-time.Second {
		t.Errorf("the compaction followed its failure after %s, expected it before the next period", elapsed)
	}
}
