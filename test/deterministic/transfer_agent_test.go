package deterministic

import (
	"cmp"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	sessiontransfer "github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/host/datapath/replay"
	"github.com/ovgate/ovgate/internal/model"
)

type fencingAgent struct {
	*process
	claims conntrack.PendingClaims
}

// transferVM is the guest, and the attachment that it has or had last.
type transferVM struct {
	agent *fencingAgent
	epoch model.Epoch
	// attachmentIndex counts the Tables.
	attachmentIndex int
	table           conntrack.Table
	isRoundDue      bool
	sockets         map[model.ConnectionKey]*transferredSession

	// destination is nil unless the VM is paused. heldPackets wait there.
	destination *fencingAgent
	heldPackets []func()
	// offer is an earlier encoding of table, and stateFiles holds the versions of each host's file.
	offer      []byte
	stateFiles map[*machine][][]byte

	losesRecords      bool
	migrationInterval time.Duration
}

func (vm *transferVM) getLocation() vmLocation {
	return vmLocation{cmp.Or(vm.destination, vm.agent), vm.epoch}
}

func (vm *transferVM) isRunningAt(location vmLocation) bool {
	return vm.destination == nil && location == vm.getLocation()
}

func (vm *transferVM) isTracked(key model.ConnectionKey) bool {
	isTracked, _ := vm.table.TrackGuestSequence(key, 0, 0, 0)
	return isTracked
}

// transferEvidence is what the VM's agent knows.
type transferEvidence struct{ *transferSimulation }

func (e transferEvidence) HasVerdict(id model.IncarnationID) bool { return e.vm.agent.verdicts[id] }
func (e transferEvidence) IsHeard(id model.IncarnationID) bool {
	return id != 0 && e.getProcess(id).isAlive()
}
func (e transferEvidence) IsAddressUnused(address [4]byte) bool { return e.findOwner(address) == nil }
func (transferEvidence) HasCurrentFeed() bool                   { return true }

func (e transferEvidence) ListAdopters() (adopters []model.IncarnationID) {
	for _, gateway := range e.adopters {
		if !e.HasVerdict(gateway.id) {
			adopters = append(adopters, gateway.id)
		}
	}
	return adopters
}

func (e transferEvidence) ListPossibleHolders(address [4]byte, _ model.IncarnationID) []model.IncarnationID {
	return slices.DeleteFunc(e.ListAdopters(), func(id model.IncarnationID) bool {
		gateway := e.findAdopter(id)
		return gateway.ingressAddress != address && !gateway.storedAddresses.MayContain(address)
	})
}

func (e transferEvidence) ListClaimants(key model.ConnectionKey) []model.IncarnationID {
	return slices.DeleteFunc(e.vm.agent.claims.ListGateways(model.VMID{}, key), e.HasVerdict)
}

// findOwner returns the last gateway that has leased address, unless the VM's agent has its verdict.
func (s *transferSimulation) findOwner(address [4]byte) *adopter {
	for _, gateway := range slices.Backward(s.adopters) {
		if gateway.ingressAddress == address && !s.vm.agent.verdicts[gateway.id] {
			return gateway
		}
	}
	return nil
}

func (s *transferSimulation) findAdopter(id model.IncarnationID) *adopter {
	if index := slices.IndexFunc(s.adopters, func(gateway *adopter) bool { return gateway.id == id }); index >= 0 && !s.vm.agent.verdicts[id] {
		return s.adopters[index]
	}
	return nil
}

func (s *transferSimulation) startAgent(m *machine) *fencingAgent {
	previous := m.process
	agent := &fencingAgent{process: s.newProcess(m)}
	if previous != nil {
		agent.verdicts = previous.verdicts
	}
	s.agents = append(s.agents, agent)
	return agent
}

func (s *transferSimulation) runVM() {
	vm := &s.vm
	switch {
	case vm.destination != nil && s.random.IntN(40) == 0:
		s.resumeVM()
	case vm.destination != nil:
		return
	case s.drawEvent(vm.migrationInterval):
		others := slices.DeleteFunc(slices.Clone(s.agents), func(agent *fencingAgent) bool { return !agent.isAlive() || agent == vm.agent })
		vm.destination, vm.epoch = drawElement(s.simulation, others), vm.epoch+1
		return
	case vm.losesRecords && s.drawEvent(5*time.Second):
		final := vm.table.EncodeFinalReplays(s.now)
		s.attachVM(s.startAgent(vm.agent.machine), nil)
		if len(final) > 0 && s.random.IntN(2) == 0 {
			vm.table.AddFinalReplays(final, replay.MaxSize, s.now) // The previous agent has exited in order.
		}
	}
	if len(s.sessions) > 0 && s.drawEvent(50*time.Millisecond) {
		// The guest writes on a session that is not idle.
		if session := drawElement(s.simulation, s.sessions[max(0, len(s.sessions)-16):]); session.id%2 == 0 && vm.sockets[session.key] == session {
			s.sendFromGuest(session, header.TCPFlagAck)
		}
	}
	if s.now%time.Second == 0 {
		vm.offer = vm.table.Encode()
		vm.stateFiles[vm.agent.machine] = append(vm.stateFiles[vm.agent.machine], vm.offer)
	}
	evidence, location := transferEvidence{s}, vm.getLocation()
	isRound := vm.isRoundDue || s.now%conntrack.ResetInterval == 0
	if vm.isRoundDue = false; isRound {
		vm.table.ExpireFailovers(evidence.HasVerdict, s.now)
		tickles, _ := vm.table.ListResets(evidence)
		s.sendTickles(tickles)
	}
	if isRound || vm.table.HasNewInquiry() {
		queries, _ := vm.table.ListQueries(evidence, isRound)
		for _, query := range queries {
			gateway := s.findAdopter(query.Gateway)
			s.send(vm.agent.process, gateway.process, func() { s.answerQuery(gateway, location, query) })
		}
	}
}

// resumeVM ends the pause with an abort, a handoff, or the offer of a hypervisor that carries none.
func (s *transferSimulation) resumeVM() {
	vm := &s.vm
	handoff, destination := slices.Concat(conntrack.SplitEncoding(vm.table.Encode())), vm.destination
	vm.destination = nil
	switch {
	case s.random.IntN(4) == 0:
		vm.epoch, vm.heldPackets = vm.epoch+1, nil
		s.attachVM(vm.agent, append([]byte{}, handoff...))
	case vm.losesRecords && s.random.IntN(2) == 0:
		final := vm.table.EncodeFinalReplays(s.now)
		s.attachVM(destination, nil)
		s.fetchFinalReplays(final)
		connections, fences := conntrack.SplitEncoding(vm.offer)
		for _, part := range [][]byte{connections, fences, handoff} {
			if s.random.IntN(2) == 0 {
				s.requireSuccess(vm.table.AddUnverified(part))
			}
		}
	default:
		s.attachVM(destination, append([]byte{}, handoff...))
	}
	for _, deliver := range vm.heldPackets {
		deliver()
	}
	vm.heldPackets = nil
}

// fetchFinalReplays gives the VM's new Table any number of the source's records, after a delay.
func (s *transferSimulation) fetchFinalReplays(final []byte) {
	vm, attachmentIndex := &s.vm, s.vm.attachmentIndex
	if len(final) == 0 {
		return
	}
	vm.table.AwaitReplays()
	final = final[:min(len(final), s.random.IntN(4*len(final)))]
	s.schedule(s.drawDuration(2*time.Second), func() {
		if vm.attachmentIndex == attachmentIndex && vm.destination == nil {
			vm.table.AddFinalReplays(final, replay.MaxSize, s.now)
			vm.table.EndReplayWait()
		}
	})
}

// attachVM takes a handoff unless that is nil, and adds the content of a current, old or empty disk.
func (s *transferSimulation) attachVM(agent *fencingAgent, handoff []byte) {
	vm := &s.vm
	replays := vm.table.EncodeReplays(s.now)
	vm.agent, vm.table, vm.isRoundDue = agent, conntrack.Table{}, true
	vm.attachmentIndex++
	s.requireSuccess(vm.table.Decode(handoff))
	if versions := vm.stateFiles[agent.machine]; len(versions) > 0 && vm.losesRecords {
		s.requireSuccess(vm.table.AddUnverified(drawElement(s.simulation, [][]byte{versions[len(versions)-1], drawElement(s.simulation, versions), nil})))
	}
	if handoff == nil {
		s.totals.recordLosses++
		for _, session := range s.sessions {
			if session.hasRecord = false; session.stream != nil {
				session.stream.isCovered = false
			}
		}
	} else {
		vm.table.DecodeReplays(replays, s.now)
	}
}

func (s *transferSimulation) applyClaim(location vmLocation, gateway *adopter, session *transferredSession, claim model.SessionClaim) model.ClaimResult {
	vm, agent := &s.vm, location.agent
	agent.claims.AddClaim(time.Time{}.Add(s.now), model.VMID{}, gateway.id, claim)
	if agent != vm.agent || vm.destination != nil || agent.verdicts[gateway.id] {
		return model.ClaimResult{Outcome: model.ClaimNotRunning}
	}
	previousHolder, _ := vm.table.GetHolder(claim.Connection)
	result, _ := vm.table.ApplyClaim(gateway.id, claim.ApplyVerdicts(s.hasAgentVerdict), location.epoch, vm.epoch)
	if holder, _ := vm.table.GetHolder(claim.Connection); holder != previousHolder && holder != gateway.id {
		s.checkFollowedTransfer(gateway, session, holder, result.Term)
	}
	agent.claims.ApplyResult(model.VMID{}, result)
	socket := vm.sockets[claim.Connection]
	switch {
	case result.Outcome == model.ClaimSuperseded:
		s.totals.supersededClaims++
		s.require(claim.Term < session.lastTerm || session.isOrphaned || session.isRecovered && gateway != session.holder, "the last term %d of session %d is refused", claim.Term, session.id)
	case result.Outcome != model.ClaimGranted:
	case socket == session:
		// A tombstone cannot know the last term if the agent has lost it, and every gateway that had it has died.
		isLost := claim.IsOrphan && !session.hasRecord && !session.holder.isAlive() && s.findGatewayOf(session, sessiontransfer.Held, sessiontransfer.Frozen) == nil && previousHolder == 0
		s.require(claim.Term >= session.term || session.isAbandoned || isLost, "session %d returns from term %d to %d", session.id, session.term, claim.Term)
		if stream := session.stream; stream != nil && claim.IsOrphan {
			if gateway != session.holder {
				s.checkFailoverReset(session)
			}
			s.require(s.findGatewayOf(session, sessiontransfer.Held, sessiontransfer.Frozen) == nil || !stream.isCovered, "an orphan's claim takes live session %d", session.id)
			stream.isCovered, session.isAbandoned = false, true
		} else if stream != nil {
			stream.isCovered = stream.isCovered || stream.clientPosition == stream.next
		}
		session.holder, session.term, session.hasRecord = gateway, claim.Term, true
	case socket != nil:
		s.require(!session.isOrphaned || s.findGatewayOf(socket, sessiontransfer.Held, sessiontransfer.Frozen) == nil, "the reset of session %d takes the connection of live session %d", session.id, socket.id)
		s.require(socket.acceptedBy != vm.attachmentIndex && !socket.hasRecord || claim.IsOrphan && socket.isAbandoned, "a claim of session %d takes the connection of session %d", session.id, socket.id)
	}
	return result
}

// sendSegment sends a packet to the gateway's location of the VM. Hosts hold or forward it, and never a claim.
func (s *transferSimulation) sendSegment(gateway *adopter, session *transferredSession, flags header.TCPFlags) {
	segment := gateway.describeGatewaySegment(session, flags)
	var sendTo func(from *process, agent *fencingAgent)
	sendTo = func(from *process, agent *fencingAgent) {
		s.send(from, agent.process, func() {
			switch current := s.vm.getLocation().agent; {
			case current != agent:
				sendTo(agent.process, current)
			case s.vm.destination != nil:
				s.vm.heldPackets = append(s.vm.heldPackets, func() { s.deliverSegment(gateway, session, flags, segment) })
			default:
				s.deliverSegment(gateway, session, flags, segment)
			}
		})
	}
	sendTo(gateway.process, gateway.location.agent)
}

func (s *transferSimulation) deliverSegment(gateway *adopter, session *transferredSession, flags header.TCPFlags, segment *streamSegment) {
	vm, key, sequence := &s.vm, session.key, seqnum.Value(session.initialSequence)
	if vm.agent.verdicts[gateway.id] {
		return
	}
	isForeign, socket := key.Gateway != gateway.ingressAddress, vm.sockets[key]
	if isAdmitted, _ := vm.table.AdmitInbound(key, gateway.id, isForeign, flags, sequence); !isAdmitted {
		s.totals.fencedPackets++
		return
	}
	if socket != nil && !socket.isAbandoned && (socket.hasRecord || isForeign && socket == session) {
		isLost := (flags == header.TCPFlagRst || !isForeign && s.mayEndFence(socket)) && s.findGatewayOf(socket, sessiontransfer.Held, sessiontransfer.Frozen, sessiontransfer.Committed) == nil
		s.require(gateway == socket.holder || isLost, "the guest receives %q of incarnation %d on session %d, which incarnation %d holds", flags, gateway.id, socket.id, socket.holder.id)
	}
	vm.table.TrackInbound(key, gateway.id, flags)
	s.trackGatewaySegment(session, segment)
	switch leg := gateway.findLeg(key); {
	case flags.Contains(header.TCPFlagSyn):
		vm.table.TrackSYN(key, sequence)
		if leg != nil && leg.session == session && leg.isOpening {
			s.acceptConnection(session)
		}
	case socket != session:
		if socket == nil && !flags.Contains(header.TCPFlagRst) {
			s.sendFromGuest(session, header.TCPFlagRst)
		}
	case flags.Contains(header.TCPFlagRst):
		s.closeSocket(session)
	default:
		s.sendFromGuest(session, header.TCPFlagAck)
	}
}

// acceptConnection replaces an earlier socket, which the gateway would reset first.
func (s *transferSimulation) acceptConnection(session *transferredSession) {
	if _, isFenced := s.vm.table.GetHolder(session.key); session.term == model.FirstTerm {
		s.require(!isFenced, "session %d begins with the fence of another", session.id)
	}
	if slices.ContainsFunc(s.sessions, func(other *transferredSession) bool { return other.key == session.key && other.term > session.term }) {
		s.totals.reusedKeys++
	}
	s.vm.sockets[session.key], session.acceptedBy = session, s.vm.attachmentIndex
	s.vm.table.TrackSYNACK(session.key, seqnum.Value(session.initialSequence+1))
	s.sendFromGuest(session, header.TCPFlagSyn|header.TCPFlagAck)
}

func (s *transferSimulation) closeSocket(session *transferredSession) {
	if s.vm.sockets[session.key] == session {
		delete(s.vm.sockets, session.key)
	}
}

func (s *transferSimulation) sendTickles(tickles []conntrack.Tickle) {
	slices.SortFunc(tickles, func(left, right conntrack.Tickle) int {
		return cmp.Or(cmp.Compare(left.Gateway[3], right.Gateway[3]), cmp.Compare(left.GatewayPort, right.GatewayPort))
	})
	for _, tickle := range tickles {
		if socket := s.vm.sockets[tickle.Key]; socket != nil {
			s.sendFromGuest(socket, header.TCPFlagAck)
		} else if tickle.IsSYN {
			s.vm.table.TrackOutbound(tickle.Key, header.TCPFlagRst|header.TCPFlagAck)
		} else {
			s.vm.table.TrackOutbound(tickle.Key, header.TCPFlagRst)
		}
	}
}

func (s *transferSimulation) sendFromGuest(session *transferredSession, flags header.TCPFlags) {
	vm, key := &s.vm, session.key
	named, isDead := vm.table.TrackOutbound(key, flags)
	if isDead {
		s.resetSession(session)
		return
	}
	segment := s.writeGuestSegment(session, flags)
	receiver := cmp.Or(s.findAdopter(named), s.findOwner(key.Gateway))
	if holder, isFenced := vm.table.GetHolder(key); isFenced {
		receiver = s.findAdopter(holder)
		s.require(receiver == nil || receiver == session.holder || vm.sockets[key] != session || !s.hasHeld(receiver, session),
			"a packet of session %d goes to its earlier holder, incarnation %d", session.id, holder)
	}
	if receiver != nil {
		s.send(vm.agent.process, receiver.process, func() { s.receiveGuestSegment(receiver, session, flags, segment) })
	}
}

func (s *transferSimulation) hasHeld(gateway *adopter, session *transferredSession) bool {
	return gateway.getState(session) == sessiontransfer.Tombstone && gateway != session.holder && !session.isAbandoned
}

func (s *transferSimulation) resetSession(session *transferredSession) {
	if s.vm.sockets[session.key] != session {
		return
	}
	if holder := s.findGatewayOf(session, sessiontransfer.Held, sessiontransfer.Frozen); holder != nil && !holder.findLeg(session.key).isOpening {
		term := holder.getTerm(session)
		isAwaited := term == session.term || slices.Contains(holder.findLeg(session.key).askedAgents, s.vm.agent)
		s.require(!isAwaited, "session %d is reset, although incarnation %d has it at term %d", session.id, holder.id, term)
	}
	s.checkFailoverReset(session)
	s.totals.agentResets++
	s.closeSocket(session)
}
