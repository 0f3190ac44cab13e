package qemu

import (
	"fmt"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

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
	s.current.defineDomain(t)
	s.current.runVirsh(t, "start", domainName)
	s.importVM(t, s.current.host)
	s.waitForOffer(t)
	s.openShell(t)
	runSteps(t, []step{
		{"migrations with an old definition", s.testOldDefinition},
	})
}

func (s *libvirtScenario) testOldDefinition(t *testing.T) {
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
	// In the second migration, the offer is that of the destination, which still forwards at a later epoch.
	for range 2 {
		s.migrateDomain(t, "--live", "--xml", path, "--bandwidth", "10000")
		s.session.waitForEcho(t, time.Now())
		s.requireOwner(t, s.current.host)
		s.waitForOffer(t)
	}
}
