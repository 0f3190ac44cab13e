package sso

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

const (
	callbackPath   = "/auth/callback"
	browserTimeout = 10 * time.Minute
	// consentTimeout is short, because the ID token of the first attempt must still be valid after it.
	consentTimeout = time.Minute
)

// AuthorizeInBrowser runs the authorization code flow with PKCE. It calls open with the provider's page,
// and waits for the browser's redirect to port on the loopback address. Port 0 selects a free one.
// It calls open again if the provider refuses the scope of the groups, or issues no refresh token.
func (provider *Provider) AuthorizeInBrowser(ctx context.Context, port uint16, open func(location string)) (Grant, error) {
	if err := checkURL("authorization endpoint", provider.config.Endpoint.AuthURL); err != nil {
		return Grant{}, err
	}
	return provider.runFlow(func(config oauth2.Config) (Grant, error) {
		grant, err := runCodeFlow(ctx, config, port, open)
		if err != nil || grant.RefreshToken != "" || !slices.Contains(config.Scopes, oidc.ScopeOfflineAccess) {
			return grant, err
		}
		// OpenID Connect Core, section 11, lets a provider ignore offline_access without this prompt. Others would show a page at each login.
		consentCtx, cancel := context.WithTimeout(ctx, computeConsentTimeout(grant.IDToken))
		defer cancel()
		if consented, err := runCodeFlow(consentCtx, config, port, open, oauth2.SetAuthURLParam("prompt", "consent")); err == nil {
			return consented, nil
		}
		return grant, ctx.Err()
	})
}

// computeConsentTimeout limits consentTimeout to half of the lifetime of idToken. Only the broker verifies that token.
func computeConsentTimeout(idToken string) time.Duration {
	var claims struct {
		IssuedAt  float64 `json:"iat"`
		ExpiresAt float64 `json:"exp"`
	}
	_, rest, _ := strings.Cut(idToken, ".")
	encoded, _, _ := strings.Cut(rest, ".")
	payload, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || json.Unmarshal(payload, &claims) != nil {
		return consentTimeout
	}
	return time.Duration(min((claims.ExpiresAt-claims.IssuedAt)/2, consentTimeout.Seconds()) * float64(time.Second))
}

func runCodeFlow(ctx context.Context, config oauth2.Config, port uint16, open func(location string), options ...oauth2.AuthCodeOption) (Grant, error) {
	listener, err := net.Listen("tcp4", net.JoinHostPort("127.0.0.1", strconv.Itoa(int(port))))
	if err != nil {
		return Grant{}, err
	}
	config.RedirectURL = "http://" + listener.Addr().String() + callbackPath
	state, verifier, answers := rand.Text(), oauth2.GenerateVerifier(), make(chan url.Values, 1)
	server := &http.Server{ReadHeaderTimeout: requestTimeout, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Any page in the browser can send a request to this port.
		query := request.URL.Query()
		if request.URL.Path != callbackPath || query.Get("state") != state {
			http.NotFound(writer, request)
			return
		}
		const page = "You can close this page. The terminal shows the result of the login.\n"
		writer.Header().Set("Content-Length", strconv.Itoa(len(page)))
		fmt.Fprint(writer, page)
		_ = http.NewResponseController(writer).Flush() // It fails only if the browser has gone.
		select {
		case answers <- query:
		default:
		}
	})}
	go server.Serve(listener) //nolint:errcheck // It ends with Close.
	defer server.Close()
	open(config.AuthCodeURL(state, append(options, oauth2.S256ChallengeOption(verifier))...))
	select {
	case query := <-answers:
		if query.Has("error") {
			reason := fmt.Sprintf("the provider refused the login: %.80s %.300s", query.Get("error"), query.Get("error_description"))
			return Grant{}, &RefusalError{Reason: reason, code: query.Get("error")}
		}
		token, err := config.Exchange(withTimeout(ctx), query.Get("code"), oauth2.VerifierOption(verifier))
		if err != nil {
			return Grant{}, convertError(err)
		}
		return newGrant(token, config.Scopes)
	case <-time.After(browserTimeout):
		return Grant{}, newRefusal("the browser did not complete the login within %v", browserTimeout)
	case <-ctx.Done():
		return Grant{}, ctx.Err()
	}
}
