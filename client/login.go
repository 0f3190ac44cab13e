package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/cluster/pki"
)

// Logins returns a client of the single sign-on API, which needs no Config.Token. It selects brokers as Admin does.
func (client *Client) Logins() ovgatev1connect.LoginServiceClient {
	probe := ovgatev1connect.NewAdminServiceClient(client.brokers, placeholderURL)
	return ovgatev1connect.NewLoginServiceClient(&adminTransport{client, probe}, placeholderURL)
}

// FetchTenantCA returns the CA certificates of the cluster in which config.Tenant has single sign-on, for Config.CA.
//
// It accepts only the CA that pin names, or else that of config.CA, and their successors. If both are empty,
// nothing authenticates the answer, and unverifiedPin names the CA.
func FetchTenantCA(ctx context.Context, config Config, pin string, options Options) (ca, unverifiedPin string, err error) {
	pool, err := newUnverifiedPool(config.Brokers, options.withDefaults())
	if err != nil {
		return "", "", err
	}
	defer pool.transport.CloseIdleConnections()
	service := ovgatev1connect.NewLoginServiceClient(pool, placeholderURL, connect.WithReadMaxBytes(maxBrokerResponseSize))
	response, broker, failure := callBrokers(ctx, pool, newCredential(""), func(ctx context.Context) (*ovgatev1.GetLoginProviderResponse, error) {
		return service.GetLoginProvider(ctx, &ovgatev1.GetLoginProviderRequest{Tenant: config.Tenant})
	})
	switch {
	case failure != nil:
		return "", "", failure
	case pin != "":
		err = pki.VerifyAuthorities(response.CaPem, pin, response.Rotations)
	case config.CA == "":
		unverifiedPin, err = response.CaPin, pki.VerifyAuthorities(response.CaPem, response.CaPin, response.Rotations)
	case config.CA != string(response.CaPem) && !pki.IsSuccessor(response.CaPem, []byte(config.CA), response.Rotations):
		err = errors.New("it is neither the CA of the configuration nor a successor of it")
	}
	if err != nil {
		return "", "", &Error{Code: CodeUnauthenticated, Step: StepBroker, Message: fmt.Sprintf("the server at %s did not prove its CA: %v", broker.address, err)}
	}
	return string(response.CaPem), unverifiedPin, nil
}

// HasBroker reports whether config lists broker, in either notation.
func (config Config) HasBroker(broker string) bool {
	address, err := parseBrokerAddress(broker)
	return err == nil && slices.ContainsFunc(config.Brokers, func(listed string) bool {
		other, _ := parseBrokerAddress(listed)
		return strings.EqualFold(other, address)
	})
}
