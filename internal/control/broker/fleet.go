package broker

import (
	"context"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	probeInterval = time.Second
	probeTimeout  = time.Second
	// probeRetryInterval also is the period at which new incarnations are found.
	probeRetryInterval = 50 * time.Millisecond
	// observationRetention keeps the last report of a silent incarnation for listings.
	observationRetention = 10 * time.Minute
	// returnPeriod covers the gateways' next connection attempts after an outage, and the next probes.
	returnPeriod = 2 * time.Second
)

// Directory gives access to the control node's records.
type Directory interface {
	// Read calls its argument with the current records.
	Read(func(*directory.State))
	// SynchronizePaced returns once the records include every change committed before the call.
	// Its load on the store does not grow with the rate of calls.
	SynchronizePaced(context.Context) error
	// CheckQuorum fails if the records may be too old to answer from.
	CheckQuorum() (time.Duration, error)
}

// DialFunc opens a TCP connection to a gateway.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Fleet collects the gateways' reports and probes their client listeners. It is safe for concurrent use.
type Fleet struct {
	// IsDiscovered is set once other nodes have had the time to name the gateways that the store lacks.
	IsDiscovered atomic.Bool

	// isDead reports the verdicts that may not have reached the store yet.
	isDead    func(model.IncarnationID) bool
	startTime time.Time

	mutex        sync.RWMutex // taken after the directory's lock
	incarnations map[model.IncarnationID]*observedGateway
	// firstReportAt is the time of the first report after maxReportAge without any.
	firstReportAt, lastReportAt time.Time
	// The store had openingRevision when this node opened it at openedAt.
	openedAt        time.Time
	openingRevision int64
}

type observedGateway struct {
	Observation
	name              string // from the reporter's certificate
	heardHostsVersion uint64
	isProbing         bool
	nextProbeAt       time.Time
}

// NewFleet returns a Fleet that ignores the reports of incarnations for which isDead holds.
func NewFleet(isDead func(model.IncarnationID) bool) *Fleet {
	return &Fleet{isDead: isDead, startTime: time.Now(), incarnations: map[model.IncarnationID]*observedGateway{}}
}

// ReadClock returns a monotonic time in nanoseconds. It starts at the Unix time, so that the values of an earlier process are lower.
func (fleet *Fleet) ReadClock(now time.Time) int64 {
	return fleet.startTime.UnixNano() + now.Sub(fleet.startTime).Nanoseconds()
}

// getReportDelay returns the time for which a report may have waited, for example in the socket of a frozen broker.
func (fleet *Fleet) getReportDelay(report *ovgatev1.ReportGatewayRequest, now time.Time) time.Duration {
	if report.ControlClockNs == 0 {
		return 0
	}
	return time.Duration(max(0, fleet.ReadClock(now)-max(report.ControlClockNs, fleet.ReadClock(fleet.startTime))))
}

// RecordReport takes over the report of the named gateway, and returns the version of the heard
// hosts that the Fleet holds. It needs no store, so coverage is known by the time the store opens.
func (fleet *Fleet) RecordReport(name string, report *ovgatev1.ReportGatewayRequest, now time.Time) uint64 {
	var heardHosts map[string]bool
	if report.HeardHosts != nil {
		heardHosts = make(map[string]bool, len(report.HeardHosts.Names))
		for _, host := range report.HeardHosts.Names {
			heardHosts[host] = true
		}
		report.HeardHosts = nil
	}
	incarnation := model.IncarnationID(report.Incarnation)
	fleet.mutex.Lock()
	defer fleet.mutex.Unlock()
	if fleet.isDead(incarnation) {
		return report.HeardHostsVersion
	}
	observed := fleet.incarnations[incarnation]
	if observed == nil || observed.name != name {
		observed = &observedGateway{name: name}
		fleet.incarnations[incarnation] = observed
	}
	isCurrent := report.UptimeMs >= observed.Report.GetUptimeMs()
	if isCurrent && heardHosts != nil {
		observed.HeardHosts, observed.heardHostsVersion = heardHosts, report.HeardHostsVersion
	}
	if changes := report.HeardHostChanges; isCurrent && changes != nil && observed.HeardHosts != nil &&
		changes.BaseVersion <= observed.heardHostsVersion && observed.heardHostsVersion < report.HeardHostsVersion {
		observed.HeardHosts, observed.heardHostsVersion = applyHostChanges(observed.HeardHosts, changes), report.HeardHostsVersion
	}
	// Without the matching set of hosts, the report is incomplete. The gateway repeats it at once.
	if isCurrent && observed.heardHostsVersion == report.HeardHostsVersion {
		observed.Report, observed.ReportedAt, observed.reportDelay = report, now, fleet.getReportDelay(report, now)
		if now.Sub(fleet.lastReportAt) > maxReportAge {
			fleet.firstReportAt = now
		}
		fleet.lastReportAt = now
	}
	return observed.heardHostsVersion
}

// RecordStoreOpening notes that this node opened the store at revision. The store may have rolled back,
// so a higher revision from a feed that was last confirmed before now may belong to another history.
func (fleet *Fleet) RecordStoreOpening(revision int64, now time.Time) {
	fleet.mutex.Lock()
	defer fleet.mutex.Unlock()
	fleet.openingRevision, fleet.openedAt = revision, now
}

// RemoveGateway forgets an incarnation for which isDead has begun to hold.
func (fleet *Fleet) RemoveGateway(incarnation model.IncarnationID) {
	fleet.mutex.Lock()
	defer fleet.mutex.Unlock()
	delete(fleet.incarnations, incarnation)
}

// IsListenerUnreached reports whether an incarnation fails the condition of ReasonListenerUnreached.
func (fleet *Fleet) IsListenerUnreached(incarnation model.IncarnationID, now time.Time) bool {
	fleet.mutex.RLock()
	defer fleet.mutex.RUnlock()
	observed := fleet.incarnations[incarnation]
	return observed != nil && now.Sub(observed.ReachedAt) > maxProbeAge
}

// ListGateways returns every registered incarnation without a stored verdict.
func (fleet *Fleet) ListGateways(state *directory.State) []Gateway {
	fleet.mutex.RLock()
	defer fleet.mutex.RUnlock()
	gateways := make([]Gateway, 0, len(fleet.incarnations))
	for incarnation, record := range state.Gateways {
		if record.Verdict != nil {
			continue
		}
		gateway := Gateway{Record: record, Drain: state.Drains[record.Registration.Name]}
		if observed := fleet.incarnations[incarnation]; observed != nil && observed.name == record.Registration.Name {
			gateway.Observation = observed.Observation
		}
		if gateway.GetFeedTime().Before(fleet.openedAt) {
			gateway.revisionLimit = fleet.openingRevision
		}
		gateways = append(gateways, gateway)
	}
	return gateways
}

// GetFeedTime returns a time before which every live gateway has received every change of the directory.
func (fleet *Fleet) GetFeedTime(state *directory.State, now time.Time) time.Time {
	for _, gateway := range fleet.ListGateways(state) {
		if feedTime := gateway.GetFeedTime(); feedTime.Before(now) {
			now = feedTime
		}
	}
	return now
}

// isReturning reports that an outage has just ended, and that most of gateways have yet to be heard.
func (fleet *Fleet) isReturning(gateways []Gateway, now time.Time) bool {
	fleet.mutex.RLock()
	defer fleet.mutex.RUnlock()
	if now.Sub(fleet.firstReportAt) >= returnPeriod {
		return false
	}
	missingCount := 0
	for index := range gateways {
		if reason := gateways[index].CheckAvailability(now); reason == ReasonNoReport || reason == ReasonListenerUnreached {
			missingCount++
		}
	}
	return 2*missingCount > len(gateways)
}

// Run probes the client listener of each reporting gateway, until ctx ends.
func (fleet *Fleet) Run(ctx context.Context, records Directory, dial DialFunc) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for ticks := time.Tick(probeRetryInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		records.Read(func(state *directory.State) {
			for observed, endpoint := range fleet.takeDueProbes(state, time.Now()) {
				probes.Go(func() { fleet.probeListener(ctx, dial, observed, endpoint) })
			}
		})
	}
}

// takeDueProbes returns the endpoints to probe now, and removes the expired observations.
func (fleet *Fleet) takeDueProbes(state *directory.State, now time.Time) map[*observedGateway]string {
	fleet.mutex.Lock()
	defer fleet.mutex.Unlock()
	due := map[*observedGateway]string{}
	for incarnation, observed := range fleet.incarnations {
		record, reportAge := state.Gateways[incarnation], now.Sub(observed.ReportedAt)
		if reportAge > observationRetention {
			delete(fleet.incarnations, incarnation)
		} else if record != nil && reportAge <= maxReportAge && !observed.isProbing && !now.Before(observed.nextProbeAt) {
			observed.isProbing = true
			due[observed] = record.Registration.ClientEndpoint
		}
	}
	return due
}

func (fleet *Fleet) probeListener(ctx context.Context, dial DialFunc, observed *observedGateway, endpoint string) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	startTime := time.Now()
	conn, err := dial(ctx, "tcp", endpoint)
	if err == nil {
		conn.Close()
	}
	fleet.mutex.Lock()
	defer fleet.mutex.Unlock()
	observed.isProbing = false
	// A timeout may be one lost SYN, so it only lets the last success age. A refusal is certain.
	if err == nil {
		observed.ReachedAt = startTime
		observed.nextProbeAt = observed.ReachedAt.Add(probeInterval)
	} else if !os.IsTimeout(err) {
		observed.ReachedAt = time.Time{}
	}
}
