package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/gateway/tenancy"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// This file connects the tenancy.Table to the control nodes.

const (
	// demandInterval separates the divisions of a tenant's bandwidth.
	demandInterval = 250 * time.Millisecond
	// idleSharingInterval separates the calls without a change, by which a gateway notices a lost or restarted control node.
	idleSharingInterval = time.Second
	// standbySharingInterval is the least time between two calls to a control node that is not the arbiter.
	standbySharingInterval = 200 * time.Millisecond
	// finalUsageTimeout bounds the time for which an exiting process waits for the store to have its last usage.
	finalUsageTimeout = 5 * time.Second
	usageRetryDelay   = 500 * time.Millisecond
)

// applyTenant relies on the feed's order, in which the revocation of a deleted tenant's sessions precedes its successor.
func (g *gate) applyTenant(record *ovgatev1.TenantRecord) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if revocation := g.revocations.applied[sessionSelector{kind: selectTenant, name: record.Name}]; revocation != nil {
		for session := range g.revocations.revokedSessions {
			if session.tenant == record.Name && session.principal.GetAuthorizedUnixUs() < revocation.revokedUnixUs {
				g.tenants.MarkReplaced(record)
				break
			}
		}
	}
	g.tenants.ApplyRecord(record)
}

// runLimitSharing keeps the control nodes informed of the gateway's use of the tenants' limits, until ctx ends.
func (inc *incarnation) runLimitSharing(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, control := range inc.controls.NewLimitClients() {
		link := inc.gate.tenants.NewLink()
		group.Go(func() { inc.shareLimits(ctx, control, link) })
	}
	for previous := inc.getTime(); wait.Sleep(ctx, demandInterval); {
		now := inc.getTime()
		inc.gate.tenants.SampleDemands(now-previous, now)
		previous = now
	}
}

func (inc *incarnation) shareLimits(ctx context.Context, control feed.LimitClient, link *tenancy.Link) {
	defer control.Close()
	// Afterwards no session waits for this control node.
	defer link.ApplyResponse(nil, 0)
	for ctx.Err() == nil {
		response := control.ShareLimits(ctx, link.BuildRequest(uint64(inc.id)))
		if isArbiter := link.ApplyResponse(response, inc.getTime()); !isArbiter {
			wait.Sleep(ctx, standbySharingInterval)
		}
		if response.GetIsReady() {
			link.Changed.WaitUntil(ctx, time.Now().Add(idleSharingInterval))
		}
	}
}

// CollectUsage implements GatewayService.
func (inc *incarnation) CollectUsage(_ context.Context, request *ovgatev1.CollectUsageRequest) (*ovgatev1.CollectUsageResponse, error) {
	if request.Incarnation != uint64(inc.id) {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("the incarnation is %s, expected %016x", inc.id, request.Incarnation))
	}
	return &ovgatev1.CollectUsageResponse{Batches: inc.gate.tenants.CollectUsage(request)}, nil
}

// usageReports are the reports of the last usage of a process's ended incarnations. One that has ended in a
// partition reaches the control plane only later, and must not delay its successor.
type usageReports struct {
	ctx     context.Context
	cancel  context.CancelFunc
	senders sync.WaitGroup
}

// finish precedes the exit of the process. It does not wait for a disk that hangs.
func (reports *usageReports) finish() {
	defer time.AfterFunc(finalUsageTimeout, reports.cancel).Stop()
	go func() {
		defer reports.cancel()
		reports.senders.Wait()
	}()
	<-reports.ctx.Done()
}

func (inc *incarnation) listUsageBatches() []*ovgatev1.UsageBatch {
	return inc.gate.tenants.CollectUsage(&ovgatev1.CollectUsageRequest{Incarnation: uint64(inc.id)})
}

// startUsageSaving runs until ctx ends. The end of the incarnation does not wait for the disk.
func (inc *incarnation) startUsageSaving(ctx context.Context) {
	inc.usageFile = &usageFile{path: filepath.Join(inc.config.Credentials, usageFilePrefix+inc.id.String())}
	inc.usageReports.senders.Go(func() { inc.usageFile.saveOverdueBatches(ctx, inc.listUsageBatches) })
	inc.usageReports.senders.Go(func() { inc.runSavedUsageReports(ctx) })
}

// isFinalUsageError reports whether a repetition of ReportUsage would fail too.
func isFinalUsageError(err error) bool {
	return connect.CodeOf(err) == connect.CodePermissionDenied || connect.CodeOf(err) == connect.CodeUnimplemented
}

// reportFinalUsage follows the end of the event loops and of GatewayService. It does not wait.
func (inc *incarnation) reportFinalUsage() {
	id, controls, reports, file, batches := inc.id, inc.controls, &inc.usageReports, inc.usageFile, inc.listUsageBatches()
	if len(batches[0].Rows) == 0 {
		reports.senders.Go(func() { file.replaceBatches(nil, true) })
		return
	}
	reported := make(chan struct{})
	reports.senders.Go(func() {
		select {
		case <-reported:
		case <-time.After(usageRetryDelay):
			file.replaceBatches(batches, true)
		}
		select {
		case <-reported:
			file.replaceBatches(nil, true)
		case <-reports.ctx.Done():
		}
	})
	reports.senders.Go(func() {
		err := controls.ReportUsage(reports.ctx, batches)
		for err != nil && !isFinalUsageError(err) && wait.Sleep(reports.ctx, usageRetryDelay) {
			err = controls.ReportUsage(reports.ctx, batches)
		}
		if err != nil {
			slog.Warn("the control plane has not confirmed the last usage of an incarnation", "incarnation", id, "error", err)
		}
		if err == nil || isFinalUsageError(err) {
			close(reported)
		}
	})
}
