package qemu

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/hypervisor/process"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	recordDirectoryName = "qemu"
	recordSuffix        = ".json"
	recordVersion       = 1
	// restoreInterval separates the attempts to follow a recorded process, as during a lack of descriptors.
	restoreInterval = time.Second
)

func (set *Set) getRecordPath(record *ovgatev1.QEMURecord) string {
	return filepath.Join(set.DataDirectory, recordDirectoryName, record.Vm.GetId()+recordSuffix)
}

func (set *Set) saveRecord(record *ovgatev1.QEMURecord) error {
	encoded, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(record)
	if err != nil {
		return err
	}
	return set.changeFile(record, encoded)
}

// changeFile gives the file of record the given content, or removes it if that is nil.
func (set *Set) changeFile(record *ovgatev1.QEMURecord, content []byte) error {
	if record.Domain == nil {
		return writeOrRemoveFile(set.getRecordPath(record), content)
	}
	set.domainFiles.setContent(set.getRecordPath(record), content)
	return nil
}

// ReplaceRecord replaces the file of a domain's follower that has ended.
func (set *Set) ReplaceRecord(record *ovgatev1.QEMURecord) error { return set.saveRecord(record) }

// RemoveRecord removes the file of a follower that has ended. A Set does that itself, except for a domain.
func (set *Set) RemoveRecord(record *ovgatev1.QEMURecord) error {
	return set.changeFile(record, nil)
}

// RestoreFollowers follows the processes of an earlier agent again. No VM is announced before its guest
// is seen to run. It returns the records of the domains whose process has exited.
func (set *Set) RestoreFollowers() (exited []*ovgatev1.QEMURecord, err error) {
	directory := filepath.Join(set.DataDirectory, recordDirectoryName)
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("data-dir: %w", err)
	}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if !strings.HasSuffix(path, recordSuffix) {
			continue
		}
		record, err := readRecord(path)
		if err == nil {
			_, err = set.AddFollower(record)
		}
		switch {
		case !errors.Is(err, syscall.ESRCH):
		case record.Domain != nil:
			exited = append(exited, record)
			err = nil
		default:
			set.AddDeparture(record)
			err = nil
		}
		if err != nil {
			set.unfollowed = append(set.unfollowed, record)
			set.Logger.Warn("a QEMU process is not followed; retrying", "path", path, "error", err)
			set.goroutines.Go(func() {
				for wait.Sleep(set.ctx, restoreInterval) && set.runCommand(func() error { return set.retryRestore(path) }) != nil {
				}
			})
		}
	}
	return exited, nil
}

// retryRestore returns nil once the file at path needs no further attempt. Package libvirt follows its domains by itself.
func (set *Set) retryRestore(path string) error {
	record, err := readRecord(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if id, err := model.ParseVMID(record.Vm.GetId()); err != nil || record.Domain != nil || set.byID[id] != nil {
		return nil
	}
	if _, err = set.addFollower(record); errors.Is(err, syscall.ESRCH) {
		set.AddDeparture(record)
		return nil
	}
	return err
}

// ListUnfollowed returns the VMs whose process RestoreFollowers could not follow, unless that is known to have exited.
func (set *Set) ListUnfollowed() (ids []model.VMID) {
	for _, record := range set.unfollowed {
		id, err := model.ParseVMID(record.GetVm().GetId())
		if err != nil {
			continue // The file is damaged.
		}
		running, err := process.Open(int(record.Process.GetPid()))
		hasExited := errors.Is(err, syscall.ESRCH)
		if err == nil {
			hasExited = running.Start != record.ProcessStart
			running.Close()
		}
		if !hasExited {
			ids = append(ids, id)
		}
	}
	return ids
}

func readRecord(path string) (*ovgatev1.QEMURecord, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	record := &ovgatev1.QEMURecord{}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, record); err != nil {
		return nil, err
	}
	if record.Version != recordVersion || record.ProcessStart == "" {
		return nil, fmt.Errorf("the record has version %d and process_start %q, expected version %d and a start", record.Version, record.ProcessStart, recordVersion)
	}
	return record, nil
}
