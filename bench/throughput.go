package main

import (
	"context"

	"github.com/ovgate/ovgate/bench/load"
	"github.com/ovgate/ovgate/bench/testbed"
)

const (
	roundTripSessionCount = 2000
	bulkSessionCount      = 8
)

// HAProxy's best settings among those in journal/benchmark-method.md.
var (
	haproxyMessageSettings = []string{}
	haproxyBulkSettings    = []string{"tune.bufsize 262144"}
)

var roundTripSpec = load.Spec{Pattern: load.PatternEcho, SessionCount: roundTripSessionCount}

func (r *runner) measureRoundTrips(ctx context.Context) error {
	result := r.report.addRow(row{name: "round_trips", unit: "per CPU-second", cpuUnit: microsecondsPerCount})
	config := testbed.Config{HostCount: r.hostCount, HAProxySettings: haproxyMessageSettings}
	return r.alternateDeployments(ctx, config, func(d *testbed.Deployment) error {
		w, err := r.measureLoad(ctx, d, r.duration, roundTripSpec)
		if err == nil {
			result.addSample(d.System, w.getCount()/w.gatewaySeconds, w)
		}
		return err
	})
}

func (r *runner) measureBulkUpload(ctx context.Context) error {
	return r.measureBulk(ctx, "bulk_upload", load.PatternUpload)
}

func (r *runner) measureBulkDownload(ctx context.Context) error {
	return r.measureBulk(ctx, "bulk_download", load.PatternDownload)
}

func (r *runner) measureBulk(ctx context.Context, name string, pattern load.Pattern) error {
	result := r.report.addRow(row{name: name, unit: "Gbit/s per core", cpuUnit: millisecondsPerGbit})
	config := testbed.Config{HostCount: min(r.hostCount, bulkSessionCount), HAProxySettings: haproxyBulkSettings}
	return r.alternateDeployments(ctx, config, func(d *testbed.Deployment) error {
		w, err := r.measureLoad(ctx, d, r.duration, load.Spec{Pattern: pattern, SessionCount: bulkSessionCount})
		if err == nil {
			result.addSample(d.System, convertToGbit(w.getCount())/w.gatewaySeconds, w)
		}
		return err
	})
}
