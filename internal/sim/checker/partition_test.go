package checker

import (
	"testing"

	"github.com/ovgate/ovgate/internal/sim/record"
)

// addPartition cuts host off from 10 to 20 s. The scenario's VM starts on host-0.
func (s *scenario) addPartition(host string) {
	s.input.VMs[0].FirstHost = "host-0"
	s.input.Faults = append(s.input.Faults, Fault{Type: FaultHostPartition, Hosts: []string{host}, Start: toTime(10000), End: toTime(20000)})
}

func TestPartitionExemptsOnlyItsFirstAssignments(t *testing.T) {
	for name, test := range map[string]struct {
		host                   string
		startMs, expectedCount int64
		hasMoved               bool
	}{
		"at_the_start":     {"host-0", 9900, 0, false},
		"before":           {"host-0", 7000, 1, false},
		"after_3_s":        {"host-0", 13001, 1, false},
		"other_host":       {"host-1", 10100, 1, false},
		"moved_to_it":      {"host-1", 10100, 0, true},
		"moved_away_first": {"host-0", 10100, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.addPartition(test.host)
			if test.hasMoved {
				s.addPause(1000, 1100)
				s.input.Pauses[0].Destination = "host-1"
			}
			s.input.Assignments = []Assignment{{Gateway: "gateway-0", SessionID: "id", ClientEndpoint: "client", Tenant: "tenant", Target: "vm"}}
			s.attemptSession(s.newSlot(), test.startMs, test.startMs+2000, func(attempt *record.Attempt) {
				attempt.Code, attempt.GatewayDials[0].ClientEndpoint = "ingress_unavailable", "client"
			})
			s.check(map[string]int64{countAssignmentsWithoutCoverage: test.expectedCount})
		})
	}
}

func TestRecoveryCountsFromTheEndOfAPartition(t *testing.T) {
	for _, test := range []struct {
		toGuestMs, toClientMs int64
		expectedLateCount     int
	}{{2000, 2000, 0}, {2001, 100, 1}, {100, 2001, 1}} {
		s := newScenario(t)
		s.addPartition("host-0")
		s.addPause(8000, 8100)
		s.input.Pauses[0].Aborted = true
		s.openSession(interactive, 0).addFrame(record.Client, 11000, 20000+test.toGuestMs).addFrame(record.Guest, 11000, 20000+test.toClientMs).closeInVerification()
		report := s.check(nil)
		expectEqual(t, "RecoveryToGuest.Max", report.RecoveryToGuest.Max, Milliseconds(test.toGuestMs))
		expectEqual(t, "RecoveryToClient.Max", report.RecoveryToClient.Max, Milliseconds(test.toClientMs))
		expectEqual(t, "the number of late recoveries", len(report.Examples["late_recoveries"]), test.expectedLateCount)
		expectEqual(t, "UnaffectedLatency.Max", report.Phases[0].UnaffectedLatency.Max, 1)
		expectStalls(t, report, "client_to_guest", Milliseconds(test.toGuestMs))
	}
}

func TestCommitAcrossAPartitionIsNoStallButTheAgentsWaitIs(t *testing.T) {
	for host, expected := range map[string]Milliseconds{"host-1": 1050, "host-2": 13050} {
		s := newScenario(t)
		s.addPartition(host)
		s.addPause(9900, 10000)
		pause := &s.input.Pauses[0]
		pause.Destination = "host-1"
		pause.DecisionTime, pause.RunningTime = toTime(22000), toTime(23000)
		s.openSession(interactive, 0).addFrame(record.Client, 9950, 23050).closeInVerification()
		expectStalls(t, s.check(nil), "client_to_guest", expected)
	}
}

func TestRecoveryOfADownloadIsItsLongestGap(t *testing.T) {
	s := newScenario(t)
	s.addPartition("host-0")
	s.openSession(bulk, 0).addFrame(record.Guest, 11000, 20100).addFrame(record.Guest, 11010, 40100).closeInVerification()
	report := s.check(nil)
	expectEqual(t, "RecoveryToClient.Max", report.RecoveryToClient.Max, 20000)
	expectEqual(t, "the number of late recoveries", len(report.Examples["late_recoveries"]), 1)
}
