package store

import (
	"io"
	"time"
)

// SetCompactionRetention shortens the retention, so that a test can observe a compaction.
func (c *Config) SetCompactionRetention(retention time.Duration) { c.compactionRetention = retention }

// IsLeader reports whether the embedded member is the Raft leader.
func (s *Store) IsLeader() bool { return s.node.etcd.Load().isLeader() }

// VerifyBackup reads input to its end and reports whether it is a complete backup.
func VerifyBackup(input io.Reader) error {
	_, _, err := decodeBackup(input)
	return err
}
