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
