package main

import (
	"context"
	"fmt"

	"github.com/ovgate/ovgate/bench/load"
	"github.com/ovgate/ovgate/bench/testbed"
)

const (
	roundTripSessionCount = 2000
	bulkSessionCount      = 8
	scalingCPUCount       = 8
	// saturatedLoad is the busy fraction from which the gateway counts as the bottleneck.
	saturatedLoad = 0.9
)

// HAProxy's best settings among those in journal/benchmark-method.md.
var (
	haproxyMessageSettings   = []string{"expose-experimental-directives", "tune.fd.edge-triggered on"}
	haproxyMixSettings       = []string{"tune.bufsize 65536"}
	haproxyBulkSettings      = []string{"tune.bufsize 262144"}
	haproxyKeystrokeSettings = []string{"tune.bufsize 4096"}
)

var (
	roundTripSpec = load.Spec{Pattern: load.PatternEcho, SessionCount: roundTripSessionCount}
	bulkPatterns  = []load.Pattern{load.PatternUpload, load.PatternDownload}
)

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

// measureScaling compares the round trips per second of one gateway CPU and of several. Each gets
// the division of the peers' CPUs that gave it the higher rate (journal/data-path.md).
func (r *runner) measureScaling(ctx context.Context) error {
	cpuCount := min(scalingCPUCount, testbed.GetMaxGatewayCPUCount(r.cpus))
	if cpuCount == 1 {
		r.report.addNote("scaling: skipped, because it needs at least 8 CPUs")
		return nil
	}
	layout := testbed.NewLayout(r.cpus, cpuCount)
	var rates []*row
	for _, count := range []int{1, cpuCount} {
		rate := r.report.addRow(row{name: fmt.Sprint("scaling_rate_", count), unit: "per second", cpuUnit: microsecondsPerCount})
		rates = append(rates, rate)
		if count > 1 {
			layout = layout.LimitHostCPUs(count)
		}
		config := testbed.Config{Layout: layout, HostCount: r.hostCount, HAProxySettings: haproxyMessageSettings}
		config.Layout.Gateway = layout.Gateway[:count]
		if err := r.alternateDeployments(ctx, config, func(d *testbed.Deployment) error {
			w, err := r.measureLoad(ctx, d, r.duration*3/4, roundTripSpec)
			if err == nil {
				rate.addSample(d.System, w.getCount()/w.seconds, w)
			}
			return err
		}); err != nil {
			return err
		}
	}
	result := r.report.addRow(row{name: "scaling", unit: fmt.Sprintf("times, 1 to %d cores", cpuCount), cpuUnit: microsecondsPerCount, samples: map[testbed.System][]sample{}})
	for _, system := range systems {
		for _, s := range rates[1].samples[system] {
			s.Value /= rates[0].computeMedian(system, getValue)
			result.samples[system] = append(result.samples[system], s)
		}
		if gatewayLoad := result.computeMedian(system, func(s sample) float64 { return s.GatewayLoad }); gatewayLoad < saturatedLoad {
			r.report.addNote("scaling: %s kept only %.0f%% of its %d CPUs busy; the %d CPUs of the hosts or the %d of the clients may be the limit",
				system, 100*gatewayLoad, cpuCount, len(layout.Hosts), len(layout.Clients))
		}
	}
	return nil
}

func (r *runner) measureConnect(ctx context.Context) error {
	return r.measureClientCommand(ctx, testbed.ConnectCommand)
}

func (r *runner) measureForward(ctx context.Context) error {
	return r.measureClientCommand(ctx, testbed.ForwardCommand)
}

// measureClientCommand measures one session through a client process, in each direction.
func (r *runner) measureClientCommand(ctx context.Context, subcommand string) error {
	results := map[load.Pattern]*row{}
	for _, pattern := range bulkPatterns {
		results[pattern] = r.report.addRow(row{name: subcommand + "_" + string(pattern), unit: "Gbit/s", cpuUnit: millisecondsPerGbit})
	}
	return r.alternateDeployments(ctx, testbed.Config{HostCount: 1, HAProxySettings: haproxyBulkSettings}, func(d *testbed.Deployment) error {
		for _, pattern := range bulkPatterns {
			endpoint, err := d.OpenClientEndpoint(subcommand, pattern.GetPort())
			if err != nil {
				return err
			}
			w, err := r.measureLoad(ctx, d, r.duration/2, load.Spec{Pattern: pattern, SessionCount: 1, Endpoints: []load.Endpoint{endpoint}})
			if err != nil {
				return err
			}
			results[pattern].addSample(d.System, w.computeGbitPerSecond(), w)
		}
		return nil
	})
}
