package admin

import (
	"cmp"
	"context"
	"log/slog"
	"slices"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/audit"
	"github.com/ovgate/ovgate/internal/control/directory"
)

// CreateTenant implements AdminService.
func (server *Server) CreateTenant(ctx context.Context, request *ovgatev1.CreateTenantRequest) (*ovgatev1.CreateTenantResponse, error) {
	response := &ovgatev1.CreateTenantResponse{}
	return response, server.writeTenant(ctx, request.Name, request.Name, func(transaction *directory.Transaction, name string) error {
		err := transaction.CreateTenant(name)
		response.Tenant = transaction.DescribeTenant(name)
		return err
	})
}

// ListTenants implements AdminService.
func (server *Server) ListTenants(ctx context.Context, _ *ovgatev1.ListTenantsRequest) (*ovgatev1.ListTenantsResponse, error) {
	response := &ovgatev1.ListTenantsResponse{}
	err := server.readTenant(ctx, "", func(state *directory.State, filter string) {
		for name := range state.Tenants {
			if directory.MatchesFilter(filter, name) {
				response.Tenants = append(response.Tenants, state.DescribeTenant(name))
			}
		}
	})
	slices.SortFunc(response.Tenants, func(a, b *ovgatev1.Tenant) int { return cmp.Compare(a.Name, b.Name) })
	return response, err
}

// UpdateTenant implements AdminService.
func (server *Server) UpdateTenant(ctx context.Context, request *ovgatev1.UpdateTenantRequest) (*ovgatev1.UpdateTenantResponse, error) {
	caller := getCaller(ctx)
	_, err := caller.SelectTenant(request.Name)
	if err == nil && (request.MaxSessions != nil || request.MaxMbit != nil || request.Suspended != nil) {
		err = caller.RequireRole(directory.RoleOperator)
	}
	var internalEndpoints []string
	if err == nil && request.IdentityProvider != nil {
		internalEndpoints, err = server.checkProviderUpdate(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	response := &ovgatev1.UpdateTenantResponse{CaPin: server.GetAuthorityPin(), LaggingGateways: server.listLaggingGateways()}
	var revocation *ovgatev1.SessionRevocation
	err = server.writeChange(ctx, func(transaction *directory.Transaction) (_ []audit.Record, err error) {
		revocation, err = transaction.UpdateTenant(request)
		if err == nil && request.IdentityProvider != nil {
			err = transaction.UpdateIdentityProvider(request.Name, request.IdentityProvider, internalEndpoints)
		}
		tenant := transaction.DescribeTenant(request.Name)
		response.Tenant = tenant
		if request.GetMaxSessions() > 0 || request.GetMaxMbit() > 0 || request.GetSuspended() {
			response.OutdatedNodes = transaction.ListOutdatedNodes()
		}
		return describeChange(request.Name, request.Name, slog.Uint64("max_sessions", uint64(tenant.GetMaxSessions())),
			slog.Uint64("max_mbit", uint64(tenant.GetMaxMbit())), slog.Bool("suspended", tenant.GetSuspended()), describeProvider(tenant.GetIdentityProvider())), err
	})
	if err == nil && revocation != nil {
		unconfirmed, _ := server.deliverRevocations(ctx, &ovgatev1.ApplyRevocationsRequest{Revocation: revocation})
		response.LaggingGateways = slices.Compact(slices.Sorted(slices.Values(append(response.LaggingGateways, unconfirmed...))))
	}
	return response, err
}

// DeleteTenant implements AdminService.
func (server *Server) DeleteTenant(ctx context.Context, request *ovgatev1.DeleteTenantRequest) (*ovgatev1.DeleteTenantResponse, error) {
	var revocation *ovgatev1.SessionRevocation
	if err := server.writeParts(ctx, func(transaction *directory.Transaction, _ int) (_ []audit.Record, _ bool, err error) {
		revocation, err = transaction.DeleteTenant(request.Name, server.Mirror.Catalog.MaxWriteCount())
		return describeChange(request.Name, request.Name), revocation != nil, err
	}); err != nil {
		return nil, err
	}
	unconfirmed, _ := server.deliverRevocations(ctx, &ovgatev1.ApplyRevocationsRequest{Revocation: revocation})
	return &ovgatev1.DeleteTenantResponse{LaggingGateways: unconfirmed}, nil
}
