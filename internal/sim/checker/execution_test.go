package checker

import (
	"strings"
	"testing"

	"github.com/ovgate/ovgate/internal/sim/workload"
)

func expectViolations(t *testing.T, report *Report, expected ...string) {
	t.Helper()
	expectEqual(t, "violations", strings.Join(report.Violations, "|"), strings.Join(expected, "|"))
}

func TestNinetyFivePercentMustBeOpenOutsideFaults(t *testing.T) {
	const afterRampUp = "goal: only 18 of concurrent_count 20 were open 2s after the ramp-up, expected at least 95%"
	const atPhaseEnd = "goal: only 18 of concurrent_count 20 were open at the end of phase first, expected at least 95%"
	for name, test := range map[string]struct {
		lateCount int
		lateMs    int64
		hasFault  bool
		expected  []string
	}{
		"five_percent_late": {1, secondPhaseMs, false, nil},
		"just_in_time":      {2, 1998, false, nil},
		"late_for_ramp_up":  {2, 1999, false, []string{afterRampUp}},
		"late_for_phase":    {2, secondPhaseMs, false, []string{afterRampUp, atPhaseEnd}},
		"phase_with_fault":  {2, secondPhaseMs, true, []string{afterRampUp}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.input.Workload.Sessions.ConcurrentCount = 20
			if test.hasFault {
				s.addFault(workload.FaultNetworkChange, 10000, 11000)
			}
			for range 20 - test.lateCount {
				s.openSession(interactive, -500).closeInVerification()
			}
			for range test.lateCount {
				s.openSession(interactive, test.lateMs).closeInVerification()
			}
			expectViolations(t, s.check(nil), test.expected...)
		})
	}
}

func TestLimitWithoutSampleIsAViolation(t *testing.T) {
	s := newScenario(t)
	s.input.Workload.Timeline.Phases[0].MigrationsPerMinute = 1
	s.input.Workload.Expected.ConnectP99Ms = new(50.0)
	s.input.Workload.Expected.Phases = []workload.ExpectedPhase{
		{Phase: "first", StallMaxMs: new(200.0)},
		{Phase: "second", StallMaxMs: new(200.0), UnaffectedLatencyP99Ms: new(5.0)},
	}
	expectViolations(t, s.check(nil), "goal: connect_p99_ms has no sample",
		"goal: phase first: stall_max_ms has no sample", "goal: phase second: unaffected_latency_p99_ms has no sample")
}

func TestOnlyAnOutageOfItsHostsExcusesAFailedMigration(t *testing.T) {
	for outage, expectedCount := range map[HostOutage]int{
		{"source", toTime(1500), toTime(9000)}:   0,
		{"destination", toTime(0), toTime(1001)}: 0,
		{"destination", toTime(0), toTime(999)}:  1,
		{"source", toTime(2001), toTime(9000)}:   1,
		{"other", toTime(0), toTime(9000)}:       1,
	} {
		s := newScenario(t)
		s.input.FailedMigrations = []FailedMigration{{Source: "source", Destination: "destination", Start: toTime(1000), End: toTime(2000)}}
		s.input.HostOutages = []HostOutage{outage}
		if violations := s.check(nil).Violations; len(violations) != expectedCount {
			t.Errorf("violations with %+v are %q, expected %d", outage, violations, expectedCount)
		}
	}
}
