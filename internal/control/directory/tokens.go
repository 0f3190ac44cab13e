package directory

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// The roles of a token. Each includes the rights of those before it.
const (
	RoleMember   = "member"
	RoleAdmin    = "admin"
	RoleOperator = "operator"
)

const (
	secretPrefix  = "ovg_"
	tokenNameSize = 8
	maxTextLength = 256
	maxListLength = 1024
)

var roles = []string{RoleMember, RoleAdmin, RoleOperator}

// NewToken returns a random secret and its record, which has the other fields of template.
// The secret has 130 random bits, so a fast hash protects it.
func NewToken(template *ovgatev1.Token) (secret string, stored *ovgatev1.StoredToken) {
	secret = secretPrefix + rand.Text()
	hash := sha256.Sum256([]byte(secret))
	token := proto.CloneOf(template)
	token.Name = hex.EncodeToString(hash[:tokenNameSize])
	return secret, &ovgatev1.StoredToken{Token: token, SecretSha256: hash[:]}
}

// CreateToken adds the result of NewToken.
func (transaction *Transaction) CreateToken(stored *ovgatev1.StoredToken) error {
	token := stored.GetToken()
	switch {
	case !slices.Contains(roles, token.GetRole()):
		return NewError(connect.CodeInvalidArgument, "role is %.80q, expected member, admin or operator", token.GetRole())
	case len(token.User) > maxTextLength:
		return NewError(connect.CodeInvalidArgument, "user has %d bytes, expected at most %d", len(token.User), maxTextLength)
	case len(token.Vms) > 0 && token.Role != RoleMember:
		return NewError(connect.CodeInvalidArgument, "role is %s, but only a member's token can be limited to VMs", token.Role)
	case len(token.Vms) > maxListLength:
		return NewError(connect.CodeInvalidArgument, "vms has %d names, expected at most %d", len(token.Vms), maxListLength)
	}
	for _, name := range token.Vms {
		if err := ValidateName("VM", name); err != nil {
			return err
		}
	}
	if token.Role != RoleOperator {
		if err := transaction.CheckTenant(token.Tenant); err != nil {
			return err
		}
	}
	return transaction.setTenantRecord(tokenKey+token.Name, &ovgatev1.Record{Body: &ovgatev1.Record_Token{Token: stored}})
}

// Bootstrap adds the first operator token, once in the life of the store, so that its revocation lasts.
func (transaction *Transaction) Bootstrap(stored *ovgatev1.StoredToken) error {
	if transaction.GetEntry(bootstrapKey).Record != nil {
		return nil
	}
	transaction.setRecord(bootstrapKey, &ovgatev1.Record{})
	return transaction.CreateToken(stored)
}

// DeleteToken revokes a token of tenant. An empty tenant matches every token. The last operator
// token without an expiry stays, since only an operator can create another.
func (transaction *Transaction) DeleteToken(tenant, name string) error {
	token := transaction.Tokens[name].GetToken()
	if token == nil || !MatchesFilter(tenant, token.Tenant) {
		return newNotFoundError("token", name)
	}
	transaction.setRecord(tokenKey+name, nil)
	if !isPermanentOperator(token) {
		return nil
	}
	for _, other := range transaction.Tokens {
		if isPermanentOperator(other.Token) {
			return nil
		}
	}
	return NewError(connect.CodeFailedPrecondition, "token %s is the last operator token without an expiry: create another first", name)
}

func isPermanentOperator(token *ovgatev1.Token) bool {
	return token.Role == RoleOperator && token.ExpiresAt == nil
}

// MatchesFilter reports whether filter is empty or equals value.
func MatchesFilter(filter, value string) bool { return filter == "" || filter == value }

// GetTokenByHint returns the token with the given admission hint, or nil.
func (state *State) GetTokenByHint(hint string) *ovgatev1.StoredToken {
	return state.tokensByHint[hint]
}

// Caller is an authenticated token. Tenant is empty exactly for an operator.
type Caller struct{ *ovgatev1.Token }

// Authenticate checks the value of an Authorization header.
func (state *State) Authenticate(authorization string, now time.Time) (Caller, error) {
	scheme, secret, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") || secret == "" {
		return Caller{}, NewError(connect.CodeUnauthenticated, "the request has no bearer token")
	}
	hash := sha256.Sum256([]byte(secret))
	stored := state.Tokens[hex.EncodeToString(hash[:tokenNameSize])]
	if subtle.ConstantTimeCompare(stored.GetSecretSha256(), hash[:]) != 1 {
		return Caller{}, NewError(connect.CodeUnauthenticated, "the token is unknown or revoked")
	}
	if expiry := stored.Token.ExpiresAt; expiry != nil && !now.Before(expiry.AsTime()) {
		return Caller{}, NewError(connect.CodeUnauthenticated, "the token expired at %s", expiry.AsTime().Format(time.RFC3339))
	}
	return Caller{stored.Token}, nil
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

// AllowsVM reports whether the token's list of VMs, if it has one, includes name.
func (caller Caller) AllowsVM(name string) bool {
	return len(caller.Vms) == 0 || slices.Contains(caller.Vms, name)
}
