package feed

import (
	"cmp"
	"context"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// ReportDomain returns the VM of a libvirt domain, or nil if the domain is shut off or its run has ended.
func (client *Client) ReportDomain(ctx context.Context, report *ovgatev1.ReportDomainRequest) (vm *ovgatev1.VMIdentity, err error) {
	err = client.callWithFailover(ctx, "report domain", func(ctx context.Context, node ovgatev1connect.NodeServiceClient) error {
		response, err := node.ReportDomain(ctx, report)
		vm = response.GetVm()
		return err
	})
	return vm, err
}

// ReportStop is ReportLocations for a claim with IsStop. It has its own procedure, because a control
// node that knows no stops would delete the VM's record.
func (client *Client) ReportStop(ctx context.Context, claim model.Claim) (answers map[model.VMID]ReportAnswer, err error) {
	err = client.callWithFailover(ctx, "report stop", func(ctx context.Context, node ovgatev1connect.NodeServiceClient) error {
		response, err := node.ReportStop(ctx, &ovgatev1.ReportStopRequest{Deletion: wire.EncodeClaim(claim)})
		if err == nil {
			answers, err = decodeReportAnswers(cmp.Or(response.Answer, &ovgatev1.ReportLocationsResponse{}))
		}
		return err
	})
	return answers, err
}
