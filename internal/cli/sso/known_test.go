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

// slowRotatingProvider replaces its refresh token when a request arrives, and answers after delay.
type slowRotatingProvider struct {
	refreshToken string
	delay        time.Duration
}

func (provider *slowRotatingProvider) RoundTrip(request *http.Request) (*http.Response, error) {
	status, body := http.StatusBadRequest, `{"error":"invalid_grant"}`
	if request.FormValue("refresh_token") == provider.refreshToken {
		status, body, provider.refreshToken = http.StatusOK, grantBody, "next"
	}
	if !wait.Sleep(request.Context(), provider.delay) {
		return nil, request.Context().Err()
	}
	return answerFunc(func(*http.Request) (int, string) { return status, body }).RoundTrip(request)
}

func TestKnownBugSlowRotationOfARefreshTokenEndsTheLogin(t *testing.T) {
	for delay, expectsEnd := range map[time.Duration]bool{4 * time.Second: false, 6 * time.Second: true} {
		file := GetFile(filepath.Join(t.TempDir(), "config.yaml"))
		synctest.Test(t, func(t *testing.T) {
			login := &Login{TokenURL: "https://id.example/token", RefreshToken: "first"}
			login.SetToken("secret", time.Hour)
			ctx := oidc.ClientContext(t.Context(), &http.Client{Transport: &slowRotatingProvider{login.RefreshToken, delay}})
			err := file.Replace(ctx, login)
			for range 2 {
				time.Sleep(40 * time.Minute)
				err = errors.Join(err, file.Renew(ctx, "secret", time.Minute, func(context.Context, string, string) (time.Duration, error) { return time.Hour, nil }))
			}
			if _, isRefused := errors.AsType[*RefusalError](err); isRefused != expectsEnd || err != nil && !isRefused {
				t.Errorf("with answers after %s, the renewals returned %v, expected a refusal: %t; if the bug is fixed, update the known issues", delay, err, expectsEnd)
			}
		})
	}
}
