// Package linuxvm implements the linux VM: a process tree in its own cgroup and network namespace,
// behind a TAP device. It needs root, and stays on one machine.
//
// The cgroup and the namespace are named after the VM ID, so any process can start a program in a
// VM or destroy it. The TAP device exists while a process holds its descriptor.
package linuxvm

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"syscall"

	"github.com/vishvananda/netns"

	"github.com/ovgate/ovgate/internal/model"
)

// ErrNotFound means that this machine has no linux VM with the given ID.
var ErrNotFound = errors.New("no such linux VM on this machine")

// getResourceName returns the name of the VM's cgroup and of its network namespace.
func getResourceName(id model.VMID) string { return "ovgate-vm-" + id.String() }

// Create creates a VM without processes, and returns its TAP device, which has a virtio-net header.
// The guest has address on eth0, and a default route without a next hop.
func Create(id model.VMID, address netip.Prefix) (*os.File, error) {
	cgroup, err := findCgroup(id)
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(cgroup, 0o755); err != nil {
		return nil, fmt.Errorf("create cgroup of a linux VM, which needs root: %w", err)
	}
	device, err := createNetwork(getResourceName(id), address)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create network of linux VM %s: %w", id, err), Destroy(id))
	}
	return device, nil
}

// Destroy kills the VM's processes, and removes its cgroup and namespace. It returns nil for an unknown ID.
func Destroy(id model.VMID) error {
	cgroup, err := findCgroup(id)
	if err == nil {
		err = removeCgroup(cgroup)
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = netns.DeleteNamed(getResourceName(id))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("destroy linux VM %s: %w", id, err)
	}
	return nil
}

// StartCommand starts command inside the VM. The caller waits for it as usual.
//
// It blocks while the VM is frozen, in a vfork that also blocks this process's garbage collector.
// So the process that is to thaw the VM must not call it.
func StartCommand(id model.VMID, command *exec.Cmd) error {
	namespace, err := netns.GetFromName(getResourceName(id))
	if errors.Is(err, fs.ErrNotExist) {
		err = ErrNotFound
	}
	if err != nil {
		return fmt.Errorf("open network namespace of VM %s: %w", id, err)
	}
	defer namespace.Close()
	path, err := findCgroup(id)
	if err != nil {
		return err
	}
	cgroup, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("open cgroup of VM %s: %w", id, err)
	}
	defer cgroup.Close()
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	command.SysProcAttr.UseCgroupFD, command.SysProcAttr.CgroupFD = true, int(cgroup.Fd())
	return runWithPrivateNamespace(func() error {
		if err := netns.Set(namespace); err != nil {
			return fmt.Errorf("enter network namespace of VM %s: %w", id, err)
		}
		return command.Start()
	})
}
