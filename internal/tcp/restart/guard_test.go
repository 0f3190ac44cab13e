package restart

import (
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

const (
	testMSS   = 1000
	testEdge  = 10 * testMSS
	ms        = time.Millisecond
	longPause = 3 * time.Second
)

// The options of a SYN-ACK. The timestamp is 0.
var (
	linuxOptions             = []byte{2, 4, 3, 244, 4, 2, 8, 10, 0, 0, 0, 0, 0, 0, 0, 0, 1, 3, 3, 7}
	freeBSDOptions           = []byte{2, 4, 3, 244, 1, 3, 3, 6, 4, 2, 8, 10, 0, 0, 0, 0, 0, 0, 0, 0}
	optionsWithoutTimestamps = []byte{2, 4, 3, 232, 1, 1, 4, 2, 1, 3, 3, 7}
)

// fixture is a connection whose guest has the first byte 0, and a clock that starts at the handshake.
type fixture struct {
	Guard
	t        *testing.T
	now      time.Duration
	isPaused bool
}

const handshakeTime = time.Hour

func newFixture(t *testing.T, options []byte) *fixture {
	f := &fixture{t: t, now: handshakeTime}
	f.Open(1<<32-1, options, testMSS, f.now)
	return f
}

func (f *fixture) receive(sequence seqnum.Value, size int, sentAt time.Duration) {
	in := Segment{Sequence: sequence, PayloadSize: size}
	if f.hasTimestamps {
		in.Timestamp = convertToTicks(sentAt)
	}
	f.Observe(in, 0, testEdge, f.isPaused, f.now)
}

// pauseGuest resumes after longPause, in which the guest sent a full segment and retransmitted it after timeout.
func (f *fixture) pauseGuest(timeout time.Duration) {
	f.isPaused, f.now = true, f.now+longPause
	f.receive(0, testMSS, 0)
	f.receive(0, testMSS, timeout)
	f.isPaused = false
	f.Resume(handshakeTime, f.now)
}

func (f *fixture) expectAction(expected Action) {
	f.t.Helper()
	if action := f.Advance(f.now); action != expected {
		f.t.Fatalf("the action is %d, expected %d", action, expected)
	}
}

// answerProbe expects a probe, and answers it with the guest's time sentAt.
func (f *fixture) answerProbe(sentAt time.Duration) {
	f.t.Helper()
	f.expectAction(ActionProbe)
	f.receive(f.next, 0, sentAt)
}

// expectFields compares the fields for an engine that acknowledges testMSS bytes with window.
func (f *fixture) expectFields(window uint16, expectedAck seqnum.Value, expectedWindow uint16) {
	f.t.Helper()
	if fields := f.LimitAck(testMSS, window, 0, f.now); fields.Acknowledgment != expectedAck || fields.Window != expectedWindow {
		f.t.Fatalf("the fields are %+v, expected acknowledgment %d and window %d", fields, expectedAck, expectedWindow)
	}
}

func TestSmallWindowNeedsAShortPersistTimer(t *testing.T) {
	for name, test := range map[string]struct {
		options        []byte
		timeout        time.Duration
		expectedWindow uint16
	}{
		"Linux":         {linuxOptions, 200 * ms, SmallWindow},
		"stepped clock": {linuxOptions, longPause, SmallWindow},
		"long timeout":  {linuxOptions, 2 * time.Second, testMSS},
		"FreeBSD":       {freeBSDOptions, 200 * ms, testMSS},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.options)
			f.pauseGuest(test.timeout)
			f.answerProbe(longPause)
			f.expectAction(ActionAck)
			f.expectFields(60000, testMSS, test.expectedWindow)
		})
	}
}

func TestLateTailLossProbeIsNoShortTimeout(t *testing.T) {
	for secondTimeout, expectedWindow := range map[time.Duration]uint16{500 * ms: testMSS, 1500 * ms: SmallWindow, 2700 * ms: testMSS} {
		f := newFixture(t, linuxOptions)
		f.pauseGuest(500 * ms)
		f.receive(0, testMSS, secondTimeout)
		f.answerProbe(longPause)
		f.expectAction(ActionAck)
		f.expectFields(60000, testMSS, expectedWindow)
	}
}

func TestSmallWindowIsOfferedAgainWhenTheGuestNeedsIt(t *testing.T) {
	f := newFixture(t, linuxOptions)
	f.pauseGuest(200 * ms)
	f.answerProbe(longPause)
	for range 3 {
		f.now += time.Second
		f.expectAction(ActionAck)
		f.expectFields(0, testMSS, 0)
	}
	f.expectFields(60000, testMSS, SmallWindow)
	f.now += ms
	f.expectFields(60000, testMSS-1, SmallWindow)
	f.receive(testMSS-1, 0, f.now-handshakeTime)
	f.expectAction(ActionAck)
	f.expectFields(60000, testMSS, SmallWindow)
}

func TestDelayedAckFromThePauseIsNoAnswer(t *testing.T) {
	f := newFixture(t, linuxOptions)
	f.now += longPause
	f.receive(0, testMSS, 0)
	f.answerProbe(40 * ms)
	f.receive(0, testMSS, 200*ms)
	f.answerProbe(longPause)
	f.expectAction(ActionAck)
	f.expectFields(60000, testMSS, SmallWindow)
}

func TestGuestWhoseClockWasStoppedKeepsItsWindow(t *testing.T) {
	f := newFixture(t, linuxOptions)
	f.receive(0, testMSS, 0)
	f.now += longPause
	f.Resume(handshakeTime, f.now)
	f.answerProbe(ms)
	f.answerProbe(ms)
	f.expectAction(ActionAck)
	f.expectFields(60000, testMSS, 60000)
	f.receive(testMSS, testMSS, 2*ms)
	f.receive(2*testMSS, testMSS, 2*ms)
	if f.IsActive() {
		t.Error("the guard is active after new data")
	}
}

func TestGuestWithoutTimestampsMustConfirmItsRevertedTimeout(t *testing.T) {
	for _, isConfirmed := range []bool{true, false} {
		f := newFixture(t, optionsWithoutTimestamps)
		f.pauseGuest(0)
		f.answerProbe(0)
		f.answerProbe(0)
		f.expectAction(ActionUnreachable)
		expectedWindow := uint16(SmallWindow)
		if isConfirmed {
			f.receive(0, testMSS, 0)
		} else {
			f.now = f.GetDeadline()
			f.expectAction(ActionUnreachable)
			f.now, expectedWindow = f.GetDeadline(), testMSS
		}
		f.expectAction(ActionAck)
		f.expectFields(60000, testMSS, expectedWindow)
	}
}

func TestSmallWindowEnds(t *testing.T) {
	f := newFixture(t, linuxOptions)
	f.pauseGuest(200 * ms)
	f.answerProbe(longPause)
	for f.GetDeadline() != 0 {
		f.now = f.GetDeadline()
		f.expectAction(ActionAck)
	}
	f.expectFields(60000, testMSS, testMSS)
}

func TestDataBeyondTheWindowAndWindowProbesCauseNoRestart(t *testing.T) {
	f := newFixture(t, linuxOptions)
	for sequence := seqnum.Value(0); sequence <= testEdge; sequence += testMSS {
		f.receive(sequence, testMSS, 0)
	}
	f.now += longPause
	f.receive(testEdge, testMSS, longPause)
	f.receive(testEdge-1, 1, longPause)
	if f.IsActive() || f.next != testEdge {
		t.Errorf("IsActive is %t and next %d, expected false and %d", f.IsActive(), f.next, testEdge)
	}
}

func TestOnlyAPromptSegmentContinuesABurst(t *testing.T) {
	for sentAt, expectedWindow := range map[time.Duration]uint16{5 * ms: SmallWindow, 400 * ms: 60000} {
		f := newFixture(t, linuxOptions)
		f.receive(0, testMSS, 0)
		f.receive(testMSS, 100, 0)
		f.isPaused, f.now = true, f.now+longPause
		f.receive(testMSS+100, 64, sentAt)
		f.receive(testMSS+100, 64, sentAt+200*ms)
		f.isPaused = false
		f.Resume(handshakeTime, f.now)
		f.answerProbe(longPause)
		f.expectAction(ActionAck)
		f.expectFields(60000, testMSS, expectedWindow)
	}
}
