package host

import (
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// handleSessionClaims reports whether message is valid.
func (agent *Agent) handleSessionClaims(gateway *mesh.Peer, message *ovgatev1.SessionClaims) bool {
	id, claims, err := wire.DecodeSessionClaims(message)
	// No query would reach a holder without the capability, so a stale record could reset its session.
	if err != nil || !gateway.Registration.AdoptsSessions {
		return false
	}
	if notice := message.Notice; notice != nil {
		claim := model.SessionClaim{Connection: wire.DecodeConnectionKey(notice.Connection), Session: model.SessionID(notice.SessionId), Term: model.Term(notice.Term)}
		if successor := model.IncarnationID(notice.Successor); notice.IsCanceled {
			agent.plane.ForgetClaim(successor, id, claim)
		} else if agent.plane.ExpectClaim(successor, id, claim) {
			agent.updateGatewayAddresses()
		}
		return true
	}
	if notice := message.ReplayNotice; notice != nil {
		claim := model.SessionClaim{Connection: wire.DecodeConnectionKey(notice.Connection), Session: model.SessionID(notice.SessionId), Term: model.Term(notice.Term)}
		agent.plane.ApplyReplayNotice(gateway.Incarnation, id, claim, notice.HasEnded)
		return true
	}
	agent.updateTable(func(now time.Time) { agent.table.Subscribe(now, id, gateway.Incarnation) })
	results, hasNewAddress := agent.plane.ApplyClaims(gateway.Incarnation, id, model.Epoch(message.Epoch), claims)
	if hasNewAddress {
		agent.updateGatewayAddresses()
	}
	answer := &ovgatev1.ClaimResults{VmId: message.VmId, Epoch: message.Epoch}
	for _, result := range results {
		answer.Results = append(answer.Results, wire.EncodeClaimResult(result))
	}
	agent.mesh.Send(gateway, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_ClaimResults{ClaimResults: answer}})
	return true
}

func (agent *Agent) updateGatewayAddresses() {
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	agent.updateGatewayAddressesLocked(time.Now())
}

// handleHolderDenial reports whether message is valid.
func (agent *Agent) handleHolderDenial(gateway *mesh.Peer, message *ovgatev1.HolderDenial) bool {
	id, err := model.DecodeVMID(message.GetDenied().GetVmId())
	if err != nil {
		return false
	}
	for _, adopter := range message.Adopters {
		if !agent.mesh.IsKnown(model.IncarnationID(adopter)) {
			// That gateway has not been asked. The query is repeated until the agent knows it.
			return true
		}
	}
	denial := conntrack.Query{Gateway: gateway.Incarnation, Round: message.Denied.Round}
	for _, encoded := range message.Denied.Connections {
		denial.Connections = append(denial.Connections, wire.DecodeConnectionKey(encoded))
	}
	agent.plane.ApplyDenial(id, model.Epoch(message.Denied.Epoch), denial)
	return true
}
