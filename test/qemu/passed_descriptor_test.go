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

// duplicateDevice returns a non-blocking duplicate of QEMU's TAP descriptor, as an orchestrator that has passed it would keep.
func (m *machine) duplicateDevice(t *testing.T) int {
	handle, err := unix.PidfdOpen(m.pid, 0)
	requireNoError(t, err)
	defer unix.Close(handle)
	for number := range 256 {
		if target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", m.pid, number)); target == "/dev/net/tun" {
			descriptor, err := unix.PidfdGetfd(handle, number, 0)
			requireNoError(t, err)
			t.Cleanup(func() { unix.Close(descriptor) })
			requireNoError(t, unix.SetNonblock(descriptor, true))
			return descriptor
		}
	}
	t.Fatal("QEMU has no TAP descriptor")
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

// queueAgentFrame freezes an attached guest's QEMU, and returns a duplicate of its descriptor, whose queue has a frame from the agent.
func queueAgentFrame(t *testing.T) (*machine, int) {
	s := startSite(t)
	h := s.hosts[0]
	guest := h.startMachine(t, false)
	s.importVM(t, h)
	requireSuccess(t, h.newAgentCommand(guest.listAttachArguments(s.vmID)...))
	descriptor := guest.duplicateDevice(t)
	requireNoError(t, syscall.Kill(guest.pid, syscall.SIGSTOP))
	waitForSuccess(t, func() *exec.Cmd {
		return exec.Command("sh", "-c", `! grep -h '^State' /proc/$0/task/*/status | grep -v stopped`, fmt.Sprint(guest.pid))
	})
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
