// Package scheduling starts the processes of a workload run, which stand for hundreds of machines
// but share the CPUs of one. journal/simulator-cost.md has the measurements.
package scheduling

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice is requested in place of Linux's default of about 3 ms. Kernels before 6.12 ignore it.
const timeSlice = 500 * time.Microsecond

// StartProcess starts command in its own process group, so that a terminal's SIGINT goes to the
// caller only.
//
// The process stays in the caller's session. Linux divides CPU time equally among sessions, which
// would give a process with 10,000 clients the share of an idle host. Its policy is SCHED_BATCH,
// so that a receiver does not preempt the sender that wakes it in the middle of a batch.
func StartProcess(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	// The child inherits the attributes of the calling thread.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return fmt.Errorf("get the scheduling attributes: %w", err)
	}
	batch := *original
	batch.Policy, batch.Priority, batch.Runtime = unix.SCHED_BATCH, 0, uint64(timeSlice)
	if err := unix.SchedSetAttr(0, &batch, 0); err != nil {
		return fmt.Errorf("set the scheduling policy SCHED_BATCH: %w", err)
	}
	return errors.Join(command.Start(), unix.SchedSetAttr(0, original, 0))
}
