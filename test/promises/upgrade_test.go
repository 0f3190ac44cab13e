package promises

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

const ruleUpgrade = "Upgrade: a session outlasts the process that was replaced"

// replacement is a process of `ovgated gateway --replace`. The simulator does not manage it, so it takes no injected faults.
type replacement struct {
	process *os.Process
	exited  chan struct{}
}

// newUpgradeScenario replaces gateway processes, and kills or freezes their successors. No upgrade excuses a reset, a refusal or a stall.
func newUpgradeScenario(name string) scenario {
	s := newScenario(name)
	s.duration = max(s.duration, 45*time.Second)
	s.gatewayCount, s.hasTransfers = 3, true
	s.upFlags = []string{"--ingress-range", "198.19.241.0/24"}
	s.schedules = []faultSchedule{
		newSchedule(2*time.Second, gatewayUpgrade, gatewayUpgrade, gatewayUpgrade, gatewayUpgrade),
		newSchedule(8*time.Second, controlKill, hostFreeze),
	}
	s.schedules[0].faults = append(s.schedules[0].faults,
		addUpgrade(gatewayKill, syscall.SIGKILL), addUpgrade(gatewayRestart, syscall.SIGKILL), addUpgrade(gatewayFreeze, syscall.SIGSTOP))
	return s
}

func TestUpgradesKeepPromises(t *testing.T) {
	if requireExtendedRun(t); !runInOwnProcess(t) {
		return
	}
	s := newUpgradeScenario("upgrades")
	s.schedules = append(s.schedules, newSchedule(6*time.Second, networkClientReset, networkClientAddress))
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleEOF, ruleUpload, ruleSurvival, ruleStall, ruleUpgrade, ruleClientReset, ruleGuestReset)
}

func TestPublishedUpgradesKeepPromises(t *testing.T) {
	if requireExtendedRun(t); !runInOwnProcess(t) {
		return
	}
	s := newUpgradeScenario("published-upgrades")
	s.publishesServices, s.upFlags = true, append(s.upFlags, "--publish", "--control-flag=--tenant-public-ports=10000")
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleEOF, rulePublicSurvival, ruleStall, ruleUpgrade, rulePublicReset, ruleGuestReset)
}

// addUpgrade returns a loss of kind, which sends signal to a process that has just replaced another.
func addUpgrade(kind string, signal syscall.Signal) fault {
	loss := getFault(kind)
	loss.prepare = func(r *run, random *rand.Rand, record *faultRecord) {
		upgrade := getFault(gatewayUpgrade)
		upgrade.prepare = func(_ *run, _ *rand.Rand, nested *faultRecord) { nested.Node = record.Node }
		r.runFault(random, upgrade)
		// The transfers of the upgrade would make the sessions' holder uncertain.
		time.Sleep(transferUncertainty)
	}
	loss.inject = func(r *run, _ *rand.Rand, record *faultRecord) func() {
		current := r.replacements[record.Node]
		r.reportError(current.process.Signal(signal))
		return func() {
			if signal == syscall.SIGSTOP {
				r.reportError(current.process.Signal(syscall.SIGCONT))
				return
			}
			<-current.exited
			r.startNodes(record.Node)
		}
	}
	return loss
}

// upgradeGateway starts a replacement, and returns when the previous process has exited.
func upgradeGateway(r *run, _ *rand.Rand, record *faultRecord) func() {
	processes := r.listProcesses()
	node := processes[slices.IndexFunc(processes, func(process harness.Node) bool { return process.Name == record.Node })]
	previous := r.replacements[node.Name]
	next, err := r.startReplacement(node)
	if r.reportError(err); err != nil {
		return func() {}
	}
	r.replacements[node.Name] = next
	r.retryUntilSuccess(func() error {
		if next.hasExited() {
			r.t.Errorf("the replacement of %s has exited", node.Name)
			return nil
		}
		isManaged := slices.ContainsFunc(r.listProcesses(), func(process harness.Node) bool { return process.Name == node.Name && process.PID != 0 })
		if isManaged || (previous != nil && !previous.hasExited()) {
			return fmt.Errorf("the previous process of %s still runs", node.Name)
		}
		return nil
	})
	return func() {}
}

// startReplacement appends the new process's output to the log of node, from which recordTransfers reads.
func (r *run) startReplacement(node harness.Node) (*replacement, error) {
	log, err := os.OpenFile(node.LogFile, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	flags := strings.Split(strings.TrimSpace(r.requireSim("node", "flags", node.Name)), "\n")
	command := r.cluster.NewCommand(harness.GetBinary(r.t, "ovgated"), slices.Concat([]string{"gateway", "--replace"}, flags)...)
	command.Env = append(command.Env, "GOMAXPROCS=2")
	command.Stderr, command.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started, exited := make(chan error), make(chan struct{})
	go runOnLockedThread(command, started, exited)
	r.t.Cleanup(func() { <-exited })
	err = <-started
	return &replacement{command.Process, exited}, err
}

// runOnLockedThread keeps the thread to which the parent-death signal of command is tied.
func runOnLockedThread(command *exec.Cmd, started chan<- error, exited chan<- struct{}) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer close(exited)
	started <- command.Start()
	_ = command.Wait() // A fault or the test's end kills it.
}

func (current *replacement) hasExited() bool {
	select {
	case <-current.exited:
		return true
	default:
		return false
	}
}

// checkUpgrades counts the sessions that were open through an upgrade of their gateway. isExplained refers to the end of s.
func (c *checker) checkUpgrades(s sessionRecord, isExplained bool) {
	for _, upgrade := range c.findFaults("", span{s.Dial.End, s.EndTime}, gatewayUpgrade) {
		if slices.Contains(c.listHolders(s, upgrade.Outer), upgrade.Node) {
			c.expect(ruleUpgrade, isExplained, "%s; %s", s, upgrade)
		}
	}
}
