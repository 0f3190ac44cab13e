package runner

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/workload"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const transferPollInterval = 100 * time.Millisecond

// evacuateGateway drains a gateway with transfers, waits until it is empty, and undrains it if the fault has a duration.
func (r *run) evacuateGateway(ctx context.Context, fault workload.Fault) error {
	name, admin, requestTime := cluster.GatewayName(fault.Gateway), r.cluster.Admin(), monotime.Now()
	if err := r.requestDrain(ctx, &ovgatev1.DrainGatewayRequest{Name: name, Transfer: new(true)}); err != nil {
		return err
	}
	recorded := r.describeFault(fault, name)
	recorded.RequestTime = requestTime
	if fault.DurationS > 0 {
		recorded.UndrainTime = requestTime + int64(workload.Seconds(fault.DurationS))
	}
	setEnd := r.history.addFault(recorded)
	for recorded.UndrainTime == 0 || monotime.Now() < recorded.UndrainTime {
		response, err := callAdmin(ctx, adminTimeout, admin.ListGateways, &ovgatev1.ListGatewaysRequest{})
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(response.Gateways, func(gateway *ovgatev1.Gateway) bool {
			return gateway.Name == name && gateway.State != "drained" && gateway.State != "dead"
		}) {
			setEnd(monotime.Now())
			r.printf("%s is empty, %.1f s after the request", name, -monotime.Until(requestTime).Seconds())
			break
		}
		if err := wait.SleepOrFail(ctx, transferPollInterval); err != nil {
			return err
		}
	}
	if recorded.UndrainTime == 0 {
		return nil
	}
	if err := sleepUntil(ctx, recorded.UndrainTime); err != nil {
		return err
	}
	_, err := callAdmin(ctx, drainTimeout, admin.UndrainGateway, &ovgatev1.UndrainGatewayRequest{Name: name})
	return err
}

// terminateGateway sends SIGTERM, waits for the exit, and returns when the node is ready again, if it restarts.
func (r *run) terminateGateway(ctx context.Context, fault workload.Fault) error {
	name := cluster.GatewayName(fault.Gateway)
	r.monitor.sampleNodes(name)
	startTime, end := r.beginFault(fault, name)
	if err := r.cluster.Terminate(ctx, name); err != nil {
		return err
	}
	end()
	r.printf("%s has exited, %.1f s after SIGTERM", name, -monotime.Until(startTime).Seconds())
	if fault.RestartAfterS == nil {
		return nil
	}
	if err := wait.SleepOrFail(ctx, workload.Seconds(*fault.RestartAfterS)); err != nil {
		return err
	}
	return r.cluster.StartNodes(ctx, name)
}

// rebootGateways runs one gateway_terminate for each gateway in turn.
func (r *run) rebootGateways(ctx context.Context, fault workload.Fault) error {
	fault.Type = workload.FaultGatewayTerminate
	for fault.Gateway = range r.workload.Fleet.GatewayCount {
		err := r.terminateGateway(ctx, fault)
		if ctx.Err() != nil || (err == nil && monotime.Now() > r.timeline.Stop) {
			r.addViolation("goal: the rolling reboot had not finished with %s at the end of the last phase", cluster.GatewayName(fault.Gateway))
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// rebalanceGateways repeats the request as `ovgate gateway rebalance --wait` does.
func (r *run) rebalanceGateways(ctx context.Context, fault workload.Fault) error {
	if !r.isFirstMachine() {
		return nil
	}
	admin := r.cluster.Admin()
	gateways, err := callAdmin(ctx, adminTimeout, admin.ListGateways, &ovgatev1.ListGatewaysRequest{})
	if err != nil {
		return err
	}
	recorded := r.describeFault(fault, "")
	for _, gateway := range gateways.Gateways {
		if gateway.State == "ready" {
			recorded.ReadyGateways = append(recorded.ReadyGateways, gateway.Name)
		}
	}
	if len(recorded.ReadyGateways) == 0 {
		return errors.New("no gateway is ready")
	}
	setEnd := r.history.addFault(recorded)
	for lastPlannedCount := uint32(math.MaxUint32); ; {
		response, err := callAdmin(ctx, adminTimeout, admin.RebalanceGateways, &ovgatev1.RebalanceGatewaysRequest{})
		if err != nil {
			return err
		}
		if response.PendingCount == 0 {
			if response.PlannedCount == 0 || response.PlannedCount >= lastPlannedCount {
				setEnd(monotime.Now())
				return nil
			}
			lastPlannedCount = response.PlannedCount
		}
		if err := wait.SleepOrFail(ctx, transferPollInterval); err != nil {
			return err
		}
	}
}

func (r *run) interruptClients(_ context.Context, fault workload.Fault) error {
	_, end := r.beginFault(fault, "")
	r.clients.InterruptSessions(fault.Type, fault.Fraction)
	end()
	return nil
}

// checkTransferSupport refuses the faults that would need one machine to direct the others.
func checkTransferSupport(faults []workload.Fault, machineCount int) error {
	if index := slices.IndexFunc(faults, func(fault workload.Fault) bool { return fault.Type == workload.FaultGatewayRollingReboot }); index >= 0 && machineCount > 1 {
		return &unsupportedError{fmt.Sprintf("faults[%d].type", index), fmt.Sprintf("%s needs a single machine; use one %s for each gateway", faults[index].Type, workload.FaultGatewayTerminate)}
	}
	return nil
}

// describeFault returns the record of a fault that starts now, and lasts to the end of the run.
func (r *run) describeFault(fault workload.Fault, gateway string) checker.Fault {
	now := monotime.Now()
	return checker.Fault{
		Type: fault.Type, Gateway: gateway, ScheduledTime: r.getInstant(workload.Seconds(fault.AtS)), RequestTime: now, Start: now, End: max(r.timeline.End, now),
	}
}
