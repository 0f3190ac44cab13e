package runner

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/ovgate/ovgate/internal/gateway"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/fault"
	"github.com/ovgate/ovgate/internal/sim/usage"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

const (
	controlCount = 3
	// maxHarmlessFreeze is the longest gateway_freeze that loses no session.
	maxHarmlessFreeze = 1500 * time.Millisecond
	// maxTerminationTime is the time from SIGTERM to a gateway's exit for which the other nodes get capacity.
	maxTerminationTime = 30 * time.Second

	// Lower bounds of the memory that a run needs on one machine, so that a workload that cannot
	// fit is refused before it invokes the kernel's out-of-memory killer.
	minHostBytes    = 8 << 20
	minVMBytes      = 100 << 10
	minSessionBytes = 40 << 10
)

// unsupportedError names a workload field that this machine cannot implement.
type unsupportedError struct{ field, reason string }

func (err *unsupportedError) Error() string { return err.field + ": " + err.reason }

// layout is how a workload maps to this machine.
type layout struct {
	descriptorLimit     int
	gatewayProcessCount int
	memoryBytes         int64
}

// prepareLayout checks that this machine can run definition, and applies its descriptor limit.
func prepareLayout(definition *workload.Workload, machineCount int) (result layout, err error) {
	if err := cmp.Or(checkFaultSupport(definition.Faults), checkTransferSupport(definition.Faults, machineCount), checkPublicationSupport(definition, machineCount)); err != nil {
		return result, err
	}
	if result.memoryBytes, err = usage.ReadMachineMemoryBytes(); err != nil {
		return result, err
	}
	fleet := definition.Fleet
	requiredBytes := int64(fleet.HostCount)*minHostBytes + int64(fleet.VMCount)*minVMBytes + int64(definition.Sessions.ConcurrentCount)*minSessionBytes
	if requiredBytes /= int64(machineCount); requiredBytes > result.memoryBytes {
		return result, &unsupportedError{"resources.memory_gib_per_machine", fmt.Sprintf(
			"the fleet and its sessions need more than %.1f GiB, and this machine has %.1f GiB", float64(requiredBytes)/(1<<30), float64(result.memoryBytes)/(1<<30))}
	}
	if result.descriptorLimit, err = applyDescriptorLimit(definition.Resources.FileDescriptorsPerProcess); err != nil {
		return result, err
	}
	result.gatewayProcessCount = computeGatewayProcessCount(definition, computeUsableCapacity(definition, result.descriptorLimit))
	if result.gatewayProcessCount > cluster.MaxGatewayProcessCount {
		return result, &unsupportedError{"resources.file_descriptors_per_process", fmt.Sprintf(
			"with %d descriptors a gateway node needs %d processes, and it can have %d", result.descriptorLimit, result.gatewayProcessCount, cluster.MaxGatewayProcessCount)}
	}
	return result, nil
}

func checkFaultSupport(faults []workload.Fault) error {
	for index, scheduled := range faults {
		if scheduled.Type != workload.FaultGatewayMachineLoss && scheduled.Type != workload.FaultGatewayControlPartition && scheduled.Mode != workload.OutagePartition {
			continue
		}
		err := cluster.CheckPartitionSupport()
		if errors.Is(err, fault.ErrUnsupported) {
			return &unsupportedError{fmt.Sprintf("faults[%d].type", index), fmt.Sprintf("%s: %v", scheduled.Type, err)}
		}
		return err
	}
	return nil
}

// applyDescriptorLimit returns the limit that child processes inherit. A requested limit of 0 keeps the machine's.
func applyDescriptorLimit(requested int) (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the descriptor limit: %w", err)
	}
	if requested == 0 {
		return int(min(limit.Max, math.MaxInt32)), nil
	}
	if uint64(requested) > limit.Max {
		return 0, &unsupportedError{"resources.file_descriptors_per_process", fmt.Sprintf("value is %d, and the hard limit (ulimit -Hn) is %d", requested, limit.Max)}
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: uint64(requested), Max: uint64(requested)}); err != nil {
		return 0, fmt.Errorf("set the descriptor limit to %d: %w", requested, err)
	}
	return requested, nil
}

// computeUsableCapacity returns the number of sessions that a gateway process admits, whichever tenants they belong to.
func computeUsableCapacity(definition *workload.Workload, descriptorLimit int) int {
	return max(gateway.ComputeTenantCapacity(min(gateway.DefaultMaxSessions, gateway.ComputeSessionCapacity(descriptorLimit-countPublicListeners(definition)))), 1)
}

// computeGatewayProcessCount returns the fewest processes for each gateway node with which the
// nodes that accept sessions have room for all of them at every time.
func computeGatewayProcessCount(definition *workload.Workload, sessionCapacity int) int {
	// The need rises only at the start of a fault.
	times := []float64{0}
	for _, scheduled := range definition.Faults {
		times = append(times, scheduled.AtS)
	}
	processCount := 1
	for _, atS := range times {
		sessionCount, unavailable := definition.Sessions.ConcurrentCount, map[int]bool{}
		for _, scheduled := range definition.Faults {
			switch {
			case atS < scheduled.AtS || atS >= scheduled.AtS+getCapacityEffectS(scheduled):
			case scheduled.Type == workload.FaultConnectionBurst:
				sessionCount += scheduled.SessionCount
			case scheduled.Type == workload.FaultGatewayRollingReboot:
				unavailable[workload.NoIndex] = true
			default:
				unavailable[scheduled.Gateway] = true
			}
		}
		capacity := max(definition.Fleet.GatewayCount-len(unavailable), 1) * sessionCapacity
		processCount = max(processCount, (sessionCount+capacity-1)/capacity)
	}
	return processCount
}

// getCapacityEffectS returns for how many seconds a fault adds sessions or keeps a gateway from accepting any.
func getCapacityEffectS(scheduled workload.Fault) float64 {
	switch scheduled.Type {
	case workload.FaultGatewayKill, workload.FaultGatewayMachineLoss:
		if scheduled.RestartAfterS != nil {
			// Even an immediate restart is later than the first reconnect.
			return max(*scheduled.RestartAfterS, 1)
		}
		return math.Inf(1)
	case workload.FaultGatewayFreeze:
		if workload.Seconds(scheduled.DurationS) > maxHarmlessFreeze {
			return scheduled.DurationS
		}
	case workload.FaultGatewayControlPartition:
		return scheduled.DurationS
	case workload.FaultGatewayTransferDrain:
		return cmp.Or(scheduled.DurationS, math.Inf(1))
	case workload.FaultGatewayTerminate:
		if scheduled.RestartAfterS != nil {
			return maxTerminationTime.Seconds() + *scheduled.RestartAfterS
		}
		return math.Inf(1)
	case workload.FaultGatewayDrain, workload.FaultGatewayRollingReboot:
		return math.Inf(1)
	case workload.FaultConnectionBurst:
		switch lifetime := scheduled.LifetimeS; lifetime.Type {
		case workload.Constant, workload.Uniform, workload.Lognormal:
			return scheduled.DurationS + max(lifetime.Value, lifetime.Max)
		}
		return math.Inf(1)
	}
	return 0
}

func (r *run) startCluster(ctx context.Context) error {
	setup, err := json.Marshal(r.setup)
	if err != nil {
		return err
	}
	config := cluster.Config{
		ControlCount: controlCount, GatewayCount: r.workload.Fleet.GatewayCount, HostCount: r.workload.Fleet.HostCount,
		ZoneCount: r.workload.Fleet.ZoneCount, Seed: uint64(r.workload.Seed), Traffic: setup,
		Faults: cluster.Faults{Network: convertNetwork(r.workload.Network), LocationUpdates: convertLocationUpdates(r.workload.LocationUpdates)},
	}
	r.configurePublication(&config)
	if r.share != nil {
		r.share.placeNodes(&config)
	}
	if r.options.ConfigureCluster != nil {
		r.options.ConfigureCluster(&config)
	}
	machineCount := max(config.GatewayMachineCount, 1)
	config.GatewayProcessCount = (cmp.Or(config.GatewayProcessCount, r.layout.gatewayProcessCount) + machineCount - 1) / machineCount
	r.layout.gatewayProcessCount = config.GatewayProcessCount * machineCount
	r.printf("starting %d control nodes, %d gateway nodes (processes in each: %d) and %d hosts in %s",
		config.ControlCount, config.GatewayCount, r.layout.gatewayProcessCount, config.HostCount, r.options.Directory)
	r.cluster, err = cluster.Start(ctx, r.options.Directory, config, cluster.Options{SharesSession: true, OnExit: func(process cluster.Process, err error) {
		r.addViolation("promise: %s exited without a scheduled fault: %v; its log is %s", process.Name, err, process.LogFile)
	}})
	return err
}

func convertNetwork(network workload.Network) fault.Network {
	return fault.Network{
		OneWayDelay: workload.Milliseconds(network.OneWayDelayMs), Jitter: workload.Milliseconds(network.JitterMs),
		LossFraction: network.LossFraction, DuplicateFraction: network.DuplicateFraction,
		ReorderFraction: network.ReorderFraction, ReorderDelay: workload.Milliseconds(network.ReorderDelayMs),
		MTUBytes: network.MTUBytes,
	}
}

func convertLocationUpdates(updates workload.LocationUpdates) fault.LocationUpdates {
	extraDelays := map[string]time.Duration{}
	for _, slow := range updates.SlowGateways {
		extraDelays[cluster.GatewayName(slow.Gateway)] += workload.Milliseconds(slow.ExtraDelayMs)
	}
	return fault.LocationUpdates{
		DelayMS: updates.DelayMs, DropFraction: updates.DropFraction,
		DuplicateFraction: updates.DuplicateFraction, DuplicateDelayMS: updates.DuplicateDelayMs, ExtraDelay: extraDelays,
	}
}
