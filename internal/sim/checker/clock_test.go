package checker

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/sim/clocksync"
	"github.com/ovgate/ovgate/internal/sim/record"
)

func TestSamplesAcrossMachinesIncludeTheClockErrorOrUseTheRoundTrip(t *testing.T) {
	s := newScenario(t)
	s.input.Machines[0].Clock = []clocksync.Estimate{{Time: toTime(0), ErrorBound: 250 * time.Microsecond}}
	s.input.Machines = append(s.input.Machines, Machine{Name: "hosts", RecordDirectory: t.TempDir(), Clock: []clocksync.Estimate{
		{Time: toTime(0), ErrorBound: 500 * time.Microsecond}, {Time: toTime(21000), ErrorBound: 3750 * time.Microsecond},
	}})
	for index, pauseMs := range []int64{1000, 10000, 20000, 30000} {
		s.addPause(pauseMs, pauseMs+100)
		if index > 0 {
			s.input.Pauses[index].Machine = "hosts"
		}
	}
	s.openSession(interactive, 0).
		addFrame(record.Client, 1050, 1103).addFrame(record.Guest, 1103, 1105). // On one machine.
		addFrame(record.Client, 10050, 10103).addFrame(record.Guest, 10103, 10105).
		addFrame(record.Client, 20040, 20110).addFrame(record.Guest, 20110, 20112). // The bound rises within the window.
		addFrame(record.Guest, 30100, 30101).                                       // It answers no request.
		closeInVerification()
	report := s.check(nil)
	expectStalls(t, report, "client_to_guest", 3, 3.75, 12, 0)
	expectStalls(t, report, "guest_to_client", 2, 2.75, 12, 5)
	expectEqual(t, "round_trip_sample_count", report.RoundTripSampleCount, 2)
}

func TestEOFMayPrecedeTheFINByTheClockErrorOnly(t *testing.T) {
	checkClockAllowance(t, 2*time.Millisecond, 2)
}

func TestClockErrorExcusesAtMostTenMilliseconds(t *testing.T) {
	checkClockAllowance(t, time.Second, 10)
}

func checkClockAllowance(t *testing.T, errorBound time.Duration, expectedAllowanceMs int64) {
	s := newScenario(t)
	clients, directory := s.records, t.TempDir()
	guests, err := record.Create(directory, "guests")
	if err != nil {
		t.Fatal(err)
	}
	defer guests.Close()
	s.input.Machines = append(s.input.Machines, Machine{Name: "hosts", RecordDirectory: directory, Clock: []clocksync.Estimate{{ErrorBound: errorBound}}})
	for _, finMs := range []int64{verificationMs + 10 + expectedAllowanceMs, verificationMs + 11 + expectedAllowanceMs} {
		session := s.openSession(interactive, 0)
		session.addEvent(record.Client, record.EventFINSent, verificationMs).
			addEvent(record.Client, record.EventFINReceived, verificationMs+10).addEvent(record.Client, record.EventClosed, verificationMs+10)
		s.records = guests
		for _, eventType := range []record.EventType{record.EventFINReceived, record.EventFINSent, record.EventClosed} {
			session.addEvent(record.Guest, eventType, finMs)
		}
		s.records = clients
	}
	report := s.check(map[string]int64{countFalseEndOfStream: 1})
	expectEqual(t, "clock_excused_event_count", report.ClockExcusedEventCount, 1)
}
