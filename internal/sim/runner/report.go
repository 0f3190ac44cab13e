package runner

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"time"

	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

const progressInterval = 5 * time.Second

// printf writes a line of progress, with the wall time since the start of the run.
func (r *run) printf(format string, arguments ...any) {
	r.progressMutex.Lock()
	defer r.progressMutex.Unlock()
	fmt.Fprintf(r.options.Progress, "[%6.1f s] %s\n", r.getWallTime().Seconds(), fmt.Sprintf(format, arguments...))
}

func (r *run) getWallTime() time.Duration { return time.Duration(monotime.Now() - r.startTime) }

func (r *run) showProgress(ctx context.Context) {
	for next := r.timeline.RampStart; sleepUntil(ctx, next) == nil; next += int64(progressInterval) {
		offset, timeline := r.getOffset(next), r.workload.Timeline
		stage := timeline.Phases[timeline.FindPhase(offset)].Name
		if next < r.timeline.Start {
			stage = "ramp-up"
		} else if next >= r.timeline.Stop {
			stage = "verification"
		}
		progress := r.clients.GetProgress()
		r.printf("%s, %.0f of %.0f s: %d sessions open, %d pauses, %d resets, %d failed attempts", stage, offset.Seconds(),
			timeline.GetPhasesEnd().Seconds(), progress.OpenCount, r.history.countPauses(), progress.ResetCount, progress.FailedAttemptCount)
	}
}

// buildCheckerInput converts the history. Every task has ended.
func (r *run) buildCheckerInput(final finalState) (checker.Input, error) {
	figures, err := r.monitor.summarizeFigures()
	if err != nil {
		return checker.Input{}, fmt.Errorf("sample the resource use: %w", err)
	}
	assignments, transfers, err := r.readAuditRecords()
	if err != nil {
		return checker.Input{}, fmt.Errorf("read the gateways' audit records: %w", err)
	}
	var verdicts []checker.Verdict
	if r.workload.Sessions.Failover {
		if verdicts, err = r.readVerdicts(); err != nil {
			return checker.Input{}, fmt.Errorf("read the nodes' verdicts: %w", err)
		}
	}
	history := r.history
	history.mutex.Lock()
	defer history.mutex.Unlock()
	input := checker.Input{
		Workload: r.workload, Machines: []checker.Machine{{RecordDirectory: r.setup.RecordDirectory}}, Timeline: r.timeline,
		Pauses: history.pauses, Faults: history.faults, AddressLeases: r.monitor.leases, Violations: history.violations,
		LeakedSessions: final.gatewaySessionCount + final.guestConnectionCount, LeakedAddresses: final.leakedAddressCount,
		FinalWaitEnd: final.finalWaitEnd, GatewayViews: final.gatewayViews,
		FailedMigrations: history.failedMigrations, HostOutages: history.hostOutages, Assignments: assignments, Transfers: transfers, Verdicts: verdicts, Resources: figures,
	}
	if sessionCount := r.workload.Sessions.ConcurrentCount; sessionCount > 0 {
		growthBytes := r.monitor.peakMemory.getTotalBytes() - r.monitor.baselineMemory.getTotalBytes()
		input.GatewayMemoryPerSessionKiB = float64(growthBytes) / 1024 / float64(sessionCount)
	}
	for _, record := range history.vms {
		input.VMs = append(input.VMs, checker.VM{
			VM: record.describeForTraffic(), ID: record.ID, Hot: record.Hot != workload.NoIndex,
			FirstHost: cluster.HostName(record.Host), GoneTime: record.goneTime,
		})
	}
	var timeoutCount uint64
	for _, statistics := range history.statistics {
		input.MisdeliveredBytes += statistics.MisdeliveredBytes
		timeoutCount += statistics.RetransmissionTimeouts
	}
	maps.Copy(figures, history.counts)
	maps.Copy(figures, map[string]float64{
		"machine_count": 1, "cores_per_machine": float64(runtime.GOMAXPROCS(0)),
		"memory_gib_per_machine":             float64(r.layout.memoryBytes) / (1 << 30),
		"file_descriptors_per_process":       float64(r.layout.descriptorLimit),
		"gateway_processes_per_node":         float64(r.layout.gatewayProcessCount),
		"startup_s":                          r.startupTime.Seconds(),
		"guest_retransmission_timeout_count": float64(timeoutCount),
		"leaked_gateway_session_count":       float64(final.gatewaySessionCount),
		"leaked_guest_connection_count":      float64(final.guestConnectionCount),
	})
	return input, nil
}

// checkInput runs the checker after the shutdown, and adds the figures that depend on its totals.
func checkInput(input checker.Input) (*checker.Report, error) {
	if wallTimeS, limit := input.Resources["wall_time_s"], input.Workload.Resources.WallTimeLimitS; limit > 0 && wallTimeS > limit {
		input.Violations = append(input.Violations, fmt.Sprintf("goal: wall time is %.1f s, above resources.wall_time_limit_s %v", wallTimeS, limit))
	}
	if input.Workload.Sessions.ConcurrentCount > 0 && len(input.Assignments) == 0 {
		input.Violations = append(input.Violations, "promise: assignments_without_coverage is unknown: no gateway's log has an audit record of an accepted attempt")
	}
	report, err := checker.Check(input)
	if err != nil {
		return nil, fmt.Errorf("check the records: %w", err)
	}
	// A host's process includes its guests.
	for _, role := range []cluster.Role{cluster.RoleGateway, cluster.RoleHost} {
		if totals, cpuSeconds := report.Traffic, input.Resources[getCPUFigureName(role)]; totals.MessageCount > 0 && totals.ByteCount > 0 {
			report.Resources[string(role)+"_cpu_per_message_us"] = cpuSeconds * 1e6 / float64(totals.MessageCount)
			report.Resources[string(role)+"_cpu_per_gigabyte_s"] = cpuSeconds * 1e9 / float64(totals.ByteCount)
		}
	}
	return report, nil
}
