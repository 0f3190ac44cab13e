package deterministic

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	sessiontransfer "github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/model"
)

// One VM's sessions move between gateways. conntrack.Table makes the agents' decisions in transfer_agent_test.go,
// and transfer.Table those of the gateways in transfer_gateway_test.go. The invariants:
//
//   - At most one live gateway holds a session, and a successor discards none that a live gateway has committed.
//   - While a live gateway holds a session, no tombstone resets it, and its first gateway keeps its port.
//   - After a grant, the guest receives no packet of an earlier holder. The one exception is a late packet of the
//     gateway that has the address, at an agent that has lost the record: it cannot tell that from any other session's.
//     That also holds once no live gateway has the session, and the denials have ended its fence. A RST may then come from any gateway.
//   - No earlier term is granted, and no claim takes a later connection on the same ports.
//   - A session is not reset while a live gateway holds it, or has asked this agent for it.
//   - Once the faults end, each held session works, and the guest has no known connection that nobody holds.

// transferredSession is the truth about a session.
type transferredSession struct {
	id              model.SessionID
	key             model.ConnectionKey
	initialSequence uint32
	// holder and term are those of the last grant, or of the opening.
	holder *adopter
	term   model.Term
	// lastTerm is the highest one that any gateway has had.
	lastTerm model.Term
	// isAbandoned is set once its holder has closed it or a tombstone has found no holder. Several tombstones may then claim the session.
	isAbandoned bool
	// isOrphaned is set once a tombstone has found no holder. It may then claim the term of a dead holder, or of another tombstone.
	isOrphaned bool
	// hasRecord lasts from a grant until an agent starts without a handoff.
	hasRecord bool
	// acceptedBy is the attachment that has seen the guest's SYN-ACK.
	acceptedBy int
	// answeredAt is when a holder last received the guest's answer.
	answeredAt time.Duration
	// stream is nil unless the session allows failover. isRecovered is set by the first one.
	stream      *guestStream
	isRecovered bool
}

type transferCounts struct {
	transfers, fencedPackets, supersededClaims, denials, agentResets, tombstoneResets, reusedKeys, recordLosses int

	failovers failoverCounts
}

type transferSimulation struct {
	*simulation
	// adopters and agents hold every incarnation that has existed.
	adopters []*adopter
	agents   []*fencingAgent
	vm       transferVM
	sessions []*transferredSession
	// isCalm stops new sessions, transfers and faults.
	isCalm bool
	// allowsFailover applies to two of three sessions.
	allowsFailover bool
	totals         *transferCounts
}

func (s *transferSimulation) drawEvent(meanInterval time.Duration) bool {
	return !s.isCalm && s.random.Int64N(int64(meanInterval/step)) == 0
}

func (s *transferSimulation) newProcess(m *machine) *process {
	m.process = &process{machine: m, id: model.IncarnationID(len(s.processes) + 1), verdicts: map[model.IncarnationID]bool{}}
	s.processes = append(s.processes, m.process)
	return m.process
}

// endAdopter is a crash or a retirement. Each node learns the verdict at its own time.
func (s *transferSimulation) endAdopter(gateway *adopter, verdictDelay time.Duration) {
	s.killProcess(gateway.machine, s.drawDuration(2*time.Second))
	gateway.verdictAt = s.now + verdictDelay
}

func (s *transferSimulation) spreadVerdicts() {
	for _, gateway := range s.adopters {
		if gateway.isAlive() || s.now < gateway.verdictAt {
			continue
		}
		for _, m := range s.machines {
			if m.process != nil && !m.process.verdicts[gateway.id] && s.random.IntN(3) == 0 {
				m.process.verdicts[gateway.id] = true
				if index := slices.IndexFunc(s.adopters, func(other *adopter) bool { return other.process == m.process }); index >= 0 {
					s.adopters[index].table.HandleVerdict(gateway.id)
				}
			}
		}
	}
}

func (s *transferSimulation) runTransferStep() {
	s.now += step
	for _, event := range s.events[s.now] {
		event()
	}
	delete(s.events, s.now)
	if s.now%repetitionInterval == 0 {
		s.spreadVerdicts()
	}
	for _, m := range s.gateways {
		if m.process == nil && s.now >= m.restartAt {
			s.startAdopter(m)
		}
	}
	for _, gateway := range s.listLiveAdopters() {
		s.runAdopter(gateway)
	}
	s.runVM()
	if s.allowsFailover && s.now%repetitionInterval == 0 {
		for _, session := range s.sessions {
			if session.stream != nil && s.vm.sockets[session.key] == session {
				s.runClient(session)
			}
		}
	}
	if s.drawEvent(3 * time.Second) {
		s.network = network{lossFraction: drawElement(s.simulation, []float64{0, 0.05, 0.3}), duplicateFraction: 0.2, lateFraction: drawElement(s.simulation, []float64{0, 0.1, 0.5}), lateDelay: 2500 * time.Millisecond}
		if cutOff := drawElement(s.simulation, s.gateways); s.random.IntN(2) == 0 {
			s.network.isBlocked = func(from, to *machine) bool { return from == cutOff && to.role == roleHost }
		}
	}
}

func (s *transferSimulation) runTransfersFor(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.runTransferStep()
	}
}

func (s *transferSimulation) checkTransferConvergence() {
	s.isCalm, s.network = true, network{}
	s.runTransfersFor(12 * time.Second)
	if s.allowsFailover {
		s.runTransfersFor(model.FailoverTimeout)
	}
	// The sweeps take over when a connection's rounds of tickles have been lost.
	for range 2 {
		s.sendTickles(s.vm.table.Sweep())
		s.runTransfersFor(time.Second)
	}
	for _, session := range s.sessions {
		if s.vm.sockets[session.key] != session {
			continue
		}
		if holder := s.findGatewayOf(session, sessiontransfer.Held, sessiontransfer.Frozen, sessiontransfer.Committed, sessiontransfer.Stored); holder != nil {
			s.require(s.now-session.answeredAt < time.Second, "session %d of %s has had no answer since %s", session.id, holder.name, session.answeredAt)
			continue
		}
		// Without a record, or with one of an earlier session on a live gateway, nothing shows that the connection is dead.
		named := s.vm.table.GetIncarnation(session.key)
		_, isFenced := s.vm.table.GetHolder(session.key)
		isUnknown := !isFenced && (!s.vm.isTracked(session.key) || named != 0 && s.getProcess(named).isAlive())
		s.require(isUnknown, "the guest keeps session %d, which nobody holds", session.id)
	}
	s.isCalm = false
}

func runTransfers(seed uint64, totals *transferCounts) error {
	return runSessionMoves(seed, totals, false)
}

func runSessionMoves(seed uint64, totals *transferCounts, allowsFailover bool) (err error) {
	defer recoverViolation(seed, &err)
	s := &transferSimulation{simulation: &simulation{random: rand.New(rand.NewPCG(seed, 0)), events: map[time.Duration][]func(){}}, totals: totals, allowsFailover: allowsFailover}
	for index := range 3 {
		s.gateways = append(s.gateways, &machine{name: fmt.Sprint("gateway-", index), role: roleGateway})
		s.hosts = append(s.hosts, &machine{name: fmt.Sprint("host-", index), role: roleHost})
		s.startAgent(s.hosts[index])
	}
	s.machines = slices.Concat(s.gateways, s.hosts)
	s.vm = transferVM{agent: s.agents[0], epoch: 1, attachmentIndex: 1, sockets: map[model.ConnectionKey]*transferredSession{}, stateFiles: map[*machine][][]byte{}}
	for range 8 {
		// Some periods keep their records, and so have the strictest checks.
		s.vm.losesRecords, s.vm.migrationInterval = s.random.IntN(3) > 0, drawElement(s.simulation, []time.Duration{300 * time.Millisecond, 5 * time.Second})
		s.runTransfersFor(30 * time.Second)
		s.checkTransferConvergence()
	}
	return nil
}

func TestTransfers(t *testing.T) {
	var totals transferCounts
	runSeeds(t, func(seed uint64) error { return runTransfers(seed, &totals) })
	t.Logf("%+v", totals)
	if *seedCount >= 10 && min(totals.transfers, totals.fencedPackets, totals.supersededClaims, totals.denials, totals.agentResets, totals.tombstoneResets, totals.reusedKeys, totals.recordLosses) == 0 {
		t.Errorf("the counts are %+v, expected every kind of event", totals)
	}
}

func TestTransfersAreDeterministic(t *testing.T) {
	t.Parallel()
	var first, second transferCounts
	_, _ = runTransfers(0, &first), runTransfers(0, &second) // TestTransfers reports a violation.
	if first != second {
		t.Errorf("two runs gave %+v and %+v", first, second)
	}
}
