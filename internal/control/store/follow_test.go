package store_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

// followerCache applies the updates of Follow to a map.
type followerCache struct {
	mutex      sync.Mutex
	records    map[string]string
	revision   int64
	resetCount int
}

// startFollower follows recordPrefix until the test ends. afterUpdate may be nil.
func startFollower(t *testing.T, opened *store.Store, afterUpdate func(store.Update)) *followerCache {
	cache := &followerCache{}
	var follower sync.WaitGroup
	follower.Go(func() {
		err := opened.Follow(t.Context(), recordPrefix, func(update store.Update) {
			cache.applyUpdate(t, update)
			if afterUpdate != nil {
				afterUpdate(update)
			}
		})
		if !errors.Is(err, context.Canceled) && !errors.Is(err, store.ErrClosed) {
			t.Errorf("Follow returned %v, expected cancellation", err)
		}
	})
	t.Cleanup(follower.Wait)
	return cache
}

func (c *followerCache) applyUpdate(t *testing.T, update store.Update) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if update.Reset {
		c.records = map[string]string{}
		c.resetCount++
	}
	for _, change := range update.Changes {
		if change.ModRevision > update.Revision || !update.Reset && change.ModRevision <= c.revision {
			t.Errorf("change has revision %d, expected one in (%d, %d]", change.ModRevision, c.revision, update.Revision)
		}
		if change.Deleted {
			delete(c.records, change.Key)
		} else {
			c.records[change.Key] = string(change.Value)
		}
	}
	c.revision = update.Revision
}

// verify waits until the cache reports the store's revision, then compares its content.
func (c *followerCache) verify(t *testing.T, opened *store.Store, expectedResetCount int) {
	t.Helper()
	expected := readRecords(t, opened)
	revision, err := opened.ConfirmQuorum(t.Context())
	requireSuccess(t, err)
	waitUntil(t, fmt.Sprintf("the cache reaches revision %d", revision), func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.revision >= revision
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !maps.Equal(c.records, expected) || c.resetCount != expectedResetCount {
		t.Fatalf("cache has %d records after %d resets, expected the store's %d records after %d resets",
			len(c.records), c.resetCount, len(expected), expectedResetCount)
	}
}

func putKey(t *testing.T, opened *store.Store, key, value string) (revision int64) {
	t.Helper()
	response, err := opened.Client().Put(t.Context(), key, value)
	requireSuccess(t, err)
	return response.Header.Revision
}

// This test is not parallel: beside the clusters of the others, its large requests can exceed their timeouts.
func TestFollowListsPagesThenWatches(t *testing.T) {
	opened := storetest.Open(t)
	for batch := range 101 {
		operations := make([]clientv3.Op, 1000)
		for index := range operations {
			operations[index] = clientv3.OpPut(fmt.Sprintf("%s%d-%d", recordPrefix, batch, index), "listed")
		}
		_, err := opened.Client().Txn(t.Context()).Then(operations...).Commit()
		requireSuccess(t, err)
	}
	cache := startFollower(t, opened, nil)
	cache.verify(t, opened, 1)

	putKey(t, opened, recordPrefix+"0-0", "watched")
	_, err := opened.Client().Delete(t.Context(), recordPrefix+"1-", clientv3.WithPrefix())
	requireSuccess(t, err)
	// Only a progress notification can report the revision of this write.
	putKey(t, opened, "other/key", "")
	cache.verify(t, opened, 1)
}

func TestFollowListsAgainAfterCompaction(t *testing.T) {
	t.Parallel()
	opened := storetest.Open(t)
	putKey(t, opened, recordPrefix+"deleted", "")
	listed, compacted := make(chan struct{}), make(chan struct{})
	blockOnce := sync.OnceFunc(func() {
		close(listed)
		select {
		case <-compacted:
		case <-t.Context().Done():
		}
	})
	cache := startFollower(t, opened, func(store.Update) { blockOnce() })
	<-listed
	_, err := opened.Client().Delete(t.Context(), recordPrefix+"deleted")
	requireSuccess(t, err)
	_, err = opened.Client().Compact(t.Context(), putKey(t, opened, recordPrefix+"added", ""))
	requireSuccess(t, err)
	close(compacted)
	cache.verify(t, opened, 2)
}

func TestFollowSurvivesQuorumLoss(t *testing.T) {
	c := newCluster(t, 3)
	cache := startFollower(t, c.store(0), nil)
	cache.verify(t, c.store(0), 1)
	c.stop(1, 2)

	// etcd cancels watches after three election timeouts without a leader.
	for range c.store(0).Client().Watch(clientv3.WithRequireLeader(t.Context()), "unused") {
	}
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if revision, err := c.store(0).ConfirmQuorum(ctx); err == nil {
		t.Fatalf("ConfirmQuorum returned revision %d without a quorum", revision)
	}

	c.startAndWait(1, 2)
	c.writeRecords(1, 10)
	cache.verify(t, c.store(0), 1)
}

func TestCloseEndsFollow(t *testing.T) {
	t.Parallel()
	opened := storetest.Open(t)
	err := opened.Follow(t.Context(), "", func(store.Update) { requireSuccess(t, opened.Close()) })
	<-opened.Done()
	if !errors.Is(err, store.ErrClosed) || !errors.Is(opened.Err(), store.ErrClosed) {
		t.Errorf("Follow returned %v and Err returned %v, expected ErrClosed", err, opened.Err())
	}
}

// slowWriter delays and discards each write.
type slowWriter struct{ delay time.Duration }

func (writer slowWriter) Write(data []byte) (int, error) {
	time.Sleep(writer.delay)
	return len(data), nil
}

func TestHistoryIsCompactedAfterAStartThatOutlastsTheRetention(t *testing.T) {
	t.Parallel()
	const retention = 5 * time.Millisecond
	configs := storetest.NewConfigs(t, 1)
	configs[0].SetCompactionRetention(retention)
	// etcd logs at each step of its start, so each takes longer than the retention.
	configs[0].Logger = slog.New(slog.NewTextHandler(slowWriter{2 * retention}, &slog.HandlerOptions{Level: slog.LevelDebug}))
	c := newStoppedCluster(t, configs)
	c.startAndWait(0)
	oldRevision := putKey(t, c.store(0), "key", "old")
	putKey(t, c.store(0), "key", "new")
	waitUntil(t, "the old revision is compacted", func() bool {
		_, err := c.store(0).Client().Get(t.Context(), "key", clientv3.WithRev(oldRevision))
		return errors.Is(err, rpctypes.ErrCompacted)
	})
}

func TestHistoryIsCompactedAlthoughTheLeaderIsNeverDue(t *testing.T) {
	t.Parallel()
	configs := storetest.NewConfigs(t, 3)
	// The first member creates the cluster, and so leads it.
	configs[0].SetCompactionRetention(time.Hour)
	configs[1].SetCompactionRetention(time.Hour)
	configs[2].SetCompactionRetention(100 * time.Millisecond)
	c := newStoppedCluster(t, configs)
	c.startAndWait(0, 1, 2)
	oldRevision := putKey(t, c.store(0), "key", "old")
	putKey(t, c.store(0), "key", "new")
	waitUntil(t, "the old revision is compacted", func() bool {
		_, err := c.store(0).Client().Get(t.Context(), "key", clientv3.WithRev(oldRevision))
		return errors.Is(err, rpctypes.ErrCompacted)
	})
}
