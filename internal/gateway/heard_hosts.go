package gateway

import (
	"maps"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/locator"
)

// maxHostChangeCount is the number of changes by which a control node may be behind before it gets all names again.
const maxHostChangeCount = 1024

// Changes of the heard hosts cause hostReportBurst reports at once, and then hostReportRate a second. Others wait for the
// periodic report. In an overload, some host changes all the time.
const (
	hostReportRate  = 1
	hostReportBurst = 8
)

// heardHosts is an immutable version of the set of hosts that answer heartbeats.
type heardHosts struct {
	// version grows by one for each name that is added or removed.
	version uint64
	names   map[string]bool
	// changes holds the names of the last versions, oldest first.
	changes []string
}

// toggleNames returns the version that has those of names which hosts lacks, and lacks the others.
func (hosts *heardHosts) toggleNames(names []string) *heardHosts {
	changes := slices.Concat(hosts.changes, names)
	return &heardHosts{version: hosts.version + uint64(len(names)), names: toggleNames(hosts.names, names), changes: changes[max(len(changes)-maxHostChangeCount, 0):]}
}

// toggleNames does not modify set, which must not be nil.
func toggleNames(set map[string]bool, names []string) map[string]bool {
	set = maps.Clone(set)
	for _, name := range names {
		if set[name] {
			delete(set, name)
		} else {
			set[name] = true
		}
	}
	return set
}

// fillReport adds what a control node lacks that holds heldVersion, or 0.
func (hosts *heardHosts) fillReport(report *ovgatev1.ReportGatewayRequest, heldVersion uint64) {
	report.HeardHostsVersion = hosts.version
	switch changeCount := hosts.version - heldVersion; {
	case changeCount == 0:
	case heldVersion == 0, changeCount > uint64(len(hosts.changes)):
		report.HeardHosts = &ovgatev1.HeardHosts{Names: slices.Collect(maps.Keys(hosts.names))}
	default:
		changes := &ovgatev1.HeardHostChanges{BaseVersion: heldVersion}
		for _, name := range hosts.changes[uint64(len(hosts.changes))-changeCount:] {
			if hosts.names[name] {
				changes.Heard = append(changes.Heard, name)
			} else {
				changes.Unheard = append(changes.Unheard, name)
			}
		}
		report.HeardHostChanges = changes
	}
}

// buildReportSince is the function of feed.NewReporter.
func (inc *incarnation) buildReportSince(heldVersion uint64) *ovgatev1.ReportGatewayRequest {
	report := inc.buildReport()
	inc.peers.heardHosts.Load().fillReport(report, heldVersion)
	return report
}

// refreshHeardHosts tells the locator which hosts are heard, and the brokers which of them also answer.
func (inc *incarnation) refreshHeardHosts() {
	reported := inc.peers.heardHosts.Load()
	var answeringChanges, heardChanges []string
	for name := range inc.mesh.TakeChangedHosts() {
		host := inc.mesh.GetHost(name)
		isAnswering := inc.mesh.IsAnswering(host)
		if isAnswering != reported.names[name] {
			answeringChanges = append(answeringChanges, name)
		}
		if (isAnswering || inc.mesh.IsHeard(host)) != inc.peers.locatorHosts[name] {
			heardChanges = append(heardChanges, name)
		}
	}
	if len(answeringChanges) > 0 {
		inc.peers.heardHosts.Store(reported.toggleNames(answeringChanges))
		if inc.peers.hostReports.Allow() {
			inc.reporter.Trigger()
		}
	}
	if len(heardChanges) > 0 {
		inc.peers.locatorHosts = toggleNames(inc.peers.locatorHosts, heardChanges)
		inc.locations.updateTable(func(table *locator.Table, _ time.Duration) { table.SetHeardHosts(inc.peers.locatorHosts) })
	}
}
