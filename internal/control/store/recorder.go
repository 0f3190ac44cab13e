package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const checksumSyncInterval = time.Second

// checksumRecorder writes a replica's checksum file. It computes the checksums from the changes
// that etcd applies, so they do not depend on what the database file returns later.
type checksumRecorder struct {
	server  *etcdserver.EtcdServer
	path    string
	applied *appliedChanges

	// Used only by loadBaseline and recordChanges.
	content contentSum
	latest  revisionChecksum
	// needsRewrite is set while a shortage of resources has left the file behind checksums.
	needsRewrite bool

	// keyCount is the number of keys at the latest revision.
	keyCount atomic.Int64
	// hasEnded is set when run has returned.
	hasEnded atomic.Bool
	// snapshotChecksums are those of the last Raft snapshot's sender, until its database is verified.
	snapshotChecksums atomic.Pointer[[]revisionChecksum]

	mutex     sync.Mutex
	checksums []revisionChecksum // ascending; elements are never modified
}

func newChecksumRecorder(server *etcdserver.EtcdServer, replicaPath string, baseline *databaseSummary) *checksumRecorder {
	r := &checksumRecorder{server: server, path: filepath.Join(replicaPath, checksumFileName), applied: newAppliedChanges(server.KV().Rev())}
	r.setBaseline(baseline)
	return r
}

func (r *checksumRecorder) getChecksums() []revisionChecksum {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.checksums
}

func (r *checksumRecorder) setChecksums(checksums []revisionChecksum) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.checksums = checksums
}

func findChecksum(checksums []revisionChecksum, revision int64) (index int, isFound bool) {
	return slices.BinarySearchFunc(checksums, revision, func(c revisionChecksum, revision int64) int { return cmp.Compare(c.Revision, revision) })
}

// loadBaseline verifies the database, and continues from its content.
func (r *checksumRecorder) loadBaseline() error {
	checksums := r.getChecksums()
	if received := r.snapshotChecksums.Swap(nil); received != nil && len(*received) > 0 {
		checksums = *received
	}
	summary, err := inspectBackend(r.server.Backend(), checksums)
	if err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	r.setBaseline(&summary)
	return nil
}

func (r *checksumRecorder) setBaseline(summary *databaseSummary) {
	r.content, r.latest = summary.content, summary.getChecksum()
	r.setChecksums([]revisionChecksum{r.latest})
}

// run returns nil when ctx ends.
func (r *checksumRecorder) run(ctx context.Context) error {
	defer r.hasEnded.Store(true)
	for {
		if err := r.recordChanges(ctx); err != nil || ctx.Err() != nil {
			return err
		}
		if err := r.loadBaseline(); err != nil {
			return err
		}
	}
}

// recordChanges returns nil when ctx ends, or when a snapshot from the leader has skipped revisions.
func (r *checksumRecorder) recordChanges(ctx context.Context) error {
	err := r.updateFile(r.rewriteFile)
	for ticks, isSynced := time.Tick(checksumSyncInterval), true; err == nil; {
		r.keyCount.Store(int64(len(r.content.hashByKey)))
		// The index is read first. If the revision is still the latest, a later entry creates the next.
		precedingIndex := r.server.AppliedIndex()
		if r.server.KV().Rev() != r.latest.Revision {
			precedingIndex = 0
		}
		select {
		case <-ctx.Done():
			return nil
		case <-r.applied.changed:
			updates, hasSnapshot := r.applied.takePending()
			if hasSnapshot {
				return nil
			}
			var added []revisionChecksum
			for _, update := range updates {
				if update.Revision <= r.latest.Revision {
					continue // The baseline includes it.
				}
				for _, change := range update.Changes {
					r.content.applyChange(change)
				}
				r.latest = revisionChecksum{
					Revision: update.Revision, Sum: r.content.sum,
					MinimumIndex: max(r.latest.MinimumIndex, precedingIndex) + 1, MaximumIndex: r.server.CommittedIndex(),
				}
				added = append(added, r.latest)
			}
			r.setChecksums(append(r.getChecksums(), added...))
			err, isSynced = r.updateFile(func() error { return r.appendToFile(added) }), false
		case <-ticks:
			if !isSynced || r.needsRewrite {
				err, isSynced = r.syncFile(), true
			}
		}
	}
	return fmt.Errorf("write checksums: %w", err)
}

// updateFile calls update. A shortage of resources is no error: later calls rewrite the file instead, until one succeeds.
func (r *checksumRecorder) updateFile(update func() error) error {
	if r.needsRewrite {
		update = r.rewriteFile
	}
	err := update()
	if r.needsRewrite = isResourceShortage(err); r.needsRewrite {
		return nil
	}
	return err
}

func (r *checksumRecorder) appendToFile(checksums []revisionChecksum) error {
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(encodeChecksums(checksums))
	return errors.Join(err, file.Close())
}

func (r *checksumRecorder) rewriteFile() error {
	return atomicfile.WriteBytes(r.path, encodeChecksums(r.getChecksums()), 0o600)
}

// syncFile also discards the checksums of compacted revisions.
func (r *checksumRecorder) syncFile() error {
	r.applied.discardSumsBefore(r.server.KV().FirstRev())
	checksums := r.getChecksums()
	firstIndex, _ := findChecksum(checksums, min(r.server.KV().FirstRev(), r.latest.Revision))
	if firstIndex == 0 {
		return r.updateFile(func() error { return syncPaths(r.path) })
	}
	r.setChecksums(slices.Clone(checksums[firstIndex:]))
	return r.updateFile(r.rewriteFile)
}

// verifyListing compares a listing of all keys with the checksum of its revision.
func (r *checksumRecorder) verifyListing(ctx context.Context, listing Update) error {
	sum := sumChanges(listing.Changes)
	ctx, cancel := context.WithTimeout(ctx, listPageTimeout)
	defer cancel()
	for {
		checksums := r.getChecksums()
		index, isFound := findChecksum(checksums, listing.Revision)
		if isFound {
			if err := checksums[index].checkSum(sum); err != nil {
				return fmt.Errorf("%w: %w", errDamaged, err)
			}
			return nil
		}
		if index < len(checksums) || !wait.Sleep(ctx, time.Millisecond) {
			return fmt.Errorf("revision %d has no checksum", listing.Revision)
		}
	}
}
