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
	if request.StopReceipt != nil {
		// Once the run is accepted, the receipt no longer shows that the record is outdated.
		_, err := service.RepeatStop(ctx, &ovgatev1.RepeatStopRequest{Receipt: request.StopReceipt})
		if code := connect.CodeOf(err); err != nil && code != connect.CodeInvalidArgument && code != connect.CodeFailedPrecondition {
			return nil, err
		}
	}
	host := getPeer(ctx).Name
	var claim model.Claim
	var departed model.VMID
	var hasDeparted bool
	service.mirror.Read(func(state *directory.State) { departed, hasDeparted = state.FindDepartedVM(request) })
	if !hasDeparted || !service.inventory.IsGuestAbsent(ctx, departed, host) {
		request.ProcessAgeMs = 0
	}
	if request.Claim != nil {
		var err error
		if claim, err = wire.DecodeClaim(host, request.Claim); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		claim.Grants = service.selectVerifiedGrants(claim)
		request.Claim.Grants = wire.EncodeGrants(claim.Grants...)
	}
	var vm, replaced *ovgatev1.StoredVM
	if err := service.writeAudited(ctx, func(transaction *directory.Transaction) (_ []audit.Record, err error) {
		if replaced = transaction.DeleteReplacedVM(claim); replaced != nil {
			return describeLostRun(transaction, host, replaced), nil
		}
		transaction.RecordRunTime(host, request)
		previousCount, _ := transaction.Size()
		vm, err = transaction.ReportDomain(host, request)
		if writeCount, _ := transaction.Size(); vm == nil || writeCount == previousCount {
			return nil, err
		}
		return []audit.Record{append(describeRun("vm_started", host, directory.GetVMID(vm.Location)), slog.String("tenant", vm.Tenant), slog.String("name", vm.Name))}, err
	}); err != nil {
		return nil, err
	}
	if replaced != nil {
		return nil, directory.NewError(connect.CodeFailedPrecondition, "the store has lost the domain's last import: repeat it with 'ovgate vm import'")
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
	var receipt *ovgatev1.StopReceipt
	// Unlike a location, a stop moves the VM's name and address to another key.
	if err := service.writeAudited(ctx, func(transaction *directory.Transaction) (records []audit.Record, _ error) {
		if result, refusal = transaction.ApplyClaim(claim); refusal == nil {
			records = append(records, describeRun("vm_stopped", claim.Sender, claim.Location.VM))
		} else if vm := transaction.StopLostRun(claim); vm != nil {
			records = describeLostRun(transaction, claim.Sender, vm)
		}
		receipt = transaction.FindStopReceipt(claim.Sender, claim.Location.VM)
		return records, nil
	}); err != nil {
		return nil, err
	}
	response := &ovgatev1.ReportStopResponse{Answer: &ovgatev1.ReportLocationsResponse{}}
	if receipt != nil {
		if response.Receipt, err = service.credentials.Sign(receipt); err != nil {
			return nil, err
		}
	}
	return response, service.answerClaim(response.Answer, claim, result, refusal)
}

func (service nodeService) RepeatStop(ctx context.Context, request *ovgatev1.RepeatStopRequest) (*ovgatev1.RepeatStopResponse, error) {
	if err := requirePeerRole(ctx, ovgatev1.Role_ROLE_HOST); err != nil {
		return nil, err
	}
	receipt := &ovgatev1.StopReceipt{}
	if _, err := service.credentials.Verify(request.Receipt, receipt, ovgatev1.Role_ROLE_CONTROL); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return &ovgatev1.RepeatStopResponse{}, service.writeAudited(ctx, func(transaction *directory.Transaction) ([]audit.Record, error) {
		vm, err := transaction.RepeatStop(receipt)
		if vm == nil {
			return nil, err
		}
		return describeLostRun(transaction, receipt.StoppedOn, vm), nil
	})
}

// describeLostRun takes the record that transaction has stopped or deleted after a rollback.
func describeLostRun(transaction *directory.Transaction, host string, previous *ovgatev1.StoredVM) []audit.Record {
	event := "vm_replaced"
	for vm := range transaction.FindVMs(previous.Name) {
		if vm.Tenant == previous.Tenant {
			event = "vm_stopped"
		}
	}
	return []audit.Record{append(describeRun(event, host, directory.GetVMID(previous.Location)), slog.String("tenant", previous.Tenant), slog.String("name", previous.Name))}
}

func describeRun(event, host string, id model.VMID) audit.Record {
	return audit.Record{slog.String("event", event), slog.String("host", host), slog.String("vm_id", id.String())}
}
