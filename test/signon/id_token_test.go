package signon

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/zitadel/oidc/v3/pkg/crypto"
	"github.com/zitadel/oidc/v3/pkg/op"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

type idTokenClaims struct {
	Issuer    string `json:"iss"`
	Audience  string `json:"aud"`
	Subject   string `json:"sub"`
	Email     string `json:"email,omitempty"`
	IssuedAt  int64  `json:"iat,omitempty"`
	ExpiresAt int64  `json:"exp"`
}

// exchangeIDToken signs an ID token with claims that is valid for a day, and presents it to a broker. secret is empty, or that of a login to renew.
func (p *provider) exchangeIDToken(t *testing.T, cluster *harness.Cluster, claims idTokenClaims, secret string) (*ovgatev1.LoginResponse, error) {
	t.Helper()
	claims.Issuer, claims.Audience, claims.Subject, claims.ExpiresAt = p.issuer, clientID, "opaque", time.Now().Add(24*time.Hour).Unix()
	key, err := p.SigningKey(t.Context())
	check(t, err)
	signer, signerErr := op.SignerFromKey(key)
	payload, err := json.Marshal(claims)
	check(t, errors.Join(signerErr, err))
	token, signErr := crypto.SignPayload(payload, signer)
	config, err := client.LoadConfig(cluster.ConfigFile)
	check(t, errors.Join(signErr, err))
	dialer, err := client.New(config, client.Options{})
	check(t, err)
	defer dialer.Close()
	return dialer.Logins().Login(t.Context(), &ovgatev1.LoginRequest{Tenant: "demo", IdToken: token, Secret: secret})
}

func TestLoginEndsAnHourAfterItsIDTokenWasIssued(t *testing.T) {
	t.Parallel()
	cluster, p, _ := startCluster(t)
	issuedAt := time.Now().Add(-40 * time.Minute).Truncate(time.Second)
	login, err := p.exchangeIDToken(t, cluster, idTokenClaims{IssuedAt: issuedAt.Unix()}, "")
	if check(t, err); !login.Token.ExpiresAt.AsTime().Equal(issuedAt.Add(time.Hour)) {
		t.Errorf("the login expires at %s, expected an hour after %s", login.Token.ExpiresAt.AsTime(), issuedAt)
	}
	for _, secret := range []string{"", login.Secret} {
		_, err = p.exchangeIDToken(t, cluster, idTokenClaims{IssuedAt: time.Now().Add(-time.Hour).Unix()}, secret)
		requireError(t, err, "unauthenticated", "the ID token was issued 1h")
		_, err = p.exchangeIDToken(t, cluster, idTokenClaims{}, secret)
		requireError(t, err, "unauthenticated", `no claim "iat"`)
	}
	// A provider's fast clock lengthens no login.
	renewal, err := p.exchangeIDToken(t, cluster, idTokenClaims{IssuedAt: time.Now().Add(time.Hour).Unix()}, login.Secret)
	if check(t, err); renewal.Lifetime.AsDuration().Round(time.Second) != time.Hour {
		t.Errorf("the renewal lasts %s, expected an hour", renewal.Lifetime.AsDuration())
	}
}

func TestUserRevocationFindsAnUnverifiedAddress(t *testing.T) {
	t.Parallel()
	const address = "Alice@Example.com"
	cluster, p, _ := startCluster(t)
	claims := idTokenClaims{Email: address, IssuedAt: time.Now().Unix()}
	login, err := p.exchangeIDToken(t, cluster, claims, "")
	if check(t, err); login.Token.User != "opaque" {
		t.Errorf("the login's user is %q, expected the subject", login.Token.User)
	}
	if listing := cluster.RunOvgate("token", "list", "--tenant", "demo"); !strings.Contains(listing, address) {
		t.Errorf("the listing is %q, expected the address %s", listing, address)
	}
	cluster.RunOvgate("user", "revoke", strings.ToLower(address), "--tenant", "demo")
	_, err = p.exchangeIDToken(t, cluster, claims, login.Secret)
	requireError(t, err, "unknown or revoked")
}
