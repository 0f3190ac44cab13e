package datapath

import (
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// ApplyClaims decides on the claims of gateway for the VM id at epoch. When it returns, the guest receives no
// further packet of a granted connection's previous holder. hasNewAddress reports a change of ListClaimedAddresses.
func (plane *Plane) ApplyClaims(gateway model.IncarnationID, id model.VMID, epoch model.Epoch, claims []model.SessionClaim) (results []model.ClaimResult, hasNewAddress bool) {
	for _, claim := range claims {
		hasNewAddress = plane.claimants.addClaim(id, gateway, claim) || hasNewAddress
		results = append(results, model.ClaimResult{Claim: claim, Outcome: model.ClaimNotRunning})
	}
	if attached := plane.GetAttachment(id); attached != nil {
		attached.decideClaims(gateway, epoch, results)
	}
	for _, result := range results {
		plane.claimants.applyResult(id, result)
		plane.metrics.countClaim(result.Outcome)
	}
	return results, hasNewAddress
}

// decideClaims replaces results, unless the VM is disconnected.
func (attached *Attachment) decideClaims(gateway model.IncarnationID, epoch model.Epoch, results []model.ClaimResult) {
	// This lock orders a grant after each delivery that has passed the previous fence, and before a handoff's encoding.
	attached.deliveryMutex.Lock()
	defer attached.deliveryMutex.Unlock()
	if attached.device == nil {
		return
	}
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	var changes []byte
	var held heldFlows
	defer func() { attached.releaseFlowsLocked(held) }()
	for index, pending := range results {
		key := pending.Claim.Connection
		attached.holdFlowLocked(key, &held)
		previousHolder := attached.connections.GetIncarnation(key)
		result, encoded := attached.connections.ApplyClaim(gateway, pending.Claim.ApplyVerdicts(attached.plane.hasVerdict), epoch, attached.Epoch())
		if result.Outcome == model.ClaimGranted && previousHolder != gateway {
			// Copies would reach the successor one at a time, and each of its ACKs would restart the guest's timer.
			attached.retransmitter.cache.Remove(key)
		}
		results[index], changes = result, append(changes, encoded...)
	}
	attached.plane.State.AddConnections(attached.vm.ID, changes)
	attached.requestQueriesLocked()
}

// getConnectionKey takes a gateway's segment or ICMP message.
func getConnectionKey(inbound *packet.Packet) conntrack.Key {
	if inbound.TCP != nil {
		return getInboundKey(inbound)
	}
	key := conntrack.Key{Gateway: inbound.Source}
	key.GuestPort, key.GatewayPort = inbound.GetQuotedPorts()
	return key
}

// admitInboundLocked reports whether inbound is from its connection's holder, and appends to changes for the state file.
func (attached *Attachment) admitInboundLocked(inbound *inboundPacket, changes *[]byte) bool {
	key := getConnectionKey(&inbound.Packet)
	var flags header.TCPFlags
	var sequence seqnum.Value
	if inbound.TCP != nil {
		flags, sequence = inbound.TCP.Flags(), seqnum.Value(inbound.TCP.SequenceNumber())
	}
	isAdmitted, encoded := attached.connections.AdmitInbound(key, inbound.gateway, inbound.isForeign, flags, sequence)
	*changes = append(*changes, encoded...)
	attached.requestQueriesLocked()
	return isAdmitted
}

// applyFenceLocked follows each assignment of liveIncarnation.
func (batch *outboundBatch) applyFenceLocked(key conntrack.Key) {
	var holder model.IncarnationID
	if holder, batch.isFenced = batch.attached.connections.GetHolder(key); batch.isFenced {
		batch.liveIncarnation = holder
	}
}

// getQuotedHolder is conntrack.Table.GetHolder for a guest's ICMP message.
func (attached *Attachment) getQuotedHolder(outbound *packet.Packet) (holder model.IncarnationID, isFenced bool) {
	key := conntrack.Key{Gateway: outbound.Destination}
	key.GatewayPort, key.GuestPort = outbound.GetQuotedPorts()
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	return attached.connections.GetHolder(key)
}

func (attached *Attachment) requestQueriesLocked() {
	if attached.connections.HasNewInquiry() && !attached.hasNewInquiry.Swap(true) {
		attached.plane.resetterSignal.Notify()
	}
}

// sendHolderQueries has the parameters and the second result of conntrack.Table.ListQueries.
func (attached *Attachment) sendHolderQueries(evidence Evidence, isRepetition bool) (isOpen bool) {
	attached.mutex.Lock()
	attached.hasNewInquiry.Store(false)
	queries, isOpen := attached.connections.ListQueries(evidence, isRepetition)
	attached.mutex.Unlock()
	peers := attached.plane.Mesh
	for _, query := range queries {
		for keys := range slices.Chunk(query.Connections, wire.MaxQueriedConnectionCount) {
			message := &ovgatev1.HolderQuery{VmId: attached.vm.ID[:], Epoch: uint64(attached.Epoch()), Round: query.Round}
			for _, key := range keys {
				message.Connections = append(message.Connections, wire.EncodeConnectionKey(key))
			}
			peers.Send(peers.GetPeer(query.Gateway), &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_HolderQuery{HolderQuery: message}})
		}
	}
	return isOpen
}

// ApplyDenial takes a gateway's answer to a query about the VM id at epoch.
func (plane *Plane) ApplyDenial(id model.VMID, epoch model.Epoch, denial conntrack.Query) {
	attached := plane.GetAttachment(id)
	// Each attachment counts its own rounds.
	if attached == nil || attached.Epoch() != epoch {
		return
	}
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	if attached.connections.ApplyDenial(denial) {
		attached.hasDenials.Store(true)
		plane.resetterSignal.Notify()
	}
}
