package tcp

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

// startPausedScript returns an idle connection to a Linux guest, after steps and a short pause on the guest's host.
func startPausedScript(t *testing.T, steps ...func(*guestCopy, *script)) (s *script, earlier, current guestCopy) {
	s = connect(t, append(encodeTimestamp(1), sackOption...)...)
	current.receiveAck(s)
	current.exchangeData(s)
	earlier = current
	for _, run := range steps {
		run(&current, s)
	}
	s.suspendGuest(2)
	return s, earlier, current
}

// probeOffset is the stream offset of the probe's byte after the pause of startPausedScript.
const probeOffset = -22

func (s *script) suspendGuest(epoch model.Epoch) {
	s.now += time.Minute
	s.Pause(s.now)
	s.SetRestoreProbe(epoch)
	s.ConfirmReachable()
	s.now += time.Second
	s.Resume(s.now)
}

// inspectSegment passes the guest's next segment to InspectResumedSegment. It has a D-SACK block unless duplicateSize is 0.
func (guest guestCopy) inspectSegment(s *script, payloadSize int, duplicateSize uint32) RestoreEvidence {
	return guest.inspectSegmentWithBlock(s, payloadSize, probeOffset, duplicateSize)
}

func (guest guestCopy) inspectSegmentWithBlock(s *script, payloadSize, duplicateOffset int, duplicateSize uint32) RestoreEvidence {
	options := encodeTimestamp(uint32(s.now / time.Millisecond))
	binary.BigEndian.PutUint32(options[8:], guest.recent)
	if start := uint32(duplicateOffset); duplicateSize != 0 {
		options = append(options, encodeSACK(start, start+duplicateSize)...)
	}
	return s.InspectResumedSegment(s.encodePacket(s.encodeSegment(ack, guest.sent, guest.received, make([]byte, payloadSize), options)), s.now)
}

func TestRestoreProbePrecedesTheAckOfAResume(t *testing.T) {
	s, _, _ := startPausedScript(t)
	if status := s.FlushWithin(Allowance{}, s.now); !status.HasBacklog || len(s.packets) != 0 {
		t.Fatalf("without an allowance, HasBacklog is %t after %d packets, expected true and 0", status.HasBacklog, len(s.packets))
	}
	s.expect("A -22+1 ack 10, A 0+0 ack 10")
	s.Write([]byte("input"))
	s.expect("A 0+5 ack 10")
}

func TestOnlyTheAnswerOfAnEarlierCopyProvesARestore(t *testing.T) {
	type step = func(*guestCopy, *script)
	exchangeData := (*guestCopy).exchangeData
	shrinkWindow := func(guest *guestCopy, s *script) {
		s.ShrinkWindow(1000)
		guest.receiveAck(s)
	}
	fillWindow := func(guest *guestCopy, s *script) {
		for s.receive.next != s.receive.edge {
			guest.sendData(s, min(100, int(s.receive.next.Size(s.receive.edge))))
		}
		s.Flush(s.now)
	}
	repeatWindow := func(_ *guestCopy, s *script) {
		s.emitRepairAck(repairAck{acknowledgment: s.receive.next - 10, window: smallRepairWindow}, s.now)
	}
	for name, test := range map[string]struct {
		steps         []step
		rewrittenSize int
		expected      RestoreEvidence
	}{
		"idle":                        {nil, 0, RestoreUnprovable},
		"one flight":                  {[]step{exchangeData}, 0, RestoreProven},
		"rewritten output":            {[]step{exchangeData, exchangeData}, 20, RestoreProven},
		"one flight, shrunk window":   {[]step{exchangeData, shrinkWindow}, 0, RestoreUnprovable},
		"one flight, zero window":     {[]step{fillWindow}, 0, RestoreUnprovable},
		"one flight, repair's window": {[]step{exchangeData, repeatWindow}, 0, RestoreUnprovable},
		"two flights, shrunk window":  {[]step{exchangeData, exchangeData, shrinkWindow}, 0, RestoreProven},
	} {
		s, earlier, current := startPausedScript(t, test.steps...)
		s.Flush(s.now)
		earlier.sent += test.rewrittenSize
		for _, duplicateSize := range []uint32{0, 2} {
			if evidence := earlier.inspectSegment(s, 0, duplicateSize); evidence == RestoreProven {
				t.Errorf("%s: an ACK with %d duplicate bytes, which may be late, has proven a restore", name, duplicateSize)
			}
		}
		if evidence := earlier.inspectSegment(s, 0, 1); evidence != test.expected {
			t.Errorf("%s: the earlier copy's answer gives the evidence %d, expected %d", name, evidence, test.expected)
		}
		if evidence := current.inspectSegment(s, 0, 1); evidence != RestoreUnprovable {
			t.Errorf("%s: the true successor's answer gives the evidence %d, expected RestoreUnprovable", name, evidence)
		}
	}
}

// Each ACK is behind because later segments have overtaken it in a queue of the guest.
func TestLateAnswerToAnotherProbeProvesNoRestore(t *testing.T) {
	s, earlier, _ := startPausedScript(t, (*guestCopy).exchangeData, (*guestCopy).exchangeData)
	if earlier.inspectSegment(s, 0, 1) == RestoreProven {
		t.Error("an ACK from before the probe has proven a restore")
	}
	s.expect("A -22+1 ack 30, A 0+0 ack 30")
	s.suspendGuest(3)
	s.expect("A -23+1 ack 30, A 0+0 ack 30")
	for offset := probeOffset; offset < 0; offset++ {
		if earlier.inspectSegmentWithBlock(s, 0, offset, 1) == RestoreProven {
			t.Errorf("the answer to a probe at offset %d has proven a restore", offset)
		}
	}
	if evidence := earlier.inspectSegmentWithBlock(s, 0, probeOffset-1, 1); evidence != RestoreProven {
		t.Errorf("the answer to the last pause's probe gives the evidence %d, expected RestoreProven", evidence)
	}
}

func TestRepairSendsTheRestoreProbeAfterALongPause(t *testing.T) {
	s, earlier, _ := startPausedScript(t, (*guestCopy).exchangeData)
	s.Pause(s.now)
	s.SetRestoreProbe(3)
	s.now += time.Minute
	s.Resume(s.now)
	s.expect("A -23+1 ack 20")
	if evidence := earlier.inspectSegmentWithBlock(s, 0, probeOffset-1, 1); evidence != RestoreProven {
		t.Errorf("the earlier copy's answer gives the evidence %d, expected RestoreProven", evidence)
	}
}

func TestRestoreProbePrecedesTheStreamWithinOneWindow(t *testing.T) {
	s, _, _ := startPausedScript(t, func(guest *guestCopy, s *script) {
		s.Write(make([]byte, 100))
		s.Flush(s.now)
		s.inject(ack, guest.sent, 100, nil, encodeTimestamp(uint32(s.now/time.Millisecond)))
		s.events, s.packets = nil, nil
	})
	s.expect("A -22+1 ack 10, A 100+0 ack 10")
	s.send.maxWindow = 100
	s.suspendGuest(3)
	s.expect("A 100+0 ack 10")
}

func TestProgressAfterAResumeEndsTheRestoreCheck(t *testing.T) {
	s, earlier, current := startPausedScript(t, (*guestCopy).exchangeData)
	if evidence := earlier.inspectSegment(s, 10, 0); evidence != RestoreUndecided {
		t.Errorf("duplicate data gives the evidence %d, expected RestoreUndecided", evidence)
	}
	s.Write([]byte("input"))
	s.Flush(s.now)
	for name, guest := range map[string]guestCopy{
		"data": {current.sent, earlier.received, earlier.recent},
		"ACK":  {earlier.sent, earlier.received + 1, earlier.recent},
		"echo": {earlier.sent, earlier.received, current.recent},
	} {
		if evidence := guest.inspectSegment(s, 10, 0); evidence != RestoreUnprovable {
			t.Errorf("a new %s gives the evidence %d, expected RestoreUnprovable", name, evidence)
		}
	}
}
