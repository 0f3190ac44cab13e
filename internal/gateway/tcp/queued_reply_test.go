package tcp

import (
	"fmt"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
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

// expectCurrentEcho injects 5 bytes at offset that have waited for 15 s, and an answer whose SND.NXT is lostSize beyond them.
func (s *script) expectCurrentEcho(offset, lostSize int, timestamp uint32) {
	s.t.Helper()
	s.now += 15 * time.Second
	s.inject(ack, offset, 0, []byte("reply"), encodeTimestamp(timestamp))
	s.expect(fmt.Sprint("A -2+1 ack ", offset+5))
	s.inject(ack, offset+5+lostSize, 0, nil, encodeTimestamp(timestamp+15_000))
	s.Flush(s.now)
	for _, packet := range s.packets {
		if header.IPv4(packet).TransportProtocol() == header.ICMPv4ProtocolNumber {
			s.t.Fatal("the output has an ICMP error, expected only an ACK")
		}
	}
	if s.expect(fmt.Sprint("A 0+0 ack ", offset+5)); s.timestamps.recent != timestamp+15_000 {
		s.t.Errorf("the ACK echoes %d, expected %d", s.timestamps.recent, timestamp+15_000)
	}
}

// An ICMP error would fail a socket with IP_RECVERR.
func TestOverflowBehindAQueuedReplyCausesNoICMPError(t *testing.T) {
	s := connect(t, encodeTimestamp(1000)...)
	if s.expectCurrentEcho(0, 100, 61_000); s.repair != nil {
		t.Error("a repair is pending after the ACK, expected none")
	}
}

func TestConsecutiveQueuedRepliesGetCurrentTimestamps(t *testing.T) {
	s := connect(t, encodeTimestamp(1000)...)
	s.expectCurrentEcho(0, 0, 61_000)
	s.expectCurrentEcho(5, 0, 76_000)
}
