package store

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
)

// databaseSummary describes an etcd database.
type databaseSummary struct {
	appliedIndex      uint64
	memberNames       []string // sorted
	revision          int64
	compactedRevision int64
	// minimumIndex is revisionChecksum.MinimumIndex for revision, or 0 if it is unknown.
	minimumIndex uint64
	content      contentSum
	// history is only read from a database without checksums.
	history historyHashes
	// writes has every retained write in revision order, if keepsWrites is set.
	writes      []Change
	keepsWrites bool
}

// takeListing returns the keys that exist at the summary's revision. It needs keepsWrites.
func (s *databaseSummary) takeListing() Update {
	changes := s.writes
	if s.writes = nil; len(changes) != len(s.content.hashByKey) {
		changes = slices.DeleteFunc(changes, func(change Change) bool {
			hash, exists := s.content.hashByKey[change.Key]
			return !exists || hash != hashChange(change)
		})
	}
	return Update{Reset: true, Changes: changes, Revision: s.revision}
}

func (s *databaseSummary) getChecksum() revisionChecksum {
	return revisionChecksum{Revision: s.revision, Sum: s.content.sum, MinimumIndex: s.minimumIndex, MaximumIndex: s.appliedIndex}
}

// inspectDatabase verifies the database file at path, so that damage is an error here, and
// neither a panic in etcd nor a wrong record.
func inspectDatabase(path string, checksums []revisionChecksum) (summary databaseSummary, err error) {
	err = summary.readFile(path, checksums)
	return summary, err
}

// readFile fails either with the error of a system call, or because bytes that were read successfully fail their check.
func (s *databaseSummary) readFile(path string, checksums []revisionChecksum) error {
	if s.readMappedFile(path, checksums) == nil {
		return nil
	}
	// bbolt reports a failed read as an invalid file, and a mapping reports it as SIGBUS. No read of a copy in memory fails.
	*s = databaseSummary{keepsWrites: s.keepsWrites}
	if err := s.readCopyInMemory(path, checksums); err != nil {
		return fmt.Errorf("read database %s: %w", path, err)
	}
	return nil
}

func (s *databaseSummary) readCopyInMemory(path string, checksums []revisionChecksum) error {
	original, err := os.Open(path)
	if err != nil {
		return err
	}
	defer original.Close()
	descriptor, err := unix.MemfdCreate("database", unix.MFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("memfd_create", err)
	}
	duplicate := os.NewFile(uintptr(descriptor), fmt.Sprintf("/proc/self/fd/%d", descriptor))
	defer duplicate.Close()
	if _, err := io.Copy(duplicate, original); err != nil {
		return err
	}
	return s.readMappedFile(duplicate.Name(), checksums)
}

func (s *databaseSummary) readMappedFile(path string, checksums []revisionChecksum) (err error) {
	defer convertPanic(&err, "malformed file")
	// Reading the mapping of a truncated file raises SIGBUS.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: databaseLockTimeout})
	if err != nil {
		return err
	}
	defer database.Close()
	return database.View(func(tx *bbolt.Tx) error { return s.readTransaction(tx, checksums) })
}

// inspectBackend is inspectDatabase for a database that etcd has open.
func inspectBackend(database backend.Backend, checksums []revisionChecksum) (summary databaseSummary, err error) {
	snapshot := database.Snapshot()
	defer snapshot.Close()
	defer convertPanic(&err, "malformed file")
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	tx := snapshot.(interface{ Cursor() *bbolt.Cursor }).Cursor().Bucket().Tx() // A snapshot embeds its transaction.
	err = summary.readTransaction(tx, checksums)
	return summary, err
}

func (s *databaseSummary) readTransaction(tx *bbolt.Tx, checksums []revisionChecksum) error {
	if err := checkPages(tx); err != nil {
		return err
	}
	meta, cluster := tx.Bucket(schema.Meta.Name()), tx.Bucket(schema.Cluster.Name())
	members, keys := tx.Bucket(schema.Members.Name()), tx.Bucket(schema.Key.Name())
	if meta == nil || cluster == nil || members == nil || keys == nil {
		return errors.New("one of the buckets meta, cluster, members and key is missing")
	}
	if err := errors.Join(meta.ForEach(s.readMetadata), cluster.ForEach(s.readMetadata), members.ForEach(s.readMember)); err != nil {
		return err
	}
	slices.Sort(s.memberNames)
	if auth := tx.Bucket(schema.Auth.Name()); auth != nil {
		if err := auth.ForEach(s.readMetadata); err != nil {
			return err
		}
	}
	if err := s.readRevisions(keys, checksums); err != nil {
		return err
	}
	for _, checksum := range checksums {
		if err := checksum.checkAppliedIndex(s.revision, s.appliedIndex); err != nil {
			return err
		}
		if checksum.Revision <= s.revision {
			s.minimumIndex = checksum.MinimumIndex
		}
	}
	return nil
}

func (s *databaseSummary) readMetadata(key, value []byte) error {
	isValid := len(value) == 8
	switch string(key) {
	case string(schema.MetaConsistentIndexKeyName):
		s.appliedIndex = binary.BigEndian.Uint64(value)
	case string(schema.MetaTermKeyName), string(schema.AuthRevisionKeyName):
	case string(schema.ScheduledCompactKeyName), string(schema.FinishedCompactKeyName):
		revision := mvcc.BytesToRev(value).Main
		s.compactedRevision, isValid = max(s.compactedRevision, revision), revision >= 0
	case string(schema.MetaConfStateName):
		isValid = json.Unmarshal(value, &raftpb.ConfState{}) == nil
	case string(schema.MetaStorageVersionName), string(schema.ClusterClusterVersionKeyName):
		isValid = slices.Contains([]string{version.V3_0.String(), version.V3_6.String(), version.V3_7.String(), version.Cluster(version.Version) + ".0"}, string(value))
	default:
		isValid = false
	}
	if !isValid {
		return fmt.Errorf("invalid metadata: key %.64q has the value %.64q", key, value)
	}
	return nil
}

func (s *databaseSummary) readMember(key, value []byte) error {
	var member membership.Member
	if err := json.Unmarshal(value, &member); err != nil {
		return err
	}
	if id := (Member{Name: member.Name}).computeID(); member.ID != id || !slices.Equal(key, schema.BackendMemberKey(id)) {
		return fmt.Errorf("member %q has the key %.64q and the ID %s, expected %s", member.Name, key, member.ID, id)
	}
	s.memberNames = append(s.memberNames, member.Name)
	return nil
}

// readRevisions replays the history in keys, and compares each revision that has a checksum and is not compacted.
func (s *databaseSummary) readRevisions(keys *bbolt.Bucket, checksums []revisionChecksum) error {
	writeCount := keys.Stats().KeyN
	s.content.hashByKey, s.history = make(map[string]uint64, writeCount), historyHashes{}
	if s.keepsWrites {
		s.writes = make([]Change, 0, writeCount)
	}
	nextIndex, _ := findChecksum(checksums, s.compactedRevision)
	verifyBefore := func(revision int64) error {
		for ; nextIndex < len(checksums) && checksums[nextIndex].Revision < revision; nextIndex++ {
			if err := checksums[nextIndex].checkSum(s.content.sum); err != nil {
				return err
			}
		}
		return nil
	}
	var pair mvccpb.KeyValue
	if err := keys.ForEach(func(key, value []byte) error {
		s.revision = mvcc.BytesToRev(key).Main
		if err := verifyBefore(s.revision); err != nil {
			return err
		}
		if err := proto.Unmarshal(value, &pair); err != nil {
			return fmt.Errorf("decode revision %d: %w", s.revision, err)
		}
		if len(pair.Key) == 0 || !mvcc.IsTombstone(key) && pair.ModRevision != s.revision {
			return fmt.Errorf("revision %d holds the key %.64q of revision %d", s.revision, pair.Key, pair.ModRevision)
		}
		change := Change{Key: string(pair.Key), Value: pair.Value, Deleted: mvcc.IsTombstone(key), ModRevision: pair.ModRevision}
		s.content.applyChange(change)
		if s.keepsWrites {
			s.writes = append(s.writes, change)
		}
		if len(checksums) == 0 {
			s.history[mvcc.BytesToRev(key)] = hashChange(change)
		}
		return nil
	}); err != nil {
		return err
	}
	if s.revision == 0 {
		s.revision = s.compactedRevision
	}
	if s.revision < s.compactedRevision {
		return fmt.Errorf("last revision %d is less than the compacted revision %d", s.revision, s.compactedRevision)
	}
	return verifyBefore(s.revision + 1)
}
