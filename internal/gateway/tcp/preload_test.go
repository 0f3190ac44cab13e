package tcp

import (
	"testing"
	"time"
)

// startPreload pauses with one byte outstanding, and preloads it and a second one for 1 s.
func startPreload(t *testing.T) *restartScript {
	s := startRestartScript(t, true, 10)
	s.Write([]byte("a"))
	s.expect("A 0+1 ack 10")
	s.Pause(s.now)
	s.Preload(s.now + time.Second)
	s.expect("A 0+1 ack 0")
	s.Write([]byte("b"))
	s.expect("A 1+1 ack 0")
	if deadline := s.GetDeadline(); deadline != 0 {
		t.Fatalf("a paused connection has the deadline %s, expected none", deadline)
	}
	s.now += 900 * time.Millisecond
	return s
}

func TestPreloadedDataIsRetransmittedOnlyByTheProbeTimer(t *testing.T) {
	s := startPreload(t)
	s.Resume(s.now)
	s.expect("A 2+0 ack 10")
	s.expectTimer(minProbeTimeout, "A 1+1 ack 10")
}

func TestAckForPreloadedDataIsNoRoundTripSample(t *testing.T) {
	s := startPreload(t)
	s.acknowledged = 2
	s.sendSegment(10, 0)
	s.expect("acked 2")
	if smoothed := s.send.roundTrip.smoothed; smoothed > time.Millisecond {
		t.Errorf("the pause entered the RTT estimate: %s", smoothed)
	}
}

func TestLostPreloadIsRetransmittedAtTheResume(t *testing.T) {
	for name, lose := range map[string]func(*restartScript){
		"expired":   func(s *restartScript) { s.now += 100 * time.Millisecond },
		"cancelled": func(s *restartScript) { s.Preload(0) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startPreload(t)
			lose(s)
			s.Write([]byte("c"))
			s.expect("")
			s.Resume(s.now)
			s.expect("A 0+3 ack 10")
		})
	}
}

func TestPreloadReplacesTheAckOfAnIdleConnection(t *testing.T) {
	s := startRestartScript(t, true, 10)
	s.now += recentActivityPeriod
	s.Pause(s.now)
	s.ConfirmReachable()
	s.Preload(s.now + time.Second)
	s.Write([]byte("a"))
	s.expect("A 0+1 ack 0")
	s.pauseFor(300*time.Millisecond, 0, 0)
	s.expect("")
}

func TestFullPreloadKeepsDataForTheResume(t *testing.T) {
	s := startPreload(t)
	for _, data := range []string{"c", "d"} {
		s.Write([]byte(data))
		status := s.FlushWithin(Allowance{DataSize: 1000, IsPreloadFull: true}, s.now)
		if status.HasBacklog || status.PipeSize != 2 || len(s.packets) > 0 {
			t.Fatalf("the status is %+v with %d packets, expected a PipeSize of 2, no backlog and no packet", status, len(s.packets))
		}
	}
	s.Resume(s.now)
	s.expect("A 2+2 ack 10")
}
