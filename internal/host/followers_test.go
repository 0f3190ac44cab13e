package host

import (
	"os"
	"path/filepath"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// An old file may name a PID and a TAP device that belong to another VM now.
func TestRestartIgnoresRecordOfAnotherProcess(t *testing.T) {
	cluster := newTestCluster(t)
	config := cluster.newConfig("a")
	set := &followerSet{directory: filepath.Join(config.DataDirectory, recordDirectoryName)}
	record := &ovgatev1.QEMURecord{
		Version: recordVersion, Vm: encodeVM(newTestVM()), Epoch: 1, ProcessStart: "another boot/1",
		Process: &ovgatev1.QEMUProcess{Pid: int32(os.Getpid()), QmpSocket: filepath.Join(config.DataDirectory, "qmp"), Tap: "absent", Mac: "52:54:00:12:34:56"},
	}
	requireSuccess(t, set.saveRecord(record))
	requireSuccess(t, os.WriteFile(filepath.Join(set.directory, "damaged"+recordSuffix), []byte("{"), 0o600))
	status := cluster.startAgent(&config).buildStatus()
	if _, err := os.Stat(set.getRecordPath(record)); !os.IsNotExist(err) || len(status.VMs) > 0 {
		t.Fatalf("the agent has the VMs %+v and the record's error is %v, expected no VM and no record", status.VMs, err)
	}
}
