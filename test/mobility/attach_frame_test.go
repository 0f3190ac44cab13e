package mobility

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/test/harness"
)

// rawConn is a connection to a gateway whose frames the test writes itself.
type rawConn struct {
	*tls.Conn
	t *testing.T
}

func dialRaw(t *testing.T, config client.Config, endpoint string) rawConn {
	verifier, err := pki.NewVerifier([]byte(config.CA))
	requireSuccess(t, err)
	tlsConfig := verifier.NewClientTLS(ovgatev1.Role_ROLE_GATEWAY)
	tlsConfig.NextProtos = []string{frame.ALPN}
	conn, err := tls.Dial("tcp", endpoint, tlsConfig)
	requireSuccess(t, err)
	t.Cleanup(func() { conn.NetConn().Close() })
	requireSuccess(t, conn.SetDeadline(time.Now().Add(harness.IOTimeout)))
	return rawConn{conn, t}
}

// readAnswer returns the next frame that concerns the session, or the zero Frame at the connection's end.
func (conn rawConn) readAnswer() frame.Frame {
	skipped := []frame.Type{frame.TypeWitnesses, frame.TypeHeartbeat, frame.TypeSuspected, frame.TypeAck, frame.TypePrepare, frame.TypeDeferred}
	for {
		received, err := frame.ReadControl(conn, append(skipped, frame.TypeOpened, frame.TypeAttached, frame.TypeReset, frame.TypeData, frame.TypeRedirect, frame.TypeDenied)...)
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			conn.t.Fatal(err)
		case !slices.Contains(skipped, received.Type):
			return received
		}
	}
}

func (conn rawConn) exchangeMessage(frameType frame.Type, message proto.Message) frame.Frame {
	encoded, err := frame.AppendMessage(nil, frameType, message)
	requireSuccess(conn.t, err)
	_, err = conn.Write(encoded)
	requireSuccess(conn.t, err)
	return conn.readAnswer()
}

// rawSession is a session whose frames the test writes itself.
type rawSession struct {
	t      *testing.T
	config client.Config
	id     uint64
	key    ed25519.PrivateKey
	offer  *ovgatev1.Offer
	conn   rawConn
}

func openRawSession(t *testing.T, cluster *harness.Cluster) *rawSession {
	config, err := client.LoadConfig(cluster.ConfigFile)
	requireSuccess(t, err)
	offers, err := cluster.NewControlClient("control-0", config.Token).RequestOffers(t.Context(), "web")
	requireSuccess(t, err)
	publicKey, key, _ := ed25519.GenerateKey(nil)
	var opened ovgatev1.Opened
	conn := dialRaw(t, config, offers[0].Endpoint)
	answer := conn.exchangeMessage(frame.TypeOpen, &ovgatev1.Open{Ticket: offers[0].Ticket, AttachKey: publicKey})
	requireSuccess(t, proto.Unmarshal(answer.Payload, &opened))
	return &rawSession{t: t, config: config, id: opened.SessionId, key: key, offer: offers[0], conn: conn}
}

func (session *rawSession) signAttach(conn rawConn, key ed25519.PrivateKey, counter uint64) *ovgatev1.Attach {
	attach := &ovgatev1.Attach{SessionId: session.id, Counter: counter, Download: &ovgatev1.ReceiverState{CreditLimit: frame.InitialCredit}}
	requireSuccess(session.t, frame.SignAttach(attach, conn.ConnectionState(), key))
	return attach
}

// attachAt returns the Attach frame that the gateway at endpoint has accepted.
func (session *rawSession) attachAt(endpoint string, counter uint64) *ovgatev1.Attach {
	session.conn = dialRaw(session.t, session.config, endpoint)
	attach := session.signAttach(session.conn, session.key, counter)
	if answer := session.conn.exchangeMessage(frame.TypeAttach, attach); answer.Type != frame.TypeAttached {
		session.t.Fatalf("the answer to a valid Attach is %+v, expected Attached", answer)
	}
	return attach
}

func TestOnlyTheOwnersNewestAttachTakesASession(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t)
	session := openRawSession(t, cluster)
	session.requireRefusals(session.offer.Endpoint, session.attachAt(session.offer.Endpoint, 5), 0)
}

func TestTransferKeepsTheKeyAndTheAttachCounter(t *testing.T) {
	t.Parallel()
	cluster := startFleet(t, 2)
	session := openRawSession(t, cluster)
	accepted := session.attachAt(session.offer.Endpoint, 5)
	cluster.RunOvgate("gateway", "drain", session.offer.Gateway, "--transfer")
	var redirect ovgatev1.Redirect
	answer := session.conn.readAnswer()
	if requireSuccess(t, proto.Unmarshal(answer.Payload, &redirect)); answer.Type != frame.TypeRedirect || redirect.Term != 2 {
		t.Fatalf("the last frame has type %d and content %v, expected a Redirect with term 2", answer.Type, &redirect)
	}
	delayed := dialRaw(t, session.config, redirect.Endpoint)
	if answer := delayed.exchangeMessage(frame.TypeAttach, session.signAttach(delayed, session.key, 5)); answer.Type != 0 {
		t.Fatalf("the successor's answer to the previous counter has type %d, expected none", answer.Type)
	}
	session.attachAt(redirect.Endpoint, 6)
	session.requireRefusals(redirect.Endpoint, accepted, 0)
	session.requireRefusals(session.offer.Endpoint, accepted, frame.TypeRedirect)
}

// requireRefusals sends invalid Attach frames to endpoint. delayedAnswer is expected for the owner's outdated one.
func (session *rawSession) requireRefusals(endpoint string, accepted *ovgatev1.Attach, delayedAnswer frame.Type) {
	t, config, key, owner, signAttach := session.t, session.config, session.key, session.conn, session.signAttach
	_, otherKey, _ := ed25519.GenerateKey(nil)
	for name, test := range map[string]struct {
		build    func(rawConn) *ovgatev1.Attach
		expected frame.Type
	}{
		"replayed":    {func(rawConn) *ovgatev1.Attach { return accepted }, frame.TypeDenied},
		"another key": {func(conn rawConn) *ovgatev1.Attach { return signAttach(conn, otherKey, 7) }, frame.TypeDenied},
		"signed for another connection": {func(rawConn) *ovgatev1.Attach {
			return signAttach(dialRaw(t, config, endpoint), key, 7)
		}, frame.TypeDenied},
		"raised counter": {func(conn rawConn) *ovgatev1.Attach {
			attach := signAttach(conn, key, 1)
			attach.Counter = 7
			return attach
		}, frame.TypeDenied},
		"delayed": {func(conn rawConn) *ovgatev1.Attach { return signAttach(conn, key, 4) }, delayedAnswer},
	} {
		conn := dialRaw(t, config, endpoint)
		if answer := conn.exchangeMessage(frame.TypeAttach, test.build(conn)); answer.Type != test.expected {
			t.Errorf("%s: the answer has type %d, expected %d", name, answer.Type, test.expected)
		}
		_, err := owner.Write(append(frame.AppendHeader(nil, frame.TypeData, 1), 'x'))
		if echo := owner.readAnswer(); err != nil || string(echo.Payload) != "x" {
			t.Fatalf("%s: the owner's connection got %+v and error %v, expected its echo", name, echo, err)
		}
	}
}
