package fleet

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// prepareDials starts a fleet in which a few VMs get a steady rate of new sessions.
func prepareDials(ctx context.Context, fleet *Fleet, sizes Sizes, maxGatewayCount int) (*sessionLoad, error) {
	const gatewayCount, dialsPerSecond = 3, 20
	if err := fleet.startAll(ctx, gatewayCount, max(gatewayCount, maxGatewayCount), sizes["hosts"], sizes["tenants"]); err != nil {
		return nil, err
	}
	// An agent's work for its VMs competes with the control nodes for this machine's cores.
	attachedCount := min(sizes["attached_vms"], sizes["vms"]-1)
	if _, err := fleet.registerVMs(ctx, "unattached-", sizes["vms"]-attachedCount); err != nil {
		return nil, err
	}
	if _, err := fleet.createVMs(ctx, attachedCount, false); err != nil {
		return nil, err
	}
	targets, err := fleet.createVMs(ctx, guestCount, true)
	if err != nil {
		return nil, err
	}
	load, err := fleet.newLoad(targets)
	if err == nil {
		load.startDials(ctx, dialsPerSecond)
	}
	return load, err
}

func recordDials(fleet *Fleet, load *sessionLoad, phase string) {
	samples := load.takeSamples()
	fleet.addFigure(phase+"_dial_max", "s", slices.Max(append(samples.mergeGateways().dialTimes, 0)).Seconds())
	fleet.addLimitedFigure(phase+"_failed_dials", "count", float64(samples.failedDialCount), 0)
	if samples.lastError != nil {
		fleet.logf("last error: %v", samples.lastError)
	}
}

// measureControlRestart lists a large directory, restarts all control nodes, and starts many gateways at once.
func measureControlRestart(ctx context.Context, fleet *Fleet, sizes Sizes) error {
	const restartGoal, recoveryDuration = 3, 12 * time.Second
	load, err := prepareDials(ctx, fleet, sizes, sizes["gateways"])
	if err != nil {
		return err
	}
	wait.Sleep(ctx, recoveryTime)
	startTime := time.Now()
	if err := runProgram("", filepath.Join(fleet.BinaryDirectory, "ovgate"), "--config", fleet.getPath("admin.yaml"), "vm", "list"); err != nil {
		return err
	}
	fleet.addFigure("vm_list", "s", time.Since(startTime).Seconds())

	for restart := range sizes["restarts"] {
		load.takeSamples()
		fleet.killNodes(fleet.controls...)
		duration, err := fleet.startNodes(ctx, fleet.controls...)
		if err != nil {
			return err
		}
		phase := fmt.Sprint("restart_", restart+1)
		fleet.addFigureWithGoal(phase, "s", duration.Seconds(), restartGoal)
		rates, err := fleet.measureUsage(ctx, recoveryDuration)
		if err != nil {
			return err
		}
		fleet.addFigure(phase+"_recovery_control_cpu", "core s", rates.cores[roleControl]*recoveryDuration.Seconds())
		fleet.addFigure(phase+"_recovery_gateway_cpu", "core s", rates.cores[roleGateway]*recoveryDuration.Seconds())
		fleet.addFigure(phase+"_control_memory", "MiB", rates.residentMiB[roleControl])
		recordDials(fleet, load, phase)
	}

	duration, err := fleet.addGateways(ctx, max(len(fleet.gateways), sizes["gateways"]))
	fleet.addFigure("gateways_start", "s", duration.Seconds())
	recordDials(fleet, load, "gateways_start")
	return err
}

// delaySyncs makes each fsync and fdatasync of nodes take delay longer, until the call of repair.
func (fleet *Fleet) delaySyncs(delay time.Duration, nodes ...Node) (repair func(), err error) {
	arguments := []string{"-qq", "-f", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", fmt.Sprintf("inject=fsync,fdatasync:delay_enter=%dms", delay.Milliseconds())}
	for _, node := range nodes {
		arguments = append(arguments, "-p", strconv.Itoa(fleet.processes[node].Process.Pid))
	}
	tracer := exec.Command("strace", arguments...)
	return func() {
		_ = tracer.Process.Signal(syscall.SIGTERM) // It may have exited.
		_ = tracer.Wait()                          // The status is the signal.
	}, fleet.startProcess("strace", roleControl, tracer)
}

// measureWrites returns the longest of a few writes. Each has a new client, so they start at different control nodes.
func (fleet *Fleet) measureWrites(ctx context.Context, prefix string, count int) (longest time.Duration, err error) {
	for index := range count {
		operator, err := client.New(fleet.clientConfig, client.Options{})
		if err != nil {
			return 0, err
		}
		startTime := time.Now()
		_, err = operator.Admin().CreateTenant(ctx, &ovgatev1.CreateTenantRequest{Name: fmt.Sprint(prefix, index)})
		operator.Close()
		if longest = max(longest, time.Since(startTime)); err != nil {
			fleet.logf("write failed after %v: %v", time.Since(startTime), err)
			longest = max(longest, failedWriteDuration)
		}
	}
	return longest, nil
}

// failedWriteDuration is the least that a failed write counts as.
const failedWriteDuration = 10 * time.Second

// measureSlowControlDisk slows each control node's disk in turn, so that at least one of them is the leader's.
func measureSlowControlDisk(ctx context.Context, fleet *Fleet, sizes Sizes) error {
	const writeGoal, writeCount, detectionTime = 1, 4, 10 * time.Second
	load, err := prepareDials(ctx, fleet, sizes, 0)
	if err != nil {
		return err
	}
	if err := fleet.startMigrations(sizes["migrations_per_minute"], time.Hour, false); err != nil {
		return err
	}
	for _, node := range fleet.controls {
		repair, err := fleet.delaySyncs(time.Duration(sizes["sync_delay_ms"])*time.Millisecond, node)
		if err != nil {
			return err
		}
		wait.Sleep(ctx, detectionTime)
		longest, err := fleet.measureWrites(ctx, node.String()+"-", writeCount)
		if repair(); err != nil {
			return err
		}
		phase := fmt.Sprint("slow_", node.Index)
		fleet.addFigureWithGoal(phase+"_write_max", "s", longest.Seconds(), writeGoal)
		recordDials(fleet, load, phase)
		wait.Sleep(ctx, recoveryTime)
	}
	_, err = fleet.takeMigrationCount()
	return err
}
