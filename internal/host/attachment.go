package host

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/host/conntrack"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/packet"
)

// attachment is one stay of a running VM on this host, from Attach, Resume or Abort to Pause or Delete.
type attachment struct {
	agent   *Agent
	vm      VM
	address packet.Address
	// epoch stamps outgoing packets.
	epoch atomic.Uint64

	// pending belongs to the goroutine that receives from the tunnel.
	pending []inboundPacket

	// checkedVerdictCount and resetAt belong to runResetter.
	checkedVerdictCount uint64
	resetAt             time.Time

	// deliveryMutex serializes the writes to device, which is nil after disconnect.
	deliveryMutex sync.Mutex
	device        device
	output        [][]byte

	mutex         sync.Mutex
	connections   conntrack.Table
	retransmitter retransmitter
}

// inboundPacket is a packet from a live gateway.
type inboundPacket struct {
	packet.Packet
	vni         model.VNI
	isForwarded bool
	// isFromGuest marks a packet of bufferOverdueSegment, which is never delivered to the guest.
	isFromGuest bool
	gateway     model.IncarnationID
}

func (agent *Agent) listAttachments() []*attachment {
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	return slices.Collect(maps.Values(agent.attachments))
}

// changesConnection reports whether a segment with flags matters to conntrack even when it directly
// follows another segment of its connection.
func changesConnection(flags header.TCPFlags) bool {
	return flags.Intersects(header.TCPFlagSyn | header.TCPFlagFin | header.TCPFlagRst)
}

// deliverLocked checks packets against the VM, tracks their connections and gives them to the guest.
// The caller holds deliveryMutex.
func (attached *attachment) deliverLocked(packets []inboundPacket) {
	metrics := attached.agent.metrics
	var (
		previousKey    conntrack.Key
		newConnections []byte
		byteCount      int
	)
	attached.mutex.Lock()
	for index := range packets {
		inbound := &packets[index]
		switch {
		case inbound.vni != attached.vm.VNI:
			metrics.countDrops("wrong_vni", 1)
			continue
		case inbound.Destination != attached.address:
			metrics.countDrops("wrong_address", 1)
			continue
		case inbound.TCP != nil:
			key := conntrack.Key{Gateway: inbound.Source, GatewayPort: inbound.TCP.SourcePort(), GuestPort: inbound.TCP.DestinationPort()}
			if flags := inbound.TCP.Flags(); key != previousKey || changesConnection(flags) {
				isSYN, sequence := flags.Contains(header.TCPFlagSyn), seqnum.Value(inbound.TCP.SequenceNumber())
				if isSYN && attached.connections.IsOldSYN(key, sequence, inbound.isForwarded) {
					metrics.countDrops("old_syn", 1)
					continue
				}
				inbound.ClampMSS(attached.agent.innerMTU)
				if attached.connections.TrackInbound(key, inbound.gateway, flags) {
					newConnections = conntrack.AppendConnection(newConnections, key, inbound.gateway)
				}
				if isSYN {
					attached.connections.TrackSYN(key, sequence)
				}
			}
			previousKey = key
			attached.inspectAckLocked(key, &inbound.Packet)
		}
		attached.output = append(attached.output, inbound.Data)
		byteCount += len(inbound.Data)
	}
	attached.mutex.Unlock()
	attached.agent.state.AddConnections(attached.vm.ID, newConnections)
	metrics.inbound.countTraffic(len(attached.output), byteCount)
	attached.writeOutputLocked()
}

// deliverSegments gives the guest segments that the agent has generated.
func (attached *attachment) deliverSegments(segments []packet.EmptySegment) {
	attached.deliveryMutex.Lock()
	defer attached.deliveryMutex.Unlock()
	for _, segment := range segments {
		data := segment.Encode()
		attached.output = append(attached.output, data[:])
	}
	attached.writeOutputLocked()
}

func (attached *attachment) writeOutputLocked() {
	if attached.device == nil {
		// The gateway retransmits at the resume.
		attached.agent.metrics.countDrops("port_disconnected", len(attached.output))
	} else if len(attached.output) > 0 {
		attached.agent.metrics.countDrops("port_refused", attached.device.Write(attached.output))
	}
	clear(attached.output)
	attached.output = attached.output[:0]
}

// disconnectPort ends the deliveries, and sends what the guest has emitted.
func (attached *attachment) disconnectPort() {
	attached.deliveryMutex.Lock()
	device := attached.device
	attached.device = nil
	attached.deliveryMutex.Unlock()
	if device == nil {
		return
	}
	if err := device.Close(); err != nil {
		attached.agent.logger.Warn("port not closed", "vm", attached.vm.ID, "error", err)
	}
	attached.closeRetransmitter()
}

// removeClosedConnections keeps a web server's tens of thousands of them out of a handoff. The
// destination would take them in while the resumes of its other VMs wait.
func (attached *attachment) removeClosedConnections() {
	// closingTime covers the retransmissions of a FIN.
	const closingTime = 2 * time.Second
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	attached.connections.RemoveClosed(attached.agent.getUptime() - closingTime)
}

func (attached *attachment) encodeConnections() []byte {
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	return attached.connections.Encode()
}

func (attached *attachment) getConnectionCount() int {
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	return attached.connections.Len()
}
