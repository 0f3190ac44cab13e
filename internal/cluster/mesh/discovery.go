package mesh

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// discoveryPeerCount is the number of hosts, and of gateways, that one round of discovery asks.
const discoveryPeerCount = 4

// DiscoverGateways asks random hosts and gateways for the gateways that they hear and this node does
// not know. Each answer adds a peer. A restored store lacks the incarnations that started after its
// backup, and one that is cut off from the control nodes cannot introduce itself. The peers also send
// the verdicts that they have learned within verdictAge.
func (mesh *Mesh) DiscoverGateways(verdictAge time.Duration) {
	query := &ovgatev1.GatewayQuery{VerdictAgeMs: uint64(verdictAge.Milliseconds())}
	gateways := mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY)
	for _, gateway := range gateways {
		query.KnownIncarnations = append(query.KnownIncarnations, uint64(gateway.Incarnation))
	}
	for _, peers := range [][]*Peer{gateways, mesh.ListPeers(ovgatev1.Role_ROLE_HOST)} {
		for _, index := range rand.Perm(len(peers))[:min(len(peers), discoveryPeerCount)] {
			mesh.Send(peers[index], &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_GatewayQuery{GatewayQuery: query}})
		}
	}
}

// ListRecentVerdicts returns the verdicts that this node has learned less than age ago. A node learns
// old verdicts at its start, so it omits those that the store may have removed. That limit allows for hours of clock skew.
func (mesh *Mesh) ListRecentVerdicts(age time.Duration) (recent []*ovgatev1.Signed) {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	now, oldestUnix := mesh.getTime(), time.Now().Add(-max(age, VerdictRetention/2)).Unix()
	for _, stored := range mesh.verdicts {
		if now-stored.learnedAt < age && (stored.issuedUnix == 0 || stored.issuedUnix > oldestUnix) {
			recent = append(recent, stored.signed)
		}
	}
	return recent
}

// handleDiscovery reports whether message belongs to the discovery of gateways.
func (mesh *Mesh) handleDiscovery(sender *Peer, message *ovgatev1.MeshMessage) bool {
	switch body := message.Body.(type) {
	case *ovgatev1.MeshMessage_GatewayQuery:
		for _, gateway := range mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY) {
			if mesh.IsHeard(gateway) && !slices.Contains(body.GatewayQuery.KnownIncarnations, uint64(gateway.Incarnation)) {
				mesh.Send(sender, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_HeardGateway{HeardGateway: gateway.GetSigned()}})
			}
		}
		for _, signed := range mesh.ListRecentVerdicts(time.Duration(body.GatewayQuery.VerdictAgeMs) * time.Millisecond) {
			if sender.Role == ovgatev1.Role_ROLE_CONTROL {
				mesh.Send(sender, newVerdictMessage(signed))
			}
		}
	case *ovgatev1.MeshMessage_HeardGateway:
		// The registration of a host could be a replay, and would replace its silent successor.
		registration, err := mesh.credentials.VerifyRegistration(body.HeardGateway)
		if err == nil && registration.Role == ovgatev1.Role_ROLE_GATEWAY {
			_, err = mesh.AddRegistration(body.HeardGateway)
		}
		if err != nil {
			slog.Debug("discovered gateway refused", "sender", sender.Name, "error", err)
		}
	case *ovgatev1.MeshMessage_CertificateProof:
		if mesh.self.Role == ovgatev1.Role_ROLE_CONTROL {
			return false
		}
		mesh.relayCertificateProof(sender, message)
	default:
		return false
	}
	return true
}
