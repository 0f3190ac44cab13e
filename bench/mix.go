package main

import (
	"context"
	"errors"
	"time"

	"github.com/ovgate/ovgate/bench/load"
	"github.com/ovgate/ovgate/bench/scenario"
	"github.com/ovgate/ovgate/bench/testbed"
	"github.com/ovgate/ovgate/internal/sim/workload"
	"github.com/ovgate/ovgate/workloads"
)

const (
	// minMixHostCount is one gateway's share of the hosts of storm.yaml.
	minMixHostCount = 75
	mixWarmUpTime   = load.MixStartPeriod + idleSettleTime

	// The search for the capacity adds capacityStep sessions at a time, while the latency's p99 is within capacityLatencyMillis.
	// maxCapacity is above the estimate for either system, which is 45,000 to 60,000.
	capacityStep          = 7500
	maxCapacity           = 10 * capacityStep
	capacityLatencyMillis = 5
)

func (r *runner) newMixConfig(sessionCount int) testbed.Config {
	return testbed.Config{HostCount: max(r.hostCount, minMixHostCount), SessionCount: sessionCount, Port: load.MixPort, HAProxySettings: haproxyMixSettings}
}

// startMix returns when sessionCount further sessions with the mix of storm.yaml are in their steady state.
func startMix(ctx context.Context, d *testbed.Deployment, sessionCount int) ([]testbed.Worker, error) {
	storm, err := workload.Parse("storm.yaml", workloads.Storm)
	if err != nil {
		return nil, err
	}
	workers, err := d.StartSeparateClients(load.Spec{Pattern: load.PatternMix, SessionCount: sessionCount, Kinds: storm.Sessions.Kinds})
	if err != nil {
		return nil, err
	}
	return workers, waitFor(ctx, mixWarmUpTime)
}

// measureMix observes the workers for the duration of one run, and returns the p99 of their latencies in ms.
func (r *runner) measureMix(ctx context.Context, d *testbed.Deployment, workers ...testbed.Worker) (window, float64, error) {
	for _, worker := range workers {
		if _, err := worker.RequestReport(load.Request{CollectsGarbage: true}); err != nil {
			return window{}, 0, err
		}
	}
	// The messages that those collections have delayed arrive before the window.
	if err := waitFor(ctx, warmUpTime); err != nil {
		return window{}, 0, err
	}
	w, err := measureWorkers(ctx, d.Layout, r.mixDuration, workers...)
	var latencies []time.Duration
	for _, report := range w.reports {
		latencies = append(latencies, report.Latencies...)
	}
	if err == nil && len(latencies) == 0 {
		err = errors.New("the mix load delivered no message")
	}
	if err != nil {
		return window{}, 0, err
	}
	return w, scenario.ComputePercentile(latencies, 99), nil
}

// measureSessionMix runs the systems one after the other, because one system's sessions would count for the other too.
func (r *runner) measureSessionMix(ctx context.Context) error {
	gateway := r.report.addRow(row{name: "session_mix", unit: "us per message", isLowerBetter: true, cpuUnit: microsecondsPerCount})
	total := r.report.addRow(row{name: "session_mix_total", unit: "us per message", isLowerBetter: true, cpuUnit: microsecondsPerCount})
	latency := r.report.addRow(row{name: "session_mix_p99", unit: "ms", isLowerBetter: true, cpuUnit: busyCores})
	sessionCount, err := r.getFullSessionCount(gateway.name)
	if err != nil {
		return err
	}
	return r.useEachSystem(ctx, r.newMixConfig(sessionCount), func(d *testbed.Deployment) error {
		workers, err := startMix(ctx, d, sessionCount)
		if err != nil {
			return err
		}
		if err := r.holdLoad(ctx, d, workers...); err != nil {
			return err
		}
		var rates []float64
		for range r.runCount {
			w, p99, err := r.measureMix(ctx, d, workers...)
			if err != nil {
				return err
			}
			totalSeconds := w.gatewaySeconds + w.hostSeconds
			if len(d.Layout.Fabric) > 0 { // Otherwise the clients are on the hosts' CPUs.
				totalSeconds += w.clientSeconds
			}
			gateway.addSample(d.System, w.gatewaySeconds/microsecondsPerCount.getDivisor(w), w)
			total.addSample(d.System, totalSeconds/microsecondsPerCount.getDivisor(w), w)
			latency.addSample(d.System, p99, w)
			rates = append(rates, w.getCount()/w.seconds)
		}
		r.report.addNote("%s: %s carried %.0f messages a second of %d sessions to %d hosts; its process count was %d",
			gateway.name, d.System, computeMedian(rates), sessionCount, d.HostCount, len(d.GetGatewayPIDs()))
		return nil
	})
}

// measureSessionCapacity adds sessions until every run of a step misses the latency limit. The
// result of a run is the largest count at which the run with that index met it.
func (r *runner) measureSessionCapacity(ctx context.Context) error {
	result := r.report.addRow(row{name: "session_capacity", unit: "sessions per core", cpuUnit: busyCores})
	return r.useEachSystem(ctx, r.newMixConfig(maxCapacity), func(d *testbed.Deployment) error {
		var workers []testbed.Worker
		capacities, windows := make([]int, r.runCount), make([]window, r.runCount)
		for sessionCount, isWithinLimit := capacityStep, true; isWithinLimit && sessionCount <= maxCapacity; sessionCount += capacityStep {
			added, err := startMix(ctx, d, capacityStep)
			if err != nil {
				return err
			}
			workers = append(workers, added...)
			isWithinLimit = false
			var latencies, loads []float64
			for runIndex := range r.runCount {
				w, p99, err := r.measureMix(ctx, d, workers...)
				if err != nil {
					return err
				}
				if p99 <= capacityLatencyMillis {
					capacities[runIndex], isWithinLimit = sessionCount, true
				}
				if p99 <= capacityLatencyMillis || sessionCount == capacityStep {
					windows[runIndex] = w
				}
				latencies, loads = append(latencies, p99), append(loads, 100*w.gatewaySeconds/w.seconds)
			}
			r.report.addNote("%s: %s with %d sessions and a process count of %d had a p99 of %.1f ms at %.0f%% of the core",
				result.name, d.System, sessionCount, len(d.GetGatewayPIDs()), latencies, loads)
		}
		for runIndex, capacity := range capacities {
			result.addSample(d.System, float64(capacity), windows[runIndex])
		}
		if result.computeMedian(d.System, getValue) == 0 {
			delete(result.samples, d.System)
			return errors.New("the first step already missed the latency limit; use an idle machine")
		}
		return nil
	})
}
