package gateway

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/gateway/health"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/model"
)

// This file takes the measurements for package health, and acts on its decision.

const (
	// maxPeerHealthAge allows for five lost heartbeats.
	maxPeerHealthAge = 1500 * time.Millisecond
	// minProbeTargetCount leaves two targets beside the worst one. Other nodes stand in if fewer hosts are registered.
	minProbeTargetCount = 3
	// clientSampleSize is the number of client sockets that a gateway reads in one health.Interval.
	clientSampleSize = 256
	// clientWindowSize is the number of intervals whose segments give the loss to the clients.
	clientWindowSize = 3
)

// degradation is an incarnation's state of health.
type degradation struct {
	mutex  sync.Mutex
	status health.Status
	sample health.Sample
	prober health.Prober
	// targets holds the nodes to probe, and is replaced as a whole.
	targets []*mesh.Peer
}

func (state *degradation) getStatus() health.Status {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return state.status
}

func (state *degradation) getSample() health.Sample {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return state.sample
}

// replaceStatus returns the previous one.
func (state *degradation) replaceStatus(status health.Status, sample health.Sample) (previous health.Status) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	previous, state.status, state.sample = state.status, status, sample
	return previous
}

func (inc *incarnation) recordProbeAnswer(sender *mesh.Peer, nonce uint64) {
	inc.degradation.mutex.Lock()
	defer inc.degradation.mutex.Unlock()
	inc.degradation.prober.RecordAnswer(sender.Incarnation, nonce, inc.getTime())
}

// runProbes sends from the control port, so that a busy event loop and an overflowing data socket count for nothing.
func (inc *incarnation) runProbes(ctx context.Context) {
	state := &inc.degradation
	for index, ticks := rand.Uint(), time.Tick(health.ProbeInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		state.mutex.Lock()
		targets, count := state.targets, state.prober.StartRound(inc.getTime())
		state.mutex.Unlock()
		for ; count > 0 && len(targets) > 0; count-- {
			// Consecutive hosts may share a rack.
			if index++; len(targets) > 2*minProbeTargetCount {
				index = rand.Uint()
			}
			target := targets[index%uint(len(targets))]
			state.mutex.Lock()
			nonce := state.prober.AddProbe(target.Incarnation, inc.getTime())
			state.mutex.Unlock()
			inc.mesh.SendProbe(target, nonce)
		}
	}
}

// healthMonitor is the state of runHealthChecks.
type healthMonitor struct {
	*incarnation
	detector      health.Detector
	clientSamples []loop.ClientSample
	// clientWindow holds each tenant's segments in the last intervals, the oldest first.
	clientWindow []map[string]health.LossCount
}

// runHealthChecks decides in each health.Interval whether the gateway is degraded, until ctx ends.
func (inc *incarnation) runHealthChecks(ctx context.Context) {
	monitor := &healthMonitor{incarnation: inc, clientSamples: make([]loop.ClientSample, len(inc.loops))}
	for ticks := time.Tick(health.Interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if inc.hasCheckedHosts.Load() {
			monitor.checkHealth()
		}
	}
}

func (monitor *healthMonitor) checkHealth() {
	input := health.Input{ArrivalCount: monitor.counts.Arrivals.Load()}
	monitor.measureClients(&input)
	monitor.measureTraffic(&input)
	input.Peers, input.UnheardPeerCount = monitor.listPeerHealth()
	monitor.measureUnderlay(&input)
	status := monitor.detector.Update(input, monitor.getTime())
	monitor.mesh.SetLinkHealth(&ovgatev1.LinkHealth{
		SilentHostCount: uint32(input.SilentHostCount), UnderlayLossPercent: uint32(input.UnderlayLossPercent), ClientLossPercent: uint32(input.ClientLossPercent),
		ListenerUnreached: input.IsListenerUnreached, Traffic: uint64(input.Traffic), Degraded: status.Reason != "", Draining: monitor.gate.getStatus().isDraining(),
		RecentlySaturated: input.WasRecentlySaturated,
	})
	monitor.applyStatus(status, input)
	if now := monitor.getTime(); status.Reason != "" && monitor.hasMovableSessions() && monitor.detector.TakeLinkRelief(input.UnderlayLossPercent, monitor.planner.getCommitTime(), now) {
		slog.Warn("holding the sessions' data, so that their transfers get through the link", "duration", health.ReliefTime)
		for _, eventLoop := range monitor.loops {
			eventLoop.HoldFlows(now + health.ReliefTime)
		}
	}
	if status.Reason == "" && monitor.detector.HasSymptom() {
		// That opens the transfer streams in both directions, which takes seconds on a lossy link.
		monitor.queryCapacities()
	}
}

func (inc *incarnation) hasMovableSessions() bool {
	return inc.gate.getStatus().sessionCount > int(inc.counts.Published.Load()+inc.counts.OldClient.Load()) && inc.findOldNodes() == ""
}

func (monitor *healthMonitor) measureClients(input *health.Input) {
	activity := loop.ClientActivity{Tenants: map[string]health.LossCount{}}
	for index, eventLoop := range monitor.loops {
		eventLoop.SampleClients(&monitor.clientSamples[index], 1+clientSampleSize/len(monitor.loops), &activity)
	}
	monitor.clientWindow = append(monitor.clientWindow[max(0, len(monitor.clientWindow)+1-clientWindowSize):], activity.Tenants)
	totals := map[string]health.LossCount{}
	for _, tenants := range monitor.clientWindow {
		for tenant, count := range tenants {
			count.Add(totals[tenant])
			totals[tenant] = count
		}
	}
	input.ClientLossPercent = health.ComputeClientLoss(totals)
	// A flood of handshakes can keep the brokers out, but not the segments of open sessions.
	input.LacksClients = activity.HasSilentClient && !activity.HasInput && !monitor.gate.getStatus().isRefusing()
	input.IsListenerUnreached = monitor.reporter.IsListenerUnreached()
}

func (monitor *healthMonitor) measureTraffic(input *health.Input) {
	overlayCosts, tenantTraffic := map[model.VNI]int{}, map[string]int{}
	for _, eventLoop := range monitor.loops {
		eventLoop.AddOverlayCosts(overlayCosts)
	}
	for vni, cost := range overlayCosts {
		tenant, traffic := monitor.gate.getOverlayTenant(vni), cost*int(time.Second/loop.CostPeriod)
		tenantTraffic[tenant] += traffic
		input.Traffic, input.TenantTraffic = input.Traffic+traffic, max(input.TenantTraffic, tenantTraffic[tenant])
	}
}

// measureUnderlay needs input.Peers. It also renews the targets of the probes.
func (monitor *healthMonitor) measureUnderlay(input *health.Input) {
	var targets []*mesh.Peer
	targets, input.HostCount = monitor.mesh.ListAnsweringHosts()
	input.SilentHostCount = input.HostCount - len(targets)
	if input.HostCount < minProbeTargetCount {
		// Only one target is left out, so a second control node would make a cut from the control plane count as loss.
		controls := monitor.listHeardPeers(ovgatev1.Role_ROLE_CONTROL)
		others := slices.Concat(controls[:min(len(controls), 1)], monitor.listHeardPeers(ovgatev1.Role_ROLE_GATEWAY))
		targets = append(targets, others[:min(len(others), minProbeTargetCount-input.HostCount)]...)
	}
	state := &monitor.degradation
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.targets, input.UnderlayLossPercent = targets, state.prober.GetLossPercent()
	input.IsSaturated, input.WasRecentlySaturated = state.prober.IsSaturated(), state.prober.WasRecentlySaturated()
	state.prober.ReviewPeers(input.Peers, monitor.getTime())
}

func (inc *incarnation) listHeardPeers(role ovgatev1.Role) []*mesh.Peer {
	return slices.DeleteFunc(inc.mesh.ListPeers(role), func(peer *mesh.Peer) bool { return !inc.mesh.IsHeard(peer) })
}

// listPeerHealth returns one incarnation of each other node, since those of a node share its link.
func (inc *incarnation) listPeerHealth() (peers []health.Peer, unheardCount int) {
	isListed := map[string]bool{inc.registration.Name: true}
	for _, gateway := range inc.mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY) {
		stated := inc.mesh.GetLinkHealth(gateway, maxPeerHealthAge)
		if stated == nil && !isListed[gateway.Name] && !inc.mesh.IsHeard(gateway) {
			unheardCount++
		}
		if stated == nil || stated.Draining || isListed[gateway.Name] {
			continue
		}
		isListed[gateway.Name] = true
		peers = append(peers, health.Peer{IsDegraded: stated.Degraded, Sample: health.Sample{
			SilentHostCount: int(stated.SilentHostCount), UnderlayLossPercent: int(stated.UnderlayLossPercent), ClientLossPercent: int(stated.ClientLossPercent),
			IsListenerUnreached: stated.ListenerUnreached, Traffic: int(stated.Traffic), WasRecentlySaturated: stated.RecentlySaturated,
		}})
	}
	return peers, unheardCount
}

func (inc *incarnation) applyStatus(status health.Status, input health.Input) {
	previous := inc.degradation.replaceStatus(status, input.Sample)
	if status == previous {
		return
	}
	inc.reporter.Trigger()
	switch {
	case status.Reason != "" && previous.Reason == "":
		slog.Warn("gateway degraded; moving its sessions", "reason", status.Reason, "session_count", inc.gate.getStatus().sessionCount, "silent_host_count", input.SilentHostCount,
			"underlay_loss_percent", input.UnderlayLossPercent, "client_loss_percent", input.ClientLossPercent)
		inc.planner.setPlan(planDegraded, transferPlan{isUrgent: true}, inc.getTime())
	case status.Reason != "":
	case status.HasUnreachableHosts:
		slog.Warn("moving the sessions of hosts that only other gateways reach", "silent_host_count", input.SilentHostCount)
		selectsHost := func(name string) bool { return name != "" && !inc.isHostAnswering(name) }
		inc.planner.setPlan(planDegraded, transferPlan{selectsHost: selectsHost}, inc.getTime())
	default:
		inc.planner.clearPlan(planDegraded)
	}
	if status.Reason == "" && previous.Reason != "" {
		slog.Info("gateway no longer degraded")
	}
}
