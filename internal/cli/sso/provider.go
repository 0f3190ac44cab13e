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
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/ovgate/ovgate/internal/util/sizelimit"
)

const (
	requestTimeout = 30 * time.Second
	// The device flow polls at the provider's interval, or this default, plus a margin for a clock that runs fast. Both are seconds.
	defaultPollInterval = 5
	pollMargin          = 1
)

// RefusalError is a provider's final answer. Repeating the request would not change it.
type RefusalError struct{ Reason string }

func (err *RefusalError) Error() string { return err.Reason }

func newRefusal(format string, arguments ...any) error {
	return &RefusalError{fmt.Sprintf(format, arguments...)}
}

// Grant is what a provider has issued. RefreshToken may be empty.
type Grant struct{ IDToken, RefreshToken string }

// Provider is a public client of an OpenID Connect provider.
type Provider struct{ config oauth2.Config }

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
	}
	discovered, err := oidc.NewProvider(withTimeout(ctx), issuer)
	if err == nil {
		err = discovered.Claims(&document)
	}
	if err != nil {
		return nil, fmt.Errorf("read the configuration of provider %s: %.300w", issuer, err)
	}
	// Some providers refuse a scope that they do not list.
	scopes := slices.DeleteFunc([]string{"email", oidc.ScopeOfflineAccess, "groups"}, func(scope string) bool { return !slices.Contains(document.Scopes, scope) })
	provider := newProvider(clientID, discovered.Endpoint())
	provider.config.Scopes = append([]string{oidc.ScopeOpenID}, scopes...)
	return provider, checkURL("token endpoint", provider.GetTokenURL())
}

func newProvider(clientID string, endpoint oauth2.Endpoint) *Provider {
	// The detection of the style would send a refresh token twice.
	endpoint.AuthStyle = oauth2.AuthStyleInParams
	return &Provider{oauth2.Config{ClientID: clientID, Endpoint: endpoint}}
}

// GetTokenURL returns the endpoint at which a Grant is refreshed.
func (provider *Provider) GetTokenURL() string { return provider.config.Endpoint.TokenURL }

// AuthorizeDevice calls show with the page and the code that the user needs, and waits for the user's decision.
func (provider *Provider) AuthorizeDevice(ctx context.Context, show func(location, code string)) (Grant, error) {
	if err := checkURL("device authorization endpoint", provider.config.Endpoint.DeviceAuthURL); err != nil {
		return Grant{}, err
	}
	ctx = withTimeout(ctx)
	authorization, err := provider.config.DeviceAuth(ctx)
	if err != nil {
		return newGrant(nil, err)
	}
	if authorization.Interval <= 0 {
		authorization.Interval = defaultPollInterval
	}
	authorization.Interval += pollMargin
	show(authorization.VerificationURI, authorization.UserCode)
	token, err := provider.config.DeviceAccessToken(ctx, authorization)
	refusal, _ := errors.AsType[*oauth2.RetrieveError](err)
	hasExpired := err != nil && !authorization.Expiry.IsZero() && !time.Now().Before(authorization.Expiry)
	switch {
	case refusal != nil && refusal.ErrorCode == "access_denied":
		return Grant{}, newRefusal("the login was denied at the provider")
	case hasExpired, refusal != nil && refusal.ErrorCode == "expired_token":
		return Grant{}, newRefusal("the code expired before the login was approved")
	}
	return newGrant(token, err)
}

// refreshGrant returns the next refresh token also with an error.
func (provider *Provider) refreshGrant(ctx context.Context, refreshToken string) (Grant, error) {
	return newGrant(provider.config.TokenSource(withTimeout(ctx), &oauth2.Token{RefreshToken: refreshToken}).Token())
}

// newGrant converts the result of a request to the token endpoint.
func newGrant(token *oauth2.Token, err error) (Grant, error) {
	if answer, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		status := answer.Response.StatusCode
		if answer.ErrorCode == "" || status >= 500 || status == http.StatusTooManyRequests || answer.ErrorCode == "temporarily_unavailable" || answer.ErrorCode == "server_error" {
			return Grant{}, fmt.Errorf("the provider answered with status %d", status)
		}
		return Grant{}, newRefusal("the provider refused the request: %.80s %.300s", answer.ErrorCode, answer.ErrorDescription)
	}
	if err != nil {
		return Grant{}, fmt.Errorf("the provider did not answer: %w", err)
	}
	grant := Grant{RefreshToken: token.RefreshToken}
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
