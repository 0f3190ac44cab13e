package admin

import (
	"context"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
)

// CreateOverlay implements AdminService.
func (server *Server) CreateOverlay(ctx context.Context, request *ovgatev1.CreateOverlayRequest) (*ovgatev1.CreateOverlayResponse, error) {
	var unreportedHosts []string
	// A VNI can belong to a network that the provider has not registered yet.
	if request.Overlay.GetVni() != 0 {
		if err := getCaller(ctx).RequireRole(directory.RoleOperator); err != nil {
			return nil, err
		}
	} else {
		unreportedHosts = server.WaitForHostReports(ctx)
	}
	response := &ovgatev1.CreateOverlayResponse{}
	return response, server.writeTenant(ctx, request.Overlay.GetTenant(), request.Overlay.GetName(), func(transaction *directory.Transaction, tenant string) (err error) {
		transaction.UnreportedHosts = unreportedHosts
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
