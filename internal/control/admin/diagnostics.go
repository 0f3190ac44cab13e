package admin

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/control/directory"
)

const maxListedMigrationCount = 20

// findVM returns a VM that the caller may reach, directly or as a backend of serviceName, which may be empty.
func (server *Server) findVM(ctx context.Context, tenant, serviceName, name string) (*ovgatev1.StoredVM, error) {
	var vm *ovgatev1.StoredVM
	var resolveErr error
	err := server.readTenant(ctx, tenant, func(state *directory.State, tenant string) {
		caller := getCaller(ctx)
		if service, err := state.ResolveService(tenant, serviceName); err == nil && slices.Contains(service.Backends, name) &&
			caller.Authorize(directory.ServicePrefix+service.Name, service.Port) == nil {
			vm = state.GetBackend(service, name)
		}
		if vm == nil {
			vm, resolveErr = state.ResolveVM(caller, tenant, name)
		}
	})
	return vm, cmp.Or(err, resolveErr)
}

// CheckHostPath implements AdminService.
func (server *Server) CheckHostPath(ctx context.Context, request *ovgatev1.CheckHostPathRequest) (*ovgatev1.CheckHostPathResponse, error) {
	vm, err := server.findVM(ctx, request.Tenant, request.Service, request.Vm)
	if err != nil {
		return nil, err
	}
	var answer *ovgatev1.ProbeHostResponse
	server.callGateways(ctx, func(registration *ovgatev1.Registration) bool {
		return registration.Incarnation == request.Incarnation
	}, func(ctx context.Context, _ *ovgatev1.Registration, client ovgatev1connect.GatewayServiceClient) (err error) {
		answer, err = client.ProbeHost(ctx, &ovgatev1.ProbeHostRequest{Endpoint: vm.Location.GetEndpoint()})
		return err
	})
	if answer == nil {
		return nil, directory.NewError(connect.CodeAborted, "the gateway did not answer the control node, or is too old to probe a host")
	}
	return &ovgatev1.CheckHostPathResponse{Host: vm.Location.GetHost(), RoundTripUs: answer.RoundTripUs}, nil
}

// ListMigrations implements AdminService.
func (server *Server) ListMigrations(ctx context.Context, request *ovgatev1.ListMigrationsRequest) (*ovgatev1.ListMigrationsResponse, error) {
	vm, err := server.findVM(ctx, request.Tenant, "", request.Vm)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	var parts []*ovgatev1.Migration
	failed := server.callGateways(ctx, selectGateways(""), func(ctx context.Context, _ *ovgatev1.Registration, client ovgatev1connect.GatewayServiceClient) error {
		answer, err := client.ListVMMigrations(ctx, &ovgatev1.ListVMMigrationsRequest{VmId: vm.Location.GetVmId()})
		mutex.Lock()
		defer mutex.Unlock()
		parts = append(parts, answer.GetMigrations()...)
		return err
	})
	return &ovgatev1.ListMigrationsResponse{Migrations: mergeMigrations(parts), UnreachableGateways: failed, Vm: vm.Name}, nil
}

// mergeMigrations combines what several event loops have seen of each resume.
func mergeMigrations(parts []*ovgatev1.Migration) (merged []*ovgatev1.Migration) {
	compare := func(a, b *ovgatev1.Migration) int {
		return cmp.Or(cmp.Compare(b.Generation, a.Generation), cmp.Compare(b.Epoch, a.Epoch))
	}
	slices.SortFunc(parts, compare)
	for _, part := range parts {
		if len(merged) == 0 || compare(merged[len(merged)-1], part) != 0 {
			merged = append(merged, part)
			continue
		}
		last := merged[len(merged)-1]
		last.SessionCount += part.SessionCount
		last.FromHost, last.PauseMs, last.StallUs = cmp.Or(last.FromHost, part.FromHost), max(last.PauseMs, part.PauseMs), max(last.StallUs, part.StallUs)
	}
	return merged[:min(len(merged), maxListedMigrationCount)]
}
