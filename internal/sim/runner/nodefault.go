package runner

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/traffic"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// singleGatewayFaultTypes need no action on any machine but the gateway's.
var singleGatewayFaultTypes = []workload.FaultType{
	workload.FaultGatewayKill, workload.FaultGatewayMachineLoss, workload.FaultGatewayFreeze, workload.FaultGatewayDrain,
	workload.FaultGatewayTransferDrain, workload.FaultGatewayTerminate,
}

// startNodeFaults starts a task for each fault that needs no decision by the scheduler.
func (r *run) startNodeFaults(ctx context.Context) {
	injectors := map[workload.FaultType]func(context.Context, workload.Fault) error{
		workload.FaultGatewayKill:             r.stopGateway,
		workload.FaultGatewayMachineLoss:      r.stopGateway,
		workload.FaultGatewayFreeze:           r.freezeGateway,
		workload.FaultGatewayDrain:            r.drainGateway,
		workload.FaultGatewayControlPartition: r.partitionGateway,
		workload.FaultControlPlaneOutage:      r.stopControlPlane,
		workload.FaultNetworkChange:           r.changeNetwork,
		workload.FaultConnectionBurst:         r.recordBurst,
		workload.FaultGatewayTransferDrain:    r.evacuateGateway,
		workload.FaultGatewayRebalance:        r.rebalanceGateways,
		workload.FaultGatewayTerminate:        r.terminateGateway,
		workload.FaultGatewayRollingReboot:    r.rebootGateways,
		workload.FaultClientAddressChange:     r.interruptClients,
		workload.FaultClientConnectionReset:   r.interruptClients,
	}
	for index, fault := range r.workload.Faults {
		inject, found := injectors[fault.Type]
		if !found || slices.Contains(singleGatewayFaultTypes, fault.Type) && !r.cluster.IsLocal(cluster.GatewayName(fault.Gateway)) {
			continue
		}
		startTime := r.getInstant(workload.Seconds(fault.AtS))
		if fault.Type == workload.FaultConnectionBurst {
			r.scheduleBurst(fault, startTime)
		}
		description := fmt.Sprintf("faults[%d] (%s)", index, fault.Type)
		r.startTask(ctx, description, func() error {
			if err := sleepUntil(ctx, startTime); err != nil {
				return err
			}
			r.printf("%s begins", description)
			return inject(ctx, fault)
		})
	}
}

// beginFault records that fault starts now, and lasts to the end of the run unless end is called.
// It also returns the time at which the fault's duration_s elapses.
func (r *run) beginFault(fault workload.Fault, gateway string) (deadline int64, end func()) {
	recorded := r.describeFault(fault, gateway)
	setEnd := r.history.addFault(recorded)
	return recorded.Start + int64(workload.Seconds(fault.DurationS)), func() { setEnd(monotime.Now()) }
}

func (r *run) killNodes(names ...string) error {
	r.monitor.sampleNodes(names...)
	return r.cluster.Kill(names...)
}

// isNodeRunning assumes that a node on another machine runs.
func (r *run) isNodeRunning(name string) bool {
	processes, _ := r.cluster.Processes(name)
	return !r.cluster.IsLocal(name) || slices.ContainsFunc(processes, func(process cluster.Process) bool { return process.PID != 0 })
}

func (r *run) stopGateway(ctx context.Context, fault workload.Fault) (err error) {
	name := cluster.GatewayName(fault.Gateway)
	r.monitor.sampleNodes(name)
	stopTime, end := r.beginFault(fault, name)
	if fault.Type == workload.FaultGatewayKill {
		err = r.cluster.Kill(name)
	} else {
		err = r.cluster.LoseMachine(ctx, name)
	}
	if err != nil || fault.RestartAfterS == nil {
		return err
	}
	if err := sleepUntil(ctx, stopTime+int64(workload.Seconds(*fault.RestartAfterS))); err != nil {
		return err
	}
	end()
	return r.cluster.StartNodes(ctx, name)
}

func (r *run) freezeGateway(ctx context.Context, fault workload.Fault) error {
	name := cluster.GatewayName(fault.Gateway)
	deadline, end := r.beginFault(fault, name)
	if err := r.cluster.Signal(syscall.SIGSTOP, name); err != nil {
		return err
	}
	if err := sleepUntil(ctx, deadline); err != nil {
		return err
	}
	defer end()
	return r.cluster.Signal(syscall.SIGCONT, name)
}

func (r *run) drainGateway(ctx context.Context, fault workload.Fault) error {
	name := cluster.GatewayName(fault.Gateway)
	if err := r.requestDrain(ctx, &ovgatev1.DrainGatewayRequest{Name: name}); err != nil {
		return err
	}
	_, end := r.beginFault(fault, name)
	end()
	return nil
}

func (r *run) requestDrain(ctx context.Context, request *ovgatev1.DrainGatewayRequest) error {
	_, err := callAdmin(ctx, drainTimeout, r.cluster.Admin().DrainGateway, request)
	if err != nil && ctx.Err() != nil {
		r.addViolation("goal: the drain of %s was not acknowledged before the end of the run: %v", request.Name, err)
	}
	return err
}

func (r *run) partitionGateway(ctx context.Context, fault workload.Fault) error {
	name := cluster.GatewayName(fault.Gateway)
	deadline, end := r.beginFault(fault, name)
	return r.holdPartition(ctx, []string{name}, deadline, end)
}

// holdPartition separates peers from the control nodes until deadline.
func (r *run) holdPartition(ctx context.Context, peers []string, deadline int64, end func()) error {
	id, err := r.cluster.Partition(ctx, r.cluster.Names(cluster.RoleControl), peers)
	if err != nil {
		return err
	}
	if err := sleepUntil(ctx, deadline); err != nil {
		return err
	}
	// Clients reconnect while the nodes are healed one by one, and that time must count.
	end()
	if err := r.cluster.Heal(ctx, id); err != nil {
		return err
	}
	r.printf("the partition is healed, %.1f s after its end", -monotime.Until(deadline).Seconds())
	return nil
}

func (r *run) stopControlPlane(ctx context.Context, fault workload.Fault) error {
	deadline, end := r.beginFault(fault, "")
	if fault.Mode == workload.OutagePartition {
		return r.holdPartition(ctx, append(r.cluster.Names(cluster.RoleGateway, cluster.RoleHost), cluster.Clients), deadline, end)
	}
	names := r.cluster.LocalNames(cluster.RoleControl)
	if len(names) == 0 {
		end()
		return nil
	}
	if err := r.killNodes(names...); err != nil {
		return err
	}
	if err := sleepUntil(ctx, deadline); err != nil {
		return err
	}
	// The restart is the product's time.
	end()
	if err := r.cluster.StartNodes(ctx, names...); err != nil {
		return err
	}
	r.printf("the control plane serves again, %.1f s after its restart", -monotime.Until(deadline).Seconds())
	return nil
}

func (r *run) changeNetwork(ctx context.Context, fault workload.Fault) error {
	// The update reads the clock under the cluster's lock, so overlapping changes compose in any order.
	applyActiveChanges := func(faults *cluster.Faults) {
		faults.Network = convertNetwork(computeNetwork(r.workload, r.getOffset(monotime.Now())))
	}
	_, end := r.beginFault(fault, "")
	if err := r.cluster.UpdateFaults(ctx, applyActiveChanges); err != nil {
		return err
	}
	if err := sleepUntil(ctx, r.getInstant(workload.Seconds(fault.AtS)+workload.Seconds(fault.DurationS))); err != nil {
		return err
	}
	defer end()
	return r.cluster.UpdateFaults(ctx, applyActiveChanges)
}

// computeNetwork returns the network at offset. Of two active changes of a field, the later start wins.
func computeNetwork(definition *workload.Workload, offset time.Duration) workload.Network {
	network := definition.Network
	for _, fault := range slices.SortedStableFunc(slices.Values(definition.Faults), func(a, b workload.Fault) int { return cmp.Compare(a.AtS, b.AtS) }) {
		if elapsed := offset - workload.Seconds(fault.AtS); elapsed >= 0 && elapsed < workload.Seconds(fault.DurationS) {
			network = fault.Apply(network)
		}
	}
	return network
}

// scheduleBurst tells the clients of a burst in advance, so that its first session opens on time.
func (r *run) scheduleBurst(fault workload.Fault, startTime int64) {
	burst := traffic.Burst{
		Kind: r.workload.Sessions.FindKind(fault.Kind), SessionCount: fault.SessionCount,
		Start: startTime, Duration: workload.Seconds(fault.DurationS), LifetimeS: fault.LifetimeS,
	}
	if !burst.LifetimeS.IsSet() {
		burst.LifetimeS = r.workload.Sessions.Kinds[burst.Kind].LifetimeS
	}
	r.clients.StartBurst(burst)
}

func (r *run) recordBurst(ctx context.Context, fault workload.Fault) error {
	deadline, end := r.beginFault(fault, "")
	defer end()
	return sleepUntil(ctx, deadline)
}
