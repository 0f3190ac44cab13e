package client

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"fmt"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/admission"
	"github.com/ovgate/ovgate/internal/pki"
)

// FetchCA returns the CA certificates of the cluster that issued token, for Config.CA.
//
// It does not send the token. The broker must prove that it knows the token's hash, so a server
// that merely answers at the address can neither supply its own CA nor learn the token. If the token
// names a CA, only that one and its successors are accepted, even from a server that has a backup.
func FetchCA(ctx context.Context, brokers []string, token string, options Options) (string, error) {
	options = options.withDefaults()
	// No CA is known yet. The proof authenticates the answer instead of the certificate.
	pool, err := newBrokerPool(brokers, &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true}, options)
	if err != nil {
		return "", err
	}
	defer pool.transport.CloseIdleConnections()
	hash := sha256.Sum256([]byte(token))
	response, broker, failure := requestAuthority(ctx, pool, newCredential(token), hash[:])
	if failure != nil {
		return "", failure
	}
	if !hmac.Equal(response.Proof, admission.ComputeAuthorityProof(hash[:], response.CaPem)) {
		return "", &Error{Code: CodeUnauthenticated, Step: StepBroker, Message: fmt.Sprintf("the server at %s did not prove that it issued the token", broker.address)}
	}
	if pin := admission.ParseAuthorityPin(token); pin != "" {
		if err := pki.VerifyAuthorities(response.CaPem, pin, response.Rotations); err != nil {
			return "", &Error{Code: CodeUnauthenticated, Step: StepBroker, Message: fmt.Sprintf("the server at %s did not prove its CA: %v", broker.address, err)}
		}
	}
	return string(response.CaPem), nil
}

// IsSameCluster reports whether previousCA, an earlier Config.CA, belongs to the cluster of this Client.
// If the two have no certificate in common, it asks a broker for the signed replacements of the CA.
func (client *Client) IsSameCluster(ctx context.Context, previousCA string) (bool, error) {
	if pki.IsSameCluster([]byte(client.ca), []byte(previousCA), nil) {
		return true, nil
	}
	hash := sha256.Sum256([]byte(client.credential.token))
	response, _, failure := requestAuthority(ctx, client.brokers, client.credential, hash[:])
	if failure != nil {
		return false, failure
	}
	return pki.IsSameCluster([]byte(client.ca), []byte(previousCA), response.Rotations), nil
}

// requestAuthority sends the token's hint, and not the token.
func requestAuthority(ctx context.Context, pool *brokerPool, holder credential, tokenHash []byte) (*ovgatev1.GetAuthorityResponse, *broker, *Error) {
	return callBrokers(ctx, pool, credential{serverName: holder.serverName}, func(ctx context.Context) (*ovgatev1.GetAuthorityResponse, error) {
		return pool.service.GetAuthority(ctx, &ovgatev1.GetAuthorityRequest{TokenHint: admission.TokenHint(tokenHash)})
	})
}
