package tcp

import (
	"encoding/binary"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

const (
	lenientCheck  = ovgatev1.LineageCheck_LINEAGE_CHECK_LENIENT
	firstAckCheck = ovgatev1.LineageCheck_LINEAGE_CHECK_FIRST_ACK
	strictCheck   = ovgatev1.LineageCheck_LINEAGE_CHECK_STRICT
)

// guestCopy is the TCP state of one copy of a guest. Its numbers are stream offsets.
type guestCopy struct {
	sent, received int
	// recent is TS.Recent.
	recent uint32
}

// sendData sends size bytes, or a bare ACK, 10 ms after the previous event.
func (guest *guestCopy) sendData(s *script, size int) { guest.sendBytes(s, string(make([]byte, size))) }

func (guest *guestCopy) sendBytes(s *script, data string) {
	s.now += 10 * time.Millisecond
	options := encodeTimestamp(uint32(s.now / time.Millisecond))
	binary.BigEndian.PutUint32(options[8:], guest.recent)
	s.inject(ack, guest.sent, guest.received, []byte(data), options)
	guest.sent += len(data)
}

// receiveAck takes a segment that the gateway sends now.
func (guest *guestCopy) receiveAck(s *script) {
	s.Flush(s.now)
	s.events, s.packets, guest.recent = nil, nil, s.timestamps.read(s.now)
}

func (guest *guestCopy) exchangeData(s *script) {
	guest.sendData(s, 10)
	guest.receiveAck(s)
}

func (guest *guestCopy) receiveData(s *script) {
	s.Write(make([]byte, 10))
	guest.receiveAck(s)
	guest.received += 10
	guest.sendData(s, 0)
}

func (guest *guestCopy) answerProbe(s *script) {
	s.now += time.Minute
	guest.receiveAck(s)
	guest.sendData(s, 0)
}

func startLineageScript(t *testing.T) (*script, guestCopy) {
	s, guest := connect(t, encodeTimestamp(1)...), guestCopy{}
	guest.receiveAck(s)
	guest.exchangeData(s)
	return s, guest
}

func TestLineageCheckRefusesOnlyAnEarlierCopy(t *testing.T) {
	type step = func(*guestCopy, *script)
	beginCopy := func(_ *guestCopy, s *script) { s.BeginCopy() }
	sendData := func(guest *guestCopy, s *script) { guest.sendData(s, 10) }
	waitForDays := func(_ *guestCopy, s *script) { s.now += 30 * 24 * time.Hour }
	exchangeData, receiveData, answerProbe := (*guestCopy).exchangeData, (*guestCopy).receiveData, (*guestCopy).answerProbe
	for name, test := range map[string]struct {
		steps []step
		// The earlier copy sends rewrittenSize bytes that the gateway does not get, and fails the checks from firstFailedCheck on.
		rewrittenSize    int
		firstFailedCheck ovgatev1.LineageCheck
	}{
		"idle":                             {[]step{beginCopy, answerProbe}, 0, strictCheck + 1},
		"input":                            {[]step{receiveData}, 0, lenientCheck},
		"output":                           {[]step{exchangeData, exchangeData}, 0, lenientCheck},
		"rewritten output":                 {[]step{exchangeData, sendData}, 30, lenientCheck},
		"rewritten output and a keepalive": {[]step{exchangeData, answerProbe}, 10, lenientCheck},
		"rewritten output after 30 days":   {[]step{waitForDays, exchangeData, exchangeData}, 20, lenientCheck},
		"one flight":                       {[]step{sendData}, 0, strictCheck},
	} {
		for _, check := range []ovgatev1.LineageCheck{lenientCheck, firstAckCheck, strictCheck} {
			for _, isEarlier := range []bool{false, true} {
				s, guest := startLineageScript(t)
				earlier := guest
				for _, run := range test.steps {
					run(&guest, s)
				}
				if isEarlier {
					guest = earlier
					guest.sent += test.rewrittenSize
				}
				s.CheckLineage(check, s.now)
				s.moveConnection()
				s.Resume(s.now)
				if guest.sendData(s, 0); check == lenientCheck && s.IsRolledBack() {
					t.Errorf("%s: one ACK, which may be late, has failed the lenient check", name)
				}
				for s.Flush(s.now); s.IsCheckingLineage() && s.lineage.attemptCount <= farProbeAttempt; s.Flush(s.now) {
					s.now = s.GetDeadline()
					s.RunTimers(s.now)
				}
				guest.sendData(s, 0)
				if isExpected := isEarlier && check >= test.firstFailedCheck; s.IsRolledBack() != isExpected || s.isPaused != isExpected {
					t.Errorf("%s, %s, isEarlier %t: IsRolledBack is %t and isPaused %t, expected %t", name, check, isEarlier, s.IsRolledBack(), s.isPaused, isExpected)
				}
			}
		}
	}
}

func TestCheckedConnectionExchangesOnlyProbes(t *testing.T) {
	const probe, farProbe = "A -2+1 ack 30", "A -1073741824+0 ack -1073741794"
	s, guest := startLineageScript(t)
	earlier := guest
	guest.exchangeData(s)
	guest.exchangeData(s)
	s.CheckLineage(strictCheck, s.now)
	s.Write([]byte("input"))
	s.Preload(s.now + time.Second)
	s.expect("")
	s.Resume(s.now)
	s.expect(probe)
	s.expectTimer(20*time.Millisecond, probe)
	s.expectTimer(40*time.Millisecond, probe)
	s.expectTimer(80*time.Millisecond, probe+", "+farProbe)
	s.expectTimer(160*time.Millisecond, "timeout, "+probe+", "+farProbe)
	if earlier.sendData(s, 100); len(s.received) != 30 || s.IsRolledBack() {
		t.Errorf("after old data, received has %d bytes and IsRolledBack is %t, expected 30 and false", len(s.received), s.IsRolledBack())
	}
	s.Pause(s.now)
	if guest.sendData(s, 5); s.GetDeadline() != 0 || len(s.received) != 35 || s.IsCheckingLineage() {
		t.Errorf("in a pause, the deadline is %s and received has %d bytes, expected 0 and 35", s.GetDeadline(), len(s.received))
	}
	s.expect("")
}

func TestGuestsOwnProbeDoesNotFailTheLineageCheck(t *testing.T) {
	s, guest := startLineageScript(t)
	s.CheckLineage(strictCheck, s.now)
	s.Resume(s.now)
	probing := guest
	probing.sent--
	probing.sendData(s, 0)
	if guest.sendData(s, 0); s.isPaused {
		t.Error("the connection is paused, expected it to continue")
	}
}

// Both guests have the numbers and the echo of one that has missed every segment since its move.
func TestGuestWithoutItsFirstAckMustRetransmitTheSameBytes(t *testing.T) {
	for _, check := range []ovgatev1.LineageCheck{firstAckCheck, strictCheck} {
		for retransmitted, isSuccessor := range map[string]bool{"first": true, "first and more": true, "other": false, "fir": false, "": false} {
			s, guest := startLineageScript(t)
			s.now += time.Second
			s.Resume(s.now)
			s.BeginCopy()
			moved := guest
			moved.sendBytes(s, "first")
			s.CheckLineage(check, s.now)
			s.moveConnection()
			s.Resume(s.now)
			if moved.sendData(s, 0); s.IsRolledBack() || !s.isPaused {
				t.Fatalf("%s: a bare ACK has decided the check", check)
			}
			if guest.sendBytes(s, retransmitted); s.IsRolledBack() == isSuccessor || s.isPaused == isSuccessor {
				t.Errorf("%s, after %q: IsRolledBack is %t and isPaused %t, expected %t", check, retransmitted, s.IsRolledBack(), s.isPaused, !isSuccessor)
			}
		}
	}
}

func TestSegmentFromBeforeTheSamplePassesNoCheck(t *testing.T) {
	for _, check := range []ovgatev1.LineageCheck{firstAckCheck, strictCheck} {
		s, guest := startLineageScript(t)
		moved := guest
		moved.sendBytes(s, "common")
		s.now += time.Second
		s.Resume(s.now)
		s.BeginCopy()
		moved.sendBytes(s, "first")
		s.CheckLineage(check, s.now)
		s.Resume(s.now)
		if guest.sendBytes(s, "common"); !s.IsRolledBack() {
			t.Errorf("%s: a segment that both copies have has not ended the connection", check)
		}
	}
}

func TestGuestThatHasHeardItsResumeNeedsNoLaterAck(t *testing.T) {
	s, guest := startLineageScript(t)
	s.now += time.Second
	s.Resume(s.now)
	guest.receiveAck(s)
	s.now += time.Minute
	s.BeginCopy()
	guest.sendData(s, 10)
	s.CheckLineage(strictCheck, s.now)
	s.Resume(s.now)
	if guest.sendData(s, 0); s.isPaused {
		t.Error("the connection is paused, expected it to continue")
	}
}

// receiveBareAcks takes the pending packets without payload, as on a host that loses large ones. It follows RFC 7323, section 4.3.
func (guest *guestCopy) receiveBareAcks(s *script) {
	s.Flush(s.now)
	for _, packet := range s.packets {
		if segment := header.TCP(header.IPv4(packet).Payload()); len(segment.Payload()) == 0 && segment.SequenceNumber() == localInitial+1+uint32(guest.received) {
			guest.recent = segment.ParsedOptions().TSVal
		}
	}
	s.events, s.packets = nil, nil
}

func (guest *guestCopy) waitForTimer(s *script) {
	s.now = s.GetDeadline()
	s.RunTimers(s.now)
	guest.receiveBareAcks(s)
}

// startMovedGuestWithHole returns a guest that has lost the upload which followed its move.
func startMovedGuestWithHole(t *testing.T) (*script, guestCopy) {
	s, guest := startLineageScript(t)
	s.now += time.Second
	s.Pause(s.now)
	s.ConfirmReachable()
	s.Resume(s.now)
	s.BeginCopy()
	s.Write(make([]byte, testMSS))
	guest.receiveBareAcks(s)
	return s, guest
}

func TestGuestWithAHoleInItsInputPassesTheCheck(t *testing.T) {
	for _, check := range []ovgatev1.LineageCheck{firstAckCheck, strictCheck} {
		for _, isDataFirst := range []bool{false, true} {
			s, guest := startMovedGuestWithHole(t)
			if !isDataFirst {
				guest.waitForTimer(s)
			}
			guest.sendBytes(s, "first")
			guest.receiveBareAcks(s)
			for isDataFirst && s.send.probeCount == 0 {
				guest.waitForTimer(s)
			}
			s.CheckLineage(check, s.now)
			s.Resume(s.now)
			if guest.sendData(s, 0); s.isPaused {
				t.Errorf("%s, isDataFirst %t: the connection is paused, expected it to continue", check, isDataFirst)
			}
		}
	}
}
