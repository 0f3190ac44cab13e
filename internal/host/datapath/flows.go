package datapath

import (
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/host/datapath/fastpath"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// One rule keeps the fast path correct: a connection belongs either to the kernel or to the agent. The agent holds
// it before it reads or changes its record, which withdraws it from the kernel and brings the record up to date.
// The last release gives it back if it still qualifies. So the agent decides everything as without a fast path.

// maxUnbatchedFlowCount is the size of a batch above which its flows stay with the agent. The agent then
// sends the guest's answers as one message, which costs the host and the gateway less than a packet for each.
const maxUnbatchedFlowCount = 4

// flow is a connection of an attachment with a fastpath.Port. Attachment.mutex guards it, except that
// the goroutine which moves the packets of one direction changes its direction while it holds the flow.
type flow struct {
	key            conntrack.Key
	holdCount      int
	gateway, guest flowDirection
	// slot is nil unless it is armed or the flow is held.
	slot    *fastpath.Slot
	isArmed bool
	// armedGateway is the gateway of the slot's route.
	armedGateway model.IncarnationID
}

// flowDirection describes the last segment in one direction, if isKnown.
type flowDirection struct {
	fastpath.Progress
	isKnown bool
}

func (direction *flowDirection) trackSegment(segment *packet.Packet) {
	_, end := segment.GetSequenceRange()
	*direction = flowDirection{fastpath.Progress{Next: end, Ack: seqnum.Value(segment.TCP.AckNumber())}, true}
}

// heldFlows lists the flows that one caller has to release.
type heldFlows []*flow

// holdFlowLocked returns nil if the attachment has no fast path.
func (attached *Attachment) holdFlowLocked(key conntrack.Key, held *heldFlows) *flow {
	flows := attached.bypass.flows
	if flows == nil {
		return nil
	}
	if count := len(*held); count > 0 && (*held)[count-1].key == key {
		return (*held)[count-1]
	}
	f := flows[key]
	if f == nil {
		f = &flow{key: key}
		flows[key] = f
	}
	f.holdCount++
	*held = append(*held, f)
	attached.withdrawFlowLocked(f)
	return f
}

// holdInboundFlowLocked is holdFlowLocked for a caller that also holds deliveryMutex. An ICMP error holds the flow that it quotes.
func (attached *Attachment) holdInboundFlowLocked(inbound *inboundPacket) *flow {
	if attached.bypass.flows == nil {
		return nil
	}
	return attached.holdFlowLocked(getConnectionKey(&inbound.Packet), &attached.heldFlows)
}

func (attached *Attachment) withdrawFlowLocked(f *flow) {
	if !f.isArmed {
		return
	}
	numbers := f.slot.Withdraw()
	f.isArmed = false
	// The kernel takes only segments that advance a number.
	if numbers.Gateway == f.gateway.Progress && numbers.Guest == f.guest.Progress {
		return
	}
	f.gateway.Progress, f.guest.Progress = numbers.Gateway, numbers.Guest
	bypass := conntrack.Bypass{GatewayNext: numbers.Gateway.Next, GatewayAck: numbers.Gateway.Ack, GuestNext: numbers.Guest.Next, GuestAck: numbers.Guest.Ack}
	if numbers.GuestSentAt != 0 {
		bypass.GuestSentAt = max(time.Nanosecond, numbers.GuestSentAt-attached.plane.fastPath.clockOrigin)
	}
	attached.connections.TrackBypass(f.key, bypass)
}

// holdAllFlowsLocked precedes a use of the whole connection table, and follows a change of what getRouteLocked reads.
func (attached *Attachment) holdAllFlowsLocked() (held heldFlows) {
	for key := range attached.bypass.flows {
		attached.holdFlowLocked(key, &held)
	}
	return held
}

// withdrawDeadFlowsLocked takes the flows of the gateways with a verdict, which never qualify again.
func (attached *Attachment) withdrawDeadFlowsLocked() {
	var deadGateways []model.IncarnationID
	for gateway := range attached.bypass.routedGateways {
		if attached.plane.Mesh.GetPeer(gateway) == nil {
			deadGateways = append(deadGateways, gateway)
		}
	}
	if len(deadGateways) == 0 {
		return
	}
	for _, f := range attached.bypass.flows {
		if f.isArmed && slices.Contains(deadGateways, f.armedGateway) {
			attached.withdrawFlowLocked(f)
			f.freeSlot()
		}
	}
}

func (attached *Attachment) releaseFlowsLocked(held heldFlows) { attached.endHoldsLocked(held, true) }

func (attached *Attachment) endHoldsLocked(held heldFlows, mayArm bool) {
	for _, f := range held {
		// A flow of a closed port is no longer in the map.
		if f.holdCount--; f.holdCount == 0 && attached.bypass.flows[f.key] == f {
			attached.offerFlowLocked(f, mayArm)
		}
	}
	clear(held)
}

// releaseBatchFlows follows the transmission of the packets that the caller has tracked, so that the kernel cannot overtake them.
func (attached *Attachment) releaseBatchFlows(held heldFlows) {
	if len(held) > 0 {
		attached.mutex.Lock()
		defer attached.mutex.Unlock()
		attached.endHoldsLocked(held, len(held) <= maxUnbatchedFlowCount)
	}
}

// reviewFlowsLocked decides again on each flow.
func (attached *Attachment) reviewFlowsLocked() {
	attached.releaseFlowsLocked(attached.holdAllFlowsLocked())
}

func (attached *Attachment) reviewFlows() {
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	attached.reviewFlowsLocked()
}

// offerFlowLocked gives a flow without holders to the kernel if it qualifies.
func (attached *Attachment) offerFlowLocked(f *flow, isQualified bool) {
	var route fastpath.Route
	if isQualified {
		route, isQualified = attached.getRouteLocked(f)
	}
	if isQualified && f.slot == nil {
		f.slot = attached.plane.fastPath.AllocateSlot(attached.vm.VNI, attached.address, f.key)
	}
	if isQualified && f.slot != nil {
		f.slot.Arm(route, fastpath.Numbers{Gateway: f.gateway.Progress, Guest: f.guest.Progress})
		f.isArmed, f.armedGateway = true, route.Header.Incarnation
		return
	}
	f.freeSlot()
	if attached.connections.GetIncarnation(f.key) == 0 || attached.connections.IsClosed(f.key) {
		delete(attached.bypass.flows, f.key)
	}
}

func (f *flow) freeSlot() {
	if f.slot != nil {
		f.slot.Free()
		f.slot = nil
	}
}

// getRouteLocked reports whether the agent would do nothing but encapsulate and decapsulate the flow's in-order segments.
func (attached *Attachment) getRouteLocked(f *flow) (route fastpath.Route, isQualified bool) {
	plane, bypass, connections := attached.plane, &attached.bypass, &attached.connections
	if !f.gateway.isKnown || !f.guest.isKnown || !connections.IsSteady(f.key) || connections.IsFirstFlight(f.key, f.guest.Next) {
		return route, false
	}
	if !bypass.isAllowed || attached.needsEveryPacketLocked() || attached.retransmitter.cache.HasSegments(f.key) {
		return route, false
	}
	gateway := plane.Mesh.GetPeer(connections.GetIncarnation(f.key))
	if gateway == nil || !bypass.isRouted(gateway.Incarnation) {
		return route, false
	}
	endpoint := gateway.GetDataEndpoint(f.key.GatewayPort)
	return fastpath.Route{
		Key: f.key, GuestAddress: attached.address, Gateway: endpoint, Port: bypass.port,
		Header:   tunnel.Header{VNI: attached.vm.VNI, VM: attached.vm.ID, Epoch: model.Epoch(attached.epoch.Load()), Incarnation: gateway.Incarnation},
		InnerMTU: plane.getInnerMTU(pathKey{gateway.Incarnation, endpoint.Port()}),
		GuestMAC: bypass.device.GetGuestMAC(), AgentMAC: bypass.device.GetAgentMAC(),
	}, true
}

// needsEveryPacketLocked reports whether the guest has a rate limit or a lossPeriod of its own.
func (attached *Attachment) needsEveryPacketLocked() bool {
	return attached.rateLimits.hasLimits.Load() || attached.plane.getUptime() < attached.retransmitter.lossUntil
}
