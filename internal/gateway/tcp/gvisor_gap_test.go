package tcp

import (
	"testing"
	"time"
)

// injectFromGVisor sends 100 bytes with the IP identification 0.
func (s *script) injectFromGVisor(offset int, timestamp uint32) {
	s.identification = 1<<8 - 1
	s.inject(ack, offset, 0, make([]byte, 100), encodeTimestamp(timestamp))
}

func TestGapOfAGVisorGuestIsReportedLaterOnlyAfterReordering(t *testing.T) {
	s := connect(t, append(encodeTimestamp(1), sackOption...)...)
	s.injectFromGVisor(100, 10)
	s.expect("A 0+0 ack 0 [100 200]")
	s.injectFromGVisor(0, 20) // A retransmission.
	s.expect("A 0+0 ack 200")
	s.injectFromGVisor(300, 40)
	s.expect("A 0+0 ack 200 [300 400]")
	s.injectFromGVisor(200, 30) // It was overtaken by 10 ms.
	s.expect("A 0+0 ack 400")
	s.injectFromGVisor(500, 50)
	s.expect("")
	s.expectTimer(20*time.Millisecond, "A 0+0 ack 400 [500 600]")
	s.injectFromGVisor(600, 50)
	s.expect("A 0+0 ack 400 [500 700]")
}
