package tcp

import "testing"

func TestRestartProbeRepeatsTheStreamsBytes(t *testing.T) {
	const stream = "abcdefgh"
	// The last sequence number is the FIN's.
	for _, acknowledgments := range [][]int{{8}, {3}, {5, 6}, {1, 2, 3, 4}, {4, 6}, {9}, {8, 9}, {7, 9}} {
		for _, phase := range []repairPhase{repairProbing, repairRequesting} {
			s := connect(t)
			s.Write([]byte(stream))
			s.CloseWrite()
			s.Flush(s.now)
			for _, acknowledged := range acknowledgments {
				s.inject(ack, 0, acknowledged, nil, nil)
			}
			s.beginRepair(false)
			s.repair.enterPhase(phase)
			s.emitRepairProbe(s.repair.getProbeSize(), s.now)
			var probe incoming
			if !s.parseSegment(s.packets[len(s.packets)-1], &probe) {
				t.Fatalf("after the ACKs %v, the probe has a wrong checksum", acknowledgments)
			}
			if expected := stream[uint32(probe.sequence)-localInitial-1:][:s.repair.getProbeSize()]; string(probe.payload) != expected {
				t.Errorf("after the ACKs %v, the probe carries %q, expected %q", acknowledgments, probe.payload, expected)
			}
		}
	}
}

func TestOldAcknowledgmentDoesNotAnswerAKeepalive(t *testing.T) {
	s := connect(t)
	s.Write([]byte("ab"))
	s.expect("A 0+2 ack 0")
	s.inject(ack, 0, 2, nil, nil)
	s.expectKeepalive(keepaliveDelay, "acked 2, A 1+0 ack 0")
	s.inject(ack, 0, 0, nil, nil)
	s.expectKeepalive(keepaliveInterval, "timeout, A 1+0 ack 0")
}
