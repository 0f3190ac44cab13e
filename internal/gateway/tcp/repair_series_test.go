package tcp

import (
	"testing"
	"time"
)

// startSmallWindowScript returns a connection that has just released its ACK with the small window.
func startSmallWindowScript(t *testing.T) *restartScript {
	s := startRestartScript(t, true, 32000, 32000)
	s.GrantWindow(2 * InitialWindow)
	s.expect("A 0+0 ack 64000")
	s.pauseFor(3*time.Second, 64000, fullSize, 0, 200, 600)
	s.expect("A -2+1 ack 64988")
	s.sendSegment(64988, 0)
	s.expectWindow("A 0+0 ack 64988", smallRepairWindow)
	return s
}

// The host removes the echo of preloaded data. As the first ACK, it would leave the guest's persist timer backed off.
func TestPreloadDoesNotDeliverAReleaseThatAPauseMayHaveLost(t *testing.T) {
	s := startSmallWindowScript(t)
	s.now += 50 * time.Millisecond
	s.Pause(s.now)
	s.Preload(s.now + time.Second)
	s.Write([]byte("x"))
	s.expect("")
	s.pauseFor(300*time.Millisecond, 0, 0)
	s.expect("A -2+1 ack 64988")
	s.sendSegment(64988, 0)
	s.expectWindow("A 0+1 ack 64988", smallRepairWindow)
}

func TestInterruptedSmallWindowEndsAfterASecond(t *testing.T) {
	s := startSmallWindowScript(t)
	s.now += 50 * time.Millisecond
	s.pauseFor(300*time.Millisecond, 0, 0)
	s.expect("A -2+1 ack 64988")
	s.sendSegment(64988, 0)
	s.expectWindow("A 0+0 ack 64988", smallRepairWindow)
	s.now += time.Second
	s.expectWindow("A 0+0 ack 64988", fullSize)
}

func TestRequestIsOmittedIfItTakesLongerThanThePacingDelay(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]string{
		time.Millisecond:       "A 0+0 ack 1000 [999 1000], A -3+2 ack 3000",
		100 * time.Millisecond: "A 0+0 ack 3000",
	} {
		s := startSACKScript(t)
		s.pauseFor(time.Second, 1000, 2000, 0, 200, 600)
		s.expect("A -2+1 ack 3000")
		s.now += roundTrip
		s.sendSegment(3000, 0)
		s.expect(expected)
	}
}

// The rate sample of a guest counts no segment that has had a SACK before the pause.
func TestLongFlightAfterALossNeedsARequestOnlyIfItHasHadASACK(t *testing.T) {
	for hasGap, expected := range map[bool]repairPhase{true: repairRequesting, false: repairReleased} {
		s := startSACKScript(t)
		s.identification++
		s.sendSegment(1000, 0)
		if hasGap {
			s.sendSegment(2000, 39000)
			s.expect("A 0+0 ack 1000 [2000 41000]")
		}
		s.Pause(s.now)
		s.sendSegment(1000, 40000)
		s.pauseFor(3*time.Second, 1000, 1000, 200, 600)
		s.expect("A -2+1 ack 41000")
		s.sendSegment(41000, 0)
		if s.Flush(s.now); s.repair.phase != expected {
			t.Errorf("with hasGap %t, the phase is %d, expected %d", hasGap, s.repair.phase, expected)
		}
	}
}

func TestSACKIsNotRepeatedWhileItIsInTransit(t *testing.T) {
	s := startRequestScript(t)
	s.sendSegment(2000, 1000)
	s.expectSampleDelay("")
	s.expectWindow("A 0+0 ack 1999 [2000 3000]", smallRepairWindow)
	for s.queuedAt = s.now; s.now < s.queuedAt+400*time.Millisecond; s.expect("") {
		s.now = s.GetDeadline()
		s.RunTimers(s.now)
	}
}

func TestUnansweredRequestEndsAfterASecond(t *testing.T) {
	s := startLossyPauseScript(t)
	for end := s.now + time.Second + MaxRetransmissionTimeout/lossyAttemptFactor; s.isHoldingAck(); s.Flush(s.now) {
		if s.now = s.GetDeadline(); s.now > end {
			t.Fatalf("the ACK is held in phase %d after %d attempts", s.repair.phase, s.repair.attemptCount)
		}
		s.RunTimers(s.now)
	}
}

func TestShortPauseOnALongRouteHoldsNoAck(t *testing.T) {
	for pause, expected := range map[time.Duration]string{500 * time.Millisecond: "A 0+0 ack 1976", time.Second: "A -2+1 ack 1976"} {
		s := startRestartScript(t, true, fullSize)
		s.send.roundTrip.minimum = 100 * time.Millisecond
		s.pauseFor(pause, fullSize, fullSize, 0, 300)
		if s.expect(expected); pause < time.Second && s.repair.window != fullSize {
			t.Errorf("the window is %d, expected %d", s.repair.window, fullSize)
		}
	}
}

func TestSmallWindowIsOmittedIfItWouldEndTooLate(t *testing.T) {
	for roundTrip, expectedWindow := range map[time.Duration]int{time.Millisecond: smallRepairWindow, 150 * time.Millisecond: fullSize} {
		s := startRestartScript(t, true, fullSize)
		s.pauseFor(4*time.Second, fullSize, 12, 0, 800, 2400)
		s.expect("A -2+1 ack 1000")
		s.now += roundTrip
		s.sendSegment(1000, 0)
		s.expectWindow("A 0+0 ack 1000", expectedWindow)
	}
}

func TestLostSmallWindowIsRepeatedWithoutAMeasurement(t *testing.T) {
	s := startSmallWindowScript(t)
	s.pauseFor(3*time.Second, 64000, fullSize, 1000)
	s.expect("A -2+1 ack 64988")
	s.sendSegment(64988, 0)
	s.expectWindow("A 0+0 ack 64988", smallRepairWindow)
}

func TestTimeoutThatCrossesTheSACKEndsTheResampling(t *testing.T) {
	s := startLossyPauseScript(t)
	s.sendSegment(110, 500)
	s.expectSampleDelay("")
	s.expectWindow("A 0+0 ack 109 [110 610]", smallRepairWindow)
	s.now += time.Millisecond
	s.sendSegment(10, 100)
	s.expectWindow("A 0+0 ack 610", smallRepairWindow)
	if s.timestamps.recent != s.getGuestTimestamp() {
		t.Errorf("the echo is %d, expected %d", s.timestamps.recent, s.getGuestTimestamp())
	}
}

// The ACK for the first segment was the low rate sample, so the full segments of a request would be paced for seconds.
func TestLateSegmentOfTheSmallWindowCausesNoRequest(t *testing.T) {
	s := &restartScript{script: connect(t, append(encodeTimestamp(1), sackOption...)...)}
	s.sendSegment(0, fullSize)
	s.expect("A 0+0 ack 988")
	s.now += 8 * time.Second
	s.Resume(s.now)
	s.expect("A -2+1 ack 988")
	s.sendSegment(5*fullSize, 0)
	s.expectUnreachableCount(fullSize, 7)
	s.expectWindow("A 0+0 ack 988", smallRepairWindow)
	s.sendSegment(988, smallRepairWindow)
	s.expectWindow("A 0+0 ack 1020", smallRepairWindow)

	timestamp := s.getGuestTimestamp()
	s.now += 300 * time.Millisecond
	s.identification++
	s.inject(ack, 1020, 0, make([]byte, smallRepairWindow), encodeTimestamp(timestamp))
	s.expect("A -2+1 ack 1052")
	s.sendSegment(1052, 0)
	if s.Flush(s.now); s.repair.phase != repairReleased || s.repair.window != smallRepairWindow {
		t.Errorf("the phase is %d and the window %d, expected repairReleased and %d", s.repair.phase, s.repair.window, smallRepairWindow)
	}
}

func TestSlowResamplingShortensTheSmallWindow(t *testing.T) {
	s := startLossyPauseScript(t)
	answeredAt := s.now
	s.sendSegment(110, 500)
	s.expectSampleDelay("")
	s.expectWindow("A 0+0 ack 109 [110 610]", smallRepairWindow)
	s.now += 1200 * time.Millisecond
	s.sendSegment(10, 100)
	s.expectWindow("A 0+0 ack 610", smallRepairWindow)
	if stall := s.repair.windowEnd - answeredAt; stall >= maxStall {
		t.Errorf("the small window ends %s after the answer, expected less than %s", stall, maxStall)
	}
}
