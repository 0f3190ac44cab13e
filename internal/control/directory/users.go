package directory

import (
	"slices"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// maxAncestorCount bounds Token.AncestorUsers.
const maxAncestorCount = 32

// ListLineage returns AncestorUsers for a token that the caller creates. An operator is no user of a tenant.
func (caller Caller) ListLineage() []string {
	lineage := slices.Clone(caller.AncestorUsers)
	for _, name := range []string{caller.User, caller.Email} {
		if caller.Role != RoleOperator && name != "" && !slices.Contains(lineage, name) {
			lineage = append(lineage, name)
		}
	}
	return lineage
}

// UserRevocation selects what RevokeUser ends, and holds its progress.
type UserRevocation struct {
	Tenant, User string
	// LastToken is deleted after all others, so that its holder can finish the revocation.
	LastToken string

	// subjects has those of the logins with User as name or address, and names has User and the names of all logins
	// of those subjects. Both include the logins that an earlier call has deleted.
	names    map[string]bool
	subjects map[loginSubject]bool
}

type loginSubject struct{ issuer, subject string }

// RevocationPart is the result of one call of RevokeUser.
type RevocationPart struct {
	DeletedTokens []*ovgatev1.Token
	Sessions      *ovgatev1.SessionRevocation
	IsLast        bool
}

// RevokeUser removes the user's tokens and their descendants, and ends their sessions, also those of tokens that the store
// no longer has. It makes at most maxWriteCount writes, which is 4 or more, and the caller repeats it until the last part.
func (transaction *Transaction) RevokeUser(revocation *UserRevocation, maxWriteCount int) (part RevocationPart, err error) {
	if err := transaction.CheckTenant(revocation.Tenant); err != nil {
		return part, err
	}
	if revocation.User == "" || len(revocation.User) > maxTextLength {
		return part, NewError(connect.CodeInvalidArgument, "user has %d bytes, expected 1 to %d", len(revocation.User), maxTextLength)
	}
	pending := revocation.listTokens(transaction.State)
	// The deletion of a token must always succeed. Nothing else bounds the revocations without one.
	if len(pending) == 0 {
		if err := transaction.checkRevocationCount(revocation.Tenant); err != nil {
			return part, err
		}
	}
	part.DeletedTokens = pending[:min(len(pending), (maxWriteCount-revocationWriteCount)/2)]
	part.IsLast = len(part.DeletedTokens) == len(pending)
	digests := []uint64{wire.ComputeUserDigest(revocation.User)}
	for _, token := range part.DeletedTokens {
		transaction.removeToken(token, false)
		if revocation.hasSubject(token) {
			digests = append(digests, wire.ComputeUserDigest(token.User), wire.ComputeSubjectDigest(token.OidcIssuer, token.OidcSubject))
		}
	}
	slices.Sort(digests)
	// Each part stores one, since the user's remaining tokens can open sessions until the last.
	part.Sessions = transaction.storeRevocation(&ovgatev1.SessionRevocation{Tenant: revocation.Tenant, UserDigests: slices.Compact(digests)})
	return part, nil
}

func (revocation *UserRevocation) isOwnLogin(token *ovgatev1.Token) bool {
	name := wire.NormalizeUser(revocation.User)
	return token.OidcIssuer != "" && (wire.NormalizeUser(token.User) == name || wire.NormalizeUser(token.Email) == name)
}

func (revocation *UserRevocation) hasSubject(token *ovgatev1.Token) bool {
	return revocation.subjects[loginSubject{token.OidcIssuer, token.OidcSubject}]
}

// listTokens returns the tokens to delete, in order. The user's own logins are late, since they lead to its other names.
func (revocation *UserRevocation) listTokens(state *State) []*ovgatev1.Token {
	if revocation.names == nil {
		revocation.names, revocation.subjects = map[string]bool{wire.NormalizeUser(revocation.User): true}, map[loginSubject]bool{}
	}
	var others, logins []*ovgatev1.Token
	for _, stored := range state.Tokens {
		switch token := stored.Token; {
		case token.Tenant != revocation.Tenant:
		case revocation.isOwnLogin(token):
			revocation.subjects[loginSubject{token.OidcIssuer, token.OidcSubject}] = true
			logins = append(logins, token)
		default:
			others = append(others, token)
		}
	}
	// A login under a former address has only the subject in common with the others.
	formerLogins := slices.DeleteFunc(slices.Clone(others), func(token *ovgatev1.Token) bool { return !revocation.hasSubject(token) })
	logins = append(formerLogins, logins...)
	for _, token := range logins {
		// Token.Email adds no name, since anyone can enter another's address at some providers.
		revocation.names[wire.NormalizeUser(token.User)] = true
	}
	isRevoked := func(name string) bool { return name != "" && revocation.names[wire.NormalizeUser(name)] }
	tokens := append(slices.DeleteFunc(others, func(token *ovgatev1.Token) bool {
		return revocation.hasSubject(token) || !isRevoked(token.User) && !isRevoked(token.Email) && !slices.ContainsFunc(token.AncestorUsers, isRevoked)
	}), logins...)
	if index := slices.IndexFunc(tokens, func(token *ovgatev1.Token) bool { return token.Name == revocation.LastToken }); index >= 0 {
		return slices.Concat(tokens[:index], tokens[index+1:], tokens[index:index+1])
	}
	return tokens
}
