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

// Niceness is a process's increment of the caller's nice value. It matters only while the machine is saturated.
type Niceness int32

// Linux gives each runnable thread the same share by default, so hundreds of hosts would get all that they
// ask for, and a thread with 5,000 users the rest. A host that runs later handles its packets in larger
// batches. Gateways that are much behind the users refuse them (journal/separate-users.md).
const (
	ClientNiceness Niceness = 0
	ServerNiceness Niceness = 2
	HostNiceness   Niceness = 10
)

// StartProcess starts command in its own process group, so that a terminal's SIGINT goes to the
// caller only.
//
// The process stays in the caller's session. Linux divides CPU time equally among sessions, which
// would give a process with 10,000 clients the share of an idle host. Its policy is SCHED_BATCH,
// so that a receiver does not preempt the sender that wakes it in the middle of a batch.
func StartProcess(command *exec.Cmd, niceness Niceness) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	// The child inherits the attributes of the starting thread. Only root could restore its nice value,
	// so the thread stays locked, and ends with its goroutine.
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		err := setThreadAttributes(niceness)
		if err == nil {
			err = command.Start()
		}
		result <- err
	}()
	return <-result
}

func setThreadAttributes(niceness Niceness) error {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return fmt.Errorf("get the scheduling attributes: %w", err)
	}
	attributes.Policy = unix.SCHED_BATCH
	attributes.Priority = 0
	attributes.Runtime = uint64(timeSlice)
	attributes.Nice += int32(niceness) // The kernel limits the sum to 19.
	if err := unix.SchedSetAttr(0, attributes, 0); err != nil {
		return fmt.Errorf("set the scheduling policy SCHED_BATCH with nice value %d: %w", attributes.Nice, err)
	}
	return nil
}
