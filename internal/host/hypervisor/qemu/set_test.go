package qemu

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// An old file may name a PID and a TAP device that belong to another VM now. The Set has no Agent, so any event would panic.
func TestRestartIgnoresRecordOfAnotherProcess(t *testing.T) {
	for _, domain := range []*ovgatev1.DomainRecord{nil, {Uuid: "6f0b1f0e-5c1d-4a53-9d57-0d2f6a4b7c11"}} {
		set := NewSet(t.Context(), Config{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
		record := &ovgatev1.QEMURecord{
			Version: recordVersion, Vm: &ovgatev1.VMIdentity{Id: model.NewVMID().String(), Address: "10.1.0.5"}, Epoch: 1, ProcessStart: "another boot/1", Domain: domain,
			Process: &ovgatev1.QEMUProcess{Pid: int32(os.Getpid()), QmpSocket: filepath.Join(set.DataDirectory, "qmp"), Tap: "absent", Mac: "52:54:00:12:34:56"},
		}
		damagedPath := filepath.Join(set.DataDirectory, recordDirectoryName, "damaged"+recordSuffix)
		if err := errors.Join(set.saveRecord(record), os.WriteFile(damagedPath, []byte("{"), 0o600)); err != nil {
			t.Fatal(err)
		}
		exited, err := set.RestoreFollowers()
		if err != nil || len(set.ListFollowers()) > 0 {
			t.Fatalf("the restart returned %v with %d followers, expected success and none", err, len(set.ListFollowers()))
		}
		set.domainFiles.waitForChanges()
		if _, err = os.Stat(set.getRecordPath(record)); err != nil || (len(exited) == 1) != (domain != nil) {
			t.Errorf("with the domain %v, the exited records are %v and the file's error is %v, expected the file to stay, and only a domain's record", domain, exited, err)
		}
	}
}

// The record names a process that has exited, so that following it needs no device.
func TestRestartRetriesARecordThatItCouldNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, id := NewSet(t.Context(), Config{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}), model.NewVMID()
		record := &ovgatev1.QEMURecord{
			Version: recordVersion, Vm: &ovgatev1.VMIdentity{Id: id.String(), Address: "10.1.0.5"}, Epoch: 1, ProcessStart: "another boot/1",
			Process: &ovgatev1.QEMUProcess{Pid: int32(os.Getpid()), QmpSocket: filepath.Join(set.DataDirectory, "qmp")},
		}
		// A directory at the file's path makes the read fail, for root too.
		if err := os.MkdirAll(set.getRecordPath(record), 0o700); err != nil {
			t.Fatal(err)
		}
		_, err := set.RestoreFollowers()
		time.Sleep(3 * restoreInterval / 2)
		synctest.Wait()
		if err := errors.Join(err, os.Remove(set.getRecordPath(record)), set.saveRecord(record)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(restoreInterval)
		if synctest.Wait(); set.departures[id] == nil {
			t.Error("the set has not taken the record")
		}
	})
}
