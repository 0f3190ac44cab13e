package store

import (
	"context"
	"io"
	"time"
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
