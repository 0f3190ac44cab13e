package scheduling

import (
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func getAttributes(t *testing.T, pid int) unix.SchedAttr {
	t.Helper()
	attributes, err := unix.SchedGetAttr(pid, 0)
	if err != nil {
		t.Fatal(err)
	}
	return *attributes
}

func TestProcessSharesSessionWithBatchPolicy(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original := getAttributes(t, 0)
	command := exec.Command("sleep", "60")
	if err := StartProcess(command); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	pid := command.Process.Pid
	expectedNice := original.Nice
	if child := getAttributes(t, pid); child.Policy != unix.SCHED_BATCH || child.Nice != expectedNice {
		t.Errorf("the child has policy %d and nice value %d, expected SCHED_BATCH and %d", child.Policy, child.Nice, expectedNice)
	}
	if caller := getAttributes(t, 0); caller != original {
		t.Errorf("attributes of the caller are %+v, expected %+v", caller, original)
	}
	ownSession, _ := unix.Getsid(0)
	if session, err := unix.Getsid(pid); err != nil || session != ownSession {
		t.Errorf("session of the child is %d (error %v), expected %d", session, err, ownSession)
	}
	if group, err := unix.Getpgid(pid); err != nil || group != pid {
		t.Errorf("process group of the child is %d (error %v), expected %d", group, err, pid)
	}
}
