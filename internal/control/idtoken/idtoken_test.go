package idtoken

import (
	"crypto"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

var testProvider = &ovgatev1.IdentityProvider{Issuer: "https://id.example", ClientId: "ovgate", GroupClaim: "groups"}

func newKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), seed))
}

// signToken puts claims after valid ones, which they replace.
func signToken(t *testing.T, key ed25519.PrivateKey, claims string) string {
	fields := map[string]json.RawMessage{}
	valid := fmt.Sprintf(`{"iss":"https://id.example","aud":"ovgate","sub":"1","exp":%d}`, time.Now().Add(time.Hour).Unix())
	decodeErr := errors.Join(json.Unmarshal([]byte(valid), &fields), json.Unmarshal([]byte("{"+claims+"}"), &fields))
	payload, encodeErr := json.Marshal(fields)
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: key}, nil)
	if err := errors.Join(decodeErr, encodeErr, err); err != nil {
		t.Fatal(err)
	}
	signed, _ := signer.Sign(payload) // Ed25519 cannot fail.
	token, _ := signed.CompactSerialize()
	return token
}

func TestClaims(t *testing.T) {
	cache := &keyCache{fetch: func() ([]crypto.PublicKey, error) { return []crypto.PublicKey{newKey(0).Public()}, nil }}
	for claims, expected := range map[string]string{
		`"groups":["a","b"],"email":"a@b","email_verified":true`: "a@b [a b] <nil> <nil>",
		`"groups":"a","email":"a@b","email_verified":false`:      "1 [a] <nil> <nil>",
		`"groups":["a",1]`: "1 [] the ID token's claim \"groups\" is neither",
		`"_claim_names":{"groups":"s"},"_claim_sources":{"s":{}}`: "1 [] the provider has replaced the claim \"groups\"",
		`"aud":["ovgate","x"],"azp":"ovgate"`:                     "1 [] the ID token has no claim \"groups\"",
		`"aud":["ovgate","x"],"azp":"x"`:                          " [] <nil> it has several audiences",
		`"aud":"x"`:                                               " [] <nil> oidc: expected audience",
		`"iss":"https://other.example"`:                           " [] <nil> oidc: id token issued by a different provider",
		`"exp":1`:                                                 " [] <nil> oidc: token is expired",
		`"sub":""`:                                                " [] <nil> it has no subject",
	} {
		identity, err := verifyToken(t.Context(), cache, testProvider, signToken(t, newKey(0), claims))
		if actual := fmt.Sprintf("%s %v %v %v", identity.User, identity.Groups, identity.GroupError, err); !strings.HasPrefix(actual, expected) {
			t.Errorf("claims %s give %q, expected %q", claims, actual, expected)
		}
	}
}

func TestOnlyAVerifiedEmailIsAGroup(t *testing.T) {
	cache := &keyCache{fetch: func() ([]crypto.PublicKey, error) { return []crypto.PublicKey{newKey(0).Public()}, nil }}
	provider := &ovgatev1.IdentityProvider{Issuer: testProvider.Issuer, ClientId: testProvider.ClientId, GroupClaim: "email"}
	for claims, expectedCount := range map[string]int{`"email":"a@b","email_verified":true`: 1, `"email":"a@b","email_verified":"false"`: 0, `"email":"a@b"`: 0} {
		if identity, err := verifyToken(t.Context(), cache, provider, signToken(t, newKey(0), claims)); err != nil || len(identity.Groups) != expectedCount {
			t.Errorf("claims %s give the groups %q and error %v, expected %d groups", claims, identity.Groups, err, expectedCount)
		}
	}
}

func TestKeysBelongToOneTenantAndIssuer(t *testing.T) {
	var verifier Verifier
	cache := verifier.getCache("a", testProvider)
	if verifier.getCache("a", testProvider) != cache {
		t.Error("the same provider has a new cache, expected the first one")
	}
	if verifier.getCache("b", testProvider) == cache || verifier.getCache("a", &ovgatev1.IdentityProvider{Issuer: "https://other.example"}) == cache {
		t.Error("another tenant or issuer has the first one's keys, expected a cache of its own")
	}
}

func TestKeysFollowTheProviderAndOutlastItsFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const down = -1
		var currentKey, fetchCount atomic.Int32
		cache := &keyCache{fetch: func() ([]crypto.PublicKey, error) {
			if fetchCount.Add(1); currentKey.Load() == down {
				return nil, errors.New("503")
			}
			return []crypto.PublicKey{newKey(byte(currentKey.Load())).Public()}, nil
		}}
		verify := func(key byte) error {
			_, err := verifyToken(t.Context(), cache, testProvider, signToken(t, newKey(key), ""))
			return err
		}
		require := func(isTrue bool, expectation string) {
			t.Helper()
			if !isTrue {
				t.Fatalf("after %d fetches, expected %s", fetchCount.Load(), expectation)
			}
		}
		require(errors.Join(verify(0), verify(0)) == nil && fetchCount.Load() == 1, "one fetch for a known key")
		start := time.Now()
		var strangers sync.WaitGroup
		for range 20 {
			strangers.Go(func() {
				if err := verify(9); err == nil || errors.Is(err, ErrUnavailable) {
					t.Errorf("an unknown key gave error %v, expected a refusal", err)
				}
			})
		}
		strangers.Wait()
		require(fetchCount.Load() == 2 && time.Since(start) == minFetchInterval, "one delayed fetch for unknown keys")
		currentKey.Store(down)
		time.Sleep(2 * maxKeyAge)
		require(errors.Is(verify(1), ErrUnavailable) && verify(0) == nil, "the last valid keys during an outage")
		currentKey.Store(1)
		require(verify(1) == nil, "the new key after the outage")
		currentKey.Store(2)
		time.Sleep(2 * maxKeyAge)
		require(verify(1) != nil, "a refusal of the withdrawn key")
	})
}

func TestOnlyPublicAndNamedEndpointsAreAllowed(t *testing.T) {
	named := []string{"10.0.0.1:443", "127.0.0.1:80"}
	for location, expected := range map[string]bool{
		"https 8.8.8.8:443": true, "https [2600::1]:443": true, "https 10.0.0.1:443": true, "http 127.0.0.1:80": true, "https [::ffff:10.0.0.1]:443": true,
		"http 8.8.8.8:80": false, "http 10.0.0.1:443": false, "https 10.0.0.1:444": false, "https 127.0.0.1:443": false, "https 0.0.0.0:443": false,
		"https 169.254.0.1:443": false, "https 100.64.0.1:443": false, "https 198.19.240.1:443": false, "https [::ffff:192.168.0.1]:443": false,
		"https [::1]:443": false, "https [fd00::1]:443": false, "https [fe80::1%lo]:443": false, "https [64:ff9b::a00:2]:443": false, "https [2002:a00:2::]:443": false,
	} {
		scheme, endpoint, _ := strings.Cut(location, " ")
		if err := checkEndpoint(scheme, netip.MustParseAddrPort(endpoint), named); (err == nil) != expected {
			t.Errorf("%s gives error %v, expected it to be allowed: %t", location, err, expected)
		}
	}
}

func TestProviderCannotLeadToAnotherInternalServer(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the other server got a request") }))
	defer other.Close()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/redirect") {
			http.Redirect(writer, request, other.URL, http.StatusFound)
		} else {
			fmt.Fprintf(writer, `{"issuer":"http://%s/keys","jwks_uri":%q}`, request.Host, other.URL)
		}
	}))
	defer server.Close()
	for path, expected := range map[string]string{"/redirect": "status is 302", "/keys": "no public address", "/other": "states its issuer"} {
		_, err := FetchKeys(t.Context(), &ovgatev1.IdentityProvider{Issuer: server.URL + path, InternalEndpoints: []string{server.Listener.Addr().String()}})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("issuer %s gives error %v, expected one with %q", path, err, expected)
		}
	}
}

func FuzzParseKeys(f *testing.F) {
	f.Add([]byte(`{"kty":"OKP","crv":"Ed25519","x":"11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}`))
	f.Add([]byte(`{"kty":"oct","k":"AAAA"}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, key := range parseKeys([]json.RawMessage{encoded}) {
			if !(&jose.JSONWebKey{Key: key}).IsPublic() {
				t.Errorf("the key has type %T, expected a public key", key)
			}
		}
	})
}
