package runner

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/workload"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	leakPollInterval = 250 * time.Millisecond
	// gatewayReportAge is how old a session count in the gateway list may be. A leak is counted
	// only if it is still listed this long after the end of verification.
	gatewayReportAge = time.Second
	// measurementTimeout bounds one measurement of the whole fleet.
	measurementTimeout = 15 * time.Second
)

// finalState is what remains after verification.
type finalState struct {
	gatewaySessionCount, guestConnectionCount, leakedAddressCount int
	// These are set by waitForIncompleteSessions.
	finalWaitEnd int64
	gatewayViews []checker.GatewayView
}

// measureFinalState waits until nothing remains or verification has ended. The final wait follows the counts.
func (r *run) measureFinalState(ctx context.Context) (state finalState) {
	if r.share != nil && r.share.Machine.LossAtS != 0 {
		_ = sleepUntil(ctx, r.getInstant(workload.Seconds(r.share.Machine.LossAtS)+shutdownDelay))
		return finalState{}
	}
	if r.share != nil {
		// A machine cannot tell when the others have finished, and they still need its nodes.
		_ = sleepUntil(ctx, r.timeline.End)
		defer func() { _ = sleepUntil(ctx, max(r.timeline.End, state.finalWaitEnd)+int64(shutdownDelay)) }()
	}
	for {
		isLast := monotime.Until(r.timeline.End+int64(gatewayReportAge)) <= 0
		var err error
		state, err = r.countLeaks(ctx)
		if isLast && err != nil && ctx.Err() == nil {
			r.addViolation("promise: leaked_sessions and leaked_addresses are unknown: %v", err)
		}
		isEmpty := err == nil && state.gatewaySessionCount+state.guestConnectionCount+state.leakedAddressCount == 0
		if isLast || isEmpty || !wait.Sleep(ctx, leakPollInterval) {
			r.sampleAllHostBuffers(ctx)
			r.waitForIncompleteSessions(ctx, &state)
			return state
		}
	}
}

func (r *run) countLeaks(ctx context.Context) (state finalState, err error) {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	if state.guestConnectionCount, err = r.countGuestConnections(ctx); err != nil || !r.isFirstMachine() {
		return state, err
	}
	// The leases come first, so that each one's owner is in the later list of gateways.
	leases, err := callAdmin(ctx, adminTimeout, r.cluster.Admin().ListLeases, &ovgatev1.ListLeasesRequest{})
	if err != nil {
		return state, err
	}
	liveGateways, err := r.listLiveGateways(ctx)
	if err != nil {
		return state, err
	}
	state.gatewaySessionCount = countGatewaySessions(liveGateways)
	for _, lease := range leases.Leases {
		// A successor retains an address for the minute of a connection's TIME_WAIT too.
		hasOwner := slices.ContainsFunc(liveGateways, func(gateway *ovgatev1.Gateway) bool {
			return gateway.Incarnation == lease.Incarnation || slices.Contains(lease.RetainedBy, gateway.Name)
		})
		if !hasOwner && lease.ReusableAt == nil {
			state.leakedAddressCount++
		}
	}
	return state, nil
}

func (r *run) listLiveGateways(ctx context.Context) ([]*ovgatev1.Gateway, error) {
	response, err := callAdmin(ctx, adminTimeout, r.cluster.Admin().ListGateways, &ovgatev1.ListGatewaysRequest{})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(response.Gateways, func(gateway *ovgatev1.Gateway) bool {
		return gateway.State == "dead" || !r.isNodeRunning(gateway.Name)
	}), nil
}

func countGatewaySessions(gateways []*ovgatev1.Gateway) (sessionCount int) {
	for _, gateway := range gateways {
		sessionCount += int(gateway.SessionCount)
	}
	return sessionCount
}

// countGuestConnections also records the statistics of every VM.
func (r *run) countGuestConnections(ctx context.Context) (int, error) {
	var connectionCount atomic.Int64
	err := runConcurrently(ctx, r.workload.Fleet.HostCount, maxConcurrentHostCalls, func(ctx context.Context, host int) error {
		if !r.isLocalHost(host) {
			return nil
		}
		statuses, err := r.getHypervisor(host).List(ctx)
		if err != nil && !r.history.isHostStopped(host) {
			return fmt.Errorf("list the VMs of %s: %w", cluster.HostName(host), err)
		}
		r.history.recordStatistics(statuses...)
		for _, status := range statuses {
			connectionCount.Add(int64(status.Statistics.OpenConnectionCount))
		}
		return nil
	})
	return int(connectionCount.Load()), err
}

func (r *run) sampleAllHostBuffers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	// The figure has no limit, and a host that is rebooting has already been read.
	_ = runConcurrently(ctx, r.workload.Fleet.HostCount, maxConcurrentHostCalls, func(ctx context.Context, host int) error {
		r.monitor.sampleHostBuffers(ctx, cluster.HostName(host))
		return nil
	})
}
