package deterministic

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	sessiontransfer "github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/host/datapath/replay"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// TestFailovers is TestTransfers with sessions that allow failover, and with the bytes of their guests. Its further invariants:
//
//   - A successor gets exactly the guest's bytes from the client's position on, up to at least those that the guest has discarded.
//   - An agent grants a session only after its holder's death, and each term to one gateway.
//   - A fence moves without a grant only at its holder's word, to a dead successor, while no live gateway holds the session.
//   - A failover supersedes only a gateway that has never had a grant.
//   - An agent that has tracked a connection since its holder's first grant has every byte, and resets
//     the guest no earlier than model.FailoverTimeout after the holder's death.

// failoverAttemptTimeout ends a successor's wait for the agent's decision.
const failoverAttemptTimeout = 2 * time.Second

// guestStream is the truth about the guest's bytes. Its numbers are sequence numbers.
type guestStream struct {
	unacknowledged, next, clientPosition seqnum.Value
	// clientHolder is the gateway to which the client is or was attached.
	clientHolder *adopter
	// isCovered lasts from a grant with nothing unconfirmed until an agent starts without a handoff.
	isCovered bool
	// isRefused is set once the client has a result, or an agent's final refusal.
	isRefused     bool
	nextAttemptAt time.Duration
	grantedTerms  map[model.Term]bool
}

// streamSegment is the part of a packet that only a session with failover has.
type streamSegment struct {
	replay.Segment
	mark tunnel.ReplayMark
}

type failoverCounts struct{ granted, replayed, byTombstone, outdated, held, noRecord, dataLost, expired, followed int }

func newGuestStream(first seqnum.Value, holder *adopter) *guestStream {
	return &guestStream{unacknowledged: first, next: first, clientPosition: first, clientHolder: holder, grantedTerms: map[model.Term]bool{}}
}

func (session *transferredSession) readGuestBytes(start, end seqnum.Value) (data []byte) {
	for ; start != end; start++ {
		data = append(data, byte(uint32(start)*2654435761>>24)+byte(session.id))
	}
	return data
}

// getSentSequence returns the sequence number of each segment that a gateway sends.
func (session *transferredSession) getSentSequence() seqnum.Value {
	return seqnum.Value(session.id) << 23
}

func (s *transferSimulation) hasAgentVerdict(id model.IncarnationID) bool {
	return s.vm.agent.verdicts[id]
}

func (gateway *adopter) describeGatewaySegment(session *transferredSession, flags header.TCPFlags) *streamSegment {
	segment := &streamSegment{Segment: replay.Segment{Sequence: session.getSentSequence(), Flags: flags}}
	if leg := gateway.findLeg(session.key); leg != nil && flags == header.TCPFlagAck {
		if segment.Acknowledgment = leg.received; session.stream != nil {
			segment.mark = tunnel.NewReplayMark(uint32(leg.confirmed))
		}
	}
	return segment
}

func (gateway *adopter) addProgress(claim model.SessionClaim) model.SessionClaim {
	if session := gateway.simulation.sessions[claim.Session-1]; session.stream != nil && !claim.IsOrphan {
		claim.Progress = &model.Progress{Received: uint32(gateway.findLeg(session.key).received), Sent: uint32(session.getSentSequence())}
	}
	return claim
}

func (s *transferSimulation) trackGatewaySegment(session *transferredSession, segment *streamSegment) {
	s.vm.table.TrackGatewayReplay(session.key, &segment.Segment, segment.mark)
	if socket := s.vm.sockets[session.key]; socket != nil && socket != session && socket.stream != nil && segment.mark != 0 {
		socket.stream.isCovered = false // A real gateway reuses no port while such a packet may arrive.
	}
	if stream := session.stream; segment.mark != 0 && stream.unacknowledged.LessThan(segment.Acknowledgment) {
		stream.unacknowledged = segment.Acknowledgment
	}
}

// writeGuestSegment sends new bytes, or repeats old ones. The guest's device loses some before the agent has them.
func (s *transferSimulation) writeGuestSegment(session *transferredSession, flags header.TCPFlags) *replay.Segment {
	stream := session.stream
	if stream == nil || flags != header.TCPFlagAck {
		return nil
	}
	start := stream.unacknowledged
	if s.random.IntN(2) == 0 && start.Size(stream.next) < 200 {
		start = stream.next
		stream.next += seqnum.Value(s.random.IntN(40))
	}
	if s.random.IntN(10) == 0 {
		start = stream.next
	}
	segment := &replay.Segment{Sequence: start, Flags: flags, Payload: session.readGuestBytes(start, stream.next)}
	s.vm.table.TrackGuestReplay(session.key, segment, replay.MaxSize)
	return segment
}

func (leg *transferLeg) receiveBytes(segment *replay.Segment) {
	if segment != nil && leg.received.InWindow(segment.Sequence, seqnum.Size(len(segment.Payload))) {
		leg.received = segment.Sequence.Add(seqnum.Size(len(segment.Payload)))
	}
}

// runClient reads, follows a transfer, or asks any gateway for a failover. Its earlier attempts may still run.
func (s *transferSimulation) runClient(session *transferredSession) {
	stream := session.stream
	if fenceHolder, _ := s.vm.table.GetHolder(session.key); fenceHolder == 0 {
		stream.isCovered = false // A live holder has denied the session.
	}
	holder := s.findGatewayOf(session, sessiontransfer.Held)
	switch {
	case holder != nil && holder == stream.clientHolder:
		leg := holder.findLeg(session.key)
		if leg.confirmed = stream.clientPosition; stream.clientPosition.LessThan(leg.received) && s.random.IntN(3) == 0 {
			stream.clientPosition += seqnum.Value(1 + s.random.IntN(int(stream.clientPosition.Size(leg.received))))
		}
	case holder != nil && s.random.IntN(2) == 0:
		stream.clientHolder = holder
	case !stream.clientHolder.isAlive() && !stream.isRefused && s.now >= stream.nextAttemptAt && s.vm.sockets[session.key] == session:
		stream.nextAttemptAt = s.now + s.drawDuration(time.Second)
		if s.drawEvent(20 * step) {
			stream.nextAttemptAt += 2 * model.FailoverTimeout // The client sleeps.
		}
		if live := s.listLiveAdopters(); len(live) > 0 {
			s.queryFailover(drawElement(s.simulation, live), session)
		}
	}
}

// askAgent calls decide at the agent, and passes its result to handle at gateway. Either message may be lost, late or repeated.
func (s *transferSimulation) askAgent(gateway *adopter, decide func(epoch model.Epoch) model.FailoverResult, handle func(model.FailoverResult)) {
	location := gateway.location
	s.send(gateway.process, location.agent.process, func() {
		if location.agent == s.vm.agent && s.vm.destination == nil && !s.hasAgentVerdict(gateway.id) {
			result := decide(location.epoch)
			s.send(location.agent.process, gateway.process, func() { handle(result) })
		}
	})
}

func (s *transferSimulation) queryFailover(gateway *adopter, session *transferredSession) {
	stream, totals := session.stream, &s.totals.failovers
	query := model.FailoverQuery{Connection: session.key, Session: session.id, LostHolder: stream.clientHolder.id, Position: uint32(stream.clientPosition)}
	position, deadline := stream.clientPosition, s.now+failoverAttemptTimeout
	s.askAgent(gateway, func(epoch model.Epoch) model.FailoverResult {
		result := s.vm.table.QueryFailover(query, epoch, s.vm.epoch, s.hasAgentVerdict)
		switch result.Outcome {
		case model.FailoverAvailable:
			expected := session.readGuestBytes(position, position.Add(seqnum.Size(result.Size)))
			s.require(bytes.Equal(s.vm.table.ReadReplay(query, replay.MaxSize), expected), "the agent has wrong bytes of session %d", session.id)
		case model.FailoverHeld:
			totals.held++
		case model.FailoverNoRecord:
			totals.noRecord++
			stream.isRefused = true
		case model.FailoverDataLost:
			totals.dataLost++
			s.require(!stream.isCovered || position != stream.clientPosition, "the agent has lost bytes of session %d", session.id)
			stream.isRefused, stream.isCovered = true, false
		}
		return result
	}, func(result model.FailoverResult) {
		if result.Outcome == model.FailoverAvailable && s.now < deadline {
			next := query
			next.Position += uint32(result.Size)
			s.storeRecovered(gateway, session, next, result)
			deadline = 0
		}
	})
}

func (s *transferSimulation) storeRecovered(gateway *adopter, session *transferredSession, query model.FailoverQuery, record model.FailoverResult) {
	commit := model.FailoverCommit{PreviousTerm: record.Term, Progress: record.Progress}
	hadTombstone, received := gateway.getState(session) >= sessiontransfer.Tombstone, seqnum.Value(query.Position)
	gateway.table.StoreRecovered(session.describe(record.Term), func(term model.Term) bool {
		if !gateway.acceptSession(session, nil, 0) {
			return false
		}
		leg := gateway.findLeg(session.key)
		commit.Term, leg.received, leg.confirmed = term, received, received-seqnum.Value(record.Size)
		return true
	})
	if commit.Term == 0 {
		return
	}
	isDecided, totals := false, &s.totals.failovers
	decide := func(result model.FailoverResult) {
		if !isDecided && result.Outcome != model.FailoverNotRunning && gateway.isAlive() {
			isDecided = true
			session.isAbandoned = session.isAbandoned || result.Outcome != model.FailoverGranted && session.holder == gateway
			gateway.table.DecideRecovered(session.getKey(), result.Outcome)
		}
	}
	s.schedule(failoverAttemptTimeout, func() { decide(model.FailoverResult{}) })
	sendCommit := func() {
		if isDecided || !gateway.isAlive() {
			return
		}
		s.askAgent(gateway, func(epoch model.Epoch) model.FailoverResult {
			result, encoded := s.vm.table.CommitFailover(gateway.id, query, commit, epoch, s.vm.epoch, s.hasAgentVerdict)
			if result.Outcome == model.FailoverOutdated {
				totals.outdated++
			}
			session.isRecovered = session.isRecovered || encoded != nil
			if encoded != nil && s.vm.sockets[session.key] == session {
				s.checkFailoverGrant(gateway, session, commit.Term, received)
				totals.granted++
				totals.replayed += min(record.Size, 1)
				if hadTombstone {
					totals.byTombstone++
				}
				if gateway.isAlive() && !s.isCalm && s.random.IntN(8) == 0 {
					s.endAdopter(gateway, 0) // Another successor's commit for the previous term may still be on its way.
				}
			}
			return result
		}, decide)
	}
	for delay := step; delay < failoverAttemptTimeout; delay += repetitionInterval {
		s.schedule(delay, sendCommit)
	}
}

func (s *transferSimulation) checkFailoverGrant(gateway *adopter, session *transferredSession, term model.Term, received seqnum.Value) {
	stream := session.stream
	s.require(!session.holder.isAlive(), "incarnation %d takes session %d from its live holder %d", gateway.id, session.id, session.holder.id)
	s.require(!stream.grantedTerms[term] && term > session.term, "term %d of session %d is granted after term %d, or twice", term, session.id, session.term)
	s.require(stream.unacknowledged.LessThanEq(received), "session %d continues at %d, but the guest has only the bytes from %d on", session.id, received, stream.unacknowledged)
	stream.grantedTerms[term] = true
	session.holder, session.term, session.lastTerm, session.hasRecord = gateway, term, max(session.lastTerm, term), true
	// A tombstone's search may have ended before the client's attempt, and the successor may have stopped waiting.
	session.isAbandoned = gateway.getState(session) != sessiontransfer.Stored
}

// checkFollowedTransfer follows a claim of tombstone that has moved the fence to a successor without a grant.
func (s *transferSimulation) checkFollowedTransfer(tombstone *adopter, session *transferredSession, id model.IncarnationID, term model.Term) {
	if s.vm.sockets[session.key] != session {
		return
	}
	successor := s.adopters[slices.IndexFunc(s.adopters, func(gateway *adopter) bool { return gateway.id == id })]
	s.require(tombstone == session.holder && term > session.term, "incarnation %d moves the fence of session %d, which incarnation %d has at term %d", tombstone.id, session.id, session.holder.id, session.term)
	s.require(!successor.isAlive(), "the fence of session %d moves to live incarnation %d without a grant", session.id, id)
	s.require(s.findGatewayOf(session, sessiontransfer.Held, sessiontransfer.Frozen) == nil, "the fence of live session %d moves to incarnation %d", session.id, id)
	session.holder, session.term = successor, term
	s.totals.failovers.followed++
}

// checkFailoverReset precedes each reset of a guest's socket that its holder has not asked for.
func (s *transferSimulation) checkFailoverReset(session *transferredSession) {
	stream, holder := session.stream, session.holder
	if stream == nil || !stream.isCovered || holder.isAlive() {
		return
	}
	s.require(s.now >= holder.verdictAt+model.FailoverTimeout, "session %d is reset %s after its holder's verdict", session.id, s.now-holder.verdictAt)
	s.totals.failovers.expired++
}

func runFailovers(seed uint64, totals *transferCounts) error {
	return runSessionMoves(seed, totals, true)
}

func TestFailovers(t *testing.T) {
	var totals transferCounts
	runSeeds(t, func(seed uint64) error { return runFailovers(seed, &totals) })
	counts := totals.failovers
	t.Logf("%+v", counts)
	if *seedCount >= 10 && min(counts.granted, counts.replayed, counts.byTombstone, counts.outdated, counts.held, counts.noRecord, counts.dataLost, counts.expired, counts.followed) == 0 {
		t.Errorf("the counts are %+v, expected every kind of event", counts)
	}
}

// In this seed, a successor that lacks its predecessor's verdict claims a recovered session at an agent without a record.
func TestLateSuccessorTakesNoRecoveredSession(t *testing.T) {
	t.Parallel()
	if err := runFailovers(103269, new(transferCounts)); err != nil {
		t.Error(err)
	}
}

// In this seed, a tombstone with the term of an ungranted failover follows a gateway whose search waits for it.
func TestTombstoneAndItsHolderDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	if err := runFailovers(300900, new(transferCounts)); err != nil {
		t.Error(err)
	}
}
