package store

import (
	"encoding/json"
	"errors"
	"math"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

const databaseLockTimeout = time.Second

// initialPosition is the snapshot position of a new or restored cluster.
var initialPosition = logPosition{Term: 1, Index: 1}

// writeMembers stores the names and addresses of members in the database file
// at path. Addresses are local routing information and need no consensus.
func writeMembers(path string, members []Member) (err error) {
	defer convertPanic(&err, "malformed file")
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true, Timeout: databaseLockTimeout})
	if err != nil {
		return err
	}
	err = database.Update(func(tx *bbolt.Tx) error {
		for _, member := range members {
			value, err := json.Marshal(membership.Member{
				ID:             member.computeID(),
				RaftAttributes: membership.RaftAttributes{PeerURLs: []string{member.formatURL()}},
				Attributes:     membership.Attributes{Name: member.Name},
			})
			if err != nil {
				return err
			}
			if err := tx.Bucket(schema.Members.Name()).Put(schema.BackendMemberKey(member.computeID()), value); err != nil {
				return err
			}
		}
		return nil
	})
	return errors.Join(err, database.Close())
}

// createDatabase creates a database file at initialPosition. Revisions up to
// baseRevision count as compacted, and records get the revisions after it.
func createDatabase(path string, logger *zap.Logger, baseRevision int64, records []backupRecord) (err error) {
	defer convertPanic(&err, "write the database")
	// A panic in the backend's goroutine cannot be recovered. So its periodic commit is off, and ForceCommit leaves nothing to that of Close.
	database := backend.NewDefaultBackend(logger, path, func(config *backend.BackendConfig) { config.BatchInterval = math.MaxInt64 })
	schema.NewMembershipBackend(logger, database).MustCreateBackendBuckets()
	tx := database.BatchTx()
	tx.LockOutsideApply()
	schema.UnsafeCreateMetaBucket(tx)
	schema.UnsafeUpdateConsistentIndex(tx, initialPosition.Index, initialPosition.Term)
	mvcc.UnsafeSetScheduledCompact(tx, baseRevision)
	mvcc.UnsafeSetFinishedCompact(tx, baseRevision)
	tx.Unlock()
	keyValues := mvcc.NewStore(logger, database, &lease.FakeLessor{}, mvcc.StoreConfig{})
	for _, record := range records {
		keyValues.Put(record.Key, record.Value, lease.NoLease)
	}
	database.ForceCommit()
	return errors.Join(keyValues.Close(), database.Close())
}
