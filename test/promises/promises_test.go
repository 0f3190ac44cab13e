// Package promises checks ovgate's promises from the outside: see README.md.
package promises

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"
)

var (
	seed            = flag.Uint64("seed", 1, "seed of the faults, migrations and sessions")
	duration        = flag.Duration("duration", 0, "minimum length of a run, which otherwise injects each fault once")
	vmCount         = flag.Int("vms", 6, "number of VMs")
	clientCount     = flag.Int("clients", 32, "number of concurrent sessions")
	outputDirectory = flag.String("output", "", "existing `directory` for the recorded histories")
)

// fleetRules are the rules of which every fleet scenario has cases.
var fleetRules = []string{
	ruleBytes, ruleEOF, ruleSurvival, ruleStall, rulePackets, ruleVM, ruleTenant, ruleClientReset, ruleGuestReset,
	ruleGuestEnd, ruleCoverage, ruleQuorum, ruleRefusal, ruleDrain, ruleAddress, ruleAPI,
}

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == guestCommand {
		fmt.Fprintln(os.Stderr, runGuest(os.Args[2]))
		os.Exit(1)
	}
	os.Exit(m.Run())
}

// allowParallelRun runs the four clusters at once only if each gets two CPUs, which the time limits assume.
func allowParallelRun(t *testing.T) {
	if runtime.GOMAXPROCS(0) >= 8 {
		t.Parallel()
	}
}

func newScenario(name string) scenario {
	s := scenario{seed: *seed, duration: *duration, vmCount: *vmCount, clientCount: *clientCount}
	if *outputDirectory != "" {
		s.historyFile = filepath.Join(*outputDirectory, fmt.Sprintf("%s-%d.json", name, *seed))
	}
	return s
}

// newFleetScenario has every fault but an agent's restart. Throughout the run, directory records
// are late, reordered and repeated.
func newFleetScenario(name string) scenario {
	s := newScenario(name)
	s.setupCommand = strings.Fields("fault location-updates --delay 100ms --jitter 700ms --duplicate 0.5 --duplicate-delay 3s")
	s.networkFaults = []string{networkReplay, networkLoss}
	s.dataFaults = []string{
		gatewayKill, gatewayRestart, gatewayFreeze, gatewayMachineLoss, gatewayIsolation, gatewayShortFreeze, gatewayControlCut,
		gatewayPeerCut, gatewayDrain, gatewayProbedDrain, hostKill, hostFreeze, hostCut,
	}
	s.controlFaults = []string{controlKill, controlFreeze, controlCut, controlStaleStart, controlOutage}
	return s
}

func TestFleetKeepsPromises(t *testing.T) {
	allowParallelRun(t)
	checkHistory(recordHistory(t, newFleetScenario("fleet"))).report(t, append(fleetRules, ruleEpoch)...)
}

// TestPublishedServicesKeepPromises has the fleet's faults, and clients without the client library.
func TestPublishedServicesKeepPromises(t *testing.T) {
	allowParallelRun(t)
	s := newFleetScenario("published")
	// The port of each removed VM stays in quarantine.
	s.publishesServices, s.upFlags = true, []string{"--publish", "--control-flag=--tenant-public-ports=10000"}
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleEOF, ruleStall, rulePackets, ruleVM, ruleGuestReset, ruleCoverage,
		rulePublicSurvival, rulePublicReset, rulePublicRefusal, rulePublicDrain)
}

// TestLossyTunnelsKeepPromises loses and reorders datagrams throughout. That is no recorded fault, so it excuses no stall.
func TestLossyTunnelsKeepPromises(t *testing.T) {
	allowParallelRun(t)
	s := newScenario("lossy")
	s.duration = max(s.duration, 25*time.Second)
	s.setupCommand = strings.Fields("fault network --loss 0.01 --reorder 0.05 --duplicate 0.01")
	s.dataFaults = []string{gatewayFreeze, gatewayDrain}
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleEOF, ruleSurvival, ruleStall, ruleClientReset, ruleGuestReset)
}

// TestRestartedAgentsKeepPromises runs each agent as `ovgated host`, which takes no injected faults.
func TestRestartedAgentsKeepPromises(t *testing.T) {
	allowParallelRun(t)
	s := newScenario("agents")
	// Each outage restarts the quarantines, so a long run needs a second ingress range.
	s.upFlags = []string{"--standalone-agents", "--ingress-range", "198.19.244.0/22"}
	// Three restarts cover an old, an empty and a current disk.
	s.dataFaults = []string{hostAgentRestart, hostAgentRestart, hostAgentRestart, gatewayKill}
	s.controlFaults = []string{controlOutage}
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleSurvival, ruleStall, ruleClientReset, ruleAPI)
}
