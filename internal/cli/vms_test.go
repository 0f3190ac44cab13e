package cli

import (
	"context"
	"slices"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// mockDirectory has only the methods that a deletion uses.
type mockDirectory struct {
	adminClient
	vms []*ovgatev1.VM
}

func (mock *mockDirectory) ListVMs(context.Context, *ovgatev1.ListVMsRequest) (*ovgatev1.ListVMsResponse, error) {
	return &ovgatev1.ListVMsResponse{Vms: mock.vms}, nil
}

func (mock *mockDirectory) DeleteVMs(_ context.Context, request *ovgatev1.DeleteVMsRequest) (*ovgatev1.DeleteVMsResponse, error) {
	previousCount := len(mock.vms)
	mock.vms = slices.DeleteFunc(mock.vms, func(vm *ovgatev1.VM) bool { return slices.Contains(request.Ids, vm.Id) })
	return &ovgatev1.DeleteVMsResponse{DeletedCount: uint32(previousCount - len(mock.vms))}, nil
}

func TestDeletionFollowsADomainToItsNextID(t *testing.T) {
	for providerID, expected := range map[string]string{"domain": "deleted 1 of 1 VMs\n", "replacement": "deleted 0 of 1 VMs\n"} {
		var output outputBuffer
		app := &application{Streams: Streams{Out: &output}, admin: &mockDirectory{vms: []*ovgatev1.VM{{Name: "web", Id: "next", ProviderId: providerID}}}}
		if err := app.deleteVMs(t.Context(), []*ovgatev1.VM{{Name: "web", Id: "first", ProviderId: "domain"}}); err != nil || output.String() != expected {
			t.Errorf("with the provider ID %q, the output is %q with error %v, expected %q", providerID, output.String(), err, expected)
		}
	}
}
