package gateway

import (
	"crypto/tls"
	"log/slog"

	"github.com/ovgate/ovgate/internal/frame"
	"github.com/ovgate/ovgate/internal/model"
)

// newClientTLS returns the configuration of the client listener. Its TLS session tickets are for the
// fallback gateway that the client's server name selects. Their secret comes from a hybrid key exchange,
// so the resumed connection has post-quantum secrecy without one. They authorize nothing.
func (inc *incarnation) newClientTLS() *tls.Config {
	config := inc.credentials.NewServerTLS(frame.ALPN)
	config.SessionTicketsDisabled = false
	config.WrapSession = inc.sealTLSSession
	config.UnwrapSession = inc.openTLSSession
	return config
}

func (inc *incarnation) sealTLSSession(connection tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
	// An error would end the handshake, and a ticket cannot be empty.
	unusable := []byte{0}
	reader, ok := frame.ParseFallbackName(connection.ServerName)
	if !ok {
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
