package admin

import (
	"context"
	"log/slog"
	"slices"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/audit"
	"github.com/ovgate/ovgate/internal/control/directory"
)

// RevokeUser implements AdminService.
func (server *Server) RevokeUser(ctx context.Context, request *ovgatev1.RevokeUserRequest) (*ovgatev1.RevokeUserResponse, error) {
	caller := getCaller(ctx)
	tenant, err := caller.SelectTenant(request.Tenant)
	if err != nil {
		return nil, err
	}
	revocation := directory.UserRevocation{Tenant: tenant, User: request.User, LastToken: caller.Name}
	response := &ovgatev1.RevokeUserResponse{}
	// A session outlives its token's expiry, and then also the token's record.
	listing := &ovgatev1.ListSessionsResponse{}
	if tenant != "" && request.User != "" {
		listing = server.collectSessions(ctx, &ovgatev1.ListSessionsRequest{Tenant: tenant, User: request.User})
	}
	for _, session := range listing.Sessions {
		revocation.SessionTokens = append(revocation.SessionTokens, session.Token)
	}
	revocation.SessionTokens = slices.Compact(slices.Sorted(slices.Values(revocation.SessionTokens)))

	deletedByPart := map[int][]*ovgatev1.Token{}
	if err := server.writeParts(ctx, func(transaction *directory.Transaction, partIndex int) (records []audit.Record, isLast bool, err error) {
		deletedByPart[partIndex], isLast, err = transaction.RevokeUser(revocation, server.Mirror.Catalog.MaxWriteCount())
		if err == nil && partIndex == 0 && len(deletedByPart[0])+len(listing.Sessions)+len(listing.UnreachableGateways) == 0 {
			err = directory.NewError(connect.CodeNotFound, "user %.80q has no token and no session in tenant %q", request.User, tenant)
		}
		records = describeChange(tenant, request.User)
		for _, token := range deletedByPart[partIndex] {
			records = append(records, describeChange(tenant, token.Name, slog.String("revoked_user", request.User))...)
		}
		return records, isLast, err
	}); err != nil {
		return nil, err
	}
	for _, deleted := range deletedByPart {
		response.DeletedTokens = append(response.DeletedTokens, deleted...)
	}
	sortByTenantAndName(response.DeletedTokens)
	response.LaggingGateways = slices.Compact(slices.Sorted(slices.Values(append(server.listLaggingGateways(), listing.UnreachableGateways...))))
	return response, nil
}
