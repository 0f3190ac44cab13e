package qemu

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// TestLibvirtRuns checks what the fleet says about a domain when libvirt or the store tells only a part.
func TestLibvirtRuns(t *testing.T) {
	t.Parallel()
	s := &libvirtScenario{site: startCore(t)}
	s.current, s.other = startHypervisor(t, s.hosts[0]), startHypervisor(t, s.hosts[1])
	for _, v := range []*hypervisor{s.current, s.other} {
		v.waitForLibvirt(t)
		v.startAgent(t)
	}
	s.createOverlay(t)
	s.current.defineDomain(t)
	s.importVM(t, s.current.host)
	s.current.waitForListing(t, "stopped")
	s.runOvgate(t, "backup", "never-ran.backup")
	s.current.runVirsh(t, "start", domainName)
	s.waitForOffer(t)
	s.current.runVirsh(t, "destroy", domainName)
	s.current.waitForListing(t, "stopped")
	s.runOvgate(t, "backup", "stopped.backup")
	s.current.runVirsh(t, "start", domainName)
	s.requireNewRun(t)
	runSteps(t, []step{
		{"arrival without an agent", s.testArrivalWithoutAgent},
		{"backup before the first run", func(t *testing.T) { s.testRestoredStore(t, "never-ran.backup") }},
		{"backup before a start and a migration", func(t *testing.T) {
			s.waitForOffer(t)
			s.migrateDomain(t, "--live", "--persistent")
			s.testRestoredStore(t, "stopped.backup")
		}},
		{"reboot without libvirt", s.testRebootWithoutLibvirt},
		{"guest restored paused", s.testGuestRestoredPaused},
	})
}

// testArrivalWithoutAgent checks promise P2 on a host that has nothing from an agent, as after its boot.
func (s *libvirtScenario) testArrivalWithoutAgent(t *testing.T) {
	s.waitForOffer(t)
	killProcess(t, s.other.agentPID)
	s.runScript(t, s.other.namespace, `nft flush ruleset`)
	s.countRouterPackets(t)
	s.migrateDomain(t, "--live")
	s.requireNoLeak(t)
	s.migrateDomain(t, "--live")
	s.other.startAgent(t)
	s.waitForOffer(t)
}

func (s *libvirtScenario) restoreStore(t *testing.T, backupName string) {
	endProcess(t, s.controlPID, syscall.SIGTERM)
	requireNoError(t, os.RemoveAll(filepath.Join(s.directory, "control-0")))
	requireSuccess(t, s.newCommand(s.core, harness.GetBinary(t, "ovgated"), "restore", backupName,
		"--credentials", "cluster/nodes/control-0", "--data-dir", "control-0", "--cluster-listen", controls))
	s.startControl(t)
	harness.WaitUntil(t, waitTimeout, func() error {
		_, err := harness.Run(s.newOvgateCommand("tenant", "list"))
		return err
	})
}

// newConfirmCommand confirms a restore with an inventory that has the domain on the current host.
func (s *libvirtScenario) newConfirmCommand(tenant, overlay, state string) *exec.Cmd {
	command := s.newOvgateCommand("confirm-restore", "-")
	command.Stdin = strings.NewReader(fmt.Sprintf("provider_id,name,tenant,overlay,host,state\n%s,web-1,%s,%s,%s,%s\n", domainUUID, tenant, overlay, s.current.name, state))
	return command
}

func (s *libvirtScenario) confirmRestore(t *testing.T, state string) {
	t.Helper()
	requireSuccess(t, s.newConfirmCommand("acme", "legacy", state))
}

func (s *libvirtScenario) testRestoredStore(t *testing.T, backupName string) {
	s.restoreStore(t, backupName)
	s.confirmRestore(t, "running")
	s.waitForVMID(t)
	s.current.waitForListing(t, "running")
	s.requireOwner(t, s.current.host)
	s.session.waitForEcho(t, time.Now())
	requireSuccess(t, s.newSSHCommand("true"))
}

func (s *libvirtScenario) waitUntilRebootSafe(t *testing.T, v *hypervisor) {
	t.Helper()
	s.runOvgate(t, "host", "wait-reboot-safe", v.name, "--timeout", waitTimeout.String())
}

// testRebootWithoutLibvirt uses a domain that is not imported, so that only libvirt knows it.
func (s *libvirtScenario) testRebootWithoutLibvirt(t *testing.T) {
	v := s.other
	requireBlocker := func(expected string) {
		t.Helper()
		requireRefusal(t, s.newOvgateCommand("host", "wait-reboot-safe", v.name, "--timeout", "0s"), expected)
	}
	s.waitUntilRebootSafe(t, v)
	v.runVirsh(t, "create", "--paused", v.writeXML(t, `<domain type="qemu"><name>unimported</name><memory unit="MiB">16</memory><os><type arch="x86_64">hvm</type></os></domain>`))
	v.waitForProblem(t, "ovgate vm import")
	requireBlocker("VMs to leave: 1")
	v.runVirsh(t, "destroy", "unimported")
	s.waitUntilRebootSafe(t, v)
	killProcess(t, v.libvirtPID)
	v.waitForProblem(t, "not connected")
	requireBlocker("connection to libvirt")
	v.startLibvirt(t)
	s.waitUntilRebootSafe(t, v)
}

func (s *libvirtScenario) testGuestRestoredPaused(t *testing.T) {
	s.waitForOffer(t)
	s.current.runVirsh(t, "managedsave", domainName, "--paused")
	s.current.waitForListing(t, "stopped")
	// Neither the classification nor its repeat may depend on an event, or on the agent's memory.
	killProcess(t, s.current.agentPID)
	s.current.runVirsh(t, "start", domainName)
	s.current.startAgent(t)
	s.current.waitForListing(t, "paused")
	s.waitForOffer(t)
	killProcess(t, s.current.agentPID)
	s.current.startAgent(t)
	s.current.waitForRole(t, "running")
	s.waitForOffer(t)
	s.migrateDomain(t, "--live")
	s.waitForOffer(t)
	s.current.waitForListing(t, "paused")
	s.waitUntilRebootSafe(t, s.other)
	s.current.runVirsh(t, "resume", domainName)
	s.requireNewRun(t)
}

// TestPausedStartAfterCrash starts a domain whose definition has the offer of a run that no node knows to have ended.
func TestPausedStartAfterCrash(t *testing.T) {
	t.Parallel()
	s := startLibvirtHosts(t)
	v := s.current
	v.defineDomain(t)
	v.runVirsh(t, "start", domainName, "--paused")
	s.importVM(t, v.host)
	s.waitForOffer(t)
	path := v.writeXML(t, v.runVirsh(t, "dumpxml", domainName))
	killProcess(t, v.agentPID)
	// As after a crash of the host, libvirt has no cause for the end of the run.
	v.runVirsh(t, "destroy", domainName)
	v.runVirsh(t, "undefine", domainName)
	connectionCount := v.countInLog(".log", "libvirt is connected")
	v.startAgent(t)
	v.waitForLog(t, ".log", "libvirt is connected", connectionCount+1)
	v.runVirsh(t, "create", "--paused", path)
	s.waitForState(t, "paused")

	// The agent also misses the event of the start.
	s.waitForOffer(t)
	path = v.writeXML(t, v.runVirsh(t, "dumpxml", domainName))
	killProcess(t, v.agentPID)
	v.runVirsh(t, "destroy", domainName)
	v.runVirsh(t, "create", "--paused", path)
	v.startAgent(t)
	s.waitForState(t, "paused")
}
