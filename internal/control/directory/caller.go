package directory

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// Caller is an authenticated token. Tenant is empty exactly for an operator.
type Caller struct{ *ovgatev1.Token }

// Authenticate checks the value of an Authorization header.
func (state *State) Authenticate(authorization string, now time.Time) (Caller, error) {
	stored, err := state.FindBearerToken(authorization)
	if err != nil {
		return Caller{}, err
	}
	if expiry := stored.Token.ExpiresAt; expiry != nil && !now.Before(expiry.AsTime()) {
		return Caller{}, NewError(connect.CodeUnauthenticated, "the token expired at %s", expiry.AsTime().Format(time.RFC3339))
	}
	return Caller{stored.Token}, nil
}

// FindBearerToken returns the token in the value of an Authorization header, even if it has expired.
func (state *State) FindBearerToken(authorization string) (*ovgatev1.StoredToken, error) {
	scheme, secret, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") || secret == "" {
		return nil, NewError(connect.CodeUnauthenticated, "the request has no bearer token")
	}
	return state.findSecret(secret)
}

// findSecret also returns an expired token.
func (state *State) findSecret(secret string) (*ovgatev1.StoredToken, error) {
	hash := sha256.Sum256([]byte(secret))
	stored := state.Tokens[hex.EncodeToString(hash[:tokenNameSize])]
	if subtle.ConstantTimeCompare(GetSecretHash(stored), hash[:]) != 1 {
		return nil, NewError(connect.CodeUnauthenticated, "the token is unknown or revoked")
	}
	return stored, nil
}

// RequireRole fails unless the caller has the rights of role.
func (caller Caller) RequireRole(role string) error {
	if slices.Index(roles, caller.Role) < slices.Index(roles, role) {
		return NewError(connect.CodePermissionDenied, "the token's role is %s, but the operation needs %s", caller.Role, role)
	}
	return nil
}

// SelectTenant returns the tenant to which a request is limited. It is empty, for every tenant,
// only if an operator requested none. Another tenant looks like one that does not exist.
func (caller Caller) SelectTenant(requested string) (string, error) {
	if caller.Role == RoleOperator {
		return requested, nil
	}
	if !MatchesFilter(requested, caller.Tenant) {
		return "", newNotFoundError("tenant", requested)
	}
	return caller.Tenant, nil
}
