package mobility

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/test/harness"
)

// openFailoverSession returns an idle session on gateway-0, its ticket, and the endpoint of gateway-1.
func openFailoverSession(t *testing.T, cluster *harness.Cluster) (session *rawSession, request *ovgatev1.FailoverRequest, successor string) {
	config, err := client.LoadConfig(cluster.ConfigFile)
	requireSuccess(t, err)
	publicKey, key, _ := ed25519.GenerateKey(nil)
	session = &rawSession{t: t, config: config, key: key}
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		offers, err := cluster.NewControlClient("control-0", config.Token).RequestOffers(t.Context(), "web")
		for _, offer := range offers {
			if offer.Gateway == "gateway-0" {
				session.offer = offer
			} else {
				successor = offer.Endpoint
			}
		}
		if session.offer == nil || successor == "" {
			return fmt.Errorf("the broker makes %d offers, expected 2: %w", len(offers), err)
		}
		return nil
	})
	var opened ovgatev1.Opened
	session.conn = dialRaw(t, config, session.offer.Endpoint)
	answer := session.conn.exchangeMessage(frame.TypeOpen, &ovgatev1.Open{Ticket: session.offer.Ticket, AttachKey: publicKey, AllowsFailover: true})
	requireSuccess(t, proto.Unmarshal(answer.Payload, &opened))
	for answer.Type != frame.TypeFailoverTicket {
		answer, err = frame.ReadControl(session.conn, frame.TypeFailoverTicket, frame.TypeWitnesses, frame.TypeHeartbeat)
		requireSuccess(t, err)
	}
	session.id, request = opened.SessionId, &ovgatev1.FailoverRequest{Ticket: &ovgatev1.Signed{}, LostHolder: session.offer.Incarnation}
	requireSuccess(t, proto.Unmarshal(answer.Payload, request.Ticket))
	// The session's claim precedes this one's packets.
	cluster.OpenEchoSession("web", "gateway-0").Abort()
	return session, request, successor
}

func (session *rawSession) requestFailover(endpoint string, request *ovgatev1.FailoverRequest, counter uint64, alter func(rawConn, *ovgatev1.Attach)) frame.Frame {
	conn := dialRaw(session.t, session.config, endpoint)
	attach := session.signAttach(conn, session.key, counter)
	attach.Failover = proto.CloneOf(request)
	if alter != nil {
		alter(conn, attach)
	}
	return conn.exchangeMessage(frame.TypeAttach, attach)
}

func requireFinalRefusal(t *testing.T, name string, answer frame.Frame, expected string) {
	t.Helper()
	var denied ovgatev1.Denied
	if err := proto.Unmarshal(answer.Payload, &denied); answer.Type != frame.TypeDenied || err != nil || !denied.IsFinal || !strings.Contains(denied.FailoverError, expected) {
		t.Errorf("%s: the answer has type %d and payload %q, expected a final refusal with %q", name, answer.Type, answer.Payload, expected)
	}
}

// Such a session moves without a claim, so the agent's record still names its first gateway.
func TestClosedSessionThatHasMovedIsNotRecoveredAgain(t *testing.T) {
	t.Parallel()
	cluster := startFleet(t, 3)
	session, request, _ := openFailoverSession(t, cluster)
	cluster.RunOvgate("gateway", "drain", "gateway-2")
	_, err := session.conn.Write(frame.AppendOffset(nil, frame.TypeFin, 0))
	requireSuccess(t, err)
	for received := (frame.Frame{}); received.Type != frame.TypeEnd; {
		received, err = frame.ReadControl(session.conn, frame.TypeEnd, frame.TypeEndRequest, frame.TypeFin, frame.TypeAck, frame.TypeWitnesses, frame.TypeHeartbeat)
		requireSuccess(t, err)
	}
	retireGateway(t, cluster, "gateway-0")
	cluster.RunOvgate("gateway", "undrain", "gateway-2")
	request.HasSentFin = true
	var answer frame.Frame
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		var denied ovgatev1.Denied
		answer = session.requestFailover(cluster.GetNodeFlag("gateway-2", "listen"), request, 1, nil)
		if answer.Type == frame.TypeDenied && proto.Unmarshal(answer.Payload, &denied) == nil && !denied.IsFinal {
			return fmt.Errorf("gateway-2 defers the failover: %s", denied.FailoverError)
		}
		return nil
	})
	requireFinalRefusal(t, "moved session", answer, "before its exit")
	session.attachAt(cluster.GetNodeFlag("gateway-1", "listen"), 2)
}

func TestOnlyTheOwnerRecoversASessionOfADeadGateway(t *testing.T) {
	t.Parallel()
	cluster := startFleet(t, 2)
	session, request, successor := openFailoverSession(t, cluster)
	deleted, deletedRequest, _ := openFailoverSession(t, cluster)
	cluster.RunOvgate("session", "delete", fmt.Sprintf("%016x", deleted.id))

	withoutVerdict := proto.CloneOf(request)
	withoutVerdict.LostHolder = 0
	if answer := session.requestFailover(successor, withoutVerdict, 1, nil); answer.Type != frame.TypeRedirect {
		t.Errorf("the answer while the holder runs has type %d, expected Redirect", answer.Type)
	}

	cluster.RunSim("node", "kill", "gateway-0")
	recorded := session.signAttach(dialRaw(t, session.config, successor), session.key, 2)
	thiefPublicKey, thiefKey, _ := ed25519.GenerateKey(nil)
	signAsThief := func(conn rawConn, attach *ovgatev1.Attach) {
		requireSuccess(t, frame.SignAttach(attach, conn.ConnectionState(), thiefKey))
	}
	for name, test := range map[string]struct {
		alter    func(rawConn, *ovgatev1.Attach)
		expected string
	}{
		"stolen ticket":  {signAsThief, "Attach frame's signature"},
		"replayed frame": {func(_ rawConn, attach *ovgatev1.Attach) { attach.Signature = recorded.Signature }, "Attach frame's signature"},
		"no ticket":      {func(_ rawConn, attach *ovgatev1.Attach) { attach.Failover.Ticket = nil }, "verify"},
		"altered ticket": {func(conn rawConn, attach *ovgatev1.Attach) {
			var ticket ovgatev1.FailoverTicket
			requireSuccess(t, proto.Unmarshal(attach.Failover.Ticket.Payload, &ticket))
			ticket.Session.AttachKey = thiefPublicKey
			attach.Failover.Ticket.Payload, _ = proto.Marshal(&ticket)
			signAsThief(conn, attach)
		}, "invalid signature"},
		"other session": {func(conn rawConn, attach *ovgatev1.Attach) {
			attach.SessionId++
			requireSuccess(t, frame.SignAttach(attach, conn.ConnectionState(), session.key))
		}, "the ticket's session"},
		"excess credit": {func(_ rawConn, attach *ovgatev1.Attach) { attach.Download.CreditLimit = 1 << 40 }, "credit limit"},
	} {
		requireFinalRefusal(t, name, session.requestFailover(successor, request, 2, test.alter), test.expected)
	}
	if answer := session.requestFailover(successor, request, 2, nil); answer.Type != frame.TypeAttached {
		t.Errorf("the answer to the owner has type %d and payload %q, expected Attached", answer.Type, answer.Payload)
	}
	requireFinalRefusal(t, "deleted session", deleted.requestFailover(successor, deletedRequest, 1, nil), "no record")
}
