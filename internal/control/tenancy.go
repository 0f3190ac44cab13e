package control

import (
	"context"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
)

func (service nodeService) ShareLimits(ctx context.Context, request *ovgatev1.ShareLimitsRequest) (*ovgatev1.ShareLimitsResponse, error) {
	if err := requirePeerRole(ctx, ovgatev1.Role_ROLE_GATEWAY); err != nil {
		return nil, err
	}
	response, err := service.arbiter.ShareLimits(request, time.Now())
	if err != nil {
		return nil, connect.NewError(connect.CodeAborted, err)
	}
	response.ControlName = service.credentials.Name
	return response, nil
}

// listEnforcingGateways returns the live incarnations that call ShareLimits.
func (n *node) listEnforcingGateways() (incarnations []model.IncarnationID, isKnown bool) {
	_, err := n.mirror.CheckQuorum()
	n.mirror.Read(func(state *directory.State) {
		for incarnation, gateway := range state.Gateways {
			if gateway.Verdict == nil && gateway.Registration.EnforcesPolicy {
				incarnations = append(incarnations, incarnation)
			}
		}
	})
	return incarnations, err == nil
}

func (service nodeService) ReportUsage(ctx context.Context, request *ovgatev1.ReportUsageRequest) (*ovgatev1.ReportUsageResponse, error) {
	if err := requirePeerRole(ctx, ovgatev1.Role_ROLE_GATEWAY); err != nil {
		return nil, err
	}
	return &ovgatev1.ReportUsageResponse{}, service.mirror.Reports.Write(ctx, newPeerMutation(ctx, func(transaction *directory.Transaction) error {
		for _, batch := range request.Batches {
			id := model.IncarnationID(batch.Incarnation)
			if name := getPeer(ctx).Name; transaction.Gateways[id].GetRegistration().GetName() != name {
				return directory.NewError(connect.CodePermissionDenied, "incarnation %s is not registered for gateway %q", id, name)
			}
		}
		return transaction.AddUsage(request.Batches, false, time.Now())
	}))
}
