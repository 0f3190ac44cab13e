// Package qemu tests standalone host agents with a real QEMU guest, alone and under libvirt, beside a provider's bridge.
package qemu

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

const (
	// maxStall is promise P1.
	maxStall = 2 * time.Second
	// maxResetDelay is promise P3.
	maxResetDelay = 5 * time.Second
	// maxDetectionDelay is the time in which a misplaced VM shows in the status.
	maxDetectionDelay = 10 * time.Second
	// longBlackout leaves a sender that knows nothing of the pause more than maxStall from its next retransmission.
	longBlackout = 3500 * time.Millisecond
)

// scenario holds one guest and two sessions, which last through all steps.
type scenario struct {
	*site
	guest *machine
	// session goes through ovgate, and neighborSession over the bridge.
	session, neighborSession *echoSession
}

// startScenario boots the guest on the first host.
func startScenario(t *testing.T) *scenario {
	s := &scenario{site: startSite(t)}
	s.guest = s.hosts[0].startMachine(t, false)
	waitForSuccess(t, func() *exec.Cmd { return s.newNeighborSSHCommand("true") })
	// The guest is adopted while it runs and has a connection.
	s.neighborSession = s.startEchoSession(t, s.newNeighborSSHCommand("cat"))
	s.importVM(t, s.guest.host)
	requireSuccess(t, s.guest.host.newAgentCommand(s.guest.listAttachArguments(s.vmID)...))
	s.session = s.startEchoSession(t, s.newSSHCommand("cat"))
	return s
}

func TestGuest(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	runSteps(t, []step{
		{"refusals", s.testRefusals},
		{"security groups", s.testSecurityGroups},
		{"deleted filters", s.testDeletedFilters},
		{"migration without an offer", s.testMigrationWithoutOffer},
		{"migration", func(t *testing.T) { s.testMigration(t, faultNone, 0) }},
		{"long blackout", func(t *testing.T) { s.testMigration(t, faultNone, longBlackout) }},
		{"missing events", func(t *testing.T) { s.testMigration(t, faultNoEvents, 0) }},
		{"late events", func(t *testing.T) { s.testMigration(t, faultLate, 0) }},
		{"silent monitors", func(t *testing.T) { s.testMigration(t, faultSilent, longBlackout) }},
		{"transfer", s.testTransfer},
		{"stop without an offer", s.testStopWithoutOffer},
		{"stop before migration", s.testStopBeforeMigration},
		{"cancelled migration", s.testCancelledMigration},
		{"failed migration", s.testFailedMigration},
		{"destination never started", s.testDestinationNeverStarted},
		{"agent crash", s.testAgentCrash},
		{"agent crashes during migration", s.testAgentCrashesDuringMigration},
		{"empty disk", s.testEmptyDisk},
		{"gateway loss", s.testGatewayLoss},
		{"successor loss", s.testSuccessorLoss},
		{"deletion", s.testRollbackAndDeletion},
	})
}

type step struct {
	name string
	run  func(t *testing.T)
}

// runSteps stops at the first failure, because each step starts from the state after the previous one.
func runSteps(t *testing.T, steps []step) {
	for _, step := range steps {
		if !t.Run(step.name, step.run) {
			return
		}
	}
}

// requireRecovery checks the session's stall after start, and that s.guest's host is the only owner.
func (s *scenario) requireRecovery(t *testing.T, start time.Time) {
	t.Helper()
	s.session.requireShortStall(t, start)
	s.guest.host.waitForRole(t, "running")
}

// completeMigration ends the blackout, and the source's QEMU process once the session has recovered.
func (s *scenario) completeMigration(t *testing.T, destination *machine) {
	t.Helper()
	source := s.guest
	source.switchOver(t, "completed")
	s.guest = destination
	resumedAt := destination.waitForResume(t)
	s.requireRecovery(t, resumedAt)
	t.Logf("stall over the bridge %s", s.neighborSession.waitForEcho(t, resumedAt).Round(100*time.Microsecond))
	// The source hears late that its guest has stopped, and must not take the VM back.
	source.setFault(faultNone)
	destination.setFault(faultNone)
	s.requireOwner(t, destination.host)
	killProcess(t, source.pid)
	s.runOvgate(t, "host", "wait-reboot-safe", source.host.name, "--timeout", waitTimeout.String())
	s.session.waitForEcho(t, time.Now())
}

func (s *scenario) testMigration(t *testing.T, fault monitorFault, blackout time.Duration) {
	destination := s.guest.prepareMigration(t, fault)
	s.guest.startBlackout(t, destination)
	time.Sleep(blackout)
	s.completeMigration(t, destination)
	log := string(readFile(t, destination.host.getPath(".log")))
	if last := log[strings.LastIndex(log, "trigger="):]; fault >= faultLate && !strings.HasPrefix(last, "trigger=frame") {
		t.Errorf("the last activation has %.20q, expected trigger=frame", last)
	}
}

func (s *scenario) testRefusals(t *testing.T) {
	h, otherID := s.guest.host, strings.Repeat("7", 32)
	attach := s.guest.listAttachArguments(s.vmID)
	requireSuccess(t, h.newAgentCommand(attach...))
	requireRefusal(t, h.newAgentCommand(append(attach, "--address", "10.1.0.6")...), "attached with other parameters")
	attach = s.guest.listAttachArguments(otherID)
	requireRefusal(t, h.newAgentCommand(attach...), "belongs to VM "+s.vmID)
	requireRefusal(t, h.newAgentCommand(append(attach, "--tap", "br0")...), "expected a TAP device")
	requireRefusal(t, h.newAgentCommand(append(attach, "--tap", "absent")...), `find TAP device "absent"`)
	requireRefusal(t, h.newAgentCommand(append(attach, "--tap", "absent", "--mac", "52:54")...), "expected the guest's MAC address")
	// The agent itself has this QMP socket, as libvirt has that of a domain.
	s.runScript(t, h.namespace, `ip tuntap add spare mode tap`)
	requireRefusal(t, h.newAgentCommand(append(attach, "--tap", "spare")...), "sends no greeting")
	requireRefusal(t, h.newAgentCommand("offer", otherID, "--to", "host-1=192.0.2.11:6081"), "no QEMU process is attached")
	requireRefusal(t, h.newAgentCommand("offer", s.vmID, "--to", "host-0=192.0.2.10:6081"), "expected another host")
	prepare := s.hosts[1].newAgentCommand(append([]string{"prepare"}, s.guest.listProcessFlags()...)...)
	prepare.Stdin = strings.NewReader(requireSuccess(t, h.newAgentCommand("offer", s.vmID, "--to", "host-2=192.0.2.12:6081")))
	requireRefusal(t, prepare, "expected a QEMU offer for")
	requireSuccess(t, h.newAgentCommand("withdraw", s.vmID))
	requireRefusal(t, s.newOvgateCommand("host", "wait-reboot-safe", h.name, "--timeout", "0s"), "VMs to leave: 1")
	s.requireOwner(t, h)
}

// testSecurityGroups checks what docs/host-agent.md says about the provider's filters.
func (s *scenario) testSecurityGroups(t *testing.T) {
	requireBlocked := func(addRules, removeRules string, blocked, unaffected *echoSession) {
		s.runScript(t, s.guest.host.namespace, addRules, s.guest.tap)
		// At most one line is past the filter already.
		maxCount := blocked.getEchoCount() + 1
		for range 2 {
			time.Sleep(100 * time.Millisecond)
			unaffected.waitForEcho(t, time.Now())
		}
		if count := blocked.getEchoCount(); count > maxCount {
			t.Errorf("%d lines have returned despite the rules %s", count-maxCount, addRules)
		}
		s.runScript(t, s.guest.host.namespace, removeRules, s.guest.tap)
		blocked.waitForEcho(t, time.Now())
	}
	requireBlocked(`
		nft 'table bridge groups { chain forward { type filter hook forward priority 0; policy drop; }; }'
		nft "table netdev groups { chain from_guest { type filter hook ingress device $1 priority 0; policy drop; }; }"
		nft "table netdev groups { chain to_guest { type filter hook egress device $1 priority 0; policy drop; }; }"`,
		`nft flush ruleset`, s.neighborSession, s.session)
	// A redirect to a device that is down drops the frame, also where the kernel lacks the gact action.
	s.runScript(t, s.guest.host.namespace, `ip tuntap add discard mode tap`)
	requireBlocked(`tc filter add dev $1 egress priority 1 protocol ip u32 match ip src 198.19.240.0/20 match ip dport 22 0xffff action mirred egress redirect dev discard`,
		`tc filter delete dev $1 egress priority 1`, s.session, s.neighborSession)
	requireBlocked(`tc filter add dev $1 ingress priority 1 protocol ip u32 match ip dst 198.19.240.0/20 action mirred egress redirect dev discard`,
		`tc filter delete dev $1 ingress priority 1`, s.session, s.neighborSession)
}

func (s *scenario) testDeletedFilters(t *testing.T) {
	for _, deletion := range []string{`tc filter delete dev $1 ingress priority 30000`, `tc qdisc delete dev $1 clsact`} {
		s.runScript(t, s.guest.host.namespace, deletion, s.guest.tap)
		s.requireRecovery(t, time.Now())
	}
}

// testTransfer migrates while full-size segments flow in both directions.
func (s *scenario) testTransfer(t *testing.T) {
	destination := s.guest.prepareMigration(t, faultNone)
	command := s.newSSHCommand("cat")
	input, err := command.StdinPipe()
	requireNoError(t, err)
	results := make(chan string, 1)
	go func() {
		output, err := harness.Run(command)
		results <- fmt.Sprint(output, err)
	}()
	payload := make([]byte, 6<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	// The first part exceeds the window of SSH, so the guest has received data when its write returns.
	_, err = input.Write(payload[:3<<20])
	requireNoError(t, err)
	go func() {
		_, _ = bytes.NewReader(payload[3<<20:]).WriteTo(input)
		input.Close()
	}()
	s.guest.startBlackout(t, destination)
	t.Logf("the transfer spans the blackout: %t", len(results) == 0)
	s.completeMigration(t, destination)
	if result := <-results; result != fmt.Sprint(string(payload), nil) {
		t.Errorf("the echo has %d bytes and ends with %q, expected the %d that were sent", len(result), result[max(len(result)-200, 0):], len(payload))
	}
}

func (s *scenario) testStopWithoutOffer(t *testing.T) {
	s.guest.execute(t, "stop", "")
	s.guest.host.requireWaitingDial(t, func() {
		s.guest.execute(t, "cont", "")
		s.requireRecovery(t, s.guest.waitForResume(t))
	})
	s.guest.host.waitForListing(t, "running")
}

// testStopBeforeMigration makes the source use epochs after its offer.
func (s *scenario) testStopBeforeMigration(t *testing.T) {
	destination := s.guest.prepareMigration(t, faultNone)
	for range 2 {
		s.guest.execute(t, "stop", "")
		s.guest.host.waitForRole(t, "paused")
		s.guest.execute(t, "cont", "")
		s.requireRecovery(t, s.guest.waitForResume(t))
	}
	s.guest.startBlackout(t, destination)
	s.completeMigration(t, destination)
}

// requireReturn checks that the guest continues on the source, whose destination has exited.
func (s *scenario) requireReturn(t *testing.T) {
	t.Helper()
	s.requireRecovery(t, s.guest.waitForResume(t))
	s.guest.setFault(faultNone)
	s.requireOwner(t, s.guest.host)
	requireSuccess(t, s.guest.host.newAgentCommand("withdraw", s.vmID))
	s.requireOwner(t, s.guest.host)
	s.runOvgate(t, "host", "wait-reboot-safe", s.getOtherHost(s.guest.host).name, "--timeout", waitTimeout.String())
}

// testCancelledMigration withholds the RESUME event, so the source has only the guest's frames.
func (s *scenario) testCancelledMigration(t *testing.T) {
	s.guest.startBlackout(t, s.guest.prepareMigration(t, faultNone))
	s.guest.host.waitForRole(t, "paused")
	s.guest.setFault(faultSilent)
	s.guest.execute(t, "migrate_cancel", "")
	s.guest.waitForResume(t)
	s.guest.execute(t, "announce-self", `"initial": 50, "max": 550, "rounds": 1, "step": 100`)
	s.requireReturn(t)
}

func (s *scenario) testFailedMigration(t *testing.T) {
	destination := s.guest.prepareMigration(t, faultNone)
	s.guest.startBlackout(t, destination)
	killProcess(t, destination.pid)
	s.guest.switchOver(t, "failed")
	s.requireReturn(t)
	requireRefusal(t, destination.host.newAgentCommand("delete", s.vmID), "belongs to host "+s.guest.host.name)
	s.session.waitForEcho(t, time.Now())
}

// testMigrationWithoutOffer also leaves the VM in a new generation for the later steps.
func (s *scenario) testMigrationWithoutOffer(t *testing.T) {
	source, destination := s.guest, s.getOtherHost(s.guest.host).startMachine(t, true)
	source.startBlackout(t, destination)
	source.switchOver(t, "completed")
	destination.waitForResume(t)
	killProcess(t, source.pid)
	s.guest = destination
	h, attach := destination.host, destination.listAttachArguments(s.vmID)
	requireRefusal(t, h.newAgentCommand(attach...), fmt.Sprintf("ovgate vm place %s --host %s", s.vmID, h.name))
	h.waitForRole(t, "unplaced")
	harness.WaitUntil(t, maxDetectionDelay, func() error {
		if status := s.runOvgate(t, "status"); !strings.Contains(status, "vm place web-1 --tenant acme --host "+h.name) {
			return fmt.Errorf("the status does not name the misplaced VM:\n%s", status)
		}
		return nil
	})
	s.runOvgate(t, "vm", "place", s.vmID, "--host", h.name)
	s.requireRecovery(t, time.Now())
	requireSuccess(t, h.newAgentCommand(attach...))
	requireRefusal(t, source.host.newAgentCommand("delete", s.vmID), "belongs to host "+h.name)
	s.requireOwner(t, h)
}

// testDestinationNeverStarted follows libvirt, which starts the destination with -S and may give up after the transfer.
func (s *scenario) testDestinationNeverStarted(t *testing.T) {
	destination := s.guest.prepareMigration(t, faultNone, "-S")
	s.guest.startBlackout(t, destination)
	s.guest.switchOver(t, "completed")
	destination.waitForStatus(t, "query-status", "paused")
	// QEMU's five announcements of the MAC address take 800 ms.
	time.Sleep(time.Second)
	if role := destination.host.getVMStatus(t).Role; role != "prepared" {
		t.Errorf("the role on the destination is %q before its guest has run, expected prepared", role)
	}
	killProcess(t, destination.pid)
	s.guest.execute(t, "cont", "")
	s.requireReturn(t)
}

func (s *scenario) testAgentCrash(t *testing.T) {
	h := s.guest.host
	s.neighborSession.waitForEcho(t, time.Now())
	killProcess(t, h.agentPID)
	maxCount := s.session.getEchoCount() + 1
	if stall := s.neighborSession.waitForEcho(t, time.Now()); stall > maxStall {
		t.Errorf("the bridge's session stalled for %s without the agent", stall)
	}
	requireSuccess(t, s.newNeighborSSHCommand("true"))
	if s.session.getEchoCount() > maxCount {
		t.Error("the session through ovgate continued without the agent")
	}
	h.startAgent(t)
	s.requireRecovery(t, time.Now())
	s.requireOwner(t, h)
}

// testAgentCrashesDuringMigration lets QEMU move the guest while neither agent runs.
func (s *scenario) testAgentCrashesDuringMigration(t *testing.T) {
	source, destination := s.guest, s.guest.prepareMigration(t, faultNone)
	killProcess(t, destination.host.agentPID)
	source.startBlackout(t, destination)
	source.host.waitForRole(t, "paused")
	killProcess(t, source.host.agentPID)
	source.switchOver(t, "completed")
	s.guest = destination
	destination.waitForResume(t)
	source.host.startAgent(t)
	destination.host.startAgent(t)
	s.requireRecovery(t, time.Now())
	s.requireOwner(t, destination.host)
	if status := source.host.getVMStatus(t); status.Epoch != 0 {
		t.Errorf("the restarted source has announced %+v for a guest that does not run there", status)
	}
	killProcess(t, source.pid)
}

// testEmptyDisk attaches the VM without its epoch, and migrates it at once.
func (s *scenario) testEmptyDisk(t *testing.T) {
	h := s.guest.host
	killProcess(t, h.agentPID)
	requireNoError(t, os.RemoveAll(h.getPath("")))
	h.startAgent(t)
	requireSuccess(t, h.newAgentCommand(s.guest.listAttachArguments(s.vmID)...))
	s.testMigration(t, faultNone, 0)
	s.neighborSession.waitForEcho(t, time.Now())
}

func (s *site) countGatewayConnections(t *testing.T) string {
	return strings.TrimSpace(requireSuccess(t, s.newNeighborSSHCommand(`netstat -tn | grep '198\.19\.24.*ESTABLISHED' | wc -l`)))
}

// testGatewayLoss checks promise P3 at the guest, also for an idle connection that the offer does not list.
func (s *scenario) testGatewayLoss(t *testing.T) {
	destination := s.guest.prepareMigration(t, faultNone)
	harness.StartProcess(s.owner, s.newSSHCommand("echo started; sleep 1000"))
	time.Sleep(time.Second) // The delayed ACKs leave before the blackout.
	s.guest.startBlackout(t, destination)
	s.completeMigration(t, destination)
	if count := s.countGatewayConnections(t); count != "2" {
		t.Fatalf("the guest has %s connections from gateways, expected 2", count)
	}
	for _, pid := range s.gatewayPIDs {
		killProcess(t, pid)
	}
	time.Sleep(maxResetDelay)
	if count := s.countGatewayConnections(t); count != "0" {
		t.Errorf("the guest has %s connections from gateways that were killed %s ago", count, maxResetDelay)
	}
	s.startGateways(t)
}

// testSuccessorLoss checks promise P3 at the guest for an active and an idle session that have moved, after a migration.
func (s *scenario) testSuccessorLoss(t *testing.T) {
	waitForSuccess(t, func() *exec.Cmd { return s.newSSHCommand("true") })
	harness.StartProcess(s.owner, s.newSSHCommand("echo started; sleep 1000"))
	s.session = s.startEchoSession(t, s.newSSHCommand("cat"))
	harness.WaitUntil(t, waitTimeout, func() error {
		if count := s.countGatewayConnections(t); count != "2" {
			return fmt.Errorf("the guest has %s connections from gateways, expected 2", count)
		}
		return nil
	})
	// Both sessions end up on gateway-0, and no previous holder remains to reset the guest.
	for index, pid := range s.gatewayPIDs {
		endProcess(t, pid, syscall.SIGTERM)
		s.startGateway(t, index)
	}
	s.testMigration(t, faultNone, 0)
	if count := s.countGatewayConnections(t); count != "2" {
		t.Fatalf("the guest has %s connections from gateways after the migration, expected 2", count)
	}
	killProcess(t, s.gatewayPIDs[0])
	time.Sleep(maxResetDelay)
	if count := s.countGatewayConnections(t); count != "0" {
		t.Errorf("the guest has %s connections from a successor that was killed %s ago", count, maxResetDelay)
	}
	if s.session.getError() == nil {
		t.Errorf("the client still runs %s after its gateway was killed", maxResetDelay)
	}
	s.startGateway(t, 0)
}

// testRollbackAndDeletion continues the source's copy after the destination's has run and exited.
// The guest's TCP state goes back in time, which has to reset a session that has advanced.
func (s *scenario) testRollbackAndDeletion(t *testing.T) {
	advanced := s.startEchoSession(t, s.newSSHCommand("cat"))
	source, destination := s.guest, s.guest.prepareMigration(t, faultNone)
	source.startBlackout(t, destination)
	source.switchOver(t, "completed")
	s.requireOwner(t, destination.host)
	advanced.waitForEcho(t, time.Now())
	killProcess(t, destination.pid)
	requireSuccess(t, source.host.newAgentCommand("withdraw", s.vmID))
	source.execute(t, "cont", "")
	s.requireOwner(t, source.host)
	harness.WaitUntil(t, waitTimeout, func() error {
		if err := advanced.getError(); err == nil || !strings.Contains(err.Error(), "was rolled back") {
			return fmt.Errorf("expected the session to be reset for the rollback: %w", err)
		}
		return nil
	})
	session := s.startEchoSession(t, s.newSSHCommand("cat"))

	killProcess(t, source.pid)
	source.host.waitForRole(t, "")
	requireSuccess(t, source.host.newAgentCommand("delete", s.vmID))
	harness.WaitUntil(t, waitTimeout, session.checkVMGone)
	if devices := s.runScript(t, source.host.namespace, `ip -brief link`); strings.Contains(devices, "ovgate") {
		t.Errorf("the agent has left a device:\n%s", devices)
	}
}
