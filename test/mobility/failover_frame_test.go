package mobility

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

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

// closeBothStreams leaves the session waiting for the client to confirm its result.
func (session *rawSession) closeBothStreams(request *ovgatev1.FailoverRequest) {
	_, err := session.conn.Write(frame.AppendOffset(nil, frame.TypeFin, 0))
	requireSuccess(session.t, err)
	for received := (frame.Frame{}); received.Type != frame.TypeEnd; {
		received, err = frame.ReadControl(session.conn, frame.TypeEnd, frame.TypeEndRequest, frame.TypeFin, frame.TypeAck, frame.TypeWitnesses, frame.TypeHeartbeat)
		requireSuccess(session.t, err)
	}
	request.HasSentFin = true
}

// waitForFailoverDecision repeats request while the gateway at endpoint defers it.
func (session *rawSession) waitForFailoverDecision(endpoint string, request *ovgatev1.FailoverRequest) (answer frame.Frame) {
	harness.WaitUntil(session.t, 2*harness.IOTimeout, func() error {
		var denied ovgatev1.Denied
		answer = session.requestFailover(endpoint, request, 1, nil)
		if answer.Type == frame.TypeDenied && proto.Unmarshal(answer.Payload, &denied) == nil && !denied.IsFinal {
			return fmt.Errorf("the gateway defers the failover: %s", denied.FailoverError)
		}
		return nil
	})
	return answer
}

// Such a session moves without a claim, and its offline client knows only the first gateway.
func TestClosedSessionThatHasMovedIsRecoveredOnlyAfterItsHoldersCrash(t *testing.T) {
	t.Parallel()
	for hasCrashed, expected := range map[bool]frame.Type{false: frame.TypeRedirect, true: frame.TypeAttached} {
		t.Run(fmt.Sprint("crash_", hasCrashed), func(t *testing.T) {
			t.Parallel()
			cluster := startFleet(t, 3)
			session, request, _ := openFailoverSession(t, cluster)
			cluster.RunOvgate("gateway", "drain", "gateway-2")
			session.closeBothStreams(request)
			retireGateway(t, cluster, "gateway-0")
			cluster.RunOvgate("gateway", "undrain", "gateway-2")
			if hasCrashed {
				cluster.RunSim("node", "kill", "gateway-1")
			}
			harness.WaitUntil(t, 2*harness.IOTimeout, func() error {
				// The agent names gateway-1 until it has the verdict.
				answer := session.waitForFailoverDecision(cluster.GetNodeFlag("gateway-2", "listen"), request)
				if hasCrashed && answer.Type == frame.TypeRedirect {
					return errors.New("gateway-2 redirects the client to the killed gateway")
				}
				if answer.Type != expected {
					t.Errorf("the answer has type %d and payload %q, expected type %d", answer.Type, answer.Payload, expected)
				}
				return nil
			})
			if !hasCrashed {
				session.attachAt(cluster.GetNodeFlag("gateway-1", "listen"), 2)
			}
		})
	}
}

// The first successor has read the record, and is cut off from the host before its commit.
func TestSuccessorWithoutTheAgentsDecisionReleasesItsClient(t *testing.T) {
	t.Parallel()
	cluster := startFleet(t, 3)
	session, request, _ := openFailoverSession(t, cluster)
	_, err := session.conn.Write(append(frame.AppendHeader(nil, frame.TypeData, 1), 'x'))
	requireSuccess(t, err)
	for received := (frame.Frame{}); received.Type != frame.TypeData; {
		received, err = frame.ReadControl(session.conn, frame.TypeData, frame.TypeAck, frame.TypeWitnesses, frame.TypeHeartbeat)
		requireSuccess(t, err)
	}
	request.SentOffset, request.CreditLimit = 1, 1
	cluster.RunSim("node", "kill", "gateway-0")
	// This returns the connection on which the named gateway has asked for the sent byte.
	startRecovery := func(name string, counter uint64) (conn rawConn) {
		conn = dialRaw(t, session.config, cluster.GetNodeFlag(name, "listen"))
		attach := session.signAttach(conn, session.key, counter)
		attach.Failover = request
		encoded, err := frame.AppendMessage(nil, frame.TypeAttach, attach)
		requireSuccess(t, err)
		_, err = conn.Write(encoded)
		requireSuccess(t, err)
		waitForFrame(t, conn, frame.TypeResend)
		return conn
	}
	finishRecovery := func(conn rawConn, expected frame.Type) {
		_, err := conn.Write(append(frame.AppendHeader(nil, frame.TypeResend, 1), 'x'))
		requireSuccess(t, err)
		waitForFrame(t, conn, expected)
	}
	first := startRecovery("gateway-1", 1)
	cluster.RunSim("fault", "partition", "gateway-1", "hosts")
	finishRecovery(first, frame.TypeDenied)
	finishRecovery(startRecovery("gateway-2", 2), frame.TypeAttached)
}

// waitForFrame allows only Deferred frames before one of the expected type.
func waitForFrame(t *testing.T, conn rawConn, expected frame.Type) {
	t.Helper()
	requireSuccess(t, conn.SetDeadline(time.Now().Add(harness.IOTimeout)))
	for received := (frame.Frame{}); received.Type != expected; {
		var err error
		received, err = frame.ReadControl(conn, expected, frame.TypeDeferred)
		requireSuccess(t, err)
	}
}

// The record's bytes would fill the VM's budget for a minute.
func TestCompletedSessionLeavesNoReplayRecord(t *testing.T) {
	t.Parallel()
	cluster := startFleet(t, 2)
	session, request, successor := openFailoverSession(t, cluster)
	session.closeBothStreams(request)
	_, err := session.conn.Write(frame.AppendHeader(nil, frame.TypeEnd, 0))
	requireSuccess(t, err)
	_, _ = io.Copy(io.Discard, session.conn)
	// The gateway's notice precedes this session's packets.
	cluster.OpenEchoSession("web", "gateway-0").Abort()
	cluster.RunSim("node", "kill", "gateway-0")
	requireFinalRefusal(t, "completed session", session.waitForFailoverDecision(successor, request), "no record")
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
