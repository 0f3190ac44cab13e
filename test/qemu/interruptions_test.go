package qemu

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// maxRepairDelay is far below the minutes after which the agent's periodic steps would repair the same states.
const maxRepairDelay = 30 * time.Second

// TestLibvirtInterruptions checks a domain whose migrations, runs and registration end halfway.
func TestLibvirtInterruptions(t *testing.T) {
	t.Parallel()
	s := &libvirtScenario{site: startCore(t)}
	s.current, s.other = startHypervisor(t, s.hosts[0]), startHypervisor(t, s.hosts[1])
	for _, v := range []*hypervisor{s.current, s.other} {
		v.waitForLibvirt(t)
		v.startAgent(t)
	}
	s.createOverlay(t)
	s.importVM(t, s.current.host)
	s.runOvgate(t, "backup", "unreported.backup")
	// A report of the domain as shut off would end the registered ID.
	killProcess(t, s.current.agentPID)
	s.current.defineDomain(t)
	s.current.runVirsh(t, "start", domainName)
	s.current.startAgent(t)
	s.waitForOffer(t)
	s.openShell(t)
	runSteps(t, []step{
		{"backup before the first report", s.testBackupBeforeFirstReport},
		{"migrations with an old definition", s.testOldDefinition},
		{"import without a host", s.testImportWithoutHost},
		{"stop during a migration", s.testStopDuringMigration},
		{"stop before the directory answers", s.testStopBeforeAnswer},
	})
}

// testBackupBeforeFirstReport lets the first host report its idle definition before the owner can correct the directory.
func (s *libvirtScenario) testBackupBeforeFirstReport(t *testing.T) {
	s.migrateDomain(t, "--live")
	s.requireOwner(t, s.current.host)
	s.waitForOffer(t)
	killProcess(t, s.current.agentPID)
	s.restoreStore(t, "unreported.backup")
	s.other.waitForListing(t, "unknown")
	// The host reports its domains at the first of the two rounds that make a finding.
	s.waitForDisownedVM(t)
	s.confirmRestore(t, "running")
	s.current.startAgent(t)
	s.session.waitForEcho(t, time.Now())
	s.requireOwner(t, s.current.host)
	s.waitForOffer(t)
}

// writeVoidDefinition returns the path of a definition whose offer a cancelled migration has voided.
func (s *libvirtScenario) writeVoidDefinition(t *testing.T) string {
	path := s.current.writeXML(t, s.current.runVirsh(t, "dumpxml", "--migratable", domainName))
	disclosedEpoch := s.waitForOffer(t)
	result := s.startSlowMigration(t, "--live", "--xml", path)
	s.current.runVirsh(t, "domjobabort", domainName)
	requireFailedMigration(t, result)
	harness.WaitUntil(t, waitTimeout, func() error {
		if status := s.current.getVMStatus(t); status.Epoch <= disclosedEpoch {
			return fmt.Errorf("the source has %+v, expected an epoch above %d", status, disclosedEpoch)
		}
		return nil
	})
	return path
}

func (s *libvirtScenario) testOldDefinition(t *testing.T) {
	path := s.writeVoidDefinition(t)
	// In the second migration, the offer is that of the destination, which still forwards at a later epoch.
	for range 2 {
		s.migrateDomain(t, "--live", "--xml", path, "--bandwidth", "10000")
		s.session.waitForEcho(t, time.Now())
		s.requireOwner(t, s.current.host)
		s.waitForOffer(t)
	}
}

func (s *libvirtScenario) waitForState(t *testing.T, expected string) {
	t.Helper()
	harness.WaitUntil(t, maxRepairDelay, func() error {
		if listing := s.runOvgate(t, "vm", "list", "--output", "json"); !strings.Contains(listing, `"state": "`+expected) || strings.Contains(listing, s.vmID) {
			return fmt.Errorf("expected the state %s and another ID than %s:\n%s", expected, s.vmID, listing)
		}
		return nil
	})
	s.vmID = s.getVM(t).ID
}

func (s *libvirtScenario) testImportWithoutHost(t *testing.T) {
	s.runOvgate(t, "vm", "delete", "web-1")
	command := s.newOvgateCommand("vm", "import", "-", "--tenant", "acme")
	command.Stdin = strings.NewReader(fmt.Sprintf("provider_id,name,overlay,address\n%s,web-1,legacy,%s\n", domainUUID, guestAddress))
	requireSuccess(t, command)
	s.waitForState(t, "running")
	// The agent first ends the deleted ID, and then reports a new run.
	harness.WaitUntil(t, waitTimeout, func() error {
		if status := requireSuccess(t, s.current.newAgentCommand("status")); !strings.Contains(status, s.getVM(t).ID) {
			return fmt.Errorf("the agent does not have the listed ID:\n%s", status)
		}
		return nil
	})
	s.waitForOffer(t)
	s.vmID = s.getVM(t).ID
	s.openShell(t)
}

func (s *libvirtScenario) testStopDuringMigration(t *testing.T) {
	result := s.startSlowMigration(t)
	s.other.waitForListing(t, "paused")
	s.current.runVirsh(t, "destroy", domainName)
	requireFailedMigration(t, result)
	s.waitForState(t, "stopped")
	s.requireReset(t)
}

func (s *libvirtScenario) testStopBeforeAnswer(t *testing.T) {
	s.current.defineDomain(t)
	requireNoError(t, syscall.Kill(s.controlPID, syscall.SIGSTOP))
	s.current.runVirsh(t, "start", domainName)
	s.current.waitForProblem(t, "report domain")
	s.current.runVirsh(t, "destroy", domainName)
	requireNoError(t, syscall.Kill(s.controlPID, syscall.SIGCONT))
	s.waitForState(t, "stopped")
}

func (s *libvirtScenario) waitForDisownedVM(t *testing.T) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		if listing := s.runOvgate(t, "vm", "list", "--output", "json"); !strings.Contains(listing, `"disowned": true`) {
			return fmt.Errorf("expected a disowned VM:\n%s", listing)
		}
		return nil
	})
}
