package admin

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// usageInterval is the least time between two collections of usage. Each control node tries a little less often, and
// skips its turn after another one's collection from all gateways. So a killed gateway loses the counts of less than three intervals.
const usageInterval = 15 * time.Second

// finalUsageTimeout bounds the time for which a removal waits for the gateway.
const finalUsageTimeout = time.Second

// collectUsage returns the batches of the gateways that match, and the names of those that did not answer.
func (server *Server) collectUsage(ctx context.Context, matches gatewayFilter, seals bool, tenant string) (batches []*ovgatev1.UsageBatch, failed []string) {
	var sequences map[uint64]uint64
	server.Mirror.Read(func(state *directory.State) { sequences = state.GetUsageIndex().GetSequences() })
	var mutex sync.Mutex
	failed = server.callGateways(ctx, matches,
		func(ctx context.Context, registration *ovgatev1.Registration, client ovgatev1connect.GatewayServiceClient) error {
			response, err := client.CollectUsage(ctx, &ovgatev1.CollectUsageRequest{
				Incarnation: registration.Incarnation, StoredSequence: sequences[registration.Incarnation], Seals: seals, Tenant: tenant,
			})
			mutex.Lock()
			defer mutex.Unlock()
			batches = append(batches, response.GetBatches()...)
			return err
		})
	return batches, failed
}

// RunUsageCollection stores the usage of all gateways in one write, unless another control node has just done so, until ctx ends.
func (server *Server) RunUsageCollection(ctx context.Context) {
	for wait.Sleep(ctx, usageInterval+rand.N(usageInterval/8)) {
		var collectedAt time.Time
		server.Mirror.Read(func(state *directory.State) { collectedAt = time.Unix(state.GetUsageIndex().GetCollectedUnix(), 0) })
		if _, err := server.Mirror.CheckQuorum(); err != nil || time.Since(collectedAt).Abs() < usageInterval {
			continue
		}
		batches, failed := server.collectUsage(ctx, (*ovgatev1.Registration).GetEnforcesPolicy, true, "") // A gateway keeps its counts until the store has them.
		if len(batches) == 0 {
			continue
		}
		err := server.Mirror.Reports.Write(ctx, func(transaction *directory.Transaction) error {
			return transaction.AddUsage(batches, len(failed) == 0, time.Now())
		})
		if err != nil && ctx.Err() == nil {
			server.Logger.Warn("usage not stored; the gateways keep it", "error", err)
		}
	}
}

// storeFinalUsage stores the usage of the named gateway's drained incarnations, which cannot report it after their removal.
// A failure is only logged, so that no gateway can prevent its removal.
func (server *Server) storeFinalUsage(ctx context.Context, name string) {
	collectionContext, cancel := context.WithTimeout(ctx, finalUsageTimeout)
	defer cancel()
	var drained map[model.IncarnationID]bool
	server.Mirror.Read(func(state *directory.State) { drained = server.findDrainedIncarnations(state, name) })
	isDrained := func(registration *ovgatev1.Registration) bool {
		return registration.EnforcesPolicy && drained[model.IncarnationID(registration.Incarnation)]
	}
	// A gateway seals its current counts only once the store has its previous batch.
	for range 2 {
		batches, _ := server.collectUsage(collectionContext, isDrained, true, "")
		if len(batches) == 0 {
			return
		}
		if err := server.Mirror.Reports.Write(ctx, func(transaction *directory.Transaction) error {
			return transaction.AddUsage(batches, false, time.Now())
		}); err != nil {
			server.Logger.Warn("usage not stored before the removal", "gateway", name, "error", err)
			return
		}
	}
}

// GetUsage implements AdminService.
func (server *Server) GetUsage(ctx context.Context, request *ovgatev1.GetUsageRequest) (*ovgatev1.GetUsageResponse, error) {
	tenant, err := getCaller(ctx).SelectTenant(request.Tenant)
	if err != nil {
		return nil, err
	}
	unstored, failed := server.collectUsage(ctx, (*ovgatev1.Registration).GetEnforcesPolicy, false, tenant)
	// A gateway omits the batches that another control node has stored meanwhile.
	if err := server.Mirror.Synchronize(ctx); err != nil {
		return nil, err
	}
	var query *directory.UsageQuery
	if readErr := server.readTenant(ctx, tenant, func(state *directory.State, _ string) {
		query, err = state.NewUsageQuery(tenant, request, unstored, time.Now())
	}); readErr != nil {
		return nil, readErr
	} else if err != nil {
		return nil, err
	}
	response, err := query.Evaluate()
	if err == nil {
		response.UnreachableGateways = failed
	}
	return response, err
}
