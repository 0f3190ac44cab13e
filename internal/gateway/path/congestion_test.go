package path

import (
	"testing"
	"time"
)

// measureRoundTrips answers count consecutive probes after roundTrip each.
func (s *script) measureRoundTrips(count int, roundTrip, busyTime time.Duration) {
	for range count {
		s.RequestProbe()
		s.answerProbes(roundTrip, busyTime)
	}
}

// sendKeystrokes writes a message every 20 ms for a second, and returns the number of transmissions.
func (s *script) sendKeystrokes(conn *testConn) int {
	for range 50 {
		conn.unsentSize += messageSize
		conn.Submit()
		s.advanceTime(20 * time.Millisecond)
	}
	return countEvents(s.takeEvents(), conn.name)
}

func TestCongestedPathMergesFrequentMessagesAndDelaysNoSparseOne(t *testing.T) {
	const roundTrip = 101 * time.Millisecond
	s := newScript(t)
	vm := s.addVM("a")
	shell := s.addConns(vm, 1, testConn{name: "keystroke"})[0]
	s.measureRoundTrips(2, 52*time.Millisecond, 0)
	s.measureRoundTrips(3, roundTrip, 0)
	if count := s.sendKeystrokes(shell); count < 5 || count > 6 {
		t.Errorf("50 keystrokes took %d transmissions, expected one in each 200 ms", count)
	}
	s.addConns(vm, 1, testConn{name: "sparse", unsentSize: messageSize})
	s.expect("sparse")
	if timeout := shell.GetMinTimeout(); timeout.Round(time.Millisecond) != 2*roundTrip {
		t.Errorf("GetMinTimeout is %s, expected %s", timeout, 2*roundTrip)
	}
	s.advanceTime(maxPacingInterval / 4)
	if shell.unsentSize != 0 {
		t.Errorf("%d bytes still wait for a turn", shell.unsentSize)
	}
}

func TestPromptAckEndsTheCongestion(t *testing.T) {
	s := newScript(t)
	vm := s.addVM("a")
	s.measureRoundTrips(2, time.Second, 0)
	answerConns(s.addConns(vm, 1, testConn{unsentSize: messageSize}))
	if s.IsCongested() {
		t.Error("the path is congested after a prompt ACK")
	}
}

func TestFrozenOrBusyAgentIsNoCongestion(t *testing.T) {
	s := newScript(t)
	s.addVM("a")
	s.RequestProbe()
	s.advanceTime(time.Second)
	s.answerProbes(time.Second, 0)
	wasCongested := s.IsCongested()
	s.measureRoundTrips(3, 200*time.Millisecond, 200*time.Millisecond)
	if wasCongested || s.IsCongested() {
		t.Errorf("IsCongested is %t after a freeze and %t with a busy agent, expected false", wasCongested, s.IsCongested())
	}
}

func TestLongerRouteIsCongestedOnlyForSomeTime(t *testing.T) {
	s := newScript(t)
	s.addVM("a")
	s.measureRoundTrips(500, 80*time.Millisecond, 0)
	if s.IsCongested() {
		t.Error("the path is congested 40 s after its round trip rose to 80 ms")
	}
}

// The first probe may take the new route in only one direction. Later ones have 30 ms of jitter,
// and two in ten are 100 ms late.
func TestLongerRouteIsPacedOnlyDuringItsStep(t *testing.T) {
	for firstRoundTrip, maxPacedTime := range map[time.Duration]time.Duration{120 * time.Millisecond: 0, 60 * time.Millisecond: 2 * time.Second} {
		s := newScript(t)
		s.addVM("a")
		start := s.now
		s.measureRoundTrips(1, firstRoundTrip, 0)
		for index := range time.Duration(100) {
			roundTrip := (120 + index*7%31) * time.Millisecond
			if index%10 >= 8 {
				roundTrip += 100 * time.Millisecond
			}
			s.measureRoundTrips(1, roundTrip, 0)
			if interval := s.getMergeInterval(); interval != 0 && s.now-start > maxPacedTime {
				t.Fatalf("the pacing interval is %s after %s, expected 0", interval, s.now-start)
			}
		}
	}
}

func TestPacingLastsLongerIfTheQueueGrowsWithoutIt(t *testing.T) {
	var queue linkQueue
	now := time.Hour
	for _, expected := range []time.Duration{minPacingPeriod, pacingPeriodFactor * minPacingPeriod, maxPacingPeriod} {
		for _, excess := range []time.Duration{1, 80, 80, 80} {
			queue.addSample(excess*time.Millisecond, now)
			now += excessTimeConstant
		}
		if queue.pacingPeriod != expected {
			t.Fatalf("pacingPeriod is %s, expected %s", queue.pacingPeriod, expected)
		}
		now = queue.pacingEnd
	}
}

func TestPacingEndsWhenTheDelayIsBackAtTheRoutes(t *testing.T) {
	s := newScript(t)
	s.addVM("a")
	for range 5 {
		s.measureRoundTrips(3, 120*time.Millisecond, 0)
		s.measureRoundTrips(3, 300*time.Millisecond, 0)
		if interval := s.getPacingInterval(); interval != 0 {
			t.Fatalf("one path's delay gave the pacing interval %s, expected 0", interval)
		}
		s.scheduler.linkQueue.sharedUntil = s.now + time.Second
		wasPaced := s.getPacingInterval() > 0
		s.measureRoundTrips(1, 150*time.Millisecond, 0)
		if interval := s.getPacingInterval(); !wasPaced || interval != 0 {
			t.Fatalf("the growth was paced: %t, and the interval after it is %s, expected true and 0", wasPaced, interval)
		}
	}
}

// addPaths returns count paths on the scheduler of s, each with a VM. Their own scripts only record.
func (s *script) addPaths(count int) (hosts []*script) {
	for range count {
		host := &script{t: s.t}
		host.Path = s.scheduler.NewPath(host, MTURange{Min: 1500, Max: 1500})
		NewVM("a", host.Path)
		hosts = append(hosts, host)
	}
	return hosts
}

func answerLatestProbes(hosts []*script) {
	for _, host := range hosts {
		host.HandleReceipt(Receipt{Position: host.probedPosition, SentAt: host.probedAt})
	}
}

func TestGrowingDelayOfManyPathsPacesTransfers(t *testing.T) {
	for pathCount, expected := range map[int]bool{minDelayedPathCount - 1: false, minDelayedPathCount: true} {
		s := newScript(t)
		hosts := s.addPaths(pathCount)
		for step := range time.Duration(10) {
			s.now += step * 30 * time.Millisecond
			answerLatestProbes(hosts)
			s.now++
			for _, host := range hosts {
				host.RequestProbe()
			}
		}
		if isPaced := hosts[0].getPacingInterval() > 0; isPaced != expected {
			t.Errorf("%d paths are paced: %t, expected %t", pathCount, isPaced, expected)
		}
	}
}

func TestSilentPathsShareOneProbeRate(t *testing.T) {
	s := newScript(t)
	hosts := s.addPaths(400)
	countProbes := func() (count int) {
		for _, host := range hosts {
			count += len(host.probes)
		}
		return count
	}
	s.advanceTime(time.Second)
	previousCount := countProbes()
	s.advanceTime(4 * time.Second)
	if count := countProbes() - previousCount; count < 1600 || count > 2400 {
		t.Errorf("400 silent paths sent %d probes in 4 s, expected about 2,000", count)
	}
	answerLatestProbes(hosts)
	if count := s.scheduler.silentPathCount; count != 0 {
		t.Errorf("silentPathCount is %d after the receipts, expected 0", count)
	}
}

func TestOnlyLossOnManyPathsIsCongestion(t *testing.T) {
	for _, test := range []struct {
		pathCount, lossyPathCount int
		expected                  bool
	}{{3, 3, false}, {100, 10, false}, {100, 20, true}} {
		s := newScript(t)
		hosts := s.addPaths(test.pathCount)
		runEpochs := func(lossyPathCount int) {
			for range 10 {
				for _, host := range hosts {
					host.RequestProbe()
				}
				answerLatestProbes(hosts[lossyPathCount:])
				for hosts[0].probedAt == hosts[0].unansweredSince {
					s.advanceTime(time.Millisecond)
				}
				answerLatestProbes(hosts)
				s.advanceTime(lossEpoch)
			}
		}
		runEpochs(test.lossyPathCount)
		for index, host := range hosts {
			if expected := test.expected && index < test.lossyPathCount; host.IsCongested() != expected {
				t.Fatalf("%+v: IsCongested of path %d is not %t", test, index, expected)
			}
		}
		runEpochs(0)
		if hosts[0].IsCongested() {
			t.Errorf("%+v: the congestion outlasts the loss", test)
		}
	}
}

func TestOverdueProbeAdoptsTheDelayOfAnotherPath(t *testing.T) {
	s := newScript(t)
	s.addVM("a")
	s.measureRoundTrips(2, time.Second, 0)
	hosts := s.addPaths(2)
	answerLatestProbes(hosts[1:])
	s.advanceTime(time.Second)
	if overdue := hosts[0]; !overdue.IsCongested() || overdue.IsSilent() || len(overdue.probes) > 5 {
		t.Errorf("IsCongested is %t and IsSilent %t after %d probes, expected true and false after at most 5", overdue.IsCongested(), overdue.IsSilent(), len(overdue.probes))
	}
	if hosts[1].IsCongested() {
		t.Error("a path with a prompt receipt is congested")
	}
}

func TestResumedVMWorksOffItsBacklogOnAPacedPath(t *testing.T) {
	const backlogSize = 600 << 10
	s := newScript(t)
	vm := s.addVM("a")
	s.congestion.excessDelay = 175 * time.Millisecond
	s.scheduler.linkQueue = linkQueue{pacingEnd: s.now + time.Minute, sharedUntil: s.now + time.Minute}
	vm.BeginCatchUp()
	conn := s.addConns(vm, 1, testConn{unsentSize: backlogSize})[0]
	if s.advanceTime(2 * time.Second); conn.unsentSize != 0 {
		t.Fatalf("%d bytes wait 2 s after the resume, expected 0", conn.unsentSize)
	}
	s.advanceTime(catchUpPeriod)
	if interval := conn.getPacingInterval(); interval != 700*time.Millisecond {
		t.Errorf("the pacing interval is %s after catchUpPeriod, expected 700ms", interval)
	}
}

// docs/known-issues.md has this bug, so the backlog is expected to remain.
func TestKnownBugPacingDelaysAFastTransfer(t *testing.T) {
	s := newScript(t)
	s.congestion.excessDelay = 175 * time.Millisecond
	s.scheduler.linkQueue = linkQueue{pacingEnd: s.now + time.Minute, sharedUntil: s.now + time.Minute}
	conn := s.addConns(s.addVM("a"), 1, testConn{unsentSize: 1600 << 10})[0]
	if s.advanceTime(20 * time.Second); conn.unsentSize == 0 || conn.unsentSize > 1200<<10 {
		t.Errorf("%d bytes of 1600 KiB wait after 20 s, expected about half; if the bug is fixed, update the known issues", conn.unsentSize)
	}
}

func TestHeldFlowsSendAtTheEndOfTheHold(t *testing.T) {
	s := newScript(t)
	s.scheduler.HoldFlows(s.now + time.Second)
	conns := s.addConns(s.addVM("a"), 2, testConn{})
	conn, immovable := conns[0], conns[1]
	conn.IsTransferable, conn.unsentSize, immovable.unsentSize = true, 100, 100
	conn.Submit()
	immovable.Submit()
	if s.advanceTime(900 * time.Millisecond); conn.unsentSize != 100 || immovable.unsentSize != 0 {
		t.Errorf("%d and %d bytes wait during the hold, expected 100 of the transferable flow and 0 of the other", conn.unsentSize, immovable.unsentSize)
	}
	if s.advanceTime(200 * time.Millisecond); conn.unsentSize != 0 {
		t.Errorf("%d bytes wait after the hold, expected 0", conn.unsentSize)
	}
}
