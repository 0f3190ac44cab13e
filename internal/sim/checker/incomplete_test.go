package checker

import (
	"maps"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/internal/sim/record"
)

// In each case, 100 bytes and the guest's FIN are missing at the end of verification.
func TestFinalWaitTellsADelayFromAHangAndALoss(t *testing.T) {
	const endMs, lateMs, finalWaitEndMs = verificationMs + 10000, verificationMs + 70000, verificationMs + 190000
	closeClient := func(session *testSession) {
		session.addEvent(record.Client, record.EventFINReceived, lateMs).addEvent(record.Client, record.EventClosed, lateMs)
	}
	for name, test := range map[string]struct {
		deliveryMs                     int64
		endClient                      func(*testSession)
		expectedClass, expectedOffsets string
	}{
		"delay":             {lateMs, closeClient, incompleteLate, "had 100 after verification, and finally 200, the last at 170.000 s"},
		"hang":              {notDelivered, func(*testSession) {}, incompleteHung, "had 100 after verification, and finally 100"},
		"EOF without bytes": {notDelivered, closeClient, incompleteLost, "and finally 100"},
		"reset":             {notDelivered, func(session *testSession) { session.addEvent(record.Client, record.EventReset, lateMs) }, incompleteLost, "end was reset at 170.000 s"},
		"shutdown":          {notDelivered, func(session *testSession) { session.addEvent(record.Client, record.EventReset, finalWaitEndMs+1) }, incompleteHung, "and finally 100"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.input.FinalWaitEnd = toTime(finalWaitEndMs)
			s.input.GatewayViews = []GatewayView{{SessionID: "abc", Time: toTime(endMs), Description: "client_detached"}, {SessionID: "other", Description: "unrelated"}}
			s.input.Workload.Expected.Counts = map[string]*int64{countLeakedSessions: new(int64)}
			session := s.attemptSession(s.newSlot(), 0, 0, func(attempt *record.Attempt) { attempt.ProductID = "abc" })
			session.addEvent(record.Client, record.EventFINSent, verificationMs).addFrame(record.Guest, verificationMs+1, test.deliveryMs)
			for _, eventType := range []record.EventType{record.EventFINReceived, record.EventFINSent, record.EventClosed} {
				session.addEvent(record.Guest, eventType, verificationMs+1)
			}
			s.records.WriteEvent(record.Event{Type: record.EventUnfinished, Session: session.id, Time: toTime(endMs), Detail: "holder gateway-7"})
			test.endClient(session)

			report := s.check(map[string]int64{countLeakedSessions: 1, countWrongBytes: 100})
			if expected := map[string]int{test.expectedClass: 1}; report.Passed() || !maps.Equal(report.IncompleteSessions, expected) {
				t.Fatalf("the result is %s with the incomplete sessions %v, expected a failure with %v", report.Result, report.IncompleteSessions, expected)
			}
			example := report.Examples[test.expectedClass][0]
			for _, part := range []string{"the guest sent 200 bytes", test.expectedOffsets, "holder gateway-7", "the gateway at 110.000 s: client_detached; the final wait"} {
				if !strings.Contains(example, part) {
					t.Errorf("the example is %q, expected it to contain %q", example, part)
				}
			}
		})
	}
}

func TestSessionOfADeletedVMIsNotIncomplete(t *testing.T) {
	s := newScenario(t)
	s.input.VMs[0].GoneTime = toTime(1000)
	s.openSession(interactive, 0).addEvent(record.Client, record.EventReset, 1100)
	expectEqual(t, "the number of classes", len(s.check(nil).IncompleteSessions), 0)
}

func TestWrongBytesInTheFinalWaitCount(t *testing.T) {
	s := newScenario(t)
	session := s.openSession(interactive, 0)
	s.records.WriteEvent(record.Event{Type: record.EventCorrupt, Session: session.id, Time: toTime(verificationMs + 70000), ByteCount: 3})
	report := s.check(map[string]int64{countLeakedSessions: 1, countWrongBytes: 3})
	expectEqual(t, incompleteLost, report.IncompleteSessions[incompleteLost], 1)
}
