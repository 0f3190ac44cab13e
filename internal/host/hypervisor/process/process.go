// Package process identifies a process beyond the reuse of its PID, waits for its exit, and finds its TAP devices.
package process

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// startTimeIndex is the index of starttime among the fields that follow the command name in /proc/PID/stat.
const startTimeIndex = 19

// clockTick is the unit of starttime.
const clockTick = 10 * time.Millisecond

// Process is a handle on a process that need not be a child.
type Process struct {
	// Start is the boot ID and the start time. No other process with the same PID has the same value.
	Start string
	pid   int
	file  *os.File
}

// Open returns a handle on the process pid, which must not have exited.
func Open(pid int) (*Process, error) {
	descriptor, err := unix.PidfdOpen(pid, unix.PIDFD_NONBLOCK)
	// If a thread of another process has reused pid, err is EINVAL or ENOENT, depending on the kernel.
	if err != nil && errors.Is(unix.Tgkill(pid, pid, 0), unix.ESRCH) {
		err = unix.ESRCH
	}
	if err != nil {
		return nil, fmt.Errorf("open process %d: %w", pid, err)
	}
	process := &Process{pid: pid, file: os.NewFile(uintptr(descriptor), "pidfd")}
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	stat, statErr := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	// A process that is alive after the read shows that the read did not see a successor.
	// Any other error than a missing file, such as a lack of descriptors, says nothing about the process.
	if isMissing := statErr == nil && len(fields) <= startTimeIndex || errors.Is(statErr, os.ErrNotExist); isMissing || process.HasExited() {
		statErr = errors.Join(statErr, unix.ESRCH)
	}
	if err := errors.Join(bootErr, statErr); err != nil {
		return nil, fmt.Errorf("open process %d: %w", pid, errors.Join(err, process.Close()))
	}
	process.Start = fmt.Sprintf("%s/%s", bytes.TrimSpace(bootID), fields[startTimeIndex])
	return process, nil
}

// GetAge returns the time since start, which is the Start of a process of this boot, or 0 for any other text.
func GetAge(start string) time.Duration {
	_, encodedTickCount, _ := strings.Cut(start, "/")
	tickCount, err := strconv.ParseInt(encodedTickCount, 10, 64)
	var now unix.Timespec
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) != nil {
		return 0
	}
	return time.Duration(now.Nano()) - time.Duration(tickCount)*clockTick
}

func hasExited(descriptor uintptr) bool {
	for {
		count, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		if !errors.Is(err, unix.EINTR) {
			return count > 0
		}
	}
}

// HasExited reports whether the process has exited. It is false after Close.
func (process *Process) HasExited() (exited bool) {
	raw, err := process.file.SyscallConn()
	return err == nil && raw.Control(func(descriptor uintptr) { exited = hasExited(descriptor) }) == nil && exited
}

// IsAlive reports whether the PID still names the process. It is false after Close.
func (process *Process) IsAlive() (isAlive bool) {
	raw, err := process.file.SyscallConn()
	return err == nil && raw.Control(func(descriptor uintptr) { isAlive = !hasExited(descriptor) }) == nil && isAlive
}

// WaitForExit returns true when the process has exited, and false after Close.
func (process *Process) WaitForExit() bool {
	raw, err := process.file.SyscallConn()
	return err == nil && raw.Read(hasExited) == nil
}

// Close releases the handle and does not affect the process.
func (process *Process) Close() error { return process.file.Close() }
