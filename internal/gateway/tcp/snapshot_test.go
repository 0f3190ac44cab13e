package tcp

import (
	"net/netip"
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ovgate/ovgate/internal/util/timerwheel"
	"github.com/ovgate/ovgate/test/testenv"
)

func TestSnapshotCoversEveryField(t *testing.T) {
	const exported = `hasSACK isPassiveClose hasDSACK isGuestEstablished isGuestLinux pausedAt keepaliveAt socketProbeAt cookieDistance handshakeCount
		timestamps.isEnabled timestamps.offset timestamps.recent guestPackets.lossAt
		send.queue send.unacknowledged send.next send.acknowledgedTail send.window send.maxWindow send.windowSequence send.windowScale send.offeredMSS
		send.isFinQueued send.hasSentFin send.isFinAcknowledged send.isUnconfirmed send.roundTrip send.retransmissionCount
		receive.next receive.edge receive.first receive.credit receive.meanSegmentSize receive.acknowledged receive.advertisedEdge receive.earlierAcks
		receive.earlierAckCount receive.windowScale receive.hasFin receive.lastData receive.reassembly receive.finSequence receive.hasEarlyFin
		write.start write.runStart write.mss write.acknowledgment write.timestamp write.baseDelay write.hasPartialAck write.hasFilledWindow
		write.isLastSegmentFull write.isLastRunLong write.hasSentBulk lineage.dataTimestamp lineage.provenEcho lineage.expectedEcho lineage.isCopyNew lineage.check lineage.sample`
	// GetInitialSequence is not final unless these have their one value.
	const constant = `state otherSynAcks send.awaitsProbeAnswer`
	// These belong to the process, the path or a timer. Pause and Resume repeat what they had pending.
	const rebuilt = `owner endpoints isPaused isLastSegmentCurrent isSocketClosed preloadEnd socketCheck repair timestamps.validUntil probeAnswerDeadline gvisor lastDuplicate
		guestPackets.duplicateAt guestPackets.timestampAt guestPackets.timestampStep guestPackets.timestamp guestPackets.identification guestPackets.segmentCount
		send.mss send.congestionWindow send.slowStartThreshold send.avoidanceCredit send.isCongestionLimited send.scoreboard
		send.timer send.timerAt send.backoff send.isProbeDue send.probeCount send.isResuming send.newDataLimit
		receive.isGuestBacklogged receive.isAckDue receive.isSACKDue receive.isRepeatDue receive.isInteractive receive.unackedSegmentCount
		receive.repeatsLeft receive.repeatShift receive.timerAt receive.nextChallenge receive.fragmentEnd lineage.isRolledBack lineage.isProbeDue lineage.attemptCount lineage.probeAt lineage.resumeTimestamp
		lineage.isWindowUnshrunk lineage.isRestoreProbeDue lineage.isRestoreProbeSent lineage.restoreProbeOffset lineage.hasSeenHandshake send.acknowledgedCount`
	testenv.RequireListedFields(t, reflect.TypeFor[Conn](), exported, constant, rebuilt)
}

// moveConnection continues the script in a new Conn, whose clock is younger than the connection.
func (s *script) moveConnection() {
	s.t.Helper()
	snapshot, endpoints := s.Export(s.now), s.endpoints
	shift := timerwheel.NewShift(int64(s.now), time.Millisecond)
	s.now = time.Millisecond
	unspecified := netip.AddrPortFrom(netip.IPv4Unspecified(), 0)
	if err := s.importSnapshot(Config{Local: unspecified, Remote: unspecified, MTU: 1500}, snapshot, shift, s, s.now); err != nil {
		s.t.Fatal(err)
	}
	s.endpoints = endpoints
	// The times have moved, and nothing else may have.
	again := s.Export(s.now)
	again.PausedAtNs, again.KeepaliveAtNs, again.LossAtNs, again.Receive.LastDataAtNs = snapshot.PausedAtNs, snapshot.KeepaliveAtNs, snapshot.LossAtNs, snapshot.Receive.LastDataAtNs
	if !proto.Equal(again, snapshot) {
		s.t.Fatalf("the imported connection exports %v, expected %v", again, snapshot)
	}
}

func TestImportKeepsWhatWasPromised(t *testing.T) {
	s := connect(t, sackOption...)
	s.Write(make([]byte, 300))
	s.CloseWrite()
	s.inject(ack, 0, 0, []byte("ab"), nil)
	s.inject(ack|fin, 4, 0, []byte("ef"), nil)
	s.Flush(s.now)
	s.moveConnection()
	s.Resume(s.now)
	s.events, s.packets = nil, nil
	// The guest has the bytes of the previous holder, and does not repeat those that it has seen in a SACK block.
	s.inject(ack, 2, 301, []byte("cd"), nil)
	if expected := []string{"acked 300", "fin", "closed: <nil>"}; string(s.received) != "abcdef" || !reflect.DeepEqual(s.events, expected) {
		t.Errorf("received %q with the events %q, expected abcdef and %q", s.received, s.events, expected)
	}
}

func TestInitialSequenceIsFinalAfterTheProbe(t *testing.T) {
	if sequence, isFinal := connectAtCookie(t).GetInitialSequence(); sequence != localInitial || !isFinal {
		t.Errorf("the initial sequence number is %d and isFinal %t, expected %d and true", sequence, isFinal, localInitial)
	}
}
