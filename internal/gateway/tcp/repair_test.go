package tcp

import (
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

const (
	// fullSize is the payload of a full segment with timestamps.
	fullSize = testMSS - timestampOptionSize
	// minOpenWindow is less than any window that no restart limits.
	minOpenWindow = 40000
)

// restartScript is a script whose guest has a clock.
type restartScript struct {
	*script
	// stoppedTime is the part of the script's time in which that clock did not run.
	stoppedTime time.Duration
	// acknowledged is the guest's RCV.NXT.
	acknowledged int
}

// startRestartScript returns a connection on which the guest has sent segments of the given sizes, each of them acknowledged.
func startRestartScript(t *testing.T, hasTimestamps bool, sizes ...int) *restartScript {
	var options []byte
	if hasTimestamps {
		options = encodeTimestamp(1)
	}
	s := &restartScript{script: connect(t, options...)}
	for _, size := range sizes {
		s.sendSegment(len(s.received), size)
		s.Flush(s.now)
	}
	s.packets = nil
	return s
}

func (s *restartScript) sendSegment(offset, size int) {
	var options []byte
	if s.timestamps.isEnabled {
		options = encodeTimestamp(s.getGuestTimestamp())
	}
	s.inject(ack, offset, s.acknowledged, make([]byte, size), options)
}

func (s *restartScript) getGuestTimestamp() uint32 {
	return uint32((s.now - s.stoppedTime) / time.Millisecond)
}

// pauseFor resumes after duration. At each of sendTimes into the pause, the guest sends size bytes at offset.
func (s *restartScript) pauseFor(duration time.Duration, offset, size int, sendTimes ...time.Duration) {
	start := s.now
	s.Pause(start)
	for _, sendTime := range sendTimes {
		s.now = start + sendTime*time.Millisecond
		s.sendSegment(offset, size)
	}
	s.now = start + duration
	s.Resume(s.now)
	s.RunTimers(s.now)
}

// expectWindow is expect for packets whose last one has window, or an open one for minOpenWindow.
func (s *restartScript) expectWindow(expected string, window int) {
	s.t.Helper()
	s.RunTimers(s.now)
	s.Flush(s.now)
	packets := s.packets
	s.expect(expected)
	last := header.TCP(header.IPv4(packets[len(packets)-1]).Payload())
	if actual := min(int(last.WindowSize()), minOpenWindow); actual != window {
		s.t.Fatalf("the window is %d, expected %d", actual, window)
	}
}

// expectSampleDelay checks that only events precede the ACK for a new rate sample, and advances the time to it.
func (s *restartScript) expectSampleDelay(events string) {
	s.t.Helper()
	s.expect(events)
	delay := s.GetDeadline() - s.now
	if expected := min(s.repair.previousRoundTrip, minGuestTimeout/2) + sampleMargin; delay != expected {
		s.t.Fatalf("the ACK is due after %s, expected %s", delay, expected)
	}
	s.now += delay
}

// expectUnreachable removes the ICMP errors for the guest's segment at offset from the next output.
func (s *restartScript) expectUnreachable(offset int) {
	s.t.Helper()
	s.expectUnreachableCount(offset, unreachableCount)
}

func (s *restartScript) expectUnreachableCount(offset, expectedCount int) {
	s.t.Helper()
	s.RunTimers(s.now)
	s.Flush(s.now)
	packetCount := len(s.packets)
	s.packets = slices.DeleteFunc(s.packets, func(data []byte) bool {
		ip := header.IPv4(data)
		if ip.TransportProtocol() != header.ICMPv4ProtocolNumber {
			return false
		}
		quoted := header.IPv4(header.ICMPv4(ip.Payload()).Payload())
		return header.TCP(quoted.Payload()).SequenceNumber() == guestInitial+1+uint32(offset)
	})
	if count := packetCount - len(s.packets); count != expectedCount {
		s.t.Fatalf("%d ICMP errors quote offset %d, expected %d", count, offset, expectedCount)
	}
}

func TestRestartOffersASmallWindowUntilNewData(t *testing.T) {
	s := startRestartScript(t, true, fullSize)
	s.pauseFor(3*time.Second, fullSize, 12, 0, 200, 600)
	s.Write([]byte("x"))
	s.expect("A -2+1 ack 1000, A 0+1 ack 0")
	s.sendSegment(1000, 0)
	s.expectWindow("A 1+0 ack 1000", smallRepairWindow)
	if s.timestamps.recent != s.getGuestTimestamp() {
		t.Fatalf("the echo is %d, expected %d", s.timestamps.recent, s.getGuestTimestamp())
	}
	s.acknowledged = 1
	s.sendSegment(1000, 0)
	s.expect("acked 1")
	s.expectTimer(20*time.Millisecond, "A 1+0 ack 1000")
	s.expectTimer(40*time.Millisecond, "A 1+0 ack 1000")

	// The window outlasts a second pause, and data does not restart the guest's persist timer.
	s.now += 40 * time.Second
	s.pauseFor(50*time.Millisecond, 0, 0)
	s.expect("A -1+1 ack 1000")
	s.sendSegment(1000, 0)
	s.expectWindow("A 1+0 ack 1000", smallRepairWindow)
	s.now += exactAckPeriod
	s.Write([]byte("y"))
	s.expectWindow("A 1+1 ack 999", smallRepairWindow)
	s.acknowledged = 2
	s.sendSegment(1000, smallRepairWindow)
	s.expectSampleDelay("acked 1")
	s.expectWindow("A 2+0 ack 1032", fullSize)
	s.sendSegment(1032, fullSize)
	s.expectWindow("A 2+0 ack 2020", minOpenWindow)
}

func TestWindowUpdatesDoNotRestartTheGuestsPersistTimer(t *testing.T) {
	s := startRestartScript(t, true, 32000, 32000)
	s.pauseFor(3*time.Second, 64000, fullSize, 0, 200, 600)
	s.expect("A -2+1 ack 64988")
	s.sendSegment(64988, 0)
	s.expectWindow("A 0+0 ack 64988", smallRepairWindow)
	s.GrantWindow(InitialWindow)
	for range 10 {
		s.now += MaxRetransmissionTimeout
		s.expectWindow("A 0+0 ack 64987", smallRepairWindow)
	}
	s.sendSegment(64987, 0) // A window probe shows that the exact ACKs were lost.
	s.expectWindow("A 0+0 ack 64988", smallRepairWindow)
}

func TestClosedWindowIsNotReopenedAsASmallOne(t *testing.T) {
	for name, fillWindow := range map[string]func(*testing.T) *restartScript{
		"in the pause": func(t *testing.T) *restartScript {
			s := startRestartScript(t, true, 32000, 33000)
			s.pauseFor(3*time.Second, 65000, 536, 0, 200, 600)
			return s
		},
		"long before a short pause": func(t *testing.T) *restartScript {
			s := startRestartScript(t, true, 32000, 33000)
			s.now += 6 * time.Second
			s.GrantWindow(InitialWindow)
			s.expect("A 0+0 ack 65000")
			s.pauseFor(700*time.Millisecond, 65000, 536, 0, 200, 600)
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := fillWindow(t)
			s.expect("A -2+1 ack 65536")
			s.sendSegment(InitialWindow, 0)
			s.expect("A 0+0 ack 65536")
			s.GrantWindow(InitialWindow)
			s.now += repeatInterval
			s.expectWindow("A 0+0 ack 65536", fullSize)
		})
	}
}

func TestDataBeyondTheWindowAndWindowProbesCauseNoRestart(t *testing.T) {
	s := startRestartScript(t, true, 32000, InitialWindow-32000)
	sendProbes := func() {
		for _, size := range []int{0, 1, fullSize} {
			s.now += time.Second
			s.sendSegment(InitialWindow-1, size)
			s.sendSegment(InitialWindow, size)
		}
	}
	sendProbes()
	if s.repair != nil {
		t.Fatalf("a restart began without a pause: %+v", s.repair)
	}
	s.Pause(s.now)
	sendProbes()
	if s.repair.hasRetransmission {
		t.Fatal("a probe in a pause counts as a retransmission")
	}
}

func TestSmallRestartWindowEnds(t *testing.T) {
	for name, end := range map[string]func(*restartScript){
		"FIN": func(s *restartScript) {
			s.inject(ack|fin, 1000, 0, nil, encodeTimestamp(s.getGuestTimestamp()))
			s.expect("fin, A 0+0 ack 1001")
		},
		"timeout": func(s *restartScript) {
			s.now += smallWindowTimeout
			s.expectWindow("A 0+0 ack 1000", minOpenWindow)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startRestartScript(t, true, fullSize)
			s.pauseFor(3*time.Second, fullSize, 12, 0, 200, 600)
			s.expect("A -2+1 ack 1000")
			s.sendSegment(1000, 0)
			s.expectWindow("A 0+0 ack 1000", smallRepairWindow)
			end(s)
		})
	}
}

func TestRestartWindowOfARunningClock(t *testing.T) {
	for _, test := range []struct {
		name           string
		firstSize      int
		pause          time.Duration
		sendTimes      []time.Duration
		wait           time.Duration
		expectedWindow int
	}{
		{"the flight begins a write", 500, 3 * time.Second, []time.Duration{0, 200, 600}, 0, minOpenWindow},
		{"short pause", fullSize, time.Second, []time.Duration{0, 200, 600}, 0, fullSize},
		{"long timeout after a tail loss probe", fullSize, 3 * time.Second, []time.Duration{0, 450, 2650}, 0, fullSize},
		{"unknown timeout", fullSize, 2 * time.Second, []time.Duration{0, 450}, maxTimeoutMeasurement, fullSize},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := startRestartScript(t, true, test.firstSize)
			s.pauseFor(test.pause, test.firstSize, 1000-test.firstSize, test.sendTimes...)
			s.expect("A -2+1 ack 1000")
			s.sendSegment(1000, 0)
			if test.wait != 0 {
				s.expect("")
				s.now += test.wait
			}
			s.expectWindow("A 0+0 ack 1000", test.expectedWindow)
		})
	}
}

func TestStoppedClockGetsItsDataAtOnceAndNoLimit(t *testing.T) {
	s := startRestartScript(t, true, fullSize)
	s.pauseFor(8*time.Second, fullSize, 12, 0)
	s.stoppedTime = 8 * time.Second
	s.Write([]byte("x"))
	s.expect("A -2+1 ack 1000, A 0+1 ack 0")
	s.sendSegment(1000, 0)
	s.expectWindow("A 1+0 ack 1000", minOpenWindow)
}

func TestHeldAckStaysWithinAFirewallsWindow(t *testing.T) {
	s := startRestartScript(t, true, 20000, 20000)
	s.GrantWindow(40000)
	s.expect("A 0+0 ack 40000")
	s.pauseFor(time.Second, 0, 0)
	s.stoppedTime = time.Second
	s.Write([]byte("x"))
	s.expect("A -2+1 ack 40000")
	s.sendSegment(40000, 0)
	s.expectWindow("A 0+1 ack 40000", minOpenWindow)
}

// A write that follows a long one without a request counts as its continuation.
func TestIdleTimeBeforeAWriteIsNoOutage(t *testing.T) {
	for name, resume := range map[string]func(*restartScript){
		"stopped clock": func(s *restartScript) {
			s.Pause(s.now)
			s.ConfirmReachable()
			s.pauseFor(time.Second, 0, 0)
			s.stoppedTime = time.Second
			s.expect("A 0+0 ack 1000")
		},
		"running clock":     func(s *restartScript) { s.pauseFor(3*time.Second, 0, 0) },
		"unannounced pause": func(s *restartScript) { s.Resume(s.now) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startRestartScript(t, true, fullSize, 12)
			s.now += 10 * time.Second
			resume(s)
			s.sendSegment(1000, 5)
			s.expect("A -2+1 ack 1005")
			s.sendSegment(1005, 0)
			s.expectWindow("A 0+0 ack 1005", minOpenWindow)
		})
	}
}

// The pause has lost the last ACK. The guest's tail loss probe has new data, and follows its answer.
func TestSteppedClockGetsTheSmallWindowAfterItsTimeout(t *testing.T) {
	s := startRestartScript(t, true, fullSize, fullSize)
	s.pauseFor(8*time.Second, 0, 0)
	s.expect("A -2+1 ack 1976")
	s.sendSegment(2*fullSize, 0)
	s.expect("")
	s.now += 5 * guestTimerLatency
	s.RunTimers(s.now)
	s.expect("")
	s.sendSegment(2*fullSize, fullSize)
	s.expect("")
	s.now += 200 * time.Millisecond
	s.sendSegment(fullSize, fullSize)
	s.expectWindow("A 0+0 ack 2964", smallRepairWindow)
}

func TestWaitForTheGuestsTimersDelaysNoClient(t *testing.T) {
	s := startRestartScript(t, true, 20000, 20000-fullSize, fullSize)
	s.GrantWindow(40000)
	s.expect("A 0+0 ack 40000")
	s.pauseFor(time.Second, 0, 0)
	s.expect("A -2+1 ack 40000")
	s.sendSegment(40000, 0)
	s.expect("")
	s.expectTimer(guestTimerLatency, "")
	s.Write([]byte("x"))
	s.expectTimer(guestTimerLatency, "A 0+1 ack 40000")
}

func TestGuestWithoutTimestampsMustConfirmTheRevertedBackoff(t *testing.T) {
	for name, isCopy := range map[string]bool{"guest's retransmissions": false, "host's copies": true} {
		t.Run(name, func(t *testing.T) {
			s := startRestartScript(t, false, testMSS)
			s.pauseFor(3*time.Second, testMSS, 12, 0, 200, 600)
			s.expect("A -2+1 ack 1012")
			s.sendSegment(1012, 0)
			s.expectUnreachable(testMSS)
			for range 2 {
				s.expect("")
				s.now += 200 * time.Millisecond
				if isCopy {
					s.identification = 0
				}
				s.sendSegment(testMSS, 12)
				if !isCopy {
					s.expectUnreachable(testMSS)
				}
			}
			if isCopy {
				s.now += maxTimeoutMeasurement
				s.expectWindow("A 0+0 ack 1012", testMSS)
			} else {
				s.expectWindow("A 0+0 ack 1012", smallRepairWindow)
			}
		})
	}
}

func TestDataLostInACutIsRequestedAgain(t *testing.T) {
	for name, hasTimestamps := range map[string]bool{"timestamps": true, "no timestamps": false} {
		t.Run(name, func(t *testing.T) {
			s := startRestartScript(t, hasTimestamps, 10)
			s.now += time.Minute
			s.Resume(s.now)
			s.expect("A -2+1 ack 10")
			s.sendSegment(15, 0)
			s.expectUnreachableCount(0, 9)
			for range 2 {
				s.expectUnreachableCount(10, map[bool]int{true: 10, false: unreachableCount}[hasTimestamps])
				s.expect("A 0+0 ack 10")
				s.now += MaxRetransmissionTimeout
			}
			s.sendSegment(10, 5)
			s.expectWindow("A 0+0 ack 15", minOpenWindow)
		})
	}
}

func TestBackoffIsRevertedIfTheCutHasLostTheLastAcks(t *testing.T) {
	s := startRestartScript(t, true, fullSize, 10, 10, 10)
	s.now += 7 * time.Second
	s.Resume(s.now)
	s.expect("A -2+1 ack 1018")
	s.sendSegment(1050, 0)
	// Six doublings of the shortest timeout exceed the outage. The ACK for the full segment restarts the guest's timer.
	for _, offset := range []int{988, 998, 1008} {
		s.expectUnreachableCount(offset, 6)
	}
	s.expectUnreachableCount(1018, 7)
	s.expect("A 0+0 ack 1018")
}

func TestRestartRepeatsNoPacketThatIsInTransit(t *testing.T) {
	s := startRestartScript(t, true, fullSize)
	expectSilenceInTransit := func() {
		t.Helper()
		for s.queuedAt = s.now; s.now < s.queuedAt+3*time.Second; s.expect("") {
			s.now = s.GetDeadline()
			s.RunTimers(s.now)
		}
		s.now, s.queuedAt = s.GetDeadline(), 0
		s.RunTimers(s.now)
	}
	s.now += 4 * time.Second
	s.Resume(s.now)
	s.expect("A -2+1 ack 988")
	expectSilenceInTransit()
	s.expect("A -2+1 ack 988")
	s.sendSegment(2*fullSize, 0)
	s.expectUnreachableCount(fullSize, 7)
	s.expect("A 0+0 ack 988")
	s.receive.repeatsLeft, s.receive.timerAt = 0, 0
	expectSilenceInTransit()
	s.expectUnreachableCount(fullSize, 7)
}

// The guest has run on a host that did not forward its packets.
func TestLongAnnouncedPauseIsProbed(t *testing.T) {
	s := startRestartScript(t, true, 10)
	s.pauseFor(4*time.Second, 0, 0)
	s.expect("A -2+1 ack 10")
	s.pauseFor(0, 0, 0) // The new host claims the VM with another epoch.
	s.expect("A -2+1 ack 10")
	s.sendSegment(15, 0)
	s.expectUnreachableCount(10, 6)
}

func TestLostBulkDataReturnsInTwoSmallSegmentsFirst(t *testing.T) {
	s := startRestartScript(t, true, fullSize)
	s.now += 10 * time.Second
	s.Resume(s.now)
	s.expect("A -2+1 ack 988")
	s.sendSegment(5*fullSize, 0)
	s.expectUnreachableCount(fullSize, 7)
	s.expectWindow("A 0+0 ack 988", smallRepairWindow)
	s.sendSegment(988, smallRepairWindow)
	s.expectWindow("A 0+0 ack 1020", smallRepairWindow)
	s.sendSegment(1020, smallRepairWindow)
	s.expectSampleDelay("")
	s.expectWindow("A 0+0 ack 1052", fullSize)
}

func TestDuplicateDoesNotEndTheSmallWindow(t *testing.T) {
	s := startRestartScript(t, true, fullSize, fullSize)
	s.now += 10 * time.Second
	s.Resume(s.now)
	s.expect("A -2+1 ack 1976")
	s.sendSegment(5*fullSize, 0)
	s.expectUnreachableCount(2*fullSize, 7)
	s.expectWindow("A 0+0 ack 1976", smallRepairWindow)
	s.sendSegment(fullSize, fullSize)
	s.expectWindow("A 0+0 ack 1976", smallRepairWindow)
}

func TestDelayedAckFromThePauseIsNoAnswer(t *testing.T) {
	s := startRestartScript(t, true, 10)
	s.Write([]byte("x"))
	s.expect("A 0+1 ack 10")
	s.pauseFor(time.Second, 10, 5, 0, 200)
	s.expect("A -2+1 ack 15, A 0+1 ack 0")
	s.acknowledged = 1
	s.sendSegment(15, 0)
	s.expect("acked 1, A -1+1 ack 15")
	s.sendSegment(15, 0)
	s.expectWindow("A 1+0 ack 15", minOpenWindow)
}

func TestRestartWithoutAnAnswerEnds(t *testing.T) {
	s := startRestartScript(t, true, 10)
	s.pauseFor(time.Second, 10, 5, 0, 200)
	s.expect("A -2+1 ack 15")
	for _, delay := range []time.Duration{20, 40, 80, 160, 320, 500, 500} {
		s.expectTimer(delay*time.Millisecond, "A -2+1 ack 15")
	}
	s.expectTimer(500*time.Millisecond, "A 0+0 ack 15")
}

func TestResumeProbesOnlyAfterAPossibleCut(t *testing.T) {
	s := startRestartScript(t, true, 10)
	s.pauseFor(time.Second, 0, 10, 0) // The network has duplicated the segment.
	s.expect("A 0+0 ack 10")

	s.now += time.Minute
	s.Pause(s.now)
	s.ConfirmReachable()
	s.pauseFor(time.Second, 0, 0)
	s.expect("A 0+0 ack 10")

	s.pauseFor(time.Second, 0, 0)
	if status := s.FlushWithin(Allowance{}, s.now); !status.HasBacklog || len(s.packets) > 0 {
		t.Fatalf("an urgent turn sent %d packets with status %+v, expected only a backlog", len(s.packets), status)
	}
	s.expect("A -2+1 ack 10")
	s.sendSegment(10, 0)
	s.expect("")
	s.expectTimer(20*time.Millisecond, "A 0+0 ack 10")

	// The ACK for data replaces the probe's answer.
	s.pauseFor(time.Second, 0, 0)
	s.Write([]byte("x"))
	s.expect("A 0+1 ack 0")
	s.acknowledged = 1
	s.sendSegment(10, 5)
	s.expect("acked 1, A 1+0 ack 15")
}

func TestEndOfABurstIsAcknowledgedAtOnce(t *testing.T) {
	s := connect(t)
	s.inject(ack, 0, 0, []byte("a"), nil)
	s.Write([]byte("x"))
	s.expect("A 0+1 ack 1")
	s.inject(ack, 1, 1, make([]byte, testMSS), nil)
	s.expect("acked 1, A 1+0 ack 1001")
	s.inject(ack, 1001, 1, []byte("b"), nil)
	s.expect("A 1+0 ack 1002")
	s.inject(ack, 1002, 1, []byte("c"), nil)
	s.expect("")
}
