package mesh

import (
	"log/slog"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/liveness"
	"github.com/ovgate/ovgate/internal/model"
)

func (mesh *Mesh) newHeartbeat(replyRequested bool) *ovgatev1.MeshMessage {
	heartbeat := &ovgatev1.Heartbeat{ReplyRequested: replyRequested, StoredAddresses: mesh.storedAddresses.Load(), TransferCount: mesh.GetTransferCount()}
	return &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_Heartbeat{Heartbeat: heartbeat}}
}

func (mesh *Mesh) performActions(actions []liveness.Action) {
	for _, action := range actions {
		message := &ovgatev1.MeshMessage{}
		switch action.Kind {
		case liveness.IssueVerdict:
			mesh.issueQuorumVerdict(action.Subject)
			continue
		case liveness.SendHeartbeat, liveness.SendHeartbeatRequest:
			message = mesh.newHeartbeat(action.Kind == liveness.SendHeartbeatRequest)
			message.GetHeartbeat().LacksMajority = action.LacksMajority
			message.GetHeartbeat().CheckIndex = action.CheckIndex
		case liveness.SendSilenceQuery:
			query := &ovgatev1.SilenceQuery{Incarnation: uint64(action.Subject), AskedAtNs: int64(mesh.getTime())}
			message.Body = &ovgatev1.MeshMessage_SilenceQuery{SilenceQuery: query}
		case liveness.SendVerdictQuery:
			message = newVerdictQuery(action.Subject)
		}
		if peer := mesh.GetPeer(action.To); peer != nil {
			if action.Kind == liveness.SendHeartbeatRequest {
				mesh.fillFeedStatus(message.GetHeartbeat(), peer, action.SparesHost)
			} else if action.Kind == liveness.SendHeartbeat && peer.Role == ovgatev1.Role_ROLE_GATEWAY {
				message.GetHeartbeat().LinkHealth = mesh.linkHealth.Load()
			}
			mesh.sendMessage(mesh.getSocket(action.Port), peer, peer.Endpoint, message)
		}
	}
}

// handleLiveness reports whether message belongs to the liveness protocol.
func (mesh *Mesh) handleLiveness(sender *Peer, message *ovgatev1.MeshMessage) bool {
	switch body := message.Body.(type) {
	case *ovgatev1.MeshMessage_Challenge:
		if body.Challenge.Nonce != 0 {
			mesh.Send(sender, newChallenge(0, body.Challenge.Nonce))
		} else if mesh.callbacks.ProbeAnswered != nil {
			mesh.callbacks.ProbeAnswered(sender, body.Challenge.Echo)
		}
	case *ovgatev1.MeshMessage_SilenceQuery:
		mesh.answerSilenceQuery(sender, body.SilenceQuery)
	case *ovgatev1.MeshMessage_SilenceConfirmation:
		confirmation := body.SilenceConfirmation
		mesh.recordAnswer(sender, liveness.Answer{
			Subject: model.IncarnationID(confirmation.Incarnation), AskedAt: time.Duration(confirmation.AskedAtNs),
			IsConfirmation: true, IsNewNode: confirmation.NewNode,
		})
	case *ovgatev1.MeshMessage_SilenceObjection:
		objection := body.SilenceObjection
		mesh.recordAnswer(sender, liveness.Answer{
			Subject: model.IncarnationID(objection.Incarnation), AskedAt: time.Duration(objection.AskedAtNs),
			IsObjection: true, Silence: time.Duration(objection.SilenceNs),
		})
	case *ovgatev1.MeshMessage_VerdictQuery:
		mesh.sendVerdict(sender, model.IncarnationID(body.VerdictQuery.Incarnation))
	case *ovgatev1.MeshMessage_Verdict:
		if err := mesh.AddVerdict(body.Verdict); err != nil {
			slog.Warn("verdict refused", "sender", sender.Name, "error", err)
		}
		mesh.recordConfirmation(sender, body.Verdict)
	default:
		return false
	}
	return true
}

func (mesh *Mesh) answerSilenceQuery(sender *Peer, query *ovgatev1.SilenceQuery) {
	subject := model.IncarnationID(query.Incarnation)
	// If the verdict's signature is no longer valid, the sender needs a quorum for a new one.
	answer := liveness.Answer{IsConfirmation: true}
	if known := mesh.GetVerdict(subject); known == nil {
		mesh.mutex.RLock()
		answer, _ = mesh.monitor.AnswerQuery(subject, time.Duration(query.AskedAtNs), mesh.getTime())
		mesh.mutex.RUnlock()
	} else if _, err := mesh.credentials.CheckCertificate(known.Certificate); err == nil {
		mesh.Send(sender, newVerdictMessage(known))
		return
	}
	if answer.IsObjection {
		objection := &ovgatev1.SilenceObjection{Incarnation: query.Incarnation, AskedAtNs: query.AskedAtNs, SilenceNs: int64(answer.Silence)}
		mesh.Send(sender, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_SilenceObjection{SilenceObjection: objection}})
	}
	if answer.IsConfirmation {
		confirmation := &ovgatev1.SilenceConfirmation{Incarnation: query.Incarnation, AskedAtNs: query.AskedAtNs, NewNode: answer.IsNewNode}
		mesh.Send(sender, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_SilenceConfirmation{SilenceConfirmation: confirmation}})
	}
}

func (mesh *Mesh) recordAnswer(sender *Peer, answer liveness.Answer) {
	mesh.mutex.Lock()
	actions := mesh.monitor.RecordAnswer(sender.Incarnation, answer, mesh.getTime())
	mesh.mutex.Unlock()
	mesh.performActions(actions)
}

func (mesh *Mesh) issueQuorumVerdict(subject model.IncarnationID) {
	suspect := mesh.GetPeer(subject)
	if suspect == nil {
		return // Another node's verdict has just arrived.
	}
	slog.Warn("issuing a verdict: a quorum confirms the silence", "gateway", suspect.Name, "incarnation", subject)
	if err := mesh.IssueVerdict(suspect.Registration, false); err != nil {
		slog.Error("verdict not issued", "error", err)
	}
}

// MayBeSuspected reports whether the nodes that this gateway does not hear could issue a verdict on it.
func (mesh *Mesh) MayBeSuspected() bool { return mesh.mayBeSuspected.Load() }

// IsNewlyCutOff reports whether the nodes that have just fallen silent suffice for MayBeSuspected.
func (mesh *Mesh) IsNewlyCutOff() bool { return mesh.isNewlyCutOff.Load() }

// MayBecomeSuspected reports whether MayBeSuspected can hold within a second.
func (mesh *Mesh) MayBecomeSuspected() bool { return mesh.mayBecomeSuspected.Load() }

func describeNode(registration *ovgatev1.Registration) liveness.Node {
	return liveness.Node{
		ID: model.IncarnationID(registration.Incarnation), Role: registration.Role, Name: registration.Name,
		MemberCount: int(registration.MemberCount), DataPortCount: len(registration.DataPorts),
	}
}
