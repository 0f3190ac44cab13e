package client

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"fmt"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/admission"
)

// FetchCA returns the CA certificates of the cluster that issued token, for Config.CA.
//
// It does not send the token. The broker must prove that it knows the token's hash, so a server
// that merely answers at the address can neither supply its own CA nor learn the token.
func FetchCA(ctx context.Context, brokers []string, token string, options Options) (string, error) {
	options = options.withDefaults()
	// No CA is known yet. The proof authenticates the answer instead of the certificate.
	pool, err := newBrokerPool(brokers, &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true}, options)
	if err != nil {
		return "", err
	}
	defer pool.transport.CloseIdleConnections()
	hash := sha256.Sum256([]byte(token))
	hintOnly := credential{serverName: newCredential(token).serverName}
	response, broker, failure := callBrokers(ctx, pool, hintOnly, func(ctx context.Context) (*ovgatev1.GetAuthorityResponse, error) {
		return pool.service.GetAuthority(ctx, &ovgatev1.GetAuthorityRequest{TokenHint: admission.TokenHint(hash[:])})
	})
	if failure != nil {
		return "", failure
	}
	if !hmac.Equal(response.Proof, admission.ComputeAuthorityProof(hash[:], response.CaPem)) {
		return "", &Error{Code: CodeUnauthenticated, Step: StepBroker, Message: fmt.Sprintf("the server at %s did not prove that it issued the token", broker.address)}
	}
	return string(response.CaPem), nil
}
