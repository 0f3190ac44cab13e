package directory

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/net/admission"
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
func NewToken(template *ovgatev1.Token, authorityPin string) (secret string, stored *ovgatev1.StoredToken) {
	secret = admission.AppendAuthorityPin(secretPrefix+rand.Text(), authorityPin)
	hash := sha256.Sum256([]byte(secret))
	token := proto.CloneOf(template)
	token.Name = hex.EncodeToString(hash[:tokenNameSize])
	if len(token.Allow) > 0 {
		return secret, &ovgatev1.StoredToken{Token: token, RestrictedSecretSha256: hash[:]}
	}
	return secret, &ovgatev1.StoredToken{Token: token, SecretSha256: hash[:]}
}

// GetSecretHash returns the SHA-256 hash of the token's secret, or nil for no token.
func GetSecretHash(stored *ovgatev1.StoredToken) []byte {
	if hash := stored.GetRestrictedSecretSha256(); len(hash) > 0 {
		return hash
	}
	return stored.GetSecretSha256()
}

// CreateToken adds the result of NewToken, and gives its names of registered VMs their spelling.
func (transaction *Transaction) CreateToken(stored *ovgatev1.StoredToken) error {
	token := stored.GetToken()
	switch {
	case !slices.Contains(roles, token.GetRole()):
		return NewError(connect.CodeInvalidArgument, "role is %.80q, expected member, admin or operator", token.GetRole())
	case len(token.AncestorUsers) > maxAncestorCount:
		return NewError(connect.CodeInvalidArgument, "the token would descend from %d users, expected at most %d", len(token.AncestorUsers), maxAncestorCount)
	}
	if err := cmp.Or(ValidateUserLength(token.User), validateRestrictions(token), transaction.checkRuleSupport(token)); err != nil {
		return err
	}
	// No later VM can differ from another only in case.
	token.IgnoresVmCase = len(token.Vms) > 0
	for index, name := range token.Vms {
		if spellings := transaction.vmsByName.listSpellings(token.Tenant, name); len(spellings) == 1 {
			token.Vms[index] = spellings[0].Name
		} else if len(spellings) > 1 {
			token.IgnoresVmCase = false
		}
	}
	if token.Role != RoleOperator {
		if err := transaction.CheckTenant(token.Tenant); err != nil {
			return err
		}
	}
	if err := transaction.checkRevocationCount(token.Tenant); err != nil {
		return err
	}
	stored.AncestorTokens = transaction.listAncestorTokens(token.CreatorToken)
	return transaction.setTenantRecord(tokenKey+token.Name, &ovgatev1.Record{Body: &ovgatev1.Record_Token{Token: stored}})
}

// ValidateUserLength fails for a name that is too long for a token's user.
func ValidateUserLength(user string) error {
	if len(user) > maxTextLength {
		return NewError(connect.CodeInvalidArgument, "user has %d bytes, expected at most %d", len(user), maxTextLength)
	}
	return nil
}

// checkRuleSupport fails for a token with rules while a broker would refuse it.
func (state *State) checkRuleSupport(token *ovgatev1.Token) error {
	for name, control := range state.Controls {
		if len(token.Allow) > 0 && !control.Registration.GetEnforcesPolicy() {
			return NewError(connect.CodeFailedPrecondition, "control node %q has version %.80q, which refuses tokens with rules: upgrade or remove it first", name, control.Registration.GetVersion())
		}
	}
	return nil
}

// Bootstrap adds the first operator token, once in the life of the store, so that its revocation lasts.
func (transaction *Transaction) Bootstrap(stored *ovgatev1.StoredToken) error {
	if transaction.GetEntry(bootstrapKey).Record != nil {
		return nil
	}
	transaction.setRecord(bootstrapKey, &ovgatev1.Record{})
	return transaction.CreateToken(stored)
}

// DeleteToken removes a token of tenant, and ends its sessions unless keepsSessions. An empty tenant matches
// every token. The last operator token without an expiry stays, since only an operator can create another.
func (transaction *Transaction) DeleteToken(tenant, name string, keepsSessions bool) error {
	token := transaction.Tokens[name].GetToken()
	if token == nil || !MatchesFilter(tenant, token.Tenant) {
		return newNotFoundError("token", name)
	}
	transaction.removeToken(token, keepsSessions)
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

// removeToken makes at most two writes.
func (transaction *Transaction) removeToken(token *ovgatev1.Token, keepsSessions bool) {
	transaction.setRecord(tokenKey+token.Name, nil)
	if !keepsSessions {
		revocation := &ovgatev1.TokenRevocation{Name: token.Name, Tenant: token.Tenant}
		transaction.setRecord(tokenRevocationKey+token.Name, &ovgatev1.Record{Body: &ovgatev1.Record_TokenRevocation{TokenRevocation: revocation}})
	}
}

// listAncestorTokens returns StoredToken.AncestorTokens for a token of the named creator. A deleted token is
// never deleted again and is left out, so the list does not grow when a token is replaced by its successor.
func (state *State) listAncestorTokens(creator string) (names []string) {
	// A token is newer than its creator, so there is no cycle.
	for stored := state.Tokens[creator]; stored != nil; stored = state.Tokens[stored.Token.CreatorToken] {
		names = append(names, stored.Token.Name)
		if len(stored.AncestorTokens) > 0 {
			return slices.DeleteFunc(append(names, stored.AncestorTokens...), func(name string) bool { return state.Tokens[name] == nil })
		}
	}
	return names
}

// ListCreatedTokens returns the tokens that descend from the named one, also through tokens that no longer exist.
func (state *State) ListCreatedTokens(name string) (created []*ovgatev1.Token) {
	// The other descendants have no AncestorTokens, and are found through their creators.
	byCreator := map[string][]*ovgatev1.Token{}
	for _, stored := range state.Tokens {
		if token := stored.Token; token.CreatorToken == name || slices.Contains(stored.AncestorTokens, name) {
			created = append(created, token)
		} else {
			byCreator[token.CreatorToken] = append(byCreator[token.CreatorToken], token)
		}
	}
	for index := 0; index < len(created); index++ {
		created = append(created, byCreator[created[index].Name]...)
	}
	return created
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
