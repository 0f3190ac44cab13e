package qemu

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// startPersistentGuest attaches a guest whose device vnet1 outlasts it.
func startPersistentGuest(t *testing.T) *machine {
	s := startSite(t)
	h := s.hosts[0]
	s.runScript(t, h.namespace, `ip tuntap add vnet1 mode tap`)
	guest := h.startMachine(t, false)
	waitForSuccess(t, func() *exec.Cmd { return s.newNeighborSSHCommand("true") })
	s.importVM(t, h)
	requireSuccess(t, h.newAgentCommand(guest.listAttachArguments(s.vmID)...))
	return guest
}

// TestLastBytesOnAPersistentDevice lets QEMU exit before the agent has read what its guest has sent.
func TestLastBytesOnAPersistentDevice(t *testing.T) {
	t.Parallel()
	guest := startPersistentGuest(t)
	h, s := guest.host, guest.host.site
	command := s.newSSHCommand("echo first; until [ -e /continue ]; do sleep 0.1; done; echo last; sleep 1000")
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	defer time.AfterFunc(waitTimeout, func() { output.Close() }).Stop()
	lines := bufio.NewScanner(output)
	requireLine := func(expected string) {
		if !lines.Scan() || lines.Text() != expected {
			t.Fatalf("the session has the line %q and the error %v, expected %q", lines.Text(), lines.Err(), expected)
		}
	}
	requireLine("first")
	// Nagle's algorithm would hold the last line behind an unacknowledged one.
	const hasUnacknowledgedBytes = `netstat -tn | grep -q '^tcp  *0  *[1-9].*198\.19\.24'`
	requireSuccess(t, s.newNeighborSSHCommand("while "+hasUnacknowledgedBytes+"; do sleep 0.1; done"))
	requireNoError(t, syscall.Kill(h.agentPID, syscall.SIGSTOP))
	requireSuccess(t, s.newNeighborSSHCommand("touch /continue; until "+hasUnacknowledgedBytes+"; do sleep 0.1; done"))
	killProcess(t, guest.pid)
	requireNoError(t, syscall.Kill(h.agentPID, syscall.SIGCONT))
	requireLine("last")
}

// TestDeviceIsNotReusedDuringAWrite freezes the agent between its check of the device and its write.
func TestDeviceIsNotReusedDuringAWrite(t *testing.T) {
	t.Parallel()
	guest := startPersistentGuest(t)
	h, s := guest.host, guest.host.site
	s.startEchoSession(t, s.newSSHCommand("cat"))
	tracerPID := s.startDaemon(t, h.namespace, h.name+"-strace", testenv.RequireProgram(t, "strace"), "-f", "-p", fmt.Sprint(h.agentPID),
		"-P", "/dev/net/tun", "-e", "signal=none", "-e", "trace=writev", "-e", "inject=writev:delay_enter=600s")
	harness.WaitUntil(t, waitTimeout, func() error {
		if trace, _ := os.ReadFile(h.getPath("-strace.log")); !strings.Contains(string(trace), "writev(") {
			return fmt.Errorf("the trace has no write: %s", trace)
		}
		return nil
	})
	killProcess(t, guest.pid)
	newNextGuest := func() *exec.Cmd {
		command := s.newCommand(h.namespace, "qemu-system-x86_64", "-machine", "none", "-nodefaults", "-display", "none", "-monitor", "stdio",
			"-netdev", "tap,id=net0,script=no,downscript=no,ifname="+guest.tap)
		command.Stdin = strings.NewReader("quit\n")
		return command
	}
	requireRefusal(t, newNextGuest(), "busy")
	killProcess(t, tracerPID)
	waitForSuccess(t, newNextGuest)
}
