package sso

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"github.com/ovgate/ovgate/internal/util/wait"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// slowRotatingProvider replaces its refresh token when a request arrives, and answers the first one after delay.
type slowRotatingProvider struct {
	refreshToken string
	delay        time.Duration
}

func (provider *slowRotatingProvider) RoundTrip(request *http.Request) (*http.Response, error) {
	status, body := http.StatusBadRequest, `{"error":"invalid_grant"}`
	if request.FormValue("refresh_token") == provider.refreshToken {
		status, body, provider.refreshToken = http.StatusOK, grantBody, "next"
	}
	delay := provider.delay
	if provider.delay = 0; delay > 0 && !wait.Sleep(request.Context(), delay) {
		return nil, request.Context().Err()
	}
	return answerFunc(func(*http.Request) (int, string) { return status, body }).RoundTrip(request)
}

// An exit leaves the file as it is when Renew returns, so the next command gets a copy from that time.
func TestKnownBugSlowRotationOfARefreshTokenEndsTheLogin(t *testing.T) {
	for delay, expectsEnd := range map[time.Duration]bool{4 * time.Second: false, 6 * time.Second: true} {
		file, fileAtExit := GetFile(filepath.Join(t.TempDir(), "config.yaml")), GetFile(filepath.Join(t.TempDir(), "config.yaml"))
		synctest.Test(t, func(t *testing.T) {
			login := &Login{TokenURL: "https://id.example/token", RefreshToken: "first"}
			login.SetToken("secret", time.Hour)
			ctx := oidc.ClientContext(t.Context(), &http.Client{Transport: &slowRotatingProvider{login.RefreshToken, delay}})
			renewLater := func(file File) error {
				time.Sleep(40 * time.Minute)
				return file.Renew(ctx, "secret", time.Minute, func(context.Context, string, string) (time.Duration, error) { return time.Hour, nil })
			}
			err := errors.Join(file.Replace(ctx, login), renewLater(file))
			login, loadErr := file.Load("secret")
			if err := errors.Join(err, loadErr, fileAtExit.Replace(ctx, login)); err != nil {
				t.Fatal(err)
			}
			err = renewLater(fileAtExit)
			if _, isRefused := errors.AsType[*RefusalError](err); isRefused != expectsEnd || err != nil && !isRefused {
				t.Errorf("with a first answer after %s, the next renewal returned %v, expected a refusal: %t; if the bug is fixed, update the known issues", delay, err, expectsEnd)
			}
		})
	}
}
