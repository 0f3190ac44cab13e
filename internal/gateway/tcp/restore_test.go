package tcp

import (
	"testing"
	"time"
)

// startRestoreScript returns a guest, and a copy of it that lacks its last 10 bytes and the preceding 3 s.
func startRestoreScript(t *testing.T) (s *script, guest, earlier guestCopy) {
	s, guest = startLineageScript(t)
	earlier = guest
	earlier.lostTime = 3 * time.Second
	s.now += earlier.lostTime
	guest.exchangeData(s)
	return s, guest, earlier
}

// answerLineageProbes lets guest answer each probe until a lenient check has decided.
func (guest *guestCopy) answerLineageProbes(s *script) {
	for guest.sendData(s, 0); s.IsCheckingLineage() && !s.IsRolledBack(); guest.sendData(s, 0) {
		if s.Flush(s.now); s.lineage.attemptCount > 2*farProbeAttempt {
			s.t.Fatalf("the check is undecided after %d attempts", s.lineage.attemptCount)
		}
		s.now = s.GetDeadline()
		s.RunTimers(s.now)
	}
}

func TestGuestThatIsRestoredWithoutAMoveFailsACheck(t *testing.T) {
	for _, hasLostInput := range []bool{false, true} {
		s, guest, earlier := startRestoreScript(t)
		if hasLostInput {
			guest.receiveData(s)
			earlier.sent = guest.sent
		}
		s.Resume(s.now)
		if earlier.answerLineageProbes(s); !s.IsRolledBack() {
			t.Errorf("hasLostInput %t: the connection continues, expected a rollback", hasLostInput)
		}
	}
}

func TestLateAckCostsOnlyOneProbe(t *testing.T) {
	s, guest, late := startRestoreScript(t)
	late.sendData(s, 0)
	s.expect("A -2+1 ack 20")
	if guest.sendData(s, 0); s.isPaused || s.IsRolledBack() {
		t.Error("the connection has not continued after the guest's answer")
	}
}

func TestLateAckDoesNotEndAPause(t *testing.T) {
	s, guest, late := startRestoreScript(t)
	s.Pause(s.now)
	late.sendData(s, 0)
	guest.sendData(s, 0)
	if s.expect(""); !s.isPaused || s.IsCheckingLineage() {
		t.Errorf("isPaused is %t and IsCheckingLineage %t, expected true and false", s.isPaused, s.IsCheckingLineage())
	}
}

func TestSegmentsOfATrueSuccessorBeginNoCheck(t *testing.T) {
	for name, test := range map[string]struct {
		sent, size int
		lostTime   time.Duration
	}{
		"reordered ACK":              {10, 0, maxReorderDelay},
		"ACK under a shrunk window":  {10, 0, 0},
		"keepalive of an old clock":  {19, 0, time.Minute},
		"agent's copy of older data": {0, 10, time.Minute},
	} {
		s, guest, _ := startRestoreScript(t)
		guest.sent, guest.lostTime = test.sent, test.lostTime
		if guest.sendData(s, test.size); s.isPaused {
			t.Errorf("%s: the connection is paused", name)
		}
	}
}

// The copy has the numbers, the echo and the clock of a true successor that retransmits.
func TestKnownBugRestoredGuestThatHasRewrittenItsOutputContinues(t *testing.T) {
	s, _, earlier := startRestoreScript(t)
	s.now += earlier.lostTime
	earlier.sendBytes(s, "other data")
	earlier.answerLineageProbes(s)
	if earlier.sendBytes(s, "more"); s.IsRolledBack() || len(s.received) != 24 {
		t.Error("the stream is no longer spliced; make this a regular test, and update docs/known-issues.md")
	}
}

func TestDataOfAnEarlierClockPromptsABareAck(t *testing.T) {
	s, _, earlier := startRestoreScript(t)
	earlier.sendData(s, 5)
	s.expect("A -2+1 ack 20, A 0+0 ack 20")
}

// The guest's clock continues, as after loadvm in an emulated machine.
func TestBareAckAfterASuspensionShowsLostOutput(t *testing.T) {
	for name, test := range map[string]struct {
		change       func(s *script, guest *guestCopy)
		isRolledBack bool
	}{
		"restored guest":   {func(*script, *guestCopy) {}, true},
		"true successor":   {func(_ *script, guest *guestCopy) { guest.sent = 20 }, false},
		"keepalive":        {func(_ *script, guest *guestCopy) { guest.sent = 19 }, false},
		"late ACK":         {func(_ *script, guest *guestCopy) { guest.lostTime = 10 * time.Millisecond }, false},
		"rounded window":   {func(s *script, _ *guestCopy) { s.write.hasSentBulk = true }, false},
		"other system":     {func(s *script, _ *guestCopy) { s.isGuestLinux = false }, false},
		"shrunk window":    {func(s *script, _ *guestCopy) { s.emitRepairAck(repairAck{acknowledgment: s.receive.next - 10}, s.now) }, false},
		"reclaimed window": {func(s *script, _ *guestCopy) { s.ShrinkWindow(WindowUnit) }, false},
		"other gateway": {func(s *script, guest *guestCopy) {
			guest.moveConnection(s)
			s.Resume(s.now)
			s.RequestBareAck(s.now)
		}, false},
	} {
		s, guest := startLineageScript(t)
		earlier := guest
		guest.exchangeData(s)
		s.Pause(s.now)
		s.ConfirmReachable()
		s.Resume(s.now)
		s.RequestBareAck(s.now)
		test.change(s, &earlier)
		if earlier.sendData(s, 0); s.IsRolledBack() != test.isRolledBack || s.isPaused != test.isRolledBack {
			t.Errorf("%s: IsRolledBack is %t and isPaused %t, expected %t", name, s.IsRolledBack(), s.isPaused, test.isRolledBack)
		}
	}
}
