package store

import "time"

// SetCompactionRetention shortens the retention, so that a test can observe a compaction.
func (c *Config) SetCompactionRetention(retention time.Duration) { c.compactionRetention = retention }

// IsLeader reports whether the embedded member is the Raft leader.
func (s *Store) IsLeader() bool { return s.node.etcd.Load().isLeader() }
