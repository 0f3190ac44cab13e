package qemu

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// testDeletionOnTheSource migrates to a destination that does not start its guest, and so announces nothing.
func (s *scenario) testDeletionOnTheSource(t *testing.T) {
	source, destination := s.guest, s.guest.prepareMigration(t, faultNone, "-S")
	h := source.host
	requireRefusedDeletion := func() {
		t.Helper()
		if requireRefusal(t, h.newAgentCommand("delete", s.vmID), "belongs to host"); t.Failed() {
			t.FailNow()
		}
	}
	source.startBlackout(t, destination)
	source.switchOver(t, "completed")
	destination.waitForStatus(t, "query-status", "paused")
	destination.host.waitForListing(t, "paused")
	requireRefusedDeletion()
	killProcess(t, source.pid)
	h.waitForRole(t, "forwarding")
	requireRefusedDeletion()
	killProcess(t, h.agentPID)
	h.startAgent(t)
	requireRefusedDeletion()
	killProcess(t, destination.host.agentPID)
	requireRefusedDeletion()
	destination.host.startAgent(t)
	killProcess(t, h.agentPID)
	requireNoError(t, os.RemoveAll(h.getPath("/qemu")))
	h.startAgent(t)
	requireRefusedDeletion()
	destination.execute(t, "cont", "")
	s.guest = destination
	s.requireOwner(t, destination.host)
}

// TestDeletionBeforeTheStopEvent withholds QMP's messages, so that the source's agent still has the guest as running.
func TestDeletionBeforeTheStopEvent(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	source, destination := s.guest, s.guest.prepareMigration(t, faultNone, "-S")
	source.setFault(faultSilent)
	source.startBlackout(t, destination)
	source.switchOver(t, "completed")
	destination.waitForStatus(t, "query-status", "paused")
	if requireRefusal(t, source.host.newAgentCommand("delete", s.vmID), "belongs to host"); t.Failed() {
		return
	}
	destination.execute(t, "cont", "")
	killProcess(t, source.pid)
	s.requireOwner(t, destination.host)
	s.session.waitForEcho(t, time.Now())
}

func TestDeletionAfterAnUnusedOffer(t *testing.T) {
	t.Parallel()
	for name, hasAgent := range map[string]bool{"destination answers": true, "destination is down": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t)
			h, other := s.guest.host, s.getOtherHost(s.guest.host)
			requireSuccess(t, h.newAgentCommand("offer", s.vmID, "--to", other.name+"="+other.address+":6081"))
			s.session.waitForEcho(t, time.Now())
			s.guest.execute(t, "stop", "")
			h.waitForRole(t, "paused")
			killProcess(t, s.guest.pid)
			h.waitForRole(t, "forwarding")
			if !hasAgent {
				killProcess(t, other.agentPID)
				requireRefusal(t, h.newAgentCommand("delete", s.vmID), "ovgated host withdraw")
				requireSuccess(t, h.newAgentCommand("withdraw", s.vmID))
			}
			requireSuccess(t, h.newAgentCommand("delete", s.vmID))
			harness.WaitUntil(t, waitTimeout, s.session.checkVMGone)
		})
	}
}

// TestDeletionAfterTheDestinationHasLostItsFiles needs no booted guest.
func TestDeletionAfterTheDestinationHasLostItsFiles(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	h, other := s.hosts[0], s.hosts[1]
	source := h.startMachine(t, false, "-S")
	s.importVM(t, h)
	requireSuccess(t, h.newAgentCommand(source.listAttachArguments(s.vmID)...))
	destination := source.prepareMigration(t, faultNone, "-S")
	killProcess(t, other.agentPID)
	requireNoError(t, os.RemoveAll(other.getPath("/qemu")))
	other.startAgent(t)
	// The source also refuses, with another message, until the new agent answers.
	harness.WaitUntil(t, waitTimeout, func() error {
		_, err := harness.Run(h.newAgentCommand("delete", s.vmID))
		if err == nil {
			t.Fatal("the deletion has succeeded, expected a refusal")
		}
		if strings.Contains(err.Error(), "end the QEMU process there") {
			return nil
		}
		return err
	})
	killProcess(t, destination.pid)
	waitForSuccess(t, func() *exec.Cmd { return h.newAgentCommand("delete", s.vmID) })
}
