package checker

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"text/tabwriter"

	"github.com/ovgate/ovgate/internal/sim/workload"
)

// saturatedLagMs is the p99 of the generator's lag above which the summary reports a saturated machine.
const saturatedLagMs = 50

// WriteJSON writes the report.
func (report *Report) WriteJSON(writer io.Writer) error {
	encoder := json.NewEncoder(writer)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(report)
}

// WriteSamples writes all stall samples as CSV, in descending order.
func (report *Report) WriteSamples(writer io.Writer) error {
	rows := [][]string{{
		"stall_ms", "phase", "direction", "kind", "hot", "probe_mode", "pause", "resume_s", "blackout_ms",
		"resume_delay_ms", "frame_scheduled_after_resume_ms", "frame_bytes", "vm", "gateway", "session_id",
	}}
	for _, sample := range report.samples {
		rows = append(rows, []string{
			sample.StallMs.String(), sample.Phase, sample.Direction, sample.Kind, strconv.FormatBool(sample.Hot), string(sample.ProbeMode),
			strconv.Itoa(sample.Pause), strconv.FormatFloat(sample.ResumeS, 'f', -1, 64), sample.BlackoutMs.String(), sample.ResumeDelayMs.String(),
			sample.FrameScheduledMs.String(), strconv.Itoa(sample.FrameBytes), sample.VM, sample.Gateway, sample.SessionID,
		})
	}
	return csv.NewWriter(writer).WriteAll(rows)
}

// WriteSummary writes the report's main figures as text. The last line has the result.
func (report *Report) WriteSummary(writer io.Writer) error {
	var text bytes.Buffer
	if report.Result != ResultUnsupported {
		report.writeExamples(&text)
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		report.writeDetails(table)
		report.writeLimits(table)
		if err := table.Flush(); err != nil {
			return err
		}
	}
	for _, violation := range report.Violations {
		fmt.Fprintln(&text, violation)
	}
	fmt.Fprintf(&text, "result: %s (workload %s)\n", report.Result, report.Workload)
	_, err := text.WriteTo(writer)
	return err
}

func (report *Report) writeExamples(text io.Writer) {
	for _, name := range workload.CountNames {
		if examples := report.Examples[name]; len(examples) > 0 {
			fmt.Fprintf(text, "first example of %s: %s\n\n", name, examples[0])
		}
	}
	for _, class := range incompleteClasses {
		if count := report.IncompleteSessions[class]; count > 0 {
			fmt.Fprintf(text, "first of %d sessions that are %s: %s\n\n", count, class, report.Examples[class][0])
		}
	}
}

func writeDistribution(table io.Writer, name string, distribution Distribution) {
	if distribution.Count > 0 {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", name, distribution.Count, distribution.P50, distribution.P99, distribution.Max)
	}
}

func (report *Report) writeDetails(table io.Writer) {
	fmt.Fprintln(table, "distribution\tcount\tp50 ms\tp99 ms\tmax ms")
	for _, phase := range report.Phases {
		writeDistribution(table, phase.Phase+": stall, client to guest", phase.ClientToGuest)
		writeDistribution(table, phase.Phase+": stall, guest to client", phase.GuestToClient)
		for _, mode := range slices.Sorted(maps.Keys(phase.ProbeModes)) {
			writeDistribution(table, phase.Phase+": stall, probe mode "+mode, phase.ProbeModes[mode])
		}
		writeDistribution(table, phase.Phase+": stall, hot VMs", phase.HotVMs)
		writeDistribution(table, phase.Phase+": stall, worst of each pause", phase.PauseWorst)
		writeDistribution(table, phase.Phase+": unaffected latency", phase.UnaffectedLatency)
		writeDistribution(table, phase.Phase+": connect", phase.Connect)
	}
	writeDistribution(table, "connect in ramp-up", report.RampUpConnect)
	writeDistribution(table, "reconnect", report.Reconnect)
	writeDistribution(table, "gap of a transfer", report.TransferGap)
	writeDistribution(table, "gap of a client fault", report.ReattachGap)
	writeDistribution(table, "failover, from the verdict", report.Failover)
	writeDistribution(table, "attempts' wait for CPU time", report.AttemptCPUWait)
	writeDistribution(table, "recovery from a partition, client to guest", report.RecoveryToGuest)
	writeDistribution(table, "recovery from a partition, guest to client", report.RecoveryToClient)
	writeDistribution(table, "restore overrun", report.RestoreOverrun)
	writeDistribution(table, "resume delay", report.ResumeDelay)
	writeDistribution(table, "generator lag, clients", report.ClientGeneratorLag)
	writeDistribution(table, "generator lag, guests", report.GuestGeneratorLag)
	writeDistribution(table, "network round trip", report.NetworkRoundTrip)
	writeDistribution(table, fmt.Sprintf("clock error bound (%d replaced by round trips)", report.RoundTripSampleCount), report.ClockErrorBound)

	totals := report.Traffic
	fmt.Fprintf(table, "\n%d sessions from %d attempts, %d open after ramp-up; %d messages, %.1f MB\n",
		totals.SessionCount, totals.AttemptCount, totals.OpenAfterRampUpCount, totals.MessageCount, float64(totals.ByteCount)/1e6)
	if report.NetworkRoundTrip.Count > 0 {
		fmt.Fprintf(table, "%d EOFs and closes were early by no more than the clocks' error\n", report.ClockExcusedEventCount)
	}
	if lag := max(report.ClientGeneratorLag.P99, report.GuestGeneratorLag.P99); lag > saturatedLagMs {
		fmt.Fprintf(table, "the machine was saturated: the load generator's lag is %s ms at p99, and counts as stall\n", lag)
	}
	for _, code := range slices.Sorted(maps.Keys(report.FailedAttempts)) {
		fmt.Fprintf(table, "%d attempts failed with %s\n", report.FailedAttempts[code], code)
	}
	for _, fault := range report.Faults {
		if fault.SessionCount > 0 {
			fmt.Fprintf(table, "%s of %s at %.1f s ended %d sessions: reset within %s ms at clients and %s ms at guests, reconnected within %s ms\n",
				fault.Type, fault.Gateway, fault.AtS, fault.SessionCount, fault.ClientResetMaxMs, fault.GuestResetMaxMs, fault.ReconnectMaxMs)
		}
		if fault.FailoverCount > 0 {
			fmt.Fprintf(table, "%s of %s at %.1f s made %d sessions fail over\n", fault.Type, fault.Gateway, fault.AtS, fault.FailoverCount)
		}
		if fault.DrainMs > 0 {
			fmt.Fprintf(table, "%s of %s at %.1f s moved %d sessions: empty after %s ms\n", fault.Type, fault.Gateway, fault.AtS, fault.TransferCount, fault.DrainMs)
		} else if fault.Type == workload.FaultGatewayRebalance {
			fmt.Fprintf(table, "%s at %.1f s moved %d sessions in %.1f s\n", fault.Type, fault.AtS, fault.TransferCount, fault.EndS-fault.AtS)
		}
	}
	fmt.Fprintln(table)
	for _, name := range slices.Sorted(maps.Keys(report.Resources)) {
		fmt.Fprintf(table, "%s\t%.6g\n", name, report.Resources[name])
	}
}

func (report *Report) writeLimits(table io.Writer) {
	for _, name := range workload.CountNames {
		fmt.Fprintf(table, "%s\t%d\n", name, report.Counts[name])
	}
	fmt.Fprintf(table, "reset_max_ms\t%s\nvm_loss_reset_max_ms\t%s\npause_delay_max_ms\t%s\n", report.ResetMaxMs, report.VMLossResetMaxMs, report.PauseDelayMaxMs)
	fmt.Fprintf(table, "bulk_catch_up_max_ms\t%s\nconnect_p99_ms\t%s\nreconnect_max_ms\t%s\n", report.BulkCatchUpMaxMs, report.ConnectP99Ms, report.ReconnectMaxMs)
	fmt.Fprintf(table, "drain_max_ms\t%s\ntransfer_gap_p99_ms\t%s\ntransfer_gap_max_ms\t%s\nreattach_gap_max_ms\t%s\n",
		report.DrainMaxMs, report.TransferGapP99Ms, report.TransferGapMaxMs, report.ReattachGapMaxMs)
	fmt.Fprintf(table, "failover_p999_ms\t%s\n", report.FailoverP999Ms)
	fmt.Fprintf(table, "gateway_memory_per_session_max_kib\t%.1f\n\n", report.GatewayMemoryPerSessionMaxKiB)
	fmt.Fprintln(table, "phase\tmigrations\tsamples\ttruncated\tdropped\ttypical_stall_ms\tstall_p50_ms\tstall_p99_ms\tstall_max_ms\tunaffected_latency_p99_ms\trefusal_fraction")
	for _, phase := range report.Phases {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t%s\t%.4f\n", phase.Phase, phase.MigrationCount, phase.SampleCount, phase.TruncatedSampleCount, phase.DroppedSampleCount,
			phase.PauseWorst.P50, phase.StallP50Ms, phase.StallP99Ms, phase.StallMaxMs, phase.UnaffectedLatencyP99Ms, phase.RefusalFractionMax)
	}
	fmt.Fprintln(table)
}
