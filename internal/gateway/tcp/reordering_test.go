package tcp

import (
	"testing"
	"time"
)

// sendReorderedFlight sends 8 segments, of which the first is acknowledged 40 ms after the others.
func (s *script) sendReorderedFlight(start int) {
	const size = 8 * testMSS
	s.Write(make([]byte, size))
	s.Flush(s.now)
	s.now += 100 * time.Millisecond
	s.inject(ack, 0, start, nil, encodeSACK(uint32(start+testMSS), uint32(start+size)))
	for range 4 {
		s.Flush(s.now)
		s.now += 10 * time.Millisecond
		s.RunTimers(s.now)
	}
	s.inject(ack, 0, start+size, nil, nil)
}

func TestReorderingOnAPathThatHasBecomeLongerKeepsTheWindow(t *testing.T) {
	s := connect(t, sackOption...)
	s.send.roundTrip.addSample(100 * time.Microsecond)
	for index := range 5 {
		s.sendReorderedFlight(index * 8 * testMSS)
		if window := s.send.congestionWindow; window < initialWindowSegments*testMSS {
			t.Fatalf("the congestion window is %d after flight %d, expected at least the initial one", window, index)
		}
	}
}
