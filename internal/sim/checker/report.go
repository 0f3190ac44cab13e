package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// The names in workload.CountNames.
const (
	countLostSessions                 = "lost_sessions"
	countWrongBytes                   = "wrong_bytes"
	countMisdeliveredBytes            = "misdelivered_bytes"
	countSilentHangs                  = "silent_hangs"
	countFalseEndOfStream             = "false_end_of_stream"
	countAssignmentsWithoutCoverage   = "assignments_without_coverage"
	countAssignmentsToDrainingGateway = "assignments_to_draining_gateway"
	countPrematureAddressReuses       = "premature_address_reuses"
	countUnreachableOverlays          = "unreachable_overlays"
	countLeakedSessions               = "leaked_sessions"
	countLeakedAddresses              = "leaked_addresses"
)

// The values of Report.Result.
const (
	ResultPass        = "pass"
	ResultFail        = "fail"
	ResultUnsupported = "unsupported"
)

const (
	reportVersion    = 1
	promisedMaxStall = 2 * time.Second
)

// Report is the result of a run. A measured limit has the name that it has in the workload's
// expected section. A name that ends in _s is a time from the start of the first phase.
type Report struct {
	Version    int              `json:"version"`
	Workload   string           `json:"workload"`
	Seed       int64            `json:"seed"`
	Result     string           `json:"result"`
	Violations []string         `json:"violations"`
	Counts     map[string]int64 `json:"counts"`
	// IncompleteSessions counts the sessions that were open after verification, by what the final wait has shown.
	IncompleteSessions map[string]int `json:"incomplete_sessions,omitempty"`

	ResetMaxMs       Milliseconds `json:"reset_max_ms"`
	VMLossResetMaxMs Milliseconds `json:"vm_loss_reset_max_ms"`
	PauseDelayMaxMs  Milliseconds `json:"pause_delay_max_ms"`
	// BulkCatchUpMaxMs is the catch-up time minus the drawn blackout, at least 0.
	BulkCatchUpMaxMs              Milliseconds `json:"bulk_catch_up_max_ms"`
	ConnectP99Ms                  Milliseconds `json:"connect_p99_ms"`
	ReconnectMaxMs                Milliseconds `json:"reconnect_max_ms"`
	DrainMaxMs                    Milliseconds `json:"drain_max_ms"`
	TransferGapP99Ms              Milliseconds `json:"transfer_gap_p99_ms"`
	TransferGapMaxMs              Milliseconds `json:"transfer_gap_max_ms"`
	ReattachGapMaxMs              Milliseconds `json:"reattach_gap_max_ms"`
	FailoverP999Ms                Milliseconds `json:"failover_p999_ms"`
	GatewayMemoryPerSessionMaxKiB float64      `json:"gateway_memory_per_session_max_kib"`

	// ExpectedSampleCount is derived from the session log and includes the dropped samples.
	ExpectedSampleCount int          `json:"expected_sample_count"`
	VMLossResetCount    int          `json:"vm_loss_reset_count"`
	RestoreOverrun      Distribution `json:"restore_overrun"`
	// These are the stalls after the end of a host_partition.
	RecoveryToGuest  Distribution `json:"recovery_to_guest"`
	RecoveryToClient Distribution `json:"recovery_to_client"`
	// ResumeDelay is the time from resume_time until the guest ran. It is part of the stall.
	ResumeDelay        Distribution   `json:"resume_delay"`
	ClientGeneratorLag Distribution   `json:"client_generator_lag"`
	GuestGeneratorLag  Distribution   `json:"guest_generator_lag"`
	Connect            Distribution   `json:"connect"` // In the phases without faults.
	RampUpConnect      Distribution   `json:"ramp_up_connect"`
	Reconnect          Distribution   `json:"reconnect"`
	TransferGap        Distribution   `json:"transfer_gap"`
	ReattachGap        Distribution   `json:"reattach_gap"`
	Failover           Distribution   `json:"failover"` // From the verdict.
	Traffic            Totals         `json:"traffic"`
	FailedAttempts     map[string]int `json:"failed_attempts"` // By error code.
	// AttemptCPUWait is the time for which the steps of an attempt waited for a processor.
	AttemptCPUWait Distribution       `json:"attempt_cpu_wait"`
	Resources      map[string]float64 `json:"resources"`

	// NetworkRoundTrip holds each second's shortest round trip from each machine to the first one.
	NetworkRoundTrip Distribution `json:"network_round_trip,omitzero"`
	// ClockErrorBound has been added to the samples, except to RoundTripSampleCount of them, which
	// are the client's round-trip time instead.
	ClockErrorBound      Distribution `json:"clock_error_bound,omitzero"`
	RoundTripSampleCount int          `json:"round_trip_sample_count,omitempty"`
	// ClockExcusedEventCount counts the EOFs and closes that were early by no more than the clocks' error.
	ClockExcusedEventCount int `json:"clock_excused_event_count"`

	Phases []PhaseReport `json:"phases"`
	Faults []FaultReport `json:"faults"`
	// Examples holds the first cases of each count and error code, and the worst of each maximum.
	Examples map[string][]string `json:"examples"`

	samples    []Sample // In descending order.
	drainCount int
}

// Totals counts the traffic of the whole run that was delivered, in both directions.
type Totals struct {
	AttemptCount         int   `json:"attempt_count"`
	SessionCount         int   `json:"session_count"`
	OpenAfterRampUpCount int   `json:"open_after_ramp_up_count"`
	TransferCount        int   `json:"transfer_count"`
	MessageCount         int64 `json:"message_count"`
	FrameCount           int64 `json:"frame_count"`
	ByteCount            int64 `json:"byte_count"`
}

// PhaseReport holds the figures of one phase. Stall figures leave out hot VMs, except for
// SampleCount, StallMaxMs, PauseWorst and HotVMs.
type PhaseReport struct {
	Phase          string       `json:"phase"`
	MigrationCount int          `json:"migration_count"`
	SampleCount    int          `json:"sample_count"`
	StallP50Ms     Milliseconds `json:"stall_p50_ms"`
	// StallP99Ms is that of the worse direction.
	StallP99Ms             Milliseconds `json:"stall_p99_ms"`
	StallMaxMs             Milliseconds `json:"stall_max_ms"`
	UnaffectedLatencyP99Ms Milliseconds `json:"unaffected_latency_p99_ms"`
	RefusalFractionMax     float64      `json:"refusal_fraction_max"`

	// A fault or client_reset ended the sessions of these samples with undelivered frames. A dropped
	// one ended before the resume. A truncated one counts until then, and is part of SampleCount.
	DroppedSampleCount   int `json:"dropped_sample_count"`
	TruncatedSampleCount int `json:"truncated_sample_count"`
	// EmptySampleCount counts the samples of 0 whose window has no frame.
	EmptySampleCount  int `json:"empty_sample_count"`
	FirstAttemptCount int `json:"first_attempt_count"`
	RefusalCount      int `json:"refusal_count"`

	ClientToGuest     Distribution            `json:"stall_client_to_guest"`
	GuestToClient     Distribution            `json:"stall_guest_to_client"`
	PauseWorst        Distribution            `json:"stall_worst_of_pause"`
	HotVMs            Distribution            `json:"stall_hot_vms"`
	ProbeModes        map[string]Distribution `json:"stall_by_probe_mode"`
	UnaffectedLatency Distribution            `json:"unaffected_latency"`
	Connect           Distribution            `json:"connect"`
	// WorstSamples holds the worst sample of each of the worst pauses.
	WorstSamples []Sample `json:"worst_samples"`
}

// FaultReport describes a fault and the sessions that it ended at a gateway, or moved.
type FaultReport struct {
	Type             workload.FaultType `json:"type"`
	Gateway          string             `json:"gateway,omitempty"`
	AtS              float64            `json:"at_s"`
	EndS             float64            `json:"end_s"`
	SessionCount     int                `json:"session_count,omitempty"`
	ClientResetMaxMs Milliseconds       `json:"client_reset_max_ms,omitempty"`
	GuestResetMaxMs  Milliseconds       `json:"guest_reset_max_ms,omitempty"`
	ReconnectMaxMs   Milliseconds       `json:"reconnect_max_ms,omitempty"`
	ReconnectCounts  map[string]int     `json:"reconnects_by_gateway,omitempty"`
	TransferCount    int                `json:"transfer_count,omitempty"`
	FailoverCount    int                `json:"failover_count,omitempty"`
	DrainMs          Milliseconds       `json:"drain_ms,omitempty"`
}

// Sample is one stall sample with its circumstances.
type Sample struct {
	StallMs       Milliseconds       `json:"stall_ms"`
	Phase         string             `json:"phase"`
	Direction     string             `json:"direction"`
	Session       string             `json:"session"`    // In the record files.
	SessionID     string             `json:"session_id"` // In the gateway's logs.
	Kind          string             `json:"kind"`
	Gateway       string             `json:"gateway"`
	VM            string             `json:"vm"`
	VMID          model.VMID         `json:"vm_id"`
	Hot           bool               `json:"hot"`
	Pause         int                `json:"pause"`
	Source        string             `json:"source"`
	Destination   string             `json:"destination"`
	Aborted       bool               `json:"aborted"`
	ProbeMode     workload.ProbeMode `json:"probe_mode"`
	ResumeS       float64            `json:"resume_s"`
	BlackoutMs    Milliseconds       `json:"blackout_ms"`
	ResumeDelayMs Milliseconds       `json:"resume_delay_ms"`
	// The frame that determines the sample. Its index is -1 if the window is empty.
	FrameIndex       int          `json:"frame_index"`
	FrameBytes       int          `json:"frame_bytes"`
	FrameScheduledMs Milliseconds `json:"frame_scheduled_after_resume_ms"`
}

func newReport(definition *workload.Workload) *Report {
	report := &Report{
		Version: reportVersion, Workload: definition.Name, Seed: definition.Seed,
		Violations: []string{}, Counts: map[string]int64{}, FailedAttempts: map[string]int{}, Resources: map[string]float64{},
		Phases: []PhaseReport{}, Faults: []FaultReport{}, Examples: map[string][]string{}, IncompleteSessions: map[string]int{},
	}
	for _, name := range workload.CountNames {
		report.Counts[name] = 0
	}
	for _, phase := range definition.Timeline.Phases {
		report.Phases = append(report.Phases, PhaseReport{Phase: phase.Name, ProbeModes: map[string]Distribution{}, WorstSamples: []Sample{}})
	}
	return report
}

// NewUnsupportedReport returns the report of a workload that cannot run here. reason names the field.
func NewUnsupportedReport(name, reason string) *Report {
	report := newReport(&workload.Workload{Name: name})
	report.Result, report.Violations, report.Counts = ResultUnsupported, []string{"unsupported: " + reason}, map[string]int64{}
	return report
}

// Passed reports whether the run met all its limits.
func (report *Report) Passed() bool { return report.Result == ResultPass }

func (report *Report) addViolation(breaksPromise bool, format string, arguments ...any) {
	prefix := "goal: "
	if breaksPromise {
		prefix = "promise: "
	}
	report.Violations = append(report.Violations, prefix+fmt.Sprintf(format, arguments...))
}

// checkDuration adds a violation if measured exceeds limit. It breaks a promise above promised.
func (report *Report) checkDuration(name string, measured Milliseconds, limit *float64, promised time.Duration) {
	if limit != nil && float64(measured) > *limit {
		report.addViolation(measured > toMilliseconds(int64(promised)), "%s is %s, expected at most %v", name, measured, *limit)
	}
}

func (report *Report) checkNumber(name string, measured float64, limit *float64) {
	if limit != nil && measured > *limit {
		report.addViolation(false, "%s is %.4g, expected at most %v", name, measured, *limit)
	}
}

// requireSamples adds a violation for a limit that nothing was measured for.
func (report *Report) requireSamples(name string, sampleCount int, limit *float64) {
	if limit != nil && sampleCount == 0 {
		report.addViolation(false, "%s has no sample", name)
	}
}

func (report *Report) applyLimits(definition *workload.Workload) {
	expected := definition.Expected
	for _, name := range workload.CountNames {
		if value := expected.Counts[name]; value != nil && report.Counts[name] != *value {
			report.addViolation(true, "%s is %d, expected %d", name, report.Counts[name], *value)
		}
	}
	report.checkDuration("reset_max_ms", report.ResetMaxMs, expected.ResetMaxMs, promisedResetTimeout)
	report.checkDuration("vm_loss_reset_max_ms", report.VMLossResetMaxMs, expected.VMLossResetMaxMs, never)
	report.checkDuration("pause_delay_max_ms", report.PauseDelayMaxMs, expected.PauseDelayMaxMs, never)
	report.checkDuration("bulk_catch_up_max_ms", report.BulkCatchUpMaxMs, expected.BulkCatchUpMaxMs, never)
	report.checkDuration("connect_p99_ms", report.ConnectP99Ms, expected.ConnectP99Ms, never)
	report.requireSamples("connect_p99_ms", report.Connect.Count, expected.ConnectP99Ms)
	report.checkDuration("reconnect_max_ms", report.ReconnectMaxMs, expected.ReconnectMaxMs, never)
	report.checkDuration("drain_max_ms", report.DrainMaxMs, expected.DrainMaxMs, never)
	report.requireSamples("drain_max_ms", report.drainCount, expected.DrainMaxMs)
	report.checkDuration("transfer_gap_p99_ms", report.TransferGapP99Ms, expected.TransferGapP99Ms, promisedMaxStall)
	report.requireSamples("transfer_gap_p99_ms", report.TransferGap.Count, expected.TransferGapP99Ms)
	report.checkDuration("transfer_gap_max_ms", report.TransferGapMaxMs, expected.TransferGapMaxMs, promisedMaxStall)
	report.requireSamples("transfer_gap_max_ms", report.TransferGap.Count, expected.TransferGapMaxMs)
	report.checkDuration("reattach_gap_max_ms", report.ReattachGapMaxMs, expected.ReattachGapMaxMs, never)
	report.requireSamples("reattach_gap_max_ms", report.ReattachGap.Count, expected.ReattachGapMaxMs)
	report.checkDuration("failover_p999_ms", report.FailoverP999Ms, expected.FailoverP999Ms, never)
	report.requireSamples("failover_p999_ms", report.Failover.Count, expected.FailoverP999Ms)
	report.checkNumber("gateway_memory_per_session_max_kib", report.GatewayMemoryPerSessionMaxKiB, expected.GatewayMemoryPerSessionMaxKiB)
	for _, limits := range expected.Phases {
		index := slices.IndexFunc(report.Phases, func(phase PhaseReport) bool { return phase.Phase == limits.Phase })
		report.applyPhaseLimits(&report.Phases[index], definition.Timeline.Phases[index], limits)
	}
	report.Result = ResultPass
	if len(report.Violations) > 0 {
		report.Result = ResultFail
	}
}

func (report *Report) applyPhaseLimits(phase *PhaseReport, definition workload.Phase, limits workload.ExpectedPhase) {
	prefix := "phase " + phase.Phase + ": "
	if limit := limits.MigrationCountMin; limit != nil && phase.MigrationCount < *limit {
		report.addViolation(false, "%smigration_count is %d, expected at least %d", prefix, phase.MigrationCount, *limit)
	}
	if phase.MigrationCount > 0 || definition.MigrationsPerMinute > 0 {
		report.requireSamples(prefix+"stall_p99_ms", min(phase.ClientToGuest.Count, phase.GuestToClient.Count), limits.StallP99Ms)
		report.requireSamples(prefix+"stall_max_ms", phase.SampleCount, limits.StallMaxMs)
	}
	report.requireSamples(prefix+"unaffected_latency_p99_ms", phase.UnaffectedLatency.Count, limits.UnaffectedLatencyP99Ms)
	report.checkDuration(prefix+"stall_p99_ms", phase.StallP99Ms, limits.StallP99Ms, promisedMaxStall)
	report.checkDuration(prefix+"stall_max_ms", phase.StallMaxMs, limits.StallMaxMs, promisedMaxStall)
	report.checkDuration(prefix+"unaffected_latency_p99_ms", phase.UnaffectedLatencyP99Ms, limits.UnaffectedLatencyP99Ms, never)
	report.checkNumber(prefix+"refusal_fraction_max", phase.RefusalFractionMax, limits.RefusalFractionMax)
}
