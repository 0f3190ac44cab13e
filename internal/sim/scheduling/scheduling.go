// Package scheduling starts the processes of a workload run, which stand for hundreds of machines
// but share the CPUs of one. journal/simulator-cost.md has the measurements.
package scheduling

import (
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
	// The child inherits the attributes of the starting thread, which stays locked and ends with its goroutine.
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		err := setThreadAttributes()
		if err == nil {
			err = command.Start()
		}
		result <- err
	}()
	return <-result
}

func setThreadAttributes() error {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return fmt.Errorf("get the scheduling attributes: %w", err)
	}
	attributes.Policy = unix.SCHED_BATCH
	attributes.Priority = 0
	attributes.Runtime = uint64(timeSlice)
	if err := unix.SchedSetAttr(0, attributes, 0); err != nil {
		return fmt.Errorf("set the scheduling policy SCHED_BATCH: %w", err)
	}
	return nil
}
