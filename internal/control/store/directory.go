package store

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/internal/util/atomicfile"
)

// A data directory holds:
//
//	lock          locked by the process that uses the directory
//	disk-probe    one byte, which is synced to measure the disk
//	replica-v1-N  an etcd data directory and its checksum file; the highest N is current, and the one before it is retained
//	staging       a replica under construction, renamed when it is complete and durable
const (
	lockFileName         = "lock"
	stagingDirectoryName = "staging"
	replicaPrefix        = "replica-"
	replicaFormatPrefix  = replicaPrefix + "v1-"
)

// dataDirectory is the locked data directory of member config.Name.
type dataDirectory struct {
	config Config
	lock   *os.File
	// generations holds the N of each replica in ascending order.
	generations []uint64
	// verified is the database that readReplica has found, until the next replica is built.
	verified *verifiedDatabase
	// built describes the database of the last replica that was built, until etcd starts on it.
	built *databaseSummary
}

// storedReplica is a replica on which etcd is not running.
type storedReplica struct {
	log          raftLog
	databasePath string
	memberNames  []string
	appliedIndex uint64
}

// verifiedDatabase spares a copy of a database with the same bytes and checksums a second verification.
type verifiedDatabase struct {
	summary   *databaseSummary
	checksums []revisionChecksum
	fileHash  uint64
}

var fileHashSeed = maphash.MakeSeed()

func hashFile(path string) (uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var hash maphash.Hash
	hash.SetSeed(fileHashSeed)
	_, err = io.Copy(&hash, file)
	return hash.Sum64(), err
}

func openDataDirectory(config Config) (*dataDirectory, error) {
	path := config.DataDirectory
	if err := atomicfile.CreateDirectory(path); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err := os.OpenFile(filepath.Join(path, lockFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock data directory: %w", err)
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock data directory %s, which another process may be using: %w", path, err), lock.Close())
	}
	directory := &dataDirectory{config: config, lock: lock}
	if directory.generations, err = listGenerations(path); err != nil {
		return nil, errors.Join(fmt.Errorf("read data directory %s: %w", path, err), directory.close())
	}
	return directory, nil
}

func listGenerations(path string) ([]uint64, error) {
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	var generations []uint64
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), replicaPrefix) {
			continue
		}
		generation, err := strconv.ParseUint(strings.TrimPrefix(entry.Name(), replicaFormatPrefix), 10, 63)
		if err != nil {
			return nil, fmt.Errorf("%s has an unknown format, expected %sN", entry.Name(), replicaFormatPrefix)
		}
		generations = append(generations, generation)
	}
	slices.Sort(generations)
	return generations, nil
}

// close unlocks explicitly, because a child process shares the descriptor between fork and exec.
func (d *dataDirectory) close() error {
	return errors.Join(syscall.Flock(int(d.lock.Fd()), syscall.LOCK_UN), d.lock.Close())
}

func (d *dataDirectory) isEmpty() bool { return len(d.generations) == 0 }

func (d *dataDirectory) replicaPath(generation uint64) string {
	return filepath.Join(d.config.DataDirectory, replicaFormatPrefix+strconv.FormatUint(generation, 10))
}

// currentPath returns the path of the current replica, which must exist.
func (d *dataDirectory) currentPath() string {
	return d.replicaPath(d.generations[len(d.generations)-1])
}

// readReplica reads the current replica, which must exist, without modifying it.
func (d *dataDirectory) readReplica() (*storedReplica, error) {
	path := d.currentPath()
	log, err := readRaftLog(path)
	if err != nil {
		return nil, err
	}
	if log.Checksums, err = readChecksums(path); err != nil {
		return nil, err
	}
	// The database lags behind the log, so only the checksums show that a zeroed sector hides the last
	// entries. A single member applies an entry after it has synced it, and has no copy of another's checksums.
	if count := len(log.Checksums); len(d.config.Members) == 1 && count > 0 && log.Checksums[count-1].MinimumIndex > log.lastEntry().Index {
		return nil, fmt.Errorf("log ends at index %d, but the member has applied index %d", log.lastEntry().Index, log.Checksums[count-1].MinimumIndex)
	}
	databasePath := datadir.ToBackendFileName(path)
	// A snapshot from the leader keeps this name until etcd has installed it.
	pendingPath := filepath.Join(datadir.ToSnapDir(path), fmt.Sprintf("%016x.snap.db", log.Snapshot.Index))
	if _, err = os.Stat(pendingPath); err == nil {
		if err = new(databaseSummary).readReplica(databasePath, log); err != nil {
			databasePath = pendingPath
		}
	}
	if isFailedRead(err) {
		return nil, err
	}
	summary := &databaseSummary{keepsWrites: d.config.Preload != nil}
	verified := &verifiedDatabase{summary: summary, checksums: log.Checksums}
	var checks errgroup.Group
	checks.Go(func() (err error) {
		verified.fileHash, err = hashFile(databasePath)
		return err
	})
	if err := errors.Join(summary.readReplica(databasePath, log), checks.Wait()); err != nil {
		return nil, err
	}
	d.verified = verified
	return &storedReplica{log: log, databasePath: databasePath, memberNames: summary.memberNames, appliedIndex: summary.appliedIndex}, nil
}

// readReplica is readFile, and checks that log continues the database at path without a gap.
func (s *databaseSummary) readReplica(path string, log raftLog) error {
	err := s.readFile(path, log.Checksums)
	if err == nil && s.appliedIndex < log.Snapshot.Index {
		err = fmt.Errorf("database %s has applied index %d, less than the log's snapshot index %d", path, s.appliedIndex, log.Snapshot.Index)
	}
	return err
}

// createCluster installs the first replica of a cluster with a new random ID.
func (d *dataDirectory) createCluster(baseRevision int64, records []backupRecord) error {
	var clusterID [8]byte
	rand.Read(clusterID[:])
	log := raftLog{
		ClusterID:   binary.BigEndian.Uint64(clusterID[:]) | 1, // 0 means "no data" in memberStatus.
		CurrentTerm: initialPosition.Term,
		CommitIndex: initialPosition.Index,
		Snapshot:    initialPosition,
	}
	return d.installReplica(log, func(databasePath string) error {
		return createDatabase(databasePath, newEtcdLogger(d.config.Logger), baseRevision, records)
	})
}

func writeDatabaseFile(path string, database io.Reader) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, database)
	return errors.Join(err, file.Close())
}

// installReplica builds a replica and atomically makes it the current one. A
// crash at any point leaves either the previous replica or the new one current.
func (d *dataDirectory) installReplica(log raftLog, writeDatabase func(databasePath string) error) error {
	stagingPath := filepath.Join(d.config.DataDirectory, stagingDirectoryName)
	if err := d.buildReplica(stagingPath, log, writeDatabase); err != nil {
		return errors.Join(fmt.Errorf("build replica in %s: %w", stagingPath, err), os.RemoveAll(stagingPath))
	}
	generation := uint64(1)
	if !d.isEmpty() {
		generation += d.generations[len(d.generations)-1]
	}
	if err := os.Rename(stagingPath, d.replicaPath(generation)); err != nil {
		return err
	}
	d.generations = append(d.generations, generation)
	return syncPaths(d.config.DataDirectory, filepath.Dir(filepath.Clean(d.config.DataDirectory)))
}

func (d *dataDirectory) buildReplica(path string, log raftLog, writeDatabase func(databasePath string) error) error {
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	if err := os.MkdirAll(datadir.ToSnapDir(path), 0o700); err != nil {
		return err
	}
	databasePath := datadir.ToBackendFileName(path)
	if err := writeDatabase(databasePath); err != nil {
		return err
	}
	var syncing errgroup.Group
	syncing.Go(func() error { return syncPaths(databasePath) }) // The disk works while the copy is verified.
	summary, err := d.verifyCopy(databasePath, log)
	if err := errors.Join(err, syncing.Wait()); err != nil {
		return err
	}
	d.built = summary
	checksumPath := filepath.Join(path, checksumFileName)
	if err := os.WriteFile(checksumPath, encodeChecksums([]revisionChecksum{summary.getChecksum()}), 0o600); err != nil {
		return err
	}
	if err := writeMembers(databasePath, d.config.Members); err != nil {
		return err
	}
	if err := writeRaftLog(path, d.config, log); err != nil {
		return err
	}
	return syncPaths(databasePath, checksumPath, datadir.ToSnapDir(path), datadir.ToWALDir(path), datadir.ToMemberDir(path), path)
}

func (d *dataDirectory) verifyCopy(databasePath string, log raftLog) (*databaseSummary, error) {
	verified := d.verified
	d.verified = nil
	if verified != nil && slices.Equal(verified.checksums, log.Checksums) && verified.summary.appliedIndex >= log.Snapshot.Index {
		if fileHash, err := hashFile(databasePath); err != nil || fileHash == verified.fileHash {
			return verified.summary, err
		}
	}
	summary := &databaseSummary{keepsWrites: d.config.Preload != nil}
	return summary, summary.readReplica(databasePath, log)
}

// removeOldReplicas deletes all replicas but the current one, the previous one and the retainedCount oldest.
func (d *dataDirectory) removeOldReplicas(retainedCount int) error {
	for len(d.generations) > retainedCount+2 {
		if err := os.RemoveAll(d.replicaPath(d.generations[retainedCount])); err != nil {
			return err
		}
		d.generations = slices.Delete(d.generations, retainedCount, retainedCount+1)
	}
	return nil
}

func syncPaths(paths ...string) error {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}
