package qemu

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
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
	s.current.waitForListing(t, "stopped")

	killProcess(t, s.current.agentPID)
	s.restoreStore(t, "running.backup")
	s.other.waitForListing(t, "running")
	s.current.runVirsh(t, "start", domainName)
	s.current.startAgent(t)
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
	s.restoreStore(t, "acme.backup")
	s.requireNoFormerTenant(t)
}

// testStartDuringLostTenantChange follows testLostTenantChange, whose backup it uses.
func (s *libvirtScenario) testStartDuringLostTenantChange(t *testing.T) {
	s.importForSecondTenant(t)
	receiptDirectory := filepath.Join(s.current.getPath(""), "stops.v1")
	receiptPattern := filepath.Join(receiptDirectory, strings.Repeat("[0-9a-f]", 32))
	paths, err := filepath.Glob(receiptPattern)
	requireNoError(t, err)
	for _, path := range paths {
		requireNoError(t, os.Remove(path))
	}
	s.current.runVirsh(t, "destroy", domainName)
	harness.WaitUntil(t, waitTimeout, func() error {
		if paths, _ := filepath.Glob(receiptPattern); len(paths) == 0 {
			return fmt.Errorf("no receipt matches %s", receiptPattern)
		}
		return nil
	})
	// A FIFO that sorts first blocks the repetition of the receipts, so the report of the start precedes it.
	fifoPath := filepath.Join(receiptDirectory, "0")
	requireNoError(t, syscall.Mkfifo(fifoPath, 0o600))
	fifo, err := os.OpenFile(fifoPath, os.O_RDWR, 0)
	requireNoError(t, err)
	defer fifo.Close()
	defer os.Remove(fifoPath)
	s.restoreStore(t, "acme.backup")
	s.current.runVirsh(t, "start", domainName)
	s.requireNoFormerTenant(t)
}

func (s *libvirtScenario) importForSecondTenant(t *testing.T) {
	s.runOvgate(t, "tenant", "create", "beta")
	s.runOvgate(t, "overlay", "create", "other", "--tenant", "beta", "--cidr", "10.1.0.0/24")
	command := s.newOvgateCommand("vm", "import", "-", "--tenant", "beta")
	command.Stdin = strings.NewReader(fmt.Sprintf("provider_id,name,overlay,address,host\n%s,web-1,other,%s,%s\n", domainUUID, guestAddress, s.current.name))
	requireSuccess(t, command)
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

func (s *libvirtScenario) requireNoFormerTenant(t *testing.T) {
	s.current.waitForProblem(t, "ovgate vm import")
	if listing := s.runOvgate(t, "vm", "list"); strings.Contains(listing, "acme") {
		t.Fatalf("the domain belongs to its former tenant:\n%s", listing)
	}
}
