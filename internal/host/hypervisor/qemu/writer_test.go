package qemu

import (
	"errors"
	"io/fs"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestSlowDiskDoesNotDelayDomains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := NewSet(t.Context(), Config{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
		const diskDelay = 3 * time.Second
		set.domainFiles.applyChange = func(path string, content []byte) error {
			time.Sleep(diskDelay)
			return writeOrRemoveFile(path, content)
		}
		newRecord := func(id string, epoch uint64) *ovgatev1.QEMURecord {
			return &ovgatev1.QEMURecord{Version: recordVersion, ProcessStart: "1", Vm: &ovgatev1.VMIdentity{Id: id}, Epoch: epoch, Domain: &ovgatev1.DomainRecord{}}
		}
		start, removed, kept := time.Now(), newRecord("a", 1), newRecord("b", 2)
		if err := errors.Join(set.saveRecord(removed), set.saveRecord(newRecord("b", 1)), set.RemoveRecord(removed), set.saveRecord(kept)); err != nil {
			t.Fatal(err)
		}
		if delay := time.Since(start); delay > maxWriteDelay {
			t.Errorf("the changes took %s, expected at most %s", delay, maxWriteDelay)
		}
		if err := set.Close(); err != nil || time.Since(start) < diskDelay {
			t.Errorf("Close returned %v after %s, expected it to wait for the disk", err, time.Since(start))
		}
		if _, err := readRecord(set.getRecordPath(removed)); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("reading the removed record returned %v, expected no file", err)
		}
		if record, err := readRecord(set.getRecordPath(kept)); record.GetEpoch() != kept.Epoch {
			t.Errorf("the record is %v with the error %v, expected epoch %d", record, err, kept.Epoch)
		}
	})
}
