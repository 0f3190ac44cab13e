package qemu

import (
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/test/harness"
)

// maxRefusalDelay is far below the time for which a client repeats a transient refusal.
const maxRefusalDelay = 5 * time.Second

var offerPattern = regexp.MustCompile(`<ovgate:offer[^>]*>([^<]*)<`)

// libvirtScenario holds one domain, with a user's shell and transfer that last until it is stopped.
type libvirtScenario struct {
	*site
	// current has the domain.
	current, other *hypervisor
	userToken      string
	session        *echoSession
	transfer       *endlessTransfer
}

// TestLibvirt is not parallel, because its transfer keeps a core busy.
func TestLibvirt(t *testing.T) {
	s := &libvirtScenario{site: startCore(t)}
	s.current, s.other = startHypervisor(t, s.hosts[0]), startHypervisor(t, s.hosts[1])
	runSteps(t, []step{
		{"occupied Geneve port", s.testOccupiedPort},
		{"adoption", s.testAdoption},
		{"migrations", s.testMigrations},
		{"suspension", s.testSuspension},
		{"copied definition", s.testCopiedDefinition},
		{"bandwidth limits", s.testBandwidthLimits},
		{"limited sessions", s.testLimitedSessions},
		{"replugged interface", s.testRepluggedInterface},
		{"gateways restart", s.testGatewayRestarts},
		{"migrations without a control plane", func(t *testing.T) {
			killProcess(t, s.controlPID)
			s.testMigrations(t)
		}},
		{"libvirtd restarts", s.testLibvirtRestarts},
		{"agents restart during a migration", s.testAgentsRestartDuringMigration},
		{"no agent on the source", s.testSourceWithoutAgent},
		{"no agent on the destination", s.testDestinationWithoutAgent},
		{"agent dies between two migrations", s.testAgentDiesBetweenMigrations},
		{"empty disks", s.testEmptyDisks},
		{"stop without a control plane", s.testStopWithoutControlPlane},
		{"gateway loss during a migration", s.testGatewayLoss},
		{"save and restore", s.testSaveAndRestore},
		{"start on another host", s.testStartOnAnotherHost},
		{"restart with an old offer", s.testRestartWithOldOffer},
		{"stop without an agent", s.testStopWithoutAgent},
	})
}

func (s *libvirtScenario) testMigrations(t *testing.T) {
	runSteps(t, []step{
		{"live", func(t *testing.T) { s.testMigration(t, "--live") }},
		{"peer-to-peer", func(t *testing.T) { s.testMigration(t, "--live", "--p2p", "--persistent", "--undefinesource") }},
		{"suspended during the copy", func(t *testing.T) { s.testMigration(t) }},
		{"at full speed", s.testFastMigrations},
		{"suspended on the destination", s.testSuspendedMigration},
		{"cancelled", s.testCancelledMigration},
		{"cancelled while suspended", s.testCancelledWhileSuspended},
	})
}

// useUserToken replaces the operator's token with one that may reach only web-1.
func (s *libvirtScenario) useUserToken(command *exec.Cmd) *exec.Cmd {
	command.Env = append(command.Env, "OVGATE_TOKEN="+s.userToken)
	return command
}

func (s *libvirtScenario) openShell(t *testing.T) {
	s.current.waitForListing(t, "running")
	waitForSuccess(t, func() *exec.Cmd { return s.newNeighborSSHCommand("true") })
	s.session = s.startEchoSession(t, s.useUserToken(s.newSSHCommand("cat")))
}

// waitForOffer waits until the metadata has an offer of the current host, at the epoch that the host has.
func (s *libvirtScenario) waitForOffer(t *testing.T) (reservedEpoch uint64) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		offer := &ovgatev1.DomainOffer{}
		if match := offerPattern.FindStringSubmatch(s.current.runVirsh(t, "dumpxml", domainName)); match != nil {
			encoded, err := base64.StdEncoding.DecodeString(match[1])
			requireNoError(t, err)
			requireNoError(t, proto.Unmarshal(encoded, offer))
		}
		source, epoch := offer.Transfer.GetSource().GetName(), offer.Transfer.GetEpoch()
		if status := s.current.getVMStatus(t); source != s.current.name || epoch != status.Epoch+1 {
			return fmt.Errorf("the offer is from %q at epoch %d, expected one from %s after %+v", source, epoch, s.current.name, status)
		}
		reservedEpoch = offer.Transfer.ReservedEpoch
		return nil
	})
	return reservedEpoch
}

func (s *libvirtScenario) requireRecovery(t *testing.T) {
	t.Helper()
	s.session.requireShortStall(t, time.Now())
	s.transfer.waitForProgress(t)
	s.current.waitForRole(t, "running")
}

func (s *libvirtScenario) newMigrateCommand(flags ...string) *exec.Cmd {
	return s.current.newVirshCommand(append([]string{"migrate", domainName, s.other.getURI()}, flags...)...)
}

func (s *libvirtScenario) migrateDomain(t *testing.T, flags ...string) {
	t.Helper()
	requireSuccess(t, s.newMigrateCommand(flags...))
	s.current, s.other = s.other, s.current
}

// startSlowMigration returns once the destination's agent is prepared and the copy has begun. The channel receives the result of virsh.
func (s *libvirtScenario) startSlowMigration(t *testing.T, flags ...string) <-chan error {
	result := startCommand(s.newMigrateCommand(append(flags, "--bandwidth", "1")...))
	s.other.waitForRole(t, "prepared")
	harness.WaitUntil(t, waitTimeout, func() error {
		if job := s.current.runVirsh(t, "domjobinfo", domainName); !strings.Contains(job, "Memory processed") {
			return fmt.Errorf("the copy has not begun:\n%s", job)
		}
		return nil
	})
	return result
}

func (s *libvirtScenario) completeSlowMigration(t *testing.T, result <-chan error) {
	t.Helper()
	s.current.runVirsh(t, "migrate-setspeed", domainName, "10000")
	requireNoError(t, <-result)
	s.current, s.other = s.other, s.current
}

func requireFailedMigration(t *testing.T, result <-chan error) {
	t.Helper()
	if <-result == nil {
		t.Fatal("the migration succeeded, expected a failure")
	}
}

func (s *libvirtScenario) testOccupiedPort(t *testing.T) {
	requireRefusal(t, s.newCommand(s.current.namespace, s.current.listAgentArguments()...), "choose another, such as "+s.current.address+":6082")
}

func (s *libvirtScenario) testAdoption(t *testing.T) {
	s.current.waitForLibvirt(t)
	s.current.defineDomain(t)
	s.current.runVirsh(t, "start", domainName)
	s.current.startAgent(t)
	s.other.startAgent(t)
	s.createOverlay(t)
	s.current.waitForProblem(t, "ovgate vm import")
	s.importVM(t, s.current.host)
	s.userToken = strings.TrimSpace(s.runOvgate(t, "token", "create", "--tenant", "acme", "--user", "developer", "--vm", "web-1"))
	s.current.waitForRole(t, "running")
	s.openShell(t)
	s.transfer = s.startTransfer(t, s.useUserToken(s.newSSHCommand("cat")))
	s.waitForOffer(t)
	requireRefusal(t, s.current.newAgentCommand("offer", s.vmID, "--to", "host-1=192.0.2.11:6082"), "virsh migrate")
}

// testMigration expects the source to announce the pause, which needs its own offer and the destination's message.
// At full speed, a migration of this guest can end before that message.
func (s *libvirtScenario) testMigration(t *testing.T, flags ...string) {
	const pauseMessage = "QEMU guest has stopped"
	s.waitForOffer(t)
	pauseCount, start := s.current.countInLog(".log", pauseMessage), time.Now()
	result := s.startSlowMigration(t, flags...)
	s.current.waitForLog(t, "/qemu/"+s.vmID+".json", `"destination"`, 1)
	s.completeSlowMigration(t, result)
	s.requireRecovery(t)
	t.Logf("longest time without an echo, with the blackout: %s", s.session.getLongestGap(start).Round(time.Millisecond))
	s.other.waitForLog(t, ".log", pauseMessage, pauseCount+1)
}

func (s *libvirtScenario) testFastMigration(t *testing.T, flags ...string) {
	s.migrateDomain(t, flags...)
	s.requireRecovery(t)
}

func (s *libvirtScenario) testFastMigrations(t *testing.T) {
	s.testFastMigration(t, "--live", "--p2p", "--persistent", "--undefinesource")
	s.testFastMigration(t)
}

func (s *libvirtScenario) testSuspendedMigration(t *testing.T) {
	s.migrateDomain(t, "--live", "--suspend")
	// The guest never runs on this host.
	s.migrateDomain(t, "--live")
	s.waitForOffer(t) // As in testMigration.
	result := s.startSlowMigration(t, "--live")
	s.current.waitForRole(t, "paused")
	s.current.runVirsh(t, "domjobabort", domainName)
	requireFailedMigration(t, result)
	s.current.waitForRole(t, "running")
	time.Sleep(longBlackout)
	s.current.runVirsh(t, "resume", domainName)
	s.requireRecovery(t)
}

func (s *libvirtScenario) testCancelledMigration(t *testing.T) {
	disclosedEpoch := s.waitForOffer(t)
	result := s.startSlowMigration(t, "--live")
	s.current.runVirsh(t, "domjobabort", domainName)
	requireFailedMigration(t, result)
	s.requireRecovery(t)
	harness.WaitUntil(t, waitTimeout, func() error {
		if status := s.current.getVMStatus(t); status.Epoch <= disclosedEpoch {
			return fmt.Errorf("the source has %+v, expected an epoch that voids the destination's grant for %d", status, disclosedEpoch)
		}
		return nil
	})
}

func (s *libvirtScenario) testCancelledWhileSuspended(t *testing.T) {
	for _, isRetried := range []bool{false, true} {
		result := s.startSlowMigration(t)
		s.current.waitForRole(t, "paused")
		s.current.runVirsh(t, "domjobabort", domainName)
		requireFailedMigration(t, result)
		if isRetried {
			s.migrateDomain(t, "--live")
			s.migrateDomain(t, "--live")
		}
		s.requireRecovery(t)
	}
}

func (s *libvirtScenario) testSuspension(t *testing.T) {
	s.current.runVirsh(t, "suspend", domainName)
	s.current.requireWaitingDial(t, func() {
		killProcess(t, s.current.agentPID)
		s.current.startAgent(t)
		s.waitForOffer(t)
		s.current.waitForListing(t, "paused")
		s.migrateDomain(t, "--live")
		s.waitForOffer(t)
		s.current.waitForListing(t, "paused")
		s.current.runVirsh(t, "resume", domainName)
		s.requireRecovery(t)
	})
	s.current.waitForListing(t, "running")
}

// testCopiedDefinition checks promise P2 for another domain that has this one's metadata.
func (s *libvirtScenario) testCopiedDefinition(t *testing.T) {
	s.waitForOffer(t)
	replacer := strings.NewReplacer(domainName, "copy", domainUUID, "0"+domainUUID[1:])
	s.other.runVirsh(t, "create", s.other.writeXML(t, replacer.Replace(s.current.runVirsh(t, "dumpxml", domainName))), "--paused")
	s.other.waitForProblem(t, "ovgate vm import")
	s.requireOwner(t, s.current.host)
	s.other.runVirsh(t, "destroy", "copy")
	s.requireRecovery(t)
}

func (s *libvirtScenario) testBandwidthLimits(t *testing.T) {
	const repairMessage = "repairing the filters"
	for _, limits := range [][]string{{"--outbound", "100000"}, {"--inbound", "100000"}, {"--outbound", "0", "--inbound", "0"}} {
		repairCount := s.current.countInLog(".log", repairMessage)
		s.current.runVirsh(t, append([]string{"domiftune", domainName, guestMAC, "--live"}, limits...)...)
		s.requireRecovery(t)
		s.current.waitForLog(t, ".log", repairMessage, repairCount+1)
	}
}

// testLimitedSessions checks that sessions keep to the outbound limit, also after a migration.
func (s *libvirtScenario) testLimitedSessions(t *testing.T) {
	const (
		rate   = 200_000
		window = 2 * time.Second
		// maxSize allows for a burst, and for the buffers after the limit.
		maxSize = 3 * rate
	)
	requireLimit := func() {
		t.Helper()
		s.transfer.waitForProgress(t)
		start, startSize := time.Now(), s.transfer.echoedSize.Load()
		time.Sleep(window)
		size := (s.transfer.echoedSize.Load() - startSize) * int64(window) / int64(time.Since(start))
		t.Logf("%d bytes in %s", size, window)
		if size > maxSize {
			t.Errorf("the transfer has returned %d bytes in %s, expected at most %d", size, window, maxSize)
		}
	}
	s.current.runVirsh(t, "domiftune", domainName, guestMAC, "--live", "--outbound", fmt.Sprint(rate/1000))
	requireLimit()
	s.migrateDomain(t, "--live")
	requireLimit()
	s.current.runVirsh(t, "domiftune", domainName, guestMAC, "--live", "--outbound", "0")
	s.session.waitForEcho(t, time.Now())
	s.testFastMigration(t, "--live")
}

// testRepluggedInterface leaves the overlay on the domain's second interface, for the later migrations.
func (s *libvirtScenario) testRepluggedInterface(t *testing.T) {
	for _, h := range s.hosts {
		s.runScript(t, h.namespace, `ip link add storage up type bridge`)
	}
	s.current.runVirsh(t, "attach-device", domainName, s.current.writeXML(t, formatInterface("storage", "52:54:00:12:34:99")), "--live")
	requireSuccess(t, s.newSSHCommand(`(
		while ip link show eth0; do sleep 0.1; done
		until ip link set eth0 up; do sleep 0.1; done
		ip address add 10.1.0.5/24 dev eth0
		ip route add default via 10.1.0.1) </dev/null >/dev/null 2>&1 &`))
	overlay := s.current.writeXML(t, formatInterface("br0", guestMAC))
	s.current.runVirsh(t, "detach-device", domainName, overlay, "--live")
	harness.WaitUntil(t, waitTimeout, func() error {
		if interfaces := s.current.runVirsh(t, "domiflist", domainName); strings.Contains(interfaces, guestMAC) {
			return fmt.Errorf("the guest has not released the interface:\n%s", interfaces)
		}
		return nil
	})
	time.Sleep(time.Second) // The guest's loop sees that the interface is gone.
	s.current.runVirsh(t, "attach-device", domainName, overlay, "--live")
	// The guest decides when its network works again.
	s.session.waitForEcho(t, time.Now())
	s.requireRecovery(t)
}

func (s *libvirtScenario) restartLibvirt(t *testing.T, v *hypervisor) {
	killProcess(t, v.libvirtPID)
	v.startLibvirt(t)
	v.waitForLibvirt(t)
}

func (s *libvirtScenario) testLibvirtRestarts(t *testing.T) {
	killProcess(t, s.current.libvirtPID)
	s.current.waitForProblem(t, "not connected")
	s.requireRecovery(t)
	killProcess(t, s.current.agentPID)
	s.current.startAgent(t)
	s.requireRecovery(t)
	s.current.startLibvirt(t)
	s.restartLibvirt(t, s.other)
	s.current.waitForLibvirt(t)
	s.testFastMigration(t, "--live")

	result := s.startSlowMigration(t, "--live", "--p2p")
	s.restartLibvirt(t, s.current)
	requireFailedMigration(t, result)
	s.requireRecovery(t)
	s.testFastMigration(t, "--live")
}

func (s *libvirtScenario) testAgentsRestartDuringMigration(t *testing.T) {
	result := s.startSlowMigration(t, "--live")
	for _, v := range []*hypervisor{s.current, s.other} {
		endProcess(t, v.agentPID, syscall.SIGTERM)
		v.startAgent(t)
		killProcess(t, v.agentPID)
		v.startAgent(t)
	}
	s.requireRecovery(t)
	s.completeSlowMigration(t, result)
	s.requireRecovery(t)
}

// testSourceWithoutAgent leaves the destination only the grant in the metadata.
func (s *libvirtScenario) testSourceWithoutAgent(t *testing.T) {
	s.waitForOffer(t)
	killProcess(t, s.current.agentPID)
	s.migrateDomain(t, "--live")
	s.requireRecovery(t)
	s.other.startAgent(t)
	s.requireRecovery(t)
}

func (s *libvirtScenario) testDestinationWithoutAgent(t *testing.T) {
	s.waitForOffer(t)
	killProcess(t, s.other.agentPID)
	// The source gets its own offer back.
	s.migrateDomain(t, "--live")
	s.migrateDomain(t, "--live")
	s.requireRecovery(t)
	s.migrateDomain(t, "--live")
	s.current.startAgent(t)
	s.requireRecovery(t)
}

// testAgentDiesBetweenMigrations restores the offer that the agent has replaced. That gives the
// state after its death between its announcement and its first write.
func (s *libvirtScenario) testAgentDiesBetweenMigrations(t *testing.T) {
	s.waitForOffer(t)
	usedOffer := offerPattern.FindStringSubmatch(s.current.runVirsh(t, "dumpxml", domainName))[1]
	s.testFastMigration(t, "--live")
	s.waitForOffer(t)
	killProcess(t, s.current.agentPID)
	s.current.runVirsh(t, "metadata", domainName, "urn:ovgate:offer:1", "--live", "--key", "ovgate", "--set", "<offer>"+usedOffer+"</offer>")
	s.migrateDomain(t, "--live")
	s.requireRecovery(t)
	s.other.startAgent(t)
	s.requireRecovery(t)
}

func (s *libvirtScenario) testEmptyDisks(t *testing.T) {
	s.waitForOffer(t)
	for _, v := range []*hypervisor{s.other, s.current} {
		killProcess(t, v.agentPID)
		requireNoError(t, os.RemoveAll(v.getPath("")))
		v.startAgent(t)
	}
	// The destination cannot even create the directory of its records.
	obstacle := s.other.getPath("/qemu")
	requireNoError(t, os.MkdirAll(s.other.getPath(""), 0o700))
	requireNoError(t, os.WriteFile(obstacle, nil, 0o600))
	s.migrateDomain(t, "--live", "--persistent")
	s.requireRecovery(t)
	requireNoError(t, os.Remove(obstacle))
}

func (s *libvirtScenario) requireReset(t *testing.T) {
	t.Helper()
	harness.WaitUntil(t, maxResetDelay, s.session.checkVMGone)
}

func (s *libvirtScenario) requireStopped(t *testing.T) {
	t.Helper()
	s.current.waitForListing(t, "stopped")
	start := time.Now()
	requireRefusal(t, s.useUserToken(s.newOvgateCommand("connect", "web-1", "22")), "vm_stopped: ")
	delay := time.Since(start)
	t.Logf("refusal after %s", delay.Round(time.Millisecond))
	if delay > maxRefusalDelay {
		t.Errorf("the refusal took %s, expected at most %s", delay, maxRefusalDelay)
	}
}

// requireNewRun checks that the VM has a new ID, and that the user's token still reaches it.
func (s *libvirtScenario) requireNewRun(t *testing.T) {
	t.Helper()
	s.openShell(t)
	previousID := s.vmID
	if s.vmID = s.getVM(t).ID; s.vmID == previousID {
		t.Errorf("the VM still has the ID %s, expected a new one", previousID)
	}
}

// testStopWithoutControlPlane also makes the directory catch up with every migration since its outage began.
func (s *libvirtScenario) testStopWithoutControlPlane(t *testing.T) {
	s.waitForOffer(t)
	s.current.defineDomain(t)
	s.current.runVirsh(t, "destroy", domainName)
	s.requireReset(t)
	// The reset precedes the stop's file, and testEmptyDisks has left the agent no other. No earlier run has ended.
	s.current.waitForLog(t, ".log", "the run of a libvirt domain has ended", 1)
	killProcess(t, s.current.agentPID)
	s.current.startAgent(t)
	s.startControl(t)
	s.requireStopped(t)
	s.current.runVirsh(t, "start", domainName)
	s.requireNewRun(t)
}

// testGatewayRestarts moves every session to another gateway, the second time during a migration. So the later steps
// carry sessions that have a session fence, which libvirt's migration leaves unverified.
func (s *libvirtScenario) testGatewayRestarts(t *testing.T) {
	s.waitForOffer(t)
	endProcess(t, s.gatewayPIDs[0], syscall.SIGTERM)
	s.startGateway(t, 0)
	s.requireRecovery(t)
	result := s.startSlowMigration(t, "--live", "--persistent")
	endProcess(t, s.gatewayPIDs[1], syscall.SIGTERM)
	s.completeSlowMigration(t, result)
	s.requireRecovery(t)
	s.startGateway(t, 1)
}

// testGatewayLoss checks promise P3 for an idle connection, of which the destination learns only from the source.
func (s *libvirtScenario) testGatewayLoss(t *testing.T) {
	harness.StartProcess(s.owner, s.newSSHCommand("echo started; sleep 1000"))
	time.Sleep(time.Second) // The delayed ACKs leave before the blackout.
	if count := s.countGatewayConnections(t); count != "2" {
		t.Fatalf("the guest has %s connections from gateways, expected 2", count)
	}
	result := s.startSlowMigration(t, "--persistent")
	for _, pid := range s.gatewayPIDs {
		killProcess(t, pid)
	}
	lostAt := time.Now()
	s.completeSlowMigration(t, result)
	time.Sleep(max(maxResetDelay-time.Since(lostAt), maxStall))
	if count := s.countGatewayConnections(t); count != "0" {
		t.Errorf("the guest has %s connections from gateways that were killed", count)
	}
	s.startGateways(t)
	s.openShell(t)
}

// testSaveAndRestore starts a domain whose metadata names a VM ID that has ended.
func (s *libvirtScenario) testSaveAndRestore(t *testing.T) {
	s.current.runVirsh(t, "managedsave", domainName)
	s.requireReset(t)
	s.requireStopped(t)
	s.runOvgate(t, "host", "wait-reboot-safe", s.current.name, "--timeout", waitTimeout.String())
	killProcess(t, s.current.agentPID)
	s.current.startAgent(t)
	s.current.runVirsh(t, "start", domainName)
	s.requireNewRun(t)
}

// testStartOnAnotherHost stops a transient domain, of which libvirt keeps no record.
func (s *libvirtScenario) testStartOnAnotherHost(t *testing.T) {
	if slices.Contains(strings.Fields(s.other.runVirsh(t, "list", "--all", "--name")), domainName) {
		s.other.runVirsh(t, "undefine", domainName)
	}
	s.migrateDomain(t, "--live")
	s.waitForOffer(t)
	s.current.runVirsh(t, "destroy", domainName)
	s.requireReset(t)
	s.requireStopped(t)
	s.other.runVirsh(t, "start", domainName)
	s.other.waitForProblem(t, "ovgate vm place")
	s.current.waitForListing(t, "stopped")
	s.current, s.other = s.other, s.current
	s.runOvgate(t, "vm", "place", "web-1", "--host", s.current.name)
	s.waitForOffer(t)
	s.requireNewRun(t)
}

// testRestartWithOldOffer puts the live metadata into the definition, so that a start looks like a migration.
func (s *libvirtScenario) testRestartWithOldOffer(t *testing.T) {
	s.current.runVirsh(t, "define", s.current.writeXML(t, s.current.runVirsh(t, "dumpxml", domainName)))
	killProcess(t, s.current.agentPID)
	s.current.runVirsh(t, "destroy", domainName)
	s.current.runVirsh(t, "start", domainName)
	s.current.startAgent(t)
	s.requireReset(t)
	s.waitForOffer(t)
	s.requireNewRun(t)
}

func (s *libvirtScenario) testStopWithoutAgent(t *testing.T) {
	killProcess(t, s.current.agentPID)
	requireSuccess(t, s.newNeighborSSHCommand("(sleep 1; poweroff -f) </dev/null >/dev/null 2>&1 &"))
	harness.WaitUntil(t, waitTimeout, func() error {
		if state := s.current.runVirsh(t, "domstate", domainName); !strings.Contains(state, "shut off") {
			return fmt.Errorf("the domain's state is %q, expected shut off", state)
		}
		return nil
	})
	s.current.startAgent(t)
	s.requireReset(t)
	s.requireStopped(t)
}
