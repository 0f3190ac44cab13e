package tcp

import "testing"

func TestGuestMTUFallsOnlyForAnOutstandingSegment(t *testing.T) {
	s := connect(t)
	s.Write(make([]byte, testMSS))
	s.expect("A 0+1000 ack 0")
	s.ReduceGuestMTU(640, localInitial)
	s.ReduceGuestMTU(9000, localInitial+1)
	s.expect("")
	s.ReduceGuestMTU(640, localInitial+1)
	s.SetMTU(1424)
	s.expect("A 0+600 ack 0, A 600+400 ack 0")
	s.ReduceGuestMTU(640, localInitial+1)
	s.expect("")
	if s.ReduceGuestMTU(1, localInitial+1); s.send.mss != minMSS {
		t.Errorf("an MTU of 1 gives an MSS of %d, expected %d", s.send.mss, minMSS)
	}
}
