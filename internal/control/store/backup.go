package store

import (
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/sizelimit"
)

// A backup is a gzip stream of JSON lines: a backupHeader, then one
// backupRecord per key. The gzip trailer detects truncation and corruption.
const backupFormat = "ovgate-backup-v1"

// These limits exceed what etcd's quota and its largest request can produce.
const (
	maxBackupBytes     = 3 << 30
	maxBackupLineBytes = 4 << 20
)

type backupHeader struct {
	Format   string `json:"format"`
	Revision int64  `json:"revision"`
}

type backupRecord struct {
	Key   []byte `json:"key"`
	Value []byte `json:"value"`
}

// Backup writes all keys and values at one revision to output. The backup
// includes every write that was confirmed before the call.
func (s *Store) Backup(ctx context.Context, output io.Writer) error {
	listing, err := s.listPrefix(ctx, "")
	if err == nil {
		err = encodeBackup(output, listing)
	}
	if err != nil {
		return fmt.Errorf("back up store: %w", err)
	}
	return nil
}

func encodeBackup(output io.Writer, listing Update) error {
	compressor := gzip.NewWriter(output)
	encoder := json.NewEncoder(compressor)
	if err := encoder.Encode(backupHeader{Format: backupFormat, Revision: listing.Revision}); err != nil {
		return err
	}
	for _, change := range listing.Changes {
		if err := encoder.Encode(backupRecord{Key: []byte(change.Key), Value: change.Value}); err != nil {
			return err
		}
	}
	return compressor.Close()
}

func decodeBackup(input io.Reader) (header backupHeader, records []backupRecord, err error) {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return header, nil, fmt.Errorf("read backup: %w", err)
	}
	lineInput := sizelimit.NewReader(sizelimit.NewReader(decompressor, "the uncompressed backup", maxBackupBytes), "one line", maxBackupLineBytes)
	decoder := json.NewDecoder(lineInput)
	if err := decoder.Decode(&header); err != nil {
		return header, nil, fmt.Errorf("read backup header: %w", err)
	}
	if header.Format != backupFormat {
		return header, nil, fmt.Errorf("backup has format %q, expected %q", header.Format, backupFormat)
	}
	if header.Revision < 1 || header.Revision > math.MaxInt64/2 {
		return header, nil, fmt.Errorf("backup revision %d is out of range", header.Revision)
	}
	for {
		lineInput.ResetCount()
		var record backupRecord
		switch err := decoder.Decode(&record); {
		case errors.Is(err, io.EOF):
			return header, records, nil
		case err != nil:
			return header, nil, fmt.Errorf("read backup record %d: %w", len(records), err)
		case len(record.Key) == 0:
			return header, nil, fmt.Errorf("backup record %d has an empty key", len(records))
		}
		records = append(records, record)
	}
}

// Restore creates a new cluster from a backup in config.DataDirectory, which
// must hold no data. Run it on one member; the others start with empty data
// directories and copy from it. It uses Name, DataDirectory and Members of config.
func Restore(config Config, input io.Reader) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("restore store: %w", err)
		}
	}()
	if len(config.ExternalEndpoints) > 0 {
		return fmt.Errorf("etcd endpoints %q are external; restore that cluster with etcdutl", config.ExternalEndpoints)
	}
	if err := config.validateEmbedded(); err != nil {
		return err
	}
	header, records, err := decodeBackup(input)
	if err != nil {
		return err
	}
	if config.ReviseBackup != nil {
		if records, err = reviseRecords(records, config.ReviseBackup); err != nil {
			return err
		}
	}
	return createEmbedded(config, header.Revision, records)
}

func reviseRecords(records []backupRecord, revise func(map[string][]byte) error) (revised []backupRecord, err error) {
	values := make(map[string][]byte, len(records))
	for _, record := range records {
		values[string(record.Key)] = record.Value
	}
	err = revise(values)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		revised = append(revised, backupRecord{Key: []byte(key), Value: values[key]})
	}
	return revised, err
}

// Create creates a store without records, regardless of config.CheckCreation. For embedded
// members it works like Restore. It leaves the records of an external cluster as they are.
func Create(ctx context.Context, config Config) error {
	if len(config.ExternalEndpoints) > 0 {
		config.CheckCreation = nil
		opened, err := Open(ctx, config)
		if err != nil {
			return err
		}
		return opened.Close()
	}
	if err := config.validateEmbedded(); err != nil {
		return err
	}
	return createEmbedded(config, 0, nil)
}

func createEmbedded(config Config, minimumRevision int64, records []backupRecord) (err error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	// Root runs this, and then gives only the data directory to the daemon's user.
	if err := atomicfile.CreateDirectoryWithMode(filepath.Dir(filepath.Clean(config.DataDirectory)), 0o755); err != nil {
		return fmt.Errorf("create the parent of the data directory: %w", err)
	}
	directory, err := openDataDirectory(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.close()) }()
	if !directory.isEmpty() {
		return fmt.Errorf("data directory %s holds data; move it away first", config.DataDirectory)
	}
	// Revisions must exceed those of every earlier cluster, also one that was restored from the same
	// or a later backup. The clock gives that order, since no cluster commits a million times a second.
	if err := directory.createCluster(max(minimumRevision, time.Now().UnixMicro()), records); err != nil {
		return err
	}
	return inheritOwner(config.DataDirectory)
}
