package qemu

import (
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func (s *site) newFailoverCommand(remoteCommand string) *exec.Cmd {
	return s.newOvgateCommand(append(append([]string{"--failover", "ssh", "root@web-1"}, s.image.listSSHOptions()...), remoteCommand)...)
}

// requireFailoverAfter runs event between the crash of all gateways and their restart, so that no holder can renew a record.
func (s *site) requireFailoverAfter(t *testing.T, session *echoSession, event func()) {
	session.waitForEcho(t, time.Now())
	for _, pid := range s.gatewayPIDs {
		killProcess(t, pid)
	}
	event()
	s.startGateways(t)
	session.waitForEcho(t, time.Now())
}

func TestFailoverThroughQEMUMigrations(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	session := s.startEchoSession(t, s.newFailoverCommand("cat"))
	runSteps(t, []step{
		{"migration with silent monitors", func(t *testing.T) {
			source, destination := s.guest, s.guest.prepareMigration(t, faultSilent)
			s.requireFailoverAfter(t, session, func() {
				source.startBlackout(t, destination)
				source.switchOver(t, "completed")
				destination.waitForResume(t)
			})
			s.guest = destination
			destination.setFault(faultNone)
			killProcess(t, source.pid)
		}},
		{"migration through restarts of the destination's agent", func(t *testing.T) {
			source, destination := s.guest, s.guest.prepareMigration(t, faultNone)
			h := destination.host
			endProcess(t, h.agentPID, syscall.SIGTERM)
			h.startAgent(t)
			s.requireFailoverAfter(t, session, func() {
				endProcess(t, h.agentPID, syscall.SIGTERM)
				source.startBlackout(t, destination)
				source.switchOver(t, "completed")
				destination.waitForResume(t)
				h.startAgent(t)
			})
			s.guest = destination
			killProcess(t, source.pid)
		}},
		{"cancelled migration and agent restart", func(t *testing.T) {
			destination := s.guest.prepareMigration(t, faultNone)
			s.requireFailoverAfter(t, session, func() {
				h := s.guest.host
				s.guest.startBlackout(t, destination)
				h.waitForRole(t, "paused")
				s.guest.execute(t, "migrate_cancel", "")
				h.waitForRole(t, "running")
				endProcess(t, h.agentPID, syscall.SIGTERM)
				h.startAgent(t)
			})
		}},
	})
}

func TestFailoverThroughALibvirtMigration(t *testing.T) {
	t.Parallel()
	s := startLibvirtScenario(t)
	session := s.startEchoSession(t, s.newFailoverCommand("cat"))
	s.requireFailoverAfter(t, session, func() { s.migrateDomain(t, "--live") })
}
