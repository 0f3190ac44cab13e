package admin

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/control/broker"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// RebalanceGateways implements AdminService. It stores nothing: each gateway gets quotas, which end by themselves.
func (server *Server) RebalanceGateways(ctx context.Context, request *ovgatev1.RebalanceGatewaysRequest) (*ovgatev1.RebalanceGatewaysResponse, error) {
	response := &ovgatev1.RebalanceGatewaysResponse{}
	loads, err := server.queryLoads(ctx, response)
	if err != nil || response.PendingCount > 0 {
		return response, err
	}
	quotas := planRebalancing(loads)
	for _, load := range findOverfullGateways(loads) {
		response.Obstacles = append(response.Obstacles, fmt.Sprintf("gateway %s keeps more than its share: %s", load.name, load.obstacle))
	}
	slices.Sort(response.Obstacles)
	for _, bySuccessor := range quotas {
		for _, count := range bySuccessor {
			response.PlannedCount += count
		}
	}
	if request.DryRun || response.PlannedCount == 0 {
		return response, nil
	}
	server.newAuditLogger(ctx).Info("audit", slog.Uint64("planned_count", uint64(response.PlannedCount)))
	isSource := func(registration *ovgatev1.Registration) bool { return quotas[getIncarnation(registration)] != nil }
	failed := server.callGateways(ctx, isSource, func(ctx context.Context, registration *ovgatev1.Registration, client ovgatev1connect.GatewayServiceClient) error {
		_, err := client.TransferSessions(ctx, &ovgatev1.TransferSessionsRequest{Quotas: quotas[getIncarnation(registration)]})
		return err
	})
	if len(failed) > 0 {
		return nil, directory.NewError(connect.CodeDeadlineExceeded, "these gateways have not confirmed their part of the rebalancing: %s", strings.Join(failed, ", "))
	}
	return response, nil
}

func getIncarnation(registration *ovgatev1.Registration) model.IncarnationID {
	return model.IncarnationID(registration.Incarnation)
}

// queryLoads asks the gateways that take part for their session counts, since a plan from outdated reports
// would repeat the last one's transfers. It adds the pending transfers and the excluded gateways to response.
func (server *Server) queryLoads(ctx context.Context, response *ovgatev1.RebalanceGatewaysResponse) (loads []*gatewayLoad, err error) {
	candidates := map[model.IncarnationID]*gatewayLoad{}
	server.Mirror.Read(func(state *directory.State) {
		for _, gateway := range server.Fleet.ListGateways(state) {
			registration, reason := gateway.Record.Registration, gateway.CheckAvailability(time.Now())
			switch {
			case reason == broker.ReasonNoReport:
				response.Obstacles = append(response.Obstacles, fmt.Sprintf("gateway %s does not report to this control node", registration.Name))
			// A gateway that is full or overloaded gains most from a rebalancing.
			case reason != "" && reason != broker.ReasonNoCapacity && reason != broker.ReasonOverloaded:
			case gateway.IsDegraded():
				response.Obstacles = append(response.Obstacles, fmt.Sprintf("gateway %s is degraded: %s", registration.Name, gateway.Report.DegradedReason))
			case !registration.AdoptsSessions:
				response.Obstacles = append(response.Obstacles, fmt.Sprintf("gateway %s has version %s, which transfers no session", registration.Name, registration.Version))
			case gateway.Report.SessionCapacity > 0:
				candidates[getIncarnation(registration)] = &gatewayLoad{
					incarnation: getIncarnation(registration), name: registration.Name, capacity: int(gateway.Report.SessionCapacity), canAdopt: reason == "",
				}
			}
		}
	})
	var mutex sync.Mutex
	isCandidate := func(registration *ovgatev1.Registration) bool { return candidates[getIncarnation(registration)] != nil }
	failed := server.callGateways(ctx, isCandidate, func(ctx context.Context, registration *ovgatev1.Registration, client ovgatev1connect.GatewayServiceClient) error {
		current, err := client.GetLoad(ctx, &ovgatev1.GetLoadRequest{})
		if err != nil || current.Incarnation != registration.Incarnation {
			return err
		}
		load, status := candidates[getIncarnation(registration)], current.TransferStatus
		load.sessionCount = int(current.SessionCount)
		load.movableCount = load.sessionCount - int(status.GetPublishedCount()+status.GetOldClientCount())
		if load.obstacle = wire.DescribeTransferObstacles(status); status.GetBlocker() != "" {
			load.movableCount = 0
		}
		mutex.Lock()
		defer mutex.Unlock()
		response.PendingCount += max(status.GetPendingCount(), status.GetUnacknowledgedCount())
		loads = append(loads, load)
		return nil
	})
	if len(failed) > 0 {
		return nil, directory.NewError(connect.CodeUnavailable, "these gateways did not state their session counts: %s", strings.Join(failed, ", "))
	}
	return loads, nil
}
