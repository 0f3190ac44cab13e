package main

import (
	"context"

	"github.com/ovgate/ovgate/bench/load"
	"github.com/ovgate/ovgate/bench/testbed"
)

const publishedPrefix = "published_"

// newPublishedBenchmark runs measure through a published service, beside HAProxy without TLS.
func newPublishedBenchmark(name string, measure func(*runner, context.Context) error) benchmark {
	return benchmark{publishedPrefix + name, func(r *runner, ctx context.Context) error {
		r.report.rowPrefix = publishedPrefix
		defer func() { r.report.rowPrefix = "" }()
		return measure(r, ctx)
	}}
}

// measureConnections counts connections that each make one round trip.
func (r *runner) measureConnections(ctx context.Context) error {
	result := r.report.addRow(row{name: "connections", unit: "per CPU-second", cpuUnit: microsecondsPerCount})
	var backupCosts []float64
	err := r.alternateDeployments(ctx, testbed.Config{HostCount: smallHostCount}, func(d *testbed.Deployment) error {
		w, err := r.measureLoad(ctx, d, r.duration, load.Spec{Pattern: load.PatternReconnect, SessionCount: concurrentSetupCount})
		if err != nil {
			return err
		}
		result.addSample(d.System, w.getCount()/w.gatewaySeconds, w)
		if d.System == testbed.Ovgate {
			backupCosts = append(backupCosts, w.controlSeconds/microsecondsPerCount.getDivisor(w))
		}
		return nil
	})
	if err == nil {
		r.report.addNote("%s: the two backup gateways and the control node take a further %s us of CPU for each connection", result.name, formatNumber(computeMedian(backupCosts)))
	}
	return err
}
