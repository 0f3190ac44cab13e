package main

import (
	"context"
	"time"

	"github.com/ovgate/ovgate/bench/load"
	"github.com/ovgate/ovgate/bench/scenario"
	"github.com/ovgate/ovgate/bench/testbed"
)

const (
	distantRoundTrip = 80 * time.Millisecond
	// slowStartTime lets the windows of one connection grow to megabytes at distantRoundTrip.
	slowStartTime = 25 * distantRoundTrip
	// libraryIngress stands for the endpoint of GetEndpoint, beside the client's subcommands.
	libraryIngress = "library"
)

// measureDistantClients measures one session's throughput and its time to the first reply, through each way in.
func (r *runner) measureDistantClients(ctx context.Context) error {
	type measurement struct {
		ingress string
		pattern load.Pattern
		result  *row
	}
	ingresses := []string{libraryIngress, testbed.ForwardCommand, testbed.ConnectCommand}
	if r.report.rowPrefix == publishedPrefix {
		ingresses = []string{"tcp"}
	}
	var measurements []measurement
	for _, ingress := range ingresses {
		prefix := "distant_" + ingress + "_"
		for _, pattern := range bulkPatterns {
			result := r.report.addRow(row{name: prefix + string(pattern), unit: "Mbit/s", cpuUnit: millisecondsPerGbit})
			measurements = append(measurements, measurement{ingress, pattern, result})
		}
		result := r.report.addRow(row{name: prefix + "first_reply", unit: "ms", isLowerBetter: true, cpuUnit: microsecondsPerCount})
		measurements = append(measurements, measurement{ingress, load.PatternReconnect, result})
	}
	config := testbed.Config{HostCount: 1, ClientRoundTrip: distantRoundTrip, HAProxySettings: haproxyBulkSettings}
	return r.alternateDeployments(ctx, config, func(d *testbed.Deployment) error {
		for _, m := range measurements {
			w, err := r.measureDistantSession(ctx, d, m.ingress, m.pattern)
			if err != nil {
				return err
			}
			if m.pattern == load.PatternReconnect {
				m.result.addSample(d.System, scenario.ComputePercentile(w.reports[0].Latencies, 50), w)
			} else {
				m.result.addSample(d.System, 1000*w.computeGbitPerSecond(), w)
			}
		}
		return nil
	})
}

func (r *runner) measureDistantSession(ctx context.Context, d *testbed.Deployment, ingress string, pattern load.Pattern) (w window, err error) {
	endpoint := d.GetEndpoint(0, pattern.GetPort())
	if ingress == testbed.ForwardCommand || ingress == testbed.ConnectCommand {
		if endpoint, err = d.OpenClientEndpoint(ingress, pattern.GetPort()); err != nil {
			return w, err
		}
	}
	warmUp := slowStartTime
	if pattern == load.PatternReconnect {
		warmUp = warmUpTime
	}
	return r.measureWarmLoad(ctx, d, warmUp, max(r.duration, slowStartTime/2), load.Spec{Pattern: pattern, SessionCount: 1, Endpoints: []load.Endpoint{endpoint}})
}
