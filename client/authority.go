package client

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/net/admission"
)

// FetchCA returns the CA certificates of the cluster that issued token, for Config.CA.
//
// It does not send the token. It accepts only the CA that the token names and its successors, from a
// broker that also knows the token's hash. A token of version 0.1.0 names no CA, and gives an error.
func FetchCA(ctx context.Context, brokers []string, token string, options Options) (string, error) {
	pin := admission.ParseAuthorityPin(token)
	if pin == "" {
		return "", &Error{Code: CodeUnauthenticated, Step: StepBroker, Message: "the token names no CA: it is incomplete, or version 0.1.0 issued it and login needs --ca-file"}
	}
	pool, err := newUnverifiedPool(brokers, options.withDefaults())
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
	if err := pki.VerifyAuthorities(response.CaPem, pin, response.Rotations); err != nil {
		return "", &Error{Code: CodeUnauthenticated, Step: StepBroker, Message: fmt.Sprintf("the server at %s did not prove its CA: %v", broker.address, err)}
	}
	return string(response.CaPem), nil
}

// newUnverifiedPool is for brokers whose CA is unknown. The caller must authenticate their answers, and send no token.
func newUnverifiedPool(brokers []string, options Options) (*brokerPool, error) {
	return newBrokerPool(brokers, &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true}, options)
}

func (client *Client) listBrokerAddresses() (addresses []string) {
	for _, broker := range client.brokers.brokers {
		addresses = append(addresses, broker.address)
	}
	return addresses
}

// fetchSuccessor returns a verifier for the cluster's current CAs, or nil unless control nodes that
// the Client does not know as removed have signed each replacement since Config.CA.
func (client *Client) fetchSuccessor(ctx context.Context) *pki.Verifier {
	pool, err := newUnverifiedPool(client.listBrokerAddresses(), client.options)
	if err != nil {
		return nil
	}
	defer pool.transport.CloseIdleConnections()
	hash := sha256.Sum256([]byte(client.credential.token))
	response, _, failure := requestAuthority(ctx, pool, client.credential, hash[:])
	if failure != nil {
		return nil
	}
	return client.verifySuccessor(response)
}

// decodeStapledSuccessor is fetchSuccessor for the replacements that a gateway sends in the handshake of a reattachment.
func (client *Client) decodeStapledSuccessor(state tls.ConnectionState) *pki.Verifier {
	response := &ovgatev1.GetAuthorityResponse{}
	if proto.Unmarshal(state.OCSPResponse, response) != nil {
		return nil
	}
	return client.verifySuccessor(response)
}

func (client *Client) verifySuccessor(response *ovgatev1.GetAuthorityResponse) *pki.Verifier {
	rotations := slices.DeleteFunc(response.Rotations, func(signed *ovgatev1.Signed) bool {
		signer, err := x509.ParseCertificate(signed.GetCertificate())
		return err != nil || client.verifier.CheckRevocation(signer) != nil
	})
	if !pki.IsSuccessor(response.CaPem, []byte(client.ca), rotations) {
		return nil
	}
	verifier, _ := client.verifier.WithAuthorities(response.CaPem) // IsSuccessor has found a certificate.
	return verifier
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
