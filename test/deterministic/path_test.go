package deterministic

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/gateway/path"
	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

const (
	pathStep    = time.Millisecond
	underlayMTU = 1500
	innerMTU    = underlayMTU - tunnel.Overhead
	// An agent handles hostCapacity in each step. A packet takes its size plus hostPacketOverhead of that.
	hostCapacity       = 200 << 10
	hostPacketOverhead = 1 << 10
	// maxStall is the limit of P1, and maxOtherTenantDelay that for a tenant beside a resume.
	maxStall            = 2 * time.Second
	maxOtherTenantDelay = 150 * time.Millisecond
	// maxLossAge covers the time from a lost probe to the receipt of the next.
	maxLossAge        = 300 * time.Millisecond
	busyTransferCount = 400
)

// pathSimulation runs the product's TCP and path scheduler for several event loops, against hosts
// of limited capacity. Its steps are shorter than those of simulation, because it follows each packet.
type pathSimulation struct {
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	events map[time.Duration][]func()

	oneWayDelay  time.Duration
	lossFraction float64
	hosts        []*pathHost
	loops        []*pathLoop
	vms          []*pathVM
}

type pathHost struct {
	queue []queuedPacket
	// queuedWork is the sum over queue, and emptiedAt the last time at which it was empty.
	queuedWork int
	emptiedAt  time.Duration
	isCut      bool
}

type queuedPacket struct {
	work    int
	deliver func()
}

type pathVM struct {
	host      *pathHost
	isPaused  bool
	routes    []*pathRoute
	transfers []*transfer
}

type pathLoop struct {
	*pathSimulation
	stack     *tcp.Stack
	scheduler *path.Scheduler
	links     map[*pathHost]*pathLink
}

// pathRoute is one loop's view of a VM.
type pathRoute struct {
	loop      *pathLoop
	vm        *pathVM
	link      *pathLink
	scheduled *path.VM
	transfers []*transfer
}

// pathLink is the network between a loop and a host. It implements path.Effects.
type pathLink struct {
	*pathSimulation
	*path.Path
	host       *pathHost
	lastLossAt time.Duration
}

func (s *pathSimulation) require(isTrue bool, format string, arguments ...any) {
	if !isTrue {
		s.t.Fatalf("at %s: %s", s.now, fmt.Sprintf(format, arguments...))
	}
}

func (link *pathLink) sendToLoop(receive func()) {
	if link.host.isCut || link.random.Float64() < link.lossFraction {
		link.lastLossAt = link.now
		return
	}
	arrival := link.now + link.oneWayDelay
	link.events[arrival] = append(link.events[arrival], receive)
}

func (link *pathLink) sendToHost(size int, deliver func()) {
	link.sendToLoop(func() {
		link.host.queue = append(link.host.queue, queuedPacket{size + hostPacketOverhead, deliver})
		link.host.queuedWork += size + hostPacketOverhead
	})
}

func (link *pathLink) SendProbe(position uint64) {
	receipt := path.Receipt{Position: position, SentAt: link.now}
	link.sendToHost(tunnel.ProbeSize, func() {
		receipt.BusyTime = link.now - link.host.emptiedAt
		link.sendToLoop(func() { link.HandleReceipt(receipt) })
	})
}

func (*pathLink) SendMTUProbe(int) {}

func (link *pathLink) OnSilence(time.Duration) {
	link.require(link.now-link.lastLossAt <= maxLossAge, "a path without loss is silent")
}

func (link *pathLink) OnRecovery() {
	for _, vm := range link.vms {
		for _, route := range vm.routes {
			if route.link == link && !vm.isPaused {
				route.resumeTransfers()
			}
		}
	}
}

func (route *pathRoute) resumeTransfers() {
	for _, x := range route.transfers {
		x.endpoint.Resume()
	}
}

func newPathSimulation(t *testing.T, seed uint64) *pathSimulation {
	s := &pathSimulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Second, events: map[time.Duration][]func(){}}
	s.oneWayDelay = time.Duration(1+s.random.IntN(5)) * pathStep
	s.hosts = []*pathHost{{}, {}}
	getTime := func() time.Duration { return s.now }
	loopCount := []int{1, 4, 16, 64}[seed%4]
	for range loopCount {
		loop := &pathLoop{pathSimulation: s, scheduler: path.NewScheduler(getTime), links: map[*pathHost]*pathLink{}}
		loop.scheduler.SetFleetLoopCount(loopCount)
		loop.stack = tcp.NewStack(tcp.StackConfig{Address: ingressAddress, MTU: innerMTU, Now: getTime})
		for _, host := range s.hosts {
			link := &pathLink{pathSimulation: s, host: host}
			link.Path = loop.scheduler.NewPath(link, path.MTURange{Min: underlayMTU, Max: underlayMTU})
			loop.links[host] = link
		}
		s.loops = append(s.loops, loop)
	}
	return s
}

func (s *pathSimulation) addVM(tenant string, host *pathHost, transferCount int) *pathVM {
	vm := &pathVM{host: host}
	for _, loop := range s.loops {
		link := loop.links[host]
		vm.routes = append(vm.routes, &pathRoute{loop: loop, vm: vm, link: link, scheduled: path.NewVM(tenant, link.Path)})
	}
	for index := range transferCount {
		route := vm.routes[index%len(vm.routes)]
		x := &transfer{route: route}
		x.flow.Open(route.scheduled, x)
		local := netip.AddrPortFrom(ingressAddress, uint16(1+index))
		x.endpoint = route.loop.stack.Connect(local.Port(), guestEndpoint, x)
		// The seed must also determine the numbers that the Stack draws.
		x.endpoint.Open(tcp.Config{Local: local, Remote: guestEndpoint, MTU: innerMTU, InitialSequence: s.random.Uint32(), TimestampOffset: s.random.Uint32()}, x)
		x.endpoint.Scheduler = &x.flow
		x.endpoint.Resume()
		route.transfers = append(route.transfers, x)
		vm.transfers = append(vm.transfers, x)
	}
	s.vms = append(s.vms, vm)
	return vm
}

func (s *pathSimulation) runStep() {
	s.now += pathStep
	for _, event := range s.events[s.now] {
		event()
	}
	delete(s.events, s.now)
	for _, host := range s.hosts {
		for capacity := hostCapacity; capacity > 0 && len(host.queue) > 0; host.queue = host.queue[1:] {
			capacity -= host.queue[0].work
			host.queuedWork -= host.queue[0].work
			host.queue[0].deliver()
		}
		if len(host.queue) == 0 {
			host.emptiedAt = s.now
		}
	}
	for _, vm := range s.vms {
		for _, x := range vm.transfers {
			if !vm.isPaused {
				x.runGuest()
			}
		}
	}
	for _, loop := range s.loops {
		loop.stack.RunTimers()
		loop.scheduler.RunTimers()
		loop.stack.Flush()
		loop.scheduler.Serve()
	}
}

func (s *pathSimulation) runFor(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.runStep()
	}
}

// completeTransfers calls check before each step.
func (s *pathSimulation) completeTransfers(vm *pathVM, timeout time.Duration, check func()) {
	deadline := s.now + timeout
	for {
		index := slices.IndexFunc(vm.transfers, func(x *transfer) bool { return !x.isComplete() })
		if index < 0 {
			return
		}
		x := vm.transfers[index]
		s.require(s.now < deadline, "after %s, transfer %d lacks %d bytes toward the guest and %d from it", timeout, index, x.unacknowledgedSize, x.missingSize)
		check()
		s.runStep()
	}
}

// migrateVM calls duringPause, and returns at the resume.
func (s *pathSimulation) migrateVM(vm *pathVM, duringPause func()) {
	vm.host, vm.isPaused = s.hosts[1-slices.Index(s.hosts, vm.host)], true
	for _, route := range vm.routes {
		route.link = route.loop.links[vm.host]
		route.scheduled.MoveTo(route.link.Path)
		for _, x := range route.transfers {
			x.flow.Reset()
			x.endpoint.Pause()
		}
	}
	duringPause()
	s.runFor(time.Duration(s.random.IntN(500)) * pathStep)
	vm.isPaused = false
	for _, route := range vm.routes {
		route.resumeTransfers()
	}
}

// checkResumeBesideAnotherTenant gives the destination a backlog of more than twice maxOtherTenantDelay.
func (s *pathSimulation) checkResumeBesideAnotherTenant(busy, quiet *pathVM) {
	s.migrateVM(busy, func() {
		for _, x := range busy.transfers {
			x.startUpload(100 << 10)
		}
	})
	shell, sentAt := quiet.transfers[0], s.now
	s.completeTransfers(busy, maxStall, func() {
		if shell.isComplete() {
			shell.startUpload(1)
			sentAt = s.now
		}
		s.require(s.now-sentAt <= maxOtherTenantDelay, "the other tenant waits behind a queue of %d", quiet.host.queuedWork)
	})
}

// checkRecovery interrupts uneven transfers in both directions, under loss, with a migration or a cut.
func (s *pathSimulation) checkRecovery(vm *pathVM) {
	s.lossFraction = []float64{0.001, 0.02, 0.3}[s.random.IntN(3)]
	for _, x := range vm.transfers {
		drawSize := func() int { return s.random.IntN(1 << s.random.IntN(18)) }
		x.startUpload(drawSize())
		x.startDownload(drawSize())
	}
	s.runFor(time.Duration(s.random.IntN(60)) * pathStep)
	source := vm.host
	source.isCut = s.random.IntN(3) > 0
	if source.isCut {
		s.runFor(time.Duration(s.random.IntN(1500)) * pathStep)
	}
	if !source.isCut || s.random.IntN(2) == 0 {
		s.migrateVM(vm, func() {})
	}
	source.isCut = false
	s.runFor(200 * time.Millisecond)
	s.lossFraction = 0
	s.completeTransfers(vm, maxStall, func() {})
}

func TestPathSimulation(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/4); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := newPathSimulation(t, seed)
			busy, quiet := s.addVM("busy", s.hosts[0], busyTransferCount), s.addVM("quiet", s.hosts[1], 1)
			s.completeTransfers(busy, maxStall, func() {})
			s.checkResumeBesideAnotherTenant(busy, quiet)
			for range 4 {
				s.checkRecovery(busy)
			}
			s.runFor(maxStall)
			for index, route := range busy.routes {
				s.require(route.scheduled.IsIdle(), "loop %d still counts cost for a VM without traffic", index)
			}
		})
	}
}
