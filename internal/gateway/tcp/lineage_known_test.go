package tcp

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// The discarded copy has sent ten zeros as its last flight. The earlier copy sends other bytes in their place.
func TestKnownBugRewrittenLastFlightPassesTheLineageCheck(t *testing.T) {
	s, guest := startLineageScript(t)
	earlier := guest
	guest.exchangeData(s)
	s.CheckLineage(strictCheck, s.now)
	s.Resume(s.now)
	s.now += 10 * time.Millisecond
	options, payload := encodeTimestamp(uint32(s.now/time.Millisecond)), bytes.Repeat([]byte{'x'}, 20)
	binary.BigEndian.PutUint32(options[8:], earlier.recent)
	s.inject(ack, earlier.sent, earlier.received, payload, options)
	if expected := append(make([]byte, 20), payload[10:]...); s.IsRolledBack() || !bytes.Equal(s.received, expected) {
		t.Errorf("received is %q, expected the bytes of both copies %q; if the bug is fixed, update the known issues", s.received, expected)
	}
}

// The guest has the ACK for its first data, but leaves before the gateway doubts its upload, and so without that ACK's timestamp.
func TestKnownBugGuestThatLeavesWithAHoleInItsInputNeverPassesTheCheck(t *testing.T) {
	s, guest := startMovedGuestWithHole(t)
	guest.sendBytes(s, "first")
	guest.receiveBareAcks(s)
	s.CheckLineage(strictCheck, s.now)
	s.Resume(s.now)
	for range 10 {
		guest.waitForTimer(s)
		guest.sendData(s, 0)
	}
	if guest.sendBytes(s, "second"); !s.IsCheckingLineage() || s.IsRolledBack() {
		t.Error("the check has ended; if the bug is fixed, update the known issues")
	}
}

// After loadvm, the earlier copy writes beyond its lost output before the probe has reached it.
func TestKnownBugRewrittenOutputEndsTheRestoreCheck(t *testing.T) {
	s, earlier, _ := startPausedScript(t, (*guestCopy).exchangeData, (*guestCopy).exchangeData)
	if evidence := earlier.inspectSegment(s, 30, 0); evidence != RestoreUnprovable {
		t.Errorf("the evidence is %d, expected RestoreUnprovable; if the bug is fixed, update the known issues", evidence)
	}
}

// The guest has all of its state, but has missed the ACKs of two hosts, and so retransmits a segment from before the sample.
func TestKnownBugGuestThatHasMissedTheAcksOfTwoHostsFailsTheCheck(t *testing.T) {
	s, guest := startLineageScript(t)
	retransmitting := guest
	guest.sendData(s, 10)
	s.now += time.Second
	s.Resume(s.now)
	s.BeginCopy()
	guest.sendData(s, 10)
	s.CheckLineage(strictCheck, s.now)
	s.Resume(s.now)
	if guest.sendData(s, 0); s.IsRolledBack() {
		t.Fatal("the guest's bare ACK has failed the check")
	}
	if retransmitting.sendData(s, 10); !s.IsRolledBack() {
		t.Error("the connection continues; if the bug is fixed, update the known issues")
	}
}

// The guest has all of its state. Linux lowers the sequence number of its ACK to the edge of a repair's window.
func TestKnownBugAckAtAShrunkWindowFailsTheStrictCheck(t *testing.T) {
	s, guest := startLineageScript(t)
	lowered := guest
	guest.sendData(s, 4*smallRepairWindow)
	s.emitRepairAck(repairAck{acknowledgment: s.receive.next - 4*smallRepairWindow, window: smallRepairWindow}, s.now)
	lowered.sent += smallRepairWindow
	s.CheckLineage(strictCheck, s.now)
	s.Resume(s.now)
	if lowered.sendData(s, 0); !s.IsRolledBack() {
		t.Error("the connection continues; if the bug is fixed, update the known issues")
	}
}
