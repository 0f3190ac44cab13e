package checker

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

func TestWindowHoldsUndeliveredFramesFiveSecondsAndTheDeferredProbe(t *testing.T) {
	s := newScenario(t)
	s.addPause(1000, 1100)
	s.openSession(interactive, 0).
		addFrame(record.Client, 100, 900).   // Before the pause.
		addFrame(record.Client, 1010, 1107). // Counts from the resume.
		addFrame(record.Client, 6000, 6009).
		addFrame(record.Client, 6200, 6700). // After the window.
		addFrame(record.Guest, 1050, 1103).
		addTaggedFrame(record.Guest, 15000, 15040, 1).
		closeInVerification()
	s.openSession(backpressure, 0).addFrame(record.Guest, 1000, 9000).closeInVerification()
	s.openSession(interactive, 1101).closeInVerification()
	report := s.check(nil)
	expectStalls(t, report, "client_to_guest", 9)
	expectStalls(t, report, "guest_to_client", 40)
	expectEqual(t, "stall_p99_ms", report.Phases[0].StallP99Ms, 40)
	expectEqual(t, "unaffected latency", report.Phases[0].UnaffectedLatency, Distribution{Count: 6, P50: 1, P99: 800, Max: 800})
}

func TestLaterBlackoutsAndFreezesAreSubtractedOnce(t *testing.T) {
	s := newScenario(t)
	s.addPause(1000, 1100)
	s.addPause(1120, 1400)
	s.addFault(workload.FaultGatewayFreeze, 1300, 2300)
	s.openSession(interactive, 0).addFrame(record.Client, 1050, 2305).addFrame(record.Guest, 1200, 2302).closeInVerification()
	report := s.check(nil)
	expectStalls(t, report, "client_to_guest", 25, 5)
	expectStalls(t, report, "guest_to_client", 0, 2)
	expectEqual(t, "empty_sample_count", report.Phases[0].EmptySampleCount, 1)
}

func TestBulkSampleIsTheLongestGapAndCatchUpExcludesTheBlackout(t *testing.T) {
	s := newScenario(t)
	s.addPause(1000, 1500)
	session := s.openSession(bulk, 0)
	for index, deliveredMs := range []int64{1510, 1540, 2240, 2250, 2260, 2270} {
		session.addFrame(record.Guest, 1000+250*int64(index), deliveredMs)
	}
	session.closeInVerification()
	report := s.check(nil)
	expectStalls(t, report, "guest_to_client", 700)
	// At 1540 ms the oldest frame is 40 ms behind.
	expectEqual(t, "bulk_catch_up_max_ms", report.BulkCatchUpMaxMs, 0)

	s = newScenario(t)
	s.addPause(1000, 1500)
	s.openSession(bulk, 0).addFrame(record.Client, 1000, 2000).addFrame(record.Client, 1500, 2600).addFrame(record.Client, 2500, 2610).closeInVerification()
	expectEqual(t, "bulk_catch_up_max_ms", s.check(nil).BulkCatchUpMaxMs, 600)
}

func TestMissingFrameIsInfiniteUnlessAFaultOrClientResetEndedTheSession(t *testing.T) {
	s := newScenario(t)
	s.input.Workload.Expected.Phases = []workload.ExpectedPhase{{Phase: "first", StallMaxMs: new(200.0)}}
	s.addPause(1000, 1100)
	s.openSession(interactive, 0).addFrame(record.Client, 1050, notDelivered).addFrame(record.Guest, 1050, 1101).closeInVerification()
	s.openSession(interactive, 0).addFrame(record.Client, 1050, notDelivered).
		addEvent(record.Client, record.EventAborted, 1060).addEvent(record.Guest, record.EventReset, 1101)
	report := s.check(map[string]int64{countWrongBytes: 100})
	expectStalls(t, report, "client_to_guest", Infinite)
	expectEqual(t, "dropped_sample_count", report.Phases[0].DroppedSampleCount, 2)
	expectEqual(t, "expected_sample_count", report.ExpectedSampleCount, 4)
	expectEqual(t, "violations", strings.Join(report.Violations, "|"), "promise: phase first: stall_max_ms is inf, expected at most 200")

	var encoded, samples bytes.Buffer
	var decoded struct {
		Result string
		Phases []struct {
			StallMaxMs float64 `json:"stall_max_ms"`
		}
	}
	if err := report.WriteJSON(&encoded); err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(encoded.Bytes(), &decoded); err != nil || decoded.Result != ResultFail || decoded.Phases[0].StallMaxMs < 1e300 {
		t.Errorf("decoded report is %+v with error %v", decoded, err)
	}
	if err := report.WriteSamples(&samples); err != nil || strings.Count(samples.String(), "\n") != 3 {
		t.Errorf("samples are %q with error %v, expected a header and 2 rows", samples.String(), err)
	}
}

func TestSampleMovesToTheLaterPhaseOnlyWithAFault(t *testing.T) {
	for faultMs, expectedPhase := range map[int64]int{secondPhaseMs + 1000: 1, secondPhaseMs + 9000: 0} {
		s := newScenario(t)
		s.addPause(secondPhaseMs-1000, secondPhaseMs-900)
		s.addFault(workload.FaultNetworkChange, faultMs, faultMs+1000)
		s.openSession(interactive, 0).closeInVerification()
		report := s.check(nil)
		expectEqual(t, "sample_count", report.Phases[expectedPhase].SampleCount, 2)
		expectEqual(t, "migration_count", report.Phases[0].MigrationCount, 1)
	}
}

func TestHotVMsCountForTheMaximumOnly(t *testing.T) {
	s := newScenario(t)
	s.input.VMs[0].Hot = true
	s.input.Workload.Expected.Phases = []workload.ExpectedPhase{{Phase: "first", StallP99Ms: new(10.0), StallMaxMs: new(200.0), MigrationCountMin: new(2)}}
	s.addPause(1000, 1100)
	s.openSession(interactive, 0).addFrame(record.Client, 1050, 1400).closeInVerification()
	report := s.check(nil)
	expectEqual(t, "hot VMs' p99", report.Phases[0].HotVMs.P99, 300)
	expectEqual(t, "violations", strings.Join(report.Violations, "|"),
		"goal: phase first: migration_count is 1, expected at least 2|goal: phase first: stall_p99_ms has no sample|goal: phase first: stall_max_ms is 300.000, expected at most 200")
}

func TestPercentilesEqualThoseOfASort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for count := 1; count < 500; count++ {
		values := make([]int64, count)
		for index := range values {
			values[index] = random.Int64N(int64(1 + count*(count%3)))
		}
		sorted := slices.Sorted(slices.Values(values))
		getPercentile := func(percent int) Milliseconds {
			rank := 1
			for rank*100 < count*percent {
				rank++
			}
			return toMilliseconds(sorted[rank-1])
		}
		expectEqual(t, "distribution", summarizeDurations(values), Distribution{count, getPercentile(50), getPercentile(99), getPercentile(100)})
	}
}

func TestUndeliveredFrameCountsUntilTheFaultOrClientReset(t *testing.T) {
	for name, endSession := range map[string]func(*testSession){
		"gateway_kill": func(session *testSession) {
			session.addFault(workload.FaultGatewayKill, 61100, 70000)
			session.resetSides(61101, 64000)
		},
		"vm_loss": func(session *testSession) {
			session.input.VMs[0].GoneTime = toTime(61100)
			session.addEvent(record.Client, record.EventReset, 64000)
		},
		"client_reset": func(session *testSession) {
			session.addEvent(record.Client, record.EventAborted, 61100).addEvent(record.Guest, record.EventReset, 61101)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.addPause(1000, 1100)
			endSession(s.openSession(bulk, 0).
				addFrame(record.Client, 800, notDelivered).addFrame(record.Guest, 1050, 2100).addFrame(record.Guest, 1060, notDelivered))
			report := s.check(nil)
			expectStalls(t, report, "client_to_guest", 60000)
			expectStalls(t, report, "guest_to_client", 59000)
			expectEqual(t, "bulk_catch_up_max_ms", report.BulkCatchUpMaxMs, 59900)
			expectEqual(t, "truncated_sample_count of the pause's phase", report.Phases[0].TruncatedSampleCount, 2)
		})
	}
}
