package store_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

func TestRestoreIntoALargerCluster(t *testing.T) {
	original := newCluster(t, 1)
	var backup bytes.Buffer
	requireSuccess(t, original.store(0).Backup(t.Context(), &backup))
	revisionAfterBackup := putKey(t, original.store(0), recordPrefix+"after-backup", "lost")

	restored := newStoppedCluster(t, storetest.NewConfigs(t, 3))
	restored.confirmed = original.confirmed
	requireSuccess(t, store.Restore(restored.configs[2], &backup))
	restored.startAndWait(0, 1, 2)
	restored.verifyRecords(0, 1, 2)
	if value, found := readRecords(t, restored.store(0))[recordPrefix+"after-backup"]; found {
		t.Errorf("restored store has the value %q, which was written after the backup", value)
	}
	if revision := putKey(t, restored.store(1), "key", ""); revision <= revisionAfterBackup {
		t.Errorf("revision after the restore is %d, expected more than %d", revision, revisionAfterBackup)
	}
	response := <-restored.store(0).Client().Watch(t.Context(), "key", clientv3.WithRev(revisionAfterBackup))
	if !errors.Is(response.Err(), rpctypes.ErrCompacted) {
		t.Errorf("watch from a revision of the old cluster returned %v, expected ErrCompacted", response.Err())
	}
}

// A gateway orders drain records by revision, and outlives any number of restores.
func TestRevisionsAscendAcrossRestoresOfOneBackup(t *testing.T) {
	var backup bytes.Buffer
	requireSuccess(t, newCluster(t, 1).store(0).Backup(t.Context(), &backup))
	var previous int64
	for range 2 {
		restored := newStoppedCluster(t, storetest.NewConfigs(t, 1))
		requireSuccess(t, store.Restore(restored.configs[0], bytes.NewReader(backup.Bytes())))
		restored.startAndWait(0)
		revision := putKey(t, restored.store(0), "key", "")
		if revision <= previous {
			t.Errorf("revision after the second restore is %d, expected more than %d", revision, previous)
		}
		previous = revision
	}
}

func TestBackupUnderLoadHasAllConfirmedWrites(t *testing.T) {
	original := newCluster(t, 3)
	original.startWriteLoad()
	original.writeRecords(0, 20)
	restored := newStoppedCluster(t, storetest.NewConfigs(t, 1))
	restored.confirmed = readRecords(t, original.store(0))
	var backup bytes.Buffer
	requireSuccess(t, original.store(1).Backup(t.Context(), &backup))
	requireSuccess(t, store.Restore(restored.configs[0], &backup))
	restored.startAndWait(0)
	restored.verifyRecords(0)
}

func TestRestoreRejectsBadInput(t *testing.T) {
	c := newCluster(t, 1)
	var buffer bytes.Buffer
	requireSuccess(t, c.store(0).Backup(t.Context(), &buffer))
	backup := buffer.Bytes()
	requireSuccess(t, store.VerifyBackup(bytes.NewReader(backup)))

	config := storetest.NewConfigs(t, 1)[0]
	for length := range backup {
		if store.Restore(config, bytes.NewReader(backup[:length])) == nil {
			t.Fatalf("restored the first %d of %d bytes", length, len(backup))
		}
	}
	corrupt := slices.Clone(backup)
	corrupt[len(corrupt)/2] ^= 0xff
	requireErrorText(t, store.Restore(config, bytes.NewReader(corrupt)), "backup")
	if _, err := os.Stat(config.DataDirectory); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("stat of the data directory after failed restores returned %v, expected ErrNotExist", err)
	}

	requireErrorText(t, store.Restore(c.configs[0], bytes.NewReader(backup)), "lock data directory")
	c.stop(0)
	requireErrorText(t, store.Restore(c.configs[0], bytes.NewReader(backup)), "holds data")
	c.startAndWait(0)
	c.verifyRecords(0)
}
