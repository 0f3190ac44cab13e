package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// The name of a fault starts with the role of its node, or with "network".
const (
	gatewayKill          = "gateway-kill"
	gatewayRestart       = "gateway-restart"
	gatewayFreeze        = "gateway-freeze"
	gatewayMachineLoss   = "gateway-machine-loss"
	gatewayIsolation     = "gateway-isolation"
	gatewayShortFreeze   = "gateway-short-freeze"
	gatewayControlCut    = "gateway-cut-from-controls"
	gatewayPeerCut       = "gateway-cut-from-gateways"
	gatewayDrain         = "gateway-drain"
	gatewayProbedDrain   = "gateway-probed-drain"
	gatewayDeadlineDrain = "gateway-deadline-drain"
	gatewayTransferDrain = "gateway-transfer-drain"
	gatewayTermination   = "gateway-termination"
	gatewayUpgrade       = "gateway-upgrade"
	gatewayHostCut       = "gateway-cut-from-hosts"
	hostKill             = "host-kill"
	hostFreeze           = "host-freeze"
	hostCut              = "host-cut-from-gateways"
	hostOneWayCut        = "host-one-way-cut"
	hostAgentRestart     = "host-agent-restart"
	hostAgentStop        = "host-agent-stop"
	hostAgentFreeze      = "host-agent-freeze"
	controlKill          = "control-kill"
	controlFreeze        = "control-freeze"
	controlCut           = "control-cut-from-controls"
	controlStaleStart    = "control-stale-start"
	controlOutage        = "control-outage"
	controlPlaneFreeze   = "control-plane-freeze"
	controlRestore       = "control-restore"
	controlRollback      = "control-rollback"
	controlDataLoss      = "control-data-loss"
	networkReplay        = "network-replay"
	networkLoss          = "network-loss"
	networkSmallMTU      = "network-small-mtu"
	networkDelay         = "network-delay"
	networkPartition     = "network-partition"
	networkRebalancing   = "network-rebalancing"
	networkClientReset   = "network-client-reset"
	networkClientAddress = "network-client-address"
	networkSuspension    = "network-tenant-suspension"
)

// injectFunc applies a fault to the node of record, and returns the function that ends it.
type injectFunc func(r *run, random *rand.Rand, record *faultRecord) (restore func())

// fault is a kind of failure. Only kind and inject are required.
type fault struct {
	kind     string
	duration time.Duration
	// endsProcess excludes the nodes that a soak keeps alive.
	endsProcess bool
	// hasBreakpoint means that the fault needs the proxies of startAgentProxies.
	hasBreakpoint bool
	// disk is the kind of disk with which the node restarts.
	disk string
	// prepare and finish run before and after the recorded interval. extend runs after duration, while the fault is in effect.
	prepare, extend func(r *run, random *rand.Rand, record *faultRecord)
	inject          injectFunc
	finish          func(r *run, record *faultRecord)
}

// faultSchedule is a list of faults of which one is in effect at a time. gap is the mean time between them.
type faultSchedule struct {
	faults []fault
	gap    time.Duration
}

func newSchedule(gap time.Duration, kinds ...string) faultSchedule {
	schedule := faultSchedule{gap: gap}
	for _, kind := range kinds {
		schedule.faults = append(schedule.faults, getFault(kind))
	}
	return schedule
}

func getFault(kind string) fault {
	faults := []fault{
		newGatewayLoss(gatewayKill, 4*time.Second, killNode),
		// The successor serves before the verdict on its predecessor.
		newGatewayLoss(gatewayRestart, 0, killNode),
		newGatewayLoss(gatewayFreeze, 6*time.Second, freezeNode),
		newGatewayLoss(gatewayMachineLoss, 6*time.Second, loseMachine),
		newGatewayLoss(gatewayIsolation, 6*time.Second, newCut("controls,gateways,hosts")),
		{kind: gatewayShortFreeze, duration: 500 * time.Millisecond, inject: freezeNode},
		{kind: gatewayControlCut, duration: 5 * time.Second, inject: cutGatewayFromControls},
		{kind: gatewayPeerCut, duration: 4 * time.Second, inject: newCut("gateways")},
		{kind: gatewayDrain, duration: 4 * time.Second, inject: newDrain(), finish: probeAdmission},
		// This one waits for tickets, so it cannot replace a drain that begins during a control-plane outage.
		{kind: gatewayProbedDrain, duration: 4 * time.Second, inject: drainGatewayWithProbes, finish: probeAdmission},
		{kind: gatewayDeadlineDrain, duration: 2 * time.Second, inject: newDrain("--deadline", "2s", "--transfer=false", "--wait"), finish: probeAdmission},
		{kind: gatewayTransferDrain, duration: time.Second, inject: newDrain("--transfer", "--wait"), finish: probeAdmission},
		{kind: gatewayTermination, endsProcess: true, inject: terminateGateway, finish: waitForGateway},
		{kind: gatewayUpgrade, endsProcess: true, inject: upgradeGateway, finish: waitForGateway},
		// The sessions have usually moved after 10 s.
		{kind: gatewayHostCut, duration: 15 * time.Second, inject: newCut("hosts")},
		{kind: networkSuspension, duration: revocationLimit + time.Second, inject: suspendTenant},
		{kind: networkRebalancing, inject: rebalanceGateways},
		{kind: networkClientReset, duration: time.Second, inject: newClientFault(resetSocket)},
		// A client notices the silence within this duration.
		{kind: networkClientAddress, duration: 3 * time.Second, inject: newClientFault(dropSocketInput)},
		{kind: hostKill, duration: time.Second, endsProcess: true, inject: killHost},
		{kind: hostFreeze, duration: 2 * time.Second, inject: freezeNode},
		{kind: hostCut, duration: 4 * time.Second, inject: newCut("gateways")},
		{kind: hostOneWayCut, duration: 6 * time.Second, inject: cutOneWay},
		{kind: hostAgentRestart, duration: time.Second, endsProcess: true, inject: newAgentRestart(syscall.SIGKILL)},
		{kind: hostAgentStop, duration: time.Second, endsProcess: true, inject: newAgentRestart(syscall.SIGTERM), disk: diskCurrent},
		{kind: hostAgentFreeze, duration: time.Second, inject: freezeAgent},
		{kind: controlKill, duration: 2 * time.Second, endsProcess: true, inject: killNode},
		{kind: controlFreeze, duration: 4 * time.Second, inject: freezeNode},
		{kind: controlCut, duration: 7 * time.Second, inject: newCut("controls")},
		{kind: controlStaleStart, duration: 2 * time.Second, endsProcess: true, inject: startStaleControl},
		{kind: controlOutage, duration: 2 * time.Second, endsProcess: true, inject: killAllControls},
		{kind: controlPlaneFreeze, inject: freezeAllControls},
		{kind: controlRestore, prepare: takeOutdatedBackup, inject: restoreBackup, finish: repeatUndrains},
		{kind: controlRollback, prepare: copyControlDisks, inject: rollBackStore, finish: repeatUndrains},
		{kind: controlDataLoss, duration: 3 * time.Second, prepare: takeOutdatedBackup, inject: startEmptyControls, finish: repeatUndrains},
		// A replay also repairs what a pause has lost, so it must not be in effect all the time.
		{kind: networkReplay, duration: 12 * time.Second, inject: newNetworkFault("--duplicate", "0.1", "--replay-after", "3s")},
		{kind: networkLoss, duration: 3 * time.Second, inject: newNetworkFault("--loss", "0.01", "--reorder", "0.05")},
		// Neither of these two excuses a stall.
		{kind: networkSmallMTU, duration: 6 * time.Second, inject: newNetworkFault("--mtu", "1200")},
		{kind: networkDelay, duration: 8 * time.Second, inject: newNetworkFault("--delay", "50ms")},
	}
	return faults[slices.IndexFunc(faults, func(f fault) bool { return f.kind == kind })]
}

func newGatewayLoss(kind string, duration time.Duration, inject injectFunc) fault {
	return fault{kind: kind, duration: duration, endsProcess: true, inject: inject, finish: waitForGateway}
}

// addGatewayLoss returns a fault of kind during which another gateway is lost, so that its clients
// reconnect with whatever they have kept from before that fault.
func addGatewayLoss(kind string) fault {
	outer := getFault(kind)
	outer.duration = time.Second
	outer.extend = func(r *run, random *rand.Rand, record *faultRecord) {
		loss := getFault(gatewayFreeze)
		loss.finish = nil
		loss.prepare = func(r *run, random *rand.Rand, nested *faultRecord) {
			for nested.Node == record.Node {
				nested.Node = r.drawNode(random, "gateway")
			}
		}
		r.runFault(random, loss)
	}
	outer.finish = waitForAllGateways
	return outer
}

// getRole returns the first word of the name of a node or a fault.
func getRole(name string) string {
	role, _, _ := strings.Cut(name, "-")
	return role
}

// runFaults injects the faults of schedule in random order and in rounds. It returns when the first
// round is complete and ctx has ended.
func (r *run) runFaults(ctx context.Context, random *rand.Rand, schedule faultSchedule) {
	for round := 0; ; round++ {
		for _, index := range random.Perm(len(schedule.faults)) {
			time.Sleep(drawDuration(random, schedule.gap/2, schedule.gap*3/2))
			if (round > 0 && ctx.Err() != nil) || r.t.Failed() {
				return
			}
			r.runFault(random, schedule.faults[index])
		}
	}
}

func (r *run) runFault(random *rand.Rand, f fault) {
	role, record := getRole(f.kind), &faultRecord{Kind: f.kind, Disk: f.disk}
	for role != "network" && (record.Node == "" || (f.endsProcess && r.isSpared(record.Node))) {
		record.Node = r.drawNode(random, role)
	}
	if role == "host" {
		r.hostMutex.Lock()
		defer r.hostMutex.Unlock()
	}
	if f.prepare != nil {
		f.prepare(r, random, record)
	}
	if r.t.Failed() {
		return
	}
	record.Outer.Start = time.Now()
	restore := f.inject(r, random, record)
	record.Inner.Start = time.Now()
	time.Sleep(f.duration)
	if f.extend != nil {
		f.extend(r, random, record)
	}
	record.Inner.End = time.Now()
	restore()
	record.Outer.End = time.Now()
	addRecord(r.history, &r.history.Faults, *record)
	if f.finish != nil {
		f.finish(r, record)
	}
}

func waitForGateway(r *run, record *faultRecord) {
	r.retryUntilSuccess(func() error { return r.checkGatewayIsReady(record.Node) })
}

func waitForAllGateways(r *run, _ *faultRecord) {
	// The verdicts reach the control nodes first.
	time.Sleep(time.Second)
	for _, name := range r.nodeNames["gateway"] {
		waitForGateway(r, &faultRecord{Node: name})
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

func freezeNode(r *run, _ *rand.Rand, record *faultRecord) func() {
	r.requireSim("node", "freeze", record.Node)
	return func() { r.requireSim("node", "unfreeze", record.Node) }
}

func freezeAllControls(r *run, random *rand.Rand, record *faultRecord) func() {
	record.Node = "controls"
	return freezeNode(r, random, record)
}

func loseMachine(r *run, _ *rand.Rand, record *faultRecord) func() {
	r.requireSim("fault", "machine-loss", record.Node)
	return func() { r.startNodes(record.Node) }
}

func newCut(others string) injectFunc {
	return func(r *run, _ *rand.Rand, record *faultRecord) func() {
		id := strings.TrimSpace(r.requireSim("fault", "partition", record.Node, others))
		return func() { r.requireSim("fault", "heal", id) }
	}
}

// cutGatewayFromControls also probes the gateway's public ports once they must be closed. No DNS answer has them by then.
func cutGatewayFromControls(r *run, random *rand.Rand, record *faultRecord) func() {
	heal := newCut("controls")(r, random, record)
	if r.publishesServices {
		hold, release := context.WithCancel(r.t.Context())
		r.startPublicProbes(hold, record.Node)
		time.AfterFunc(reportLimit+deliveryAllowance+probeDelay, release)
	}
	return heal
}

// cutOneWay drops the packets of one direction between a host and one gateway.
func cutOneWay(r *run, random *rand.Rand, record *faultRecord) func() {
	record.Gateway = r.drawNode(random, "gateway")
	sender, receiver := record.Gateway, record.Node
	if random.IntN(2) == 0 {
		sender, receiver = receiver, sender
	}
	record.Detail = fmt.Sprintf("from %s to %s", sender, receiver)
	id := strings.TrimSpace(r.requireSim("fault", "partition", sender, receiver, "--one-way"))
	return func() { r.requireSim("fault", "heal", id) }
}

func newNetworkFault(flags ...string) injectFunc {
	return func(r *run, _ *rand.Rand, _ *faultRecord) func() {
		r.requireSim(append([]string{"fault", "network"}, flags...)...)
		return func() { r.requireSim("fault", "network") }
	}
}

func killNode(r *run, random *rand.Rand, record *faultRecord) func() {
	r.requireSim("node", "kill", record.Node)
	r.replaceDisk(random, record)
	return func() { r.startNodes(record.Node) }
}

func killHost(r *run, random *rand.Rand, record *faultRecord) func() {
	r.recordDeath(record.Node)
	return killNode(r, random, record)
}

// startStaleControl starts a node with an old or empty disk while one of the others is down.
func startStaleControl(r *run, random *rand.Rand, record *faultRecord) func() {
	other := record.Node
	for other == record.Node || r.isSpared(other) {
		other = r.drawNode(random, "control")
	}
	r.requireSim("node", "kill", record.Node, other)
	r.replaceDisk(random, record)
	r.requireSim("node", "start", record.Node, "--timeout", "1s")
	return func() { r.startNodes("controls") }
}

func killAllControls(r *run, random *rand.Rand, record *faultRecord) func() {
	names := slices.DeleteFunc(slices.Clone(r.nodeNames["control"]), r.isSpared)
	r.requireSim(append([]string{"node", "kill"}, names...)...)
	r.replaceDisk(random, record)
	return func() { r.startNodes("controls") }
}
