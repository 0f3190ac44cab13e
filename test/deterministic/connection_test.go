package deterministic

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/model"
)

// gatewayPortCount is small, so that the holders of an ingress address use the same 4-tuples.
const gatewayPortCount = 16

// guestConnections is the TCP state of one VM: the guest's sockets, and what the agents know of them.
type guestConnections struct {
	// random is a separate source, so that connections do not change a seed's faults.
	random *rand.Rand
	// hasFirewall makes the guest drop a tickle ACK.
	hasFirewall bool
	// sockets holds the true gateway of each open connection.
	sockets map[conntrack.Key]*process

	// table belongs to agent, unless isInHandoff.
	table       conntrack.Table
	agent       *process
	isInHandoff bool
	// stateFiles holds the versions of each host's state file, of which the last is current.
	stateFiles map[*machine][][]byte
	// hasLoaded holds the agents that have used their state file for this VM.
	hasLoaded map[*process]bool
}

func newGuestConnections(seed uint64, vmIndex int) *guestConnections {
	return &guestConnections{
		random: rand.New(rand.NewPCG(seed, uint64(1+vmIndex))), hasFirewall: vmIndex%2 == 1,
		sockets: map[conntrack.Key]*process{}, stateFiles: map[*machine][][]byte{}, hasLoaded: map[*process]bool{},
	}
}

// agentEvidence has the verdicts that one agent has learned, and the true holders of the addresses.
type agentEvidence struct {
	*simulation
	agent *process
}

func (e agentEvidence) HasVerdict(id model.IncarnationID) bool { return e.agent.verdicts[id] }

func (e agentEvidence) IsHeard(id model.IncarnationID) bool {
	uptime := e.agent.getSilence(0).duration
	return e.agent.peers[id] && e.agent.getSilence(id).duration < min(requiredSilence, uptime)
}

func (e agentEvidence) IsAddressUnused(address [4]byte) bool { return e.findHolder(address) == nil }

// These gateways adopt no sessions. transfer_test.go has some that do.
func (agentEvidence) ListPossibleHolders([4]byte, model.IncarnationID) []model.IncarnationID {
	return nil
}
func (agentEvidence) ListAdopters() []model.IncarnationID                     { return nil }
func (agentEvidence) ListClaimants(model.ConnectionKey) []model.IncarnationID { return nil }
func (agentEvidence) HasCurrentFeed() bool                                    { return true }

func (s *simulation) findHolder(address [4]byte) *process {
	if holder := s.store.lastHolders[netip.AddrFrom4(address).String()]; !s.hasAnyVerdict(holder) {
		return holder
	}
	return nil
}

func (s *simulation) hasAnyVerdict(gateway *process) bool {
	return slices.ContainsFunc(s.processes, func(p *process) bool { return p.verdicts[gateway.id] })
}

// runConnections opens and uses connections of vm at random, and runs its agent's resets.
func (s *simulation) runConnections(vm *virtualMachine) {
	guest, agent := vm.connections, vm.owner.process
	guest.isInHandoff = guest.isInHandoff || (vm.isPaused && guest.agent == agent)
	if vm.isPaused || vm.isDeleted || !s.isRunning(agent) {
		return
	}
	if guest.agent != agent || guest.isInHandoff {
		s.attachConnections(guest, agent)
	}
	gateway := s.gateways[guest.random.IntN(len(s.gateways))].process
	if guest.random.IntN(50) == 0 && s.isRunning(gateway) && agent.peers[gateway.id] {
		key := conntrack.Key{Gateway: netip.MustParseAddr(gateway.address).As4(), GatewayPort: uint16(guest.random.IntN(gatewayPortCount))}
		if guest.sockets[key] == gateway {
			s.sendGuestSegment(guest, key, header.TCPFlagAck)
		} else {
			guest.sockets[key] = gateway
			guest.table.TrackInbound(key, gateway.id, header.TCPFlagSyn)
		}
	}
	if s.now%conntrack.ResetInterval == 0 {
		tickles, _ := guest.table.ListResets(agentEvidence{s, agent})
		for _, tickle := range tickles {
			s.answerTickle(guest, tickle)
		}
	}
	if s.now%time.Second == 0 {
		guest.stateFiles[agent.machine] = append(guest.stateFiles[agent.machine], guest.table.Encode())
	}
}

// attachConnections gives agent the handoff, if any, and the content of a current, old or empty disk.
func (s *simulation) attachConnections(guest *guestConnections, agent *process) {
	var table conntrack.Table
	if guest.isInHandoff {
		s.requireSuccess(table.Decode(guest.table.Encode()))
	}
	if versions := guest.stateFiles[agent.machine]; len(versions) > 0 && !guest.hasLoaded[agent] {
		disks := [][]byte{versions[len(versions)-1], versions[guest.random.IntN(len(versions))], nil}
		s.requireSuccess(table.AddUnverified(disks[guest.random.IntN(len(disks))]))
	}
	// A state file and a handoff also have the gateways' registrations, so the agent asks for their verdicts.
	for _, id := range slices.Sorted(slices.Values(table.ListGateways())) {
		s.addPeer(agent, s.getProcess(id))
	}
	guest.table, guest.agent = table, agent
	guest.isInHandoff, guest.hasLoaded[agent] = false, true
}

func (s *simulation) answerTickle(guest *guestConnections, tickle conntrack.Tickle) {
	switch {
	case guest.hasFirewall && !tickle.IsSYN:
	case guest.sockets[tickle.Key] != nil:
		s.sendGuestSegment(guest, tickle.Key, header.TCPFlagAck)
	case tickle.IsSYN:
		s.sendGuestSegment(guest, tickle.Key, header.TCPFlagSyn|header.TCPFlagAck)
	default:
		s.sendGuestSegment(guest, tickle.Key, header.TCPFlagRst)
	}
}

// sendGuestSegment fails if the agent answers a segment of a live gateway's connection with a RST.
func (s *simulation) sendGuestSegment(guest *guestConnections, key conntrack.Key, flags header.TCPFlags) {
	_, isDead := guest.table.TrackOutbound(key, flags)
	gateway, holder := guest.sockets[key], s.findHolder(key.Gateway)
	switch {
	case gateway == nil:
	case isDead:
		s.require(s.hasAnyVerdict(gateway), "%s resets a connection of %s, which has no verdict", guest.agent.name, gateway.name)
		s.counts.guestResets++
		delete(guest.sockets, key)
	case holder != nil && holder != gateway && guest.agent.peers[holder.id]:
		// The address's new holder resets a connection that it does not have.
		delete(guest.sockets, key)
	}
}

// checkGuestResets expects that no guest has a dead gateway's connection that its agent knows.
func (s *simulation) checkGuestResets() {
	// The sweeps take over when a connection's rounds of tickles have had no effect.
	const sweepCount = 2
	for _, vm := range s.vms {
		guest := vm.connections
		for range sweepCount {
			for _, tickle := range guest.table.Sweep() {
				s.answerTickle(guest, tickle)
			}
		}
		for key, gateway := range guest.sockets {
			s.require(vm.isDeleted || gateway.isAlive() || guest.table.GetIncarnation(key) != gateway.id,
				"a guest on %s (firewall: %t) keeps the connection %v of a dead incarnation", vm.owner.name, guest.hasFirewall, key)
		}
	}
}
