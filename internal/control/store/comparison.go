package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// A replica from a version without checksums gets them from its own content, which would make earlier
// damage permanent. All members have the same value at each revision, so they compare those first.

// historyHashes holds the hash of each write that a database retains.
type historyHashes map[mvcc.Revision]uint64

var errNoMajority = errors.New("the replica has no checksums and no majority")

// checkMajority fails if a write of source has no majority among the replicas that retain it.
func checkMajority(source historyHashes, others []historyHashes) error {
	for revision, hash := range source {
		agreeingCount, differingCount := 1, 0
		for _, other := range others {
			if otherHash, isRetained := other[revision]; isRetained && otherHash == hash {
				agreeingCount++
			} else if isRetained {
				differingCount++
			}
		}
		if agreeingCount <= differingCount {
			return fmt.Errorf("%w: its record of revision %d is on %d members, and %d have another; move the damaged member's data directory away and restart it, or restore a backup",
				errNoMajority, revision.Main, agreeingCount, differingCount)
		}
	}
	return nil
}

// compareReplicas applies checkMajority to the database at path, which is a copy from the member sourceName.
func (n *node) compareReplicas(ctx context.Context, path, sourceName string, statuses map[string]memberStatus) error {
	source, err := inspectDatabase(path, nil)
	if err != nil {
		return err
	}
	var others []historyHashes
	otherPath := path + ".other"
	for name, status := range statuses {
		if name == sourceName || status.ClusterID != statuses[sourceName].ClusterID {
			continue
		}
		if err := n.readReplica(ctx, name, plainReplicaPath, func(_ raftLog, database io.Reader) error { return writeDatabaseFile(otherPath, database) }); err != nil {
			return fmt.Errorf("compare with the replica of %s: %w", name, err)
		}
		other, err := inspectDatabase(otherPath, nil)
		if err := errors.Join(err, os.Remove(otherPath)); err != nil {
			return fmt.Errorf("compare with the replica of %s: %w", name, err)
		}
		others = append(others, other.history)
	}
	return checkMajority(source.history, others)
}
