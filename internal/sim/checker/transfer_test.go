package checker

import (
	"regexp"
	"slices"
	"testing"

	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// openMovedSession opens a session through gateway-0 that moves to gateway-1 at transferMs.
func (s *scenario) openMovedSession(transferMs int64) *testSession {
	id := s.newSlot()
	// Both gateways record it.
	for _, delayMs := range []int64{3, 0} {
		s.input.Transfers = append(s.input.Transfers, Transfer{SessionID: id.String(), Successor: "gateway-1", Term: 2, Time: toTime(transferMs + delayMs)})
	}
	return s.attemptSession(id, 0, 0, func(attempt *record.Attempt) { attempt.ProductID = id.String() })
}

func expectViolationPatterns(t *testing.T, report *Report, patterns ...string) {
	t.Helper()
	if !slices.EqualFunc(report.Violations, patterns, func(violation, pattern string) bool { return regexp.MustCompile(pattern).MatchString(violation) }) {
		t.Errorf("violations are %q, expected %q", report.Violations, patterns)
	}
}

func TestOnlyTheHoldersLossEndsAMovedSession(t *testing.T) {
	hang, loss := map[string]int64{countSilentHangs: 1}, map[string]int64{countLostSessions: 1}
	const survives = -1
	// The session moves at 10 s.
	for name, test := range map[string]struct {
		killed          string
		killMs, resetMs int64
		expectedCounts  map[string]int64
	}{
		"former_holder_survived":    {"gateway-0", 20000, survives, nil},
		"former_holder_resets":      {"gateway-0", 20000, 23000, loss},
		"new_holder_resets":         {"gateway-1", 20000, 23000, nil},
		"new_holder_resets_late":    {"gateway-1", 20000, 25001, hang},
		"successor_before_transfer": {"gateway-1", 5000, 10500, loss},
		"during_transfer_survived":  {"gateway-0", 10100, survives, nil},
		"during_transfer_resets":    {"gateway-0", 10100, 13000, nil},
		"during_transfer_late":      {"gateway-1", 9900, 16000, hang},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.input.Faults = []Fault{{Type: workload.FaultGatewayKill, Gateway: test.killed, Start: toTime(test.killMs), End: toTime(test.killMs + 1000)}}
			if session := s.openMovedSession(10000); test.resetMs == survives {
				session.closeInVerification()
			} else {
				session.resetSides(test.resetMs, test.resetMs)
			}
			expectEqual(t, "transfer_count", s.check(test.expectedCounts).Traffic.TransferCount, 1)
		})
	}
}

func TestNoPlannedEventExcusesALoss(t *testing.T) {
	for _, faultType := range []workload.FaultType{workload.FaultGatewayTransferDrain, workload.FaultGatewayTerminate, workload.FaultClientConnectionReset, workload.FaultClientAddressChange} {
		s := newScenario(t)
		s.addFault(faultType, 10000, 11000)
		s.openMovedSession(10100).resetSides(10200, 10200)
		expectEqual(t, "transfer_gap_max_ms", s.check(map[string]int64{countLostSessions: 1}).TransferGapMaxMs, Infinite)
	}
}

func TestGapsOfTransfersAndClientFaults(t *testing.T) {
	s := newScenario(t)
	s.input.Workload.Expected.TransferGapP99Ms, s.input.Workload.Expected.TransferGapMaxMs, s.input.Workload.Expected.ReattachGapMaxMs = new(250.0), new(2000.0), new(500.0)
	s.addPause(30000, 31000)
	s.openMovedSession(10000).addFrame(record.Client, 9950, 10070).addFrame(record.Guest, 10010, 10050).addFrame(record.Guest, 15000, 15900).closeInVerification()
	s.openMovedSession(20000).addFrame(record.Guest, 19000, 21100).closeInVerification()
	s.openMovedSession(30500).addFrame(record.Client, 30400, 31030).closeInVerification()
	s.openMovedSession(40000).addFrame(record.Client, 39000, 39001).closeInVerification()
	s.openSession(interactive, 0).addEvent(record.Client, record.EventInterrupted, 50000).addFrame(record.Client, 50100, 50700).closeInVerification()
	report := s.check(nil)
	expectEqual(t, "transfer_gap", report.TransferGap, Distribution{Count: 3, P50: 120, P99: 2100, Max: 2100})
	expectViolationPatterns(t, report, `^promise: transfer_gap_p99_ms is 2100`, `^promise: transfer_gap_max_ms is 2100`, `^goal: reattach_gap_max_ms is 600`)
}

func TestTransferLimitsNeedSamples(t *testing.T) {
	s := newScenario(t)
	expected := &s.input.Workload.Expected
	expected.DrainMaxMs, expected.TransferGapP99Ms, expected.TransferGapMaxMs, expected.ReattachGapMaxMs = new(1.0), new(1.0), new(1.0), new(1.0)
	expectViolationPatterns(t, s.check(nil), "drain_max_ms has no sample", "transfer_gap_p99_ms has no sample", "transfer_gap_max_ms has no sample", "reattach_gap_max_ms has no sample")
}

func TestTransferDrainMustEmptyTheGateway(t *testing.T) {
	s := newScenario(t)
	s.input.Workload.Expected.DrainMaxMs = new(10000.0)
	s.input.Faults = []Fault{{
		Type: workload.FaultGatewayTransferDrain, Gateway: "gateway-0", RequestTime: toTime(10000), Start: toTime(10100), End: toTime(20500), UndrainTime: toTime(30000),
	}}
	s.openMovedSession(11000).closeInVerification()
	s.openSession(interactive, 0).closeInVerification()
	s.openSession(interactive, 25000).closeInVerification()
	s.openSession(interactive, 30001).closeInVerification()
	report := s.check(map[string]int64{countAssignmentsToDrainingGateway: 1})
	expectEqual(t, "transfer_count", report.Faults[0].TransferCount, 1)
	expectViolationPatterns(t, report, `^promise: gateway-0 had 1 sessions when its gateway_transfer_drain ended`, `^goal: drain_max_ms is 10500`)
}

func TestRebalancingMustEvenOutTheCounts(t *testing.T) {
	for movedCount, expected := range map[int][]string{47: nil, 46: {`^goal: after the rebalancing .* gateway-0 had 54 sessions and another gateway 46`}} {
		s := newScenario(t)
		s.input.Faults = []Fault{{Type: workload.FaultGatewayRebalance, Start: toTime(10000), End: toTime(12000), ReadyGateways: []string{"gateway-0", "gateway-1"}}}
		for index := range 100 {
			if index < movedCount {
				s.openMovedSession(11000).closeInVerification()
			} else {
				s.openSession(interactive, 0).closeInVerification()
			}
		}
		expectViolationPatterns(t, s.check(nil), expected...)
	}
}
