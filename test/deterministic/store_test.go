package deterministic

import (
	"errors"
	"net/netip"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/gateway/locator"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

const (
	// quarantine exceeds the longest partition plus the time in which an isolated gateway ends itself.
	quarantine       = 12 * time.Second
	verdictRetention = 20 * time.Second
)

// ingressRanges has 6 addresses, so that the gateways reuse them within a run.
var ingressRanges = []netip.Prefix{netip.MustParsePrefix("198.19.240.0/29")}

// store is the replicated state. Package store tests the replication itself.
type store struct {
	state    *directory.State
	janitors map[*process]*directory.Janitor
	// The true history of the leases.
	lastHolders map[string]*process
	deadSince   map[*process]time.Duration
}

func newStore() *store {
	return &store{state: directory.NewState(), janitors: map[*process]*directory.Janitor{}, lastHolders: map[string]*process{}, deadSince: map[*process]time.Duration{}}
}

func (s *simulation) commit(mutation directory.Mutation) error {
	return s.store.state.Begin().Apply(mutation)
}

// drawControl returns the control node that a gateway or host calls, or nil if that one is down.
func (s *simulation) drawControl() *process { return drawElement(s, s.controls).process }

func (s *simulation) isReachable(p, control *process) bool {
	isBlocked := s.network.isBlocked
	return s.isRunning(control) && (isBlocked == nil || !isBlocked(p.machine, control.machine) && !isBlocked(control.machine, p.machine))
}

// startGateway leases an address, if a control node is reachable and an address is free.
func (s *simulation) startGateway(m *machine) {
	if !s.isReachable(&process{machine: m}, s.drawControl()) {
		return
	}
	request := &ovgatev1.Registration{Role: roleGateway, Name: m.name, Incarnation: uint64(len(s.processes) + 1)}
	err := s.commit(func(transaction *directory.Transaction) error {
		_, err := transaction.RegisterGateway(request, s.ingressRanges, func(proto.Message) (*ovgatev1.Signed, error) { return &ovgatev1.Signed{}, nil })
		return err
	})
	if connect.CodeOf(err) == connect.CodeResourceExhausted {
		return
	}
	s.requireSuccess(err)
	p := s.startProcess(m)
	p.address = s.store.state.Gateways[p.id].Registration.IngressAddress
	if previous := s.store.lastHolders[p.address]; previous != nil {
		deadSince, isDead := s.store.deadSince[previous]
		s.require(!s.isRunning(previous), "%s gets %s, which %s still uses", p.name, p.address, previous.name)
		s.require(isDead && s.now-deadSince >= quarantine, "%s gets %s before the end of its quarantine", p.name, p.address)
		s.counts.addressReuses++
	}
	s.store.lastHolders[p.address] = p
	p.locator = locator.NewTable(gatewayEffects{s, p}, time.Hour)
	s.applySnapshot(p)
	for _, vm := range s.vms {
		p.locator.Apply(s.lookUpLocation(vm.id), s.now)
		p.feedTimes[vm.id[0]] = s.now
		if s.hasSessions == nil || s.hasSessions(m, vm) {
			p.locator.Acquire(1, s.lookUpLocation(vm.id), s.now)
		}
	}
}

func (s *simulation) startControl(m *machine) {
	p := s.startProcess(m)
	s.store.janitors[p] = directory.NewJanitor(quarantine, verdictRetention)
	s.applySnapshot(p)
}

// applySnapshot gives p the registrations and verdicts of the store.
func (s *simulation) applySnapshot(p *process) {
	latest := map[*machine]*process{}
	for _, other := range s.processes {
		latest[other.machine] = other
	}
	for _, other := range s.processes {
		switch record := s.store.state.Gateways[other.id]; {
		case record.GetVerdict() != nil:
			s.applyVerdict(p, other)
		case record != nil, other.role != roleGateway && latest[other.machine] == other && (other.role != roleHost || p.role != roleHost):
			s.addPeer(p, other)
		}
	}
	p.monitor.SetKnowsAllHosts()
}

// maintainStore is a control node's periodic work.
func (s *simulation) maintainStore(control *process) {
	for _, p := range s.processes {
		if record := s.store.state.Gateways[p.id]; control.verdicts[p.id] && record != nil && record.Verdict == nil {
			s.store.deadSince[p] = s.now
			s.requireSuccess(s.commit(func(transaction *directory.Transaction) error {
				transaction.RecordVerdict(p.id, &ovgatev1.Signed{})
				transaction.RecordStop(p.id)
				return nil
			}))
		}
	}
	for _, mutation := range s.store.janitors[control].FindExpired(s.store.state, s.getTime()) {
		s.requireSuccess(s.commit(mutation))
	}
}

func (s *simulation) lookUpLocation(id model.VMID) model.Location {
	stored, _ := s.store.state.GetLocation(id)
	location, err := wire.DecodeLocation(stored)
	s.requireSuccess(err)
	return location
}

func (s *simulation) sendDirectoryRecord(control, gateway *process, id model.VMID) {
	if s.isFeedDisabled {
		return
	}
	location, sentAt := s.lookUpLocation(id), s.now
	s.send(control, gateway, func() {
		s.applyAtGateway(gateway, id, func() { gateway.locator.Apply(location, s.now) })
		gateway.feedTimes[id[0]] = max(gateway.feedTimes[id[0]], sentAt)
	})
}

func (s *simulation) sendReports(host *process) {
	for _, claim := range host.placement.ListReports() {
		s.require(s.isTrue(claim.Location) || s.isIntruding(host, claim.Location.VM), "%s reports %v, which was never true", host.name, claim.Location)
		control := s.drawControl()
		s.send(host, control, func() { s.applyReport(control, host, claim) })
	}
}

func (s *simulation) applyReport(control, host *process, claim model.Claim) {
	id := claim.Location.VM
	previous := s.lookUpLocation(id)
	_, refusal := s.store.state.Begin().ApplyClaim(claim)
	s.countRefusal(refusal)
	newest := s.lookUpLocation(id)
	s.require(s.isTrue(newest) && !isOlder(newest, previous), "the directory went from %v to %v", previous, newest)
	for _, gateway := range s.gateways {
		if newest != previous {
			s.sendDirectoryRecord(control, gateway.process, id)
		}
	}
	answer := placement.Answer{Location: newest}
	if refusal == nil && newest.State == model.StateRunning {
		answer.Grants = []model.Grant{{VM: id, Generation: newest.Generation, Epoch: newest.Epoch, To: newest.Host.Name}}
	}
	isFinal := refusal == nil || errors.Is(refusal, model.ErrOutdated)
	s.send(control, host, func() { host.placement.HandleDirectoryAnswer(s.getTime(), claim.Location, answer, isFinal) })
}
