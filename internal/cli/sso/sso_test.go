package sso

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

// answerFunc is a provider without a network. It returns a status and a JSON body.
type answerFunc func(*http.Request) (int, string)

func (answer answerFunc) RoundTrip(request *http.Request) (*http.Response, error) {
	status, body := answer(request)
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Content-Type", "application/json")
	recorder.WriteHeader(status)
	fmt.Fprint(recorder, body)
	return recorder.Result(), nil
}

func (answer answerFunc) newContext(t *testing.T) context.Context {
	return oidc.ClientContext(t.Context(), &http.Client{Transport: answer})
}

const grantBody = `{"access_token":"a","id_token":"i","refresh_token":"next"}`

var testProvider = newProvider("ovgate", oauth2.Endpoint{AuthURL: "https://id.example/auth", DeviceAuthURL: "https://id.example/device", TokenURL: "https://id.example/token"})

func TestDevicePolling(t *testing.T) {
	for answers, expected := range map[string]string{
		"authorization_pending slow_down authorization_pending": "[6s 12s 23s 34s] <nil>",
		"access_denied":                 "[6s] the login was denied",
		"expired_token":                 "[6s] the code expired",
		"slow_down slow_down slow_down": "[6s 17s 33s] the code expired",
	} {
		synctest.Test(t, func(t *testing.T) {
			start, codes := time.Now(), strings.Fields(answers)
			var polls []time.Duration
			_, err := testProvider.AuthorizeDevice(answerFunc(func(request *http.Request) (int, string) {
				if request.URL.Path == "/device" {
					return http.StatusOK, `{"device_code":"d","user_code":"u","verification_uri":"https://id.example","expires_in":40}`
				}
				if polls = append(polls, time.Since(start)); len(polls) > len(codes) {
					return http.StatusOK, grantBody
				}
				return http.StatusBadRequest, fmt.Sprintf(`{"error":%q}`, codes[len(polls)-1])
			}).newContext(t), func(string, string) {})
			if actual := fmt.Sprint(polls, err); !strings.HasPrefix(actual, expected) {
				t.Errorf("answers %q give %q, expected %q", answers, actual, expected)
			}
		})
	}
}

func TestCallbackNeedsItsState(t *testing.T) {
	var codes []string
	ctx := answerFunc(func(request *http.Request) (int, string) {
		codes = append(codes, request.FormValue("code"))
		return http.StatusOK, grantBody
	}).newContext(t)
	_, err := testProvider.AuthorizeInBrowser(ctx, 0, func(location string) {
		parsed, _ := url.Parse(location)
		for _, query := range []string{"?code=forged&state=x", "?code=issued&state=" + parsed.Query().Get("state")} {
			if response, err := http.Get(parsed.Query().Get("redirect_uri") + query); err == nil {
				response.Body.Close()
			}
		}
	})
	if err != nil || !slices.Equal(codes, []string{"issued"}) {
		t.Errorf("the exchanged codes are %q with error %v, expected only the issued one", codes, err)
	}
}

func TestDiscoveryRefusesAPlainTokenEndpoint(t *testing.T) {
	ctx := answerFunc(func(*http.Request) (int, string) {
		return http.StatusOK, `{"issuer":"https://id.example","token_endpoint":"http://id.example/token"}`
	}).newContext(t)
	if _, err := Discover(ctx, "https://id.example", "ovgate"); !strings.Contains(fmt.Sprint(err), "expected an https URL") {
		t.Errorf("the discovery gave error %v, expected a refusal of the token endpoint", err)
	}
}

func TestRenewal(t *testing.T) {
	file := GetFile(filepath.Join(t.TempDir(), "config.yaml"))
	synctest.Test(t, func(t *testing.T) {
		login := &Login{TokenURL: "https://id.example/token", RefreshToken: "first"}
		login.SetToken("secret", time.Hour)
		if err := file.Replace(t.Context(), login); err != nil {
			t.Fatal(err)
		}
		for index, step := range []struct {
			elapsed                      time.Duration
			token, fault, sent, expected string
		}{
			{elapsed: 29 * time.Minute, token: "secret"},
			{elapsed: 2 * time.Minute, token: "another"},
			{token: "secret", fault: "outage", sent: "first"},
			{elapsed: time.Minute, token: "secret"},
			{elapsed: time.Hour, token: "secret", fault: "broker", sent: "first", expected: "no broker"},
			{token: "secret", sent: "next"},
			{elapsed: time.Hour, token: "secret", fault: "refusal", sent: "next", expected: "invalid_grant"},
			{token: "secret", expected: "invalid_grant"},
		} {
			time.Sleep(step.elapsed)
			sent := ""
			ctx := answerFunc(func(request *http.Request) (int, string) {
				switch sent += request.FormValue("refresh_token"); step.fault {
				case "outage":
					return http.StatusServiceUnavailable, `{"error":"temporarily_unavailable"}`
				case "refusal":
					return http.StatusBadRequest, `{"error":"invalid_grant"}`
				}
				return http.StatusOK, grantBody
			}).newContext(t)
			err := file.Renew(ctx, step.token, time.Second, func(context.Context, string, string) (time.Duration, error) {
				if step.fault == "broker" {
					return 0, errors.New("no broker")
				}
				return time.Hour, nil
			})
			if sent != step.sent || (err == nil) != (step.expected == "") || !strings.Contains(fmt.Sprint(err), step.expected) {
				t.Fatalf("step %d sent %q with error %v, expected %q and %q", index, sent, err, step.sent, step.expected)
			}
		}
	})
}

func TestReadIDToken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	for content, expected := range map[string]string{
		"a.b.c": "a.b.c", "\uFEFFa.b.c\r\n": "a.b.c", "\xff\xfea\x00.\x00b\x00.\x00c\x00\n\x00": "a.b.c", "": "", "Bearer a.b.c": "", "a.b.c\nd.e.f": "",
	} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if token, err := ReadIDToken(path); token != expected || (err == nil) != (expected != "") {
			t.Errorf("content %q gives %q with error %v, expected %q", content, token, err, expected)
		}
	}
}
