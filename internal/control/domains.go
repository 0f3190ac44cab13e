package control

import (
	"context"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/wire"
)

func (service nodeService) ReportDomain(ctx context.Context, request *ovgatev1.ReportDomainRequest) (*ovgatev1.ReportDomainResponse, error) {
	if err := requirePeerRole(ctx, ovgatev1.Role_ROLE_HOST); err != nil {
		return nil, err
	}
	host := getPeer(ctx).Name
	var vm *ovgatev1.StoredVM
	var isChanged bool
	if err := service.mirror.Catalog.Write(ctx, func(transaction *directory.Transaction) (err error) {
		previousCount, _ := transaction.Size()
		vm, err = transaction.ReportDomain(host, request)
		writeCount, _ := transaction.Size()
		isChanged = writeCount > previousCount
		return err
	}); err != nil {
		return nil, err
	}
	if vm == nil {
		return &ovgatev1.ReportDomainResponse{}, nil
	}
	id := directory.GetVMID(vm.Location)
	if isChanged {
		service.logger.Info("audit", "event", "vm_started", "host", host, "vm_id", id, "tenant", vm.Tenant, "name", vm.Name)
	}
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
	if err := service.mirror.Catalog.Write(ctx, func(transaction *directory.Transaction) error {
		result, refusal = transaction.ApplyClaim(claim)
		return nil
	}); err != nil {
		return nil, err
	}
	if refusal == nil {
		service.logger.Info("audit", "event", "vm_stopped", "host", claim.Sender, "vm_id", claim.Location.VM)
	}
	response := &ovgatev1.ReportStopResponse{Answer: &ovgatev1.ReportLocationsResponse{}}
	return response, service.answerClaim(response.Answer, claim, result, refusal)
}
