package admin

import (
	"context"
	"log/slog"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/audit"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
)

// PlaceVM implements AdminService.
func (server *Server) PlaceVM(ctx context.Context, request *ovgatev1.PlaceVMRequest) (*ovgatev1.PlaceVMResponse, error) {
	var placed *ovgatev1.StoredVM
	response := &ovgatev1.PlaceVMResponse{}
	err := server.writeChange(ctx, func(transaction *directory.Transaction) ([]audit.Record, error) {
		previous, err := findVM(transaction.State, getCaller(ctx), request.Tenant, request.Vm)
		if err != nil {
			return nil, err
		}
		if placed, err = transaction.PlaceVM(previous, request.Host, time.Now()); err != nil {
			return nil, err
		}
		response.Vm = transaction.DescribeVM(placed)
		return describeChange(placed.Tenant, placed.Name, slog.String("vm_id", response.Vm.Id),
			slog.String("previous_host", previous.Location.Host), slog.String("host", request.Host), slog.Uint64("generation", placed.Location.Generation)), nil
	})
	if err != nil {
		return nil, err
	}
	// The host's next grant needs the new generation.
	server.Inventory.deliverPlacement(ctx, placed.Location)
	return response, nil
}

// findVM returns the VM of tenant that has the given ID or else the given name.
func findVM(state *directory.State, caller directory.Caller, tenant, nameOrID string) (*ovgatev1.StoredVM, error) {
	id, err := model.ParseVMID(nameOrID)
	if vm := state.VMs[id]; err == nil && vm != nil && directory.MatchesFilter(tenant, vm.Tenant) {
		return vm, nil
	}
	return state.ResolveVM(caller, tenant, nameOrID)
}
