package qemu

import (
	"bufio"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// TestLastBytesOnAPersistentDevice lets QEMU exit before the agent has read what its guest has sent.
func TestLastBytesOnAPersistentDevice(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	h := s.hosts[0]
	s.runScript(t, h.namespace, `ip tuntap add vnet1 mode tap`)
	guest := h.startMachine(t, false)
	waitForSuccess(t, func() *exec.Cmd { return s.newNeighborSSHCommand("true") })
	s.importVM(t, h)
	requireSuccess(t, h.newAgentCommand(guest.listAttachArguments(s.vmID)...))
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
