package qemu

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/host/datapath/tap"
	"github.com/ovgate/ovgate/test/harness"
)

// duplicateDevice returns a non-blocking duplicate of the first TAP descriptor of the process pid.
func duplicateDevice(t *testing.T, pid int) int {
	handle, err := unix.PidfdOpen(pid, 0)
	requireNoError(t, err)
	defer unix.Close(handle)
	for number := range 256 {
		if target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, number)); target == "/dev/net/tun" {
			descriptor, err := unix.PidfdGetfd(handle, number, 0)
			requireNoError(t, err)
			t.Cleanup(func() { unix.Close(descriptor) })
			requireNoError(t, unix.SetNonblock(descriptor, true))
			return descriptor
		}
	}
	t.Fatalf("process %d has no TAP descriptor", pid)
	return -1
}

// findAgentFrame reads until it has a frame from the agent, or the queue is empty.
func findAgentFrame(t *testing.T, descriptor int) bool {
	for frame := make([]byte, 1<<16); ; {
		size, err := unix.Read(descriptor, frame)
		if errors.Is(err, unix.EAGAIN) {
			return false
		}
		requireNoError(t, err)
		// The offset varies, since QEMU enlarges the virtio header once the guest's driver has started.
		if bytes.Contains(frame[:size], tap.RedirectMAC[:]) {
			return true
		}
	}
}

// freezeProcess returns once every thread of the process pid has stopped.
func freezeProcess(t *testing.T, pid int) {
	requireNoError(t, syscall.Kill(pid, syscall.SIGSTOP))
	waitForSuccess(t, func() *exec.Cmd {
		return exec.Command("sh", "-c", `! grep -h '^State' /proc/$0/task/*/status | grep -v stopped`, strconv.Itoa(pid))
	})
}

// queueAgentFrame freezes an attached guest's QEMU, and returns a duplicate of its descriptor, whose queue has a frame from the agent.
func queueAgentFrame(t *testing.T) (*machine, int) {
	s := startSite(t)
	h := s.hosts[0]
	guest := h.startMachine(t, false)
	s.importVM(t, h)
	requireSuccess(t, h.newAgentCommand(guest.listAttachArguments(s.vmID)...))
	descriptor := duplicateDevice(t, guest.pid)
	freezeProcess(t, guest.pid)
	countAgentFrames := func() int {
		count, err := strconv.Atoi(strings.TrimSpace(s.runScript(t, h.namespace, `awk '$1 == "ovgate0:" { print $3 }' /proc/net/dev`)))
		requireNoError(t, err)
		return count
	}
	// The first further count may be that of a frame which QEMU has read.
	expectedCount := countAgentFrames() + 2
	dial := s.newOvgateCommand("connect", "web-1", "22")
	requireNoError(t, dial.Start())
	t.Cleanup(func() { _, _ = dial.Process.Kill(), dial.Wait() })
	harness.WaitUntil(t, waitTimeout, func() error {
		if count := countAgentFrames(); count < expectedCount {
			return fmt.Errorf("the agent has written %d frames, expected %d", count, expectedCount)
		}
		return nil
	})
	return guest, descriptor
}

func TestKeptDescriptorHasNoFramesOfAnExitedGuest(t *testing.T) {
	t.Parallel()
	guest, descriptor := queueAgentFrame(t)
	h := guest.host
	killProcess(t, guest.pid)
	waitForSuccess(t, func() *exec.Cmd { return h.site.newCommand(h.namespace, "sh", "-c", `! ip link show ovgate0`) })
	// The command waits for the end of the follower's removal.
	requireSuccess(t, h.newAgentCommand("delete", h.site.vmID))
	if findAgentFrame(t, descriptor) {
		t.Error("the descriptor's next holder got a frame for the previous guest")
	}
}

// docs/known-issues.md has this bug, so the test expects the wrong result.
func TestKnownBugKeptDescriptorHasFramesWhileTheAgentIsDown(t *testing.T) {
	t.Parallel()
	guest, descriptor := queueAgentFrame(t)
	killProcess(t, guest.host.agentPID)
	killProcess(t, guest.pid)
	guest.host.startAgent(t)
	if !findAgentFrame(t, descriptor) {
		t.Error("the descriptor has no frame for the previous guest; if the bug is fixed, update the known issues")
	}
}

// docs/known-issues.md has this bug. The guest's file is like one of 19bcf43, and the test makes
// the write of an agent that is frozen after its check of the device.
func TestKnownBugFrozenWriteReachesTheNextVMOfAnOldPersistentDevice(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	h := s.hosts[0]
	s.runScript(t, h.namespace, `ip tuntap add vnet1 mode tap`)
	guest := h.startMachine(t, false)
	s.importVM(t, h)
	h.restartAgent(t, "--accept-persistent-taps")
	requireSuccess(t, h.newAgentCommand(guest.listAttachArguments(s.vmID)...))
	h.restartAgent(t)
	requireSuccess(t, h.newAgentCommand(guest.listAttachArguments(s.vmID)...))
	freezeProcess(t, h.agentPID)
	defer killProcess(t, h.agentPID)
	agentDescriptor := duplicateDevice(t, h.agentPID)
	killProcess(t, guest.pid)
	successor := int(h.openDevice(t, guest.tap).Fd())
	requireNoError(t, unix.SetNonblock(successor, true))
	frame := append(make([]byte, virtioHeaderSize), tap.NewARPRequest([4]byte{198, 19, 240, 1}, [4]byte{10, 1, 0, 5})...)
	// The device sends only once the kernel has processed its carrier event.
	harness.WaitUntil(t, waitTimeout, func() error {
		if _, err := unix.Write(agentDescriptor, frame); err != nil || !findAgentFrame(t, successor) {
			return errors.Join(err, errors.New("the next VM got no frame; if the bug is fixed, update the known issues"))
		}
		return nil
	})
}
