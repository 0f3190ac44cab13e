package path

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/gateway/tcp"
)

const fullSegmentSize = 1372

// script acts as the event loop and as the agent of one host.
type script struct {
	*Path
	t   *testing.T
	now time.Duration
	// probes holds the unanswered probes, and events what has happened since the last takeEvents.
	probes []Receipt
	events []string
}

func newScript(t *testing.T) *script {
	s := &script{t: t, now: time.Hour}
	scheduler := NewScheduler(func() time.Duration { return s.now })
	scheduler.RunTimers()
	s.Path = scheduler.NewPath(s, MTURange{Min: 1500, Max: 1500})
	return s
}

func (s *script) SendProbe(position uint64) {
	s.probes = append(s.probes, Receipt{Position: position, SentAt: s.now})
}

func (*script) SendMTUProbe(int)          {}
func (s *script) OnSilence(time.Duration) { s.events = append(s.events, "silence") }
func (s *script) OnRecovery()             { s.events = append(s.events, "recovery") }

func (s *script) advanceTime(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.now += time.Millisecond
		s.scheduler.RunTimers()
		s.scheduler.Serve()
	}
}

// answerProbes returns the receipts of all present probes after roundTrip, from an agent that was busy for busyTime.
func (s *script) answerProbes(roundTrip, busyTime time.Duration) {
	receipts := s.probes
	s.probes = nil
	s.now += roundTrip
	for _, receipt := range receipts {
		receipt.BusyTime = busyTime
		s.HandleReceipt(receipt)
	}
	s.scheduler.Serve()
}

func (s *script) takeEvents() []string {
	s.scheduler.Serve()
	events := s.events
	s.events = nil
	return events
}

// expect compares the events since the last call. A run of equal events is written as "3*event".
func (s *script) expect(expected string) {
	s.t.Helper()
	var runs []string
	for events := s.takeEvents(); len(events) > 0; {
		count := slices.IndexFunc(append(events, ""), func(event string) bool { return event != events[0] })
		runs = append(runs, strings.TrimPrefix(fmt.Sprint(count, "*", events[0]), "1*"))
		events = events[count:]
	}
	if actual := strings.Join(runs, ", "); actual != expected {
		s.t.Fatalf("the events are %q, expected %q", actual, expected)
	}
}

func (s *script) addVM(tenantName string) *VM {
	vm := NewVM(tenantName, s.Path)
	s.answerProbes(time.Millisecond, 0)
	return vm
}

// testConn has the output that a test gives it, and records each transmission as an event.
type testConn struct {
	Flow
	script      *script
	name        string
	segmentSize int

	unsentSize, pipeSize, credit int
	sentAt                       time.Duration
	isAckDue, isRepeatDue        bool
	isPaused                     bool
}

func (conn *testConn) HasUrgentOutput() bool { return conn.isAckDue }

func (conn *testConn) Transmit(allowance tcp.Allowance) tcp.Status {
	if conn.isPaused && allowance.IsPreloadFull {
		return tcp.Status{IsPreloading: true}
	}
	size, increment := min(conn.unsentSize, allowance.DataSize), min(conn.credit, allowance.WindowIncrement)
	if size > 0 || increment > 0 || conn.isAckDue || (conn.isRepeatDue && allowance.DataSize > 0) {
		conn.script.events = append(conn.script.events, conn.name)
		conn.isAckDue, conn.isRepeatDue = false, false
		for offset := 0; offset == 0 || offset < size; offset += conn.segmentSize {
			conn.CountPacket(min(conn.segmentSize, size-offset))
		}
	}
	if size > 0 {
		conn.sentAt = conn.script.now
	}
	conn.unsentSize -= size
	conn.pipeSize += size
	conn.credit -= increment
	return tcp.Status{
		HasBacklog: conn.unsentSize > 0 || conn.credit > 0 || conn.isRepeatDue, BacklogSize: conn.unsentSize,
		HasSentNewData: size > 0, OutstandingSize: conn.pipeSize, PipeSize: conn.pipeSize, OldestSentAt: conn.sentAt, LatestSentAt: conn.sentAt,
		WindowIncrement: increment, IsGuestBacklogged: true, SendSegmentSize: conn.segmentSize, ReceiveSegmentSize: conn.segmentSize,
		IsPreloading: conn.isPaused,
	}
}

// addConns submits count connections that have the name, the segment size and the output of template.
func (s *script) addConns(vm *VM, count int, template testConn) (conns []*testConn) {
	for range count {
		conn := &testConn{script: s, name: template.name, segmentSize: template.segmentSize}
		if conn.segmentSize == 0 {
			conn.segmentSize = fullSegmentSize
		}
		conn.Open(vm, conn)
		conn.Submit()
		conn.unsentSize, conn.credit = template.unsentSize, template.credit
		conn.isAckDue, conn.isRepeatDue, conn.isPaused = template.isAckDue, template.isRepeatDue, template.isPaused
		conn.Submit()
		conns = append(conns, conn)
	}
	return conns
}

// answerConns acts as a guest that acknowledges all data, and uses all window updates.
func answerConns(conns []*testConn) {
	for _, conn := range conns {
		conn.HandleData()
		if conn.pipeSize > 0 {
			conn.HandleAck(conn.pipeSize)
			conn.pipeSize = 0
			conn.Submit()
		}
	}
}
