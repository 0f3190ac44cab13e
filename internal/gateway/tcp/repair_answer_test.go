package tcp

import (
	"testing"
	"time"
)

// The Conn discards an ACK below RCV.NXT, so each of the guest's answers acknowledges data that is still outstanding.
func TestAnswerAtTheWindowsEdgeMayAcknowledgeOutstandingData(t *testing.T) {
	const uploadSize = 100
	s := startSACKScript(t)
	s.Write(make([]byte, uploadSize))
	s.Flush(s.now)
	s.pauseFor(3*time.Second, 1000, 1000, 0, 200, 600)
	s.Flush(s.now)
	const edge = 1000 + smallRepairWindow
	s.inject(ack, edge, s.acknowledged+uploadSize, nil, encodeSACK(1<<32-2, 1<<32-1))
	if s.repair != nil && s.repair.phase == repairProbing {
		t.Fatalf("the phase is repairProbing with attemptCount %d after the guest's answer", s.repair.attemptCount)
	}
}

// A guest without D-SACK reports only the gaps in the data that it has received.
func TestOrdinarySACKBlockDoesNotHideTheAnswerToARequest(t *testing.T) {
	s := startSACKScript(t)
	s.Write(make([]byte, 2000))
	s.Flush(s.now)
	s.pauseFor(time.Second, 1000, 1000, 0, 200, 600)
	s.Flush(s.now)
	for end := s.now + time.Second; s.isHoldingAck(); s.Flush(s.now) {
		s.inject(ack, 2000, 0, nil, encodeSACK(1000, 2000))
		s.Flush(s.now)
		if s.now += 10 * time.Millisecond; s.now > end {
			t.Fatalf("the ACK is held in phase %d 1 s after the resume", s.repair.phase)
		}
		s.RunTimers(s.now)
	}
}

func TestShortPauseContinuesTheRepairOfLostData(t *testing.T) {
	s := startRestartScript(t, true, 10)
	s.now += 14 * time.Second
	s.Resume(s.now)
	s.expect("A -2+1 ack 10")
	s.sendSegment(15, 0)
	s.Flush(s.now)
	s.packets = nil
	s.Pause(s.now)
	s.ConfirmReachable()
	s.pauseFor(50*time.Millisecond, 0, 0)
	s.expect("A -2+1 ack 10")
	s.sendSegment(15, 0)
	s.expectUnreachableCount(10, 8)
}
