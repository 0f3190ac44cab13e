package tcp

import (
	"testing"
	"time"
)

// startLoweredAckScript pauses after an ACK for 20,000 bytes with a window of 64 KiB.
// A duplicate at duplicateOffset then lowers the held ACK, and one byte waits to be sent.
func startLoweredAckScript(t *testing.T, duplicateOffset int) *restartScript {
	s := startRestartScript(t, true, 10000)
	s.GrantWindow(20000)
	s.sendSegment(10000, 10000)
	s.expect("A 0+0 ack 20000")
	s.now += minGuestTimeout
	s.Pause(s.now)
	s.Preload(s.now + time.Second)
	s.now += 150 * time.Millisecond
	s.sendSegment(duplicateOffset, 10)
	s.Write([]byte("x"))
	return s
}

// Netfilter does not track data whose ACK is too old. The guest's next data then has an invalid ACK and
// is not tracked either, so that the firewall drops every ACK for it.
func TestDataWaitsWhileTheHeldAckIsOutsideAFirewallsWindow(t *testing.T) {
	s := startLoweredAckScript(t, 0)
	if status := s.FlushWithin(unlimited, s.now); status.HasBacklog || len(s.packets) > 0 {
		t.Fatalf("the preload has HasBacklog %t and %d packets, expected no backlog and no packet", status.HasBacklog, len(s.packets))
	}
	s.Resume(s.now)
	s.expect("A -2+1 ack 20000")
	s.sendSegment(20000, 0)
	s.expectWindow("A 0+1 ack 20000", minOpenWindow)
}

func TestDataCarriesALoweredAckInsideAFirewallsWindow(t *testing.T) {
	s := startLoweredAckScript(t, 19900)
	s.expect("A 0+1 ack 19900")
}
