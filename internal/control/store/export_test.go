package store

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// SetCompactionRetention shortens the retention, so that a test can observe a compaction.
func (c *Config) SetCompactionRetention(retention time.Duration) { c.compactionRetention = retention }

// SetDiskProbeDelay makes the member call delay in each measurement of its disk.
func (c *Config) SetDiskProbeDelay(delay func()) { c.delayDiskProbe = delay }

// IsLeader reports whether the embedded member is the Raft leader.
func (s *Store) IsLeader() bool { return s.node.etcd.Load().isLeader() }

// FetchDatabase passes the database of the first other member to read.
func (s *Store) FetchDatabase(ctx context.Context, read func(io.Reader) error) error {
	return s.node.peerClient.fetchReplica(ctx, s.node.config.listPeers()[0], plainReplicaPath, func(_ raftLog, database io.Reader) error { return read(database) })
}

// VerifyBackup reads input to its end and reports whether it is a complete backup.
func VerifyBackup(input io.Reader) error {
	_, _, err := decodeBackup(input)
	return err
}

// ReadLocalValue returns the value of key in the embedded member, also after the Store has ended.
func (s *Store) ReadLocalValue(ctx context.Context, key string) string {
	result, err := s.node.etcd.Load().server.KV().Range(ctx, []byte(key), nil, mvcc.RangeOptions{})
	if err != nil || len(result.KVs) == 0 {
		return ""
	}
	return string(result.KVs[0].Value)
}

// BlockRecorder keeps the checksum recorder from advancing, as a slow disk does, until unblock is called.
func (s *Store) BlockRecorder() (unblock func()) {
	recorder := s.node.etcd.Load().recorder
	recorder.mutex.Lock()
	return sync.OnceFunc(recorder.mutex.Unlock)
}

// CommitDatabase writes the applied changes to the database file.
func (s *Store) CommitDatabase() { s.node.etcd.Load().server.KV().Commit() }

// SetSnapshotDamage makes the member store each Raft snapshot as damage changes it.
func (s *Store) SetSnapshotDamage(damage func([]byte)) {
	etcd := s.node.etcd.Load()
	s.node.etcd.Store(&etcdMember{
		server: etcd.server, replicaPath: etcd.replicaPath, grpcServer: etcd.grpcServer, recorder: etcd.recorder, stopRecorder: etcd.stop,
		peerHandler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == rafthttp.RaftSnapshotPrefix {
				content, err := io.ReadAll(request.Body)
				if err != nil {
					http.Error(writer, err.Error(), http.StatusServiceUnavailable)
					return
				}
				damage(content)
				request.Body = io.NopCloser(bytes.NewReader(content))
			}
			etcd.peerHandler.ServeHTTP(writer, request)
		}),
	})
}

// StopRecorder keeps later writes from getting checksums, as a slow disk does for a while.
func (s *Store) StopRecorder() { s.node.etcd.Load().stopRecorder() }

// VerifyDatabase is the check that precedes a copy or a Raft snapshot.
func (s *Store) VerifyDatabase() error { return s.node.verifyOpenDatabase(s.node.etcd.Load()) }

// BlockDatabase keeps the member from applying any write, as a disk that hangs does, until unblock is called.
func (s *Store) BlockDatabase() (unblock func()) {
	transaction := s.node.etcd.Load().server.Backend().BatchTx()
	transaction.LockOutsideApply()
	return sync.OnceFunc(transaction.Unlock)
}

// FindLeaderName returns the name of the other member that a start would copy as the leader, or "".
func (s *Store) FindLeaderName(ctx context.Context) string {
	statuses, _ := s.node.peerClient.collectStatuses(ctx)
	for name, status := range statuses {
		if status.State == stateLeading {
			return name
		}
	}
	return ""
}
