package store

import (
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

func init() {
	// etcd preallocates two segments, 64 MB each by default, and a status
	// request reads all retained ones.
	wal.SegmentSizeBytes = 2 << 20
}

// raftLog is the content of a write-ahead log (WAL), without the identity and
// the vote of the member that wrote it. Together with a database that has
// applied at least Snapshot.Index, it is a replica.
type raftLog struct {
	ClusterID   uint64      `json:"cluster_id"`
	CurrentTerm uint64      `json:"current_term"`
	CommitIndex uint64      `json:"commit_index"`
	Snapshot    logPosition `json:"snapshot"`
	// Entries have consecutive indexes from Snapshot.Index+1.
	Entries []*raftpb.Entry `json:"entries"`
	// Checksums describe the accompanying database. They are not part of the WAL.
	Checksums []revisionChecksum `json:"checksums,omitempty"`
}

func (l raftLog) lastEntry() logPosition {
	if len(l.Entries) == 0 {
		return l.Snapshot
	}
	last := l.Entries[len(l.Entries)-1]
	return logPosition{Term: last.GetTerm(), Index: last.GetIndex()}
}

// validate checks the invariants whose violation makes Raft panic.
func (l raftLog) validate() error {
	previous := l.Snapshot
	for _, entry := range l.Entries {
		if entry.GetIndex() != previous.Index+1 || entry.GetTerm() < previous.Term {
			return fmt.Errorf("entry with term %d and index %d follows %+v", entry.GetTerm(), entry.GetIndex(), previous)
		}
		previous = logPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
	}
	if l.Snapshot.Index == 0 || l.CommitIndex < l.Snapshot.Index || l.CommitIndex > previous.Index {
		return fmt.Errorf("log has snapshot index %d, commit index %d and last index %d, expected a positive ascending sequence",
			l.Snapshot.Index, l.CommitIndex, previous.Index)
	}
	return nil
}

// readRaftLog reads the WAL of the replica at replicaPath without modifying
// it. etcd may be appending to it; a partial last record is ignored.
func readRaftLog(replicaPath string) (log raftLog, err error) {
	walPath := datadir.ToWALDir(replicaPath)
	defer func() {
		if err != nil {
			err = fmt.Errorf("read write-ahead log %s: %w", walPath, err)
		}
	}()
	defer convertPanic(&err, "malformed file")
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), walPath)
	if err != nil {
		return raftLog{}, err
	}
	if len(snapshots) == 0 {
		return raftLog{}, errors.New("no snapshot record")
	}
	snapshot := snapshots[len(snapshots)-1]
	reader, err := wal.OpenForRead(zap.NewNop(), walPath, snapshot)
	if err != nil {
		return raftLog{}, err
	}
	defer reader.Close()
	encodedMetadata, hardState, entries, err := reader.ReadAll()
	if err != nil {
		return raftLog{}, err
	}
	var metadata etcdserverpb.Metadata
	if err := proto.Unmarshal(encodedMetadata, &metadata); err != nil {
		return raftLog{}, err
	}
	// A snapshot from the leader supersedes a conflicting suffix, which stays in the file.
	if len(entries) > 0 && entries[0].GetTerm() < snapshot.GetTerm() {
		entries = nil
	}
	log = raftLog{
		ClusterID:   metadata.GetClusterID(),
		CommitIndex: hardState.GetCommit(),
		Snapshot:    logPosition{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()},
		Entries:     entries,
	}
	// Entries precede the hard state in the file, so a crash can separate them.
	log.CurrentTerm = max(hardState.GetTerm(), log.lastEntry().Term)
	return log, log.validate()
}

// writeRaftLog creates the WAL of member config.Name in replicaPath. The member
// is recorded as having voted for itself, so it grants no vote in log.CurrentTerm.
func writeRaftLog(replicaPath string, config Config, log raftLog) error {
	memberID := uint64(config.getLocalMember().computeID())
	metadata, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: &memberID, ClusterID: &log.ClusterID})
	if err != nil {
		return err
	}
	writer, err := wal.Create(zap.NewNop(), datadir.ToWALDir(replicaPath), metadata)
	if err != nil {
		return err
	}
	confState := &raftpb.ConfState{}
	for _, member := range config.Members {
		confState.Voters = append(confState.Voters, uint64(member.computeID()))
	}
	err = writer.SaveSnapshot(&walpb.Snapshot{Index: &log.Snapshot.Index, Term: &log.Snapshot.Term, ConfState: confState})
	if err == nil {
		err = writer.Save(&raftpb.HardState{Term: &log.CurrentTerm, Vote: &memberID, Commit: &log.CommitIndex}, log.Entries)
	}
	return errors.Join(err, writer.Close())
}

// convertPanic, when deferred, stores a panic in *err. etcd's WAL reader and
// bbolt report malformed files and failed writes by panicking.
func convertPanic(err *error, description string) {
	switch value := recover().(type) {
	case nil:
	case error:
		*err = fmt.Errorf("%s: %w", description, value)
	default:
		*err = fmt.Errorf("%s: %v", description, value)
	}
}
