package tcp

import (
	"math"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// connectProbedGuest returns a connection to a Linux guest with SACK that has sent its FIN.
func connectProbedGuest(t *testing.T, hasDSACK bool) *script {
	s := connectAtCookie(t, header.TCPOptionNOP, header.TCPOptionNOP, header.TCPOptionSACKPermitted, 2)
	if hasDSACK {
		s.inject(ack, 0, 0, nil, encodeSACK(math.MaxUint32, 0))
	}
	s.expectSocketProbe(time.Second, true, "")
	s.inject(ack|fin, 0, 0, nil, nil)
	s.expect("fin, A 0+0 ack 1")
	return s
}

func (s *script) expectSocketProbe(delay time.Duration, expectedResult bool, expectedEvents string) {
	s.t.Helper()
	s.now += delay
	if mayRead := s.ProbeSocket(s.now); mayRead != expectedResult {
		s.t.Fatalf("ProbeSocket returned %t, expected %t", mayRead, expectedResult)
	}
	s.expect(expectedEvents)
}

const socketProbe = "A -7+1 ack 1"

func TestProbeTellsAnOpenSocketFromAClosedOne(t *testing.T) {
	for name, lastAnswer := range map[string]header.TCPFlags{"closed": ack, "forgotten": rst} {
		t.Run(name, func(t *testing.T) {
			s := connectProbedGuest(t, true)
			s.expectSocketProbe(time.Second, true, socketProbe)
			s.expectSocketProbe(time.Millisecond, true, "")
			s.expectSocketProbe(time.Second, true, "timeout, "+socketProbe)
			s.inject(ack, 1, 0, nil, encodeSACK(math.MaxUint32, 0))
			s.inject(ack, 1, 0, nil, nil) // This answers no probe.
			s.expectSocketProbe(time.Second, true, socketProbe)
			s.expectSocketProbe(time.Second, true, "timeout, "+socketProbe)
			s.inject(lastAnswer, 1, 0, nil, nil)
			s.expectSocketProbe(0, false, "")
			s.Pause(s.now)
			s.expectSocketProbe(time.Second, true, "")
		})
	}
}

func TestUnansweredProbeOutdatesAnAnswerWithoutDSACK(t *testing.T) {
	s := connectProbedGuest(t, true)
	s.expectSocketProbe(time.Second, true, socketProbe)
	s.inject(ack, 1, 0, nil, nil)
	s.expectSocketProbe(time.Second, false, socketProbe)
	s.expectSocketProbe(time.Second, true, "timeout, "+socketProbe)
}

func TestOnlyAResetShowsTheCloseOfAGuestWithoutDSACK(t *testing.T) {
	s := connectProbedGuest(t, false)
	for range 10 {
		s.expectSocketProbe(time.Second, true, socketProbe)
		s.inject(ack, 1, 0, nil, nil)
	}
	s.inject(rst, 1, 0, nil, nil)
	s.expectSocketProbe(time.Second, false, "")
}

func TestHandshakeOfAFailoverStatesDSACK(t *testing.T) {
	for _, expected := range []bool{false, true} {
		if hasDSACK := connectProbedGuest(t, expected).ExportHandshake().HasDsack; hasDSACK != expected {
			t.Errorf("HasDsack is %t, expected %t", hasDSACK, expected)
		}
	}
}

func TestGuestWithUnacknowledgedBytesMayRead(t *testing.T) {
	s := connectProbedGuest(t, true)
	s.expectSocketProbe(time.Second, true, socketProbe)
	s.inject(ack, 1, 0, nil, nil)
	s.send.queue.Append([]byte("behind a zero window"))
	if !s.ProbeSocket(s.now) {
		t.Error("ProbeSocket returned false, although a closed socket would have sent a RST")
	}
}
