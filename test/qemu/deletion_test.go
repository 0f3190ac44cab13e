package qemu

import (
	"fmt"
	"os"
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
	killProcess(t, h.agentPID)
	requireNoError(t, os.RemoveAll(h.getPath("/qemu")))
	h.startAgent(t)
	requireRefusal(t, h.newAgentCommand("delete", s.vmID), "no record of it")
	destination.host.startAgent(t)
	requireRefusal(t, h.newAgentCommand("delete", s.vmID), "no record of it")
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
	for name, withdrawsBeforeExit := range map[string]bool{"withdrawal before the exit": true, "withdrawal after the exit": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t)
			h, other := s.guest.host, s.getOtherHost(s.guest.host)
			// This process waits for another guest with the same MAC address.
			other.startMachine(t, true)
			requireSuccess(t, h.newAgentCommand("offer", s.vmID, "--to", other.name+"="+other.address+":6081"))
			s.session.waitForEcho(t, time.Now())
			s.guest.execute(t, "stop", "")
			h.waitForRole(t, "paused")
			withdrawOffer := func() {
				requireRefusal(t, h.newAgentCommand("delete", s.vmID), "ovgated host withdraw")
				for range 2 {
					requireSuccess(t, h.newAgentCommand("withdraw", s.vmID))
				}
			}
			if withdrawsBeforeExit {
				withdrawOffer()
			}
			killProcess(t, s.guest.pid)
			h.waitForRole(t, "forwarding")
			if !withdrawsBeforeExit {
				withdrawOffer()
				h.restartAgent(t)
			}
			requireSuccess(t, h.newAgentCommand("delete", s.vmID))
			harness.WaitUntil(t, waitTimeout, s.session.checkVMGone)
		})
	}
}

// TestDeletionWithARecordThatPredatesTheOffer restores the source's files while the guest waits on the destination. It needs no booted guest.
func TestDeletionWithARecordThatPredatesTheOffer(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	h := s.hosts[0]
	source := h.startMachine(t, false)
	s.importVM(t, h)
	requireSuccess(t, h.newAgentCommand(source.listAttachArguments(s.vmID)...))
	path := h.getPath("/qemu/" + s.vmID + ".json")
	oldRecord := readFile(t, path)
	destination := source.prepareMigration(t, faultNone, "-S")
	source.startBlackout(t, destination)
	source.switchOver(t, "completed")
	destination.waitForStatus(t, "query-status", "paused")
	destination.host.waitForListing(t, "paused")
	for _, hasExited := range []bool{false, true} {
		killProcess(t, h.agentPID)
		if hasExited {
			killProcess(t, source.pid)
		}
		requireNoError(t, os.WriteFile(path, oldRecord, 0o600))
		h.startAgent(t)
		if requireRefusal(t, h.newAgentCommand("delete", s.vmID), "record predates"); t.Failed() {
			return
		}
	}
	destination.execute(t, "cont", "")
	s.requireOwner(t, destination.host)
}

// TestDeletionNeedsTheRecord restarts the agent after QEMU's exit. It needs no booted guest.
func TestDeletionNeedsTheRecord(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	h := s.hosts[0]
	guest := h.startMachine(t, false, "-S")
	s.importVM(t, h)
	requireSuccess(t, h.newAgentCommand(guest.listAttachArguments(s.vmID)...))
	killProcess(t, guest.pid)
	h.waitForListing(t, "unknown")
	requireNoError(t, os.Rename(h.getPath("/qemu"), h.getPath("/lost")))
	h.restartAgent(t)
	requireRefusal(t, h.newAgentCommand("delete", s.vmID), "use 'ovgate vm delete'")
	requireNoError(t, os.Rename(h.getPath("/lost"), h.getPath("/qemu")))
	h.restartAgent(t)
	for range 2 {
		requireSuccess(t, h.newAgentCommand("delete", s.vmID))
	}
	harness.WaitUntil(t, waitTimeout, func() error {
		if listing := s.runOvgate(t, "vm", "list"); strings.Contains(listing, "web-1") {
			return fmt.Errorf("the deleted VM is listed:\n%s", listing)
		}
		return nil
	})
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
	requireNoError(t, os.RemoveAll(other.getPath("/qemu")))
	other.restartAgent(t)
	requireRefusal(t, h.newAgentCommand("delete", s.vmID), "ovgated host withdraw")
	killProcess(t, destination.pid)
	requireSuccess(t, h.newAgentCommand("withdraw", s.vmID))
	requireSuccess(t, h.newAgentCommand("delete", s.vmID))
}
