package qemu

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// TestUnusualRuns checks who owns a QEMU guest after the orchestrator has changed its plans.
func TestUnusualRuns(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	runSteps(t, []step{
		{"paused guest after an agent restart", s.testPausedGuestAfterRestart},
		{"withdrawal after a stop on the destination", func(t *testing.T) { s.testWithdrawalAfterStop(t, false) }},
		{"withdrawal after a restart of the destination", func(t *testing.T) { s.testWithdrawalAfterStop(t, true) }},
		{"new offer after a rollback", s.testOfferAfterRollback},
		{"placement of an earlier copy", s.testPlacementOfEarlierCopy},
		{"earlier copy in a new process", s.testEarlierCopyInNewProcess},
		{"connection after the offer", s.testConnectionAfterOffer},
		{"deletion on the source", s.testDeletionOnTheSource},
		{"other process on the source", s.testOtherProcessOnTheSource},
	})
}

func (s *scenario) testPausedGuestAfterRestart(t *testing.T) {
	h := s.guest.host
	s.guest.execute(t, "stop", "")
	h.waitForListing(t, "paused")
	killProcess(t, h.agentPID)
	h.startAgent(t)
	// A finding takes two rounds of the inventory.
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		if listing := s.runOvgate(t, "vm", "list", "--output", "json"); strings.Contains(listing, `"disowned": true`) {
			t.Fatalf("the host denies having the paused guest:\n%s", listing)
		}
	}
	s.guest.execute(t, "cont", "")
	s.session.waitForEcho(t, time.Now())
}

// testWithdrawalAfterStop takes the guest's TCP state back in time, so only a new session is expected to work.
func (s *scenario) testWithdrawalAfterStop(t *testing.T, restartsAgent bool) {
	source, destination := s.guest, s.guest.prepareMigration(t, faultNone)
	source.startBlackout(t, destination)
	source.switchOver(t, "completed")
	destination.host.waitForListing(t, "running")
	destination.waitForResume(t)
	destination.execute(t, "stop", "")
	destination.host.waitForListing(t, "paused")
	if restartsAgent {
		destination.execute(t, "cont", "")
		destination.host.waitForListing(t, "running")
		killProcess(t, destination.host.agentPID)
	}
	killProcess(t, destination.pid)
	if restartsAgent {
		destination.host.startAgent(t)
	}
	requireSuccess(t, source.host.newAgentCommand("withdraw", s.vmID))
	source.execute(t, "cont", "")
	s.requireOwner(t, source.host)
	requireSuccess(t, s.newSSHCommand("true"))
}

// testOfferAfterRollback omits the withdraw. The source must outrank the discarded copy before its guest moves on.
func (s *scenario) testOfferAfterRollback(t *testing.T) {
	source, destination := s.guest, s.guest.prepareMigration(t, faultNone)
	source.startBlackout(t, destination)
	destination.host.waitForListing(t, "paused")
	source.switchOver(t, "completed")
	destination.host.waitForListing(t, "running")
	destination.waitForResume(t)
	killProcess(t, destination.pid)
	source.execute(t, "cont", "")
	requireSuccess(t, source.host.newAgentCommand("offer", s.vmID, "--to", destination.host.name+"="+destination.host.address+":6081"))
	s.requireOwner(t, source.host)
	requireSuccess(t, source.host.newAgentCommand("withdraw", s.vmID))
	requireSuccess(t, s.newSSHCommand("true"))
}

// testPlacementOfEarlierCopy leaves the gateways no history, so only the guest's TCP state shows the rollback.
func (s *scenario) testPlacementOfEarlierCopy(t *testing.T) {
	idle, advanced := s.startShellSession(t), s.startShellSession(t)
	idle.exchangeBytes(t)
	advanced.exchangeBytes(t)
	source, destination := s.guest, s.getOtherHost(s.guest.host).startMachine(t, true)
	source.startBlackout(t, destination)
	source.switchOver(t, "completed")
	destination.waitForResume(t)
	s.runOvgate(t, "vm", "place", s.vmID, "--host", destination.host.name)
	waitForSuccess(t, func() *exec.Cmd { return destination.host.newAgentCommand(destination.listAttachArguments(s.vmID)...) })
	advanced.exchangeBytes(t)
	killProcess(t, destination.pid)
	source.execute(t, "cont", "")
	s.runOvgate(t, "vm", "place", s.vmID, "--host", source.host.name)
	s.requireOwner(t, source.host)
	idle.exchangeBytes(t)
	s.waitUntilRolledBackSessionIsReset(t, advanced)
}

// testEarlierCopyInNewProcess continues the source after the migration, so that the destination holds an earlier copy.
func (s *scenario) testEarlierCopyInNewProcess(t *testing.T) {
	idle, advanced := s.startShellSession(t), s.startShellSession(t)
	idle.exchangeBytes(t)
	advanced.exchangeBytes(t)
	source, restored := s.guest, s.guest.host.startMachine(t, true, "-S")
	source.startBlackout(t, restored)
	source.switchOver(t, "completed")
	restored.waitForStatus(t, "query-status", "paused")
	source.execute(t, "cont", "")
	advanced.exchangeBytes(t)
	killProcess(t, source.pid)
	restored.execute(t, "cont", "")
	waitForSuccess(t, func() *exec.Cmd { return restored.host.newAgentCommand(restored.listAttachArguments(s.vmID)...) })
	s.guest = restored
	s.waitUntilRolledBackSessionIsReset(t, advanced)
	idle.exchangeBytes(t)
}

func (session shellSession) exchangeBytes(t *testing.T) {
	session.requestBytes(t, "", 10)
	session.receiveBytes(t, 10)
}

func (s *scenario) waitUntilRolledBackSessionIsReset(t *testing.T, advanced shellSession) {
	harness.WaitUntil(t, waitTimeout, func() error {
		if count := s.runInGuest(t, fmt.Sprintf("netstat -tn | grep ':%d .*ESTABLISHED' | wc -l", advanced.port)); strings.TrimSpace(count) != "0" {
			return errors.New("the earlier copy still has the connection that has advanced without it")
		}
		return nil
	})
}

// testConnectionAfterOffer checks promise P3 for an idle connection whose gateway dies before it can show it to the destination.
func (s *scenario) testConnectionAfterOffer(t *testing.T) {
	source, destination := s.guest, s.guest.prepareMigration(t, faultNone)
	harness.StartProcess(s.owner, s.newSSHCommand("echo started; sleep 1000"))
	time.Sleep(time.Second) // The delayed ACKs leave before the blackout.
	source.startBlackout(t, destination)
	for _, pid := range s.gatewayPIDs {
		killProcess(t, pid)
	}
	source.switchOver(t, "completed")
	s.guest = destination
	s.startGateways(t)
	s.waitUntilGuestIsReset(t)
	killProcess(t, source.pid)
}

func (s *scenario) testOtherProcessOnTheSource(t *testing.T) {
	h := s.getOtherHost(s.guest.host)
	killProcess(t, h.agentPID)
	h.startAgent(t)
	requireRefusal(t, h.newAgentCommand(h.startMachine(t, false).listAttachArguments(s.vmID)...), "belongs to host")
	killProcess(t, s.guest.pid)
	for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if role := h.getVMStatus(t).Role; role != "unplaced" {
			t.Fatalf("the role of another guest is %q after the owner's exit, expected unplaced", role)
		}
	}
}

// TestConnectionAfterTheOfferOutlastsAnAgent is testConnectionAfterOffer while one of the agents is down.
func TestConnectionAfterTheOfferOutlastsAnAgent(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	migrateWithoutAgent := func(t *testing.T, isSourceDown bool) {
		source, destination := s.guest, s.guest.prepareMigration(t, faultNone)
		s.startShellSession(t)
		time.Sleep(time.Second) // The delayed ACKs leave before the blackout.
		down := destination.host
		if isSourceDown {
			down = source.host
		}
		endProcess(t, down.agentPID, syscall.SIGTERM)
		source.startBlackout(t, destination)
		for _, pid := range s.gatewayPIDs {
			killProcess(t, pid)
		}
		source.switchOver(t, "completed")
		s.guest = destination
		killProcess(t, source.pid)
		time.Sleep(1500 * time.Millisecond) // The source's unconfirmed lists have ended.
		down.startAgent(t)
		s.startGateways(t)
		s.waitUntilGuestIsReset(t)
	}
	runSteps(t, []step{
		{"destination", func(t *testing.T) { migrateWithoutAgent(t, false) }},
		{"source", func(t *testing.T) { migrateWithoutAgent(t, true) }},
	})
}

func (s *scenario) waitUntilGuestIsReset(t *testing.T) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		if count := s.countGatewayConnections(t); count != "0" {
			return fmt.Errorf("the guest has %s connections from gateways that were killed", count)
		}
		return nil
	})
}
