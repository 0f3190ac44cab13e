package loop

import (
	"crypto/ed25519"
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/test/testenv"
)

const otherGateway model.IncarnationID = 77

// testFleet records what a loop sends to the other nodes.
type testFleet struct {
	// FailoverFleet is nil, since no session here allows failover.
	FailoverFleet
	messages        []*ovgatev1.TransferMessage
	claims          []*ovgatev1.SessionClaims
	notices         []*ovgatev1.TransferNotice
	results         []TransferResult
	addressCount    int
	lacksFencing    bool
	hasVerdict      bool
	lacksPeers      bool
	unavailableTime time.Duration
	lastCause       error
}

func (fleet *testFleet) SendToGateway(_ model.IncarnationID, message *ovgatev1.TransferMessage) {
	fleet.messages = append(fleet.messages, message)
}

func (fleet *testFleet) SendToHost(_ string, message *ovgatev1.MeshMessage) {
	if notice := message.GetSessionClaims().GetNotice(); notice != nil {
		fleet.notices = append(fleet.notices, notice)
	} else {
		fleet.claims = append(fleet.claims, message.GetSessionClaims())
	}
}

func (fleet *testFleet) ReportTransfer(result TransferResult, _ model.IncarnationID, _ *ovgatev1.Session, cause error) {
	fleet.results, fleet.lastCause = append(fleet.results, result), cause
}
func (fleet *testFleet) GetUnavailableTime(model.VMID) time.Duration { return fleet.unavailableTime }
func (fleet *testFleet) LacksFencing(string) bool                    { return fleet.lacksFencing }
func (fleet *testFleet) HasVerdict(model.IncarnationID) bool         { return fleet.hasVerdict }
func (fleet *testFleet) CountAddress(_ netip.Addr, delta int)        { fleet.addressCount += delta }
func (*testFleet) ListAdopters() []model.IncarnationID               { return nil }
func (fleet *testFleet) DescribeGateway(gateway model.IncarnationID) *ovgatev1.Redirect {
	if fleet.lacksPeers {
		return &ovgatev1.Redirect{Incarnation: uint64(gateway)}
	}
	return &ovgatev1.Redirect{Incarnation: uint64(gateway), Gateway: "successor", Endpoint: "192.0.2.2:1"}
}
func (*testFleet) AdmitTransfer(*Request) error  { return nil }
func (*testFleet) ReportHandshake(time.Duration) {}

// transferLoop is one end of a transfer. The test is the other.
type transferLoop struct {
	fuzzLoop
	fleet *testFleet
	key   transfer.Key
	store *ovgatev1.TransferStore
}

func newTransferLoop(t testing.TB) *transferLoop {
	loop := &transferLoop{fuzzLoop: newFuzzLoop(t), fleet: &testFleet{}}
	loop.transfers.Fleet, loop.transfers.table.ClaimTimeout = loop.fleet, time.Minute
	loop.config.Limits.IsDraining, loop.config.HostTimeout = func() bool { return false }, time.Minute
	return loop
}

// freezeSession returns a holder whose session has 5 bytes that the guest has not acknowledged.
func freezeSession(t testing.TB) (*transferLoop, *relay, *tlsClient) {
	loop := newTransferLoop(t)
	loop.attachKey = new([ed25519.PublicKeySize]byte)
	s, client := loop.startSession(t)
	loop.answerPackets()
	s.request.Client, s.guest.route.location.Host.Name = netip.MustParseAddrPort("192.0.2.1:1"), "host"
	s.OnClientData([]byte("hello"))
	loop.flushTunnel()
	s.prepareTransfer(otherGateway)
	s.OnClientReady(otherGateway)
	loop.finishIteration(0)
	loop.key, loop.store = s.holding.key, loop.fleet.messages[0].GetStore()
	loop.takeSegments()
	return loop, s, client
}

// storeSession returns a successor with another address.
func storeSession(t testing.TB) *transferLoop {
	holder, _, _ := freezeSession(t)
	loop := newTransferLoop(t)
	loop.config.IngressAddress, loop.key, loop.store = fuzzIngress.Next(), holder.key, holder.store
	loop.store.Session.Target.Location.Endpoint = loop.config.Socket.Endpoint().String()
	loop.transfers.storeSession(otherGateway, loop.key, loop.store)
	return loop
}

func (loop *transferLoop) receiveStep(kind transfer.MessageKind) {
	loop.transfers.handleStep(otherGateway, transfer.Message{Kind: kind, Key: loop.key, Attempt: loop.store.Attempt})
	loop.finishIteration(0)
}

func (loop *transferLoop) answerClaim(outcome model.ClaimOutcome) {
	_, claims, _ := wire.DecodeSessionClaims(loop.fleet.claims[len(loop.fleet.claims)-1])
	loop.transfers.table.HandleClaimResult(loop.key.VM, model.ClaimResult{Claim: claims[0], Outcome: outcome})
}

func (loop *transferLoop) advanceTime(duration time.Duration) {
	for end := loop.now + duration; loop.now < end; loop.now += 50 * time.Millisecond {
		loop.timers.Advance(loop.now)
		loop.stack.RunTimers()
		loop.scheduler.RunTimers()
		loop.finishIteration(0)
	}
}

// takeSegments returns what has reached the host since the last call, and answers the path's probes.
func (loop *transferLoop) takeSegments() (segments []header.TCP) {
	var receipts [][]byte
	loop.flushTunnel()
	loop.receiveDatagrams(func(_ netip.AddrPort, datagram []byte) {
		if probe, isProbe := tunnel.ParseProbe(datagram); isProbe {
			probe.IsReceipt = true
			receipts = append(receipts, make([]byte, probe.Size))
			probe.Encode(receipts[len(receipts)-1])
		} else {
			segments = append(segments, slices.Clone(header.IPv4(datagram[tunnel.HeaderSize:]).Payload()))
		}
	})
	for _, receipt := range receipts {
		loop.handleDatagram(loop.config.Socket.Endpoint(), receipt)
	}
	return segments
}

func (loop *transferLoop) receiveGuestAck(acknowledgment uint32) {
	loop.handleDatagram(loop.config.Socket.Endpoint(), encodeGuestDatagram(loop.key.GatewayPort, header.TCPFlagAck, 1, acknowledgment))
}

func hasReset(segments []header.TCP) bool {
	return slices.ContainsFunc(segments, func(segment header.TCP) bool { return segment.Flags().Contains(header.TCPFlagRst) })
}

func TestSnapshotCoversEveryField(t *testing.T) {
	const exported = `ingressPort ingressAddress migrationCount startedAt machine guest
		request.ID request.Tenant request.User request.Service request.Port request.Client request.Token request.Targets request.AttachKey request.AllowsFailover request.Principal`
	const rebuilt = `loop client tenant subscriber holding transit isDeferred isBulkQueued previousByteCount queuedEvents witnessVersion nextVisit summary request.Plain
		request.Account request.IsInherited meter pacing`
	const unused = `request.EarlyData`
	testenv.RequireListedFields(t, reflect.TypeFor[relay](), exported, rebuilt, unused)
}

func TestFrozenSessionStandsStillUntilItsTimeout(t *testing.T) {
	loop, s, client := freezeSession(t)
	_, err := client.Conn.Write(client.encryptRecord(t, append(frame.AppendHeader(nil, frame.TypeData, 1), '!')))
	requireSuccess(t, err)
	loop.acceptClientEvents(int(loop.sessions[s]), unix.EPOLLIN, false)
	loop.receiveGuestAck(loop.peer.firstSequence + 2)
	loop.resumeRoute(s.guest.route)
	loop.advanceTime(time.Second)
	if segments, upload := loop.takeSegments(), &s.machine.ToGuest; len(segments) > 0 || upload.Offset() != 5 || upload.ByteCount != 0 {
		t.Fatalf("the frozen session has sent %d segments, and has %d of %d bytes acknowledged, expected none and 0 of 5", len(segments), upload.ByteCount, upload.Offset())
	}
	loop.advanceTime(1100 * time.Millisecond)
	loop.runTasks()
	loop.handleQueuedEvents()
	if count := s.machine.ToGuest.ByteCount; count != 2 {
		t.Errorf("%d bytes are acknowledged after the timeout, expected the 2 of the kept packet", count)
	}
	// The answer to the store is late.
	loop.receiveStep(transfer.KindStored)
	loop.advanceTime(time.Second)
	loop.answerPackets()
	if last := loop.fleet.messages[len(loop.fleet.messages)-1]; string(loop.peer.written) != "hello!" || last.GetStep().GetKind() != ovgatev1.TransferStepKind_TRANSFER_STEP_KIND_CANCEL {
		t.Errorf("the guest has %q and the last message is %v, expected hello! and a cancellation", loop.peer.written, last)
	}
}

func TestClientThatEndsDuringTheFreezeKeepsItsLastBytes(t *testing.T) {
	loop, s, client := freezeSession(t)
	frames := frame.AppendOffset(append(frame.AppendHeader(nil, frame.TypeData, 1), '!'), frame.TypeFin, 6)
	_, err := client.Conn.Write(client.encryptRecord(t, frames))
	requireSuccess(t, errors.Join(err, client.Close()))
	loop.receiveStep(transfer.KindStored)
	loop.runTasks()
	loop.handleQueuedEvents()
	loop.advanceTime(time.Second)
	loop.answerPackets()
	if string(loop.peer.written) != "hello!" || !s.machine.ToGuest.HasFin() || !slices.Equal(loop.fleet.results, []TransferResult{TransferCanceled}) {
		t.Fatalf("the guest has %q, HasFin is %t and the results are %v, expected hello!, true and a cancellation", loop.peer.written, s.machine.ToGuest.HasFin(), loop.fleet.results)
	}

	// The next attempt has no connection that could end.
	loop.fleet.messages = nil
	s.prepareTransfer(otherGateway)
	loop.finishIteration(0)
	loop.store = loop.fleet.messages[0].GetStore()
	loop.receiveStep(transfer.KindStored)
	if upload := loop.store.Session.Streams.ToGuest.Receiver; upload.Offset != 6 || !upload.HasFin || !s.isLeaving() {
		t.Errorf("the second snapshot has the upload %v and isLeaving is %t, expected 6 bytes, a FIN and true", upload, s.isLeaving())
	}
}

func TestResetCancelsOnlyAnUncommittedTransfer(t *testing.T) {
	t.Run("frozen", func(t *testing.T) {
		loop, _, _ := freezeSession(t)
		loop.endSessions()
		loop.receiveStep(transfer.KindStored)
		if !hasReset(loop.takeSegments()) || !slices.Equal(loop.fleet.results, []TransferResult{TransferCanceled}) {
			t.Errorf("the results are %v, expected a RST and a cancellation", loop.fleet.results)
		}
	})
	t.Run("committed", func(t *testing.T) {
		loop, _, _ := freezeSession(t)
		loop.receiveStep(transfer.KindStored)
		loop.advanceTime(2 * redirectLinger)
		if count := loop.config.Counts.Unacknowledged.Load(); count != 1 || loop.peer.endCount != 0 {
			t.Errorf("%d commits are unacknowledged and %d sessions have ended, expected 1 and 0", count, loop.peer.endCount)
		}
		loop.endSessions()
		loop.receiveGuestAck(1)
		if segments := loop.takeSegments(); len(segments) > 0 {
			t.Errorf("the previous holder has sent %d segments, expected none", len(segments))
		}
	})
}

func TestTombstoneKeepsThePortAndResetsAnOrphan(t *testing.T) {
	loop, s, _ := freezeSession(t)
	loop.receiveStep(transfer.KindStored)
	loop.receiveStep(transfer.KindHeld)
	s.OnClientLoss(session.LossEnd)
	if last := loop.fleet.messages[len(loop.fleet.messages)-1]; last.GetClientLoss().GetLoss() != uint32(session.LossEnd) || loop.peer.endCount != 1 {
		t.Errorf("the last message is %v and %d sessions have ended, expected the client's End and 1", last, loop.peer.endCount)
	}
	loop.ports = portCycle{ports: []uint16{loop.key.GatewayPort}}
	_, isFree := loop.allocateConnection(loop.key.VM, loop.key.GuestPort)
	_, isFreeForOtherVM := loop.allocateConnection(model.VMID{2}, loop.key.GuestPort)
	loop.receiveGuestAck(1)
	if segments := loop.takeSegments(); isFree || !isFreeForOtherVM || len(segments) > 0 {
		t.Fatalf("isFree is %t, for another VM %t, and the tombstone has sent %d segments, expected false, true and none", isFree, isFreeForOtherVM, len(segments))
	}

	loop.fleet.hasVerdict = true
	loop.transfers.table.HandleVerdict(otherGateway)
	loop.finishIteration(0)
	if term := loop.fleet.claims[0].Claims[0].Term; term != 3 {
		t.Errorf("the tombstone claims term %d, expected 3", term)
	}
	loop.answerClaim(model.ClaimGranted)
	tickles, quadrants := loop.takeSegments(), map[[2]uint32]bool{}
	for _, tickle := range tickles {
		quadrants[[2]uint32{tickle.SequenceNumber() >> 31, tickle.AckNumber() >> 31}] = true
	}
	loop.receiveGuestAck(1)
	if len(tickles) != 4 || len(quadrants) != 4 || !hasReset(loop.takeSegments()) {
		t.Errorf("the tombstone has sent %d tickles in %d quadrants, expected 4 in 4 and then a RST", len(tickles), len(quadrants))
	}
	loop.handleDatagram(loop.config.Socket.Endpoint(), encodeGuestDatagram(loop.key.GatewayPort, header.TCPFlagRst, 1, 0))
	if _, isFree := loop.allocateConnection(loop.key.VM, loop.key.GuestPort); !isFree || loop.fleet.addressCount != 0 {
		t.Errorf("isFree is %t and %d records remain after the guest's RST, expected true and 0", isFree, loop.fleet.addressCount)
	}
}

func TestTransferToAnEndedSuccessorIsCanceled(t *testing.T) {
	loop := newTransferLoop(t)
	loop.attachKey, loop.fleet.lacksPeers = new([ed25519.PublicKeySize]byte), true
	s, _ := loop.startSession(t)
	loop.answerPackets()
	if s.prepareTransfer(otherGateway); s.transit != nil || !slices.Equal(loop.fleet.results, []TransferResult{TransferCanceled}) {
		t.Errorf("transit is %+v and the results are %v, expected nil and a cancellation", s.transit, loop.fleet.results)
	}
}

func TestAgentLearnsOfATransferBeforeItsCommit(t *testing.T) {
	loop, _, _ := freezeSession(t)
	expected := &ovgatev1.TransferNotice{Successor: uint64(otherGateway), Connection: wire.EncodeConnectionKey(loop.key.ConnectionKey), SessionId: uint64(loop.key.Session), Term: 2}
	if notices := loop.fleet.notices; len(notices) != 1 || !proto.Equal(notices[0], expected) {
		t.Errorf("the notices are %v, expected %v", notices, expected)
	}
	loop.receiveStep(transfer.KindRefused)
	expected.IsCanceled = true
	if notices := loop.fleet.notices; len(notices) != 2 || !proto.Equal(notices[1], expected) {
		t.Errorf("the notices are %v after a refusal, expected %v as the second", notices, expected)
	}
}

func TestTombstoneKeepsTheLastNamedHolder(t *testing.T) {
	loop, _, _ := freezeSession(t)
	loop.fleet.lacksPeers = true
	requireNamedHolder := func(event string) {
		t.Helper()
		redirect := loop.config.Attachments.Find(uint64(loop.key.Session)).Redirect
		if redirect.GetGateway() != "successor" || redirect.Incarnation != uint64(otherGateway) || redirect.Term != 2 {
			t.Errorf("the Redirect frame is %v after %s, expected the successor at term 2", redirect, event)
		}
	}
	loop.receiveStep(transfer.KindStored)
	requireNamedHolder("the commit")
	loop.transfers.handleStep(otherGateway, transfer.Message{Kind: transfer.KindMoved, Key: loop.key, Attempt: loop.store.Attempt, Holder: otherGateway + 1, Term: 3})
	if holder, _ := loop.transfers.table.GetHolder(loop.key); holder != otherGateway+1 {
		t.Fatalf("the tombstone follows %s, expected %s", holder, otherGateway+1)
	}
	requireNamedHolder("a transfer to an unknown gateway")
}

func TestSuccessorSendsOnlyAfterTheCommitAndTheGrant(t *testing.T) {
	loop := storeSession(t)
	loop.receiveGuestAck(1)
	loop.advanceTime(time.Second)
	found := loop.config.Attachments.Find(uint64(loop.key.Session))
	if len(loop.fleet.claims)+len(loop.takeSegments()) > 0 || found.Presence != PresenceInTransfer {
		t.Fatalf("the stored session has presence %d and the claims %v, expected PresenceInTransfer, no claim and no segment", found.Presence, loop.fleet.claims)
	}
	loop.receiveStep(transfer.KindCommit)
	<-found.Changed
	loop.answerClaim(model.ClaimNotRunning)
	loop.advanceTime(time.Second)
	if segments := loop.takeSegments(); len(segments) > 0 || len(loop.fleet.claims) < 3 {
		t.Fatalf("%d segments and %d claims precede the grant, expected none and repetitions", len(segments), len(loop.fleet.claims))
	}
	loop.peer.firstSequence = loop.store.Session.Guest.Send.Unacknowledged
	loop.answerClaim(model.ClaimGranted)
	loop.answerPackets()
	if string(loop.peer.written) != "hello" {
		t.Errorf("the guest has %q, expected hello", loop.peer.written)
	}
}

func TestSessionEndsWhereItCannotBeClaimed(t *testing.T) {
	for name, fail := range map[string]func(*transferLoop){
		"old agent":        func(loop *transferLoop) { loop.fleet.lacksFencing = true; loop.advanceTime(time.Second) },
		"ended connection": func(loop *transferLoop) { loop.answerClaim(model.ClaimEnded) },
	} {
		t.Run(name, func(t *testing.T) {
			loop := storeSession(t)
			loop.receiveStep(transfer.KindCommit)
			s := loop.transfers.holdings[loop.key].session
			fail(loop)
			if state, segments := s.machine.State(), loop.takeSegments(); state < session.Failed || len(segments)+len(loop.legs) > 0 {
				t.Errorf("the state is %d with %d segments and %d guest legs, expected a failure and none", state, len(segments), len(loop.legs))
			}
		})
	}
}

func TestGuestIsResetAfterAClaimTimeout(t *testing.T) {
	for name, isGranted := range map[string]bool{"late grant": true, "no answer": false} {
		t.Run(name, func(t *testing.T) {
			loop := storeSession(t)
			loop.receiveStep(transfer.KindCommit)
			s := loop.transfers.holdings[loop.key].session
			loop.advanceTime(time.Minute + time.Second)
			last := loop.fleet.messages[len(loop.fleet.messages)-1].GetStep().GetKind()
			if state, segments := s.machine.State(), loop.takeSegments(); state < session.Failed || len(segments) > 0 || last != ovgatev1.TransferStepKind_TRANSFER_STEP_KIND_HELD {
				t.Fatalf("the state is %d with %d segments and the last message %v, expected a failure, none and an acknowledgment", state, len(segments), last)
			}
			if !isGranted {
				loop.advanceTime(time.Duration(maxResetRoundCount) * (tickleInterval + 50*time.Millisecond))
				if count := len(loop.takeSegments()) + len(loop.legs); count > 0 {
					t.Errorf("%d segments and guest legs remain after maxResetRoundCount rounds, expected none", count)
				}
				return
			}
			loop.answerClaim(model.ClaimGranted)
			tickleCount := len(loop.takeSegments())
			if loop.receiveGuestAck(1); tickleCount != 1 || !hasReset(loop.takeSegments()) {
				t.Errorf("the successor has sent %d tickles, expected 1 and then a RST", tickleCount)
			}
		})
	}
}

func TestHostTimeoutIncludesThePauseAtThePreviousHolder(t *testing.T) {
	loop := storeSession(t)
	loop.receiveStep(transfer.KindCancel)
	loop.advanceTime(time.Minute)
	loop.store.Session.Guest.PausedAtNs = loop.store.Session.FrozenAtNs - int64(50*time.Second)
	loop.transfers.storeSession(otherGateway, loop.key, loop.store)
	loop.receiveStep(transfer.KindCommit)
	s := loop.transfers.holdings[loop.key].session
	loop.advanceTime(9 * time.Second)
	earlyState := s.machine.State()
	if loop.advanceTime(2 * time.Second); earlyState >= session.Failed || s.machine.State() < session.Failed {
		t.Errorf("the state is %d after 59 s and %d after 61 s, expected a failure between them", earlyState, s.machine.State())
	}
}

func TestHostTimeoutIncludesTheSilenceAtEachPreviousHolder(t *testing.T) {
	holder, s, _ := freezeSession(t)
	holder.fleet.unavailableTime = 30 * time.Second
	holder.receiveStep(transfer.KindRefused)
	snapshot := s.exportSession()
	for range 2 {
		loop := storeSession(t)
		loop.receiveStep(transfer.KindCancel)
		loop.store.Session.HostWaitNs = snapshot.HostWaitNs
		loop.transfers.storeSession(otherGateway, loop.key, loop.store)
		loop.receiveStep(transfer.KindCommit)
		s = loop.transfers.holdings[loop.key].session
		loop.advanceTime(14 * time.Second)
		snapshot = s.exportSession()
		holder = loop
	}
	earlyState := s.machine.State()
	if holder.advanceTime(3 * time.Second); earlyState >= session.Failed || s.machine.State() < session.Failed {
		t.Errorf("the state is %d after 58 s and %d after 61 s, expected a failure between them", earlyState, s.machine.State())
	}
}

// FuzzStoreSession runs whatever a successor accepts. Its end must leave nothing behind.
func FuzzStoreSession(f *testing.F) {
	loop := storeSession(f)
	loop.receiveStep(transfer.KindCancel)
	for _, change := range []func(*ovgatev1.SessionSnapshot){
		func(*ovgatev1.SessionSnapshot) {},
		func(s *ovgatev1.SessionSnapshot) { s.Guest = nil },
		func(s *ovgatev1.SessionSnapshot) { s.Guest.Send.OutstandingSize++ },
		func(s *ovgatev1.SessionSnapshot) { s.Guest, s.Streams.State = nil, uint32(session.Flushing) },
		func(s *ovgatev1.SessionSnapshot) { s.Guest, s.Streams.State = nil, uint32(session.ClientClosing) },
		func(s *ovgatev1.SessionSnapshot) {
			s.Streams.Attachment, s.Streams.State = nil, uint32(session.Orphaned)
		},
		func(s *ovgatev1.SessionSnapshot) {
			s.Guest.Receive.Fragments = []*ovgatev1.FragmentSnapshot{{Offset: 3, Data: []byte("x")}}
		},
	} {
		store := proto.CloneOf(loop.store)
		change(store.Session)
		encoded, err := proto.Marshal(store)
		requireSuccess(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if loop.store = new(ovgatev1.TransferStore); proto.Unmarshal(encoded, loop.store) != nil {
			return
		}
		if location := loop.store.GetSession().GetTarget().GetLocation(); location != nil {
			location.Endpoint = loop.config.Socket.Endpoint().String()
		}
		*loop.fleet = testFleet{}
		loop.transfers.storeSession(otherGateway, loop.key, loop.store)
		loop.receiveStep(transfer.KindCommit)
		if len(loop.fleet.claims) > 0 {
			loop.answerClaim(model.ClaimGranted)
		}
		loop.advanceTime(600 * time.Millisecond)
		send := loop.store.GetSession().GetGuest().GetSend()
		loop.receiveGuestAck(send.GetUnacknowledged() + send.GetOutstandingSize())
		loop.takeSegments()
		loop.endSessions()
		for _, leg := range loop.legs {
			leg.release()
		}
		if count := len(loop.sessions) + len(loop.routes) + len(loop.transfers.holdings) + loop.fleet.addressCount; count != 0 {
			t.Errorf("%d sessions, routes and records remain, expected none", count)
		}
	})
}

func TestClientWithoutASuccessorStaysAndIsReported(t *testing.T) {
	loop, s, _ := freezeSession(t)
	loop.receiveStep(transfer.KindRefused)
	for range 3 {
		loop.advanceTime(time.Second)
		loop.answerPackets()
		loop.advanceTime(maxRetryDelay)
		if loop.fleet.messages = nil; !s.canTransfer() {
			t.Fatal("canTransfer is false after maxRetryDelay")
		}
		s.prepareTransfer(otherGateway)
		s.OnClientUnready()
		loop.advanceTime(prepareTimeout + unreadyExtension + time.Second)
		if len(loop.fleet.messages) > 0 || s.transit != nil || !errors.Is(loop.fleet.lastCause, ErrClientUnready) {
			t.Fatalf("the holder has sent %v and reported %v, expected a cancellation without a freeze, for the client", loop.fleet.messages, loop.fleet.lastCause)
		}
	}
}
