package admin

import (
	"cmp"
	"context"
	"log/slog"
	"slices"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/control/audit"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
)

// CreateVMs implements AdminService. A request that exceeds one store transaction is validated as
// a whole first, so only a failure or a concurrent change can leave it partly committed.
func (server *Server) CreateVMs(ctx context.Context, request *ovgatev1.CreateVMsRequest) (*ovgatev1.CreateVMsResponse, error) {
	// An allocation must not take an address that a later VM names.
	var order, allocated []int
	for index, vm := range request.Vms {
		if vm.Address != "" {
			order = append(order, index)
		} else {
			allocated = append(allocated, index)
		}
	}
	order = append(order, allocated...)
	var unreportedHosts []string
	if len(allocated) > 0 {
		unreportedHosts = server.WaitForHostReports(ctx)
	}

	response, created := &ovgatev1.CreateVMsResponse{Vms: make([]*ovgatev1.VM, len(order))}, make([]bool, len(order))
	createRange := func(transaction *directory.Transaction, start, end int) error {
		transaction.UnreportedHosts = unreportedHosts
		for _, index := range order[start:end] {
			vm, isNew, err := transaction.CreateVM(request.Vms[index])
			if err != nil {
				return directory.NewError(connect.CodeOf(err), "VM %.80q (%d of %d): %s", request.Vms[index].Name, index+1, len(order), directory.GetErrorMessage(err))
			}
			response.Vms[index], created[index] = transaction.DescribeVM(vm), isNew
		}
		return nil
	}
	if request.DryRun || len(order) > server.Mirror.Catalog.MaxWriteCount() {
		if err := server.Mirror.Simulate(func(transaction *directory.Transaction) error { return createRange(transaction, 0, len(order)) }); err != nil {
			return nil, err
		}
	}
	if !request.DryRun {
		if err := server.writeRanges(ctx, len(order), func(transaction *directory.Transaction, start, end int) ([]audit.Record, error) {
			return []audit.Record{{slog.Int("vm_count", end-start)}}, createRange(transaction, start, end)
		}); err != nil {
			return nil, err
		}
	}
	response.CreatedCount = countTrue(created)
	return response, nil
}

func countTrue(flags []bool) (count uint32) {
	for _, flag := range flags {
		if flag {
			count++
		}
	}
	return count
}

// describedVMCount is the number of VMs that a listing describes under one lock.
const describedVMCount = 4096

// ListVMs implements AdminService.
func (server *Server) ListVMs(ctx context.Context, request *ovgatev1.ListVMsRequest) (*ovgatev1.ListVMsResponse, error) {
	caller, response := getCaller(ctx), &ovgatev1.ListVMsResponse{}
	var vms []*ovgatev1.StoredVM
	err := server.readTenant(ctx, request.Tenant, func(state *directory.State, tenant string) {
		for vm := range state.FindVMs(request.Name) {
			if !directory.MatchesFilter(tenant, vm.Tenant) || !directory.MatchesFilter(request.Host, cmp.Or(vm.StoppedOn, vm.Location.Host)) {
				continue
			}
			if !request.Misplaced || server.isMisplaced(state, vm) {
				vms = append(vms, vm)
			}
		}
	})
	if err == nil {
		// The caller's rules take too long for the directory's lock.
		vms = slices.DeleteFunc(vms, func(vm *ovgatev1.StoredVM) bool { return !caller.AllowsVM(vm.Name) })
		vms, response.NextPageToken, err = selectPage(request, vms, getPageKey)
	}
	if err != nil {
		return nil, err
	}
	// Writers, and the tickets behind them, wait for each Read.
	for batch := range slices.Chunk(vms, describedVMCount) {
		server.Mirror.Read(func(state *directory.State) {
			for _, vm := range batch {
				if overlay := state.Overlays[vm.Vni]; overlay == nil || overlay.Tenant != vm.Tenant {
					continue // The VM and its overlay have been deleted meanwhile.
				}
				described := state.DescribeVM(vm)
				if described.Disowned, described.UnplacedHost = server.Inventory.checkVM(vm); described.Disowned {
					described.State = ovgatev1.State_STATE_UNKNOWN
				}
				response.Vms = append(response.Vms, described)
			}
		})
	}
	return response, nil
}

func (server *Server) isMisplaced(state *directory.State, vm *ovgatev1.StoredVM) bool {
	isDisowned, unplacedHost := server.Inventory.checkVM(vm)
	return isDisowned || unplacedHost != "" || (vm.Location.Host != "" && state.Hosts[vm.Location.Host] == nil)
}

// DeleteVMs implements AdminService. Another tenant's VM is ignored like an unknown one.
func (server *Server) DeleteVMs(ctx context.Context, request *ovgatev1.DeleteVMsRequest) (*ovgatev1.DeleteVMsResponse, error) {
	ids, err := feed.DecodeEach(request.Ids, model.ParseVMID)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	tenant, deleted := getCaller(ctx).Tenant, make([]bool, len(ids))
	if err := server.writeRanges(ctx, len(ids), func(transaction *directory.Transaction, start, end int) (records []audit.Record, _ error) {
		for index := start; index < end; index++ {
			vm := transaction.VMs[ids[index]]
			if deleted[index] = transaction.DeleteVM(tenant, ids[index]); deleted[index] {
				records = append(records, audit.Record{slog.String("tenant", vm.Tenant), slog.String("vm_id", ids[index].String())})
			}
		}
		return records, nil
	}); err != nil {
		return nil, err
	}
	return &ovgatev1.DeleteVMsResponse{DeletedCount: countTrue(deleted)}, nil
}
