package datapath

import (
	"sync"

	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/host/datapath/replay"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// maxHostReplaySize bounds the bytes that a host keeps for the failovers of all its guests.
const maxHostReplaySize = 512 << 20

func (plane *Plane) getFreeReplaySize() int { return maxHostReplaySize - int(plane.replaySize.Load()) }

func describeSegment(described *packet.Packet) replay.Segment {
	tcp := described.TCP
	return replay.Segment{
		Sequence: seqnum.Value(tcp.SequenceNumber()), Acknowledgment: seqnum.Value(tcp.AckNumber()), Flags: tcp.Flags(),
		Window: tcp.WindowSize(), Timestamp: described.GetTimestampValue(), Payload: tcp.Payload(),
	}
}

func (attached *Attachment) trackGatewayReplayLocked(key conntrack.Key, inbound *inboundPacket) {
	segment := describeSegment(&inbound.Packet)
	attached.connections.TrackGatewayReplay(key, &segment, inbound.mark)
	attached.countReplaySizeLocked()
	attached.requestQueriesLocked()
}

// trackGuestReplay precedes the packet's transmission, so that no gateway acknowledges a byte without a copy.
func (attached *Attachment) trackGuestReplay(key conntrack.Key, outbound *packet.Packet) {
	segment := describeSegment(outbound)
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	attached.connections.TrackGuestReplay(key, &segment, attached.plane.getFreeReplaySize())
	attached.countReplaySizeLocked()
}

// countReplaySizeLocked follows each change of the records. Those of a disconnected VM do not count.
func (attached *Attachment) countReplaySizeLocked() {
	size := attached.connections.GetReplaySize()
	if attached.retransmitter.isClosed {
		size = 0
	}
	if size != attached.replaySize {
		attached.plane.replaySize.Add(int64(size - attached.replaySize))
		attached.replaySize = size
	}
}

// EncodeReplayRecords returns the records for the handoff of a disconnected VM.
func (attached *Attachment) EncodeReplayRecords() []*ovgatev1.ReplayRecord {
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	return attached.connections.EncodeReplays(attached.plane.getUptime())
}

// GetProcess returns GuestState.Process.
func (attached *Attachment) GetProcess() string { return attached.process }

// DescribeReplays reports whether any connection may have a record, and whether EncodeReplayRecords may omit bytes.
func (attached *Attachment) DescribeReplays() (hasReplays, exceedsHandoff bool) {
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	isAwaiting := attached.connections.IsAwaitingReplays()
	return isAwaiting || attached.connections.HasReplays(), isAwaiting || attached.connections.ExceedsHandoff()
}

// IsAwaitingReplays is true from GuestState.AwaitsReplays until EndReplayWait, also after Disconnect.
func (attached *Attachment) IsAwaitingReplays() bool {
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	return attached.connections.IsAwaitingReplays()
}

// CaptureReplays follows Disconnect. Its result encodes the final records at the first call, so that no pause waits for that.
func (attached *Attachment) CaptureReplays() (encode func() []byte) {
	now := attached.plane.getUptime()
	return sync.OnceValue(func() []byte {
		attached.mutex.Lock()
		defer attached.mutex.Unlock()
		return attached.connections.EncodeFinalReplays(now)
	})
}

// AddFinalReplays is conntrack.Table.AddFinalReplays after GuestState.AwaitsReplays.
func (attached *Attachment) AddFinalReplays(encoded []byte) (rest []byte) {
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	rest = attached.connections.AddFinalReplays(encoded, attached.plane.getFreeReplaySize(), attached.plane.getUptime())
	if len(rest) < len(encoded) {
		attached.applyHeldNoticesLocked()
	}
	attached.countReplaySizeLocked()
	return rest
}

// EndReplayWait follows the last AddFinalReplays, whose records may have added connections.
func (attached *Attachment) EndReplayWait() {
	attached.mutex.Lock()
	attached.connections.EndReplayWait()
	hasReplays := attached.connections.HasReplays() && !attached.retransmitter.isClosed
	attached.mutex.Unlock()
	if hasReplays {
		attached.plane.State.AddConnections(attached.vm.ID, attached.EncodeConnections())
		attached.plane.HandleVerdict()
		attached.subscribeGateways(attached.listGateways())
	}
}

func (plane *Plane) hasVerdict(gateway model.IncarnationID) bool {
	return plane.Mesh.GetVerdict(gateway) != nil
}

// QueryFailover answers a query about the VM id at epoch, with up to limit of the guest's bytes.
func (plane *Plane) QueryFailover(id model.VMID, epoch model.Epoch, query model.FailoverQuery, limit int) (result model.FailoverResult, data []byte) {
	result = plane.decideFailover(id, func(attached *Attachment) model.FailoverResult {
		result := attached.connections.QueryFailover(query, epoch, attached.Epoch(), plane.hasVerdict)
		if result.Outcome == model.FailoverAvailable && result.Size > 0 {
			data = attached.connections.ReadReplay(query, limit)
		}
		return result
	})
	return result, data
}

// CommitFailover decides on the commit of gateway for the VM id at epoch. The gateway's ordinary claim follows a grant.
func (plane *Plane) CommitFailover(gateway model.IncarnationID, id model.VMID, epoch model.Epoch, query model.FailoverQuery, commit model.FailoverCommit) model.FailoverResult {
	return plane.decideFailover(id, func(attached *Attachment) model.FailoverResult {
		result, encoded := attached.connections.CommitFailover(gateway, query, commit, epoch, attached.Epoch(), plane.hasVerdict)
		if encoded != nil {
			attached.retransmitter.cache.Remove(query.Connection)
			plane.State.AddConnections(id, encoded)
		}
		return result
	})
}

// decideFailover calls decide under the locks of decideClaims, unless the VM does not run here.
func (plane *Plane) decideFailover(id model.VMID, decide func(*Attachment) model.FailoverResult) model.FailoverResult {
	result := model.FailoverResult{Outcome: model.FailoverNotRunning}
	attached := plane.GetAttachment(id)
	if attached == nil {
		return result
	}
	attached.deliveryMutex.Lock()
	defer attached.deliveryMutex.Unlock()
	if attached.device == nil {
		return result
	}
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	result = decide(attached)
	attached.countReplaySizeLocked()
	attached.requestQueriesLocked()
	return result
}
