// Package deterministic runs the state machines of locations, handoffs, verdicts, leases,
// drains, guests' connections and session transfers on a simulated clock and network. A seed determines the whole run.
//
// The product's code makes the decisions: placement.Table, locator.Table, liveness.Monitor,
// conntrack.Table, directory.State and directory.Janitor. This package replaces the daemons' I/O and the
// hypervisors, and keeps the true history against which it checks the invariants.
package deterministic

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/liveness"
	"github.com/ovgate/ovgate/internal/gateway/locator"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
)

const step = 10 * time.Millisecond

const (
	roleControl = ovgatev1.Role_ROLE_CONTROL
	roleGateway = ovgatev1.Role_ROLE_GATEWAY
	roleHost    = ovgatev1.Role_ROLE_HOST
)

// machine is a node's name and network attachment, which outlive its processes.
type machine struct {
	name string
	role ovgatev1.Role
	// process is nil while the node is down.
	process *process
	// restartAt is the earliest start of the next process.
	restartAt time.Duration
	// intrusions holds the other hosts' VMs that a host's hypervisor has attached.
	intrusions map[model.VMID]bool
}

// process is one incarnation.
type process struct {
	*machine
	id          model.IncarnationID
	frozenUntil time.Duration
	nextTick    time.Duration
	monitor     *liveness.Monitor
	peers       map[model.IncarnationID]bool
	verdicts    map[model.IncarnationID]bool

	// silences is the true record of when it could not have heard each gateway.
	silences map[model.IncarnationID]*silence

	// A host's state.
	placement *placement.Table

	// A gateway's state.
	locator *locator.Table
	address string
	// feedTimes holds, for each VM, the last time from which the gateway has the directory's record.
	feedTimes [vmCount]time.Duration
}

func (p *process) isAlive() bool { return p.process == p }

// network describes the faults of the underlay.
type network struct {
	lossFraction, duplicateFraction float64
	// lateFraction of the messages take up to lateDelay. The others take up to two steps.
	lateFraction float64
	lateDelay    time.Duration
	// isBlocked may be nil.
	isBlocked func(from, to *machine) bool
}

type simulation struct {
	random *rand.Rand
	now    time.Duration
	// events holds the scheduled functions by step.
	events  map[time.Duration][]func()
	network network

	machines, controls, gateways, hosts []*machine
	// processes holds every incarnation that has existed, by ID minus 1.
	processes []*process
	store     *store
	vms       []*virtualMachine
	// history holds every location that has been true.
	history map[model.Location]bool
	// mayKillGateways is false while the faults are of a kind that must cause no verdict.
	mayKillGateways bool
	counts          counts

	ingressRanges []netip.Prefix
	// hasSessions selects the VMs to which a gateway sends packets. nil selects all.
	hasSessions func(gateway *machine, vm *virtualMachine) bool
	// isUpdateLost sees every update of a host, and may be nil.
	isUpdateLost                         func(placement.Update) bool
	isFeedDisabled, isForwardingDisabled bool
}

// counts shows that a run has exercised what it checks.
type counts struct {
	deliveries, forwards, migrations, verdicts, addressReuses, guestResets, refusals, placements int
}

// violation is the panic value of a broken invariant.
type violation string

func (s *simulation) require(isTrue bool, format string, arguments ...any) {
	if !isTrue {
		panic(violation(fmt.Sprintf("at %s: %s", s.now, fmt.Sprintf(format, arguments...))))
	}
}

func (s *simulation) requireSuccess(err error) {
	s.require(err == nil, "a valid event was refused: %v", err)
}

func (s *simulation) getTime() time.Time { return time.Unix(1, 0).Add(s.now) }

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func drawElement[Element any](s *simulation, elements []Element) Element {
	return elements[s.random.IntN(len(elements))]
}

// schedule runs event in the first step after delay.
func (s *simulation) schedule(delay time.Duration, event func()) {
	dueAt := (s.now + delay + step).Truncate(step)
	s.events[dueAt] = append(s.events[dueAt], event)
	s.require(len(s.events[dueAt]) < 100_000, "the nodes answer each other without end")
}

func (s *simulation) isRunning(p *process) bool {
	return p != nil && p.isAlive() && s.now >= p.frozenUntil
}

// send delivers a message zero, one or two times. A frozen receiver gets it when it continues.
func (s *simulation) send(from, to *process, receive func()) {
	faults := &s.network
	if to == nil || faults.isBlocked != nil && faults.isBlocked(from.machine, to.machine) || s.random.Float64() < faults.lossFraction {
		return
	}
	var arrive func()
	arrive = func() {
		if s.isRunning(to) {
			receive()
		} else if to.isAlive() {
			s.schedule(to.frozenUntil-s.now, arrive)
		}
	}
	for isFirst := true; isFirst || s.random.Float64() < faults.duplicateFraction; isFirst = false {
		maxDelay := step
		if s.random.Float64() < faults.lateFraction {
			maxDelay = faults.lateDelay
		}
		s.schedule(s.drawDuration(maxDelay), arrive)
	}
}

// sendControlMessage is send through the mesh: the receiver learns of an unknown sender, hears a
// live one, and answers a dead one with its verdict. A restarted host cannot authenticate a message
// for its predecessor, and answers it with a Hello.
func (s *simulation) sendControlMessage(from, to *process, receive func()) {
	if to != nil && to.role == roleHost && !to.isAlive() {
		successor := to.process
		s.send(from, successor, func() { s.sendControlMessage(successor, from, func() {}) })
		return
	}
	s.send(from, to, func() {
		if to.verdicts[from.id] {
			s.send(to, from, func() { s.applyVerdict(from, from) })
			return
		}
		s.addPeer(to, from)
		to.monitor.Hear(from.id, s.now)
		if from.role == roleGateway {
			to.getSilence(from.id).duration = 0
		}
		receive()
	})
}

func (s *simulation) getProcess(id model.IncarnationID) *process { return s.processes[id-1] }

// addPeer replaces an earlier incarnation of a host or control node. A gateway's stays until its verdict.
func (s *simulation) addPeer(p, peer *process) {
	if p.peers[peer.id] || p.verdicts[peer.id] || p == peer {
		return
	}
	for _, other := range s.processes {
		if other.machine == peer.machine && peer.role != roleGateway && p.peers[other.id] {
			if other.id > peer.id {
				return
			}
			delete(p.peers, other.id)
			p.monitor.Remove(other.id)
		}
	}
	p.peers[peer.id] = true
	p.monitor.Add(s.describeNode(peer), s.now)
	if p.role == roleHost && peer.role == roleGateway {
		p.placement.AddGateway(s.getTime(), peer.id)
	}
}

func (s *simulation) listPeers(p *process) []*process {
	return slices.DeleteFunc(slices.Clone(s.processes), func(peer *process) bool { return !p.peers[peer.id] })
}

func (s *simulation) startProcess(m *machine) *process {
	p := &process{
		machine: m, id: model.IncarnationID(len(s.processes) + 1), peers: map[model.IncarnationID]bool{}, verdicts: map[model.IncarnationID]bool{},
		silences: map[model.IncarnationID]*silence{0: {}},
	}
	p.monitor = liveness.NewMonitor(s.describeNode(p), s.random, s.now)
	m.process, s.processes = p, append(s.processes, p)
	return p
}
