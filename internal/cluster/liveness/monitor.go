// Package liveness decides, without I/O, when to send heartbeats, which hosts answer a gateway, and
// when a gateway incarnation is dead.
//
// A gateway or control node issues a verdict when it has not heard an incarnation for
// SilenceThreshold and a quorum of hosts, control nodes and gateway nodes confirms the same silence.
package liveness

import (
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// Protocol constants.
const (
	// PeerInterval is the heartbeat period among gateways and control nodes.
	PeerInterval = 250 * time.Millisecond
	// HostInterval is the heartbeat period between a gateway and a host.
	HostInterval = time.Second
	// SilenceThreshold is the silence after which an observer suspects, and a witness confirms.
	SilenceThreshold = 3 * time.Second
	// ConfirmationLifetime counts from the query that a confirmation answers.
	ConfirmationLifetime = time.Second
	// ObjectionTimeout is the time that the hosts get to object to a verdict without their majority.
	ObjectionTimeout = 500 * time.Millisecond
	// HeardThreshold is the silence after which a peer no longer counts as heard.
	HeardThreshold = 2500 * time.Millisecond
	// IsolationThreshold is the silence of all peers after which a gateway ends its incarnation.
	IsolationThreshold = 4 * time.Second
)

const (
	observerTick = 50 * time.Millisecond
	// repeatThreshold is the silence of a host after which a gateway repeats its heartbeat. It counts from
	// the last answer, not from the request, so that a host that answers late gets no additional load.
	repeatThreshold = HostInterval + 2*PeerInterval
	// missedHeartbeatThreshold is the silence of a gateway or control node after which a heartbeat is missing.
	missedHeartbeatThreshold = 2 * PeerInterval
	// verdictSourceCount is the number of peers that a host asks for the verdict on a silent gateway.
	verdictSourceCount = 3
	// maxVerdictSubjectCount bounds the gateways about which a host asks in one tick. To an overloaded host, all are silent.
	maxVerdictSubjectCount = 4
)

// ActionKind names what the owner of a Monitor must do.
type ActionKind uint8

// The kinds of Action.
const (
	SendHeartbeat ActionKind = iota + 1
	// SendHeartbeatRequest is a heartbeat that the receiver answers with one.
	SendHeartbeatRequest
	SendSilenceQuery
	SendVerdictQuery
	// IssueVerdict declares Subject dead.
	IssueVerdict
)

// Action is a message for the peer To. Queries ask about Subject.
type Action struct {
	Kind    ActionKind
	To      model.IncarnationID
	Subject model.IncarnationID
	// LacksMajority is for the receiver's SetLacksMajority, if Kind is SendHeartbeat.
	LacksMajority bool
	// Port is the one from which the message must leave.
	Port PortIndex
	// CheckIndex returns in the answer to a SendHeartbeatRequest, for RecordHeartbeatAnswer.
	CheckIndex uint32
	// SparesHost is set in a request to a host that answers late, which must cause no work beyond its answer.
	SparesHost bool
}

// Node describes one incarnation of a node.
type Node struct {
	ID   model.IncarnationID
	Role ovgatev1.Role
	Name string
	// MemberCount is the number of control nodes in a control node's configuration, or 0 if it lists none.
	MemberCount int
	// DataPortCount is the number of a gateway's event loops.
	DataPortCount int
}

type peer struct {
	Node
	hasSpoken     bool
	silentSince   time.Duration // running time
	lastSent      time.Duration // running time
	suspicion     *suspicion
	lacksMajority bool
	coverage      coverage
	changes       membershipChanges
	// contact is the state at the last change of Monitor.contactVersion.
	contact contact
}

type contact struct{ isHeard, isAnswering bool }

func (sender *peer) isHeardWithin(threshold, running time.Duration) bool {
	return sender.hasSpoken && running-sender.silentSince < threshold
}

// Monitor tracks the peers of one node. Every method takes the monotonic time. It is not safe for concurrent use.
type Monitor struct {
	self   Node
	random *rand.Rand
	clock  Clock

	peers map[model.IncarnationID]*peer
	// hosts and observers (gateways and control nodes) give the peers a deterministic order.
	hosts, observers []*peer
	knowsAllHosts    bool
	// lacksMajority is set while a gateway does not hear a majority of the hosts.
	lacksMajority      bool
	mayBeSuspected     bool
	isNewlyCutOff      bool
	mayBecomeSuspected bool
	lastContact        time.Duration // running time
	contactVersion     uint64
	changedHosts       map[string]bool
	// subjectIndex rotates a host's verdict queries.
	subjectIndex int
}

// NewMonitor returns the Monitor of the incarnation self.
func NewMonitor(self Node, random *rand.Rand, now time.Duration) *Monitor {
	monitor := &Monitor{self: self, random: random, peers: map[model.IncarnationID]*peer{}}
	monitor.clock = NewClock(now, monitor.TickInterval()+PeerInterval)
	return monitor
}

// TickInterval returns the longest time that may separate two calls of Tick.
func (monitor *Monitor) TickInterval() time.Duration {
	if monitor.self.Role == ovgatev1.Role_ROLE_HOST {
		return HostInterval
	}
	return observerTick
}

func (monitor *Monitor) getList(role ovgatev1.Role) *[]*peer {
	if role == ovgatev1.Role_ROLE_HOST {
		return &monitor.hosts
	}
	return &monitor.observers
}

// Add starts tracking a peer. Its silence counts from now.
func (monitor *Monitor) Add(node Node, now time.Duration) {
	if monitor.peers[node.ID] != nil {
		return
	}
	monitor.updateMembership(&node, true)
	running := monitor.clock.Read(now)
	added := &peer{Node: node, silentSince: running, lastSent: running - HostInterval, coverage: coverage{lastAnswer: running}}
	monitor.peers[node.ID] = added
	monitor.recordContactChange(added)
	list := monitor.getList(node.Role)
	*list = append(*list, added)
}

// Remove stops tracking a peer.
func (monitor *Monitor) Remove(id model.IncarnationID) {
	if removed := monitor.peers[id]; removed != nil {
		delete(monitor.peers, id)
		monitor.recordContactChange(removed)
		list := monitor.getList(removed.Role)
		*list = slices.DeleteFunc(*list, func(other *peer) bool { return other == removed })
		monitor.updateMembership(&removed.Node, false)
	}
}

// SetKnowsAllHosts records that every registered host has been added. Before that, a majority is
// undefined and the Monitor reaches no verdict.
func (monitor *Monitor) SetKnowsAllHosts() {
	if !monitor.knowsAllHosts {
		monitor.recordOwnJoin()
	}
	monitor.knowsAllHosts = true
}

// Hear records an authenticated message from a peer, and reports whether it was not heard before.
func (monitor *Monitor) Hear(id model.IncarnationID, now time.Duration) bool {
	sender := monitor.peers[id]
	if sender == nil {
		return false
	}
	running := monitor.clock.Read(now)
	wasHeard := sender.isHeardWithin(HeardThreshold, running)
	if !wasHeard {
		monitor.recordContactChange(sender)
	}
	sender.hasSpoken, sender.silentSince, sender.suspicion, sender.changes = true, running, nil, nil
	monitor.lastContact = running
	return !wasHeard
}

// IsHeard reports whether a message from the peer arrived within HeardThreshold.
func (monitor *Monitor) IsHeard(id model.IncarnationID, now time.Duration) bool {
	return monitor.IsHeardWithin(id, HeardThreshold, now)
}

// IsHeardWithin is IsHeard for another period.
func (monitor *Monitor) IsHeardWithin(id model.IncarnationID, period, now time.Duration) bool {
	found := monitor.peers[id]
	return found != nil && found.isHeardWithin(period, monitor.clock.Read(now))
}

// GetSilence returns the running time since the peer's last message, or 0 if it has sent none.
func (monitor *Monitor) GetSilence(id model.IncarnationID, now time.Duration) time.Duration {
	if found := monitor.peers[id]; found != nil && found.hasSpoken {
		return monitor.clock.Read(now) - found.silentSince
	}
	return 0
}

// GetContactVersion returns a number that changes with the set of peers, and with any result of
// IsHeard or IsAnswering. After a timeout it changes at the next Tick.
func (monitor *Monitor) GetContactVersion() uint64 { return monitor.contactVersion }

func (monitor *Monitor) recordContactChange(changed *peer) {
	monitor.contactVersion++
	if monitor.self.Role == ovgatev1.Role_ROLE_GATEWAY && changed.Role == ovgatev1.Role_ROLE_HOST {
		if monitor.changedHosts == nil {
			monitor.changedHosts = map[string]bool{}
		}
		monitor.changedHosts[changed.Name] = true
	}
}

// TakeChangedHosts returns the names of the hosts that have changed a gateway's contact version since the last call.
func (monitor *Monitor) TakeChangedHosts() (names map[string]bool) {
	names, monitor.changedHosts = monitor.changedHosts, nil
	return names
}

func (monitor *Monitor) updateContacts(peers []*peer, running time.Duration) {
	for _, other := range peers {
		current := contact{isHeard: other.isHeardWithin(HeardThreshold, running), isAnswering: running < other.coverage.validUntil}
		if current != other.contact {
			other.contact = current
			monitor.recordContactChange(other)
		}
	}
}

// ListUnheard yields the peers for which IsHeard is false.
func (monitor *Monitor) ListUnheard(now time.Duration) iter.Seq[model.IncarnationID] {
	return func(yield func(model.IncarnationID) bool) {
		running := monitor.clock.Read(now)
		for _, list := range [][]*peer{monitor.hosts, monitor.observers} {
			for _, other := range list {
				if !other.isHeardWithin(HeardThreshold, running) && !yield(other.ID) {
					return
				}
			}
		}
	}
}

// IsIsolated reports whether no peer at all was heard within IsolationThreshold.
func (monitor *Monitor) IsIsolated(now time.Duration) bool {
	return monitor.clock.Read(now)-monitor.lastContact >= IsolationThreshold
}

// Tick appends the messages that are due to actions. wallTime, since the Unix epoch, selects the slot.
func (monitor *Monitor) Tick(actions []Action, now, wallTime time.Duration) []Action {
	monitor.clock.Advance(now)
	running := monitor.clock.Read(now)
	monitor.updateContacts(monitor.hosts, running)
	monitor.updateContacts(monitor.observers, running)
	if monitor.self.Role == ovgatev1.Role_ROLE_HOST {
		return monitor.tickHost(actions, running)
	}
	for _, other := range monitor.observers {
		isGateway := other.Role == ovgatev1.Role_ROLE_GATEWAY
		if (isGateway || monitor.self.Role == ovgatev1.Role_ROLE_GATEWAY) && other.isHeartbeatDue(running, wallTime, PeerInterval) {
			actions = append(actions, Action{Kind: SendHeartbeat, To: other.ID, LacksMajority: monitor.lacksMajority})
		}
		if isGateway && monitor.knowsAllHosts && running-other.silentSince >= SilenceThreshold {
			actions = monitor.tickSuspicion(actions, other, now)
		}
	}
	if monitor.self.Role == ovgatev1.Role_ROLE_GATEWAY {
		actions = monitor.appendHostHeartbeats(actions, running, wallTime)
		monitor.reviewContacts(running)
	}
	return actions
}

func (monitor *Monitor) tickHost(actions []Action, running time.Duration) []Action {
	var subjects []model.IncarnationID
	for _, other := range monitor.observers {
		if other.Role != ovgatev1.Role_ROLE_GATEWAY {
			continue
		}
		silence := running - other.silentSince
		if !other.hasSpoken || silence >= HostInterval+PeerInterval {
			actions = append(actions, Action{Kind: SendHeartbeatRequest, To: other.ID})
		}
		if !other.hasSpoken || silence >= SilenceThreshold {
			subjects = append(subjects, other.ID)
		}
	}
	for range min(len(subjects), maxVerdictSubjectCount) {
		monitor.subjectIndex++
		actions = monitor.appendQueries(actions, SendVerdictQuery, subjects[monitor.subjectIndex%len(subjects)], monitor.observers, verdictSourceCount)
	}
	return actions
}

// appendQueries addresses count consecutive candidates from a random index, or all if there are fewer.
func (monitor *Monitor) appendQueries(actions []Action, kind ActionKind, subject model.IncarnationID, candidates []*peer, count int) []Action {
	if len(candidates) == 0 {
		return actions
	}
	start := monitor.random.IntN(len(candidates))
	for offset := range min(count, len(candidates)) {
		if to := candidates[(start+offset)%len(candidates)].ID; to != subject {
			actions = append(actions, Action{Kind: kind, To: to, Subject: subject})
		}
	}
	return actions
}

// hasReached compares now with dueTime, to the nearest tick.
func hasReached(now, dueTime time.Duration) bool { return now >= dueTime-observerTick/2 }

// isDue reports whether interval has passed since *last, and then restarts it.
func isDue(last *time.Duration, now, interval time.Duration) bool {
	if !hasReached(now, *last+interval) {
		return false
	}
	*last = now
	return true
}
