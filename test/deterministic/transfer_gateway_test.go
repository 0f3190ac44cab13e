package deterministic

import (
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	sessiontransfer "github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/host/datapath/replay"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	repetitionInterval = 200 * time.Millisecond
	// transferPortCount is small, so that sessions reuse each other's keys.
	transferPortCount = 3
)

// transferLeg is what an event loop has of a session, besides its record in the transfer.Table.
type transferLeg struct {
	session   *transferredSession
	isOpening bool
	// isSuspended lasts from an adoption or an orphan's reset until the first grant.
	isSuspended bool
	// holder and attempt are those of the last store.
	holder  *adopter
	attempt uint64
	// askedAgents holds the agents that a claim of this term has reached.
	askedAgents []*fencingAgent
	// received is RCV.NXT, and confirmed the client's last Ack, if the session allows failover.
	received, confirmed seqnum.Value
}

type vmLocation struct {
	agent *fencingAgent
	epoch model.Epoch
}

// adopter is the owner of a transfer.Table, and implements its transfer.Effects.
type adopter struct {
	*process
	simulation      *transferSimulation
	table           *sessiontransfer.Table
	ingressAddress  [4]byte
	storedAddresses model.AddressFilter
	// legs includes the tombstones.
	legs         []*transferLeg
	lastAttempts map[*transferredSession]uint64
	location     vmLocation
	isDraining   bool
	verdictAt    time.Duration
}

func (session *transferredSession) getKey() sessiontransfer.Key {
	return sessiontransfer.Key{Connection: sessiontransfer.Connection{ConnectionKey: session.key}, Session: session.id}
}

func (session *transferredSession) describe(term model.Term) sessiontransfer.Session {
	return sessiontransfer.Session{Key: session.getKey(), Term: term, HasGuest: true, InitialSequence: session.initialSequence}
}

func (gateway *adopter) findLeg(key model.ConnectionKey) *transferLeg {
	if index := slices.IndexFunc(gateway.legs, func(leg *transferLeg) bool { return leg.session.key == key }); index >= 0 {
		return gateway.legs[index]
	}
	return nil
}

// getState returns transfer.Held for a leg without a record, and transfer.Unknown without a leg.
func (gateway *adopter) getState(session *transferredSession) sessiontransfer.State {
	if leg := gateway.findLeg(session.key); leg == nil || leg.session != session {
		return sessiontransfer.Unknown
	}
	return max(gateway.table.GetState(session.getKey()), sessiontransfer.Held)
}

func (gateway *adopter) getTerm(session *transferredSession) model.Term {
	_, term := gateway.table.GetHolder(session.getKey())
	return max(term, model.FirstTerm)
}

func (gateway *adopter) removeLeg(session *transferredSession) {
	gateway.legs = slices.DeleteFunc(gateway.legs, func(leg *transferLeg) bool { return leg.session == session })
	gateway.table.Release(session.getKey())
}

func (s *transferSimulation) listLiveAdopters() (live []*adopter) {
	for _, gateway := range s.adopters {
		if gateway.isAlive() {
			live = append(live, gateway)
		}
	}
	return live
}

// findGatewayOf returns a live gateway that has session in one of states.
func (s *transferSimulation) findGatewayOf(session *transferredSession, states ...sessiontransfer.State) *adopter {
	for _, gateway := range s.listLiveAdopters() {
		if slices.Contains(states, gateway.getState(session)) {
			return gateway
		}
	}
	return nil
}

// startAdopter leases the lowest address that no gateway has or retains, and whose last gateway's packets have arrived.
func (s *transferSimulation) startAdopter(m *machine) {
	address, quarantine := [4]byte{198, 19, 240, 1}, 5*time.Second
	if s.allowsFailover {
		quarantine += model.FailoverTimeout
	}
	for slices.ContainsFunc(s.adopters, func(other *adopter) bool {
		isRetained := slices.ContainsFunc(other.legs, func(leg *transferLeg) bool { return leg.session.key.Gateway == address })
		return (other.isAlive() || s.now < other.verdictAt+quarantine) && (other.ingressAddress == address || isRetained)
	}) {
		address[3]++
	}
	gateway := &adopter{process: s.newProcess(m), simulation: s, ingressAddress: address, location: s.vm.getLocation(), lastAttempts: map[*transferredSession]uint64{}}
	gateway.table = sessiontransfer.NewTable(sessiontransfer.Config{Effects: gateway, Address: address, Now: func() time.Duration { return s.now }, ClaimTimeout: time.Minute})
	s.adopters = append(s.adopters, gateway)
}

func (s *transferSimulation) runAdopter(gateway *adopter) {
	gateway.table.RunTimers()
	if s.drawEvent(500*time.Millisecond) && !gateway.isDraining {
		s.openSession(gateway)
	}
	if len(gateway.legs) > 0 && s.drawEvent(200*time.Millisecond) {
		switch leg := drawElement(s.simulation, gateway.legs); gateway.getState(leg.session) {
		case sessiontransfer.Held:
			s.endOrFreezeSession(gateway, leg)
		case sessiontransfer.Frozen, sessiontransfer.Committed:
			gateway.table.Cancel(leg.session.getKey())
		}
	}
	if s.now%repetitionInterval == 0 {
		location := s.vm.getLocation()
		s.send(location.agent.process, gateway.process, func() { gateway.applyLocation(location) })
		for _, leg := range slices.Clone(gateway.legs) {
			s.repeatSegments(gateway, leg)
		}
	}
	gateway.isDraining = gateway.isDraining || s.drawEvent(15*time.Second)
	holdsUpDrain := func(leg *transferLeg) bool { return gateway.getState(leg.session) < sessiontransfer.Tombstone }
	if gateway.isDraining && !slices.ContainsFunc(gateway.legs, holdsUpDrain) {
		s.endAdopter(gateway, 0)
	} else if s.drawEvent(15 * time.Second) {
		s.endAdopter(gateway, s.drawDuration(requiredSilence))
	}
}

func (gateway *adopter) applyLocation(location vmLocation) {
	if location.epoch > gateway.location.epoch || location.epoch == gateway.location.epoch && location.agent.id > gateway.location.agent.id {
		gateway.location = location
		for _, leg := range gateway.legs {
			gateway.table.Reclaim(leg.session.getKey())
		}
	}
}

func (s *transferSimulation) openSession(gateway *adopter) {
	key := model.ConnectionKey{Gateway: gateway.ingressAddress, GatewayPort: uint16(s.random.IntN(transferPortCount))}
	if _, isReserved := gateway.table.FindSession(sessiontransfer.Connection{ConnectionKey: key}); !isReserved && !gateway.HasLeg(sessiontransfer.Connection{ConnectionKey: key}) {
		id := model.SessionID(len(s.sessions) + 1)
		session := &transferredSession{id: id, key: key, initialSequence: uint32(id), holder: gateway, term: model.FirstTerm, lastTerm: model.FirstTerm}
		// The guest's numbers wrap early, and differ between the sessions of one key.
		first := seqnum.Value(id)<<28 - 100
		if s.allowsFailover && id%3 != 0 {
			session.stream = newGuestStream(first, gateway)
		}
		s.sessions, gateway.legs = append(s.sessions, session), append(gateway.legs, &transferLeg{session: session, isOpening: true, received: first, confirmed: first})
	}
}

func (gateway *adopter) holdSession(session *transferredSession) {
	if gateway.table.GetState(session.getKey()) == sessiontransfer.Unknown {
		gateway.table.Hold(session.describe(model.FirstTerm))
	}
}

func (s *transferSimulation) endOrFreezeSession(gateway *adopter, leg *transferLeg) {
	switch session, successor := leg.session, drawElement(s.simulation, s.listLiveAdopters()); {
	case leg.isOpening, leg.isSuspended && session.stream != nil:
	case s.random.IntN(8) == 0 && !leg.isSuspended:
		s.sendSegment(gateway, session, header.TCPFlagRst)
		if session.isAbandoned = true; session.stream != nil {
			session.stream.isRefused, session.stream.isCovered = true, false
		}
		gateway.removeLeg(session)
		// The guest's own timeout ends a connection whose RST is lost.
		s.schedule(3*time.Second, func() { s.closeSocket(session) })
	case successor != gateway:
		gateway.holdSession(session)
		attempt, term, _ := gateway.table.Freeze(session.getKey(), successor.id)
		gateway.lastAttempts[session] = attempt
		isDelivered, frozen := false, *leg
		s.send(gateway.process, successor.process, func() {
			if !isDelivered {
				isDelivered = true
				successor.table.Store(gateway.id, attempt, session.describe(term), func() bool {
					isAccepted := successor.acceptSession(session, gateway, attempt)
					if stored := successor.findLeg(session.key); isAccepted {
						stored.received, stored.confirmed = frozen.received, frozen.confirmed
					}
					return isAccepted
				})
			}
		})
	}
}

func (gateway *adopter) acceptSession(session *transferredSession, holder *adopter, attempt uint64) bool {
	if gateway.isDraining {
		return false
	}
	gateway.legs = slices.DeleteFunc(gateway.legs, func(tombstone *transferLeg) bool { return tombstone.session == session })
	gateway.legs = append(gateway.legs, &transferLeg{session: session, holder: holder, attempt: attempt})
	gateway.storedAddresses |= model.NewAddressFilter(session.key.Gateway)
	return true
}

func (s *transferSimulation) repeatSegments(gateway *adopter, leg *transferLeg) {
	switch session, state := leg.session, gateway.getState(leg.session); {
	case leg.isOpening:
		s.sendSegment(gateway, session, header.TCPFlagSyn)
	case leg.isSuspended:
	case state == sessiontransfer.Resetting && s.vm.sockets[session.key] == nil:
		gateway.removeLeg(session)
	case state == sessiontransfer.Resetting:
		// The RST has the numbers of whichever socket answers the tickle ACK.
		s.totals.tombstoneResets++
		s.sendSegment(gateway, s.vm.sockets[session.key], header.TCPFlagRst)
	case state == sessiontransfer.Held && (s.isCalm || session.id%2 == 0):
		// Half of the sessions are idle, so that no packet repairs their records.
		s.sendSegment(gateway, session, header.TCPFlagAck)
	}
}

func (gateway *adopter) Send(peer model.IncarnationID, message sessiontransfer.Message) {
	s := gateway.simulation
	receiver := s.adopters[slices.IndexFunc(s.adopters, func(other *adopter) bool { return other.id == peer })]
	s.send(gateway.process, receiver.process, func() {
		// A stream ends with its sender's verdict.
		if !receiver.verdicts[gateway.id] {
			receiver.table.HandleMessage(gateway.id, message)
		}
	})
}

func (gateway *adopter) SendClaim(_ model.VMID, claim model.SessionClaim) {
	gateway.simulation.sendClaim(gateway, claim, gateway.location)
}

func (gateway *adopter) HasLeg(connection sessiontransfer.Connection) bool {
	leg := gateway.findLeg(connection.ConnectionKey)
	return leg != nil && slices.Contains([]sessiontransfer.State{sessiontransfer.Held, sessiontransfer.Frozen, sessiontransfer.Resetting}, gateway.getState(leg.session))
}

func (gateway *adopter) HasVerdict(id model.IncarnationID) bool { return gateway.verdicts[id] }

func (gateway *adopter) ListAdopters() (adopters []model.IncarnationID) {
	for _, other := range gateway.simulation.adopters {
		if other != gateway && !gateway.verdicts[other.id] {
			adopters = append(adopters, other.id)
		}
	}
	return adopters
}

func (gateway *adopter) HandleEvent(key sessiontransfer.Key, event sessiontransfer.Event) {
	s := gateway.simulation
	session := s.sessions[key.Session-1]
	switch leg := gateway.findLeg(session.key); event {
	case sessiontransfer.EventCommitted:
		session.lastTerm = max(session.lastTerm, gateway.getTerm(session))
	case sessiontransfer.EventAdopted:
		*leg = transferLeg{session: session, isSuspended: true, received: leg.received, confirmed: leg.confirmed}
		if session.stream != nil {
			gateway.table.Protect(key)
		}
		s.checkAdoption(gateway, session)
	case sessiontransfer.EventDiscarded:
		isCommitted := leg.holder != nil && leg.holder.isAlive() && leg.holder.getState(session) == sessiontransfer.Committed && leg.holder.lastAttempts[session] == leg.attempt
		s.require(!isCommitted, "incarnation %d discards session %d, which a live gateway has committed to it", gateway.id, session.id)
	case sessiontransfer.EventGranted:
		if leg.isSuspended && gateway.getState(session) == sessiontransfer.Held {
			s.totals.transfers++
		}
		leg.isSuspended = false
	case sessiontransfer.EventSuperseded:
		s.require(session.isAbandoned || session.stream != nil && leg.isSuspended, "the holder of session %d, incarnation %d, is superseded", session.id, gateway.id)
	case sessiontransfer.EventClaimTimeout:
		s.require(false, "incarnation %d has had no answer to its claim of session %d", gateway.id, session.id)
	case sessiontransfer.EventOrphaned:
		// A failover may follow the denials. checkFailoverReset and deliverSegment then decide.
		s.require(session.isRecovered || s.findGatewayOf(session, sessiontransfer.Held, sessiontransfer.Frozen) == nil, "incarnation %d resets session %d, which a live gateway holds", gateway.id, session.id)
		*leg = transferLeg{session: session, isSuspended: true}
		session.isAbandoned, session.isOrphaned = !session.isRecovered || session.isAbandoned, true
	case sessiontransfer.EventConnectionEnded:
		gateway.removeLeg(session)
	case sessiontransfer.EventRemoved:
		isOrigin := session.key.Gateway == gateway.ingressAddress
		gateway.removeLeg(session)
		s.require(!isOrigin || session.isRecovered && session.isAbandoned || s.vm.sockets[session.key] != session || s.findGatewayOf(session, sessiontransfer.Held, sessiontransfer.Frozen) == nil,
			"incarnation %d frees the port of session %d, which a live gateway holds", gateway.id, session.id)
	}
}

func (s *transferSimulation) checkAdoption(successor *adopter, session *transferredSession) {
	for _, other := range s.listLiveAdopters() {
		state := other.getState(session)
		isOvertaken := session.isRecovered && (other != session.holder || successor != session.holder && successor.getTerm(session) <= session.term)
		s.require(other == successor || isOvertaken || state != sessiontransfer.Held && state != sessiontransfer.Frozen, "incarnations %d and %d both hold session %d", other.id, successor.id, session.id)
	}
	if holder := s.findGatewayOf(session, sessiontransfer.Committed); holder != nil && !s.isCalm && s.random.IntN(16) == 0 {
		// The holder dies before the claim, and the successor is cut off from the hosts.
		s.endAdopter(holder, 0)
		s.network.isBlocked = func(from, to *machine) bool { return from == successor.machine && to.role == roleHost }
	}
}

func (s *transferSimulation) sendClaim(gateway *adopter, claim model.SessionClaim, location vmLocation) {
	session := s.sessions[claim.Session-1]
	leg := gateway.findLeg(session.key)
	claim = gateway.addProgress(claim)
	session.lastTerm = max(session.lastTerm, claim.Term)
	s.send(gateway.process, location.agent.process, func() {
		if claim.Term == gateway.getTerm(session) {
			leg.askedAgents = append(leg.askedAgents, location.agent)
		}
		result := s.applyClaim(location, gateway, session, claim)
		s.send(location.agent.process, gateway.process, func() {
			if location == gateway.location {
				gateway.table.HandleClaimResult(model.VMID{}, result)
			}
		})
	})
}

func (s *transferSimulation) answerQuery(gateway *adopter, location vmLocation, query conntrack.Query) {
	denial := conntrack.Query{Gateway: gateway.id, Round: query.Round}
	for _, key := range query.Connections {
		if leg := gateway.findLeg(key); leg != nil && !leg.isOpening {
			gateway.holdSession(leg.session)
		}
		switch answer, claim := gateway.table.AnswerQuery(sessiontransfer.Connection{ConnectionKey: key}); answer {
		case sessiontransfer.AnswerDenial:
			denial.Connections = append(denial.Connections, key)
		case sessiontransfer.AnswerClaim:
			s.sendClaim(gateway, claim, location)
		}
	}
	s.send(gateway.process, location.agent.process, func() {
		if s.vm.isRunningAt(location) {
			s.totals.denials += len(denial.Connections)
			s.vm.isRoundDue = s.vm.table.ApplyDenial(denial) || s.vm.isRoundDue
		}
	})
}

// receiveGuestSegment answers as a closed port does if the gateway has neither a leg nor a reservation for the key.
func (s *transferSimulation) receiveGuestSegment(gateway *adopter, session *transferredSession, flags header.TCPFlags, segment *replay.Segment) {
	leg, state := gateway.findLeg(session.key), gateway.getState(session)
	_, isReserved := gateway.table.FindSession(sessiontransfer.Connection{ConnectionKey: session.key})
	switch {
	case flags.Contains(header.TCPFlagRst):
		if state == sessiontransfer.Held && !leg.isOpening {
			gateway.removeLeg(session)
		}
	case state == sessiontransfer.Held:
		leg.isOpening, session.answeredAt = false, s.now
		if leg.receiveBytes(segment); session.stream != nil {
			gateway.holdSession(session)
			gateway.table.Protect(session.getKey())
		}
	case !isReserved || state == sessiontransfer.Unknown && gateway.HasLeg(sessiontransfer.Connection{ConnectionKey: session.key}):
		s.sendSegment(gateway, session, header.TCPFlagRst)
	}
}
