package host

import (
	"context"
	"errors"
	"os"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/host/datapath/tap"
)

// runWithoutIoctls runs call on a thread on which each ioctl fails. Those of a TAP device take the RTNL lock.
func runWithoutIoctls(call func() error) error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_IOCTL, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
			result <- errno
			return
		}
		result <- call()
	}()
	return <-result
}

// duplicatePort returns what a second call on the API socket would bring.
func duplicatePort(t *testing.T, port Port) Port {
	file, err := tap.Duplicate(port.(TAPPort).File)
	requireSuccess(t, err)
	t.Cleanup(func() { file.Close() })
	return TAPPort{File: file}
}

func TestPreparedDeviceNeedsNoIoctl(t *testing.T) {
	usedPort, _ := startLinuxGuest(t)
	freePort, _ := startLinuxGuest(t)
	otherPort, _ := startLinuxGuest(t)
	path := newTestPath(t, usedPort)
	source, vm := path.cluster.startHost("b"), newTestVM()
	attachVM(t, source, vm, 1, newRecordingGuest())
	requireError(t, path.agent.PrepareDevice(t.Context(), vm.ID, freePort), ErrNotFound)
	handoff, _ := pauseVM(t, source, path.agent, vm)
	requireError(t, path.agent.PrepareDevice(t.Context(), vm.ID, TAPPort{File: os.Stdin}), ErrInvalid)
	resume := func(port Port) error {
		port = duplicatePort(t, port)
		return runWithoutIoctls(func() error {
			_, err := path.agent.Resume(context.Background(), handoff, port)
			return err
		})
	}
	requireSuccess(t, path.agent.PrepareDevice(t.Context(), vm.ID, usedPort))
	requireError(t, resume(usedPort), ErrConflict)
	requireSuccess(t, path.agent.PrepareDevice(t.Context(), vm.ID, freePort))
	requireError(t, resume(otherPort), unix.EPERM)
	requireSuccess(t, resume(freePort))
	if user := path.agent.plane.FindPortUser(freePort); user == nil || user.VM() != vm {
		t.Errorf("the device's user is %v, expected VM %s", user, vm.ID)
	}
}

// The duplicate would keep a transient device beyond its VM.
func TestCancelClosesThePreparedDevice(t *testing.T) {
	port, _ := startLinuxGuest(t)
	cluster, vm := newTestCluster(t), newTestVM()
	source, destination := cluster.startHost("a"), cluster.startHost("b")
	attachVM(t, source, vm, 1, newRecordingGuest())
	pauseVM(t, source, destination, vm)
	requireSuccess(t, destination.PrepareDevice(t.Context(), vm.ID, port))
	destination.preparedDevices.mutex.Lock()
	file := destination.preparedDevices.devices[vm.ID].file
	destination.preparedDevices.mutex.Unlock()
	requireSuccess(t, destination.Cancel(t.Context(), vm.ID))
	if _, err := file.Stat(); !errors.Is(err, os.ErrClosed) {
		t.Errorf("the duplicate's status has the error %v, expected %v", err, os.ErrClosed)
	}
}

// prepareSourceDevice returns the agent's duplicate of port, which path.vm has.
func prepareSourceDevice(t *testing.T, path testPath, port Port) *os.File {
	requireSuccess(t, path.agent.PrepareDevice(t.Context(), path.vm.ID, port))
	path.agent.releaseUnexpectedDevices() // So does each sweep.
	path.agent.preparedDevices.mutex.Lock()
	defer path.agent.preparedDevices.mutex.Unlock()
	return path.agent.preparedDevices.devices[path.vm.ID].file
}

func requireClosedFile(t *testing.T, file *os.File) {
	t.Helper()
	_, err := file.Stat()
	requireError(t, err, os.ErrClosed)
}

func TestAbortWithAPreparedDeviceNeedsNoIoctl(t *testing.T) {
	port, _ := startLinuxGuest(t)
	otherPort, _ := startLinuxGuest(t)
	path := newTestPath(t, port)
	file := prepareSourceDevice(t, path, port)
	handoff, _ := pauseVM(t, path.agent, path.cluster.startHost("b"), path.vm)
	path.agent.releaseUnexpectedDevices()
	abort := func(port Port) error {
		port = duplicatePort(t, port)
		return runWithoutIoctls(func() error {
			_, err := path.agent.Abort(context.Background(), handoff, port)
			return err
		})
	}
	requireError(t, abort(otherPort), unix.EPERM)
	requireSuccess(t, abort(port))
	if user := path.agent.plane.FindPortUser(port); user == nil || user.VM() != path.vm {
		t.Errorf("the device's user is %v, expected VM %s", user, path.vm.ID)
	}
	requireClosedFile(t, file)
}

func TestDetachClosesTheSourcesPreparedDevice(t *testing.T) {
	port, _ := startLinuxGuest(t)
	path := newTestPath(t, port)
	file := prepareSourceDevice(t, path, port)
	_, epoch := pauseVM(t, path.agent, path.cluster.startHost("b"), path.vm)
	requireSuccess(t, path.agent.Detach(t.Context(), path.vm.ID, epoch))
	requireClosedFile(t, file)
}

func TestDeleteClosesTheSourcesPreparedDevice(t *testing.T) {
	port, _ := startLinuxGuest(t)
	path := newTestPath(t, port)
	file := prepareSourceDevice(t, path, port)
	requireSuccess(t, path.agent.Delete(t.Context(), path.vm.ID))
	requireClosedFile(t, file)
}
