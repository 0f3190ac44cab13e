package deterministic

import (
	"errors"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// intrusionDuration is how long a hypervisor keeps another host's VM attached.
const intrusionDuration = 3 * time.Second

// encodeGrant stands in for signing. Every grant in the simulation is genuine, and package pki tests forgeries.
func encodeGrant(grant model.Grant) (model.Grant, error) {
	payload, err := proto.Marshal(wire.NewGrantDocument(grant))
	if err != nil {
		return grant, err
	}
	return wire.DecodeGrant(&ovgatev1.Signed{Payload: payload})
}

func getHostRegistration(name string) model.HostRegistration {
	return model.HostRegistration{Endpoint: (&machine{name: name}).getHost().Endpoint}
}

func (s *simulation) countRefusal(err error) {
	if errors.Is(err, model.ErrNotOwner) {
		s.counts.refusals++
	}
}

func (s *simulation) isIntruding(host *process, id model.VMID) bool {
	return host != nil && host.intrusions[id]
}

// abandonPause lets the hypervisor give up a Pause and attach the VM again, before the agent gets to that Pause.
func (s *simulation) abandonPause(vm *virtualMachine) {
	source := vm.owner.process.placement
	_, err := source.Offer(vm.id, vm.epoch)
	s.requireSuccess(err)
	vm.epoch += 2
	s.recordLocation(vm, model.StateRunning, vm.owner)
	s.requireSuccess(source.Attach(s.getTime(), vm.id, vm.epoch))
	err = source.Pause(s.getTime(), vm.id, vm.destination.getHost(), 0)
	s.require(errors.Is(err, placement.ErrConflict), "the late Pause on %s returned %v", vm.owner.name, err)
	vm.destination = nil
}

// makeHypervisorMistake makes a call on a host that does not own the VM.
func (s *simulation) makeHypervisorMistake(vm *virtualMachine, m *machine) {
	host := m.process
	if m == vm.owner || vm.destination != nil || vm.isDeleted || vm.isMisplaced || !s.isRunning(host) || s.isIntruding(host, vm.id) {
		return
	}
	switch s.random.IntN(3) {
	case 0:
		s.attachForeignVM(vm, host)
	case 1:
		s.deleteForeignVM(vm, host)
	case 2:
		s.moveWithoutOffer(vm, m)
	}
}

func (s *simulation) attachForeignVM(vm *virtualMachine, host *process) {
	if host.intrusions == nil {
		host.intrusions = map[model.VMID]bool{}
	}
	if !s.isCurrentEverywhere(vm) {
		return
	}
	host.intrusions[vm.id] = true
	s.requireSuccess(host.placement.Attach(s.getTime(), vm.id, math.MaxUint64))
	s.schedule(intrusionDuration, func() { host.placement.Release(s.getTime(), vm.id) })
	// The VM does not migrate here while one of these claims can be in transit, since an owner may state any epoch.
	s.schedule(intrusionDuration+2*maxFaultDuration, func() { delete(host.intrusions, vm.id) })
}

// deleteForeignVM checks the agent's refusal, and that of every other node if the agent does not ask first.
func (s *simulation) deleteForeignVM(vm *virtualMachine, host *process) {
	if !s.isCurrentEverywhere(vm) {
		return
	}
	err := host.placement.Delete(s.getTime(), vm.id, 0, s.lookUpLocation(vm.id))
	s.require(errors.Is(err, placement.ErrConflict), "the deletion on %s returned %v", host.name, err)
	claim := model.Claim{Sender: host.name, Location: model.Location{VM: vm.id, State: model.StateDeleted}}
	s.applyReport(host, host, claim)
	for _, m := range s.gateways {
		if m.process != nil {
			s.applyAtGateway(m.process, vm.id, func() { s.countRefusal(m.process.locator.ApplyClaim(claim, getHostRegistration, s.now)) })
		}
	}
}

// isCurrentEverywhere reports whether every node knows the VM's owner. One that has missed a move still trusts a former owner.
func (s *simulation) isCurrentEverywhere(vm *virtualMachine) bool {
	current := model.Location{VM: vm.id, Generation: vm.generation, Epoch: vm.epoch, State: model.StateRunning, Host: vm.owner.getHost()}
	for _, m := range s.gateways {
		if m.process != nil && !s.getGatewayLocation(m.process, vm.id).Matches(current) {
			return false
		}
	}
	return s.lookUpLocation(vm.id).Matches(current)
}

// moveWithoutOffer migrates the VM behind the agents, and lets an operator place it later.
func (s *simulation) moveWithoutOffer(vm *virtualMachine, destination *machine) {
	if !s.isRunning(vm.owner.process) || !s.isCurrentEverywhere(vm) {
		return
	}
	vm.owner.process.placement.Release(s.getTime(), vm.id)
	vm.owner, vm.isMisplaced = destination, true
	// The hypervisor attaches the VM after the placement.
	vm.isPaused = true
	s.schedule(s.drawDuration(time.Second), func() {
		placed, err := s.store.state.Begin().PlaceVM(s.store.state.VMs[vm.id], destination.name, s.getTime())
		s.requireSuccess(err)
		vm.generation, vm.epoch = model.Generation(placed.Location.Generation), model.Epoch(placed.Location.Epoch)
		vm.isPaused = false
		s.recordLocation(vm, model.StateRunning, destination)
		s.counts.placements++
		if destination.process != nil {
			s.requireSuccess(destination.process.placement.Attach(s.getTime(), vm.id, vm.epoch))
		}
	})
}

// checkPlacement lets the migrations continue once the VM's host knows the new generation.
func (s *simulation) checkPlacement(vm *virtualMachine) {
	if vm.isMisplaced && !vm.isPaused && vm.owner.process != nil {
		vm.isMisplaced = vm.owner.process.placement.GetEntry(vm.id).Location.Generation != vm.generation
	}
}
