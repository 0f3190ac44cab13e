package runner

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/hypervisor"
	"github.com/ovgate/ovgate/internal/sim/traffic"
	"github.com/ovgate/ovgate/internal/sim/workload"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// adminTimeout bounds one attempt. A partition answers nothing, so it is also how late a call
	// can be after the partition's end.
	adminTimeout       = 3 * time.Second
	adminRetryInterval = 100 * time.Millisecond
	// drainTimeout allows for a drain that waits until the issued tickets have expired.
	drainTimeout = time.Minute
)

// callAdmin repeats call until the control plane gives a definite answer or ctx ends, as a cloud's
// scheduler would. A repeated write that finds its own effect has succeeded, with a nil response.
func callAdmin[Request, Response any](ctx context.Context, timeout time.Duration, call func(context.Context, *Request) (*Response, error), request *Request) (*Response, error) {
	for isRepeated := false; ; isRepeated = true {
		attempt, cancel := context.WithTimeout(ctx, timeout)
		response, err := call(attempt, request)
		cancel()
		if err == nil {
			return response, nil
		}
		switch connect.CodeOf(err) {
		case connect.CodeAlreadyExists, connect.CodeNotFound:
			if isRepeated && isWriteRepeated(request, connect.CodeOf(err)) {
				return nil, nil
			}
		case connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeUnknown, connect.CodeResourceExhausted, connect.CodeAborted, connect.CodeCanceled:
			if wait.Sleep(ctx, adminRetryInterval) {
				continue
			}
		}
		return nil, fmt.Errorf("%T: %w", request, err)
	}
}

// isWriteRepeated reports whether code is the answer to a request that has already been applied.
func isWriteRepeated(request any, code connect.Code) bool {
	switch request.(type) {
	case *ovgatev1.CreateTenantRequest, *ovgatev1.CreateOverlayRequest, *ovgatev1.CreateServiceRequest:
		return code == connect.CodeAlreadyExists
	case *ovgatev1.DeleteOverlayRequest, *ovgatev1.DeleteServiceRequest:
		return code == connect.CodeNotFound
	}
	return false
}

// createOverlay creates a tenant and its overlay, and returns a member's token.
func (r *run) createOverlay(ctx context.Context, overlay workload.Overlay) (string, error) {
	admin := r.cluster.Admin()
	if _, err := callAdmin(ctx, adminTimeout, admin.CreateTenant, &ovgatev1.CreateTenantRequest{Name: overlay.Tenant}); err != nil {
		return "", err
	}
	if _, err := callAdmin(ctx, adminTimeout, admin.CreateOverlay, &ovgatev1.CreateOverlayRequest{
		Overlay: &ovgatev1.Overlay{Name: overlay.Name, Tenant: overlay.Tenant, Cidr: overlay.Prefix.String()},
	}); err != nil {
		return "", err
	}
	return r.createToken(ctx, overlay.Tenant)
}

func (r *run) createToken(ctx context.Context, tenant string) (string, error) {
	response, err := callAdmin(ctx, adminTimeout, r.cluster.Admin().CreateToken, &ovgatev1.CreateTokenRequest{Tenant: tenant, User: "workload", Role: "member"})
	return response.GetSecret(), err
}

// registerVMs registers VMs of one overlay, and returns what their hypervisors need to start them.
func (r *run) registerVMs(ctx context.Context, overlay workload.Overlay, vms []workload.VM) ([]hypervisor.Spec, error) {
	request := &ovgatev1.CreateVMsRequest{}
	for _, vm := range vms {
		request.Vms = append(request.Vms, &ovgatev1.VM{
			Name: vm.Name, Id: vm.ID.String(), Tenant: overlay.Tenant, Overlay: overlay.Name,
			Address: vm.Address.String(), Host: cluster.HostName(vm.Host),
		})
	}
	response, err := callAdmin(ctx, adminTimeout, r.cluster.Admin().CreateVMs, request)
	if err != nil {
		return nil, err
	}
	if len(response.Vms) != len(vms) {
		return nil, fmt.Errorf("CreateVMs returned %d VMs, expected %d", len(response.Vms), len(vms))
	}
	specs := make([]hypervisor.Spec, len(vms))
	for index, vm := range vms {
		specs[index] = newSpec(overlay, vm, response.Vms[index].Vni)
	}
	return specs, nil
}

func newSpec(overlay workload.Overlay, vm workload.VM, vni uint32) hypervisor.Spec {
	return hypervisor.Spec{
		ID: vm.ID, Name: vm.Name, Tenant: overlay.Tenant, Overlay: overlay.Name, VNI: model.VNI(vni),
		Address: netip.PrefixFrom(vm.Address, overlay.Prefix.Bits()), Kind: hypervisor.KindNetstack,
	}
}

func (r *run) createService(ctx context.Context, overlay workload.Overlay, name string, backends []string) error {
	_, err := callAdmin(ctx, adminTimeout, r.cluster.Admin().CreateService, &ovgatev1.CreateServiceRequest{
		Service: &ovgatev1.Service{Name: name, Tenant: overlay.Tenant, Overlay: overlay.Name, Port: traffic.Port, Backends: backends},
	})
	if err == nil && r.workload.HasPublishedKind() {
		err = r.publishService(ctx, overlay.Tenant, name)
	}
	return err
}

func (r *run) unregisterVM(ctx context.Context, id model.VMID) error {
	_, err := callAdmin(ctx, adminTimeout, r.cluster.Admin().DeleteVMs, &ovgatev1.DeleteVMsRequest{Ids: []string{id.String()}})
	return err
}
