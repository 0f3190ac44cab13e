package store_test

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

const (
	testTimeout = 90 * time.Second
	// electionDuration exceeds the longest election timeout, so a member that
	// wrongly voted would become ready within it.
	electionDuration = 2500 * time.Millisecond
	recordPrefix     = "records/"
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorText(t testing.TB, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error is %v, expected one that contains %q", err, expectedText)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting until %s", testTimeout, description)
		}
	}
}

// testMember is one call of store.Open, running or finished.
type testMember struct {
	cancelOpen context.CancelFunc
	opened     chan struct{} // closed when store and err are set
	store      *store.Store
	err        error
	waitReason atomic.Pointer[string]
}

// readyStore returns the store, or nil unless Open has succeeded.
func (m *testMember) readyStore() *store.Store {
	if m == nil {
		return nil
	}
	select {
	case <-m.opened:
		return m.store
	default:
		return nil
	}
}

// testCluster runs real members in this process and records confirmed writes.
type testCluster struct {
	t       testing.TB
	configs []store.Config
	members []atomic.Pointer[testMember]

	keyCount  atomic.Int64
	mutex     sync.Mutex
	confirmed map[string]string
}

func newStoppedCluster(t testing.TB, configs []store.Config) *testCluster {
	c := &testCluster{t: t, configs: configs, members: make([]atomic.Pointer[testMember], len(configs)), confirmed: map[string]string{}}
	t.Cleanup(func() { c.stop(c.allIndexes()...) })
	return c
}

// newCluster marks the test as parallel and returns a ready cluster that holds some records.
func newCluster(t *testing.T, memberCount int) *testCluster {
	t.Parallel()
	c := newStoppedCluster(t, storetest.NewConfigs(t, memberCount))
	c.startAndWait(c.allIndexes()...)
	c.writeRecords(0, 5)
	return c
}

func (c *testCluster) allIndexes() (indexes []int) {
	for index := range c.configs {
		indexes = append(indexes, index)
	}
	return indexes
}

func (c *testCluster) store(index int) *store.Store { return c.members[index].Load().readyStore() }

func (c *testCluster) start(indexes ...int) {
	for _, index := range indexes {
		ctx, cancel := context.WithCancel(context.Background())
		member := &testMember{cancelOpen: cancel, opened: make(chan struct{})}
		config := c.configs[index]
		config.OnWait = func(reason string) { member.waitReason.Store(&reason) }
		c.members[index].Store(member)
		go func() {
			member.store, member.err = store.Open(ctx, config)
			close(member.opened)
		}()
	}
}

func (c *testCluster) waitUntilReady(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		member := c.members[index].Load()
		select {
		case <-member.opened:
			requireSuccess(c.t, member.err)
		case <-time.After(testTimeout):
			c.t.Fatalf("member %d is not ready after %v", index, testTimeout)
		}
	}
}

func (c *testCluster) startAndWait(indexes ...int) {
	c.t.Helper()
	c.start(indexes...)
	c.waitUntilReady(indexes...)
}

// requireWaiting checks that the members report expectedReason and do not become ready.
func (c *testCluster) requireWaiting(expectedReason string, indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		waitUntil(c.t, fmt.Sprintf("member %d reports %q", index, expectedReason), func() bool {
			reason := c.members[index].Load().waitReason.Load()
			return c.store(index) != nil || reason != nil && strings.Contains(*reason, expectedReason)
		})
	}
	time.Sleep(electionDuration)
	for _, index := range indexes {
		if c.store(index) != nil {
			c.t.Fatalf("member %d is ready, expected it to wait with reason %q", index, expectedReason)
		}
	}
}

func (c *testCluster) stop(indexes ...int) {
	var stops sync.WaitGroup
	for _, index := range indexes {
		member := c.members[index].Swap(nil)
		if member == nil {
			continue
		}
		stops.Go(func() {
			member.cancelOpen()
			<-member.opened
			if member.store != nil {
				if err := member.store.Close(); err != nil {
					c.t.Errorf("close member %d: %v", index, err)
				}
			}
		})
	}
	stops.Wait()
}

func (c *testCluster) eraseDisk(indexes ...int) {
	for _, index := range indexes {
		requireSuccess(c.t, os.RemoveAll(c.configs[index].DataDirectory))
	}
}

// saveDisk copies the data directory of a stopped member, and returns a function that puts the copy back.
func (c *testCluster) saveDisk(index int) (revertDisk func()) {
	return saveDirectory(c.t, c.configs[index].DataDirectory)
}

func saveDirectory(t testing.TB, path string) (revertDirectory func()) {
	copyPath := filepath.Join(t.TempDir(), "copy")
	requireSuccess(t, os.CopyFS(copyPath, os.DirFS(path)))
	return func() {
		requireSuccess(t, os.RemoveAll(path))
		requireSuccess(t, os.CopyFS(path, os.DirFS(copyPath)))
	}
}

// tryWrite writes a new record through a member and reports whether the write was confirmed.
func (c *testCluster) tryWrite(index int) bool {
	opened := c.store(index)
	if opened == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	number := c.keyCount.Add(1)
	key, value := fmt.Sprintf("%s%08d", recordPrefix, number), fmt.Sprint("value-", number)
	if _, err := opened.Client().Put(ctx, key, value); err != nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.confirmed[key] = value
	return true
}

func (c *testCluster) writeRecords(index, recordCount int) {
	c.t.Helper()
	for range recordCount {
		waitUntil(c.t, fmt.Sprintf("member %d confirms a write", index), func() bool { return c.tryWrite(index) })
	}
}

// startWriteLoad writes through every ready member until the test ends.
func (c *testCluster) startWriteLoad() {
	var writers sync.WaitGroup
	for index := range c.configs {
		writers.Go(func() {
			for c.t.Context().Err() == nil {
				c.tryWrite(index)
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	c.t.Cleanup(writers.Wait)
}

func readRecords(t testing.TB, opened *store.Store) map[string]string {
	t.Helper()
	records := map[string]string{}
	waitUntil(t, "a linearizable read succeeds", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		// Only the wait for a quorum has that timeout. A listing can take longer, and etcd finishes each abandoned one.
		current, err := opened.Client().Get(ctx, recordPrefix)
		if err != nil {
			return false
		}
		listingContext, cancelListing := context.WithTimeout(t.Context(), testTimeout)
		defer cancelListing()
		response, err := opened.Client().Get(listingContext, recordPrefix, clientv3.WithPrefix(), clientv3.WithRev(current.Header.Revision), clientv3.WithSerializable())
		if err != nil {
			return false
		}
		for _, pair := range response.Kvs {
			records[string(pair.Key)] = string(pair.Value)
		}
		return true
	})
	return records
}

// verifyRecords checks that the members return every write confirmed so far.
func (c *testCluster) verifyRecords(indexes ...int) {
	c.t.Helper()
	c.mutex.Lock()
	expected := maps.Clone(c.confirmed)
	c.mutex.Unlock()
	for _, index := range indexes {
		records := readRecords(c.t, c.store(index))
		for key, value := range expected {
			if records[key] != value {
				c.t.Fatalf("member %d has %s=%q, expected the confirmed value %q", index, key, records[key], value)
			}
		}
	}
}
