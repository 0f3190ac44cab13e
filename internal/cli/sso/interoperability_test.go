package sso

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/oauth2"
)

const deviceBody = `{"device_code":"d","user_code":"u","verification_uri":"https://id.example","expires_in":100}`

// discoverProvider reads a discovery document that has members after its endpoints.
func discoverProvider(t *testing.T, members string) *Provider {
	provider, err := Discover(answerFunc(func(*http.Request) (int, string) {
		return http.StatusOK, `{"issuer":"https://id.example","authorization_endpoint":"https://id.example/auth","token_endpoint":"https://id.example/token",` +
			`"device_authorization_endpoint":"https://id.example/device",` + members + "}"
	}).newContext(t), "https://id.example", "ovgate")
	if err != nil {
		t.Fatal(err)
	}
	return provider
}

// newBrowser returns an open function that redirects with the query which decide returns for the authorization request.
func newBrowser(decide func(url.Values) string) func(string) {
	return func(location string) {
		parsed, _ := url.Parse(location)
		query := parsed.Query()
		if response, err := http.Get(query.Get("redirect_uri") + "?state=" + query.Get("state") + "&" + decide(query)); err == nil {
			response.Body.Close()
		}
	}
}

// saveDueLogin stores a login of the token "secret" that is valid and due for renewal. members are further JSON members of its file.
func saveDueLogin(t *testing.T, members string) File {
	file, login := GetFile(filepath.Join(t.TempDir(), "config.yaml")), &Login{TokenURL: "https://id.example/token", RefreshToken: "first"}
	login.SetToken("secret", time.Hour)
	login.RenewAt = login.RenewedAt
	if err := errors.Join(json.Unmarshal([]byte("{"+members+"}"), login), file.Replace(t.Context(), login)); err != nil {
		t.Fatal(err)
	}
	return file
}

func acceptExchange(context.Context, string, string) (time.Duration, error) { return time.Hour, nil }

func TestRefreshRepeatsTheScopes(t *testing.T) {
	const saved = `"scopes":["openid","groups"]`
	for _, test := range []struct {
		members, refusal string
		expected         []string
	}{
		{saved, "", []string{"openid groups"}},
		{saved, "invalid_scope", []string{"openid groups", ""}},
		{saved, "invalid_request", []string{"openid groups", ""}},
		{"", "", []string{""}}, // a file of version 0.2.0
	} {
		var sent []string
		ctx := answerFunc(func(request *http.Request) (int, string) {
			if sent = append(sent, request.FormValue("scope")); test.refusal != "" && request.Form.Has("scope") {
				return http.StatusBadRequest, fmt.Sprintf(`{"error":%q}`, test.refusal)
			}
			return http.StatusOK, grantBody
		}).newContext(t)
		file := saveDueLogin(t, test.members)
		renewErr := file.Renew(ctx, "secret", time.Minute, acceptExchange)
		login, err := file.Load("secret")
		if err := errors.Join(renewErr, err); err != nil || login.RefreshToken != "next" || !slices.Equal(sent, test.expected) {
			t.Errorf("%+v: the scopes are %q and the login is %+v with error %v, expected a renewal", test, sent, login, err)
		}
	}
}

func TestRenewalReportsThatTheBrokerHasExpiredTheToken(t *testing.T) {
	ctx := answerFunc(func(*http.Request) (int, string) { return http.StatusOK, grantBody }).newContext(t)
	cause := errors.New("no role")
	// Status 403 from a proxy has the same code, but is no wire error.
	for refusal, isReported := range map[*connect.Error]bool{connect.NewWireError(connect.CodePermissionDenied, cause): true, connect.NewError(connect.CodePermissionDenied, cause): false} {
		file := saveDueLogin(t, "")
		for index := range 2 {
			err := file.Renew(ctx, "secret", time.Minute, func(context.Context, string, string) (time.Duration, error) { return 0, refusal })
			if errors.Is(err, cause) != isReported {
				t.Errorf("renewal %d gave error %v, expected the refusal: %t", index, err, isReported)
			}
		}
	}
}

func TestOnlyAStandardErrorDeletesTheRefreshToken(t *testing.T) {
	for _, test := range []struct {
		status         int
		code, expected string
	}{
		{http.StatusNotFound, "Not Found", "first"},
		{http.StatusBadRequest, "Bad Request", "first"},
		{http.StatusInternalServerError, "invalid_request", "first"},
		{http.StatusBadRequest, "invalid_request", ""},
		{http.StatusForbidden, "invalid_grant", ""},
	} {
		ctx := answerFunc(func(*http.Request) (int, string) { return test.status, fmt.Sprintf(`{"error":%q}`, test.code) }).newContext(t)
		file := saveDueLogin(t, "")
		renewErr := file.Renew(ctx, "secret", time.Minute, acceptExchange)
		login, err := file.Load("secret")
		if err := errors.Join(renewErr, err); err != nil || login.RefreshToken != test.expected {
			t.Errorf("%+v: the login is %+v with error %v", test, login, err)
		}
	}
}

func TestRefreshTokenOfALateAnswerIsSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const answerDelay = 4 * earlyTimeout
		ctx := answerFunc(func(request *http.Request) (int, string) {
			select {
			case <-time.After(answerDelay):
				return http.StatusOK, grantBody
			case <-request.Context().Done():
				return http.StatusGatewayTimeout, "{}"
			}
		}).newContext(t)
		file, start := saveDueLogin(t, ""), time.Now()
		if err := file.Renew(ctx, "secret", time.Minute, acceptExchange); err != nil || time.Since(start) != earlyTimeout {
			t.Fatalf("the renewal returned %v after %v, expected nil after %v", err, time.Since(start), earlyTimeout)
		}
		lock := file.newLock()
		defer lock.Close()
		if isLocked, err := lock.TryLock(); isLocked || err != nil {
			t.Errorf("TryLock returned %t and %v during the request, expected false", isLocked, err)
		}
		time.Sleep(answerDelay)
		isLocked, lockErr := lock.TryLock()
		login, err := file.Load("secret")
		if err := errors.Join(lockErr, err); err != nil || !isLocked || login.RefreshToken != "next" {
			t.Errorf("the login is %+v with error %v, and TryLock returned %t, expected the next refresh token and true", login, err, isLocked)
		}
	})
}

func TestRenewalWaitsForAnUnansweredRequestOfAnotherCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 5 * time.Second
		unansweredCtx := answerFunc(func(request *http.Request) (int, string) {
			select {
			case <-time.After(requestTimeout):
			case <-request.Context().Done():
			}
			return http.StatusGatewayTimeout, "{}"
		}).newContext(t)
		file := saveDueLogin(t, `"expires_at":"1999-01-01T00:00:00Z"`)
		if err := file.Renew(unansweredCtx, "secret", timeout, acceptExchange); err == nil {
			t.Error("the unanswered renewal returned nil, expected an error")
		}
		ctx := answerFunc(func(*http.Request) (int, string) { return http.StatusOK, grantBody }).newContext(t)
		if err := file.Renew(ctx, "secret", timeout, acceptExchange); err != nil {
			t.Errorf("the next renewal returned %v, expected nil", err)
		}
		time.Sleep(requestTimeout) // The first request must end before the test does.
	})
}

func TestDeviceFlowUsesPKCEOnlyIfRequired(t *testing.T) {
	for _, isRequired := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var challenge, verifier string
			_, err := testProvider.AuthorizeDevice(answerFunc(func(request *http.Request) (int, string) {
				if request.URL.Path != "/device" {
					verifier = request.FormValue("code_verifier")
					return http.StatusOK, grantBody
				}
				if challenge = request.FormValue("code_challenge"); isRequired && request.FormValue("code_challenge_method") != "S256" {
					return http.StatusBadRequest, `{"error":"invalid_request"}`
				}
				return http.StatusOK, deviceBody
			}).newContext(t), func(string, string) {})
			if err != nil || isRequired && challenge != oauth2.S256ChallengeFromVerifier(verifier) || !isRequired && challenge+verifier != "" {
				t.Errorf("the challenge is %q and the verifier %q with error %v, expected PKCE: %t", challenge, verifier, err, isRequired)
			}
		})
	}
}

func TestDeviceFlowContinuesAfterAFailedPoll(t *testing.T) {
	for failureCount, expected := range map[int]string{
		2: "[6s 18s 42s] <nil>",
		9: "[6s 18s 42s 1m12s] the code expired before the login was approved; at the last failed poll, the provider answered with status 502",
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			var polls []time.Duration
			_, err := testProvider.AuthorizeDevice(answerFunc(func(request *http.Request) (int, string) {
				if request.URL.Path == "/device" {
					return http.StatusOK, deviceBody
				}
				if polls = append(polls, time.Since(start)); len(polls) > failureCount {
					return http.StatusOK, grantBody
				}
				return http.StatusBadGateway, "bad gateway"
			}).newContext(t), func(string, string) {})
			if actual := fmt.Sprint(polls, err); actual != expected {
				t.Errorf("%d failures give %q, expected %q", failureCount, actual, expected)
			}
		})
	}
}

func TestBrowserFlowAsksForConsentIfItGetsNoRefreshToken(t *testing.T) {
	ctx := answerFunc(func(request *http.Request) (int, string) {
		if request.FormValue("code") == "offline" {
			return http.StatusOK, grantBody
		}
		return http.StatusOK, `{"access_token":"a","id_token":"i"}`
	}).newContext(t)
	for _, test := range []struct{ scope, withoutConsent, withConsent, expected string }{
		{"offline_access", "code=online", "code=offline", `["" "consent"] "i" "next" <nil>`},
		{"offline_access", "code=online", "error=access_denied", `["" "consent"] "i" "" <nil>`},
		{"offline_access", "code=offline", "", `[""] "i" "next" <nil>`},
		{"email", "code=online", "", `[""] "i" "" <nil>`},
	} {
		var prompts []string
		grant, err := discoverProvider(t, `"scopes_supported":["`+test.scope+`"]`).AuthorizeInBrowser(ctx, 0, newBrowser(func(query url.Values) string {
			if prompts = append(prompts, query.Get("prompt")); query.Has("prompt") {
				return test.withConsent
			}
			return test.withoutConsent
		}))
		if actual := fmt.Sprintf("%q %q %q %v", prompts, grant.IDToken, grant.RefreshToken, err); actual != test.expected {
			t.Errorf("%+v: the result is %s", test, actual)
		}
	}
}

func TestScopeOfTheGroups(t *testing.T) {
	for _, test := range []struct{ members, refused, expected string }{
		{`"scopes_supported":["profile","groups"]`, "", "openid groups"},
		{`"scopes_supported":["profile","groups"]`, "groups", "openid groups, openid"},
		{`"scopes_supported":["profile"],"claims_supported":["groups"]`, "", "openid profile"},
		{`"scopes_supported":["profile"]`, "profile", "openid profile, openid"},
		{`"scopes_supported":["profile"],"claims_supported":["name"]`, "", "openid"},
	} {
		var requested []string
		isRefused := func(scope string) bool {
			requested = append(requested, scope)
			return slices.Contains(strings.Fields(scope), test.refused)
		}
		answer := answerFunc(func(request *http.Request) (int, string) {
			switch {
			case request.URL.Path != "/device":
				return http.StatusOK, grantBody
			case isRefused(request.FormValue("scope")):
				return http.StatusBadRequest, `{"error":"invalid_scope"}`
			}
			return http.StatusOK, deviceBody
		})
		checkFlow := func(name string, err error) {
			if actual := strings.Join(slices.Compact(requested), ", "); err != nil || actual != test.expected {
				t.Errorf("%+v: the %s flow requested %q with error %v", test, name, actual, err)
			}
			requested = nil
		}
		provider := discoverProvider(t, test.members)
		_, err := provider.AuthorizeInBrowser(answer.newContext(t), 0, newBrowser(func(query url.Values) string {
			if isRefused(query.Get("scope")) {
				return "error=invalid_scope"
			}
			return "code=issued"
		}))
		checkFlow("browser", err)
		synctest.Test(t, func(t *testing.T) { _, err = provider.AuthorizeDevice(answer.newContext(t), func(string, string) {}) })
		checkFlow("device", err)
	}
}

func TestRefreshScopesAreTheGrantedOnes(t *testing.T) {
	for stated, expected := range map[string]string{
		"": "openid offline_access groups", "groups offline_access openid": "groups offline_access openid",
		"offline_access openid": "", "openid groups": "", "offline_access groups": "",
	} {
		token := (&oauth2.Token{}).WithExtra(url.Values{"scope": {stated}})
		if actual := strings.Join(selectRefreshScopes(token, []string{"openid", "offline_access", "groups"}), " "); actual != expected {
			t.Errorf("the answer's scope %q gives %q, expected %q", stated, actual, expected)
		}
	}
}

func TestRefreshDoesNotDropTheScopeOfTheGroups(t *testing.T) {
	token := (&oauth2.Token{}).WithExtra(url.Values{"scope": {"openid"}})
	for scope, expected := range map[string]string{"groups": "", "profile": "", "email": "", "address": "openid"} {
		if actual := strings.Join(selectRefreshScopes(token, []string{"openid", scope}), " "); actual != expected {
			t.Errorf("an answer without scope %q gives %q, expected %q", scope, actual, expected)
		}
	}
}

func TestConsentEndsBeforeTheIDTokenExpires(t *testing.T) {
	// The times are far from this machine's clock, which must not matter.
	idToken := "h." + base64.RawURLEncoding.EncodeToString([]byte(`{"iat":4000000000,"exp":4000000001}`)) + ".s"
	ctx, cancel := context.WithTimeout(answerFunc(func(*http.Request) (int, string) {
		return http.StatusOK, fmt.Sprintf(`{"access_token":"a","id_token":%q}`, idToken)
	}).newContext(t), consentTimeout/3)
	defer cancel()
	approve := newBrowser(func(url.Values) string { return "code=online" })
	grant, err := discoverProvider(t, `"scopes_supported":["offline_access"]`).AuthorizeInBrowser(ctx, 0, func(location string) {
		if !strings.Contains(location, "prompt=consent") {
			approve(location)
		}
	})
	if err != nil || grant.IDToken != idToken {
		t.Errorf("the grant is %+v with error %v, expected the first ID token", grant, err)
	}
}
