package qemu

import (
	"fmt"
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
