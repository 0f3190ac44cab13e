package broker

import (
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
)

const (
	maxReportAge  = 3 * time.Second
	maxProbeAge   = 3 * time.Second
	maxOfferCount = 3
)

// Reason names the first coverage condition that a gateway fails. The empty Reason is coverage.
type Reason string

// The coverage conditions, in the order of their evaluation.
const (
	ReasonNoLease           Reason = "no_ingress_address"
	ReasonNoReport          Reason = "no_recent_report"
	ReasonNotReady          Reason = "not_ready"
	ReasonDraining          Reason = "draining"
	ReasonNoCapacity        Reason = "no_session_capacity"
	ReasonOverloaded        Reason = "overloaded"
	ReasonFeedLag           Reason = "feed_lag"
	ReasonListenerUnreached Reason = "listener_unreached"
	ReasonTenantFull        Reason = "tenant_share_used"
	ReasonOverlayPending    Reason = "overlay_not_applied"
	ReasonHostUnheard       Reason = "host_not_heard"
)

// Observation is what one broker knows about one gateway incarnation beyond its record.
type Observation struct {
	// Report is nil until the first one.
	Report     *ovgatev1.ReportGatewayRequest
	ReportedAt time.Time
	// reportDelay is the report's age at ReportedAt.
	reportDelay time.Duration
	// HeardHosts is immutable.
	HeardHosts map[string]bool
	// ReachedAt is the last time at which the client listener accepted a connection.
	ReachedAt time.Time
}

// applyHostChanges returns a changed copy of heardHosts, which must not be nil.
func applyHostChanges(heardHosts map[string]bool, changes *ovgatev1.HeardHostChanges) map[string]bool {
	heardHosts = maps.Clone(heardHosts)
	for _, name := range changes.Heard {
		heardHosts[name] = true
	}
	for _, name := range changes.Unheard {
		delete(heardHosts, name)
	}
	return heardHosts
}

// Gateway holds every fact that the coverage of one incarnation depends on. Its methods do no I/O.
type Gateway struct {
	Record *ovgatev1.StoredGateway
	// Drain is the state of the gateway's node, or nil.
	Drain *ovgatev1.Drain
	Observation
	// revisionLimit, unless zero, is the highest revision for which the report is evidence.
	revisionLimit int64
}

// CheckAvailability evaluates the conditions that do not depend on the VM.
func (gateway *Gateway) CheckAvailability(now time.Time) Reason {
	report := gateway.Report
	switch {
	case gateway.Record.Verdict != nil:
		return ReasonNoLease
	case report == nil || now.Sub(gateway.ReportedAt)+gateway.reportDelay > maxReportAge:
		return ReasonNoReport
	case !report.Ready:
		return ReasonNotReady
	case report.Draining || gateway.Drain.GetDraining():
		return ReasonDraining
	case report.SessionCount >= report.SessionCapacity:
		return ReasonNoCapacity
	case report.Overloaded:
		return ReasonOverloaded
	case report.FeedLagMs > uint64(feed.MaxLag.Milliseconds()):
		return ReasonFeedLag
	case now.Sub(gateway.ReachedAt) > maxProbeAge:
		return ReasonListenerUnreached
	}
	return ""
}

// IsDegraded reports whether the gateway moves its sessions away because of its network.
func (gateway *Gateway) IsDegraded() bool { return gateway.Report.GetDegradedReason() != "" }

// removeDegraded reorders candidates. It returns all of them if all are degraded, since that is better than a refusal.
func removeDegraded(candidates []*Gateway) []*Gateway {
	candidates, _ = narrowCandidates(candidates, func(gateway *Gateway) bool { return !gateway.IsDegraded() })
	return candidates
}

// GetReportTime returns a time at or after which the report was built.
func (gateway *Gateway) GetReportTime() time.Time {
	return gateway.ReportedAt.Add(-gateway.reportDelay)
}

// GetFeedTime returns a time before which the gateway has received every change of the directory. It is zero without a report.
func (gateway *Gateway) GetFeedTime() time.Time {
	return gateway.GetReportTime().Add(-time.Duration(gateway.Report.GetFeedLagMs()) * time.Millisecond)
}

// IsListening reports whether the gateway listens on a public port.
func (gateway *Gateway) IsListening(port uint32) bool {
	ports := gateway.Report.GetPublicPorts()
	return int(port/8) < len(ports) && ports[port/8]&(1<<(port%8)) != 0
}

// CountListeners returns the number of public ports on which the gateway listens.
func (gateway *Gateway) CountListeners() (count int) {
	for _, ports := range gateway.Report.GetPublicPorts() {
		count += bits.OnesCount8(ports)
	}
	return count
}

// GetState returns the gateway's state as operators see it.
func (gateway *Gateway) GetState(now time.Time) string {
	switch gateway.CheckAvailability(now) {
	case "":
		return "ready"
	case ReasonNoLease:
		return "dead"
	case ReasonNotReady:
		return "starting"
	case ReasonDraining:
		if gateway.Report.Draining && gateway.Report.SessionCount == 0 {
			return "drained"
		}
		return "draining"
	}
	return "unavailable"
}

// checkCoverage evaluates every condition for vm, in an overlay created at overlayRevision.
func (gateway *Gateway) checkCoverage(overlayRevision int64, vm *ovgatev1.StoredVM, now time.Time) Reason {
	if reason := gateway.CheckAvailability(now); reason != "" {
		return reason
	}
	switch {
	case slices.Contains(gateway.Report.RefusedTenants, vm.Tenant):
		return ReasonOverloaded
	case slices.Contains(gateway.Report.FullTenants, vm.Tenant):
		return ReasonTenantFull
	case gateway.Report.OverlayRevision < overlayRevision, gateway.revisionLimit != 0 && gateway.revisionLimit < overlayRevision:
		return ReasonOverlayPending
	case !gateway.hearsHosts(vm.Location):
		return ReasonHostUnheard
	}
	return ""
}

// hearsHosts includes the source of a paused VM, where it resumes if the migration is aborted.
func (gateway *Gateway) hearsHosts(location *ovgatev1.Location) bool {
	needsSource := location.State == ovgatev1.State_STATE_PAUSED && location.Source != ""
	return gateway.HeardHosts[location.Host] && (!needsSource || gateway.HeardHosts[location.Source])
}

// computeTicketExpiry returns the gateway's uptime at which a ticket issued now must expire. The
// report's transit time only makes the expiry earlier.
func (gateway *Gateway) computeTicketExpiry(now time.Time) uint64 {
	return gateway.Report.UptimeMs + uint64((now.Sub(gateway.ReportedAt) + TicketLifetime).Milliseconds())
}

// selectGateways draws up to maxOfferCount of candidates without replacement, in proportion to
// their weights. A second incarnation of a node is drawn only if no other node is left.
// vmZone, which may be empty, narrows each draw further. It reorders candidates.
func selectGateways(candidates []*Gateway, vmZone string, random *rand.Rand) []*Gateway {
	for index := range min(len(candidates), maxOfferCount) {
		selected, remaining := candidates[:index], candidates[index:]
		remaining, _ = narrowCandidates(remaining, func(candidate *Gateway) bool { return !slices.ContainsFunc(selected, candidate.hasSameNode) })
		remaining = narrowByZone(remaining, selected, vmZone)
		drawn := drawByWeight(remaining, random)
		remaining[0], remaining[drawn] = remaining[drawn], remaining[0]
	}
	return candidates[:min(len(candidates), maxOfferCount)]
}

func (gateway *Gateway) hasSameNode(other *Gateway) bool {
	return gateway.Record.Registration.Name == other.Record.Registration.Name
}

// Each congestionRateStep of a gateway's congestion rate adds one to the divisor of its weight.
const (
	congestionRateStep = 10
	maxWeightDivisor   = 16
)

// getWeight follows the free capacity, and falls if the gateway's link is saturated. It stays
// positive, because that may be so for all gateways, or have its cause at the hosts.
func (gateway *Gateway) getWeight() uint64 {
	report := gateway.Report
	divisor := min(1+uint64(report.CongestionRate)/congestionRateStep, maxWeightDivisor)
	return uint64(report.SessionCapacity-report.SessionCount) * maxWeightDivisor / divisor
}

// drawByWeight returns an index of gateways, each of which has free capacity.
func drawByWeight(gateways []*Gateway, random *rand.Rand) (drawn int) {
	var total uint64
	for index, gateway := range gateways {
		weight := gateway.getWeight()
		total += weight
		if random.Uint64N(total) < weight {
			drawn = index
		}
	}
	return drawn
}
