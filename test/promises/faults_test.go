package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/test/harness"
)

const (
	gatewayKill        = "gateway-kill"
	gatewayRestart     = "gateway-restart"
	gatewayFreeze      = "gateway-freeze"
	gatewayMachineLoss = "gateway-machine-loss"
	gatewayIsolation   = "gateway-isolation"
	gatewayShortFreeze = "gateway-short-freeze"
	gatewayControlCut  = "gateway-cut-from-controls"
	gatewayPeerCut     = "gateway-cut-from-gateways"
	gatewayDrain       = "gateway-drain"
	gatewayProbedDrain = "gateway-probed-drain"
	hostKill           = "host-kill"
	hostFreeze         = "host-freeze"
	hostCut            = "host-cut-from-gateways"
	hostAgentRestart   = "host-agent-restart"
	controlKill        = "control-kill"
	controlFreeze      = "control-freeze"
	controlCut         = "control-cut-from-controls"
	controlStaleStart  = "control-stale-start"
	controlOutage      = "control-outage"
	networkReplay      = "network-replay"
	networkLoss        = "network-loss"
)

// fault is a kind of failure. inject applies it to a node, and returns the function that ends it.
type fault struct {
	kind     string
	duration time.Duration
	// endsProcess excludes the nodes that a soak keeps alive.
	endsProcess bool
	inject      func(r *run, random *rand.Rand, node string) (restore func())
}

var faults = []fault{
	{gatewayKill, 4 * time.Second, true, killNode},
	// The successor serves before the verdict on its predecessor.
	{gatewayRestart, 0, true, killNode},
	{gatewayFreeze, 6 * time.Second, true, freezeNode},
	{gatewayMachineLoss, 6 * time.Second, true, func(r *run, _ *rand.Rand, node string) func() {
		r.requireSim("fault", "machine-loss", node)
		return func() { r.startNodes(node) }
	}},
	{gatewayIsolation, 6 * time.Second, true, newPartition("controls,gateways,hosts")},
	{gatewayShortFreeze, 500 * time.Millisecond, false, freezeNode},
	{gatewayControlCut, 5 * time.Second, false, newPartition("controls")},
	{gatewayPeerCut, 4 * time.Second, false, newPartition("gateways")},
	{gatewayDrain, 4 * time.Second, false, drainGateway},
	// This one waits for tickets, so it cannot replace a drain that begins during a control-plane outage.
	{gatewayProbedDrain, 4 * time.Second, false, drainGatewayWithProbes},
	{hostKill, time.Second, true, killHost},
	{hostFreeze, 2 * time.Second, false, freezeNode},
	{hostCut, 4 * time.Second, false, newPartition("gateways")},
	{hostAgentRestart, time.Second, true, killAgent},
	{controlKill, 2 * time.Second, true, killNode},
	{controlFreeze, 4 * time.Second, false, freezeNode},
	{controlCut, 7 * time.Second, false, newPartition("controls")},
	{controlStaleStart, 2 * time.Second, true, startStaleControl},
	{controlOutage, 2 * time.Second, true, killAllControls},
	// A replay also repairs what a pause has lost, so it must not be in effect all the time.
	{networkReplay, 12 * time.Second, false, newNetworkFault("--duplicate", "0.1", "--replay-after", "3s")},
	{networkLoss, 3 * time.Second, false, newNetworkFault("--loss", "0.01", "--reorder", "0.05")},
}

// runFaults injects the listed kinds one at a time, in random order and in rounds. It returns when
// the first round is complete and ctx has ended.
func (r *run) runFaults(ctx context.Context, random *rand.Rand, kinds []string, gap time.Duration) {
	for round := 0; len(kinds) > 0; round++ {
		for _, index := range random.Perm(len(kinds)) {
			time.Sleep(drawDuration(random, gap/2, gap*3/2))
			if round > 0 && ctx.Err() != nil || r.t.Failed() {
				return
			}
			r.runFault(random, faults[slices.IndexFunc(faults, func(f fault) bool { return f.kind == kinds[index] })])
		}
	}
}

func (r *run) runFault(random *rand.Rand, f fault) {
	role, _, _ := strings.Cut(f.kind, "-")
	node := ""
	for role != "network" && (node == "" || f.endsProcess && r.isSpared(node)) {
		node = r.drawNode(random, role)
	}
	if role == "host" {
		r.hostMutex.Lock()
		defer r.hostMutex.Unlock()
	}
	record := faultRecord{Kind: f.kind, Node: node, Outer: span{Start: time.Now()}}
	restore := f.inject(r, random, node)
	record.Inner.Start = time.Now()
	time.Sleep(f.duration)
	record.Inner.End = time.Now()
	restore()
	record.Outer.End = time.Now()
	addRecord(r.history, &r.history.Faults, record)
	if role == "gateway" && f.endsProcess {
		r.retryUntilSuccess(func() error { return r.checkGatewayIsReady(node) })
	}
}

func (r *run) checkGatewayIsReady(name string) error {
	response, err := r.operator.Admin().ListGateways(r.t.Context(), &ovgatev1.ListGatewaysRequest{})
	if !slices.ContainsFunc(response.GetGateways(), func(g *ovgatev1.Gateway) bool { return g.Name == name && g.State == "ready" }) {
		return errors.Join(err, fmt.Errorf("%s is not ready: %v", name, response))
	}
	return nil
}

func (r *run) startNodes(names ...string) {
	r.requireSim(append([]string{"node", "start"}, names...)...)
}

func freezeNode(r *run, _ *rand.Rand, node string) func() {
	r.requireSim("node", "freeze", node)
	return func() { r.requireSim("node", "unfreeze", node) }
}

func newPartition(others string) func(*run, *rand.Rand, string) func() {
	return func(r *run, _ *rand.Rand, node string) func() {
		id := strings.TrimSpace(r.requireSim("fault", "partition", node, others))
		return func() { r.requireSim("fault", "heal", id) }
	}
}

func newNetworkFault(flags ...string) func(*run, *rand.Rand, string) func() {
	return func(r *run, _ *rand.Rand, _ string) func() {
		r.requireSim(append([]string{"fault", "network"}, flags...)...)
		return func() { r.requireSim("fault", "network") }
	}
}

func drainGateway(r *run, _ *rand.Rand, node string) func() {
	runCommand := func(verb string) {
		r.retryUntilSuccess(func() error {
			_, err := harness.Run(r.cluster.NewOvgateCommand("gateway", verb, node))
			return err
		})
	}
	runCommand("drain")
	return func() { runCommand("undrain") }
}

func killNode(r *run, _ *rand.Rand, node string) func() {
	r.requireSim("node", "kill", node)
	r.replaceDisk(node)
	return func() { r.startNodes(node) }
}

func killHost(r *run, random *rand.Rand, node string) func() {
	r.recordDeath(node)
	return killNode(r, random, node)
}

// killAgent kills only the agent's process, under running VMs.
func killAgent(r *run, _ *rand.Rand, node string) func() {
	for _, process := range r.listProcesses() {
		if process.Name == node && process.ProcessIndex == 0 && process.PID != 0 {
			r.reportError(syscall.Kill(process.PID, syscall.SIGKILL))
		}
	}
	return func() {
		r.replaceDisk(node)
		r.startNodes(node)
	}
}

// startStaleControl starts node with an old or empty disk while one of the others is down.
func startStaleControl(r *run, random *rand.Rand, node string) func() {
	other := node
	for other == node || r.isSpared(other) {
		other = r.drawNode(random, "control")
	}
	r.requireSim("node", "kill", node, other)
	r.replaceDisk(node)
	r.requireSim("node", "start", node, "--timeout", "1s")
	return func() { r.startNodes("controls") }
}

func killAllControls(r *run, _ *rand.Rand, node string) func() {
	names := slices.DeleteFunc(slices.Clone(r.nodeNames["control"]), r.isSpared)
	r.requireSim(append([]string{"node", "kill"}, names...)...)
	r.replaceDisk(node)
	return func() { r.startNodes("controls") }
}

// saveDisks copies the data directory of each node, which is frozen meanwhile.
func (r *run) saveDisks() {
	for name, directory := range r.dataDirectories {
		r.reportError(os.MkdirAll(directory, 0o700))
		r.requireSim("node", "freeze", name)
		r.copyDirectory(directory, directory+".old")
		r.requireSim("node", "unfreeze", name)
	}
}

// replaceDisk gives a dead node its disk from the start of the run, an empty one or its current one, in turn for each role.
func (r *run) replaceDisk(node string) {
	role, _, _ := strings.Cut(node, "-")
	directory, turn := r.dataDirectories[node], r.diskTurns[role].Add(1)%3
	if turn != 0 {
		r.reportError(os.RemoveAll(directory))
	}
	if turn == 1 {
		r.copyDirectory(directory+".old", directory)
	}
}

func (r *run) copyDirectory(source, destination string) {
	_, err := harness.Run(exec.Command("cp", "-a", "--sparse=always", source, destination))
	r.reportError(err)
}
