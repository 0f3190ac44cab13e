package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/ovgate/ovgate/internal/util/wait"
)

var errUnverifiedChanges = errors.New("the watched changes are not those that the member has applied")

// appliedChanges takes each write from etcd's memory. A watch is no substitute: while it is behind, it
// reads the database file.
type appliedChanges struct {
	changed wait.Signal

	mutex sync.Mutex
	// pending and hasSnapshot wait for takePending.
	pending     []Update
	hasSnapshot bool
	// sums[i] is the running total of sumChanges at firstRevision+i.
	sums          []uint64
	firstRevision int64
}

func newAppliedChanges(revision int64) *appliedChanges {
	return &appliedChanges{changed: wait.NewSignal(), sums: []uint64{0}, firstRevision: revision}
}

func (a *appliedChanges) addRevision(update Update) {
	sum := sumChanges(update.Changes)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.pending, a.sums = append(a.pending, update), append(a.sums, a.sums[len(a.sums)-1]+sum)
	a.changed.Notify()
}

// addSnapshot notes that a Raft snapshot has skipped to revision.
func (a *appliedChanges) addSnapshot(revision int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.pending, a.hasSnapshot = nil, true
	a.sums, a.firstRevision = []uint64{0}, revision
	a.changed.Notify()
}

// takePending returns one Update for each revision since the last call, and whether a snapshot preceded them.
func (a *appliedChanges) takePending() (updates []Update, hasSnapshot bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	updates, hasSnapshot = a.pending, a.hasSnapshot
	a.pending, a.hasSnapshot = nil, false
	return updates, hasSnapshot
}

func (a *appliedChanges) discardSumsBefore(revision int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if count := min(revision-a.firstRevision, int64(len(a.sums)-1)); count > 0 {
		a.sums, a.firstRevision = slices.Clone(a.sums[count:]), a.firstRevision+count
	}
}

// verifyUpdate checks that update has exactly the changes of all keys after previousRevision.
func (a *appliedChanges) verifyUpdate(previousRevision int64, update Update) error {
	sum := sumChanges(update.Changes)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	first, last := previousRevision-a.firstRevision, update.Revision-a.firstRevision
	if first < 0 || last < first || last >= int64(len(a.sums)) || a.sums[last]-a.sums[first] != sum {
		return fmt.Errorf("revisions %d to %d: %w", previousRevision+1, update.Revision, errUnverifiedChanges)
	}
	return nil
}

func (kv *verifiedKV) Write(trace *traceutil.Trace) mvcc.TxnWrite {
	return recordedWrite{kv.WatchableKV.Write(trace), kv}
}

func (kv *verifiedKV) Restore(database backend.Backend) error {
	err := kv.WatchableKV.Restore(database)
	kv.applied.addSnapshot(kv.Rev())
	return err
}

type recordedWrite struct {
	mvcc.TxnWrite
	kv *verifiedKV
}

// End records the changes before any watch can have them.
func (write recordedWrite) End() {
	update := Update{Revision: write.Rev() + 1}
	for _, pair := range write.Changes() {
		update.Changes = append(update.Changes, Change{Key: string(pair.Key), Value: pair.Value, Deleted: pair.CreateRevision == 0, ModRevision: update.Revision})
		write.kv.bytesSinceSnapshot += len(pair.Key) + len(pair.Value)
	}
	if len(update.Changes) > 0 {
		write.kv.applied.addRevision(update)
	}
	if write.kv.bytesSinceSnapshot >= snapshotByteCount {
		write.kv.bytesSinceSnapshot = 0
		write.kv.forceSnapshot()
	}
	write.TxnWrite.End()
}
