package deterministic

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/gateway/locator"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
)

// virtualMachine is the hypervisors' state of one VM.
type virtualMachine struct {
	id model.VMID
	// destination is nil outside a migration.
	owner, destination *machine
	epoch              model.Epoch
	// generation is that of the last placement.
	generation model.Generation
	// isMisplaced is set from a move without the agents until the new host has learned of its placement.
	isMisplaced         bool
	isPaused, isDeleted bool
	handoff             placement.Transfer
	// probes holds the requests about the VM that gateways send at the end of the step.
	probes      []func()
	connections *guestConnections
}

func (m *machine) getHost() model.Host {
	return model.Host{Name: m.name, Endpoint: netip.MustParseAddrPort("192.0.2.1:6081")}
}

func (s *simulation) findHost(host model.Host) *process {
	return s.hosts[slices.IndexFunc(s.hosts, func(m *machine) bool { return m.name == host.Name })].process
}

// isOlder states the order of locations apart from model.Location.Supersedes.
func isOlder(location, other model.Location) bool {
	getRank := func(location model.Location) []uint64 {
		if location.State == model.StateDeleted {
			return []uint64{1 << 62}
		}
		return []uint64{uint64(location.Generation), uint64(location.Epoch), uint64(location.State)}
	}
	return slices.Compare(getRank(location), getRank(other)) < 0
}

func (s *simulation) recordLocation(vm *virtualMachine, state model.State, host *machine) {
	s.history[model.Location{VM: vm.id, Epoch: vm.epoch, State: state, Host: host.getHost()}] = true
}

// isTrue ignores the generation, which a restarted agent has yet to learn.
func (s *simulation) isTrue(location model.Location) bool {
	location.Generation, location.Source = 0, ""
	return s.history[location] || location.State == model.StateDeleted && s.vms[location.VM[0]].isDeleted
}

func (s *simulation) getGatewayLocation(gateway *process, id model.VMID) model.Location {
	return gateway.locator.GetLocation(id)
}

// applyAtGateway checks that apply leaves a true location that is no older than the last.
func (s *simulation) applyAtGateway(gateway *process, id model.VMID, apply func()) model.Location {
	previous := s.getGatewayLocation(gateway, id)
	apply()
	current := s.getGatewayLocation(gateway, id)
	s.require(s.isTrue(current) && !isOlder(current, previous), "%s went from %v to %v", gateway.name, previous, current)
	return current
}

type gatewayEffects struct {
	*simulation
	gateway *process
}

func (gatewayEffects) Notify(locator.UserSet, locator.EventKind, model.Location) {}

func (e gatewayEffects) Probe(target model.Host, id model.VMID) {
	// The locator probes in the order of a map, which must not decide the order of the random draws.
	e.vms[id[0]].probes = append(e.vms[id[0]].probes, func() {
		host := e.findHost(target)
		e.sendControlMessage(e.gateway, host, func() {
			if !host.placement.HandleProbe(e.getTime(), e.gateway.id, id) {
				e.sendUnknownVM(host, e.gateway, id)
			}
		})
	})
}

func (e gatewayEffects) Lookup(id model.VMID) {
	e.vms[id[0]].probes = append(e.vms[id[0]].probes, func() {
		control := e.drawControl()
		e.send(e.gateway, control, func() { e.sendDirectoryRecord(control, e.gateway, id) })
	})
}

func (s *simulation) sendUnknownVM(host, gateway *process, id model.VMID) {
	s.sendControlMessage(host, gateway, func() { gateway.locator.ReportUnknown(host.name, id, s.now) })
}

// startHost starts an agent without any location, and attaches the VMs that run on its machine.
func (s *simulation) startHost(m *machine) {
	p := s.startProcess(m)
	p.placement = placement.NewTable(m.getHost(), encodeGrant)
	for _, vm := range s.vms {
		if vm.owner == m && !vm.isPaused && !vm.isDeleted {
			s.requireSuccess(p.placement.Attach(s.getTime(), vm.id, vm.epoch))
		}
	}
}

func (s *simulation) flushUpdates(host *process) {
	for _, update := range host.placement.TakeUpdates() {
		location := update.Claim.Location
		s.require(s.isTrue(location) || s.isIntruding(host, location.VM), "%s states %v, which was never true", host.name, location)
		gateway := s.getProcess(update.Gateway)
		if s.isUpdateLost != nil && s.isUpdateLost(update) {
			continue
		}
		s.sendControlMessage(host, gateway, func() {
			if update.IsOptional && !gateway.locator.HasUsers(location.VM) {
				return
			}
			answer := placement.Answer{Location: s.applyAtGateway(gateway, location.VM, func() {
				s.countRefusal(gateway.locator.ApplyClaim(update.Claim, getHostRegistration, s.now))
			})}
			answer.HasSessions = gateway.locator.HasUsers(location.VM)
			if update.RequestsGrants {
				answer.Grants = gateway.locator.GetOwnership(location.VM).Chain
			}
			s.sendControlMessage(gateway, host, func() { host.placement.HandleAck(s.getTime(), gateway.id, answer) })
		})
	}
}

// checkForwarding fails if a host gives up a forwarding entry that a gateway known to it still needs.
func (s *simulation) checkForwarding(host *process) {
	for _, vm := range s.vms {
		entry := host.placement.GetEntry(vm.id)
		for _, m := range s.gateways {
			if entry.Role == placement.RoleForwarding && !entry.IsPresent() && len(entry.Awaited) == 0 && m.process != nil && host.peers[m.process.id] {
				s.require(!isOlder(s.getGatewayLocation(m.process, vm.id), entry.Location), "%s may reboot, but %s depends on it", host.name, m.name)
			}
		}
	}
}

// sendPacket sends a data packet of gateway to location. A packet without an answer is a timeout.
func (s *simulation) sendPacket(gateway, from *process, location model.Location) {
	host, vm := s.findHost(location.Host), s.vms[location.VM[0]]
	s.send(from, host, func() {
		if !host.peers[gateway.id] {
			return
		}
		switch action, next := host.placement.RoutePacket(s.getTime(), vm.id, location.Epoch, gateway.id); action {
		case placement.ActionDeliver:
			// A packet that was in transit to an earlier location reaches whatever that host has attached under the VM's ID.
			isOwner := host.machine == vm.owner && !vm.isPaused && !vm.isDeleted
			s.require(isOwner || s.isIntruding(host, vm.id), "%s delivers to VM %s of %s", host.name, vm.id, vm.owner.name)
			s.counts.deliveries++
			host.placement.Subscribe(s.getTime(), vm.id, gateway.id)
		case placement.ActionForward:
			s.require(next.Epoch > location.Epoch, "%s forwards epoch %d as %d, which can loop", host.name, location.Epoch, next.Epoch)
			s.counts.forwards++
			if !s.isForwardingDisabled {
				s.sendPacket(gateway, host, next)
			}
		case placement.ActionUnknown:
			s.sendUnknownVM(host, gateway, vm.id)
		}
	})
}

// advanceMigration performs the hypervisors' next event, if the agents that it needs are running.
func (s *simulation) advanceMigration(vm *virtualMachine) {
	destination := vm.destination
	if destination == nil {
		destination = drawElement(s, s.hosts)
	}
	if vm.isDeleted || vm.isMisplaced || s.isIntruding(destination.process, vm.id) || destination == vm.owner || !s.isRunning(vm.owner.process) || !s.isRunning(destination.process) {
		return
	}
	now, source, target, isAbort := s.getTime(), vm.owner.process, destination.process, s.random.IntN(4) == 0
	switch {
	case vm.destination == nil:
		vm.destination = destination
		_, err := source.placement.Offer(vm.id, vm.epoch)
		s.requireSuccess(errors.Join(err, target.placement.Prepare(now, source.placement.GetTransfer(vm.id, vm.epoch+1))))
	case !vm.isPaused && s.random.IntN(16) == 0:
		s.abandonPause(vm)
	case isAbort:
		// The destination of an uncommitted migration may miss its cancellation.
		if s.random.IntN(2) == 0 {
			s.requireSuccess(target.placement.Cancel(now, vm.id, 0))
		}
		if vm.isPaused {
			s.requireSuccess(source.placement.Abort(now, vm.handoff))
			vm.epoch++
			s.recordLocation(vm, model.StateRunning, vm.owner)
		}
		vm.destination, vm.isPaused = nil, false
	case !vm.isPaused:
		s.requireSuccess(source.placement.Pause(now, vm.id, destination.getHost(), 0))
		vm.handoff = source.placement.GetTransfer(vm.id, vm.epoch+1)
		vm.epoch, vm.isPaused = vm.epoch+1, true
		s.recordLocation(vm, model.StatePaused, destination)
		if s.mayKillGateways && s.random.IntN(32) == 0 {
			// The agent announces the pause and exits before it answers.
			s.flushUpdates(source)
			vm.epoch, vm.isPaused, vm.destination = vm.epoch+1, false, nil
			s.recordLocation(vm, model.StateRunning, vm.owner)
			s.startHost(vm.owner)
		}
	default:
		s.requireSuccess(target.placement.Resume(now, vm.handoff))
		for _, peer := range s.listPeers(source) {
			s.addPeer(target, peer)
		}
		vm.owner, vm.destination, vm.isPaused = destination, nil, false
		s.recordLocation(vm, model.StateRunning, vm.owner)
		s.counts.migrations++
		// The cleanup may come after the VM has returned and left again.
		epoch := vm.epoch
		s.schedule(s.drawDuration(3*time.Second), func() { source.placement.Detach(s.getTime(), vm.id, epoch) })
	}
}

func (s *simulation) deleteVM(vm *virtualMachine) {
	if vm.destination == nil && !vm.isMisplaced && s.isRunning(vm.owner.process) {
		vm.isDeleted = true
		s.requireSuccess(vm.owner.process.placement.Delete(s.getTime(), vm.id, 0, model.Location{}))
		// The provider also tells the control plane, since the agent's report may be lost in a restart.
		s.schedule(s.drawDuration(time.Second), func() { s.store.state.Begin().DeleteVM("", vm.id) })
	}
}
