// Package sso gets ID tokens from an OpenID Connect provider, and keeps a login renewed.
package sso

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/ovgate/ovgate/internal/util/sizelimit"
)

const (
	requestTimeout = 30 * time.Second
	// The device flow polls at the provider's interval, or this default, plus a margin for a clock that runs fast. Both are seconds.
	defaultPollInterval = 5
	pollMargin          = 1
	// maxBackoffInterval limits the interval, in seconds, that failed polls lead to.
	maxBackoffInterval = 30
)

// finalErrorCodes are those of RFC 6749 (section 5.2), RFC 8628 (section 3.5), OpenID Connect Core (section 3.1.2.6) and Entra ID's device flow.
// Any other code can come from a proxy in front of a provider that is down.
var finalErrorCodes = []string{
	"invalid_request", "invalid_client", "invalid_grant", "unauthorized_client", "unsupported_grant_type", "invalid_scope",
	"access_denied", "expired_token", "interaction_required", "login_required", "consent_required", "authorization_declined", "bad_verification_code",
}

// RefusalError is a provider's final answer. Repeating the request would not change it.
type RefusalError struct {
	Reason string
	// code is the provider's error code, if it has sent one.
	code string
}

func (err *RefusalError) Error() string { return err.Reason }

func newRefusal(format string, arguments ...any) error {
	return &RefusalError{Reason: fmt.Sprintf(format, arguments...)}
}

// isParameterRefusal reports whether the provider might accept the request with other parameters.
func isParameterRefusal(err error) bool {
	refusal, ok := errors.AsType[*RefusalError](err)
	return ok && (refusal.code == "invalid_scope" || refusal.code == "invalid_request")
}

// Grant is what a provider has issued. RefreshToken may be empty.
type Grant struct {
	IDToken, RefreshToken string
	// Scopes are those to repeat in a refresh request.
	Scopes []string
}

// Provider is a public client of an OpenID Connect provider.
type Provider struct {
	config oauth2.Config
	// groupScope is the scope that adds the groups to an ID token, or empty. It is not in config.
	groupScope string
}

// checkURL keeps credentials off plain connections, and other schemes out of the browser.
func checkURL(name, location string) error {
	if parsed, err := url.Parse(location); err == nil {
		address, _ := netip.ParseAddr(parsed.Hostname())
		if parsed.Scheme == "https" || parsed.Scheme == "http" && (address.IsLoopback() || parsed.Hostname() == "localhost") {
			return nil
		}
	}
	return newRefusal("the provider's %s is %.200q, expected an https URL", name, location)
}

// withTimeout limits each request, unless ctx already has an HTTP client.
func withTimeout(ctx context.Context) context.Context {
	if ctx.Value(oauth2.HTTPClient) != nil {
		return ctx
	}
	return oidc.ClientContext(ctx, &http.Client{Timeout: requestTimeout})
}

// Discover reads issuer's discovery document.
func Discover(ctx context.Context, issuer, clientID string) (*Provider, error) {
	if err := checkURL("issuer", issuer); err != nil {
		return nil, err
	}
	var document struct {
		Scopes []string `json:"scopes_supported"`
		Claims []string `json:"claims_supported"`
	}
	discovered, err := oidc.NewProvider(withTimeout(ctx), issuer)
	if err == nil {
		err = discovered.Claims(&document)
	}
	if err != nil {
		return nil, fmt.Errorf("read the configuration of provider %s: %.300w", issuer, err)
	}
	// Some providers refuse a scope that they do not list.
	scopes := slices.DeleteFunc([]string{"email", oidc.ScopeOfflineAccess}, func(scope string) bool { return !slices.Contains(document.Scopes, scope) })
	provider := newProvider(clientID, discovered.Endpoint())
	provider.config.Scopes = append([]string{oidc.ScopeOpenID}, scopes...)
	switch {
	case slices.Contains(document.Scopes, "groups"):
		provider.groupScope = "groups"
	case slices.Contains(document.Scopes, "profile") && (document.Claims == nil || slices.Contains(document.Claims, "groups")):
		// authentik sends the groups for this scope.
		provider.groupScope = "profile"
	}
	return provider, checkURL("token endpoint", provider.GetTokenURL())
}

func newProvider(clientID string, endpoint oauth2.Endpoint) *Provider {
	// The detection of the style would send a refresh token twice.
	endpoint.AuthStyle = oauth2.AuthStyleInParams
	return &Provider{config: oauth2.Config{ClientID: clientID, Endpoint: endpoint}}
}

// GetTokenURL returns the endpoint at which a Grant is refreshed.
func (provider *Provider) GetTokenURL() string { return provider.config.Endpoint.TokenURL }

// runFlow calls flow with groupScope, and again without it after a refusal: discovery lists the scopes of all applications.
func (provider *Provider) runFlow(flow func(oauth2.Config) (Grant, error)) (Grant, error) {
	if provider.groupScope != "" {
		config := provider.config
		config.Scopes = append(slices.Clone(config.Scopes), provider.groupScope)
		if grant, err := flow(config); !isParameterRefusal(err) {
			return grant, err
		}
	}
	return flow(provider.config)
}

// AuthorizeDevice calls show with the page and the code that the user needs, and waits for the user's decision.
func (provider *Provider) AuthorizeDevice(ctx context.Context, show func(location, code string)) (Grant, error) {
	if err := checkURL("device authorization endpoint", provider.config.Endpoint.DeviceAuthURL); err != nil {
		return Grant{}, err
	}
	return provider.runFlow(func(config oauth2.Config) (Grant, error) { return runDeviceFlow(withTimeout(ctx), config, show) })
}

func runDeviceFlow(ctx context.Context, config oauth2.Config, show func(location, code string)) (Grant, error) {
	var pollOptions []oauth2.AuthCodeOption
	authorization, err := config.DeviceAuth(ctx)
	if isParameterRefusal(convertError(err)) {
		// RFC 8628 has no PKCE, but Keycloak requires it of an application that enforces it for browsers.
		verifier := oauth2.GenerateVerifier()
		pollOptions = append(pollOptions, oauth2.VerifierOption(verifier))
		authorization, err = config.DeviceAuth(ctx, oauth2.S256ChallengeOption(verifier))
	}
	if err != nil {
		return Grant{}, convertError(err)
	}
	if authorization.Interval <= 0 {
		authorization.Interval = defaultPollInterval
	}
	authorization.Interval += pollMargin
	show(authorization.VerificationURI, authorization.UserCode)
	for lastFailure := ""; ; {
		token, err := config.DeviceAccessToken(ctx, authorization, pollOptions...)
		if err == nil {
			return newGrant(token, config.Scopes)
		}
		err = convertError(err)
		refusal, _ := errors.AsType[*RefusalError](err)
		hasExpired := !authorization.Expiry.IsZero() && !time.Now().Before(authorization.Expiry)
		switch {
		case refusal != nil && refusal.code == "access_denied":
			return Grant{}, newRefusal("the login was denied at the provider")
		case hasExpired, refusal != nil && refusal.code == "expired_token":
			return Grant{}, newRefusal("the code expired before the login was approved%s", lastFailure)
		case refusal != nil, ctx.Err() != nil, authorization.Expiry.IsZero():
			return Grant{}, err
		}
		lastFailure = "; at the last failed poll, " + err.Error()
		authorization.Interval = max(authorization.Interval, min(2*authorization.Interval, maxBackoffInterval))
	}
}

// refreshGrant returns the next refresh token also with an error.
func (provider *Provider) refreshGrant(ctx context.Context, refreshToken string, scopes []string) (Grant, error) {
	// The refresh request of oauth2.Config cannot have a scope.
	request := clientcredentials.Config{
		ClientID: provider.config.ClientID, TokenURL: provider.GetTokenURL(), AuthStyle: provider.config.Endpoint.AuthStyle, Scopes: scopes,
		EndpointParams: url.Values{"grant_type": {"refresh_token"}, "refresh_token": {refreshToken}},
	}
	token, err := request.Token(withTimeout(ctx))
	switch err = convertError(err); {
	case len(scopes) > 0 && isParameterRefusal(err):
		return provider.refreshGrant(ctx, refreshToken, nil)
	case err != nil:
		return Grant{}, err
	}
	return newGrant(token, scopes)
}

// convertError returns a RefusalError if err, the result of a request to the provider, is final.
func convertError(err error) error {
	if answer, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		status := answer.Response.StatusCode
		detail := fmt.Sprintf("%.80s %.300s", answer.ErrorCode, answer.ErrorDescription)
		if status >= 500 || status == http.StatusTooManyRequests || !slices.Contains(finalErrorCodes, answer.ErrorCode) {
			return errors.New(strings.TrimSpace(fmt.Sprintf("the provider answered with status %d %s", status, detail)))
		}
		return &RefusalError{Reason: "the provider refused the request: " + detail, code: answer.ErrorCode}
	}
	if err != nil {
		return fmt.Errorf("the provider did not answer: %w", err)
	}
	return nil
}

// selectRefreshScopes returns the granted scopes, which an answer need not state if they are the requested ones.
// It returns none if the answer lacks one that a refresh depends on, since repeating such a list would narrow the grant.
func selectRefreshScopes(token *oauth2.Token, requested []string) []string {
	stated, _ := token.Extra("scope").(string)
	if stated == "" {
		return requested
	}
	granted := strings.Fields(stated)
	for _, scope := range []string{oidc.ScopeOpenID, oidc.ScopeOfflineAccess, "groups", "profile", "email"} {
		if slices.Contains(requested, scope) && !slices.Contains(granted, scope) {
			return nil
		}
	}
	return granted
}

// newGrant converts the token endpoint's answer to a request for scopes.
func newGrant(token *oauth2.Token, scopes []string) (Grant, error) {
	grant := Grant{RefreshToken: token.RefreshToken, Scopes: selectRefreshScopes(token, scopes)}
	if grant.IDToken, _ = token.Extra("id_token").(string); grant.IDToken == "" {
		return grant, newRefusal("the provider's answer has no ID token")
	}
	return grant, nil
}

// ReadIDToken returns the ID token in the file at path.
func ReadIDToken(path string) (string, error) {
	content, err := sizelimit.ReadFile(path)
	if err == nil {
		// PowerShell's redirection writes UTF-16.
		content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	}
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(string(content))
	if strings.Count(token, ".") != 2 || strings.ContainsFunc(token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return "", fmt.Errorf("%s does not contain one ID token, which has three parts that are separated by dots", path)
	}
	return token, nil
}
