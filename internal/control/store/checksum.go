package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
)

// checksumFileName is a file in a replica. It holds revisionChecksums in ascending order, each
// followed by its own CRC. A replica without it is checked for its structure only.
const checksumFileName = "checksums"

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// revisionChecksum describes the store's whole content at one revision.
type revisionChecksum struct {
	Revision int64 `json:"revision"`
	// Sum is the sum of hashChange over the keys that exist at Revision.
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

func hashChange(change Change) uint64 {
	if change.Deleted {
		change.ModRevision = -change.ModRevision // This tells it from an empty value.
	}
	var header [16]byte
	binary.BigEndian.PutUint64(header[:], uint64(change.ModRevision))
	binary.BigEndian.PutUint64(header[8:], uint64(len(change.Key)))
	var high, low uint32
	for _, part := range [][]byte{header[:], []byte(change.Key), change.Value} {
		high, low = crc32.Update(high, castagnoliTable, part), crc32.Update(low, crc32.IEEETable, part)
	}
	return uint64(high)<<32 | uint64(low)
}

func sumChanges(changes []Change) (sum uint64) {
	for _, change := range changes {
		sum += hashChange(change)
	}
	return sum
}

// contentSum maintains revisionChecksum.Sum under changes.
type contentSum struct {
	sum       uint64
	hashByKey map[string]uint64
}

func (c *contentSum) applyChange(change Change) {
	c.sum -= c.hashByKey[change.Key]
	if change.Deleted {
		delete(c.hashByKey, change.Key)
		return
	}
	hash := hashChange(change)
	c.hashByKey[change.Key] = hash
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

func readChecksums(replicaPath string) ([]revisionChecksum, error) {
	encoded, err := os.ReadFile(filepath.Join(replicaPath, checksumFileName))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return decodeChecksums(encoded), nil
}

// decodeChecksums omits torn and damaged entries, which say nothing about the database.
func decodeChecksums(encoded []byte) (checksums []revisionChecksum) {
	for entry := range slices.Chunk(encoded, binary.Size(revisionChecksum{})+crc32.Size) {
		var checksum revisionChecksum
		if _, err := binary.Decode(entry, binary.BigEndian, &checksum); err == nil && slices.Equal(entry, encodeChecksums([]revisionChecksum{checksum})) {
			checksums = append(checksums, checksum)
		}
	}
	return checksums
}
