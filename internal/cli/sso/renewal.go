package sso

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"connectrpc.com/connect"
	"github.com/gofrs/flock"
	"golang.org/x/oauth2"

	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/sizelimit"
)

const (
	// expiryMargin is the time that a command has to use a token which counts as valid.
	expiryMargin = time.Minute
	// earlyTimeout limits the delay of a command whose token is still valid, and earlyRetryDelay how often one has it.
	earlyTimeout    = 5 * time.Second
	earlyRetryDelay = 2 * time.Minute
	lockRetryDelay  = 20 * time.Millisecond
)

// Login is what renews a token. It has its own file, so that the configuration file stays as the user left it.
type Login struct {
	// TokenDigest names the token, since the configuration or the environment can have another.
	TokenDigest string `json:"token_digest"`
	Tenant      string `json:"tenant"`
	// The next ID token comes from IDTokenFile, or else from TokenURL.
	IDTokenFile  string `json:"id_token_file,omitempty"`
	ClientID     string `json:"client_id,omitempty"`
	TokenURL     string `json:"token_url,omitempty"`
	RefreshToken string `json:"refresh_token,omitempty"`
	// Scopes are repeated in each refresh request, since some providers otherwise leave out the groups.
	Scopes []string `json:"scopes,omitempty"`
	// Refusal is the provider's answer to the last refresh token.
	Refusal string `json:"refusal,omitempty"`
	// These are times of this machine's clock.
	RenewedAt time.Time `json:"renewed_at"`
	RenewAt   time.Time `json:"renew_at"`
	ExpiresAt time.Time `json:"expires_at"`
}

// SetToken records that token has just got lifetime.
func (login *Login) SetToken(token string, lifetime time.Duration) {
	now := time.Now().Round(0)
	login.TokenDigest, login.RenewedAt, login.RenewAt, login.ExpiresAt = computeDigest(token), now, now.Add(lifetime/2), now.Add(lifetime-expiryMargin)
}

func computeDigest(token string) string {
	digest := sha256.Sum256([]byte("ovgate login\x00" + token))
	return hex.EncodeToString(digest[:])
}

// isValid is false too if the clock has been set back, since the token's age is then unknown.
func (login *Login) isValid() bool {
	now := time.Now()
	return now.Before(login.ExpiresAt) && !now.Before(login.RenewedAt)
}

func (login *Login) isDue() bool { return !login.isValid() || !time.Now().Before(login.RenewAt) }

// File is the path of a Login. Processes change it only under its lock, because a refresh token may be valid once.
type File string

// GetFile returns the File that belongs to the configuration file at configPath.
func GetFile(configPath string) File { return File(configPath + ".login") }

// Load returns nil unless the file has the login of token.
func (file File) Load(token string) (*Login, error) {
	content, err := sizelimit.ReadFile(string(file))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	login := &Login{}
	if err == nil {
		err = json.Unmarshal(content, login)
	}
	if err != nil {
		return nil, newRefusal("read %s: %v", file, err)
	}
	if login.TokenDigest != computeDigest(token) {
		return nil, nil
	}
	return login, nil
}

// HasValidLogin reports whether the file has an unexpired login of token.
func (file File) HasValidLogin(token string) bool {
	login, err := file.Load(token)
	return err == nil && login != nil && login.isValid()
}

func (file File) save(login *Login) error {
	content, err := json.Marshal(login)
	if err != nil {
		return err
	}
	return atomicfile.WriteBytes(string(file), content, 0o600)
}

func (file File) newLock() *flock.Flock { return flock.New(string(file) + ".lock") }

// Replace saves login, or removes the file if login is nil. The directory must exist.
func (file File) Replace(ctx context.Context, login *Login) error {
	if _, err := os.Stat(string(file)); login == nil && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	lock := file.newLock()
	if _, err := lock.TryLockContext(ctx, lockRetryDelay); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	defer lock.Close()
	if login == nil {
		return atomicfile.Remove(string(file))
	}
	return file.save(login)
}

// Exchange renews a token with idToken at a broker, and returns its new lifetime.
type Exchange func(ctx context.Context, tenant, idToken string) (time.Duration, error)

// Renew renews token if it is the file's and half of its lifetime has passed. It never asks the user.
// It fails only if the token has expired and stays so. timeout limits the wait in that case.
func (file File) Renew(ctx context.Context, token string, timeout time.Duration, exchange Exchange) (err error) {
	login, err := file.Load(token)
	if login == nil || !login.isDue() {
		return err
	}
	lock := file.newLock()
	if login.isValid() {
		if isLocked, _ := lock.TryLock(); !isLocked {
			return nil
		}
		timeout = min(timeout, earlyTimeout)
	} else {
		// The holder's request may outlast its timeout.
		lockCtx, cancel := context.WithTimeout(ctx, max(timeout, requestTimeout)+timeout)
		defer cancel()
		if _, err := lock.TryLockContext(lockCtx, lockRetryDelay); err != nil {
			return fmt.Errorf("wait for another command's renewal, which has locked %s: %w", lock.Path(), err)
		}
	}
	// lateAnswer is nil, or is closed once a request to the provider that has outlasted timeout has ended.
	var lateAnswer <-chan struct{}
	defer func() {
		if lateAnswer == nil {
			lock.Close()
			return
		}
		go func() {
			<-lateAnswer
			lock.Close()
		}()
	}()
	if login, err = file.Load(token); login == nil || !login.isDue() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// A refresh token is spent only if its successor can be saved.
	login.RenewAt = time.Now().Add(earlyRetryDelay)
	if err = file.save(login); err == nil {
		var idToken string
		if idToken, lateAnswer, err = file.waitForIDToken(ctx, login); err == nil {
			err = file.exchangeIDToken(ctx, login, token, idToken, exchange)
		}
	}
	if login.isValid() {
		return nil
	}
	return err
}

// waitForIDToken is obtainIDToken, but the end of ctx ends only the wait, because the provider may have replaced the refresh token.
// The request then continues for up to requestTimeout, and needs the lock until lateAnswer is closed.
func (file File) waitForIDToken(ctx context.Context, login *Login) (idToken string, lateAnswer <-chan struct{}, err error) {
	var obtained string
	var obtainErr error
	updated, done := *login, make(chan struct{})
	go func() {
		defer close(done)
		obtained, obtainErr = file.obtainIDToken(context.WithoutCancel(ctx), &updated)
	}()
	select {
	case <-done:
		*login = updated
		return obtained, nil, obtainErr
	case <-ctx.Done():
		return "", done, fmt.Errorf("the provider did not answer: %w", ctx.Err())
	}
}

func (file File) exchangeIDToken(ctx context.Context, login *Login, token, idToken string, exchange Exchange) error {
	lifetime, err := exchange(ctx, login.Tenant, idToken)
	if connect.IsWireError(err) && connect.CodeOf(err) == connect.CodePermissionDenied {
		// The broker has expired the token, because the user has no role.
		login.ExpiresAt = login.RenewedAt
		return errors.Join(err, file.save(login))
	}
	if err != nil {
		return err
	}
	login.SetToken(token, lifetime)
	return file.save(login)
}

func (file File) obtainIDToken(ctx context.Context, login *Login) (string, error) {
	switch {
	case login.IDTokenFile != "":
		idToken, err := ReadIDToken(login.IDTokenFile)
		if err != nil {
			return "", newRefusal("%v", err)
		}
		return idToken, nil
	case login.Refusal != "":
		return "", &RefusalError{Reason: login.Refusal}
	case login.RefreshToken == "":
		return "", newRefusal("the provider issued no refresh token")
	}
	grant, err := newProvider(login.ClientID, oauth2.Endpoint{TokenURL: login.TokenURL}).refreshGrant(ctx, login.RefreshToken, login.Scopes)
	if refusal, ok := errors.AsType[*RefusalError](err); ok {
		login.RefreshToken, login.Refusal = "", refusal.Reason
	} else if err != nil {
		return "", err
	} else {
		login.RefreshToken = grant.RefreshToken
	}
	return grant.IDToken, errors.Join(err, file.save(login))
}
