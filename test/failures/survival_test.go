package failures

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// faultDuration exceeds the time that a verdict needs, and that after which an isolated gateway ends itself.
const faultDuration = 6 * time.Second

var threeGateways = []string{"gateway-0", "gateway-1", "gateway-2"}

// exchangeFor keeps the Active sessions busy for duration. The others keep their State.
func exchangeFor(t *testing.T, sessions []*duplex.Session, duration time.Duration) {
	t.Helper()
	active := slices.DeleteFunc(slices.Clone(sessions), func(session *duplex.Session) bool { return session.State != duplex.Active })
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		duplex.RequireExchange(t, active...)
	}
	duplex.RequireOpen(t, sessions...)
}

// migrateWithinStallLimit moves the guest, after which the Active sessions must deliver within stallLimit.
func migrateWithinStallLimit(t *testing.T, fleet *duplex.Fleet, sessions []*duplex.Session) {
	t.Helper()
	sendIfActive(sessions)
	fleet.RunSim("vm", "migrate", "web", "--blackout", "300ms")
	for _, session := range sessions {
		if session.State == duplex.Active {
			if err := session.Exchange(stallLimit); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// requireNoVerdict needs a working control plane.
func requireNoVerdict(t *testing.T, fleet *duplex.Fleet, sessions []*duplex.Session) {
	t.Helper()
	duplex.RequireExchange(t, sessions...)
	for _, session := range sessions {
		if session.State == duplex.Idle {
			fleet.WaitForStates(session.Client.Info().Gateway, "ready")
		}
	}
	for _, lease := range fleet.ListLeases() {
		if lease.ReusableAt != "" {
			t.Errorf("lease %+v is in quarantine, expected no verdict", lease)
		}
	}
	duplex.RequireClose(t, sessions...)
}

func TestShortFreezeKeepsSessions(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t)
	sessions, pid := fleet.OpenEachState(victim), fleet.GetNode(victim).PID
	// The gaps move the freezes across the phases of the heartbeats.
	for _, gap := range []time.Duration{900, 450, 1950, 100} {
		sendSignal(t, pid, syscall.SIGSTOP)
		sendIfActive(sessions)
		time.Sleep(1500 * time.Millisecond)
		sendSignal(t, pid, syscall.SIGCONT)
		exchangeFor(t, sessions, gap*time.Millisecond)
	}
	requireNoVerdict(t, fleet, sessions)
}

// Silence counts only while the observer runs.
func TestFrozenObserversIssueNoVerdict(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--gateways", "2")
	sessions := fleet.OpenEachState("gateway-0", "gateway-1")
	fleet.RunSim("node", "freeze", "controls", "hosts")
	time.Sleep(faultDuration)
	fleet.RunSim("node", "unfreeze", "controls", "hosts")
	exchangeFor(t, sessions, 2*time.Second)
	requireNoVerdict(t, fleet, sessions)
}

func TestGatewayCutOffFromControlPlane(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--gateways", "2")
	sessions := fleet.OpenEachState(victim)
	fleet.RunSim("fault", "partition", victim, "controls")
	migrateWithinStallLimit(t, fleet, sessions)
	exchangeFor(t, sessions, faultDuration)
	migrateWithinStallLimit(t, fleet, sessions)
	duplex.RequireOtherGateway(t, fleet.Guest, fleet.Dialer, victim)
	fleet.RunSim("fault", "heal")
	requireNoVerdict(t, fleet, sessions)
	duplex.RequireClose(t, fleet.Guest.OpenThrough(fleet.Dialer, victim))
}

func TestControlPlaneDown(t *testing.T) {
	t.Parallel()
	for name, commands := range map[string][2][]string{
		"killed":      {{"node", "kill", "controls"}, {"node", "start", "controls"}},
		"frozen":      {{"node", "freeze", "controls"}, {"node", "unfreeze", "controls"}},
		"partitioned": {{"fault", "partition", "controls", "gateways,hosts,clients"}, {"fault", "heal"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := duplex.StartFleet(t, "--gateways", "2")
			sessions := fleet.OpenEachState("gateway-0", "gateway-1")
			fleet.RunSim(commands[0]...)
			migrateWithinStallLimit(t, fleet, sessions)
			exchangeFor(t, sessions, faultDuration)
			migrateWithinStallLimit(t, fleet, sessions)
			_, err := harness.Run(fleet.NewOvgateCommand("connect", "--connect-timeout", "1s", "web", strconv.Itoa(duplex.Port)))
			if !strings.Contains(fmt.Sprint(err), "ingress_unavailable") {
				t.Errorf("connect returned %v, expected ingress_unavailable", err)
			}
			fleet.RunSim(commands[1]...)
			requireNoVerdict(t, fleet, sessions)
			duplex.RequireClose(t, fleet.Guest.Open(fleet.Dialer))
		})
	}
}

func TestPartitionsCauseNoVerdict(t *testing.T) {
	t.Parallel()
	amongGateways := []string{"gateway-0 gateways", "gateway-1 gateway-2"}
	for name, partitions := range map[string][]string{
		"gateways_from_each_other":              amongGateways,
		"gateways_from_each_other_and_controls": append([]string{"gateways controls"}, amongGateways...),
		"gateways_to_controls_one_way":          {"gateways controls --one-way"},
		"controls_from_hosts":                   {"controls hosts"},
		"controls_from_each_other":              {"control-0 controls", "control-1 control-2"},
		// In these two, one host confirms the silence to control-0.
		"one_control_and_one_host_from_gateways": {"control-0,host-2 gateways"},
		"one_control_and_one_host_from_all":      {"control-0,host-2 control-1,control-2,host-0,host-1,gateways"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := duplex.StartFleet(t)
			sessions := fleet.OpenEachState(threeGateways...)
			for _, partition := range partitions {
				fleet.RunSim(strings.Fields("fault partition " + partition)...)
			}
			exchangeFor(t, sessions, faultDuration)
			fleet.RunSim("vm", "migrate", "web", "--to", "host-1")
			duplex.RequireExchange(t, sessions...)
			fleet.RunSim("fault", "heal")
			requireNoVerdict(t, fleet, sessions)
		})
	}
}

// With one host, and gateways that hear only that host, a verdict needs the fewest lost heartbeats.
func TestPacketLossCausesNoVerdict(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--hosts", "1")
	sessions := fleet.OpenEachState(threeGateways...)
	fleet.RunSim("fault", "network", "--loss", "0.05")
	exchangeFor(t, sessions, faultDuration)
	fleet.RunSim("fault", "partition", victim, "controls,gateways")
	exchangeFor(t, sessions, 2*faultDuration)
	fleet.RunSim("fault", "heal")
	fleet.RunSim("fault", "network")
	requireNoVerdict(t, fleet, sessions)
}

// It is not parallel, because it slows whatever else runs on its two cores.
func TestCPUSaturationCausesNoVerdict(t *testing.T) {
	const busyProcessCount = 16
	taskset, setsid := testenv.RequireProgram(t, "taskset"), testenv.RequireProgram(t, "setsid")
	fleet := duplex.StartFleet(t)
	sessions, cores := fleet.OpenEachState(threeGateways...), selectTwoCores(t)
	var bulk []*duplex.Session
	for _, gateway := range threeGateways {
		bulk = append(bulk, fleet.Guest.OpenThrough(fleet.Dialer, gateway))
	}
	for _, node := range fleet.ListNodes() {
		if _, err := harness.Run(fleet.NewCommand(taskset, "--all-tasks", "--cpu-list", "--pid", cores, strconv.Itoa(node.PID))); err != nil {
			t.Fatal(err)
		}
	}
	t.Run("saturated", func(t *testing.T) {
		for range busyProcessCount {
			// Each has its own session, because the scheduler may share a core equally among sessions.
			harness.StartProcess(t, exec.CommandContext(t.Context(), taskset, "--cpu-list", cores, setsid, "sh", "-c", "echo started; while :; do :; done"))
		}
		end, results := time.Now().Add(2*faultDuration), make(chan error, len(bulk))
		for _, session := range bulk {
			go func() {
				var err error
				for err == nil && time.Now().Before(end) {
					err = errors.Join(session.Upload(64<<10, duplex.Timeout), session.Download(64<<10, duplex.Timeout))
				}
				results <- err
			}()
		}
		exchangeFor(t, sessions, time.Until(end))
		for range bulk {
			if err := <-results; err != nil {
				t.Error(err)
			}
		}
	})
	requireNoVerdict(t, fleet, sessions)
}

// selectTwoCores returns a list for taskset.
func selectTwoCores(t *testing.T) string {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	var cores []string
	for core := 0; len(cores) < min(2, allowed.Count()); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return strings.Join(cores, ",")
}
