package qemu

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// TestLibvirtRestores restores backups that lack a change which an operator cannot simply repeat.
func TestLibvirtRestores(t *testing.T) {
	t.Parallel()
	s := startLibvirtHosts(t)
	s.runOvgate(t, "backup", "unimported.backup")
	s.startImportedDomain(t)
	runSteps(t, []step{
		{"repeated import", s.testRepeatedImport},
		{"lost stop", s.testLostStop},
		{"lost import for another tenant", s.testLostTenantChange},
		{"start while a later import is lost", s.testStartDuringLostTenantChange},
	})
}

func (s *libvirtScenario) testRepeatedImport(t *testing.T) {
	expectedID := s.vmID
	s.restoreStore(t, "unimported.backup")
	s.current.waitForProblem(t, "ovgate vm import")
	s.importVM(t, s.current.host)
	s.confirmRestore(t, "running")
	s.vmID = expectedID
	s.waitForVMID(t)
	s.session.waitForEcho(t, time.Now())
	requireSuccess(t, s.newSSHCommand("true"))
}

func (s *libvirtScenario) waitForVMID(t *testing.T) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		if id := s.getVM(t).ID; id != s.vmID {
			return fmt.Errorf("the VM has the ID %s, expected %s", id, s.vmID)
		}
		return nil
	})
}

func (s *libvirtScenario) testLostStop(t *testing.T) {
	s.runOvgate(t, "backup", "running.backup")
	s.waitForOffer(t)
	s.migrateDomain(t, "--live", "--persistent", "--undefinesource")
	s.waitForOffer(t)
	s.current.runVirsh(t, "destroy", domainName)
	s.current.waitForListing(t, "stopped")
	// This also waits until the agent has the directory's answer.
	s.waitUntilRebootSafe(t, s.current)
	s.restoreStore(t, "running.backup")
	s.confirmRestore(t, "stopped")
	s.current.waitForListing(t, "stopped")

	killProcess(t, s.current.agentPID)
	s.restoreStore(t, "running.backup")
	s.other.waitForListing(t, "running")
	s.current.runVirsh(t, "start", domainName)
	s.current.startAgent(t)
	s.current.waitForProblem(t, "ovgate confirm-restore")
	s.confirmRestore(t, "running")
	s.current.waitForListing(t, "running")
	s.waitForOffer(t)
}

// TestRestoredStateOfAnIdleDomain needs no booted guest.
func TestRestoredStateOfAnIdleDomain(t *testing.T) {
	t.Parallel()
	s := startLibvirtHosts(t)
	v := s.current
	s.runOvgate(t, "backup", "unimported.backup")
	s.importVM(t, v.host)
	s.runOvgate(t, "backup", "undefined.backup")
	// The agent has then had this location in an inventory, and does not take it for a new one.
	s.waitForDisownedVM(t)
	v.defineDomain(t)
	v.waitForListing(t, "stopped")
	runSteps(t, []step{
		{"never run", func(t *testing.T) {
			s.restoreStore(t, "undefined.backup")
			v.waitForListing(t, "stopped")
			s.confirmRestore(t, "stopped")
		}},
		{"suspended and imported again", func(t *testing.T) {
			v.runVirsh(t, "start", domainName)
			s.waitForOffer(t)
			// The certificate of a placement, which lets the domain keep its ID.
			v.waitForLog(t, "/state", "control-0", 1)
			v.runVirsh(t, "suspend", domainName)
			v.waitForListing(t, "paused")
			s.restoreStore(t, "unimported.backup")
			v.waitForProblem(t, "ovgate vm import")
			s.importVM(t, v.host)
			s.confirmRestore(t, "paused")
			v.waitForListing(t, "paused")
		}},
	})
}

func (s *libvirtScenario) testLostTenantChange(t *testing.T) {
	s.runOvgate(t, "backup", "acme.backup")
	s.current.runVirsh(t, "destroy", domainName)
	s.current.waitForListing(t, "stopped")
	s.runOvgate(t, "vm", "delete", "web-1")
	s.current.runVirsh(t, "start", domainName)
	s.importForSecondTenant(t)
	s.waitForSecondTenant(t)
	expectedID := s.getVM(t).ID
	s.restoreStore(t, "acme.backup")
	s.correctTenant(t)
	s.vmID = expectedID
	s.waitForVMID(t)
}

// testStartDuringLostTenantChange follows testLostTenantChange, whose backup it uses.
func (s *libvirtScenario) testStartDuringLostTenantChange(t *testing.T) {
	s.current.runVirsh(t, "destroy", domainName)
	s.waitUntilRebootSafe(t, s.current)
	s.restoreStore(t, "acme.backup")
	s.current.runVirsh(t, "start", domainName)
	s.correctTenant(t)
	s.waitForSecondTenant(t)
}

// correctTenant follows the restore of a backup that has the running domain for its former tenant.
func (s *libvirtScenario) correctTenant(t *testing.T) {
	s.current.waitForProblem(t, "ovgate confirm-restore")
	requireRefusal(t, s.newOvgateCommand("connect", "web-1", "22", "--tenant", "acme", "--connect-timeout=1s"), "ovgate confirm-restore")
	requireRefusal(t, s.newConfirmCommand("beta", "other", "running"), `of tenant "acme"`)
	s.runOvgate(t, "vm", "delete", "web-1")
	s.importForSecondTenant(t)
	requireSuccess(t, s.newConfirmCommand("beta", "other", "running"))
}

func (s *libvirtScenario) importForSecondTenant(t *testing.T) {
	s.runOvgate(t, "tenant", "create", "beta")
	s.runOvgate(t, "overlay", "create", "other", "--tenant", "beta", "--cidr", "10.1.0.0/24", "--vni", "77")
	command := s.newOvgateCommand("vm", "import", "-", "--tenant", "beta")
	command.Stdin = strings.NewReader(fmt.Sprintf("provider_id,name,overlay,address,host\n%s,web-1,other,%s,%s\n", domainUUID, guestAddress, s.current.name))
	requireSuccess(t, command)
}

func (s *libvirtScenario) waitForSecondTenant(t *testing.T) {
	// Reports are serial, so the agent has its placement once the directory has the second pause.
	for index := range 4 {
		s.current.runVirsh(t, []string{"suspend", "resume"}[index%2], domainName)
		harness.WaitUntil(t, waitTimeout, func() error {
			if listing, expected := s.runOvgate(t, "vm", "list"), []string{"paused", "running"}[index%2]; !strings.Contains(listing, expected) {
				return fmt.Errorf("expected %q in the listing:\n%s", expected, listing)
			}
			return nil
		})
	}
}
