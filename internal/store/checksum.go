package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// checksumFileName is a file in a replica. It holds revisionChecksums in ascending order, each
// followed by its own CRC. A replica without it is checked for its structure only.
const checksumFileName = "checksums"

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// revisionChecksum describes the store's whole content at one revision.
type revisionChecksum struct {
	Revision int64 `json:"revision"`
	// Sum is the sum of hashKeyValue over the keys that exist at Revision.
	Sum uint64 `json:"sum"`
	// MinimumIndex and MaximumIndex bound the index of the Raft entry that created Revision.
	MinimumIndex uint64 `json:"minimum_index"`
	MaximumIndex uint64 `json:"maximum_index"`
}

// checkAppliedIndex fails if a database at revision cannot have appliedIndex. etcd would then skip
// entries or apply them twice. Each revision takes one entry.
func (c revisionChecksum) checkAppliedIndex(revision int64, appliedIndex uint64) error {
	if revision >= c.Revision && appliedIndex < c.MinimumIndex+uint64(revision-c.Revision) ||
		revision < c.Revision && appliedIndex+uint64(c.Revision-revision) > c.MaximumIndex {
		return fmt.Errorf("revision is %d at applied index %d, but revision %d had an index from %d to %d",
			revision, appliedIndex, c.Revision, c.MinimumIndex, c.MaximumIndex)
	}
	return nil
}

func (c revisionChecksum) checkSum(sum uint64) error {
	if sum != c.Sum {
		return fmt.Errorf("content at revision %d has checksum %x, expected %x", c.Revision, sum, c.Sum)
	}
	return nil
}

func hashKeyValue(key, value []byte, modRevision int64) uint64 {
	var header [16]byte
	binary.BigEndian.PutUint64(header[:], uint64(modRevision))
	binary.BigEndian.PutUint64(header[8:], uint64(len(key)))
	var high, low uint32
	for _, part := range [][]byte{header[:], key, value} {
		high, low = crc32.Update(high, castagnoliTable, part), crc32.Update(low, crc32.IEEETable, part)
	}
	return uint64(high)<<32 | uint64(low)
}

// contentSum maintains revisionChecksum.Sum under changes.
type contentSum struct {
	sum       uint64
	hashByKey map[string]uint64
}

func (c *contentSum) applyChange(pair *mvccpb.KeyValue, isDeletion bool) {
	c.sum -= c.hashByKey[string(pair.Key)]
	if isDeletion {
		delete(c.hashByKey, string(pair.Key))
		return
	}
	hash := hashKeyValue(pair.Key, pair.Value, pair.ModRevision)
	c.hashByKey[string(pair.Key)] = hash
	c.sum += hash
}

func encodeChecksums(checksums []revisionChecksum) (encoded []byte) {
	for _, checksum := range checksums {
		start := len(encoded)
		encoded, _ = binary.Append(encoded, binary.BigEndian, checksum) // The type has a fixed size.
		encoded = binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded[start:], castagnoliTable))
	}
	return encoded
}

// readChecksums omits torn and damaged entries, which say nothing about the database.
func readChecksums(replicaPath string) (checksums []revisionChecksum, err error) {
	encoded, err := os.ReadFile(filepath.Join(replicaPath, checksumFileName))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for entry := range slices.Chunk(encoded, binary.Size(revisionChecksum{})+crc32.Size) {
		var checksum revisionChecksum
		if _, err := binary.Decode(entry, binary.BigEndian, &checksum); err == nil && slices.Equal(entry, encodeChecksums([]revisionChecksum{checksum})) {
			checksums = append(checksums, checksum)
		}
	}
	return checksums, nil
}
