package directory

import (
	"cmp"
	"slices"
	"strings"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

const (
	defaultGroupClaim = "groups"
	maxGroupCount     = 256
	// noRole removes a group.
	noRole = "none"
	// wildcardGroup has every user of the provider.
	wildcardGroup = "*"
)

// splitGroup splits GROUP=ROLE at its last equals sign, because an LDAP group's name has others.
func splitGroup(text string) (group, role string) {
	index := strings.LastIndexByte(text, '=')
	return text[:max(index, 0)], text[index+1:]
}

// UpdateIdentityProvider applies update to an existing tenant. internalEndpoints belong to the issuer that update has, if any.
func (transaction *Transaction) UpdateIdentityProvider(name string, update *ovgatev1.IdentityProviderUpdate, internalEndpoints []string) error {
	tenant := transaction.DescribeTenant(name)
	if update.Issuer != nil && *update.Issuer == "" {
		tenant.IdentityProvider = nil
	} else {
		tenant.IdentityProvider = cmp.Or(tenant.IdentityProvider, &ovgatev1.IdentityProvider{})
		if err := applyProviderUpdate(tenant.IdentityProvider, update, internalEndpoints); err != nil {
			return err
		}
	}
	transaction.setRecord(tenantKey+name, &ovgatev1.Record{Body: &ovgatev1.Record_Tenant{Tenant: tenant}})
	return nil
}

func applyProviderUpdate(provider *ovgatev1.IdentityProvider, update *ovgatev1.IdentityProviderUpdate, internalEndpoints []string) error {
	if update.Issuer != nil {
		provider.Issuer, provider.InternalEndpoints = *update.Issuer, internalEndpoints
	}
	provider.ClientId = cmp.Or(update.GetClientId(), provider.ClientId)
	provider.GroupClaim = cmp.Or(update.GetGroupClaim(), provider.GroupClaim, defaultGroupClaim)
	switch {
	case provider.Issuer == "" || provider.ClientId == "":
		return NewError(connect.CodeInvalidArgument, "single sign-on needs both --oidc-issuer and --oidc-client-id")
	case max(len(provider.ClientId), len(provider.GroupClaim)) > maxTextLength:
		return NewError(connect.CodeInvalidArgument, "the client ID has %d bytes and the group claim %d, expected at most %d", len(provider.ClientId), len(provider.GroupClaim), maxTextLength)
	case len(update.Groups) > 2*maxGroupCount:
		return NewError(connect.CodeInvalidArgument, "the update has %d groups, expected at most %d", len(update.Groups), 2*maxGroupCount)
	}
	hadGroups := len(provider.Groups) > 0
	for _, text := range update.Groups {
		group, role := splitGroup(text)
		if group == "" || len(group) > maxTextLength || role != RoleMember && role != RoleAdmin && role != noRole {
			return NewError(connect.CodeInvalidArgument, "group is %.80q, expected GROUP=member, GROUP=admin or GROUP=none, with a name of at most %d bytes", text, maxTextLength)
		}
		index := slices.IndexFunc(provider.Groups, func(other string) bool {
			otherGroup, _ := splitGroup(other)
			return otherGroup == group
		})
		if index >= 0 {
			provider.Groups = slices.Delete(provider.Groups, index, index+1)
		} else if role == noRole {
			return newNotFoundError("group", group)
		}
		if role != noRole {
			provider.Groups = append(provider.Groups, text)
		}
		if group == wildcardGroup {
			provider.HasWildcardGroup = role != noRole
		}
	}
	switch {
	case len(provider.Groups) > maxGroupCount:
		return NewError(connect.CodeInvalidArgument, "the tenant would have %d groups, expected at most %d", len(provider.Groups), maxGroupCount)
	case len(provider.Groups) == 0 && hadGroups:
		return NewError(connect.CodeFailedPrecondition, "without its last group, the tenant would admit every user of the provider: add another group, or end single sign-on with --oidc-issuer \"\"")
	case len(provider.Groups) == 0 && update.Issuer != nil:
		return NewError(connect.CodeInvalidArgument, "an issuer needs a group: add --oidc-group GROUP=member, or --oidc-group '*=member' to admit every user of the provider")
	}
	return nil
}

// SelectRole returns the highest role that provider gives to a user with groups, or "".
func SelectRole(provider *ovgatev1.IdentityProvider, groups []string) (selected string) {
	if len(provider.Groups) == 0 {
		return RoleMember
	}
	for _, text := range provider.Groups {
		if group, role := splitGroup(text); selected != RoleAdmin && (slices.Contains(groups, group) || group == wildcardGroup && provider.HasWildcardGroup) {
			selected = role
		}
	}
	return selected
}
