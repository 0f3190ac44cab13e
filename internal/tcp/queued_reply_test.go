package tcp

import (
	"testing"
	"time"
)

// The echo of the reply's own timestamp would be an RTT sample of its wait in the host's queue.
func TestQueuedReplyIsAcknowledgedWithACurrentTimestamp(t *testing.T) {
	s := connect(t, encodeTimestamp(1000)...)
	s.now += 15 * time.Second
	s.inject(ack, 0, 0, []byte("reply"), encodeTimestamp(61_000))
	s.expect("A -2+1 ack 5")
	s.inject(ack, 5, 0, nil, encodeTimestamp(76_000))
	s.now += ackDelay
	s.RunTimers(s.now)
	if s.expect("A 0+0 ack 5"); s.timestamps.recent != 76_000 {
		t.Errorf("the ACK echoes %d, expected 76000", s.timestamps.recent)
	}
}

func TestClockThatStoppedInAPauseShowsNoQueue(t *testing.T) {
	s := connect(t, encodeTimestamp(1000)...)
	s.Pause(s.now)
	s.ConfirmReachable()
	s.now += maxUnprobedPause
	s.Resume(s.now)
	s.expect("A 0+0 ack 0")
	s.inject(ack, 0, 0, []byte("reply"), encodeTimestamp(61_000))
	s.expect("A 0+0 ack 5")
}
