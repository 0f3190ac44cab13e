package checker

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/traffic"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// A scenario's times are milliseconds from the start of its first phase.
const (
	origin         = int64(time.Hour)
	secondPhaseMs  = 50000
	verificationMs = 100000
	notDelivered   = -1
)

// The indexes of a scenario's kinds.
const (
	interactive = iota
	bulk
	backpressure
)

func toTime(milliseconds int64) int64 { return origin + milliseconds*int64(time.Millisecond) }

// scenario writes the records of a run with one VM.
type scenario struct {
	t         *testing.T
	records   *record.Writer
	input     Input
	slotCount uint32
}

func newScenario(t *testing.T) *scenario {
	directory := t.TempDir()
	records, err := record.Create(directory, "test")
	if err != nil {
		t.Fatal(err)
	}
	return &scenario{t: t, records: records, input: Input{
		Machines: []Machine{{RecordDirectory: directory}},
		Timeline: traffic.Timeline{RampStart: toTime(-1000), Start: toTime(0), Stop: toTime(verificationMs), End: toTime(verificationMs + 10000)},
		VMs:      []VM{{VM: traffic.VM{Name: "vm", Tenant: "tenant", Overlay: "overlay"}, ID: model.VMID{1}}},
		Workload: &workload.Workload{
			Timeline: workload.Timeline{Phases: []workload.Phase{{Name: "first", DurationS: 50}, {Name: "second", DurationS: 50}}},
			Sessions: workload.Sessions{
				Kinds:     []workload.Kind{{StallClass: workload.StallInteractive}, {StallClass: workload.StallBulk}, {StallClass: workload.StallBackpressure}},
				Reconnect: workload.Reconnect{InitialBackoffMs: 100, MaxBackoffMs: 1000},
			},
			Expected: workload.Expected{ResetMaxMs: new(5000.0), VMLossResetMaxMs: new(20000.0)},
		},
	}}
}

func (s *scenario) addPause(pauseMs, resumeMs int64) {
	s.input.Pauses = append(s.input.Pauses, Pause{
		Index: len(s.input.Pauses), VM: s.input.VMs[0].ID, ScheduledTime: toTime(pauseMs), PauseTime: toTime(pauseMs),
		ResumeTime: toTime(resumeMs), RunningTime: toTime(resumeMs), Blackout: time.Duration(resumeMs-pauseMs) * time.Millisecond,
	})
}

func (s *scenario) addFault(faultType workload.FaultType, startMs, endMs int64) {
	s.input.Faults = append(s.input.Faults, Fault{Type: faultType, Gateway: "gateway-0", Start: toTime(startMs), End: toTime(endMs)})
}

type testSession struct {
	*scenario
	id          record.SessionID
	frameCounts [2]uint32
}

// attemptSession records an attempt through gateway-0 that change may modify. If it succeeds,
// the opening exchange takes 2 ms.
func (s *scenario) attemptSession(id record.SessionID, startMs, resultMs int64, change func(*record.Attempt)) *testSession {
	attempt := &record.Attempt{
		Purpose: record.PurposeConcurrent, IsRetry: id.Generation > 1, ScheduledTime: toTime(startMs), CloseTime: toTime(verificationMs),
		Tenant: "tenant", Target: "vm", VM: s.input.VMs[0].ID, Gateway: "gateway-0", GatewayEndpoint: "endpoint-0", Incarnation: 1,
		GatewayDials: []record.GatewayDial{{Endpoint: "endpoint-0", Time: toTime(startMs)}},
	}
	change(attempt)
	s.records.WriteEvent(record.Event{Type: record.EventAttempt, Session: id, Time: toTime(resultMs), Attempt: attempt})
	session := &testSession{scenario: s, id: id}
	if attempt.Code == "" {
		peer := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, 240, byte(attempt.Incarnation)}), 1024)
		s.records.WriteEvent(record.Event{Type: record.EventAccept, Session: id, Side: record.Guest, Time: toTime(resultMs + 1), Accept: &record.Accept{Peer: peer}})
		session.addFrame(record.Client, resultMs, resultMs+1).addFrame(record.Guest, resultMs+1, resultMs+2)
	}
	return session
}

func (s *scenario) newSlot() record.SessionID {
	s.slotCount++
	return record.SessionID{Slot: s.slotCount, Generation: 1}
}

func (s *scenario) openSession(kind int, openMs int64) *testSession {
	return s.attemptSession(s.newSlot(), openMs, openMs, func(attempt *record.Attempt) { attempt.Kind = kind })
}

func useOtherGateway(attempt *record.Attempt) {
	attempt.Gateway, attempt.GatewayEndpoint, attempt.Incarnation, attempt.GatewayDials = "gateway-1", "endpoint-1", 2, nil
}

func (session *testSession) addTaggedFrame(sender record.Side, scheduledMs, deliveredMs int64, pauseTag uint32) *testSession {
	index := session.frameCounts[sender]
	session.frameCounts[sender]++
	session.records.WriteSent(record.Sent{Session: session.id, Sender: sender, Index: index, ByteCount: 100, EndsMessage: true, ScheduledTime: toTime(scheduledMs), PauseTag: pauseTag})
	if deliveredMs != notDelivered {
		session.records.WriteDelivered(record.Delivered{Session: session.id, Sender: sender, Index: index, Time: toTime(deliveredMs)})
	}
	return session
}

func (session *testSession) addFrame(sender record.Side, scheduledMs, deliveredMs int64) *testSession {
	return session.addTaggedFrame(sender, scheduledMs, deliveredMs, 0)
}

func (session *testSession) addEvent(side record.Side, eventType record.EventType, timeMs int64) *testSession {
	session.records.WriteEvent(record.Event{Type: eventType, Session: session.id, Side: side, Time: toTime(timeMs)})
	return session
}

func (session *testSession) closeInVerification() {
	for _, eventType := range []record.EventType{record.EventFINSent, record.EventFINReceived, record.EventClosed} {
		session.addEvent(record.Client, eventType, verificationMs+10).addEvent(record.Guest, eventType, verificationMs+10)
	}
}

func (session *testSession) resetSides(clientMs, guestMs int64) {
	session.addEvent(record.Client, record.EventReset, clientMs).addEvent(record.Guest, record.EventReset, guestMs)
}

// check adds a verification session unless unreachable_overlays is expected, and compares all counts.
func (s *scenario) check(expectedCounts map[string]int64) *Report {
	s.t.Helper()
	if expectedCounts[countUnreachableOverlays] == 0 && s.input.VMs[0].GoneTime == 0 {
		s.attemptSession(s.newSlot(), verificationMs, verificationMs, func(attempt *record.Attempt) {
			useOtherGateway(attempt)
			attempt.Purpose = record.PurposeVerification
		}).closeInVerification()
	}
	if err := s.records.Close(); err != nil {
		s.t.Fatal(err)
	}
	report, err := Check(s.input)
	if err != nil {
		s.t.Fatal(err)
	}
	for _, name := range workload.CountNames {
		if report.Counts[name] != expectedCounts[name] {
			s.t.Errorf("%s is %d, expected %d: %q", name, report.Counts[name], expectedCounts[name], report.Examples[name])
		}
	}
	return report
}

// expectStalls compares the samples of one direction, in the order of their pauses.
func expectStalls(t *testing.T, report *Report, direction string, expected ...Milliseconds) {
	t.Helper()
	var stalls []Milliseconds
	for _, sample := range slices.SortedStableFunc(slices.Values(report.samples), func(a, b Sample) int { return a.Pause - b.Pause }) {
		if sample.Direction == direction {
			stalls = append(stalls, sample.StallMs)
		}
	}
	if !slices.Equal(stalls, expected) {
		t.Errorf("stalls %s are %v, expected %v", direction, stalls, expected)
	}
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %v, expected %v", name, actual, expected)
	}
}
