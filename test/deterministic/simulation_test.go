package deterministic

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/gateway/locator"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestSimulation")
	seedCount = flag.Uint64("seeds", 40, "number of seeds of TestSimulation")
)

const (
	vmCount = 3
	// maxResetTime is the limit of P3.
	maxResetTime = 5 * time.Second
	// maxHarmlessFreeze is the freeze that the design lets a gateway survive.
	maxHarmlessFreeze = 1500 * time.Millisecond
	maxFaultDuration  = 6 * time.Second
)

func newSimulation(seed uint64) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), events: map[time.Duration][]func(){}, store: newStore(), ingressRanges: ingressRanges, history: map[model.Location]bool{}}
	addMachines := func(role ovgatev1.Role, counts ...int) (machines []*machine) {
		for index := range drawElement(s, counts) {
			machines = append(machines, &machine{name: fmt.Sprint(wire.FormatRole(role), "-", index), role: role})
		}
		s.machines = append(s.machines, machines...)
		return machines
	}
	// Above 8 hosts, an observer asks a sample first.
	s.controls, s.hosts, s.gateways = addMachines(roleControl, 1, 3), addMachines(roleHost, 3, 4, 5, 11), addMachines(roleGateway, 1, 2, 3, 4)
	for _, m := range s.hosts {
		registration := &ovgatev1.Registration{Role: roleHost, Name: m.name, Endpoint: m.getHost().Endpoint.String(), SupportsGrants: true}
		s.store.state.Begin().RegisterNode(&ovgatev1.StoredNode{Registration: registration})
	}
	for index := range vmCount {
		vm := &virtualMachine{id: model.VMID{byte(index), 1}, owner: drawElement(s, s.hosts), epoch: 1}
		vm.connections = newGuestConnections(seed, index)
		s.vms = append(s.vms, vm)
		s.recordLocation(vm, model.StateRunning, vm.owner)
		location := wire.EncodeLocation(model.Location{VM: vm.id, Epoch: 1, State: model.StateRunning, Host: vm.owner.getHost()})
		record := &ovgatev1.Record{Body: &ovgatev1.Record_Vm{Vm: &ovgatev1.StoredVM{Name: vm.id.String(), Location: location}}}
		s.store.state.SetEntry("vms/"+vm.id.String(), directory.Entry{Record: record})
	}
	return s
}

func (s *simulation) runStep() {
	s.now += step
	for _, m := range s.machines {
		if s.isRunning(m.process) {
			s.addSilence(m.process, step)
		}
	}
	for _, event := range s.events[s.now] {
		event()
	}
	delete(s.events, s.now)
	// A control node's first snapshot must list the hosts, and a gateway's all other nodes.
	for _, m := range slices.Concat(s.hosts, s.controls, s.gateways) {
		if s.isRunning(m.process) {
			s.runProcess(m.process)
		} else if m.process == nil && s.now >= m.restartAt {
			map[ovgatev1.Role]func(*machine){roleControl: s.startControl, roleGateway: s.startGateway, roleHost: s.startHost}[m.role](m)
		}
	}
	for _, vm := range s.vms {
		for _, send := range vm.probes {
			send()
		}
		vm.probes = nil
		s.runConnections(vm)
		s.checkPlacement(vm)
	}
}

func (s *simulation) runProcess(p *process) {
	isTick, isSecond := s.now%locator.ProbeInterval == 0, s.now%time.Second == 0
	if control := s.drawControl(); isSecond && s.isReachable(p, control) {
		s.applySnapshot(p)
		for _, vm := range s.vms {
			if p.role == roleGateway && s.now%(2*time.Second) == 0 {
				s.sendDirectoryRecord(control, p, vm.id)
			}
			if recorded := s.lookUpLocation(vm.id); recorded.Host.Name == p.name {
				s.send(control, p, func() { p.placement.CheckRecordedLocation(s.getTime(), recorded) })
			}
		}
	}
	switch p.role {
	case roleControl:
		if isTick {
			s.maintainStore(p)
		}
	case roleHost:
		p.placement.RepeatAnnouncements(s.getTime())
		s.flushUpdates(p)
		if isTick {
			s.sendReports(p)
			p.placement.RemoveExpired(s.getTime())
			s.checkForwarding(p)
		}
	case roleGateway:
		if isTick {
			p.locator.Tick(s.now)
		}
		if location := s.getGatewayLocation(p, drawElement(s, s.vms).id); location.State != model.StateDeleted && p.locator.HasUsers(location.VM) && s.random.IntN(4) == 0 {
			s.sendPacket(p, p, location)
		}
	}
	if p.isAlive() {
		s.tickMonitor(p)
	}
}

// runFor advances the time by duration, with migrations.
func (s *simulation) runFor(duration time.Duration) {
	for end := s.now + duration; s.now < end; s.runStep() {
		if s.random.IntN(8) == 0 {
			s.advanceMigration(drawElement(s, s.vms))
		}
		if s.random.IntN(400) == 0 {
			s.makeHypervisorMistake(drawElement(s, s.vms), drawElement(s, s.hosts))
		}
	}
}

func (s *simulation) killProcess(m *machine, downtime time.Duration) {
	m.process, m.restartAt = nil, s.now+downtime
}

// drawPartition blocks a random set of the links for which isEligible holds, in one or both directions.
func (s *simulation) drawPartition(isEligible func(from, to *machine) bool) func(from, to *machine) bool {
	isInside, isOneWay := map[*machine]bool{}, s.random.IntN(3) == 0
	for range 1 + s.random.IntN(len(s.machines)/2) {
		isInside[drawElement(s, s.machines)] = true
	}
	return func(from, to *machine) bool {
		return isEligible(from, to) && (isInside[from] && !isInside[to] || !isOneWay && isInside[to] && !isInside[from])
	}
}

// runHarmlessFault applies faults under which every gateway reaches the hosts, and so must get no verdict.
func (s *simulation) runHarmlessFault() {
	s.network = network{lossFraction: 0.05, duplicateFraction: 0.05, lateFraction: 0.1, lateDelay: 100 * time.Millisecond}
	switch s.random.IntN(5) {
	case 0:
		s.network.isBlocked = s.drawPartition(func(from, to *machine) bool {
			return from.role == roleControl || to.role == roleControl || from.role == to.role
		})
	case 1:
		s.network.lossFraction = 0
		s.runFor(2 * time.Second)
		s.freezeProcess(drawElement(s, s.gateways).process, maxHarmlessFreeze)
	case 2:
		// Observers and witnesses that have been frozen know nothing about the silence of others.
		duration := s.drawDuration(maxFaultDuration)
		for _, m := range slices.Concat(s.controls, s.hosts[:len(s.hosts)-1]) {
			s.freezeProcess(m.process, duration)
		}
		// A suspended machine also loses the messages that a frozen process would find in its socket.
		s.network.lossFraction, s.network.isBlocked = 0, func(_, to *machine) bool { return !s.isRunning(to.process) }
	case 3:
		s.killProcess(drawElement(s, s.controls), s.drawDuration(maxFaultDuration))
	case 4:
		// Only the hosts' objections prevent a verdict.
		gateway := drawElement(s, s.gateways)
		s.network.isBlocked = func(from, to *machine) bool { return from == gateway && to.role != roleHost }
	}
	s.runFor(maxFaultDuration)
}

func (s *simulation) runSevereFault() {
	s.network = network{lossFraction: drawElement(s, []float64{0, 0.05, 0.3}), duplicateFraction: 0.2, lateFraction: drawElement(s, []float64{0.1, 0.9}), lateDelay: 2500 * time.Millisecond}
	gateway := drawElement(s, s.gateways)
	switch s.random.IntN(7) {
	case 0:
		s.network.isBlocked = s.drawPartition(func(*machine, *machine) bool { return true })
	case 1:
		// About half of the hosts still hear the gateway, and nobody else does.
		witnesses := s.hosts[:len(s.hosts)/2+s.random.IntN(2)]
		s.network.isBlocked = func(from, to *machine) bool { return from == gateway && !slices.Contains(witnesses, to) }
	case 2:
		// The hosts hear the gateway again before the observers do, while their confirmations are in transit.
		recoveryTime := s.now + requiredSilence + s.drawDuration(time.Second)
		s.network.isBlocked = func(from, to *machine) bool { return from == gateway && (to.role != roleHost || s.now < recoveryTime) }
	case 3:
		s.freezeProcess(drawElement(s, s.machines).process, s.drawDuration(maxFaultDuration))
	case 4:
		s.killProcess(gateway, s.drawDuration(time.Second))
	case 5:
		s.killProcess(drawElement(s, s.machines), s.drawDuration(maxFaultDuration))
	case 6:
		// The hosts' confirmations to one observer expire before the other observers confirm.
		hostsHearAt, observersHearUntil := s.now+requiredSilence+confirmationAge/2, s.now+requiredSilence-confirmationAge/2
		s.network = network{isBlocked: func(from, to *machine) bool {
			if to.role == roleHost {
				return from == gateway && s.now < hostsHearAt
			}
			return from == gateway && (to == s.controls[0] || s.now >= observersHearUntil)
		}}
	}
	s.runFor(maxFaultDuration)
	s.network.isBlocked = nil
	s.runFor(2 * time.Second)
}

// checkConvergence ends the faults and the migrations, and expects every view to become the truth.
func (s *simulation) checkConvergence() {
	s.network = network{}
	for end := s.now + quarantine + 2*maxFaultDuration; s.now < end; s.runStep() {
		for _, vm := range s.vms {
			if vm.destination != nil {
				s.advanceMigration(vm)
			}
		}
	}
	for _, m := range s.machines {
		s.require(m.process != nil, "%s has not started again", m.name)
	}
	for _, vm := range s.vms {
		views := map[string]model.Location{"the directory": s.lookUpLocation(vm.id)}
		for _, m := range s.gateways {
			views[m.name] = s.getGatewayLocation(m.process, vm.id)
		}
		expected := model.Location{VM: vm.id, Generation: vm.generation, Epoch: vm.epoch, State: model.StateRunning, Host: vm.owner.getHost()}
		for name, view := range views {
			s.require(view.Matches(expected) && !vm.isDeleted || view.State == model.StateDeleted && vm.isDeleted, "%s has %v, expected %v", name, view, expected)
		}
	}
	for _, m := range s.hosts {
		table := m.process.placement
		isAwaiting := slices.ContainsFunc(table.ListEntries(), func(entry placement.Entry) bool { return len(entry.Awaited) > 0 })
		s.require(!isAwaiting && table.RepeatAnnouncements(s.getTime()).IsZero() && len(table.ListReports()) == 0, "%s still announces or reports", m.name)
		table.RemoveExpired(s.getTime().Add(24 * time.Hour))
		s.require(!slices.ContainsFunc(table.ListEntries(), func(entry placement.Entry) bool { return entry.Role != placement.RoleRunning }),
			"%s keeps %v", m.name, table.ListEntries())
	}
}

// checkDetection kills a gateway at 5% loss, without the control plane if another gateway can observe it.
func (s *simulation) checkDetection() {
	s.network = network{lossFraction: 0.05}
	s.runFor(s.drawDuration(time.Second))
	victim := drawElement(s, s.gateways).process
	s.killProcess(victim.machine, time.Hour)
	for _, m := range s.controls {
		if len(s.gateways) > 1 {
			s.killProcess(m, time.Hour)
		}
	}
	for end := s.now + maxResetTime; s.now < end; {
		s.runStep()
	}
	for _, m := range s.machines {
		s.require(m.process == nil || m.process.verdicts[victim.id], "%s has no verdict on %s after %s", m.name, victim.name, maxResetTime)
	}
}

// recoverViolation is a deferred call that stores the violation of a run in err.
func recoverViolation(seed uint64, err *error) {
	switch failure := recover().(type) {
	case nil:
	case violation:
		*err = fmt.Errorf("seed %d violates an invariant %s", seed, failure)
	default:
		panic(failure)
	}
}

func runSimulation(seed uint64) (result counts, err error) {
	defer recoverViolation(seed, &err)
	s := newSimulation(seed)
	s.runFor(2 * time.Second)
	for range 3 {
		s.runHarmlessFault()
	}
	s.mayKillGateways = true
	for round := range 8 {
		if s.runSevereFault(); round == 5 {
			s.deleteVM(s.vms[0])
		}
	}
	s.checkConvergence()
	s.checkGuestResets()
	s.checkDetection()
	return s.counts, nil
}

func runSeeds(t *testing.T, runSeed func(seed uint64) error) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		if err := runSeed(seed); err != nil {
			t.Error(err)
		}
	}
}

func TestSimulation(t *testing.T) {
	var total counts
	var failures []error
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		result, err := runSimulation(seed)
		failures = append(failures, err)
		total = counts{
			total.deliveries + result.deliveries, total.forwards + result.forwards, total.migrations + result.migrations,
			total.verdicts + result.verdicts, total.addressReuses + result.addressReuses, total.guestResets + result.guestResets,
			total.refusals + result.refusals, total.placements + result.placements,
		}
	}
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
	t.Logf("%+v", total)
	if *seedCount >= 10 && min(total.deliveries, total.forwards, total.migrations, total.verdicts, total.addressReuses, total.guestResets, total.refusals, total.placements) == 0 {
		t.Errorf("the counts are %+v, expected every kind of event", total)
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	for seed := range uint64(3) {
		first, _ := runSimulation(seed)
		if second, _ := runSimulation(seed); first != second {
			t.Errorf("two runs of seed %d gave %+v and %+v", seed, first, second)
		}
	}
}
