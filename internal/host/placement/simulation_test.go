package placement

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/gateway/locator"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	simulatedHostCount    = 4
	simulatedGatewayCount = 3
	simulationStep        = 5 * time.Millisecond
)

var testVM = model.VMID{1}

func newTestHost(index int) model.Host {
	return model.Host{Name: fmt.Sprint("host-", index), Endpoint: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(index))}
}

func getHostIndex(host model.Host) int { return int(host.Endpoint.Port()) }

type scheduledEvent struct {
	dueAt time.Duration
	run   func()
}

// simulation runs the hosts' Tables, the gateways' locator.Tables, a directory and the hypervisors of
// one VM, over a network that loses, duplicates, reorders and partitions. A seed determines the run.
type simulation struct {
	t        *testing.T
	seed     uint64
	random   *rand.Rand
	now      time.Duration
	events   []scheduledEvent
	hosts    []*Table
	gateways []*locator.Table
	// directory is the control plane's record.
	directory model.Location

	hasFaults bool
	// isolated is a host index, or simulatedHostCount plus a gateway index.
	isolated int

	// The hypervisors' state. destination is -1 outside a migration.
	owner, destination int
	epoch              model.Epoch
	isPaused           bool
	// history holds every location that has been true.
	history        map[model.Location]bool
	deliveredCount int
}

func (s *simulation) getTime() time.Time { return time.Unix(1, 0).Add(s.now) }

func (s *simulation) require(isTrue bool, format string, arguments ...any) {
	if !isTrue {
		s.t.Helper()
		s.t.Fatalf("seed %d at %s: %s", s.seed, s.now, fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) requireSuccess(err error) {
	s.require(err == nil, "a valid event was refused: %v", err)
}

// send schedules the arrival of a message between two nodes, which are numbered like isolated.
func (s *simulation) send(from, to int, arrive func()) {
	copyCount, maxDelay := 1, simulationStep
	if s.hasFaults {
		copyCount = []int{0, 1, 1, 1, 2}[s.random.IntN(5)]
		maxDelay = []time.Duration{time.Millisecond, 20 * time.Millisecond, 2 * time.Second}[s.random.IntN(3)]
		if from == s.isolated || to == s.isolated {
			return
		}
	}
	for range copyCount {
		s.events = append(s.events, scheduledEvent{s.now + time.Duration(s.random.Int64N(int64(maxDelay))), arrive})
	}
}

type gatewayEffects struct {
	*simulation
	index int
}

func (gatewayEffects) Notify(locator.UserSet, locator.EventKind, model.Location) {}

func (e gatewayEffects) Probe(host model.Host, vm model.VMID) {
	index, node := getHostIndex(host), simulatedHostCount+e.index
	e.send(node, index, func() {
		if !e.hosts[index].HandleProbe(model.IncarnationID(e.index), vm) {
			e.send(index, node, func() { e.gateways[e.index].ReportUnknown(host.Name, vm, e.now) })
		}
	})
}

func (e gatewayEffects) Lookup(model.VMID) { e.sendDirectoryRecord(e.index) }

func (s *simulation) sendDirectoryRecord(gateway int) {
	location := s.directory
	s.send(s.getDirectoryNode(), simulatedHostCount+gateway, func() { s.gateways[gateway].Apply(location, s.now) })
}

func (*simulation) getDirectoryNode() int { return simulatedHostCount + simulatedGatewayCount }

func (s *simulation) startHost(index int) {
	s.hosts[index] = NewTable(newTestHost(index))
	for gateway := range s.gateways {
		s.hosts[index].AddGateway(s.getTime(), model.IncarnationID(gateway))
	}
}

func (s *simulation) recordLocation(state model.State, host int) {
	s.history[model.Location{VM: testVM, Epoch: s.epoch, State: state, Host: newTestHost(host)}] = true
}

func (s *simulation) flushUpdates(index int) {
	for _, update := range s.hosts[index].TakeUpdates() {
		s.require(s.history[update.Location], "host %d states %v, which was never true", index, update.Location)
		node := simulatedHostCount + int(update.Gateway)
		s.send(index, node, func() {
			newest := s.gateways[update.Gateway].ApplyFromHost(newTestHost(index).Name, update.Location, s.now)
			s.send(node, index, func() { s.hosts[index].HandleAck(s.getTime(), update.Gateway, newest) })
		})
	}
}

func (s *simulation) sendReports(index int) {
	for _, report := range s.hosts[index].ListReports() {
		s.require(s.history[report], "host %d reports %v, which was never true", index, report)
		s.send(index, s.getDirectoryNode(), func() {
			if report.Supersedes(s.directory) {
				s.directory = report
				for gateway := range s.gateways {
					s.sendDirectoryRecord(gateway)
				}
			}
			newest := s.directory
			s.send(s.getDirectoryNode(), index, func() {
				s.hosts[index].ConfirmReports(s.getTime(), []model.Location{report}, []model.Location{newest})
			})
		})
	}
}

func (s *simulation) sendPacket(gateway, from int, location model.Location) {
	index := getHostIndex(location.Host)
	s.send(from, index, func() {
		switch action, next := s.hosts[index].RoutePacket(s.getTime(), testVM, location.Epoch, model.IncarnationID(gateway)); action {
		case ActionDeliver:
			s.require(index == s.owner && !s.isPaused, "host %d delivers, but the owner is %d (paused: %t)", index, s.owner, s.isPaused)
			s.deliveredCount++
		case ActionForward:
			s.require(next.Epoch > location.Epoch, "host %d forwards epoch %d as %d, which can loop", index, location.Epoch, next.Epoch)
			s.sendPacket(gateway, index, next)
		case ActionUnknown:
			s.send(index, simulatedHostCount+gateway, func() { s.gateways[gateway].ReportUnknown(location.Host.Name, testVM, s.now) })
		}
	})
}

// advanceMigration performs the hypervisors' next event.
func (s *simulation) advanceMigration() {
	now, source, isAbort := s.getTime(), s.hosts[s.owner], s.random.IntN(4) == 0
	switch {
	case s.destination < 0:
		s.destination = (s.owner + 1 + s.random.IntN(simulatedHostCount-1)) % simulatedHostCount
		s.requireSuccess(s.hosts[s.destination].Prepare(now, testVM, s.epoch+1))
	case isAbort:
		// The destination of an uncommitted migration may miss its cancellation.
		if s.random.IntN(2) == 0 {
			s.requireSuccess(s.hosts[s.destination].Cancel(now, testVM))
		}
		if s.isPaused {
			s.requireSuccess(source.Abort(now, testVM, s.epoch))
			s.epoch++
			s.recordLocation(model.StateRunning, s.owner)
		}
		s.destination, s.isPaused = -1, false
	case !s.isPaused:
		s.requireSuccess(source.Pause(now, testVM, newTestHost(s.destination)))
		s.epoch, s.isPaused = s.epoch+1, true
		s.recordLocation(model.StatePaused, s.destination)
		if s.random.IntN(8) == 0 {
			// The agent announces the pause and exits before it answers.
			s.flushUpdates(s.owner)
			s.epoch, s.isPaused = s.epoch+1, false
			s.recordLocation(model.StateRunning, s.owner)
			s.restartHost(s.owner)
		}
	default:
		s.requireSuccess(s.hosts[s.destination].Resume(now, testVM, s.epoch))
		previous, epoch := s.owner, s.epoch
		s.owner, s.destination, s.isPaused = s.destination, -1, false
		s.recordLocation(model.StateRunning, s.owner)
		s.events = append(s.events, scheduledEvent{s.now + time.Duration(s.random.Int64N(int64(time.Second))), func() {
			s.hosts[previous].Detach(s.getTime(), testVM, epoch)
		}})
	}
}

func (s *simulation) restartHost(index int) {
	s.startHost(index)
	if index == s.owner && !s.isPaused {
		s.requireSuccess(s.hosts[index].Attach(s.getTime(), testVM, s.epoch))
	}
}

func (s *simulation) getGatewayLocation(gateway int) model.Location {
	return s.gateways[gateway].Apply(model.Location{VM: testVM}, s.now)
}

func (s *simulation) runStep() {
	s.now += simulationStep
	events := s.events
	s.events = nil
	for _, event := range events {
		if event.dueAt <= s.now {
			event.run()
		} else {
			s.events = append(s.events, event)
		}
	}
	isTick := s.now%locator.ProbeInterval == 0
	for index, host := range s.hosts {
		host.RepeatAnnouncements(s.getTime())
		s.flushUpdates(index)
		if isTick {
			s.sendReports(index)
			host.RemoveExpired(s.getTime())
		}
		if entry := host.GetEntry(testVM); entry.Role == RoleForwarding && !entry.BlocksReboot() {
			for gateway := range s.gateways {
				s.require(!entry.Location.Supersedes(s.getGatewayLocation(gateway)), "host %d may reboot, but gateway %d depends on it", index, gateway)
			}
		}
	}
	for index, gateway := range s.gateways {
		if isTick {
			gateway.Tick(s.now)
		}
		if s.random.IntN(4) == 0 {
			s.sendPacket(index, simulatedHostCount+index, s.getGatewayLocation(index))
		}
	}
}

func runSimulation(t *testing.T, seed uint64) *simulation {
	s := &simulation{
		t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), hosts: make([]*Table, simulatedHostCount),
		hasFaults: true, isolated: -1, destination: -1, epoch: 1, history: map[model.Location]bool{},
	}
	s.directory = model.Location{VM: testVM, Epoch: 1, State: model.StateRunning, Host: newTestHost(0)}
	s.history[s.directory] = true
	for index := range simulatedGatewayCount {
		s.gateways = append(s.gateways, locator.NewTable(gatewayEffects{s, index}, time.Hour))
		s.gateways[index].Acquire(1, s.directory, 0)
	}
	for index := range s.hosts {
		s.restartHost(index)
	}
	for s.now < 5*time.Second || s.destination >= 0 {
		switch draw := s.random.IntN(200); {
		case draw < 20:
			s.advanceMigration()
		case draw == 20:
			s.restartHost(s.random.IntN(simulatedHostCount))
		case draw == 21:
			s.isolated = s.random.IntN(s.getDirectoryNode() + 2)
		}
		s.runStep()
	}

	s.hasFaults = false
	for end := s.now + 4*time.Second; s.now < end; {
		s.runStep()
	}
	expected := model.Location{VM: testVM, Epoch: s.epoch, State: model.StateRunning, Host: newTestHost(s.owner)}
	s.require(s.directory == expected, "the directory has %v, expected %v", s.directory, expected)
	for gateway := range s.gateways {
		s.require(s.getGatewayLocation(gateway) == expected, "gateway %d has %v, expected %v", gateway, s.getGatewayLocation(gateway), expected)
	}
	for index, host := range s.hosts {
		s.require(host.RepeatAnnouncements(s.getTime()).IsZero() && len(host.ListReports()) == 0, "host %d still announces or reports", index)
		host.RemoveExpired(s.getTime().Add(preparationTimeout))
		s.require(len(host.ListEntries()) == 0 || index == s.owner, "host %d keeps %v", index, host.ListEntries())
	}
	return s
}

func TestSimulation(t *testing.T) {
	for seed := range uint64(50) {
		runSimulation(t, seed)
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	summarize := func(s *simulation) []uint64 {
		return []uint64{uint64(s.epoch), uint64(s.deliveredCount), s.random.Uint64()}
	}
	if first, second := summarize(runSimulation(t, 1)), summarize(runSimulation(t, 1)); !slices.Equal(first, second) || first[1] == 0 {
		t.Fatalf("two runs of one seed gave %v and %v, expected equal results with deliveries", first, second)
	}
}

func FuzzSimulation(f *testing.F) {
	f.Add(uint64(1) << 32)
	f.Fuzz(func(t *testing.T, seed uint64) { runSimulation(t, seed) })
}
