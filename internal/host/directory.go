package host

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// maxReportSize bounds the number of claims and grants in one request, unless one claim has more.
	maxReportSize = 1024
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
	// repeatDelay separates the reports that the directory asks for again.
	repeatDelay = 2 * time.Second
)

// followDirectory keeps the agent's connection to the control plane until ctx ends.
func (agent *Agent) followDirectory(ctx context.Context) {
	defer agent.controls.Close()
	var subscriber sync.WaitGroup
	defer subscriber.Wait()
	subscriber.Go(func() { agent.subscription.Run(ctx) })

	agent.needsRegistration.Store(true)
	reporter := reporter{agent: agent, retryAt: map[model.Location]time.Time{}}
	for delay := time.Duration(0); ctx.Err() == nil; {
		next, err := reporter.sendReports(ctx)
		agent.answers.setDirectoryUnavailable(err != nil)
		if err == nil {
			delay = 0
			agent.reporterSignal.WaitUntil(ctx, next)
			continue
		}
		agent.saveArrivals()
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
	// The answers replace the placements that were signed under an earlier CA.
	agent.updateTable(func(time.Time) { agent.table.RepeatReports() })
	agent.needsRegistration.Store(true)
	agent.reporterSignal.Notify()
}

// repeatReports serves a store that may have rolled back.
func (agent *Agent) repeatReports() {
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	agent.table.RepeatReports()
	agent.domains.RepeatReports()
	agent.reporterSignal.Notify()
}

// handleReportsSince makes the next complete round of reports end with their confirmation.
func (agent *Agent) handleReportsSince(unixUs int64) {
	agent.unconfirmedReports.Store(unixUs)
	agent.reporterSignal.Notify()
}

// reporter has one request in flight. The locations that are issued meanwhile form the next one.
type reporter struct {
	agent *Agent
	// retryAt holds the reports that the directory has asked for again.
	retryAt map[model.Location]time.Time
}

// sendReports sends what is due, and returns the time at which more is, or the zero time.
func (reporter *reporter) sendReports(ctx context.Context) (next time.Time, err error) {
	agent := reporter.agent
	if agent.needsRegistration.Swap(false) {
		if err := agent.controls.RegisterHost(ctx, agent.mesh.GetRegistration()); err != nil {
			agent.needsRegistration.Store(true)
			return next, err
		}
		agent.isRegistered.Store(true)
	}
	reportsSince := agent.unconfirmedReports.Load()
	maps.DeleteFunc(reporter.retryAt, func(_ model.Location, retryAt time.Time) bool {
		return reportsSince != 0 || !time.Now().Before(retryAt)
	})
	agent.mutex.Lock()
	reports := agent.table.ListReports()
	agent.mutex.Unlock()
	reports = slices.DeleteFunc(reports, func(report model.Claim) bool { return !reporter.retryAt[report.Location].IsZero() })
	for index, report := range reports {
		if attached := agent.plane.GetAttachment(report.Location.VM); attached != nil {
			reports[index].VNI, reports[index].Address = attached.VM().VNI, attached.VM().Address
		}
		reports[index].Grants = agent.addSavedPlacement(report.Location.VM, report.Grants)
	}
	stops := slices.DeleteFunc(slices.Clone(reports), func(report model.Claim) bool { return !report.IsStop })
	reports = slices.DeleteFunc(reports, func(report model.Claim) bool { return report.IsStop })
	for len(reports) > 0 {
		count := countBatch(reports)
		answers, err := agent.controls.ReportLocations(ctx, reports[:count])
		if err != nil {
			return next, err
		}
		reporter.handleAnswers(reports[:count], answers)
		reports = reports[count:]
	}
	if reportsSince != 0 {
		if err := agent.controls.ConfirmReports(ctx, agent.mesh.GetRegistration(), reportsSince); err != nil {
			return next, err
		}
		agent.unconfirmedReports.CompareAndSwap(reportsSince, 0)
	}
	// A stop that no control node supports must not hold up the other reports.
	for _, stop := range stops {
		answers, err := agent.controls.ReportStop(ctx, stop)
		if err != nil {
			return next, err
		}
		reporter.handleAnswers([]model.Claim{stop}, answers)
	}
	if len(reporter.retryAt) > 0 {
		next = slices.MinFunc(slices.Collect(maps.Values(reporter.retryAt)), time.Time.Compare)
	}
	return next, nil
}

// saveArrivals follows a failed report, and precedes the agent's exit. Until the directory has a move, its grants are otherwise only in the nodes' memory.
func (agent *Agent) saveArrivals() {
	agent.mutex.Lock()
	reports := agent.table.ListReports()
	agent.mutex.Unlock()
	for _, report := range reports {
		id := report.Location.VM
		if agent.plane.GetAttachment(id) != nil {
			agent.state.SetArrival(id, slices.DeleteFunc(slices.Clone(agent.addSavedArrival(id, report.Grants)), func(grant model.Grant) bool {
				return grant.IsPlacement() || grant.Epoch > report.Location.Epoch
			}))
		}
	}
}

// addSavedArrival returns chain with those grants of saveArrivals that it has not superseded, ordered by epoch.
func (agent *Agent) addSavedArrival(id model.VMID, chain model.Chain) []model.Grant {
	grants := slices.Clone(chain)
	for _, saved := range agent.state.GetArrival(id) {
		if !chain.Covers(saved) && chain.GetGrantFrom(saved.From).Epoch < saved.Epoch {
			grants = append(grants, saved)
		}
	}
	slices.SortStableFunc(grants, func(left, right model.Grant) int { return cmp.Compare(left.Epoch, right.Epoch) })
	return grants
}

// addSavedPlacement returns grants with the placement and the arrival of the VM id from the state file, which a restarted agent's table lacks.
func (agent *Agent) addSavedPlacement(id model.VMID, grants []model.Grant) []model.Grant {
	grants = agent.addSavedArrival(id, grants)
	if saved, isFound := agent.state.GetPlacement(id); isFound && !model.Chain(grants).Covers(saved) {
		return append(slices.Clone(grants), saved)
	}
	return grants
}

// countBatch returns how many of reports go into the next request.
func countBatch(reports []model.Claim) int {
	size := 0
	for index, report := range reports {
		size += 1 + len(report.Grants)
		if size > maxReportSize {
			return max(index, 1)
		}
	}
	return len(reports)
}

func (reporter *reporter) handleAnswers(reports []model.Claim, answers map[model.VMID]feed.ReportAnswer) {
	for _, report := range reports {
		for _, grant := range answers[report.Location.VM].Grants {
			if grant.IsPlacement() {
				reporter.agent.state.SetPlacement(grant)
			}
		}
		if !isFinalAnswer(report, answers[report.Location.VM]) {
			reporter.retryAt[report.Location] = time.Now().Add(repeatDelay)
		}
		if recorded := answers[report.Location.VM].Location; recorded.State != 0 && report.Location.Supersedes(recorded) {
			// Another agent with these credentials may have registered its own endpoint.
			reporter.agent.needsRegistration.Store(true)
		}
	}
	reporter.agent.applyAnswers(reports, answers)
}

// isFinalAnswer reports whether report needs no repeat. An unregistered VM that has left is reported
// by its new host, and one that was deleted has nothing to report.
func isFinalAnswer(report model.Claim, answer feed.ReportAnswer) bool {
	isUnregistered := answer.Location.State == 0
	isHere := report.Location.State != model.StateDeleted && report.Location.Host.Name == report.Sender
	return !answer.NeedsRepeat || (isUnregistered && !isHere)
}

func (agent *Agent) applyAnswers(reports []model.Claim, answers map[model.VMID]feed.ReportAnswer) {
	agent.updateTable(func(now time.Time) {
		for _, report := range reports {
			received := answers[report.Location.VM]
			answer := placement.Answer{Location: received.Location, Grants: received.Grants}
			if received.Location.State == 0 {
				answer.Location = report.Location
				answer.IsUnknown = received.NeedsRepeat
			}
			agent.table.HandleDirectoryAnswer(now, report.Location, answer, isFinalAnswer(report, received))
		}
	})
	agent.answers.notifyWaiters()
	for _, report := range reports {
		if report.Location.State == model.StateDeleted {
			// The reports of other VMs must not wait for the disk.
			agent.goroutines.Go(func() { agent.removeDeletion(report.Location.VM) })
		}
	}
}
