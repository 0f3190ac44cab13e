package admin

import (
	"context"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/audit"
	"github.com/ovgate/ovgate/internal/control/directory"
)

// ConfirmRestore implements AdminService. The fence ends in the last transaction, so a failed request can be repeated.
func (server *Server) ConfirmRestore(ctx context.Context, request *ovgatev1.ConfirmRestoreRequest) (*ovgatev1.ConfirmRestoreResponse, error) {
	if request.Force && request.Inventory != nil {
		return nil, directory.NewError(connect.CodeInvalidArgument, "the request has both an inventory and force, expected one of them")
	}
	checkInventory := func(state *directory.State) ([]*ovgatev1.VM, error) {
		switch {
		case !state.IsFenced() || request.Force:
			return nil, nil
		case request.Inventory == nil:
			return nil, directory.NewError(connect.CodeFailedPrecondition, "the restore is not confirmed yet, which needs an inventory or force")
		}
		return state.CheckInventory(request.Inventory.Vms)
	}
	var pending []*ovgatev1.VM
	var err error
	if server.Mirror.Read(func(state *directory.State) { pending, err = checkInventory(state) }); err != nil {
		return nil, err
	}
	rowCount := server.Mirror.Catalog.MaxWriteCount() / 2 // Each row makes at most two writes.
	if err := server.writeParts(ctx, func(transaction *directory.Transaction, partIndex int) (records []audit.Record, isLast bool, _ error) {
		end := min(len(pending), (partIndex+1)*rowCount)
		for _, row := range pending[partIndex*rowCount : end] {
			if previous := transaction.ApplyInventoryRow(row); previous != nil {
				records = append(records, describeChange(previous.Tenant, previous.Name, slog.String("vm_id", directory.GetVMID(previous.Location).String()),
					slog.String("host", row.Host), slog.Bool("stopped", row.State == ovgatev1.State_STATE_STOPPED))...)
			}
		}
		return records, end == len(pending), nil
	}); err != nil {
		return nil, err
	}
	response := &ovgatev1.ConfirmRestoreResponse{}
	return response, server.writeChange(ctx, func(transaction *directory.Transaction) ([]audit.Record, error) {
		if _, err := checkInventory(transaction.State); err != nil {
			return nil, err
		}
		response.Confirmed = transaction.IsFenced()
		transaction.ConfirmRestore(time.Now())
		if request.EndsPortQuarantine {
			transaction.EndPortQuarantine()
		}
		return []audit.Record{{slog.Bool("confirmed", response.Confirmed), slog.Bool("force", request.Force), slog.Bool("ports", request.EndsPortQuarantine),
			slog.Int("vm_count", len(request.Inventory.GetVms()))}}, nil
	})
}

// listRestrictions returns GetIdentityResponse.restrictions.
func (server *Server) listRestrictions() (restrictions []string) {
	refusals := []error{directory.CheckHostReports(server.ListUnreportedHosts())}
	server.Mirror.Read(func(state *directory.State) {
		refusals = append(refusals, state.CheckFence(connect.CodeUnavailable))
		if server.PublicationPolicy.Zone != "" {
			refusals = append(refusals, state.CheckPortQuarantine(server.PublicationPolicy.Quarantine))
		}
	})
	for _, refusal := range refusals {
		if refusal != nil {
			restrictions = append(restrictions, directory.GetErrorMessage(refusal))
		}
	}
	return restrictions
}
