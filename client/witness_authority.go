package client

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// maxAuthorityWitnessCount bounds the handshakes of one fetchWitnessSuccessor.
const maxAuthorityWitnessCount = 3

var errStapleRead = errors.New("the handshake was only for its signed replacements of the CA")

// fetchWitnessSuccessor is Client.fetchSuccessor without a token or a broker. It reads the replacements from the handshake of a gateway among witnesses.
func (monitor *monitor) fetchWitnessSuccessor(ctx context.Context, client *Client, witnesses []string) (successor *pki.Verifier) {
	brokers := client.listBrokerAddresses()
	witnesses = slices.DeleteFunc(slices.Clone(witnesses), func(endpoint string) bool { return slices.Contains(brokers, endpoint) })
	config := client.newGatewayTLS(gatewayPlan{}, 0, nil)
	config.ServerName = frame.FormatAttachName(config.ServerName)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		successor = client.decodeStapledSuccessor(state)
		return errStapleRead
	}
	for _, index := range rand.Perm(len(witnesses))[:min(len(witnesses), maxAuthorityWitnessCount)] {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		if socket, closeSocket, err := monitor.dialQuerySocket(attemptCtx, query{transportStream, witnesses[index]}); err == nil {
			_ = tls.Client(socket, config).HandshakeContext(attemptCtx) // It always fails.
			closeSocket()
		}
		if cancel(); successor != nil {
			break
		}
	}
	return successor
}
