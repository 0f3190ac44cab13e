package tcp

import (
	"testing"
	"time"
)

func TestProbeThatRepairsALossStartsARecoveryWithoutSACK(t *testing.T) {
	s := connect(t)
	s.send.roundTrip = roundTripEstimator{smoothed: time.Millisecond, minimum: time.Millisecond}
	s.Write(make([]byte, 4000))
	s.expect("A 0+1000 ack 0, A 1000+1000 ack 0, A 2000+1000 ack 0, A 3000+1000 ack 0")
	s.expectTimer(s.send.getProbeTimeout(), "A 3000+1000 ack 0")
	s.expectTimer(s.send.getProbeTimeout(), "A 0+1000 ack 0")
	s.inject(ack, 0, 1000, nil, nil)
	s.expect("acked 1000, A 1000+1000 ack 0")
}
