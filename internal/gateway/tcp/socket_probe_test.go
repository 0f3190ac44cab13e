package tcp

import (
	"math"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func TestProbeTellsAnOpenSocketFromAClosedOne(t *testing.T) {
	for name, lastAnswer := range map[string]header.TCPFlags{"closed": ack, "forgotten": rst} {
		s := connectAtCookie(t, header.TCPOptionNOP, header.TCPOptionNOP, header.TCPOptionSACKPermitted, 2)
		expectProbe := func(delay time.Duration, expectedResult bool, expected string) {
			t.Helper()
			s.now += delay
			if mayRead := s.ProbeSocket(s.now); mayRead != expectedResult {
				t.Fatalf("%s: ProbeSocket returned %t, expected %t", name, mayRead, expectedResult)
			}
			s.expect(expected)
		}
		expectProbe(time.Second, false, "")
		s.inject(ack|fin, 0, 0, nil, nil)
		s.expect("fin, A 0+0 ack 1")
		// A firewall may have forgotten the connection, so silence is no timeout yet.
		expectProbe(time.Second, false, "A -7+1 ack 1")
		expectProbe(time.Millisecond, false, "")
		expectProbe(time.Second, false, "A -7+1 ack 1")
		s.inject(ack, 1, 0, nil, encodeSACK(math.MaxUint32, 0))
		s.inject(ack, 1, 0, nil, nil) // This answers no probe.
		expectProbe(time.Second, true, "A -7+1 ack 1")
		expectProbe(time.Second, true, "timeout, A -7+1 ack 1")
		s.inject(lastAnswer, 1, 0, nil, nil)
		expectProbe(0, false, "")
		s.Pause(s.now)
		expectProbe(time.Second, true, "")
	}
}

func TestGuestWithUnacknowledgedBytesMayRead(t *testing.T) {
	s := connectAtCookie(t, header.TCPOptionNOP, header.TCPOptionNOP, header.TCPOptionSACKPermitted, 2)
	s.inject(ack|fin, 0, 0, nil, nil)
	s.send.queue.Append([]byte("behind a zero window"))
	if !s.ProbeSocket(s.now) {
		t.Error("ProbeSocket returned false, although a closed socket would have sent a RST")
	}
}
