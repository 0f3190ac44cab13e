package mesh

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"log/slog"
	"slices"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// answerSessionQuery returns nil if the node cannot answer yet.
func (mesh *Mesh) answerSessionQuery(query frame.SessionQuery) []byte {
	answer := &ovgatev1.SessionAnswer{Witness: uint64(mesh.identity.Incarnation), KnowsHolder: query.Holder == mesh.identity.Incarnation || mesh.IsKnown(query.Holder)}
	if answer.IsBelowTransferLimit = mesh.isBelowTransferLimit(query.Holder, query.TransferLimit); answer.IsBelowTransferLimit {
		return encodeSessionAnswer(answer)
	}
	answer.TransferCount = mesh.getReceivedTransferCount(query.Holder)
	if trace := mesh.callbacks.TraceSessions; trace != nil {
		var isReady bool
		if answer.Traces, isReady = trace(query.SessionIDs); !isReady {
			return nil
		}
	}
	// The list follows the traces, so it has every gateway to which this one has passed a session.
	var gateways []*ovgatev1.GatewayAddress
	addGateway := func(registration *ovgatev1.Registration) {
		if registration.AdoptsSessions && registration.Incarnation != uint64(query.Holder) {
			gateways = append(gateways, &ovgatev1.GatewayAddress{Incarnation: registration.Incarnation, Endpoint: registration.ClientEndpoint})
		}
	}
	addGateway(mesh.self)
	for _, peer := range mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY) {
		addGateway(peer.Registration)
	}
	slices.SortFunc(gateways, func(a, b *ovgatev1.GatewayAddress) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	digest := fnv.New64a()
	for _, gateway := range gateways {
		digest.Write(binary.BigEndian.AppendUint64(nil, gateway.Incarnation))
	}
	answer.GatewayDigest, answer.GatewayCount = digest.Sum64(), uint32(len(gateways))
	if len(query.SessionIDs) == 0 {
		answer.Gateways = gateways[min(int(query.GatewayIndex), len(gateways)):]
	}
	return encodeSessionAnswer(answer)
}

// encodeSessionAnswer returns nil if answer is too large.
func encodeSessionAnswer(answer *ovgatev1.SessionAnswer) []byte {
	encoded, err := frame.EncodeSessionAnswer(answer)
	if err != nil {
		slog.Error("session query not answered", "error", err)
		return nil
	}
	return encoded
}
