package admin

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/control/audit"
	"github.com/ovgate/ovgate/internal/control/directory"
)

// CreateToken implements AdminService. An admin's new token expires no later than its own, and reaches nothing that its own cannot.
func (server *Server) CreateToken(ctx context.Context, request *ovgatev1.CreateTokenRequest) (*ovgatev1.CreateTokenResponse, error) {
	caller := getCaller(ctx)
	template := &ovgatev1.Token{
		User: request.User, Role: cmp.Or(request.Role, directory.RoleMember),
		CreatorToken: caller.Name, CreatorUser: caller.User, CreatedAt: timestamppb.Now(), AncestorUsers: caller.ListLineage(),
	}
	template.Vms, template.Allow = directory.SplitRestrictions(request.Vms)
	err := caller.RequireRole(template.Role)
	if err == nil && template.Role != directory.RoleOperator {
		template.Tenant, err = caller.SelectTenant(request.Tenant)
	}
	if err == nil {
		err = caller.CheckDelegation(template)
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
	secret, stored := directory.NewToken(template, server.GetAuthorityPin())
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
	// The comparison of rules can take long, so it holds no lock.
	response.Tokens = slices.DeleteFunc(response.Tokens, func(token *ovgatev1.Token) bool { return !getCaller(ctx).Covers(token) })
	if err == nil {
		response.Tokens, response.NextPageToken, err = selectPage(request, response.Tokens, getPageKey)
	}
	return response, err
}

// DeleteToken implements AdminService.
func (server *Server) DeleteToken(ctx context.Context, request *ovgatev1.DeleteTokenRequest) (*ovgatev1.DeleteTokenResponse, error) {
	tenant := getCaller(ctx).Tenant
	var token *ovgatev1.Token
	server.Mirror.Read(func(state *directory.State) { token = state.Tokens[request.Name].GetToken() })
	if getCaller(ctx).IsRestricted() && (token == nil || !getCaller(ctx).Covers(token)) {
		return nil, directory.NewError(connect.CodeNotFound, "token %.80q does not exist", request.Name)
	}
	if err := server.writeChange(ctx, func(transaction *directory.Transaction) ([]audit.Record, error) {
		return describeChange(token.GetTenant(), request.Name, slog.Bool("keep_sessions", request.KeepSessions)), transaction.DeleteToken(tenant, request.Name, request.KeepSessions)
	}); err != nil {
		return nil, err
	}
	response := &ovgatev1.DeleteTokenResponse{}
	server.Mirror.Read(func(state *directory.State) {
		// The token creates no other after its deletion, so this list is complete.
		response.CreatedTokens = state.ListCreatedTokens(request.Name)
	})
	sortByTenantAndName(response.CreatedTokens)
	if !request.KeepSessions {
		response.LaggingGateways, _ = server.deliverRevocations(ctx, &ovgatev1.ApplyRevocationsRequest{Tokens: []string{request.Name}})
	}
	return response, nil
}

// listLaggingGateways returns the sorted names of the gateways that are not current with the directory.
func (server *Server) listLaggingGateways() (names []string) {
	server.Mirror.Read(func(state *directory.State) {
		for _, gateway := range server.Fleet.ListGateways(state) {
			if time.Since(gateway.GetFeedTime()) > feed.MaxAccessAge {
				names = append(names, gateway.Record.Registration.Name)
			}
		}
	})
	slices.Sort(names)
	return slices.Compact(names)
}

// GetIdentity implements AdminService.
func (server *Server) GetIdentity(ctx context.Context, request *ovgatev1.GetIdentityRequest) (*ovgatev1.GetIdentityResponse, error) {
	response := &ovgatev1.GetIdentityResponse{Token: getCaller(ctx).Token}
	server.Mirror.Read(func(state *directory.State) {
		response.TenantId = state.GetTenantID(cmp.Or(response.Token.Tenant, request.Tenant))
		response.Brokers = state.ListBrokers()
		response.Revocations = state.ListServerRevocations()
	})
	if getCaller(ctx).Role == directory.RoleOperator {
		response.Restrictions = server.listRestrictions()
		server.Mirror.Read(func(state *directory.State) { response.ControlZones = state.ListControlZones() })
	}
	return response, nil
}
