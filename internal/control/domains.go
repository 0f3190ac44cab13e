package control

import (
	"context"
	"log/slog"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/audit"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

func (service nodeService) ReportDomain(ctx context.Context, request *ovgatev1.ReportDomainRequest) (*ovgatev1.ReportDomainResponse, error) {
	if err := requirePeerRole(ctx, ovgatev1.Role_ROLE_HOST); err != nil {
		return nil, err
	}
	host := getPeer(ctx).Name
	var departed model.VMID
	var hasDeparted bool
	service.mirror.Read(func(state *directory.State) { departed, hasDeparted = state.FindDepartedVM(request) })
	if !hasDeparted || !service.inventory.IsGuestAbsent(ctx, departed, host) {
		request.ProcessAgeMs = 0
	}
	if request.Claim != nil {
		claim, err := wire.DecodeClaim(host, request.Claim)
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		claim.Grants = service.selectVerifiedGrants(claim)
		request.Claim.Grants = wire.EncodeGrants(claim.Grants...)
	}
	var vm *ovgatev1.StoredVM
	if err := service.writeAudited(ctx, func(transaction *directory.Transaction) (_ []audit.Record, err error) {
		transaction.ClearInventoryHost(host, request)
		previousCount, _ := transaction.Size()
		vm, err = transaction.ReportDomain(host, request)
		if writeCount, _ := transaction.Size(); vm == nil || writeCount == previousCount {
			return nil, err
		}
		return []audit.Record{append(describeRun("vm_started", host, directory.GetVMID(vm.Location)), slog.String("tenant", vm.Tenant), slog.String("name", vm.Name))}, err
	}); err != nil {
		return nil, err
	}
	if vm == nil {
		return &ovgatev1.ReportDomainResponse{}, nil
	}
	id := directory.GetVMID(vm.Location)
	return &ovgatev1.ReportDomainResponse{Vm: &ovgatev1.VMIdentity{Id: id.String(), Vni: vm.Vni, Address: vm.Address}}, nil
}

func (service nodeService) ReportStop(ctx context.Context, request *ovgatev1.ReportStopRequest) (*ovgatev1.ReportStopResponse, error) {
	if err := requirePeerRole(ctx, ovgatev1.Role_ROLE_HOST); err != nil {
		return nil, err
	}
	claim, err := wire.DecodeClaim(getPeer(ctx).Name, request.Deletion)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if claim.Location.State != model.StateDeleted {
		return nil, directory.NewError(connect.CodeInvalidArgument, "the state of deletion is %s, expected deleted", claim.Location.State)
	}
	claim.IsStop = true
	claim.Grants = service.selectVerifiedGrants(claim)
	var result model.Ownership
	var refusal error
	// Unlike a location, a stop moves the VM's name and address to another key.
	if err := service.writeAudited(ctx, func(transaction *directory.Transaction) (records []audit.Record, _ error) {
		if result, refusal = transaction.ApplyClaim(claim); refusal == nil {
			records = append(records, describeRun("vm_stopped", claim.Sender, claim.Location.VM))
		}
		return records, nil
	}); err != nil {
		return nil, err
	}
	response := &ovgatev1.ReportStopResponse{Answer: &ovgatev1.ReportLocationsResponse{}}
	return response, service.answerClaim(response.Answer, claim, result, refusal)
}

func describeRun(event, host string, id model.VMID) audit.Record {
	return audit.Record{slog.String("event", event), slog.String("host", host), slog.String("vm_id", id.String())}
}
