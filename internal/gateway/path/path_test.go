package path

import (
	"slices"
	"testing"
	"time"
	"unique"
)

// A message of messageSize costs 4,416, so that 238 fill the initial window. A bare ACK costs 4,352, and 241 fill it.
const (
	messageSize     = 64
	endlessSize     = 1 << 30
	initialVMWindow = 2 * maxInitialWindow
)

func countEvents(events []string, name string) int {
	return len(slices.DeleteFunc(slices.Clone(events), func(event string) bool { return event != name }))
}

// fillWindow makes all further flows wait for the next answerProbes.
func (s *script) fillWindow() {
	s.t.Helper()
	s.addConns(s.addVM("filler"), 241, testConn{name: "filler", isAckDue: true})
	s.expect("241*filler")
}

func TestReceiptsFreeTheWindow(t *testing.T) {
	s := newScript(t)
	s.addConns(s.addVM("a"), 400, testConn{name: "data", unsentSize: messageSize})
	s.expect("238*data")
	s.advanceTime(100 * time.Millisecond)
	s.expect("")
	s.answerProbes(0, 0)
	s.expect("162*data")
}

func TestRequestsAndResponsesNeedNoProbe(t *testing.T) {
	s := newScript(t)
	vm := s.addVM("a")
	for range 1000 {
		answerConns(s.addConns(vm, 1, testConn{name: "data", unsentSize: messageSize}))
	}
	s.expect("1000*data")
	if len(s.probes) > 0 {
		t.Errorf("the path sent %d probes, expected the guest's ACKs to free the window", len(s.probes))
	}
}

func TestLightTrafficNeedsNoProbe(t *testing.T) {
	s := newScript(t)
	vm := s.addVM("a")
	for range 1000 {
		s.addConns(vm, 1, testConn{name: "ack", isAckDue: true})
		s.advanceTime(2 * time.Millisecond)
	}
	s.expect("1000*ack")
	if len(s.probes) > 0 {
		t.Errorf("the path sent %d probes for 500 packets a second, expected none", len(s.probes))
	}
}

func TestLoopsOfAFleetShareTheInitialWindow(t *testing.T) {
	s := newScript(t)
	s.scheduler.SetFleetLoopCount(16)
	s.Path = s.scheduler.NewPath(s, MTURange{Min: 1500, Max: 1500})
	vm := s.addVM("a")
	s.advanceTime(time.Second)
	s.addConns(vm, 400, testConn{name: "data", unsentSize: messageSize})
	s.expect("90*data") // A quarter of 238, and half as many that count as light traffic.
}

func TestMoveRestartsTheWindowOfAQuietPath(t *testing.T) {
	for _, row := range []struct {
		name            string
		loopCount, size int
		idleTime        time.Duration
		expectedSize    int
	}{
		{"grown", 16, maxWindow, silenceTimeout, fleetWindow / 16},
		{"shrunk", 16, fleetWindow / 64, silenceTimeout, fleetWindow / 16},
		{"in use", 16, maxWindow, silenceTimeout / 2, maxWindow},
		{"large fleet", 1024, minInitialWindow, silenceTimeout, fleetWindow / 1024},
	} {
		s := newScript(t)
		s.scheduler.SetFleetLoopCount(row.loopCount)
		s.addVM("a")
		s.window.size = row.size
		s.advanceTime(row.idleTime)
		NewVM("b", s.scheduler.NewPath(&script{}, MTURange{Min: 1500, Max: 1500})).MoveTo(s.Path)
		if s.window.size != row.expectedSize {
			t.Errorf("%s: the window is %d, expected %d", row.name, s.window.size, row.expectedSize)
		}
	}
}

func TestLoopOfALargeFleetResumesWithSlowStart(t *testing.T) {
	s := newScript(t)
	s.scheduler.SetFleetLoopCount(1024)
	s.addConns(s.addVM("a"), 20, testConn{name: "earlier", unsentSize: messageSize})
	s.advanceTime(time.Second)
	vm := NewVM("b", s.scheduler.NewPath(&script{}, MTURange{Min: 1500, Max: 1500}))
	vm.MoveTo(s.Path)
	s.answerProbes(time.Millisecond, 0)
	s.takeEvents()
	s.addConns(vm, 50, testConn{name: "data", unsentSize: messageSize})
	for _, expected := range []string{"2*data", "4*data", "8*data", "15*data"} {
		s.expect(expected)
		s.answerProbes(time.Millisecond, 0)
	}
}

func TestOldAndInventedReceiptsAreIgnored(t *testing.T) {
	s := newScript(t)
	vm := s.addVM("a")
	answered := s.latestReceipt
	s.addConns(vm, 400, testConn{name: "data", unsentSize: messageSize})
	s.advanceTime(time.Second / 2)
	s.expect("238*data, silence")
	for _, receipt := range []Receipt{answered, {Position: 1 << 40, SentAt: s.now}, {Position: s.probedPosition, SentAt: s.now + 1}} {
		s.HandleReceipt(receipt)
		s.expect("")
		if !s.IsSilent() {
			t.Fatalf("the receipt %+v ended the silence", receipt)
		}
	}
}

func TestSilentPathCarriesOnlyProbes(t *testing.T) {
	// A frozen agent answers the first probe late. After a cut, only a recent one has an answer.
	for expected, isCut := range map[string]bool{"2*ack": false, "recovery, 2*ack": true} {
		s := newScript(t)
		vm := s.addVM("a")
		s.addConns(vm, 1, testConn{name: "data", unsentSize: messageSize})[0].HandleTimeout()
		s.advanceTime(silenceTimeout)
		s.expect("data")
		s.advanceTime(time.Second)
		s.addConns(vm, 2, testConn{name: "ack", isAckDue: true})
		s.expect("2*silence")
		if count := len(s.probes); count < 20 || count > 30 {
			t.Errorf("the path sent %d probes in 1.2 s, expected about one in each %s", count, maxProbeInterval)
		}
		if isCut {
			s.probes = s.probes[len(s.probes)-1:]
		}
		s.answerProbes(0, 0)
		s.expect(expected)
	}
}

func TestPathWithoutVMsStopsProbing(t *testing.T) {
	s := newScript(t)
	NewVM("a", s.Path).Close()
	s.advanceTime(time.Second)
	if deadline := s.scheduler.Serve(); deadline != 0 || len(s.probes) != 1 {
		t.Errorf("the deadline is %s after %d probes, expected none after 1", deadline, len(s.probes))
	}
}

func TestWindowFollowsTheQueueAndNotTheDistance(t *testing.T) {
	s := newScript(t)
	conns := s.addConns(s.addVM("a"), 10, testConn{name: "data", unsentSize: endlessSize})
	for _, step := range []struct {
		roundTrip, busyTime  time.Duration
		roundCount, expected int
	}{
		{time.Millisecond, time.Second, 200, maxWindow},
		{50 * time.Millisecond, 0, 20, maxWindow},
		{50 * time.Millisecond, time.Second, 1, maxWindow},
		{50 * time.Millisecond, time.Second, 20, s.scheduler.getMinWindow()},
	} {
		for range step.roundCount {
			answerConns(conns)
			s.takeEvents()
			s.answerProbes(step.roundTrip, step.busyTime)
		}
		if s.window.size != step.expected {
			t.Fatalf("the window is %d after %+v", s.window.size, step)
		}
	}
}

func TestTenantsThenVMsShareTheCostEqually(t *testing.T) {
	s := newScript(t)
	conns := slices.Concat(
		s.addConns(s.addVM("a"), 100, testConn{name: "a1", unsentSize: endlessSize}),
		s.addConns(s.addVM("a"), 1, testConn{name: "a2", unsentSize: endlessSize}),
		s.addConns(s.addVM("b"), 1, testConn{name: "b", credit: endlessSize}),
		s.addConns(s.addVM("c"), 1, testConn{name: "c", credit: endlessSize, segmentSize: 76}),
	)
	s.takeEvents()
	for range 50 {
		answerConns(conns)
		s.window.size = maxInitialWindow
		s.answerProbes(time.Millisecond, 0)
	}
	events := s.takeEvents()
	for name, divisor := range map[string]int{"a1": 6, "a2": 6, "b": 3, "c": 3} {
		if count, expected := countEvents(events, name), len(events)/divisor; count < expected*9/10 || count > expected*11/10 {
			t.Errorf("%s had %d of %d turns, expected about %d", name, count, len(events), expected)
		}
	}
	if full, small := endlessSize-conns[101].credit, endlessSize-conns[102].credit; small > full/3 {
		t.Errorf("a guest with small segments got a window of %d bytes and one with full segments %d, expected packets to count", small, full)
	}
}

func TestIdleTenantPrecedesABacklog(t *testing.T) {
	s := newScript(t)
	busy, quiet := s.addVM("a"), s.addVM("b")
	s.addConns(busy, 5000, testConn{name: "busy", isAckDue: true})
	s.takeEvents()
	s.answerProbes(time.Millisecond, 0)
	s.addConns(quiet, 1, testConn{name: "quiet", unsentSize: messageSize})
	s.takeEvents()
	s.answerProbes(time.Millisecond, 0)
	if index := slices.Index(s.takeEvents(), "quiet"); index != 0 {
		t.Errorf("the other tenant's message has index %d, expected 0", index)
	}
}

func TestSmallMessagesPrecedeRecentAcks(t *testing.T) {
	s := newScript(t)
	vm := s.addVM("a")
	s.fillWindow()
	s.addConns(vm, 20, testConn{name: "ack", isAckDue: true})
	s.addConns(vm, 10, testConn{name: "data", unsentSize: messageSize})
	s.answerProbes(urgentDelay-1, 0)
	s.expect("10*data, 20*ack")
}

func TestPrioritiesWithinAVMAreBounded(t *testing.T) {
	s := newScript(t)
	vm := s.addVM("a")
	s.fillWindow()
	s.addConns(vm, 3, testConn{name: "repeat", isRepeatDue: true})
	s.addConns(vm, 10, testConn{name: "data", unsentSize: messageSize})
	s.addConns(vm, 20, testConn{name: "ack", isAckDue: true})
	s.expect("")
	s.answerProbes(urgentDelay, 0)
	s.expect("8*ack, data, 8*ack, data, 4*ack, 6*data, repeat, 2*data, 2*repeat")
}

func TestSilentGuestBlocksOnlyItsOwnData(t *testing.T) {
	s := newScript(t)
	silent, other := s.addVM("a"), s.addVM("a")
	uploads := s.addConns(silent, 100, testConn{name: "upload", unsentSize: endlessSize})
	for range 10 {
		s.answerProbes(time.Millisecond, 0)
	}
	s.expect("9*upload")
	s.addConns(other, 1, testConn{name: "other", unsentSize: quantum})
	s.expect("other")
	s.addConns(silent, 1, testConn{name: "ack", isAckDue: true})
	s.addConns(silent, 1, testConn{name: "keystroke", unsentSize: messageSize})
	s.expect("keystroke, ack")
	answerConns(uploads)
	if countEvents(s.takeEvents(), "upload") == 0 {
		t.Error("the guest's ACKs did not free its window")
	}
}

func TestVMWindowAllowsForDelayedAcksButNotForAQueue(t *testing.T) {
	for name, test := range map[string]struct {
		template      testConn
		delay         time.Duration
		expectsGrowth bool
	}{
		"delayed ACKs":    {testConn{unsentSize: messageSize}, longAckDelay, true},
		"prompt download": {testConn{credit: endlessSize}, time.Millisecond, true},
		"queued upload":   {testConn{unsentSize: endlessSize}, longAckDelay, false},
		"queued download": {testConn{credit: endlessSize}, 2 * guestTargetDelay, false},
	} {
		s := newScript(t)
		vm := s.addVM("a")
		conns := s.addConns(vm, 5000, test.template)
		for range 10 {
			s.answerProbes(0, 0)
		}
		s.now += test.delay
		answerConns(conns)
		if hasGrown := vm.window > initialVMWindow; hasGrown != test.expectsGrowth || vm.window == initialVMWindow {
			t.Errorf("%s: the window went from %d to %d", name, initialVMWindow, vm.window)
		}
	}
}

func TestUnusedWindowUpdateExpires(t *testing.T) {
	s := newScript(t)
	vm := s.addVM("a")
	s.addConns(vm, 1, testConn{credit: quantum})
	s.advanceTime(updateTimeout - time.Millisecond)
	wasIdle := vm.IsIdle()
	s.advanceTime(2 * guestTargetDelay)
	if wasIdle || !vm.IsIdle() || len(s.probes) == 0 {
		t.Errorf("IsIdle went from %t to %t with %d probes, expected false, true and a probe", wasIdle, vm.IsIdle(), len(s.probes))
	}
}

func TestPacedDownloadsAreNotTakenForAQueue(t *testing.T) {
	s := newScript(t)
	vm := s.addVM("a")
	shell := s.addConns(vm, 1, testConn{})
	s.addConns(vm, 100, testConn{name: "update", credit: quantum / 2})
	for range 10 {
		s.answerProbes(0, 0)
	}
	shell[0].unsentSize = messageSize
	shell[0].Submit()
	s.takeEvents()
	answerConns(shell)
	s.takeEvents()
	s.advanceTime(guestTargetDelay)
	if count := len(s.takeEvents()); count < 10 || vm.window < initialVMWindow {
		t.Errorf("%d further window updates left with a window of %d, expected a prompt ACK to release the unanswered ones", count, vm.window)
	}
}

// Late answers keep the windows at their minimum, in which four full turns fit.
func TestDownloadsOfASlowGuestWaitForFewRoundTrips(t *testing.T) {
	const answerDelay, maxWait = 90 * time.Millisecond, time.Second
	s := newScript(t)
	conns := s.addConns(s.addVM("a"), 80, testConn{credit: endlessSize})
	var longestWait time.Duration
	for step := range 300 {
		s.advanceTime(answerDelay)
		answerConns(conns)
		for range 10 {
			s.answerProbes(0, 0)
		}
		for _, conn := range conns {
			if step >= 200 {
				longestWait = max(longestWait, s.now-conn.updatedAt)
			}
		}
	}
	if longestWait > maxWait {
		t.Errorf("a download waited %s for a window update, expected at most %s", longestWait, maxWait)
	}
}

func TestOneFlowProbesAGuestThatAnswersNothing(t *testing.T) {
	s := newScript(t)
	vm := s.addVM("a")
	conns := s.addConns(vm, 2, testConn{unsentSize: messageSize})
	s.advanceTime(10 * time.Millisecond)
	if !conns[0].AllowProbe() || conns[1].AllowProbe() || len(s.probes) != 1 {
		t.Fatalf("expected a tail loss probe from the first flow only, and 1 path probe instead of %d", len(s.probes))
	}
	answerConns(s.addConns(vm, 1, testConn{unsentSize: messageSize}))
	for _, conn := range conns {
		if !conn.AllowProbe() {
			t.Error("a flow may not probe although the guest has answered later data")
		}
		conn.Submit()
	}
	if !vm.IsIdle() {
		t.Error("connections that a responsive guest ignores still occupy its window")
	}
}

func TestWaitingFlowsMoveWithTheirVM(t *testing.T) {
	s := newScript(t)
	vm := s.addVM("a")
	s.fillWindow()
	s.addConns(vm, 3, testConn{name: "data", unsentSize: messageSize})
	s.expect("")
	position := s.window.sentPosition
	vm.MoveTo(s.scheduler.NewPath(&script{}, MTURange{Min: 1500, Max: 1500}))
	s.expect("3*data")
	s.answerProbes(time.Millisecond, 0)
	if s.window.sentPosition != position || s.tenants["a"] != nil || !s.turns.isEmpty() {
		t.Error("the old path still has state of the VM, or was charged for it")
	}
}

func TestTenantQueueAlternatesBetweenTenants(t *testing.T) {
	var queue TenantQueue[string]
	var order []string
	for range 2 {
		for _, item := range []string{"a1", "a2", "a3", "b1", "c1", "b2"} {
			queue.Push(unique.Make(item[:1]), item)
		}
		for order = nil; queue.Len() > 0; {
			order = append(order, queue.Pop())
		}
		if expected := []string{"a1", "b1", "c1", "a2", "b2", "a3"}; !slices.Equal(order, expected) {
			t.Errorf("the order is %v, expected %v", order, expected)
		}
	}
}

func TestRetransmissionsThatAGuestIgnoresDoNotOccupyItsWindow(t *testing.T) {
	s := newScript(t)
	vm := s.addVM("a")
	ignored := s.addConns(vm, 2, testConn{unsentSize: messageSize})
	retransmitAll := func() {
		s.advanceTime(10 * time.Millisecond)
		for _, conn := range ignored {
			conn.HandleTimeout()
			conn.unsentSize, conn.pipeSize = conn.pipeSize, 0
			conn.Submit()
		}
		s.answerProbes(time.Millisecond, 0)
	}
	if retransmitAll(); vm.IsIdle() {
		t.Fatal("the retransmissions to a guest that answers nothing are outside its window")
	}
	answerConns(s.addConns(vm, 1, testConn{unsentSize: messageSize}))
	if retransmitAll(); !vm.IsIdle() {
		t.Error("the retransmissions occupy the window although the guest has answered later data")
	}
}
