package deterministic

import (
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	repetitionInterval = 200 * time.Millisecond
	// transferPortCount is small, so that sessions reuse each other's keys.
	transferPortCount = 3
)

type legState uint8

const (
	legOpening legState = iota
	legActive
	// legFrozen has been sent to a successor, and may become active again.
	legFrozen
	// legCommitted belongs to the successor, whose grant is not yet known.
	legCommitted
	// legStored awaits the commit.
	legStored
	legClaiming
	legTombstone
	// legResetting is a tombstone whose session nobody holds.
	legResetting
)

type transferLeg struct {
	session *transferredSession
	state   legState
	term    model.Term
	// peer is the other end of the transfer numbered attempt.
	peer    *adopter
	attempt int
	// hadTombstone is set if the leg is a tombstone again after an aborted transfer.
	hadTombstone bool
	// grantedAt is the location at which the leg needs no claim.
	grantedAt vmLocation
	// askedAgents holds the agents that a claim of this term has reached.
	askedAgents []*fencingAgent
}

type vmLocation struct {
	agent *fencingAgent
	epoch model.Epoch
}

type adopter struct {
	*process
	ingressAddress [4]byte
	legs           []*transferLeg
	location       vmLocation
	storedAttempts map[int]bool
	isDraining     bool
	verdictAt      time.Duration
}

func (gateway *adopter) findLeg(key model.ConnectionKey) *transferLeg {
	if index := slices.IndexFunc(gateway.legs, func(leg *transferLeg) bool { return leg.session.key == key }); index >= 0 {
		return gateway.legs[index]
	}
	return nil
}

func (gateway *adopter) removeLeg(removed *transferLeg) {
	gateway.legs = slices.DeleteFunc(gateway.legs, func(leg *transferLeg) bool { return leg == removed })
}

func (s *transferSimulation) listLiveAdopters() (live []*adopter) {
	for _, gateway := range s.adopters {
		if gateway.isAlive() {
			live = append(live, gateway)
		}
	}
	return live
}

// findLegOf returns a live gateway's leg of session in one of states.
func (s *transferSimulation) findLegOf(session *transferredSession, states ...legState) (*adopter, *transferLeg) {
	for _, gateway := range s.listLiveAdopters() {
		if leg := gateway.findLeg(session.key); leg != nil && leg.session == session && slices.Contains(states, leg.state) {
			return gateway, leg
		}
	}
	return nil, nil
}

func (s *transferSimulation) findLiveHolder(session *transferredSession) *adopter {
	holder, _ := s.findLegOf(session, legOpening, legActive, legFrozen, legCommitted, legStored, legClaiming)
	return holder
}

// startAdopter leases the lowest address that no gateway has or retains, and whose last gateway's packets have arrived.
func (s *transferSimulation) startAdopter(m *machine) {
	address := [4]byte{198, 19, 240, 1}
	for slices.ContainsFunc(s.adopters, func(other *adopter) bool {
		isRetained := slices.ContainsFunc(other.legs, func(leg *transferLeg) bool { return leg.session.key.Gateway == address })
		return (other.isAlive() || s.now < other.verdictAt+5*time.Second) && (other.ingressAddress == address || isRetained)
	}) {
		address[3]++
	}
	s.adopters = append(s.adopters, &adopter{process: s.newProcess(m), ingressAddress: address, location: s.vm.getLocation(), storedAttempts: map[int]bool{}})
}

func (s *transferSimulation) runAdopter(gateway *adopter) {
	if s.drawEvent(500*time.Millisecond) && !gateway.isDraining {
		s.openSession(gateway)
	}
	if len(gateway.legs) > 0 && s.drawEvent(200*time.Millisecond) {
		switch leg := drawElement(s.simulation, gateway.legs); {
		case leg.state == legActive && s.random.IntN(8) == 0:
			s.sendSegment(gateway, leg.session, header.TCPFlagRst)
			gateway.removeLeg(leg)
			leg.session.isAbandoned = true
			// The guest's own timeout ends a connection whose RST is lost.
			s.schedule(3*time.Second, func() { s.closeSocket(leg.session) })
		case leg.state == legActive:
			s.freezeLeg(gateway, leg)
		case leg.state == legFrozen && s.random.IntN(4) == 0:
			leg.state = legActive
		}
	}
	if s.now%repetitionInterval == 0 {
		location := s.vm.getLocation()
		s.send(location.agent.process, gateway.process, func() {
			if location.epoch > gateway.location.epoch || location.epoch == gateway.location.epoch && location.agent.id > gateway.location.agent.id {
				gateway.location = location
			}
		})
		for _, leg := range slices.Clone(gateway.legs) {
			s.repeatMessages(gateway, leg)
		}
	}
	gateway.isDraining = gateway.isDraining || s.drawEvent(15*time.Second)
	if gateway.isDraining && !slices.ContainsFunc(gateway.legs, func(leg *transferLeg) bool { return leg.state != legTombstone }) {
		s.endAdopter(gateway, 0)
	} else if s.drawEvent(15 * time.Second) {
		s.endAdopter(gateway, s.drawDuration(requiredSilence))
	}
}

func (s *transferSimulation) openSession(gateway *adopter) {
	key := model.ConnectionKey{Gateway: gateway.ingressAddress, GatewayPort: uint16(s.random.IntN(transferPortCount))}
	if gateway.findLeg(key) == nil {
		id := model.SessionID(len(s.sessions) + 1)
		session := &transferredSession{id: id, key: key, initialSequence: uint32(id), holder: gateway, term: model.FirstTerm, lastTerm: model.FirstTerm}
		s.sessions, gateway.legs = append(s.sessions, session), append(gateway.legs, &transferLeg{session: session, term: model.FirstTerm})
	}
}

func (s *transferSimulation) freezeLeg(gateway *adopter, leg *transferLeg) {
	if successor := drawElement(s.simulation, s.listLiveAdopters()); successor != gateway {
		s.attemptCount++
		leg.state, leg.peer, leg.attempt = legFrozen, successor, s.attemptCount
		s.repeatMessages(gateway, leg)
	}
}

func (s *transferSimulation) repeatMessages(gateway *adopter, leg *transferLeg) {
	session, peer, attempt, term := leg.session, leg.peer, leg.attempt, leg.term
	isPeerDead := peer != nil && gateway.verdicts[peer.id]
	switch {
	case leg.state == legOpening:
		s.sendSegment(gateway, session, header.TCPFlagSyn)
	case leg.state == legActive, leg.state == legClaiming, leg.state == legResetting:
		s.repeatHolderMessages(gateway, leg)
	case leg.state == legFrozen && (isPeerDead || s.isCalm):
		leg.state = legActive
	case leg.state == legFrozen:
		s.send(gateway.process, peer.process, func() { s.storeLeg(peer, gateway, session, term, attempt) })
	case leg.state == legStored && isPeerDead:
		gateway.discardStoredLeg(leg)
	case leg.state == legStored:
		s.send(gateway.process, peer.process, func() { s.decideCommit(peer, gateway, session, attempt) })
	case leg.state == legCommitted:
		s.send(gateway.process, peer.process, func() {
			if adopted := peer.findLeg(session.key); adopted == nil || adopted.state != legStored && adopted.state != legClaiming {
				s.send(peer.process, gateway.process, func() { leg.finishCommit(attempt) })
			}
		})
		if isPeerDead {
			leg.finishCommit(attempt)
		}
	case s.findLiveHolder(session) != nil:
		// A tombstone follows the session among the gateways.
	case s.vm.sockets[session.key] != session:
		gateway.removeLeg(leg)
	case s.isCalm || s.random.IntN(10) == 0:
		session.lastTerm, session.isAbandoned = session.lastTerm+1, true
		*leg = transferLeg{session: session, state: legResetting, term: session.lastTerm}
	}
}

func (leg *transferLeg) finishCommit(attempt int) {
	if leg.state == legCommitted && leg.attempt == attempt {
		leg.state = legTombstone
	}
}

// repeatHolderMessages claims after each resume and each restart of the agent.
func (s *transferSimulation) repeatHolderMessages(gateway *adopter, leg *transferLeg) {
	needsClaim := leg.term > model.FirstTerm && leg.grantedAt != gateway.location
	switch {
	case leg.state == legResetting && s.vm.sockets[leg.session.key] != leg.session:
		gateway.removeLeg(leg)
	case needsClaim:
		s.sendClaim(gateway, leg, gateway.location)
	case leg.state == legResetting:
		s.totals.tombstoneResets++
		s.sendSegment(gateway, leg.session, header.TCPFlagRst)
	}
	// Half of the sessions are idle, so that no packet repairs their records.
	if leg.state == legActive && (s.isCalm || leg.session.id%2 == 0) {
		s.sendSegment(gateway, leg.session, header.TCPFlagAck)
	}
}

func (s *transferSimulation) storeLeg(successor, holder *adopter, session *transferredSession, term model.Term, attempt int) {
	leg := successor.findLeg(session.key)
	// A second copy could bring back a term that the successor has since passed on.
	if successor.storedAttempts[attempt] || successor.isDraining || successor.verdicts[holder.id] || leg != nil && (leg.state != legTombstone || leg.session != session) {
		return
	}
	successor.removeLeg(leg)
	successor.storedAttempts[attempt] = true
	next, _ := term.Next()
	stored := &transferLeg{session: session, state: legStored, term: next, peer: holder, attempt: attempt, hadTombstone: leg != nil}
	successor.legs = append(successor.legs, stored)
	s.repeatMessages(successor, stored)
}

func (gateway *adopter) discardStoredLeg(leg *transferLeg) {
	if leg.state = legTombstone; !leg.hadTombstone {
		gateway.removeLeg(leg)
	}
}

// decideCommit takes the successor's report that it has stored the session. A commit is irrevocable.
func (s *transferSimulation) decideCommit(holder, successor *adopter, session *transferredSession, attempt int) {
	leg := holder.findLeg(session.key)
	isCommitted := leg != nil && leg.peer == successor && leg.attempt == attempt && (leg.state == legFrozen || leg.state == legCommitted)
	if isCommitted {
		leg.state, session.lastTerm = legCommitted, max(session.lastTerm, leg.term+1)
	}
	s.send(holder.process, successor.process, func() {
		switch stored := successor.findLeg(session.key); {
		case stored == nil || stored.state != legStored || stored.peer != holder || stored.attempt != attempt:
		case isCommitted:
			stored.state = legClaiming
			if holder.isAlive() && !s.isCalm && s.random.IntN(16) == 0 {
				// The holder dies before the claim, and the successor is cut off from the hosts.
				s.endAdopter(holder, 0)
				s.network.isBlocked = func(from, to *machine) bool { return from == successor.machine && to.role == roleHost }
			}
			s.repeatMessages(successor, stored)
		default:
			successor.discardStoredLeg(stored)
		}
	})
}

func (s *transferSimulation) sendClaim(gateway *adopter, leg *transferLeg, location vmLocation) {
	session := leg.session
	claim := model.SessionClaim{Connection: session.key, Session: session.id, Term: leg.term, InitialSequence: session.initialSequence}
	s.send(gateway.process, location.agent.process, func() {
		leg.askedAgents = append(leg.askedAgents, location.agent)
		result := s.applyClaim(location, gateway, session, claim)
		s.send(location.agent.process, gateway.process, func() {
			switch {
			case leg.term != claim.Term:
			case result.Outcome == model.ClaimGranted:
				if leg.grantedAt = location; leg.state == legClaiming {
					leg.state = legActive
					s.totals.transfers++
				}
			case result.Outcome == model.ClaimSuperseded && leg.state == legResetting:
				leg.state = legTombstone
			case result.Outcome == model.ClaimEnded && (leg.state == legClaiming || leg.state == legActive):
				gateway.removeLeg(leg)
			}
		})
	})
}

// answerQuery claims, denies or ignores each connection.
func (s *transferSimulation) answerQuery(gateway *adopter, location vmLocation, query conntrack.Query) {
	denial := conntrack.Query{Gateway: gateway.id, Round: query.Round}
	for _, key := range query.Connections {
		switch leg := gateway.findLeg(key); {
		case leg == nil || leg.state == legTombstone || leg.state == legOpening:
			denial.Connections = append(denial.Connections, key)
		case leg.state == legActive || leg.state == legClaiming || leg.state == legResetting:
			s.sendClaim(gateway, leg, location)
		}
	}
	s.send(gateway.process, location.agent.process, func() {
		if s.vm.isRunningAt(location) {
			s.totals.denials += len(denial.Connections)
			s.vm.isRoundDue = s.vm.table.ApplyDenial(denial) || s.vm.isRoundDue
		}
	})
}

// receiveGuestSegment answers as a closed port does if the gateway has no leg with the key.
func (s *transferSimulation) receiveGuestSegment(gateway *adopter, session *transferredSession, flags header.TCPFlags) {
	switch leg := gateway.findLeg(session.key); {
	case flags.Contains(header.TCPFlagRst):
		if leg != nil && leg.session == session && leg.state == legActive {
			gateway.removeLeg(leg)
		}
	case leg == nil || leg.session != session:
		s.sendSegment(gateway, session, header.TCPFlagRst)
	case leg.state == legOpening || leg.state == legActive:
		leg.state, session.answeredAt = legActive, s.now
	}
}
