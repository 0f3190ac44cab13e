package qemu

import (
	"testing"
	"time"
)

// TestOldDefinitionAndAgentOutage combines `virsh migrate --xml` with a cancelled migration that one agent misses.
func TestOldDefinitionAndAgentOutage(t *testing.T) {
	t.Parallel()
	s := startLibvirtScenario(t)
	flags := []string{"--live", "--xml", s.writeVoidDefinition(t), "--bandwidth", "10000"}
	requireRecovery := func(t *testing.T) {
		t.Helper()
		s.session.waitForEcho(t, time.Now())
		s.requireOwner(t, s.current.host)
		s.waitForOffer(t)
	}
	runSteps(t, []step{
		{"cancelled before", func(t *testing.T) {
			result := s.startSlowMigration(t, "--live")
			s.current.waitForLog(t, "/qemu/"+s.vmID+".json", `"destination"`, 1)
			killProcess(t, s.current.agentPID)
			s.current.runVirsh(t, "domjobabort", domainName)
			requireFailedMigration(t, result)
			s.migrateDomain(t, flags...)
			s.other.startAgent(t)
			requireRecovery(t)
		}},
		{"cancelled afterwards", func(t *testing.T) {
			killProcess(t, s.other.agentPID)
			s.migrateDomain(t, flags...)
			result := s.startSlowMigration(t, "--live")
			s.current.runVirsh(t, "domjobabort", domainName)
			requireFailedMigration(t, result)
			s.current.startAgent(t)
			requireRecovery(t)
		}},
		{"source restarts first", func(t *testing.T) {
			// No fallback grant has the key of this offer.
			path := s.writeVoidDefinition(t)
			killProcess(t, s.other.agentPID)
			s.migrateDomain(t, "--live", "--xml", path, "--bandwidth", "10000", "--undefinesource")
			s.other.waitForDeparture(t, s.vmID)
			killProcess(t, s.other.agentPID)
			s.other.startAgent(t)
			s.current.startAgent(t)
			requireRecovery(t)
		}},
	})
}
