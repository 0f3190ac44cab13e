package tcp

import (
	"testing"
	"time"
)

// startSACKScript returns a connection without timestamps, on which the guest has sent one full segment.
func startSACKScript(t *testing.T) *restartScript {
	s := &restartScript{script: connect(t, sackOption...)}
	s.sendSegment(0, testMSS)
	s.expect("A 0+0 ack 1000")
	return s
}

func startRequestScript(t *testing.T) *restartScript {
	s := startSACKScript(t)
	s.pauseFor(3*time.Second, 1000, 1000, 0, 200, 600)
	s.expect("A -2+1 ack 2000")
	s.sendSegment(2000, 0)
	s.expect("A 0+0 ack 1000 [999 1000], A -3+2 ack 2000")
	return s
}

// startLossScript resumes a guest whose second and third segments are lost.
func startLossScript(t *testing.T) *restartScript {
	s := startSACKScript(t)
	s.now += 10 * time.Second
	s.Resume(s.now)
	s.expect("A -2+1 ack 1000")
	s.sendSegment(3000, 0)
	s.expectUnreachable(1000)
	s.expect("A 0+0 ack 1000")
	return s
}

// answerProbe reports a probe of probeSize bytes as a duplicate.
func (s *restartScript) answerProbe(offset int, probeSize uint32) {
	s.inject(ack, offset, 0, nil, encodeSACK(-(probeSize+1), 1<<32-1))
}

func TestRequestedSegmentReplacesTheRateSample(t *testing.T) {
	s := startRequestScript(t)
	s.answerProbe(2000, 1) // A late answer to a repeat of the first probe ends no request.
	s.expect("")
	s.sendSegment(2000, 1000)
	s.expectSampleDelay("")
	s.expectWindow("A 0+0 ack 1999 [2000 3000]", smallRepairWindow)
	s.sendSegment(1999, 1)
	s.expectSampleDelay("")
	s.expectWindow("A 0+0 ack 3000", testMSS)
	s.sendSegment(3000, 1000)
	s.expectWindow("A 0+0 ack 4000", minOpenWindow)
}

func TestSACKCoversEverySegmentThatARequestHasCaused(t *testing.T) {
	s := startRequestScript(t)
	s.sendSegment(2000, 500)
	s.sendSegment(2500, 500)
	s.expectSampleDelay("")
	s.expectWindow("A 0+0 ack 1999 [2000 3000]", smallRepairWindow)
}

func TestResamplingWithoutARetransmissionEnds(t *testing.T) {
	s := startRequestScript(t)
	s.sendSegment(2000, 1000)
	s.expectSampleDelay("")
	s.expectWindow("A 0+0 ack 1999 [2000 3000]", smallRepairWindow)
	for _, delay := range []time.Duration{20, 40, 80} {
		s.now += delay * time.Millisecond
		s.expectWindow("A 0+0 ack 1999 [2000 3000]", smallRepairWindow)
	}
	s.now += 160 * time.Millisecond
	s.expectWindow("A 0+0 ack 3000", testMSS)
}

func TestRequestWithoutASegmentLeavesTheOtherRepairs(t *testing.T) {
	s := startRequestScript(t)
	s.answerProbe(2000, requestProbeSize)
	s.expectUnreachable(1000)
	s.expect("")
	s.now += maxTimeoutMeasurement
	s.expectWindow("A 0+0 ack 2000", testMSS)
}

func TestLostDataIsRequestedFromAGuestThatIgnoresICMP(t *testing.T) {
	s := startLossScript(t)
	s.now += MaxRetransmissionTimeout
	s.expectUnreachable(1000)
	s.expect("A 0+0 ack 1000 [999 1000], A -3+2 ack 1000")
	s.sendSegment(2000, 1000)
	s.expectSampleDelay("")
	s.expectWindow("A 0+0 ack 1000, A 0+0 ack 1000 [2000 3000]", smallRepairWindow)
	s.sendSegment(1000, smallRepairWindow)
	s.expectSampleDelay("")
	s.expectWindow("A 0+0 ack 1032 [2000 3000]", testMSS)
}

// The guest has not timed out, so ICMP has no effect, and it retransmits at a SACK or at its timer.
func TestLossAfterAResumeCostsNoFurtherTimeout(t *testing.T) {
	s := startLossScript(t)
	s.now += minGuestTimeout
	s.sendSegment(2000, 1000)
	s.expect("A 0+0 ack 1000 [2000 3000]")
	s.sendSegment(1000, smallRepairWindow)
	s.expect("A 0+0 ack 1032 [2000 3000]")
}

// Linux sends a bare ACK at the edge of a window that has shrunk, and so below RCV.NXT.
func TestPauseDuringTheResamplingAcceptsAnAnswerAtTheWindowsEdge(t *testing.T) {
	s := startRequestScript(t)
	s.sendSegment(2000, 1000)
	s.expectSampleDelay("")
	s.expectWindow("A 0+0 ack 1999 [2000 3000]", smallRepairWindow)
	s.pauseFor(25*time.Millisecond, 0, 0)
	s.expect("A -2+1 ack 3000")
	s.answerProbe(1999+smallRepairWindow, 1)
	if s.repair != nil && s.repair.phase == repairProbing {
		t.Fatal("the phase is repairProbing after the guest's answer")
	}
}
