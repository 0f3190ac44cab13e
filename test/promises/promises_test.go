// Package promises checks ovgate's promises from the outside: see README.md.
package promises

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	seed            = flag.Uint64("seed", 1, "seed of the faults, migrations and sessions")
	duration        = flag.Duration("duration", 0, "minimum length of a run, which otherwise injects each fault once")
	vmCount         = flag.Int("vms", 6, "number of VMs")
	clientCount     = flag.Int("clients", 32, "number of concurrent sessions")
	isExtended      = flag.Bool("extended", false, "add separate users to every cluster, changes of the network's MTU and delay, and further clusters")
	outputDirectory = flag.String("output", "", "existing `directory` for the recorded histories and the nodes' logs")
	historyPath     = flag.String("history", "", "recorded history `file` that TestSavedHistory checks")
)

// fleetRules are the rules of which every fleet scenario has cases.
var fleetRules = []string{
	ruleBytes, ruleEOF, ruleSurvival, ruleStall, rulePackets, ruleVM, ruleTenant, ruleClientReset, ruleGuestReset,
	ruleGuestEnd, ruleCoverage, ruleQuorum, ruleRefusal, ruleDrain, ruleAddress, ruleAPI, ruleUpload, ruleGuestSurvival,
	ruleClientEnd, ruleUndrain,
}

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == guestCommand {
		fmt.Fprintln(os.Stderr, runGuest(os.Args[2]))
		os.Exit(1)
	}
	os.Exit(m.Run())
}

// clusterSemaphore limits the concurrent clusters so that each gets two CPUs, which the time limits assume.
var clusterSemaphore = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

func allowParallelRun(t *testing.T) {
	t.Parallel()
	clusterSemaphore <- struct{}{}
	t.Cleanup(func() { <-clusterSemaphore })
}

func newScenario(name string) scenario {
	s := scenario{seed: *seed, duration: *duration, gatewayCount: defaultGatewayCount, vmCount: *vmCount, clientCount: *clientCount, hasUsers: *isExtended}
	s.behaviors = []behavior{
		behaviorStream, behaviorStream, behaviorStream, behaviorStream, behaviorDownload, behaviorDownload, behaviorListen, behaviorListen,
		behaviorListen, behaviorSlowRead, behaviorSlowRead, behaviorAbort, behaviorBlockedAbort,
	}
	if *outputDirectory != "" {
		s.historyFile = filepath.Join(*outputDirectory, fmt.Sprintf("%s-%d.json", name, *seed))
	}
	return s
}

// newFleetScenario has the faults of single nodes. Throughout the run, directory records
// are late, reordered and repeated.
func newFleetScenario(name string) scenario {
	s := newScenario(name)
	s.setupCommand = strings.Fields("fault location-updates --delay 100ms --jitter 700ms --duplicate 0.5 --duplicate-delay 3s")
	s.schedules = []faultSchedule{
		newSchedule(time.Second, gatewayKill, gatewayRestart, gatewayFreeze, gatewayMachineLoss, gatewayIsolation, gatewayShortFreeze,
			gatewayControlCut, gatewayPeerCut, gatewayDrain, gatewayProbedDrain, hostKill, hostFreeze, hostCut),
		newSchedule(5*time.Second, controlKill, controlFreeze, controlCut, controlStaleStart, controlOutage),
		newSchedule(6*time.Second, networkReplay, networkLoss),
	}
	if *isExtended {
		s.schedules[2].faults = append(s.schedules[2].faults, getFault(networkSmallMTU), getFault(networkDelay))
	}
	return s
}

func TestSavedHistory(t *testing.T) {
	if *historyPath == "" {
		t.Skip("needs -history FILE")
	}
	h, err := loadHistory(*historyPath)
	if err != nil {
		t.Fatal(err)
	}
	checkHistory(h).report(t)
}

func TestFleetKeepsPromises(t *testing.T) {
	if !runInOwnProcess(t) {
		return
	}
	checkHistory(recordHistory(t, newFleetScenario("fleet"))).report(t, append(fleetRules, ruleEpoch)...)
}

// TestPublishedServicesKeepPromises has the fleet's faults, and clients without the client library.
func TestPublishedServicesKeepPromises(t *testing.T) {
	if !runInOwnProcess(t) {
		return
	}
	s := newFleetScenario("published")
	// The port of each removed VM stays in quarantine.
	s.publishesServices, s.upFlags = true, []string{"--publish", "--control-flag=--tenant-public-ports=10000"}
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleEOF, ruleStall, rulePackets, ruleVM, ruleGuestReset, ruleCoverage,
		rulePublicSurvival, rulePublicReset, rulePublicRefusal, rulePublicDrain, ruleOutage)
}

// TestLossyTunnelsKeepPromises loses and reorders datagrams throughout. That is no recorded fault, so it excuses no stall.
func TestLossyTunnelsKeepPromises(t *testing.T) {
	if !runInOwnProcess(t) {
		return
	}
	s := newScenario("lossy")
	s.duration = max(s.duration, 25*time.Second)
	s.setupCommand = strings.Fields("fault network --loss 0.01 --reorder 0.05 --duplicate 0.01")
	s.schedules = []faultSchedule{newSchedule(time.Second, gatewayFreeze, gatewayDrain)}
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleEOF, ruleSurvival, ruleStall, ruleClientReset, ruleGuestReset)
}

// newAgentScenario has standalone agents, and gateways that reuse an ingress address as soon as possible.
func newAgentScenario(name string) scenario {
	s := newScenario(name)
	s.hasStandaloneAgents = true
	s.upFlags = []string{"--control-flag=--ingress-quarantine=1s"}
	return s
}

// TestRestartedAgentsKeepPromises is a patch wave: the agents' disks hold the connections and
// verdicts of incarnations whose addresses and ports are in use again.
func TestRestartedAgentsKeepPromises(t *testing.T) {
	// With the race detector, 1,000 clients on busy CPUs wait for seconds in the recorder's run queue, which counts as stalls.
	if !runInProgram(t, getGuestProgram) {
		return
	}
	s := newAgentScenario("agents")
	s.duration = max(s.duration, 75*time.Second)
	s.gatewayCount, s.idleClientCount = 2, 1000
	s.streamClientCount, s.keepsVMs = 24, true
	s.schedules = []faultSchedule{
		// Three restarts cover an old, an empty and a current disk.
		newSchedule(time.Second, hostAgentRestart, hostAgentRestart, hostAgentRestart, hostAgentStop),
		{[]fault{newRecordedKill(), getFault(gatewayRestart)}, 5 * time.Second},
		{[]fault{
			getFault(controlOutage), newSlotRestart(diskOld, (*run).getBusiestSlot),
			newUnaidedRestart(diskDowntime), newUnaidedRestart(diskDowntime), newUnaidedRestart(diskEmpty),
		}, 3 * time.Second},
	}
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleSurvival, ruleGuestSurvival, ruleStall, ruleClientReset, ruleAddress, ruleAPI)
}

// TestInterruptedMigrationsKeepPromises freezes or restarts an agent at each call of a migration.
func TestInterruptedMigrationsKeepPromises(t *testing.T) {
	if !runInOwnProcess(t) {
		return
	}
	s := newAgentScenario("migrations")
	s.schedules = []faultSchedule{
		{listMigrationFaults(), 600 * time.Millisecond},
		newSchedule(10*time.Second, gatewayKill, gatewayRestart),
		newSchedule(10*time.Second, controlOutage),
	}
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleSurvival, ruleGuestSurvival, ruleStall, ruleEpoch, ruleGuestEnd)
}

// TestPartitionsKeepPromises has even numbers of gateways and hosts, so that a side can have exactly half of them.
func TestPartitionsKeepPromises(t *testing.T) {
	if !runInOwnProcess(t) {
		return
	}
	s := newScenario("partitions")
	s.gatewayCount, s.hasUsers = 4, true
	s.schedules = []faultSchedule{{append(listPartitionFaults(), addGatewayLoss(gatewayDrain), addGatewayLoss(controlOutage)), 3 * time.Second}}
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleSurvival, ruleStall, ruleClientReset, ruleGuestReset, ruleCoverage, ruleQuorum,
		ruleOutage, ruleDrain, ruleAPI)
}

// TestRestoredStoresKeepPromises returns the store to earlier states, while an operator drains and restarts gateways.
func TestRestoredStoresKeepPromises(t *testing.T) {
	if !runInOwnProcess(t) {
		return
	}
	s := newScenario("restores")
	// A restore would undo the registration of a new VM.
	s.keepsVMs = true
	s.schedules = []faultSchedule{
		newSchedule(time.Second, controlRollback, controlRollback, controlRollback, controlDataLoss),
		newSchedule(400*time.Millisecond, gatewayDeadlineDrain, gatewayDeadlineDrain, gatewayDeadlineDrain, gatewayDrain, gatewayProbedDrain, gatewayRestart),
	}
	s.schedules[0].faults = append(s.schedules[0].faults, newMaintenanceRestore(), newMaintenanceRestore(), newUnknownGatewayFault())
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleSurvival, ruleStall, ruleDrain, ruleDrainWait, ruleUndrain, ruleEmptyStore, ruleAPI)
}

// TestLatePausesKeepPromises repeats one fault, because the VM's next migration or its removal can hide the effect.
func TestLatePausesKeepPromises(t *testing.T) {
	if !runInOwnProcess(t) {
		return
	}
	s := newAgentScenario("pauses")
	s.hasUsers = true
	latePause := addBreakpoint(getFault(hostAgentFreeze), "Pause", phaseLateRequest)
	s.schedules = []faultSchedule{{slices.Repeat([]fault{latePause}, 5), 3 * time.Second}}
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleSurvival, ruleStall, ruleMigration)
}

// TestRolledBackDeadlinesKeepPromises has no concurrent drain, which would excuse or prevent the resets.
func TestRolledBackDeadlinesKeepPromises(t *testing.T) {
	if !runInOwnProcess(t) {
		return
	}
	s := newScenario("deadlines")
	s.keepsVMs, s.hasUsers = true, true
	s.schedules = []faultSchedule{{[]fault{newDeadlineRollback()}, time.Second}}
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleSurvival, ruleStall)
}

// TestLongRoutesKeepPromises pauses bulk sessions again while the repair of the last pause is under way.
func TestLongRoutesKeepPromises(t *testing.T) {
	if requireExtendedRun(t); !runInOwnProcess(t) {
		return
	}
	s := newScenario("long-routes")
	s.duration = max(s.duration, 60*time.Second)
	s.clientCount, s.bulkClientCount, s.hasMigrationBursts, s.hasUsers = 0, 32, true, false
	s.setupCommand = strings.Fields("fault network --delay 50ms")
	s.schedules = []faultSchedule{newSchedule(10*time.Second, controlKill)}
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleEOF, ruleSurvival, ruleStall)
}

func requireExtendedRun(t *testing.T) {
	if !*isExtended {
		t.Skip("needs -extended")
	}
}

// TestGuestsKeepPromises has a client timeout below the slow readers' delay, faults inside the guests, and the commands as clients.
func TestGuestsKeepPromises(t *testing.T) {
	if !runInOwnProcess(t) {
		return
	}
	s := newScenario("guests")
	s.duration = max(s.duration, 45*time.Second)
	// A killed `connect` keeps its guest's connection for the reattach timeout, which must be below settleTime.
	s.upFlags = []string{"--client-timeout", "5s", "--gateway-flag=--reattach-timeout=2s"}
	s.hasGuestFaults = true
	s.usesCommands, s.keepsVMs = true, true
	s.schedules = []faultSchedule{newSchedule(5*time.Second, hostFreeze, networkLoss, networkReplay)}
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleEOF, ruleUpload, ruleSurvival, ruleGuestSurvival, ruleStall, ruleClientEnd)
}
