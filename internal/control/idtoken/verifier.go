// Package idtoken verifies the ID tokens of tenants' OpenID Connect providers.
package idtoken

import (
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// maxIdleTime is the time after its last use at which a provider's keys may be dropped.
const maxIdleTime = 24 * time.Hour

var algorithms = []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.EdDSA}

// ErrUnavailable means that a token may be valid, but the provider's keys cannot be fetched.
var ErrUnavailable = errors.New("the identity provider's keys are unavailable")

// Identity is what a valid ID token states.
type Identity struct {
	Subject string
	// User is the verified email address, or else Subject.
	User string
	// Email may be unverified, and so must grant nothing.
	Email    string
	IssuedAt time.Time
	Groups   []string
	// GroupError says why Groups is empty, if the token has no usable claim.
	GroupError error
}

// Verifier caches each tenant's keys. Its zero value is ready, and it is safe for concurrent use.
type Verifier struct {
	mutex   sync.Mutex
	tenants map[string]*tenantKeys
}

type tenantKeys struct {
	keyCache
	// source is the issuer with its internal endpoints.
	source string
	usedAt time.Time
}

func (verifier *Verifier) getCache(tenant string, provider *ovgatev1.IdentityProvider) *keyCache {
	verifier.mutex.Lock()
	defer verifier.mutex.Unlock()
	source := fmt.Sprintf("%q %q", provider.Issuer, provider.InternalEndpoints)
	entry := verifier.tenants[tenant]
	if entry == nil || entry.source != source {
		if verifier.tenants == nil {
			verifier.tenants = map[string]*tenantKeys{}
		}
		for name, other := range verifier.tenants {
			if time.Since(other.usedAt) > maxIdleTime {
				delete(verifier.tenants, name)
			}
		}
		entry = &tenantKeys{source: source}
		entry.fetch = func() ([]crypto.PublicKey, error) { return FetchKeys(context.Background(), provider) }
		verifier.tenants[tenant] = entry
	}
	entry.usedAt = time.Now()
	return &entry.keyCache
}

// keySet implements oidc.KeySet for one token, and keeps the error that oidc would flatten.
type keySet struct {
	cache    *keyCache
	fetchErr error
}

func (set *keySet) VerifySignature(ctx context.Context, token string) ([]byte, error) {
	if payload, err := (&oidc.StaticKeySet{PublicKeys: set.cache.getKeys(ctx)}).VerifySignature(ctx, token); err == nil {
		return payload, nil
	}
	var keys []crypto.PublicKey
	if keys, set.fetchErr = set.cache.refreshKeys(ctx); set.fetchErr != nil {
		return nil, set.fetchErr
	}
	return (&oidc.StaticKeySet{PublicKeys: keys}).VerifySignature(ctx, token)
}

// Verify checks that provider has issued token for its client, and that token has not expired.
func (verifier *Verifier) Verify(ctx context.Context, tenant string, provider *ovgatev1.IdentityProvider, token string) (Identity, error) {
	return verifyToken(ctx, verifier.getCache(tenant, provider), provider, token)
}

func verifyToken(ctx context.Context, cache *keyCache, provider *ovgatev1.IdentityProvider, token string) (Identity, error) {
	keys := &keySet{cache: cache}
	verified, err := oidc.NewVerifier(provider.Issuer, keys, &oidc.Config{ClientID: provider.ClientId, SupportedSigningAlgs: algorithms}).Verify(ctx, token)
	if keys.fetchErr != nil {
		return Identity{}, fmt.Errorf("%w: %w", ErrUnavailable, keys.fetchErr)
	}
	var claims map[string]json.RawMessage
	if err == nil {
		err = verified.Claims(&claims)
	}
	if err != nil {
		return Identity{}, err
	}
	// A token for several audiences is meant for the party that it names.
	if party := decodeString(claims["azp"]); len(verified.Audience) > 1 && party != provider.ClientId {
		return Identity{}, fmt.Errorf("it has several audiences and was issued to client %.80q, expected %q", party, provider.ClientId)
	}
	if verified.Subject == "" {
		return Identity{}, errors.New("it has no subject")
	}
	identity := Identity{Subject: verified.Subject, User: verified.Subject, Email: decodeString(claims["email"]), IssuedAt: verified.IssuedAt}
	if identity.Email != "" && isTrue(claims["email_verified"]) {
		identity.User = identity.Email
	}
	identity.Groups, identity.GroupError = decodeGroups(claims, provider.GroupClaim)
	// Anyone can enter another's address at some providers.
	if provider.GroupClaim == "email" && !isTrue(claims["email_verified"]) {
		identity.Groups, identity.GroupError = nil, errors.New("the ID token's claim \"email_verified\" is not true")
	}
	return identity, nil
}

// isTrue also accepts the string that some providers send for a boolean.
func isTrue(encoded json.RawMessage) bool {
	return string(encoded) == "true" || decodeString(encoded) == "true"
}

// decodeString returns "" for any other type.
func decodeString(encoded json.RawMessage) (text string) {
	_ = json.Unmarshal(encoded, &text)
	return text
}

func decodeGroups(claims map[string]json.RawMessage, name string) (groups []string, err error) {
	encoded, isPresent := claims[name]
	if !isPresent {
		var references map[string]json.RawMessage
		if json.Unmarshal(claims["_claim_names"], &references) == nil && references[name] != nil {
			return nil, fmt.Errorf("the provider has replaced the claim %q by a reference, as it does for a user with many groups: limit the claim to the application's groups", name)
		}
		return nil, fmt.Errorf("the ID token has no claim %q: add it to the application at the provider", name)
	}
	if group := decodeString(encoded); group != "" {
		return []string{group}, nil
	}
	if json.Unmarshal(encoded, &groups) != nil {
		return nil, fmt.Errorf("the ID token's claim %q is neither a string nor a list of strings", name)
	}
	return groups, nil
}
