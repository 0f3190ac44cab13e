package checker

import (
	"net/netip"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

func TestGatewayFaultOutcomes(t *testing.T) {
	const kill, freeze = workload.FaultGatewayKill, workload.FaultGatewayFreeze
	hang, loss := map[string]int64{countSilentHangs: 1}, map[string]int64{countLostSessions: 1}
	resetAt := func(clientMs, guestMs int64) func(*testSession) {
		return func(session *testSession) { session.resetSides(clientMs, guestMs) }
	}
	// Each fault starts at 10 s.
	tests := map[string]struct {
		faultType      workload.FaultType
		endMs          int64
		play           func(*testSession)
		expectedCounts map[string]int64
		expectedReset  Milliseconds
	}{
		"reset_in_time":       {kill, 20000, resetAt(10001, 13500), nil, 3500},
		"late_at_the_guest":   {kill, 20000, resetAt(10001, 15001), hang, 5001},
		"late_at_the_client":  {workload.FaultGatewayMachineLoss, 20000, resetAt(16000, 13000), hang, 6000},
		"lost_before_it":      {kill, 20000, resetAt(9999, 10500), loss, 0},
		"no_reset":            {kill, 20000, func(session *testSession) { session.addEvent(record.Client, record.EventReset, 10001) }, hang, Infinite},
		"short_freeze_resets": {freeze, 11500, resetAt(11600, 11600), loss, 0},
		"short_freeze":        {freeze, 11500, (*testSession).closeInVerification, nil, 0},
		"medium_freeze":       {freeze, 13500, (*testSession).closeInVerification, nil, 0},
		"medium_freeze_reset": {freeze, 13500, resetAt(13400, 13400), nil, 3400},
		"medium_then_lost":    {freeze, 13500, resetAt(30000, 30000), loss, 0},
		"survives_long":       {freeze, 20000, (*testSession).closeInVerification, hang, 90010},
		"guest_in_blackout": {kill, 20000, func(session *testSession) {
			session.addPause(9000, 40000)
			session.resetSides(10001, 40100)
		}, nil, 100},
		"prefix": {kill, 20000, func(session *testSession) {
			session.addFrame(record.Client, 9990, notDelivered).resetSides(10001, 13000)
		}, nil, 3000},
		"false_eof": {kill, 20000, func(session *testSession) {
			session.addEvent(record.Client, record.EventFINReceived, 10001).resetSides(10002, 13000)
		}, map[string]int64{countFalseEndOfStream: 1}, 3000},
		"byte_after_reset": {freeze, 20000, func(session *testSession) {
			session.addFrame(record.Client, 9990, 20001).resetSides(13000, 20002)
		}, map[string]int64{countWrongBytes: 100, countSilentHangs: 1}, 10002},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.addFault(test.faultType, 10000, test.endMs)
			test.play(s.openSession(interactive, 0))
			expectEqual(t, "reset_max_ms", s.check(test.expectedCounts).ResetMaxMs, test.expectedReset)
		})
	}
}

func TestFaultExcusesNeitherOtherGatewaysNorLaterSessions(t *testing.T) {
	s := newScenario(t)
	s.addFault(workload.FaultGatewayKill, 10000, 20000)
	s.attemptSession(s.newSlot(), 0, 0, useOtherGateway).resetSides(10001, 10001)
	s.openSession(interactive, 21000).resetSides(22000, 22000)
	s.check(map[string]int64{countLostSessions: 2})
}

func TestScheduledDurationDecidesWhetherAFreezeIsHarmless(t *testing.T) {
	s := newScenario(t)
	s.input.Workload.Faults = []workload.Fault{{AtS: 10, Type: workload.FaultGatewayFreeze, DurationS: 1.5}}
	s.addFault(workload.FaultGatewayFreeze, 10000, 11503)
	s.openSession(interactive, 0).resetSides(11600, 11600)
	s.check(map[string]int64{countLostSessions: 1})
}

func TestVMLossResetExcludesTheOutage(t *testing.T) {
	s := newScenario(t)
	s.input.VMs[0].GoneTime = toTime(10000)
	s.addFault(workload.FaultControlPlaneOutage, 11000, 26000)
	s.openSession(interactive, 0).addFrame(record.Client, 10500, notDelivered).addEvent(record.Client, record.EventReset, 31000)
	expectEqual(t, "vm_loss_reset_max_ms", s.check(nil).VMLossResetMaxMs, 6000)

	s = newScenario(t)
	s.input.VMs[0].GoneTime = toTime(10000)
	s.openSession(interactive, 0)
	expectEqual(t, "vm_loss_reset_max_ms", s.check(map[string]int64{countSilentHangs: 1}).VMLossResetMaxMs, Infinite)
}

func TestReconnectCountsFromTheEndOfTheOutageWithoutBlackouts(t *testing.T) {
	s := newScenario(t)
	s.addFault(workload.FaultGatewayKill, 10000, 40000)
	s.addFault(workload.FaultControlPlaneOutage, 9000, 20000)
	s.addPause(20100, 20600)
	first := s.openSession(interactive, 0)
	first.resetSides(10001, 13000)
	s.attemptSession(record.SessionID{Slot: first.id.Slot, Generation: 2}, 20050, 20998, useOtherGateway).closeInVerification()
	expectEqual(t, "reconnect_max_ms", s.check(nil).ReconnectMaxMs, 500)
}

func TestAttempts(t *testing.T) {
	s := newScenario(t)
	s.addPause(1000, 31000)
	s.addFault(workload.FaultNetworkChange, secondPhaseMs, secondPhaseMs+1)
	refuse := func(attempt *record.Attempt) { attempt.Code = "ingress_unavailable" }
	s.attemptSession(s.newSlot(), 990, 31008, useOtherGateway).closeInVerification()
	s.attemptSession(s.newSlot(), 1000, 32000, refuse)
	s.attemptSession(s.newSlot(), secondPhaseMs, secondPhaseMs+500, useOtherGateway).closeInVerification()
	s.attemptSession(s.newSlot(), secondPhaseMs, secondPhaseMs+10001, refuse)
	s.attemptSession(s.newSlot(), secondPhaseMs, secondPhaseMs+1, func(attempt *record.Attempt) { attempt.Code = "resource_exhausted" })
	report := s.check(map[string]int64{countSilentHangs: 1})
	expectEqual(t, "connect_p99_ms", report.ConnectP99Ms, 20)
	expectEqual(t, "refusal fraction", report.Phases[0].RefusalFractionMax, 0.5)
	expectEqual(t, "refusal_count with two codes", report.Phases[1].RefusalCount, 2)
}

func TestLateStartOfAnAttemptExtendsNoExemption(t *testing.T) {
	s := newScenario(t)
	s.addFault(workload.FaultGatewayMachineLoss, 10000, 30000)
	s.attemptSession(s.newSlot(), 14000, 16300, func(attempt *record.Attempt) {
		dials := attempt.GatewayDials
		useOtherGateway(attempt)
		attempt.StartTime = attempt.ScheduledTime + int64(2*time.Second)
		attempt.GatewayDials, dials[0].Time = dials, attempt.StartTime
	}).closeInVerification()
	s.openSession(interactive, 31000).closeInVerification() // It tells the checker the endpoint of gateway-0.
	s.check(map[string]int64{countAssignmentsWithoutCoverage: 1})
}

func TestAssignments(t *testing.T) {
	s := newScenario(t)
	s.addFault(workload.FaultGatewayMachineLoss, 10000, 30000)
	s.addFault(workload.FaultGatewayDrain, 60000, 60000)
	for _, startMs := range []int64{14000, 16000, 31000} {
		s.attemptSession(s.newSlot(), startMs, startMs+300, func(attempt *record.Attempt) {
			dials := attempt.GatewayDials
			useOtherGateway(attempt)
			attempt.GatewayDials = dials
		}).closeInVerification()
	}
	s.attemptSession(s.newSlot(), 59999, 60500, func(*record.Attempt) {}).closeInVerification()
	s.openSession(interactive, 60001).closeInVerification()
	s.check(map[string]int64{countAssignmentsWithoutCoverage: 1, countAssignmentsToDrainingGateway: 1})
}

func TestAddressReuseIsPrematureUntilTheGuestsReset(t *testing.T) {
	for leaseMs, expectedCount := range map[int64]int64{12000: 1, 14000: 0} {
		s := newScenario(t)
		s.addFault(workload.FaultGatewayKill, 10000, 11000)
		s.openSession(interactive, 0).resetSides(10001, 13000)
		s.input.AddressLeases = []AddressLease{{Address: netip.MustParseAddr("198.19.240.1"), Incarnation: 9, Time: toTime(leaseMs)}}
		s.check(map[string]int64{countPrematureAddressReuses: expectedCount})
	}
}

func TestVerificationCounts(t *testing.T) {
	s := newScenario(t)
	s.input.LeakedAddresses, s.input.MisdeliveredBytes, s.input.Workload.Sessions.ConcurrentCount = 2, 3, 2
	s.openSession(interactive, 0).addEvent(record.Client, record.EventAborted, 500)
	report := s.check(map[string]int64{countUnreachableOverlays: 1, countLeakedSessions: 1, countLeakedAddresses: 2, countMisdeliveredBytes: 3})
	expectEqual(t, "violation", report.Violations[0], "goal: only 1 of concurrent_count 2 ever had a working session")
}

func TestLaterOutageDoesNotExcuseASlowReconnect(t *testing.T) {
	s := newScenario(t)
	s.addFault(workload.FaultGatewayKill, 10000, 60000)
	s.addFault(workload.FaultControlPlaneOutage, 40001, 45000)
	first := s.openSession(interactive, 0)
	first.resetSides(10001, 13000)
	s.attemptSession(record.SessionID{Slot: first.id.Slot, Generation: 2}, 45100, 45200, useOtherGateway).closeInVerification()
	expectEqual(t, "reconnect_max_ms", s.check(nil).ReconnectMaxMs, 30000)
}

func TestAcceptedAttemptThatFailsHadNoCoverage(t *testing.T) {
	// gateway-0 accepts an attempt that lasts from 10 s to 12 s.
	for name, test := range map[string]struct {
		change        func(*scenario, *record.Attempt)
		expectedCount int64
	}{
		"failed":           {func(*scenario, *record.Attempt) {}, 1},
		"refused":          {func(s *scenario, _ *record.Attempt) { s.input.Assignments = nil }, 0},
		"opened":           {func(_ *scenario, attempt *record.Attempt) { attempt.Code, attempt.ProductID = "", "id" }, 0},
		"opened_elsewhere": {func(_ *scenario, attempt *record.Attempt) { attempt.Code, attempt.ProductID = "", "other" }, 1},
		"published": {func(_ *scenario, attempt *record.Attempt) {
			attempt.Code, attempt.ProductID = "", "client"
			attempt.IsPublished = true
		}, 0},
		"vm_gone":        {func(s *scenario, _ *record.Attempt) { s.input.VMs[0].GoneTime = toTime(11000) }, 0},
		"vm_gone_later":  {func(s *scenario, _ *record.Attempt) { s.input.VMs[0].GoneTime = toTime(12001) }, 1},
		"vm_paused":      {func(s *scenario, _ *record.Attempt) { s.addPause(9000, 13000) }, 0},
		"vm_resumed":     {func(s *scenario, _ *record.Attempt) { s.addPause(9000, 11000) }, 1},
		"gateway_killed": {func(s *scenario, _ *record.Attempt) { s.addFault(workload.FaultGatewayKill, 11000, 20000) }, 0},
		"killed_later":   {func(s *scenario, _ *record.Attempt) { s.addFault(workload.FaultGatewayKill, 12001, 20000) }, 1},
		"restarted":      {func(s *scenario, _ *record.Attempt) { s.addFault(workload.FaultGatewayKill, 4999, 6000) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.input.Assignments = []Assignment{{Gateway: "gateway-0", SessionID: "id", ClientEndpoint: "client", Tenant: "tenant", Target: "vm"}}
			var isOpened bool
			session := s.attemptSession(s.newSlot(), 10000, 12000, func(attempt *record.Attempt) {
				attempt.Code, attempt.GatewayDials[0].ClientEndpoint = "ingress_unavailable", "client"
				test.change(s, attempt)
				isOpened = attempt.Code == ""
			})
			if isOpened {
				session.closeInVerification()
			}
			s.check(map[string]int64{countAssignmentsWithoutCoverage: test.expectedCount})
		})
	}
}

func TestFallbackDialCountsOnlyIfAccepted(t *testing.T) {
	for isAccepted, expectedCount := range map[bool]int64{false: 0, true: 1} {
		s := newScenario(t)
		s.addFault(workload.FaultGatewayControlPartition, 10000, 30000)
		s.openSession(interactive, 0).closeInVerification()
		s.attemptSession(s.newSlot(), 16000, 16300, func(attempt *record.Attempt) {
			dials := attempt.GatewayDials
			dials[0].IsFallback = true
			if !isAccepted {
				useOtherGateway(attempt)
			}
			attempt.GatewayDials = dials
		}).closeInVerification()
		s.check(map[string]int64{countAssignmentsWithoutCoverage: expectedCount})
	}
}

func TestAcceptedFallbackTicketCountsBesideASecondDial(t *testing.T) {
	for isSameGateway, expectedCount := range map[bool]int64{false: 1, true: 0} {
		s := newScenario(t)
		s.addFault(workload.FaultGatewayControlPartition, 10000, 16000)
		s.openSession(interactive, 0).closeInVerification()
		s.attemptSession(s.newSlot(), 15900, 16300, func(attempt *record.Attempt) {
			secondDial := record.GatewayDial{Endpoint: "192.0.2.1:1", Time: toTime(16100)}
			if isSameGateway {
				secondDial.Endpoint = attempt.GatewayDials[0].Endpoint
			}
			attempt.GatewayDials[0].IsFallback = true
			attempt.GatewayDials = append(attempt.GatewayDials, secondDial)
		}).closeInVerification()
		s.check(map[string]int64{countAssignmentsWithoutCoverage: expectedCount})
	}
}

func TestFallbackTicketCountsAtTheGatewaysTime(t *testing.T) {
	for acceptTime, expectedCount := range map[int64]int64{toTime(15999): 1, toTime(16200): 0} {
		s := newScenario(t)
		s.addFault(workload.FaultGatewayControlPartition, 10000, 16000)
		s.openSession(interactive, 0).closeInVerification()
		s.attemptSession(s.newSlot(), 15900, 16300, func(attempt *record.Attempt) {
			attempt.GatewayDials[0].IsFallback = true
			attempt.ProductID = "id"
		}).closeInVerification()
		s.input.Assignments = []Assignment{{Gateway: "gateway-0", SessionID: "id", Time: acceptTime}}
		s.check(map[string]int64{countAssignmentsWithoutCoverage: expectedCount})
	}
}
