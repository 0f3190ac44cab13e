package admin

import (
	"context"
	"log/slog"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/idtoken"
)

// checkProviderUpdate authorizes a change of single sign-on, and tries a new issuer. It returns that issuer's internal endpoints.
func (server *Server) checkProviderUpdate(ctx context.Context, request *ovgatev1.UpdateTenantRequest) ([]string, error) {
	caller, provider := getCaller(ctx), &ovgatev1.IdentityProvider{Issuer: request.IdentityProvider.GetIssuer()}
	if caller.Role != directory.RoleOperator && caller.ExpiresAt != nil {
		return nil, directory.NewError(connect.CodePermissionDenied, "the token expires, and a change of single sign-on could give its holder access beyond that: use an admin token without an expiry, or ask the operator")
	}
	if provider.Issuer == "" {
		return nil, nil
	}
	issuer, err := idtoken.CheckIssuer(provider.Issuer)
	if err != nil {
		return nil, directory.NewError(connect.CodeInvalidArgument, "%v", err)
	}
	if caller.Role == directory.RoleOperator {
		provider.InternalEndpoints, err = idtoken.ListInternalEndpoints(ctx, issuer)
	} else {
		server.Mirror.Read(func(state *directory.State) {
			err = checkSuspension(ctx, state)
			if current := state.Tenants[request.Name].GetIdentityProvider(); current.GetIssuer() == provider.Issuer {
				provider.InternalEndpoints = current.InternalEndpoints
			}
		})
		if err != nil {
			return nil, err
		}
		err = server.issuerPacer.WaitForFetch(ctx, caller.Tenant)
	}
	if err == nil {
		_, err = idtoken.FetchKeys(ctx, provider)
	}
	if err != nil {
		return nil, directory.NewError(connect.CodeFailedPrecondition, "the broker cannot use the issuer: %v", err)
	}
	return provider.InternalEndpoints, nil
}

// describeProvider returns an attribute that the log omits if provider is nil.
func describeProvider(provider *ovgatev1.IdentityProvider) slog.Attr {
	if provider == nil {
		return slog.Attr{}
	}
	return slog.Group("oidc", "issuer", provider.Issuer, "client_id", provider.ClientId, "group_claim", provider.GroupClaim, "groups", provider.Groups)
}
