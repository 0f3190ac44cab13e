package host

import (
	"context"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// updateTable runs apply under Agent.mutex, and then performs what the table has decided.
func (agent *Agent) updateTable(apply func(now time.Time)) {
	agent.mutex.Lock()
	issuedCount := agent.table.GetIssuedCount()
	apply(time.Now())
	updates, hasIssued := agent.table.TakeUpdates(), agent.table.GetIssuedCount() != issuedCount
	if hasIssued {
		agent.plane.UpdateEpochs(agent.table)
	}
	agent.mutex.Unlock()
	agent.sendUpdates(updates)
	if slices.ContainsFunc(updates, func(update placement.Update) bool {
		return update.Cause == ovgatev1.LocationCause_LOCATION_CAUSE_ANNOUNCEMENT
	}) {
		agent.announcerSignal.Notify()
	}
	if hasIssued {
		agent.reporterSignal.Notify()
	}
}

func (agent *Agent) sendUpdates(updates []placement.Update) {
	for _, update := range updates {
		message := &ovgatev1.LocationUpdate{Location: wire.EncodeClaim(update.Claim), Cause: update.Cause, RequestsGrants: update.RequestsGrants, Optional: update.IsOptional}
		agent.mesh.Send(agent.mesh.GetPeer(update.Gateway), &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_LocationUpdate{LocationUpdate: message}})
		agent.metrics.countUpdate(update.Cause)
	}
}

func (agent *Agent) sendUnknownVM(gateway *mesh.Peer, id model.VMID) {
	agent.mesh.Send(gateway, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_UnknownVm{UnknownVm: &ovgatev1.UnknownVM{VmId: id[:]}}})
}

// runAnnouncer repeats the announcements that gateways have not acknowledged.
func (agent *Agent) runAnnouncer(ctx context.Context) {
	for next := (time.Time{}); agent.announcerSignal.WaitUntil(ctx, next); {
		agent.mutex.Lock()
		next = agent.table.RepeatAnnouncements(time.Now())
		updates := agent.table.TakeUpdates()
		agent.mutex.Unlock()
		agent.sendUpdates(updates)
	}
}

// handleGatewayHeartbeat takes nil from a gateway of 19bcf43.
func (agent *Agent) handleGatewayHeartbeat(gateway *mesh.Peer, message *ovgatev1.FeedStatus) {
	status := placement.OlderGatewayStatus
	if message != nil {
		status = placement.GatewayStatus{HasCurrentFeed: message.Current, FeedTime: agent.mesh.GetFeedTime(message), RepeatLimit: int(message.RepeatLimit), IsHostLate: message.HostLate}
	}
	agent.updateTable(func(now time.Time) { agent.table.HandleHeartbeat(now, gateway.Incarnation, status) })
}

// handleMessage processes an authenticated message.
func (agent *Agent) handleMessage(sender *mesh.Peer, message *ovgatev1.MeshMessage) {
	if query := message.GetRebootQuery(); query != nil && sender.Role == ovgatev1.Role_ROLE_CONTROL {
		agent.answerRebootQuery(sender, query)
		return
	}
	if query := message.GetInventoryQuery(); query != nil && sender.Role == ovgatev1.Role_ROLE_CONTROL {
		agent.answerInventoryQuery(sender, query)
		return
	}
	if query := message.GetGuestQuery(); query != nil && sender.Role == ovgatev1.Role_ROLE_CONTROL {
		agent.answerGuestSearch(sender, query)
		return
	}
	if sender.Role == ovgatev1.Role_ROLE_HOST && (agent.handleGrantMessage(sender, message) || agent.handleGuestMessage(sender, message) ||
		agent.handleReplayMessage(sender, message) || agent.domains.HandleMessage(sender, message)) {
		return
	}
	if sender.Role == ovgatev1.Role_ROLE_GATEWAY {
		switch body := message.Body.(type) {
		case *ovgatev1.MeshMessage_LocationAck:
			if agent.handleLocationAck(sender, body.LocationAck) == nil {
				return
			}
		case *ovgatev1.MeshMessage_FallbackAck:
			agent.domains.HandleFallbackAck(sender.Incarnation, body.FallbackAck)
			return
		case *ovgatev1.MeshMessage_FallbackGrant:
			agent.goroutines.Go(func() { agent.domains.ApplyFallbackGrant(body.FallbackGrant) })
			return
		case *ovgatev1.MeshMessage_SessionClaims:
			if agent.handleSessionClaims(sender, body.SessionClaims) {
				return
			}
		case *ovgatev1.MeshMessage_FailoverQuery:
			if agent.handleFailoverQuery(sender, body.FailoverQuery) {
				return
			}
		case *ovgatev1.MeshMessage_HolderDenial:
			if agent.handleHolderDenial(sender, body.HolderDenial) {
				return
			}
		case *ovgatev1.MeshMessage_AddressReply:
			agent.handleAddressReply(body.AddressReply)
			return
		case *ovgatev1.MeshMessage_RateLimit:
			if agent.plane.ApplyRateLimit(sender, body.RateLimit) == nil {
				return
			}
		case *ovgatev1.MeshMessage_LocationProbe:
			if id, err := model.DecodeVMID(body.LocationProbe.VmId); err == nil {
				agent.answerProbe(sender, id)
				return
			}
		}
	}
	agent.plane.CountDrops("control_unexpected", 1)
}

func (agent *Agent) answerProbe(gateway *mesh.Peer, id model.VMID) {
	var isKnown bool
	agent.updateTable(func(now time.Time) { isKnown = agent.table.HandleProbe(now, gateway.Incarnation, id) })
	if !isKnown {
		agent.sendUnknownVM(gateway, id)
	}
}
