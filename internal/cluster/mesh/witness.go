package mesh

import (
	"log/slog"
	"net"
	"net/netip"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// ServeVerdictQueries answers clients' verdict and session queries on socket, until it is closed. cookieKey is
// nil unless the node is a gateway.
func (mesh *Mesh) ServeVerdictQueries(socket *tunnel.Socket, cookieKey *frame.CookieKey) {
	socket.NewReceiver(receiveBatchSize).Run(func(source netip.AddrPort, datagram []byte) {
		// Only a padded query may draw a datagram.
		if query, ok := frame.ParseSessionQuery(datagram); ok && len(datagram) == frame.QuerySize {
			if encoded := mesh.answerSessionQuery(query); encoded != nil {
				socket.Send(source, encoded)
			}
			return
		}
		subject, ok := frame.ParseVerdictQuery(datagram)
		if !ok {
			return
		}
		answer := mesh.buildVerdictAnswer(subject)
		answer.ClientAddress = source.Addr().String()
		// A client takes the cookie for a heartbeat. It has no room for an IPv6 address.
		if cookieKey != nil && source.Addr().Is4() && subject == mesh.identity.Incarnation && !mesh.MayBeSuspected() {
			cookie := cookieKey.IssueCookie(source)
			answer.HeartbeatCookie = cookie[:]
		}
		if encoded := encodeVerdictAnswer(answer); encoded != nil {
			socket.Send(source, encoded)
		}
	}, nil)
}

// AnswerStreamQuery returns the answer to the first bytes of a TCP connection, or nil if they are not a query.
func (mesh *Mesh) AnswerStreamQuery(input []byte, source net.Addr) []byte {
	if query, ok := frame.ParseSessionQuery(input); ok {
		return frame.EncodeStreamAnswer(mesh.answerSessionQuery(query))
	}
	subject, ok := frame.ParseStreamQuery(input)
	if !ok {
		return nil
	}
	answer := mesh.buildVerdictAnswer(subject)
	answer.ClientAddress, _, _ = net.SplitHostPort(source.String())
	return frame.EncodeStreamAnswer(encodeVerdictAnswer(answer))
}

// SetSibling names the other process of a running upgrade in place, or takes zero. If both have one client port, either may get
// a client's query, and the successor attaches the sessions of both. So each answers in the other's name while it hears
// that one: a client takes any other witness at its gateway's endpoint for proof that the gateway has ended.
func (mesh *Mesh) SetSibling(id model.IncarnationID) { mesh.sibling.Store(uint64(id)) }

func (mesh *Mesh) buildVerdictAnswer(subject model.IncarnationID) *ovgatev1.VerdictAnswer {
	witness := mesh.identity.Incarnation
	if uint64(subject) == mesh.sibling.Load() {
		if peer := mesh.GetPeer(subject); mesh.IsHeard(peer) && peer.Registration.ClientEndpoint == mesh.self.ClientEndpoint {
			witness = subject
		}
	}
	mesh.mutex.RLock()
	silence := mesh.monitor.GetSilence(subject, mesh.getTime())
	mesh.mutex.RUnlock()
	verdict := mesh.GetVerdict(subject)
	transferCount := mesh.getReceivedTransferCount(subject)
	return &ovgatev1.VerdictAnswer{
		Incarnation: uint64(subject),
		Verdict:     verdict,
		Witness:     uint64(witness),
		SilenceMs:   uint32(silence.Milliseconds()),

		TransferCount:        transferCount,
		IsTransferCountFinal: verdict != nil && mesh.isBelowTransferLimit(subject, transferCount+1),
	}
}

// encodeVerdictAnswer returns nil if answer is too large.
func encodeVerdictAnswer(answer *ovgatev1.VerdictAnswer) []byte {
	encoded, err := frame.EncodeVerdictAnswer(answer)
	if err != nil {
		slog.Error("verdict query not answered", "error", err)
		return nil
	}
	return encoded
}
