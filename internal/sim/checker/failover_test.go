package checker

import (
	"testing"

	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

func TestFailoverCountsFromTheVerdict(t *testing.T) {
	const none = -1
	// The holder is killed at 10 s, and has its verdict at 13 s.
	for name, test := range map[string]struct {
		failoverMs, resetMs int64
		expectedCounts      map[string]int64
		expectedViolations  []string
	}{
		"in_time":              {14900, none, nil, nil},
		"late":                 {15100, none, nil, []string{"failover_p999_ms is 2100"}},
		"at_the_limit":         {50000, none, nil, []string{"failover_p999_ms is 37000"}},
		"after_the_limit":      {50001, none, map[string]int64{countSilentHangs: 1}, []string{"failover_p999_ms is 37001"}},
		"reset":                {none, 20000, nil, []string{"failover_p999_ms is inf"}},
		"reset_after_failover": {13500, 20000, map[string]int64{countLostSessions: 1}, nil},
		"hang":                 {none, 50001, map[string]int64{countSilentHangs: 1}, []string{"failover_p999_ms is inf"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.input.Workload.Sessions.Failover = true
			s.input.Workload.Expected.ResetMaxMs, s.input.Workload.Expected.ReconnectMaxMs, s.input.Workload.Expected.FailoverP999Ms = nil, nil, new(2000.0)
			s.input.Faults = []Fault{{Type: workload.FaultGatewayKill, Gateway: "gateway-0", Start: toTime(10000), End: toTime(11000)}}
			s.input.Verdicts = []Verdict{{"gateway-0", toTime(5000)}, {"gateway-1", toTime(12000)}, {"gateway-0", toTime(13020)}, {"gateway-0", toTime(13000)}}
			id := s.newSlot()
			session := s.attemptSession(id, 0, 0, func(attempt *record.Attempt) { attempt.ProductID = id.String() })
			if test.failoverMs != none {
				s.input.Transfers = []Transfer{{SessionID: id.String(), Successor: "gateway-1", Term: 2, Time: toTime(test.failoverMs), IsFailover: true}}
			}
			if test.resetMs == none {
				session.closeInVerification()
			} else {
				session.resetSides(test.resetMs, test.resetMs)
			}
			expectViolationPatterns(t, s.check(test.expectedCounts), test.expectedViolations...)
		})
	}
}
