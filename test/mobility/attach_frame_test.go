package mobility

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"os"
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
	for {
		received, err := frame.ReadControl(conn, frame.TypeOpened, frame.TypeAttached, frame.TypeReset, frame.TypeData,
			frame.TypeWitnesses, frame.TypeHeartbeat, frame.TypeSuspected, frame.TypeAck)
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			conn.t.Fatal(err)
		case received.Type != frame.TypeWitnesses && received.Type != frame.TypeHeartbeat && received.Type != frame.TypeSuspected && received.Type != frame.TypeAck:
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

func TestOnlyTheOwnersNewestAttachTakesASession(t *testing.T) {
	t.Parallel()
	cluster, network := startCluster(t)
	config, err := client.LoadConfig(cluster.ConfigFile)
	requireSuccess(t, err)
	offers, err := cluster.NewControlClient("control-0", config.Token).RequestOffers(t.Context(), "web")
	requireSuccess(t, err)
	publicKey, key, _ := ed25519.GenerateKey(nil)
	_, otherKey, _ := ed25519.GenerateKey(nil)
	var opened ovgatev1.Opened
	answer := dialRaw(t, config, network.gatewayEndpoint).exchangeMessage(frame.TypeOpen, &ovgatev1.Open{Ticket: offers[0].Ticket, AttachKey: publicKey})
	requireSuccess(t, proto.Unmarshal(answer.Payload, &opened))

	signAttach := func(conn rawConn, key ed25519.PrivateKey, counter uint64) *ovgatev1.Attach {
		attach := &ovgatev1.Attach{SessionId: opened.SessionId, Counter: counter, Download: &ovgatev1.ReceiverState{CreditLimit: frame.InitialCredit}}
		requireSuccess(t, frame.SignAttach(attach, conn.ConnectionState(), key))
		return attach
	}
	owner := dialRaw(t, config, network.gatewayEndpoint)
	accepted := signAttach(owner, key, 5)
	if answer := owner.exchangeMessage(frame.TypeAttach, accepted); answer.Type != frame.TypeAttached {
		t.Fatalf("the answer to a valid Attach is %+v, expected Attached", answer)
	}
	for name, test := range map[string]struct {
		build    func(rawConn) *ovgatev1.Attach
		expected frame.Type
	}{
		"replayed":    {func(rawConn) *ovgatev1.Attach { return accepted }, frame.TypeReset},
		"another key": {func(conn rawConn) *ovgatev1.Attach { return signAttach(conn, otherKey, 6) }, frame.TypeReset},
		"signed for another connection": {func(rawConn) *ovgatev1.Attach {
			return signAttach(dialRaw(t, config, network.gatewayEndpoint), key, 6)
		}, frame.TypeReset},
		"raised counter": {func(conn rawConn) *ovgatev1.Attach {
			attach := signAttach(conn, key, 1)
			attach.Counter = 6
			return attach
		}, frame.TypeReset},
		"delayed": {func(conn rawConn) *ovgatev1.Attach { return signAttach(conn, key, 4) }, 0},
	} {
		conn := dialRaw(t, config, network.gatewayEndpoint)
		if answer := conn.exchangeMessage(frame.TypeAttach, test.build(conn)); answer.Type != test.expected {
			t.Errorf("%s: the answer has type %d, expected %d", name, answer.Type, test.expected)
		}
		_, err := owner.Write(append(frame.AppendHeader(nil, frame.TypeData, 1), 'x'))
		if echo := owner.readAnswer(); err != nil || string(echo.Payload) != "x" {
			t.Fatalf("%s: the owner's connection got %+v and error %v, expected its echo", name, echo, err)
		}
	}
}
