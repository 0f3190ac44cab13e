package store

import (
	"context"
	"io"
	"time"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// SetCompactionRetention shortens the retention, so that a test can observe a compaction.
func (c *Config) SetCompactionRetention(retention time.Duration) { c.compactionRetention = retention }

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
