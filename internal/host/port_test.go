package host

import (
	"net"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/test/testenv"
)

func (path testPath) requireConnection(t *testing.T, listener net.Listener) {
	t.Helper()
	path.gateway.waitForLocation(path.vm, 1, model.StateRunning, path.agent)
	acceptIdleConnections(t, path.gateway.newDialer(path.vm), listener, 1)
}

func TestRepeatedAttachUsesItsDevice(t *testing.T) {
	oldPort, _ := startLinuxGuest(t)
	newPort, listener := startLinuxGuest(t)
	path := newTestPath(t, oldPort)
	for range 2 {
		attachVM(t, path.agent, path.vm, 1, newPort)
	}
	attachVM(t, path.agent, path.vm, 1, TAPPort{Name: "missing0"})
	_, err := path.agent.Attach(t.Context(), path.vm, 1, TAPPort{File: os.Stdin})
	requireError(t, err, ErrInvalid)
	path.requireConnection(t, listener)
}

func TestDeviceWithPacketInformationIsRefused(t *testing.T) {
	testenv.RequireRoot(t)
	request, err := unix.NewIfreq("eth0")
	requireSuccess(t, err)
	request.SetUint16(unix.IFF_TAP | unix.IFF_VNET_HDR)
	descriptor, result := 0, make(chan error)
	go func() {
		// The thread ends with the goroutine, because it stays locked.
		runtime.LockOSThread()
		err := unix.Unshare(unix.CLONE_NEWNET)
		if err == nil {
			descriptor, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
		}
		result <- err
	}()
	requireSuccess(t, <-result)
	file := os.NewFile(uintptr(descriptor), "tap")
	defer file.Close()
	requireSuccess(t, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	_, err = newTestCluster(t).startHost("a").Attach(t.Context(), newTestVM(), 0, TAPPort{File: file})
	requireError(t, err, ErrInvalid)
}

func (gateway *testGateway) deleteVM(id model.VMID) {
	gateway.mutex.Lock()
	defer gateway.mutex.Unlock()
	gateway.locations[id] = model.Location{VM: id, Epoch: 1, State: model.StateDeleted}
}

func TestDeviceServesOneVM(t *testing.T) {
	port, listener := startLinuxGuest(t)
	path := newTestPath(t, port)
	_, err := path.agent.Attach(t.Context(), newTestVM(), 1, port)
	requireError(t, err, ErrConflict)

	deleted := path.vm
	path.gateway.deleteVM(deleted.ID)
	_, err = path.agent.Attach(t.Context(), deleted, 2, port)
	requireError(t, err, ErrConflict)
	if status := path.agent.buildStatus(); !status.RebootSafe {
		t.Errorf("the status is %+v after the refusal, expected no VM", status)
	}
	path.vm = newTestVM()
	attachVM(t, path.agent, path.vm, 1, port)
	path.requireConnection(t, listener)
}

func TestResumeUsesTheDeviceOfADeletedVM(t *testing.T) {
	port, _ := startLinuxGuest(t)
	path := newTestPath(t, port)
	path.gateway.waitForLocation(path.vm, 1, model.StateRunning, path.agent)
	source, vm := path.cluster.startHost("b"), newTestVM()
	attachVM(t, source, vm, 1, newRecordingGuest())
	handoff, _ := pauseVM(t, source, path.agent, vm)
	_, err := path.agent.Resume(t.Context(), handoff, port)
	requireError(t, err, ErrConflict)
	path.gateway.deleteVM(path.vm.ID)
	// The test gateway answers no probe.
	path.agent.applyAck(path.gateway.incarnation, placement.Answer{Location: path.gateway.getLocation(path.vm.ID)})
	_, err = path.agent.Resume(t.Context(), handoff, port)
	requireSuccess(t, err)
}
