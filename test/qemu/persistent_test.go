package qemu

import (
	"bufio"
	"bytes"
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

const persistentRefusal = "is persistent"

// TestPersistentDevice follows a precreated device from its refusal to an agent's upgrade.
func TestPersistentDevice(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	h := s.hosts[0]
	s.runScript(t, h.namespace, `ip tuntap add vnet1 mode tap`)
	guest := h.startMachine(t, false)
	s.importVM(t, h)
	attach := guest.listAttachArguments(s.vmID)
	requireRefusal(t, h.newAgentCommand(attach...), persistentRefusal)
	h.restartAgent(t, "--accept-persistent-taps")
	waitForSuccess(t, func() *exec.Cmd { return s.newNeighborSSHCommand("true") })
	requireSuccess(t, h.newAgentCommand(attach...))
	session := s.startEchoSession(t, s.newSSHCommand("cat"))

	// The guest's file is that of an agent that refuses no device, apart from a field that is no longer read.
	path := h.getPath("/qemu/" + s.vmID + ".json")
	requireNoError(t, os.WriteFile(path, bytes.Replace(readFile(t, path), []byte(`"device_index"`), []byte(`"opening_count": 2, "device_index"`), 1), 0o600))
	h.restartAgent(t)
	session.waitForEcho(t, time.Now())
	requireSuccess(t, h.newAgentCommand(attach...))

	other := s.hosts[1]
	s.runScript(t, other.namespace, `ip tuntap add vnet2 mode tap`)
	prepare := other.newAgentCommand(append([]string{"prepare"}, other.startMachine(t, true).listProcessFlags()...)...)
	prepare.Stdin = strings.NewReader(requireSuccess(t, h.newAgentCommand("offer", s.vmID, "--to", other.name+"="+other.address+":6081")))
	requireRefusal(t, prepare, persistentRefusal)
	session.waitForEcho(t, time.Now())
}

// TestReplugWithAPersistentDevice checks that a device which no command has named is refused too.
func TestReplugWithAPersistentDevice(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	h := s.guest.host
	s.configureRepluggedInterfaces(t)
	s.guest.takeDevice(t).Close()
	s.runScript(t, h.namespace, `ip tuntap add $1 mode tap`, s.guest.tap)
	s.replugInterface(t)
	s.neighborSession.waitForEcho(t, time.Now())
	requireRefusal(t, h.newAgentCommand(s.guest.listAttachArguments(s.vmID)...), persistentRefusal)
	h.restartAgent(t)
	if filters := s.runScript(t, h.namespace, `tc filter show dev $1 ingress`, s.guest.tap); filters != "" {
		t.Errorf("the persistent device has filters:\n%s", filters)
	}
}

// TestDomainWithAPersistentDevice needs no booted guest.
func TestDomainWithAPersistentDevice(t *testing.T) {
	t.Parallel()
	s := startLibvirtHosts(t)
	for _, h := range s.hosts {
		s.runScript(t, h.namespace, `ip tuntap add port0 mode tap; ip link set port0 up master br0`)
	}
	s.current.defineDomainWithInterface(t, `<interface type="ethernet"><target dev="port0" managed="no"/><model type="virtio"/><rom enabled="no"/></interface>`)
	s.current.runVirsh(t, "start", domainName)
	s.importVM(t, s.current.host)
	s.current.waitForProblem(t, persistentRefusal)
	const listFilters = `tc filter show dev port0 ingress`
	if filters := s.runScript(t, s.current.namespace, listFilters); filters != "" {
		t.Errorf("the persistent device has filters:\n%s", filters)
	}
	acceptDevices := func(v *hypervisor) {
		v.writeHookConfig(t, "accept-persistent-taps: true")
		killProcess(t, v.agentPID)
		v.agentFlags = []string{"--config", v.getPath("-libvirt/host.yaml")}
		v.startAgent(t)
	}
	waitForFilters := func() {
		waitForSuccess(t, func() *exec.Cmd { return s.newCommand(s.current.namespace, "sh", "-c", listFilters+" | grep mirred") })
	}
	acceptDevices(s.current)
	waitForFilters()
	s.waitForOffer(t)
	requireRefusal(t, s.newMigrateCommand("--live"), persistentRefusal)
	acceptDevices(s.other)
	s.migrateDomain(t, "--live")
	waitForFilters()
}

// startGuest attaches a guest that has no session yet.
func startGuest(t *testing.T) *machine {
	s := startSite(t)
	h := s.hosts[0]
	guest := h.startMachine(t, false)
	waitForSuccess(t, func() *exec.Cmd { return s.newNeighborSSHCommand("true") })
	s.importVM(t, h)
	requireSuccess(t, h.newAgentCommand(guest.listAttachArguments(s.vmID)...))
	return guest
}

// TestLastBytesBeforeTheNextVM lets QEMU exit, and the next VM have a device of its name, before the agent has read what the guest has sent.
func TestLastBytesBeforeTheNextVM(t *testing.T) {
	t.Parallel()
	guest := startGuest(t)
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
	h.openDevice(t, guest.tap)
	requireNoError(t, syscall.Kill(h.agentPID, syscall.SIGCONT))
	requireLine("last")
}

// TestFrozenWriteMissesTheNextVM freezes the agent between its check of the device and its write.
func TestFrozenWriteMissesTheNextVM(t *testing.T) {
	t.Parallel()
	guest := startGuest(t)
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
	successor := h.openDevice(t, guest.tap)
	killProcess(t, tracerPID)
	s.requireNoAgentFrame(t, successor)
}
