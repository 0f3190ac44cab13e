// Package failures checks each row of the outcome table in docs/guarantees.md, at the client and at the guest.
package failures

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

const (
	// resetLimit is the limit of P3, and stallLimit that of P1.
	resetLimit = 5 * time.Second
	stallLimit = 2 * time.Second
	// victim is the gateway that fails.
	victim = "gateway-0"
)

// gatewayFaults maps each way to lose a gateway to its ovgate-sim command.
var gatewayFaults = map[string][]string{
	"killed":       {"node", "kill", victim},
	"frozen":       {"node", "freeze", victim},
	"machine_lost": {"fault", "machine-loss", victim},
}

func runForEachFault(t *testing.T, test func(t *testing.T, fault []string)) {
	t.Parallel()
	for name, fault := range gatewayFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, fault)
		})
	}
}

func sendIfActive(sessions []*duplex.Session) {
	for _, session := range sessions {
		session.SendIfActive()
	}
}

// injectFault returns the time before the command, so that measured delays include the command's own.
func injectFault(fleet *duplex.Fleet, sessions []*duplex.Session, command ...string) time.Time {
	start := time.Now()
	fleet.RunSim(command...)
	sendIfActive(sessions)
	return start
}

func requireGatewayLoss(t *testing.T, sessions []*duplex.Session, start time.Time) {
	t.Helper()
	duplex.RequireClientResets(t, sessions, client.CodeGatewayLost, start, resetLimit)
	duplex.RequireGuestResets(t, sessions, start, resetLimit)
}

func TestGatewayLossResetsBothEnds(t *testing.T) {
	t.Parallel()
	for _, gatewayCount := range []int{1, 2, 3, 16} {
		t.Run(fmt.Sprintf("%d_gateways", gatewayCount), func(t *testing.T) {
			runForEachFault(t, func(t *testing.T, fault []string) {
				fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", strconv.Itoa(gatewayCount))
				var survivors []*duplex.Session
				if gatewayCount > 1 {
					survivors = fleet.OpenEachState("gateway-1")
				}
				sessions := fleet.OpenEachState(victim)
				requireGatewayLoss(t, sessions, injectFault(fleet, sessions, fault...))
				if gatewayCount == 1 {
					duplex.RequireRefusal(t, fleet.Dialer, fleet.Guest.Target())
					return
				}
				duplex.RequireExchange(t, survivors...)
				duplex.RequireOtherGateway(t, fleet.Guest, fleet.Dialer, victim)
			})
		})
	}
}

func TestGatewayLossWithControlPlaneDown(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, gatewayCount string
		outage             []string
	}{
		{"2_gateways_controls_killed", "2", []string{"node", "kill", "controls"}},
		{"16_gateways_controls_partitioned", "16", []string{"fault", "partition", "controls", "gateways,hosts,clients"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			runForEachFault(t, func(t *testing.T, fault []string) {
				fleet := duplex.StartFleet(t, "--gateways", test.gatewayCount)
				survivors, sessions := fleet.OpenEachState("gateway-1"), fleet.OpenEachState(victim)
				fleet.RunSim(test.outage...)
				requireGatewayLoss(t, sessions, injectFault(fleet, sessions, fault...))
				duplex.RequireExchange(t, survivors...)
			})
		})
	}
}

func TestGatewayLossDuringMigration(t *testing.T) {
	runForEachFault(t, func(t *testing.T, fault []string) {
		fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2")
		// One VM resumes before the verdict and one after it. The third returns to its source.
		migrations := map[*duplex.Guest][]string{
			fleet.Guest: {"--blackout", "2s"},
			duplex.CreateGuest(t, fleet.Cluster, "late", "host-0"):    {"--blackout", "7s"},
			duplex.CreateGuest(t, fleet.Cluster, "aborted", "host-0"): {"--blackout", "7s", "--abort"},
		}
		sessions, survivors := map[*duplex.Guest][]*duplex.Session{}, []*duplex.Session{}
		for guest := range migrations {
			sessions[guest] = guest.OpenEachState(fleet.Dialer, victim)
			survivors = append(survivors, guest.OpenThrough(fleet.Dialer, "gateway-1"))
		}
		type resume struct {
			guest *duplex.Guest
			time  time.Time
			err   error
		}
		resumes := make(chan resume, len(migrations))
		for guest, flags := range migrations {
			command := fleet.NewSimCommand(append([]string{"vm", "migrate", guest.Name, "--to", "host-1"}, flags...)...)
			go func() {
				_, err := harness.Run(command)
				resumes <- resume{guest, time.Now(), err}
			}()
		}
		waitForPausedSessions(t, fleet, len(survivors)*5)
		all := slices.Concat(slices.Collect(maps.Values(sessions))...)
		start := injectFault(fleet, all, fault...)
		duplex.RequireClientResets(t, all, client.CodeGatewayLost, start, resetLimit)
		for range migrations {
			resumed := <-resumes
			if resumed.err != nil {
				t.Fatal(resumed.err)
			}
			// A paused guest can learn nothing, so its limit counts from the resume if that is later.
			duplex.RequireGuestResets(t, sessions[resumed.guest], start, max(resetLimit, resumed.time.Sub(start)+time.Second))
		}
		duplex.RequireExchange(t, survivors...)
	})
}

func waitForPausedSessions(t *testing.T, fleet *duplex.Fleet, expectedCount int) {
	t.Helper()
	harness.WaitUntil(t, duplex.Timeout, func() error {
		if count := strings.Count(fleet.RunOvgate("session", "list", "--output", "json"), "vm_paused"); count != expectedCount {
			return fmt.Errorf("%d sessions have a paused VM, expected %d", count, expectedCount)
		}
		return nil
	})
}

func TestGatewayLossWithPacketLoss(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2")
	sessions := fleet.OpenEachState(victim, victim)
	fleet.RunSim("fault", "network", "--loss", "0.05")
	requireGatewayLoss(t, sessions, injectFault(fleet, sessions, gatewayFaults["machine_lost"]...))
}

func TestGatewayLossWithOneHostDown(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2")
	sessions := fleet.OpenEachState(victim)
	fleet.RunSim("node", "kill", "host-2")
	requireGatewayLoss(t, sessions, injectFault(fleet, sessions, gatewayFaults["frozen"]...))
}

func TestRestartedGatewayResetsItsPredecessor(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1")
	sessions := fleet.OpenEachState(victim)
	start := injectFault(fleet, sessions, gatewayFaults["machine_lost"]...)
	fleet.RunSim("node", "start", victim)
	successors := fleet.OpenEachState(victim)
	requireGatewayLoss(t, sessions, start)
	duplex.RequireExchange(t, successors...)
}

// The only witness is another process of the same node.
func TestFrozenProcessOfOnlyGatewayNode(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1")
	sessions := fleet.OpenEachState(victim)
	pid := fleet.GetNode(victim).PID
	fleet.RunSim("node", "start", victim, "--process", "1")
	fleet.WaitForStates(victim, "ready", "ready")
	time.Sleep(3 * time.Second) // Clients get a new list of witnesses with a heartbeat.
	fleet.RunSim("node", "kill", "controls")
	start := time.Now()
	sendSignal(t, pid, syscall.SIGSTOP)
	requireGatewayLoss(t, sessions, start)
}

func sendSignal(t *testing.T, pid int, signal syscall.Signal) {
	t.Helper()
	if pid <= 0 {
		t.Fatalf("PID is %d, expected a running process", pid)
	}
	if err := syscall.Kill(pid, signal); err != nil {
		t.Fatal(err)
	}
}

func TestIsolatedGatewayResetsItsSessions(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t)
	survivors, sessions := fleet.OpenEachState("gateway-1"), fleet.OpenEachState(victim)
	requireGatewayLoss(t, sessions, injectFault(fleet, sessions, "fault", "partition", victim, "controls,gateways,hosts"))
	duplex.RequireExchange(t, survivors...)
	fleet.RunSim("fault", "heal")
	fleet.WaitForStates(victim, "ready")
	duplex.RequireClose(t, fleet.Guest.OpenThrough(fleet.Dialer, victim))
}

func TestDeadIncarnationWakesUp(t *testing.T) {
	t.Parallel()
	// After the short freeze only the verdict fences the incarnation. After the long one, its own clock does too.
	for name, freezeDuration := range map[string]time.Duration{"right_after_the_verdict": 0, "after_5s": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2")
			sessions := fleet.OpenEachState(victim)
			idle, old := sessions[0], sessions[0].Client.Info()
			pid, start := fleet.GetNode(victim).PID, time.Now()
			sendSignal(t, pid, syscall.SIGSTOP)
			time.Sleep(time.Second)
			// These bytes wait in the frozen process's socket. They are not part of the verified stream,
			// so the guest's check fails if they arrive.
			if _, err := idle.Client.Write([]byte("late")); err != nil {
				t.Fatal(err)
			}
			duplex.RequireGuestResets(t, sessions[1:], start, resetLimit)
			time.Sleep(time.Until(start.Add(freezeDuration)))
			sendSignal(t, pid, syscall.SIGCONT)
			duplex.RequireClientResets(t, sessions, client.CodeGatewayLost, start, resetLimit)

			fleet.WaitForStates(victim, "ready")
			rejoined := fleet.Guest.OpenThrough(fleet.Dialer, victim).Client.Info()
			oldAddress, _, _ := strings.Cut(old.IngressEndpoint, ":")
			if rejoined.Incarnation == old.Incarnation || strings.HasPrefix(rejoined.IngressEndpoint, oldAddress+":") {
				t.Errorf("the gateway rejoined as %+v, expected another incarnation and address than %+v", rejoined, old)
			}
			duplex.RequireGuestResets(t, sessions[:1], start, resetLimit)
		})
	}
}

func TestRemovedVMResetsItsSessions(t *testing.T) {
	t.Parallel()
	for name, remove := range map[string]func(*duplex.Fleet){
		"deleted": func(fleet *duplex.Fleet) { fleet.RunSim("vm", "delete", "web") },
		"reported_lost": func(fleet *duplex.Fleet) {
			fleet.RunSim("node", "kill", "host-0")
			vms := fleet.ListVMs()
			fleet.RunOvgate("vm", "report-lost", vms[slices.IndexFunc(vms, func(vm harness.VM) bool { return vm.Name == "web" })].ID)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2")
			survivor := duplex.CreateGuest(t, fleet.Cluster, "other", "host-1").Open(fleet.Dialer)
			sessions := fleet.OpenEachState("gateway-0", "gateway-1")
			start := time.Now()
			remove(fleet)
			duplex.RequireClientResets(t, sessions, client.CodeVMGone, start, resetLimit)
			duplex.RequireExchange(t, survivor)
		})
	}
}
