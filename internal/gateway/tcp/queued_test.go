package tcp

import (
	"net/netip"
	"testing"
	"time"
)

func TestHandshakeAckIsNotRepeatedWhileItIsInTransit(t *testing.T) {
	s := &script{t: t, now: time.Hour, window: 60000}
	s.Open(Config{Local: netip.MustParseAddrPort("198.19.240.1:2000"), Remote: netip.MustParseAddrPort("192.0.2.2:22"), MTU: 1424, InitialSequence: localInitial}, s)
	s.Resume(s.now)
	s.expect("S -1+0")
	s.inject(syn|ack, -1, 0, nil, mssOption)
	s.expect("connected, " + ackAndProbe)
	for s.queuedAt = s.now; s.now < s.queuedAt+time.Second; s.expect("") {
		s.now = s.GetDeadline()
		s.RunTimers(s.now)
	}
	s.queuedAt = 0
	s.expectTimer(minRetransmissionTimeout, ackAndProbe)
}

func TestRetransmissionThatCrossesItsAckGetsNoSecondOne(t *testing.T) {
	s := connect(t)
	s.minTimeout = 2 * time.Second
	for _, step := range []struct {
		delay    time.Duration
		expected string
	}{{0, "A 0+0 ack 1"}, {200 * time.Millisecond, ""}, {400 * time.Millisecond, ""}, {800 * time.Millisecond, "A 0+0 ack 1"}} {
		s.now += step.delay
		s.inject(ack, 0, 0, []byte("x"), nil)
		s.expect(step.expected)
	}
	s.minTimeout = 0
	s.inject(ack, 0, 0, []byte("x"), nil)
	s.expect("A 0+0 ack 1")
}
