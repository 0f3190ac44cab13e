package traffic_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/traffic"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// These tests run the real worker, guest application and checker, and show that each defect in
// the path between client and guest makes the run fail with the right figure.

var (
	requestKind = workload.Kind{
		Name: "request", IngressType: workload.IngressSSH, StallClass: workload.StallInteractive, Sender: workload.SenderClient,
		IntervalMs: workload.NewConstant(20), MessageBytes: workload.NewConstant(100), ResponseBytes: workload.NewConstant(100),
	}
	silentKind = workload.Kind{Name: "silent", IngressType: workload.IngressSSH, StallClass: workload.StallInteractive}
	testVMs    = []traffic.VM{
		{Name: "a", Tenant: "one", Overlay: "one", Service: "front", Weight: 1},
		{Name: "b", Tenant: "one", Overlay: "one", Weight: 1},
		{Name: "a2", Tenant: "two", Overlay: "two", Weight: 1},
	}
)

type testRun struct {
	*traffic.Harness
	t     *testing.T
	input checker.Input
}

// newTestRun prepares sessionCount sessions of each kind, which start on the first VM.
func newTestRun(t *testing.T, sessionCount int, kinds ...workload.Kind) *testRun {
	t.Parallel()
	definition := &workload.Workload{
		Name:     t.Name(),
		Timeline: workload.Timeline{RampUpS: 0.02, Phases: []workload.Phase{{Name: "only", DurationS: 2}}, VerificationS: 4.5},
		Sessions: workload.Sessions{
			ConcurrentCount: sessionCount * len(kinds), Kinds: kinds,
			CloseModes: workload.CloseModes{ClientFIN: 0.25, GuestFIN: 0.25, HalfClose: 0.25, ClientReset: 0.25},
			Reconnect:  workload.Reconnect{ImmediateFraction: 0.5, InitialBackoffMs: 10, MaxBackoffMs: 40},
		},
		Probes:   workload.Probes{MessageBytes: workload.NewConstant(48), DeferredDelayS: workload.NewConstant(0.01)},
		Expected: workload.Expected{Counts: workload.ExpectedCounts{}},
	}
	for _, name := range workload.CountNames {
		definition.Expected.Counts[name] = new(int64)
	}
	var slots []traffic.Slot
	for index := range definition.Sessions.ConcurrentCount {
		slots = append(slots, traffic.Slot{Kind: index % len(kinds)})
	}
	setup := traffic.Setup{Seed: 7, Sessions: definition.Sessions, Probes: definition.Probes, RecordDirectory: t.TempDir()}
	run := &testRun{Harness: traffic.NewHarness(t, setup, testVMs, slots), t: t, input: checker.Input{Workload: definition, Machines: []checker.Machine{{RecordDirectory: setup.RecordDirectory}}}}
	for index, vm := range testVMs {
		run.input.VMs = append(run.input.VMs, checker.VM{VM: vm, ID: run.VMIDs[index]})
	}
	return run
}

func (run *testRun) begin() { run.Begin(run.input.Workload.Timeline) }

func (run *testRun) beginAndWaitUntilOpen() {
	run.begin()
	run.WaitUntil(func(progress traffic.Progress) bool {
		return progress.OpenCount >= run.input.Workload.Sessions.ConcurrentCount
	})
}

func (run *testRun) migrateFirstVM(mode workload.ProbeMode, resumeDelay time.Duration) {
	const blackout = 50 * time.Millisecond
	pause := checker.Pause{Index: len(run.input.Pauses), VM: run.VMIDs[0], Mode: mode, Blackout: blackout}
	pause.PauseTime, pause.ResumeTime = run.Migrate(pause.Index, 0, mode, blackout, resumeDelay)
	pause.ScheduledTime, pause.RunningTime = pause.PauseTime, monotime.Now()
	run.input.Pauses = append(run.input.Pauses, pause)
}

// check finishes the run and requires that exactly the given counts are not zero.
func (run *testRun) check(nonzeroCounts ...string) *checker.Report {
	run.t.Helper()
	run.Finish()
	run.input.Timeline = run.Timeline
	report, err := checker.Check(run.input)
	if err != nil {
		run.t.Fatal(err)
	}
	var summary bytes.Buffer
	if err := report.WriteSummary(&summary); err != nil {
		run.t.Fatal(err)
	}
	run.t.Cleanup(func() {
		if run.t.Failed() {
			run.t.Log(summary.String())
		}
	})
	for name, count := range report.Counts {
		isExpected := slices.Contains(nonzeroCounts, name)
		if (count != 0) != isExpected {
			run.t.Errorf("%s is %d, expected nonzero counts only for %v", name, count, nonzeroCounts)
		}
		if isExpected && (report.Passed() || !strings.Contains(summary.String(), "promise: "+name) || len(report.Examples[name]) == 0) {
			run.t.Errorf("the report does not fail with a broken promise and an example for %s", name)
		}
	}
	return report
}

func TestCorrectPathPasses(t *testing.T) {
	shortLived := requestKind
	shortLived.Name, shortLived.IngressType, shortLived.LifetimeS = "short", workload.IngressLoadBalanced, workload.NewConstant(0.2)
	shortLived.ResponseBytes = workload.Distribution{Type: workload.Uniform, Min: 1, Max: 40000}
	download := workload.Kind{
		Name: "download", StallClass: workload.StallBulk, Sender: workload.SenderGuest,
		IntervalMs: workload.NewConstant(20), MessageBytes: workload.NewConstant(16384),
	}
	slowClient := download
	slowClient.Name, slowClient.StallClass, slowClient.ReadBytesPerS = "slow_client", workload.StallBackpressure, workload.NewConstant(30000)
	slowGuest := slowClient
	slowGuest.Name, slowGuest.Sender = "slow_guest", workload.SenderClient
	// Both short sessions may be connecting when the checker counts the open ones, so they must be at most 5%.
	run := newTestRun(t, 2, append([]workload.Kind{requestKind, silentKind, shortLived, download, slowClient, slowGuest}, slices.Repeat([]workload.Kind{silentKind}, 14)...)...)
	run.beginAndWaitUntilOpen()
	run.StartBurst(traffic.Burst{SessionCount: 5, Start: monotime.Now(), Duration: 50 * time.Millisecond, LifetimeS: workload.NewConstant(0.1)})
	for _, mode := range []workload.ProbeMode{workload.ProbeClientOnly, workload.ProbeGuestOnly, workload.ProbeBoth, workload.ProbeDeferred} {
		run.migrateFirstVM(mode, 0)
		time.Sleep(50 * time.Millisecond)
	}
	report := run.check()
	phase := report.Phases[0]
	if !report.Passed() || phase.MigrationCount != 4 || len(phase.ProbeModes) != 4 || phase.StallMaxMs == checker.Infinite {
		t.Error("expected a pass with finite samples for 4 pauses in 4 probe modes")
	}
	// The sessions of 17 kinds have no lifetime and are measured in each pause and direction.
	if minimum := 17 * 2 * 4 * 2; phase.SampleCount < minimum {
		t.Errorf("sample count is %d, expected at least %d", phase.SampleCount, minimum)
	}
	// 40 initial sessions, 10 or 11 replacements in each of 2 slots, the burst and 2 overlays.
	if count := report.Traffic.SessionCount; count < 40+2*10+5+2 || count > 40+2*11+5+2 {
		t.Errorf("session count is %d, expected 67 to 69", count)
	}
}

func TestEachProbeModeMeasuresASilentSessionInBothDirections(t *testing.T) {
	for _, mode := range []workload.ProbeMode{workload.ProbeClientOnly, workload.ProbeGuestOnly, workload.ProbeBoth, workload.ProbeDeferred} {
		t.Run(string(mode), func(t *testing.T) {
			run := newTestRun(t, 1, silentKind)
			run.beginAndWaitUntilOpen()
			run.WaitForOpeningFrames()
			run.migrateFirstVM(mode, 0)
			report := run.check()
			// Both directions of three sessions have an opening frame and a last frame.
			expectedCount := int64(3*4 + 2)
			if mode == workload.ProbeBoth {
				expectedCount += 2
			}
			if phase := report.Phases[0]; report.Traffic.MessageCount != expectedCount || phase.SampleCount != 2 || phase.EmptySampleCount != 0 {
				t.Errorf("expected %d messages and 2 samples with frames", expectedCount)
			}
		})
	}
}

func TestAlteredStreamIsReported(t *testing.T) {
	alterations := map[string]func(value byte) []byte{
		"corrupt":   func(value byte) []byte { return []byte{value ^ 1} },
		"drop":      func(byte) []byte { return nil },
		"duplicate": func(value byte) []byte { return []byte{value, value} },
	}
	// A silent session has an opening frame of 58 bytes and a last frame of 48.
	offsets := map[string]int{"opening": 20, "header": 61, "content": 90, "last_byte": 105}
	for name, alter := range alterations {
		for part, alteredOffset := range offsets {
			for _, alteredSide := range []record.Side{record.Client, record.Guest} {
				t.Run(name+"_"+part+"_from_"+alteredSide.String(), func(t *testing.T) {
					run := newTestRun(t, 1, silentKind)
					run.input.Workload.Timeline.Phases[0].DurationS = 0.1
					run.Alter = func(connectionIndex int, sender record.Side, offset int, value byte) []byte {
						if connectionIndex == 0 && sender == alteredSide && offset == alteredOffset {
							return alter(value)
						}
						return []byte{value}
					}
					run.begin() // An altered opening frame can end the session before a poll sees it open.
					if part == "opening" && alteredSide == record.Client {
						// The guest cannot name the session, so its reset also looks like a loss.
						run.check("wrong_bytes", "lost_sessions")
					} else if report := run.check("wrong_bytes"); name == "corrupt" && report.Counts["wrong_bytes"] != 1 {
						t.Error("expected exactly 1 wrong byte")
					}
				})
			}
		}
	}
}

func TestMisdeliveredSessionIsReported(t *testing.T) {
	routes := map[string][2]int{
		"other_vm":                 {1, 0},
		"other_tenant":             {2, 0},
		"other_vm_as_reported":     {1, 1},
		"other_tenant_as_reported": {2, 2},
	}
	for name, route := range routes {
		t.Run(name, func(t *testing.T) {
			run := newTestRun(t, 1, silentKind)
			run.input.Workload.Timeline.Phases[0].DurationS = 0.1
			run.Route = func(connectionIndex, vm int) (actual, reported int) {
				if connectionIndex == 0 {
					return route[0], route[1]
				}
				return vm, vm
			}
			run.begin()
			run.check("misdelivered_bytes")
		})
	}
}

func TestDelayedResumeIsReported(t *testing.T) {
	for _, mode := range []workload.ProbeMode{workload.ProbeClientOnly, workload.ProbeGuestOnly} {
		t.Run(string(mode), func(t *testing.T) {
			run := newTestRun(t, 1, silentKind)
			run.input.Workload.Expected.Phases = []workload.ExpectedPhase{{Phase: "only", StallMaxMs: new(200.0)}}
			run.beginAndWaitUntilOpen()
			run.WaitForOpeningFrames()
			run.migrateFirstVM(mode, 300*time.Millisecond)
			report := run.check()
			if report.Phases[0].StallMaxMs < 300 || len(report.Violations) != 1 || !strings.Contains(report.Violations[0], "stall_max_ms") {
				t.Error("expected one violation, for a stall of at least 300 ms")
			}
		})
	}
}

func TestResetWithoutFaultIsALostSession(t *testing.T) {
	run := newTestRun(t, 3, silentKind)
	run.beginAndWaitUntilOpen()
	run.WaitForOpeningFrames()
	run.ResetConnections()
	if report := run.check("lost_sessions"); report.Counts["lost_sessions"] != 3 || report.Reconnect.Count != 3 || report.ReconnectMaxMs == checker.Infinite {
		t.Error("expected 3 lost sessions, each with a reconnect")
	}
}

func TestResetByFaultIsMeasured(t *testing.T) {
	run := newTestRun(t, 3, requestKind)
	run.beginAndWaitUntilOpen()
	run.WaitForOpeningFrames()
	start := monotime.Now()
	time.Sleep(100 * time.Millisecond)
	run.input.Faults = []checker.Fault{{Type: workload.FaultGatewayKill, Gateway: "gateway-0", Start: start, End: start + 1}}
	run.ResetConnections()
	if fault := run.check().Faults[0]; fault.SessionCount != 3 || fault.ClientResetMaxMs < 100 || fault.GuestResetMaxMs < 100 || fault.ReconnectCounts["gateway-0"] != 3 {
		t.Errorf("fault report is %+v, expected 3 sessions with resets after at least 100 ms and reconnects", fault)
	}
}

func TestFalseEOFIsReported(t *testing.T) {
	run := newTestRun(t, 1, silentKind)
	run.beginAndWaitUntilOpen()
	run.WaitForOpeningFrames()
	run.InjectFIN(0)
	// The guest's last frame comes after the false EOF.
	run.check("false_end_of_stream", "wrong_bytes", "lost_sessions")
}

func TestSessionThatEndsAfterVerificationIsLate(t *testing.T) {
	run := newTestRun(t, 1, silentKind)
	run.beginAndWaitUntilOpen()
	run.WaitForOpeningFrames()
	run.DelayDownload(0, run.Timeline.End)
	run.WaitUntil(func(progress traffic.Progress) bool { return progress.OpenCount == 0 })
	run.input.FinalWaitEnd = monotime.Now()
	report := run.check("leaked_sessions", "wrong_bytes")
	if examples := report.Examples["incomplete_late"]; len(examples) != 1 || !strings.Contains(examples[0], "send offset 106, receive offset 58") {
		t.Errorf("the incomplete sessions are %v with the examples %q, expected a late one with the client's offsets", report.IncompleteSessions, examples)
	}
}
