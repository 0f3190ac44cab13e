package directory

import (
	"cmp"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// A login is a token from single sign-on. A renewal changes its record in place, so that one deletion
// ends all of its sessions and its renewals, and the store has one record for each login.

const (
	// LoginLifetime is the time for which a login outlasts the provider's last consent, which is the issue of an ID token.
	LoginLifetime = time.Hour
	// expiredLoginRetention is how long an expired login can be renewed.
	expiredLoginRetention = 14 * 24 * time.Hour
	// minRenewalGain bounds a login's writes.
	minRenewalGain = time.Minute
	// The limits for one user. Each job of a build system is a login, and all can have one subject.
	maxLoginCount        = 1024
	maxExpiredLoginCount = 16
	// maxRemovalCount bounds the writes of one login.
	maxRemovalCount = 32
)

func getExpiredRetention(token *ovgatev1.Token) time.Duration {
	if token.OidcIssuer != "" {
		return expiredLoginRetention
	}
	return expiredTokenRetention
}

func isSameUser(a, b *ovgatev1.Token) bool {
	return a.OidcSubject == b.OidcSubject && a.OidcIssuer == b.OidcIssuer && a.Tenant == b.Tenant
}

// CreateLogin adds stored, and removes the oldest expired logins of its user. Their sessions continue.
func (transaction *Transaction) CreateLogin(stored *ovgatev1.StoredToken, now time.Time) error {
	var expired []*ovgatev1.Token
	validCount := 0
	for _, other := range transaction.Tokens {
		switch {
		case !isSameUser(other.Token, stored.Token):
		case other.Token.ExpiresAt.AsTime().After(now):
			validCount++
		default:
			expired = append(expired, other.Token)
		}
	}
	if validCount >= maxLoginCount {
		return NewError(connect.CodeResourceExhausted, "user %q has %d valid logins, expected fewer: end some with 'ovgate logout'", stored.Token.User, validCount)
	}
	slices.SortFunc(expired, func(a, b *ovgatev1.Token) int { return a.ExpiresAt.AsTime().Compare(b.ExpiresAt.AsTime()) })
	for _, token := range expired[:min(max(len(expired)-maxExpiredLoginCount, 0), maxRemovalCount)] {
		transaction.removeToken(token, true)
	}
	return transaction.CreateToken(stored)
}

// FindLogin returns the login with secret, which may have expired.
func (state *State) FindLogin(secret string) (*ovgatev1.StoredToken, error) {
	stored, err := state.findSecret(secret)
	if err == nil && stored.Token.OidcIssuer == "" {
		return nil, NewError(connect.CodeFailedPrecondition, "the token is not from single sign-on")
	}
	return stored, err
}

// RenewLogin gives the login with secret the role, expiry and email address of current, which describes the same user.
// A login without a role expires at now. The result is the login's token.
func (transaction *Transaction) RenewLogin(secret string, current *ovgatev1.Token, now time.Time) (*ovgatev1.Token, error) {
	previous, err := transaction.FindLogin(secret)
	if err != nil {
		return nil, err
	}
	if !isSameUser(previous.Token, current) {
		return nil, NewError(connect.CodeUnauthenticated, "the ID token belongs to another user or provider than the login")
	}
	stored, expiry := proto.CloneOf(previous), previous.Token.ExpiresAt.AsTime()
	stored.Token.Email = cmp.Or(current.Email, stored.Token.Email)
	switch {
	case current.Role == "" && expiry.After(now):
		stored.Token.ExpiresAt, stored.IsWithdrawn = timestamppb.New(now), true
	case current.Role == "", current.Role == stored.Token.Role && current.ExpiresAt.AsTime().Sub(expiry) < minRenewalGain:
	default:
		stored.Token.Role, stored.Token.ExpiresAt, stored.IsWithdrawn = current.Role, current.ExpiresAt, false
	}
	if proto.Equal(stored, previous) {
		return previous.Token, nil
	}
	transaction.setRecord(tokenKey+stored.Token.Name, &ovgatev1.Record{Body: &ovgatev1.Record_Token{Token: stored}})
	return stored.Token, nil
}
