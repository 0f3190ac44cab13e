package tcp

import (
	"encoding/binary"
	"testing"
	"time"
)

// startLossyPauseScript resumes a guest that had lost a packet, and whose write of 100 bytes has timed out twice.
func startLossyPauseScript(t *testing.T) *restartScript {
	s := &restartScript{script: connect(t, append(encodeTimestamp(1), sackOption...)...)}
	s.sendSegment(0, 0)
	s.identification++
	s.sendSegment(0, 10)
	s.expect("A 0+0 ack 10")
	s.pauseFor(3*time.Second, 10, 100, 0, 200, 600)
	s.expect("A -2+1 ack 110")
	s.sendSegment(110, 0)
	s.expect("A 0+0 ack 10 [9 10], A 0+0 ack 10 [9 10], A -3+2 ack 110")
	return s
}

func TestReleaseAfterALossIsRepeatedUntilItsEcho(t *testing.T) {
	s := startLossyPauseScript(t)
	s.answerProbe(110, requestProbeSize)
	s.expectWindow("A 0+0 ack 110", fullSize)
	s.receive.repeatsLeft, s.receive.timerAt = 0, 0
	for range lossyAttemptFactor {
		s.expectTimer(repeatInterval, "A 0+0 ack 110, A -2+1 ack 110")
		s.sendSegment(110, 0)
	}
	option := encodeTimestamp(s.getGuestTimestamp())
	echo := s.timestamps.read(s.now)
	binary.BigEndian.PutUint32(option[8:], echo)
	s.inject(ack, 110, 0, nil, option)
	s.expectTimer(repeatInterval, "")
}

func TestAnswerAfterALostPacketRepeatsTheRequest(t *testing.T) {
	s := startLossyPauseScript(t)
	s.now += time.Millisecond
	s.identification++
	s.answerProbe(110, requestProbeSize)
	s.expect("")
	s.expectTimer(repeatInterval-time.Millisecond, "A 0+0 ack 10 [9 10], A -3+2 ack 110")
}

func TestCopyOfALostRequestedSegmentKeepsTheSmallWindow(t *testing.T) {
	s := startLossyPauseScript(t)
	s.identification++
	s.answerProbe(610, requestProbeSize)
	s.expectWindow("A 0+0 ack 110", smallRepairWindow)
	s.sendSegment(110, 250)
	s.expectWindow("A 0+0 ack 360", smallRepairWindow)
	s.sendSegment(360, 250)
	s.expectWindow("A 0+0 ack 610", smallRepairWindow)
	s.sendSegment(610, smallRepairWindow)
	s.expectSampleDelay("")
	s.expectWindow("A 0+0 ack 642", fullSize)
}

// The ACK for that copy is an RTT sample of the outage, so the persist timer would take as long.
func TestCopyOfASegmentFromTheOutageEndsTheSmallWindow(t *testing.T) {
	s := &restartScript{script: connect(t, append(encodeTimestamp(1), sackOption...)...)}
	s.sendSegment(0, 0)
	s.identification++
	s.sendSegment(0, fullSize)
	s.expect("A 0+0 ack 988")
	s.now += 8 * time.Second
	s.Resume(s.now)
	s.expect("A -2+1 ack 988")
	s.sendSegment(1488, 0)
	s.Flush(s.now)
	s.packets = nil
	s.answerProbe(1488, requestProbeSize)
	s.expectUnreachableCount(fullSize, 7)
	s.expectWindow("A 0+0 ack 988", smallRepairWindow)
	s.sendSegment(988, 500)
	s.expectWindow("A 0+0 ack 1488", smallRepairWindow)
	s.repair.isAckUnconfirmed = false
	s.now += MaxRetransmissionTimeout
	s.expectWindow("A 0+0 ack 1488", minOpenWindow)
}

func TestLossIsAGapInTheIdentifications(t *testing.T) {
	for name, test := range map[string]struct {
		identifications []uint16
		isLossExpected  bool
	}{
		"consecutive":             {[]uint16{65534, 65535, 0, 1}, false},
		"gap":                     {[]uint16{1, 2, 4}, true},
		"host's copy":             {[]uint16{1, 2, 1, 3}, false},
		"large packet":            {[]uint16{1, 2, 2, 2, 5}, false},
		"part of a large packet":  {[]uint16{1, 2, 2, 5}, true},
		"without identifications": {[]uint16{0, 0, 0}, false},
	} {
		var packets guestPackets
		for _, identification := range test.identifications {
			packets.addPacket(&incoming{identification: identification}, false, 0, time.Second)
		}
		if hasLoss := packets.lossAt != 0; hasLoss != test.isLossExpected {
			t.Errorf("%s: a loss is %t, expected %t", name, hasLoss, test.isLossExpected)
		}
	}
}
