package idtoken

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

const (
	// maxKeyAge bounds the use of a key that the provider has withdrawn, while the provider answers.
	maxKeyAge = 15 * time.Minute
	// minFetchInterval separates the end of one fetch from the start of the next.
	minFetchInterval = 2 * time.Second
	// Both bound the cost of a signature's check.
	maxKeyCount   = 32
	maxRSAKeyBits = 8192
)

// FetchKeys returns the signing keys that provider's discovery document leads to.
func FetchKeys(ctx context.Context, provider *ovgatev1.IdentityProvider) ([]crypto.PublicKey, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	discovery, err := fetchJSON[struct {
		Issuer  string `json:"issuer"`
		KeysURL string `json:"jwks_uri"`
	}](ctx, strings.TrimSuffix(provider.Issuer, "/")+"/.well-known/openid-configuration", provider.InternalEndpoints)
	if err != nil {
		return nil, err
	}
	if discovery.Issuer != provider.Issuer {
		return nil, fmt.Errorf("the provider states its issuer as %.200q, expected %q", discovery.Issuer, provider.Issuer)
	}
	set, err := fetchJSON[struct {
		Keys []json.RawMessage `json:"keys"`
	}](ctx, discovery.KeysURL, provider.InternalEndpoints)
	if err != nil {
		return nil, err
	}
	keys := parseKeys(set.Keys)
	if len(keys) == 0 || len(keys) > maxKeyCount {
		return nil, fmt.Errorf("%.200q has %d usable signing keys, expected 1 to %d", discovery.KeysURL, len(keys), maxKeyCount)
	}
	return keys, nil
}

// parseKeys skips what is no public signing key of a known type, as RFC 7517 requires.
func parseKeys(encoded []json.RawMessage) (keys []crypto.PublicKey) {
	for _, text := range encoded {
		key, err := parseKey(text)
		if err != nil || key.Use == "enc" {
			continue
		}
		switch public := key.Key.(type) {
		case *rsa.PublicKey:
			if public.N.BitLen() <= maxRSAKeyBits {
				keys = append(keys, public)
			}
		case *ecdsa.PublicKey, ed25519.PublicKey:
			keys = append(keys, public)
		}
	}
	return keys
}

// parseKey ignores the members that describe the key's certificate. Nothing uses them, and crypto/x509 refuses some real certificates.
func parseKey(text json.RawMessage) (key jose.JSONWebKey, err error) {
	var members map[string]json.RawMessage
	if err = json.Unmarshal(text, &members); err != nil {
		return key, err
	}
	for _, name := range []string{"x5c", "x5t", "x5t#S256", "x5u"} {
		delete(members, name)
	}
	if text, err = json.Marshal(members); err == nil {
		err = key.UnmarshalJSON(text)
	}
	return key, err
}

// keyCache holds one provider's last valid keys.
type keyCache struct {
	fetch func() ([]crypto.PublicKey, error)

	mutex       sync.Mutex
	keys        []crypto.PublicKey
	err         error // of the last fetch
	attemptedAt time.Time
	// fetchDone is nil unless a fetch is scheduled or running.
	fetchDone chan struct{}
}

// getKeys waits for a fetch if the keys are old, unless a recent one has failed.
func (cache *keyCache) getKeys(ctx context.Context) []crypto.PublicKey {
	cache.mutex.Lock()
	keys, isOld := cache.keys, cache.keys != nil && time.Since(cache.attemptedAt) > maxKeyAge
	cache.mutex.Unlock()
	if isOld {
		keys, _ = cache.refreshKeys(ctx) // A failure keeps the last valid keys.
	}
	return keys
}

// refreshKeys waits for the next fetch, which all callers share.
func (cache *keyCache) refreshKeys(ctx context.Context) ([]crypto.PublicKey, error) {
	cache.mutex.Lock()
	done := cache.startFetch()
	cache.mutex.Unlock()
	select {
	case <-done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cache.keys, cache.err
}

// startFetch requires the mutex.
func (cache *keyCache) startFetch() <-chan struct{} {
	if cache.fetchDone == nil {
		cache.fetchDone = make(chan struct{})
		time.AfterFunc(time.Until(cache.attemptedAt.Add(minFetchInterval)), func() {
			keys, err := cache.fetch()
			cache.mutex.Lock()
			defer cache.mutex.Unlock()
			if cache.err, cache.attemptedAt = err, time.Now(); err == nil {
				cache.keys = keys
			}
			close(cache.fetchDone)
			cache.fetchDone = nil
		})
	}
	return cache.fetchDone
}
