package scheduling

import (
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func getPolicy(t *testing.T, pid int) uint32 {
	t.Helper()
	attributes, err := unix.SchedGetAttr(pid, 0)
	if err != nil {
		t.Fatal(err)
	}
	return attributes.Policy
}

func TestProcessSharesSessionWithBatchPolicy(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	originalPolicy := getPolicy(t, 0)
	command := exec.Command("sleep", "60")
	if err := StartProcess(command); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	pid := command.Process.Pid
	if policy := getPolicy(t, pid); policy != unix.SCHED_BATCH {
		t.Errorf("policy of the child is %d, expected SCHED_BATCH", policy)
	}
	if policy := getPolicy(t, 0); policy != originalPolicy {
		t.Errorf("policy of the caller is %d, expected %d", policy, originalPolicy)
	}
	ownSession, _ := unix.Getsid(0)
	if session, err := unix.Getsid(pid); err != nil || session != ownSession {
		t.Errorf("session of the child is %d (error %v), expected %d", session, err, ownSession)
	}
	if group, err := unix.Getpgid(pid); err != nil || group != pid {
		t.Errorf("process group of the child is %d (error %v), expected %d", group, err, pid)
	}
}
