package host

import (
	"context"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

func (agent followerAgent) FindLocation(ctx context.Context, id model.VMID) (model.Location, error) {
	return agent.findLocation(ctx, id)
}

func (agent followerAgent) RequestGrant(id model.VMID, runID []byte) {
	agent.mutex.Lock()
	owner, isRefused := agent.table.FindRefusingOwner(id)
	agent.mutex.Unlock()
	if !isRefused {
		return
	}
	agent.mesh.SendTo(owner.Endpoint, newGrantRequest(id, runID))
	if len(runID) > 0 {
		for _, gateway := range agent.mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY) {
			agent.mesh.Send(gateway, newGrantRequest(id, nil))
		}
	}
}

func newGrantRequest(id model.VMID, runID []byte) *ovgatev1.MeshMessage {
	return &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_GrantRequest{GrantRequest: &ovgatev1.GrantRequest{VmId: id[:], RunId: runID}}}
}

// handleGrantMessage reports whether message, from a host, is a request for a grant or its answer. It does not block.
func (agent *Agent) handleGrantMessage(sender *mesh.Peer, message *ovgatev1.MeshMessage) bool {
	switch body := message.Body.(type) {
	case *ovgatev1.MeshMessage_GrantRequest:
		id, err := model.DecodeVMID(body.GrantRequest.GetVmId())
		if err == nil {
			agent.goroutines.Go(func() { agent.answerGrantRequest(sender, id, body.GrantRequest.GetRunId()) })
		}
		return err == nil
	case *ovgatev1.MeshMessage_RequestedGrant:
		grant, err := wire.DecodeGrant(body.RequestedGrant)
		if err != nil || grant.From != sender.Name {
			return false
		}
		var isApplied bool
		if agent.updateTable(func(now time.Time) { isApplied = agent.table.ApplyRequestedGrant(now, grant) }); isApplied {
			agent.logger.Info("the previous host has granted a refused VM", "vm", grant.VM, "host", sender.Name, "epoch", grant.Epoch)
		}
		return true
	}
	return false
}

func (agent *Agent) answerGrantRequest(requester *mesh.Peer, id model.VMID, runID []byte) {
	grant, err := agent.followers.SignRequestedGrant(requester.Name, id, runID)
	if err != nil {
		agent.logger.Debug("a request for a grant was refused", "host", requester.Name, "error", err)
		return
	}
	agent.mesh.Send(requester, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_RequestedGrant{RequestedGrant: wire.EncodeGrants(grant)[0]}})
}
