package main

import (
	"context"
	"slices"

	"github.com/ovgate/ovgate/bench/load"
	"github.com/ovgate/ovgate/bench/scenario"
	"github.com/ovgate/ovgate/bench/testbed"
)

const concurrentSetupCount = 32

// measureSetup measures connections that each carry one round trip.
func (r *runner) measureSetup(ctx context.Context) error {
	rate := r.report.addRow(row{name: "setup_rate", unit: "per CPU-second", cpuUnit: microsecondsPerCount})
	latency := r.report.addRow(row{name: "setup_latency_p50", unit: "ms", isLowerBetter: true, cpuUnit: microsecondsPerCount})
	var brokerCosts []float64
	err := r.alternateDeployments(ctx, testbed.Config{HostCount: smallHostCount}, func(d *testbed.Deployment) error {
		w, err := r.measureLoad(ctx, d, r.duration, load.Spec{Pattern: load.PatternReconnect, SessionCount: concurrentSetupCount})
		if err != nil {
			return err
		}
		rate.addSample(d.System, w.getCount()/w.gatewaySeconds, w)
		if d.System == testbed.Ovgate {
			brokerCosts = append(brokerCosts, w.controlSeconds/microsecondsPerCount.getDivisor(w))
		}
		if w, err = r.measureLoad(ctx, d, r.duration/2, load.Spec{Pattern: load.PatternReconnect, SessionCount: 1, FreshBrokerConnection: true}); err == nil {
			latency.addSample(d.System, scenario.ComputePercentile(w.reports[0].Latencies, 50), w)
		}
		return err
	})
	if err == nil {
		r.report.addNote("setup_rate: ovgate's broker takes a further %s us of CPU for each connection", formatNumber(computeMedian(brokerCosts)))
	}
	return err
}

// measureConnectStart measures the time from starting the client's process to its first echo.
func (r *runner) measureConnectStart(ctx context.Context) error {
	result := r.report.addRow(row{name: "connect_start_p50", unit: "ms", isLowerBetter: true, cpuUnit: microsecondsPerCount})
	return r.alternateDeployments(ctx, testbed.Config{HostCount: 1}, func(d *testbed.Deployment) error {
		endpoint := load.Endpoint{Transport: load.TransportCommand, Command: d.GetOneShotCommand(load.EchoPort)}
		w, err := r.measureLoad(ctx, d, r.duration/2, load.Spec{Pattern: load.PatternReconnect, SessionCount: 1, Endpoints: []load.Endpoint{endpoint}})
		if err == nil {
			result.addSample(d.System, scenario.ComputePercentile(w.reports[0].Latencies, 50), w)
		}
		return err
	})
}

const keystrokeSessionCount = 16

// measureKeystrokes runs the keystrokes in their own process, and to a guest without bulk transfers.
func (r *runner) measureKeystrokes(ctx context.Context) error {
	latency := r.report.addRow(row{name: "keystroke_p99", unit: "ms", isLowerBetter: true, cpuUnit: busyCores})
	bulk := r.report.addRow(row{name: "keystroke_bulk", unit: "Gbit/s", cpuUnit: millisecondsPerGbit})
	r.report.addNote("keystroke_bulk: the transfers beside the keystrokes, for which HAProxy has small buffers; bulk_upload and bulk_download show its best throughput")
	const guestsPerDirection = 2
	config := testbed.Config{HostCount: 1 + 2*guestsPerDirection, HAProxySettings: haproxyKeystrokeSettings}
	return r.alternateDeployments(ctx, config, func(d *testbed.Deployment) error {
		specs := []load.Spec{{Pattern: load.PatternKeystroke, SessionCount: keystrokeSessionCount, Endpoints: []load.Endpoint{d.GetEndpoint(0, load.EchoPort)}}}
		for index, pattern := range bulkPatterns {
			spec := load.Spec{Pattern: pattern, SessionCount: bulkSessionCount / 2}
			for offset := range guestsPerDirection {
				spec.Endpoints = append(spec.Endpoints, d.GetEndpoint(1+index*guestsPerDirection+offset, pattern.GetPort()))
			}
			specs = append(specs, spec)
		}
		w, err := r.measureLoad(ctx, d, r.duration, specs...)
		if err == nil {
			latency.addSample(d.System, scenario.ComputePercentile(w.reports[0].Latencies, 99), w)
			w.reports = slices.Delete(w.reports, 0, 1)
			bulk.addSample(d.System, w.computeGbitPerSecond(), w)
		}
		return err
	})
}
