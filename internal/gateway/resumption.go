package gateway

import (
	"crypto/tls"
	"log/slog"
	"net"
	"slices"

	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// extensionPreSharedKey is the TLS extension of a resumption (RFC 8446, section 4.2.11).
const extensionPreSharedKey = 41

// newClientTLS returns the configuration of the client listener. Its TLS session tickets are for the
// fallback gateway that the client's server name selects. Their secret comes from a hybrid key exchange,
// so the resumed connection has post-quantum secrecy without one. They authorize nothing.
func (inc *incarnation) newClientTLS() *tls.Config {
	config := inc.credentials.NewServerTLS(frame.ALPN)
	config.SessionTicketsDisabled = false
	config.WrapSession = inc.sealTLSSession
	config.UnwrapSession = inc.openTLSSession
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if frame.IsAttachName(hello.ServerName) {
			return inc.rotations.stapleRotations(inc.credentials.GetKeyPair(), inc.credentials.CAPEM())
		}
		return inc.credentials.GetKeyPair(), nil
	}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := inc.admitResumption(hello); err != nil {
			return nil, err
		}
		return admission.UnwrapHello(hello).(*clientleg.Transport).ConfigureHandshake(config), nil
	}
	return config
}

// admitResumption refuses a client whose fallback ticket would be refused after the key exchange. During
// a control-plane outage, all clients of a lost gateway repeat theirs until it ends.
func (inc *incarnation) admitResumption(hello *tls.ClientHelloInfo) error {
	if !slices.Contains(hello.Extensions, extensionPreSharedKey) {
		return nil
	}
	expected, isNamed := frame.ParseFallbackName(hello.ServerName)
	isForPredecessor := isNamed && model.IncarnationID(expected) != inc.id
	if isForPredecessor || inc.gate.getStatus().isDraining() || inc.subscription.CheckAccess(nil) != nil {
		admission.RefuseHello(hello)
		return net.ErrClosed
	}
	return nil
}

func (inc *incarnation) sealTLSSession(connection tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
	// An error would end the handshake, and a ticket cannot be empty.
	unusable := []byte{0}
	reader, ok := frame.ParseFallbackName(connection.ServerName)
	if !ok || connection.DidResume {
		return unusable, nil
	}
	state, err := session.Bytes()
	if err != nil {
		return nil, err
	}
	sealed, err := inc.mesh.SealSecret(model.IncarnationID(reader), state)
	if err != nil {
		slog.Debug("no TLS session ticket issued", "error", err)
		return unusable, nil
	}
	return sealed, nil
}

// openTLSSession fails the handshake for an unusable ticket, since the client accepts only a resumption.
func (inc *incarnation) openTLSSession(ticket []byte, _ tls.ConnectionState) (*tls.SessionState, error) {
	state, err := inc.mesh.OpenSecret(ticket)
	if err != nil {
		return nil, err
	}
	return tls.ParseSessionState(state)
}
