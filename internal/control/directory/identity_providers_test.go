package directory

import (
	"testing"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestOnlyANamedWildcardGroupAdmitsEveryUser(t *testing.T) {
	const issuer, refused = "https://id.example.com", "refused"
	newStored := func(groups ...string) *ovgatev1.IdentityProvider {
		return &ovgatev1.IdentityProvider{Issuer: issuer, ClientId: "ovgate", Groups: groups}
	}
	newIssuerUpdate := func(groups ...string) *ovgatev1.IdentityProviderUpdate {
		return &ovgatev1.IdentityProviderUpdate{Issuer: new(issuer), ClientId: new("ovgate"), Groups: groups}
	}
	for name, test := range map[string]struct {
		provider *ovgatev1.IdentityProvider
		update   *ovgatev1.IdentityProviderUpdate
		// The roles are those of a user without groups, and of one in the group "platform".
		expectedRole, expectedPlatformRole string
	}{
		"new issuer without a group":    {&ovgatev1.IdentityProvider{}, newIssuerUpdate(), refused, refused},
		"stored issuer is set again":    {newStored(), newIssuerUpdate(), refused, refused},
		"stored groups are kept":        {newStored("platform=admin"), newIssuerUpdate(), "", RoleAdmin},
		"wildcard":                      {&ovgatev1.IdentityProvider{}, newIssuerUpdate("*=member"), RoleMember, RoleMember},
		"wildcard and a higher role":    {&ovgatev1.IdentityProvider{}, newIssuerUpdate("platform=admin", "*=member"), RoleMember, RoleAdmin},
		"wildcard is removed":           {&ovgatev1.IdentityProvider{}, newIssuerUpdate("*=member", "platform=member", "*=none"), "", RoleMember},
		"stored without groups":         {newStored(), &ovgatev1.IdentityProviderUpdate{ClientId: new("other")}, RoleMember, RoleMember},
		"stored with an ordinary group": {newStored("*=admin"), newIssuerUpdate("platform=member"), "", RoleMember},
	} {
		err := applyProviderUpdate(test.provider, test.update, nil)
		role, platformRole := SelectRole(test.provider, nil), SelectRole(test.provider, []string{"platform"})
		if connect.CodeOf(err) == connect.CodeInvalidArgument {
			role, platformRole, err = refused, refused, nil
		}
		if err != nil || role != test.expectedRole || platformRole != test.expectedPlatformRole {
			t.Errorf("%s: got the roles %q and %q with error %v, expected %q and %q", name, role, platformRole, err, test.expectedRole, test.expectedPlatformRole)
		}
	}
}
