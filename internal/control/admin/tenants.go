package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
)

// CreateTenant implements AdminService.
func (server *Server) CreateTenant(ctx context.Context, request *ovgatev1.CreateTenantRequest) (*ovgatev1.CreateTenantResponse, error) {
	err := server.writeTenant(ctx, request.Name, request.Name, (*directory.Transaction).CreateTenant)
	return &ovgatev1.CreateTenantResponse{Tenant: &ovgatev1.Tenant{Name: request.Name}}, err
}

// ListTenants implements AdminService.
func (server *Server) ListTenants(ctx context.Context, _ *ovgatev1.ListTenantsRequest) (*ovgatev1.ListTenantsResponse, error) {
	response := &ovgatev1.ListTenantsResponse{}
	err := server.readTenant(ctx, "", func(state *directory.State, filter string) {
		for name, tenant := range state.Tenants {
			if directory.MatchesFilter(filter, name) {
				response.Tenants = append(response.Tenants, tenant)
			}
		}
	})
	slices.SortFunc(response.Tenants, func(a, b *ovgatev1.Tenant) int { return cmp.Compare(a.Name, b.Name) })
	return response, err
}

// DeleteTenant implements AdminService.
func (server *Server) DeleteTenant(ctx context.Context, request *ovgatev1.DeleteTenantRequest) (*ovgatev1.DeleteTenantResponse, error) {
	for done := false; !done; {
		if err := server.writeTenant(ctx, request.Name, request.Name, func(transaction *directory.Transaction, tenant string) (err error) {
			done, err = transaction.DeleteTenant(tenant, server.Mirror.Catalog.MaxWriteCount())
			return err
		}); err != nil {
			return nil, err
		}
	}
	return &ovgatev1.DeleteTenantResponse{}, nil
}

// CreateOverlay implements AdminService.
func (server *Server) CreateOverlay(ctx context.Context, request *ovgatev1.CreateOverlayRequest) (*ovgatev1.CreateOverlayResponse, error) {
	// A VNI can belong to a network that the provider has not registered yet.
	if request.Overlay.GetVni() != 0 {
		if err := getCaller(ctx).RequireRole(directory.RoleOperator); err != nil {
			return nil, err
		}
	}
	response := &ovgatev1.CreateOverlayResponse{}
	return response, server.writeTenant(ctx, request.Overlay.GetTenant(), request.Overlay.GetName(), func(transaction *directory.Transaction, tenant string) (err error) {
		response.Overlay, err = transaction.CreateOverlay(tenant, request.Overlay, server.IngressRanges)
		return err
	})
}

// ListOverlays implements AdminService.
func (server *Server) ListOverlays(ctx context.Context, request *ovgatev1.ListOverlaysRequest) (*ovgatev1.ListOverlaysResponse, error) {
	response := &ovgatev1.ListOverlaysResponse{}
	err := server.readTenant(ctx, request.Tenant, func(state *directory.State, tenant string) {
		for _, overlay := range state.Overlays {
			if directory.MatchesFilter(tenant, overlay.Tenant) {
				response.Overlays = append(response.Overlays, overlay.Overlay)
			}
		}
	})
	sortByTenantAndName(response.Overlays)
	return response, err
}

// DeleteOverlay implements AdminService.
func (server *Server) DeleteOverlay(ctx context.Context, request *ovgatev1.DeleteOverlayRequest) (*ovgatev1.DeleteOverlayResponse, error) {
	return &ovgatev1.DeleteOverlayResponse{}, server.writeTenant(ctx, request.Tenant, request.Name, func(transaction *directory.Transaction, tenant string) error {
		return transaction.DeleteOverlay(tenant, request.Name)
	})
}

// CreateToken implements AdminService. An admin's new token expires no later than its own.
func (server *Server) CreateToken(ctx context.Context, request *ovgatev1.CreateTokenRequest) (*ovgatev1.CreateTokenResponse, error) {
	caller := getCaller(ctx)
	template := &ovgatev1.Token{User: request.User, Role: cmp.Or(request.Role, directory.RoleMember), Vms: request.Vms}
	err := caller.RequireRole(template.Role)
	if err == nil && template.Role != directory.RoleOperator {
		template.Tenant, err = caller.SelectTenant(request.Tenant)
	}
	if err != nil {
		return nil, err
	}
	if ttl := request.Ttl.AsDuration(); ttl < 0 {
		return nil, directory.NewError(connect.CodeInvalidArgument, "ttl is %s, expected a positive duration, or zero for no expiry", ttl)
	} else if ttl > 0 {
		template.ExpiresAt = timestamppb.New(time.Now().Add(ttl))
	}
	if limit := caller.ExpiresAt; limit != nil && caller.Role != directory.RoleOperator &&
		(template.ExpiresAt == nil || template.ExpiresAt.AsTime().After(limit.AsTime())) {
		template.ExpiresAt = limit
	}
	secret, stored := directory.NewToken(template)
	err = server.writeTenant(ctx, template.Tenant, stored.Token.Name, func(transaction *directory.Transaction, _ string) error {
		return transaction.CreateToken(stored)
	})
	return &ovgatev1.CreateTokenResponse{Token: stored.Token, Secret: secret}, err
}

// ListTokens implements AdminService.
func (server *Server) ListTokens(ctx context.Context, request *ovgatev1.ListTokensRequest) (*ovgatev1.ListTokensResponse, error) {
	response := &ovgatev1.ListTokensResponse{}
	err := server.readTenant(ctx, request.Tenant, func(state *directory.State, tenant string) {
		for _, stored := range state.Tokens {
			if directory.MatchesFilter(tenant, stored.Token.Tenant) {
				response.Tokens = append(response.Tokens, stored.Token)
			}
		}
	})
	sortByTenantAndName(response.Tokens)
	return response, err
}

// DeleteToken implements AdminService.
func (server *Server) DeleteToken(ctx context.Context, request *ovgatev1.DeleteTokenRequest) (*ovgatev1.DeleteTokenResponse, error) {
	return &ovgatev1.DeleteTokenResponse{}, server.writeTenant(ctx, "", request.Name, func(transaction *directory.Transaction, tenant string) error {
		return transaction.DeleteToken(tenant, request.Name)
	})
}

// GetIdentity implements AdminService.
func (server *Server) GetIdentity(ctx context.Context, _ *ovgatev1.GetIdentityRequest) (*ovgatev1.GetIdentityResponse, error) {
	response := &ovgatev1.GetIdentityResponse{Token: getCaller(ctx).Token}
	server.Mirror.Read(func(state *directory.State) { response.Brokers = state.ListBrokers() })
	return response, nil
}
