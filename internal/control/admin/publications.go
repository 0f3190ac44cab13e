package admin

import (
	"context"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
)

// PublishService implements AdminService.
func (server *Server) PublishService(ctx context.Context, request *ovgatev1.PublishServiceRequest) (*ovgatev1.PublishServiceResponse, error) {
	response := &ovgatev1.PublishServiceResponse{}
	return response, server.writeTenant(ctx, request.Tenant, request.Name, func(transaction *directory.Transaction, tenant string) (err error) {
		response.Service, err = transaction.PublishService(tenant, request.Name, request.Publication, server.PublicationPolicy)
		return err
	})
}

// UnpublishService implements AdminService.
func (server *Server) UnpublishService(ctx context.Context, request *ovgatev1.UnpublishServiceRequest) (*ovgatev1.UnpublishServiceResponse, error) {
	return &ovgatev1.UnpublishServiceResponse{}, server.writeTenant(ctx, request.Tenant, request.Name, func(transaction *directory.Transaction, tenant string) error {
		return transaction.UnpublishService(tenant, request.Name)
	})
}
