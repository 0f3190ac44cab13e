package feed

import (
	"context"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	reportInterval = 500 * time.Millisecond
	reportTimeout  = 2 * time.Second
	// minReportInterval bounds the rate of triggered reports.
	minReportInterval = 20 * time.Millisecond
	// reportRetryDelay is how soon a restarted control node can regain coverage.
	reportRetryDelay = 100 * time.Millisecond
)

// Reporter sends a gateway's report to every control node, since each broker decides from memory.
type Reporter struct {
	// Subscription, if set before Run, gets each control node's confirmation of its publications.
	Subscription *Subscription

	client      *Client
	build       func(heldVersion uint64) *ovgatev1.ReportGatewayRequest
	connections []*connection
	triggers    []wait.Signal // one for each connection

	mutex         sync.Mutex
	fleetFeedTime time.Time
	// listenerReachedAt and listenerUnreachedAt are the last times at which a control node has stated that.
	listenerReachedAt, listenerUnreachedAt time.Time
}

// NewReporter returns a Reporter. build is called concurrently and returns a new report for a
// control node that holds at least heldVersion of the heard hosts. With 0, the report must have all of them.
func NewReporter(client *Client, build func(heldVersion uint64) *ovgatev1.ReportGatewayRequest) *Reporter {
	reporter := &Reporter{client: client, build: build, connections: newConnections(client)}
	for range reporter.connections {
		reporter.triggers = append(reporter.triggers, wait.NewSignal())
	}
	return reporter
}

// Trigger requests a report ahead of the interval. It does not block.
func (reporter *Reporter) Trigger() {
	for _, trigger := range reporter.triggers {
		trigger.Notify()
	}
}

// GetFleetFeedTime returns a time before which every live gateway has received every change of the directory.
func (reporter *Reporter) GetFleetFeedTime() time.Time {
	reporter.mutex.Lock()
	defer reporter.mutex.Unlock()
	return reporter.fleetFeedTime
}

// IsListenerUnreached reports whether all control nodes that answer fail to connect to the gateway's client endpoint.
func (reporter *Reporter) IsListenerUnreached() bool {
	reporter.mutex.Lock()
	defer reporter.mutex.Unlock()
	return time.Since(reporter.listenerUnreachedAt) < 2*reportInterval && time.Since(reporter.listenerReachedAt) >= 2*reportInterval
}

func (reporter *Reporter) recordListenerState(isUnreached bool) {
	reporter.mutex.Lock()
	defer reporter.mutex.Unlock()
	if isUnreached {
		reporter.listenerUnreachedAt = time.Now()
	} else {
		reporter.listenerReachedAt = time.Now()
	}
}

func (reporter *Reporter) raiseFleetFeedTime(feedTime time.Time) {
	reporter.mutex.Lock()
	defer reporter.mutex.Unlock()
	if feedTime.After(reporter.fleetFeedTime) {
		reporter.fleetFeedTime = feedTime
	}
}

// Run reports until ctx ends.
func (reporter *Reporter) Run(ctx context.Context) {
	defer closeSockets(reporter.connections)
	var group sync.WaitGroup
	for index, conn := range reporter.connections {
		group.Go(func() { reporter.sendReports(ctx, conn, reporter.triggers[index]) })
	}
	group.Wait()
}

func (reporter *Reporter) sendReports(ctx context.Context, conn *connection, trigger wait.Signal) {
	var confirmedVersion uint64
	var clock controlClock
	for failing := false; ctx.Err() == nil; {
		controlTime := clock.getLowerBound(time.Now())
		report := reporter.build(confirmedVersion)
		report.ControlClockNs = controlTime
		err := conn.callWithTimeout(ctx, reportTimeout, func(ctx context.Context, node ovgatev1connect.NodeServiceClient) error {
			sentAt := time.Now()
			response, err := node.ReportGateway(ctx, report)
			if reporter.Subscription != nil {
				reporter.Subscription.ConfirmPublications(conn.endpoint, response.GetPublications(), sentAt)
			}
			if err == nil {
				reporter.raiseFleetFeedTime(sentAt.Add(-time.Duration(response.FleetFeedLagMs) * time.Millisecond))
				reporter.recordListenerState(response.ListenerUnreached)
			}
			if response.GetHeardHostsVersion() == report.HeardHostsVersion {
				confirmedVersion = report.HeardHostsVersion
			} else if err == nil {
				confirmedVersion = 0 // The control node has restarted, or is of 19bcf43 and ignores changes.
			}
			clock.addSample(response.GetClockNs(), time.Now())
			return err
		})
		if err != nil && !failing && ctx.Err() == nil {
			reporter.client.config.Logger.Warn("coverage report failed", "control", conn.endpoint, "error", err)
		}
		if failing = err != nil; failing {
			wait.Sleep(ctx, reportRetryDelay)
			continue
		}
		wait.Sleep(ctx, minReportInterval)
		if confirmedVersion == report.HeardHostsVersion {
			trigger.WaitUntil(ctx, time.Now().Add(reportInterval-minReportInterval))
		}
	}
}

// controlClock holds the last two readings of a control node's clock, since a freeze may have delayed one.
type controlClock [2]clockSample

type clockSample struct {
	clockNs    int64
	receivedAt time.Time
}

func (clock *controlClock) addSample(clockNs int64, now time.Time) {
	if clockNs != 0 {
		clock[0], clock[1] = clock[1], clockSample{clockNs, now}
	}
}

// getLowerBound returns 0 before the first sample.
func (clock *controlClock) getLowerBound(now time.Time) (clockNs int64) {
	for _, sample := range clock {
		if sample.clockNs != 0 {
			clockNs = max(clockNs, sample.clockNs+now.Sub(sample.receivedAt).Nanoseconds())
		}
	}
	return clockNs
}
