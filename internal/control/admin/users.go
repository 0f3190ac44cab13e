package admin

import (
	"context"
	"log/slog"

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
	revocation := &directory.UserRevocation{Tenant: tenant, User: request.User, LastToken: caller.Name}
	parts := map[int]directory.RevocationPart{}
	if err := server.writeParts(ctx, func(transaction *directory.Transaction, partIndex int) (records []audit.Record, isLast bool, err error) {
		parts[partIndex], err = transaction.RevokeUser(revocation, server.Mirror.Catalog.MaxWriteCount())
		records = describeChange(tenant, request.User)
		for _, token := range parts[partIndex].DeletedTokens {
			records = append(records, describeChange(tenant, token.Name, slog.String("revoked_user", request.User))...)
		}
		return records, parts[partIndex].IsLast, err
	}); err != nil {
		return nil, err
	}
	response := &ovgatev1.RevokeUserResponse{}
	var deliveries []*ovgatev1.ApplyRevocationsRequest
	for _, part := range parts {
		delivery := &ovgatev1.ApplyRevocationsRequest{Revocation: part.Sessions}
		for _, token := range part.DeletedTokens {
			delivery.Tokens = append(delivery.Tokens, token.Name)
		}
		response.DeletedTokens, deliveries = append(response.DeletedTokens, part.DeletedTokens...), append(deliveries, delivery)
	}
	sortByTenantAndName(response.DeletedTokens)
	var hasSession bool
	response.LaggingGateways, hasSession = server.deliverRevocations(ctx, deliveries...)
	if !hasSession && len(response.DeletedTokens)+len(response.LaggingGateways) == 0 {
		return nil, directory.NewError(connect.CodeNotFound, "user %.80q has no token and no session in tenant %q", request.User, tenant)
	}
	return response, nil
}
