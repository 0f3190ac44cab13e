package directory

import (
	"slices"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// maxAncestorCount bounds Token.AncestorUsers.
const maxAncestorCount = 32

// ListLineage returns AncestorUsers for a token that the caller creates. An operator is no user of a tenant.
func (caller Caller) ListLineage() []string {
	if caller.Role == RoleOperator || caller.User == "" || slices.Contains(caller.AncestorUsers, caller.User) {
		return caller.AncestorUsers
	}
	return append(slices.Clone(caller.AncestorUsers), caller.User)
}

// UserRevocation selects what RevokeUser ends.
type UserRevocation struct {
	Tenant, User string
	// SessionTokens names the tokens of the user's sessions. The store may no longer have them.
	SessionTokens []string
	// LastToken is deleted after all others, so that its holder can finish the revocation.
	LastToken string
}

// RevokeUser removes the user's tokens and their descendants, and ends their sessions. It makes at most
// maxWriteCount writes, which is 2 or more, and the caller repeats it until done.
func (transaction *Transaction) RevokeUser(revocation UserRevocation, maxWriteCount int) (deleted []*ovgatev1.Token, done bool, err error) {
	if err := transaction.CheckTenant(revocation.Tenant); err != nil {
		return nil, false, err
	}
	if revocation.User == "" {
		return nil, false, NewError(connect.CodeInvalidArgument, "user is empty")
	}
	var pending, last []*ovgatev1.Token
	for _, name := range revocation.SessionTokens {
		if name != "" && transaction.Tokens[name] == nil && transaction.tokenRevocations[name] == nil {
			pending = append(pending, &ovgatev1.Token{Name: name, Tenant: revocation.Tenant})
		}
	}
	for name, stored := range transaction.Tokens {
		switch token := stored.Token; {
		case token.Tenant != revocation.Tenant || token.User != revocation.User && !slices.Contains(token.AncestorUsers, revocation.User):
		case name == revocation.LastToken:
			last = append(last, token)
		default:
			pending = append(pending, token)
		}
	}
	pending = append(pending, last...)
	count := min(len(pending), maxWriteCount/2)
	for _, token := range pending[:count] {
		if transaction.Tokens[token.Name] != nil {
			deleted = append(deleted, token)
		}
		transaction.removeToken(token, false)
	}
	return deleted, count == len(pending), nil
}
