package admin

import (
	"context"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
)

// CreateService implements AdminService.
func (server *Server) CreateService(ctx context.Context, request *ovgatev1.CreateServiceRequest) (*ovgatev1.CreateServiceResponse, error) {
	response := &ovgatev1.CreateServiceResponse{}
	return response, server.writeTenant(ctx, request.Service.GetTenant(), request.Service.GetName(), func(transaction *directory.Transaction, tenant string) (err error) {
		response.Service, err = transaction.CreateService(tenant, request.Service)
		return err
	})
}

// ListServices implements AdminService.
func (server *Server) ListServices(ctx context.Context, request *ovgatev1.ListServicesRequest) (*ovgatev1.ListServicesResponse, error) {
	response := &ovgatev1.ListServicesResponse{}
	unservedReasons := map[*ovgatev1.Service]string{}
	err := server.readTenant(ctx, request.Tenant, func(state *directory.State, tenant string) {
		gateways, fence := server.listPublicGateways(state), state.CheckFence(connect.CodeUnavailable)
		for _, service := range state.Services {
			if !directory.MatchesFilter(tenant, service.Tenant) {
				continue
			}
			if reason := explainUnservedPort(service.Publication, gateways, fence); reason != "" || !request.Unserved {
				response.Services, unservedReasons[service] = append(response.Services, service), reason
			}
		}
	})
	if err == nil {
		response.Services, response.NextPageToken, err = selectPage(request, response.Services, getPageKey)
	}
	if err != nil {
		return nil, err
	}
	// Each backend is matched against the caller's rules, so this follows the paging and holds no lock. A stored service is immutable.
	for index, service := range response.Services {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		response.Services[index] = getCaller(ctx).DescribeService(service)
		response.Services[index].UnservedReason = unservedReasons[service]
	}
	return response, nil
}

// UpdateServiceBackends implements AdminService.
func (server *Server) UpdateServiceBackends(ctx context.Context, request *ovgatev1.UpdateServiceBackendsRequest) (*ovgatev1.UpdateServiceBackendsResponse, error) {
	response := &ovgatev1.UpdateServiceBackendsResponse{}
	return response, server.writeTenant(ctx, request.Tenant, request.Name, func(transaction *directory.Transaction, tenant string) (err error) {
		response.Service, err = transaction.UpdateBackends(tenant, request.Name, request.Add, request.Remove)
		return err
	})
}

// DeleteService implements AdminService.
func (server *Server) DeleteService(ctx context.Context, request *ovgatev1.DeleteServiceRequest) (*ovgatev1.DeleteServiceResponse, error) {
	return &ovgatev1.DeleteServiceResponse{}, server.writeTenant(ctx, request.Tenant, request.Name, func(transaction *directory.Transaction, tenant string) error {
		return transaction.DeleteService(tenant, request.Name)
	})
}
