package host

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ovgate/ovgate/internal/feed"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/wait"
)

const (
	maxReportSize = 1024
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
	// unknownVMRetryDelay separates the reports of a VM that is not yet in the directory.
	unknownVMRetryDelay = 2 * time.Second
)

// followDirectory keeps the agent's connection to the control plane until ctx ends.
func (agent *Agent) followDirectory(ctx context.Context, controls *feed.Client) {
	defer controls.Close()
	var subscriber sync.WaitGroup
	defer subscriber.Wait()
	subscriber.Go(func() { agent.subscription.Run(ctx) })

	agent.needsRegistration.Store(true)
	reporter := reporter{agent: agent, controls: controls, retryAt: map[model.Location]time.Time{}}
	for delay := time.Duration(0); ctx.Err() == nil; {
		next, err := reporter.sendReports(ctx)
		if err == nil {
			delay = 0
			agent.reporterSignal.WaitUntil(ctx, next)
			continue
		}
		if delay == 0 && ctx.Err() == nil {
			agent.logger.Warn("control plane unavailable; retrying", "error", err)
		}
		delay = min(max(2*delay, minRetryDelay), maxRetryDelay)
		wait.Sleep(ctx, delay/2+rand.N(delay/2))
	}
}

// renewRegistration follows a reload of the credentials.
func (agent *Agent) renewRegistration() {
	if err := agent.mesh.RenewRegistration(); err != nil {
		agent.logger.Error("registration not renewed", "error", err)
	}
	agent.needsRegistration.Store(true)
	agent.reporterSignal.Notify()
}

// reporter has one request in flight. The locations that are issued meanwhile form the next one.
type reporter struct {
	agent    *Agent
	controls *feed.Client
	// retryAt holds the reports whose VM the directory did not know.
	retryAt map[model.Location]time.Time
}

// sendReports sends what is due, and returns the time at which more is, or the zero time.
func (reporter *reporter) sendReports(ctx context.Context) (next time.Time, err error) {
	agent := reporter.agent
	if agent.needsRegistration.Swap(false) {
		if err := reporter.controls.RegisterHost(ctx, agent.mesh.GetRegistration()); err != nil {
			agent.needsRegistration.Store(true)
			return next, err
		}
		agent.isRegistered.Store(true)
	}
	maps.DeleteFunc(reporter.retryAt, func(_ model.Location, retryAt time.Time) bool { return !time.Now().Before(retryAt) })
	agent.mutex.Lock()
	reports := agent.table.ListReports()
	agent.mutex.Unlock()
	reports = slices.DeleteFunc(reports, func(report model.Location) bool { return !reporter.retryAt[report].IsZero() })
	for batch := range slices.Chunk(reports, maxReportSize) {
		if err := reporter.reportBatch(ctx, batch); err != nil {
			return next, err
		}
	}
	if len(reporter.retryAt) > 0 {
		next = slices.MinFunc(slices.Collect(maps.Values(reporter.retryAt)), time.Time.Compare)
	}
	return next, nil
}

func (reporter *reporter) reportBatch(ctx context.Context, reports []model.Location) error {
	newer, unknown, err := reporter.controls.ReportLocations(ctx, reports)
	if err != nil {
		return err
	}
	retryAt := time.Now().Add(unknownVMRetryDelay)
	var confirmed []model.Location
	for _, report := range reports {
		// A VM that has left is reported by its new host, and the directory stores every deletion.
		if report.State == model.StateRunning && slices.Contains(unknown, report.VM) {
			reporter.retryAt[report] = retryAt
		} else {
			confirmed = append(confirmed, report)
		}
	}
	reporter.agent.confirmReports(confirmed, newer)
	return nil
}

func (agent *Agent) confirmReports(confirmed, newer []model.Location) {
	agent.updateTable(func(now time.Time) { agent.table.ConfirmReports(now, confirmed, newer) })
	for _, report := range confirmed {
		if report.State == model.StateDeleted {
			agent.removeDeletion(report.VM)
		}
	}
}
