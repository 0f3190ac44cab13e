package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ovgate/ovgate/bench/load"
	"github.com/ovgate/ovgate/bench/testbed"
	"github.com/ovgate/ovgate/internal/sim/usage"
)

// warmUpTime lets windows and buffers grow, and lets the other system finish closing its sessions.
const warmUpTime = 500 * time.Millisecond

// window is what happened in one measured interval.
type window struct {
	seconds float64
	// The non-idle time of each role's CPUs.
	gatewaySeconds, hostSeconds, clientSeconds, controlSeconds float64
	gatewayCPUCount                                            int
	// reports has one element for each worker.
	reports []load.Report
}

// measureWindow returns the CPU use during run.
func measureWindow(layout testbed.Layout, run func() error) (window, error) {
	start, startErr := testbed.TakeCPUSnapshot()
	err := run()
	end, endErr := testbed.TakeCPUSnapshot()
	return window{
		seconds:         end.Time.Sub(start.Time).Seconds(),
		gatewaySeconds:  end.ComputeBusySeconds(start, layout.Gateway),
		hostSeconds:     end.ComputeBusySeconds(start, layout.Hosts),
		clientSeconds:   end.ComputeBusySeconds(start, layout.Clients),
		controlSeconds:  end.ComputeBusySeconds(start, layout.Control),
		gatewayCPUCount: len(layout.Gateway),
	}, errors.Join(startErr, err, endErr)
}

// getCount returns the total of the workers' counts.
func (w window) getCount() (count float64) {
	for _, report := range w.reports {
		count += float64(report.Count)
	}
	return count
}

func (w window) computeGbitPerSecond() float64 { return convertToGbit(w.getCount()) / w.seconds }

// measureWorkers observes running workers for duration.
func measureWorkers(ctx context.Context, layout testbed.Layout, duration time.Duration, workers ...testbed.Worker) (window, error) {
	reports := make([]load.Report, len(workers))
	requestReports := func() (err error) {
		for index := 0; index < len(workers) && err == nil; index++ {
			reports[index], err = workers[index].RequestReport(load.Request{})
		}
		return err
	}
	if err := requestReports(); err != nil {
		return window{}, err
	}
	w, err := measureWindow(layout, func() error { return errors.Join(waitFor(ctx, duration), requestReports()) })
	w.reports = reports
	return w, err
}

// measureLoad starts one worker for each spec, measures them together, and stops them.
func (r *runner) measureLoad(ctx context.Context, d *testbed.Deployment, duration time.Duration, specs ...load.Spec) (window, error) {
	return r.measureWarmLoad(ctx, d, warmUpTime, duration, specs...)
}

// measureWarmLoad is measureLoad with warmUp in place of warmUpTime.
func (r *runner) measureWarmLoad(ctx context.Context, d *testbed.Deployment, warmUp, duration time.Duration, specs ...load.Spec) (window, error) {
	var workers []testbed.Worker
	for _, spec := range specs {
		worker, err := d.StartWorker(spec)
		if err != nil {
			return window{}, err
		}
		defer worker.Stop()
		workers = append(workers, worker)
	}
	if err := errors.Join(r.holdLoad(ctx, d, workers...), waitFor(ctx, warmUp)); err != nil {
		return window{}, err
	}
	w, err := measureWorkers(ctx, d.Layout, duration, workers...)
	for index, report := range w.reports {
		if err == nil && report.Count == 0 {
			err = fmt.Errorf("the %s load made no progress in %s", specs[index].Pattern, duration)
		}
	}
	return w, err
}

// holdLoad implements --hold. Without it, it returns nil at once.
func (r *runner) holdLoad(ctx context.Context, d *testbed.Deployment, workers ...testbed.Worker) error {
	if r.holdSystem == "" {
		return nil
	}
	fmt.Fprintf(os.Stderr, "\ngateway: PID %v, logs in %s\n  perf record -g -C %s sleep 5\n", d.GetGatewayPIDs(), d.Directory, d.Layout.Gateway)
	if d.System == testbed.Ovgate {
		fmt.Fprintf(os.Stderr, "  ip netns exec %s go tool pprof -top 'http://%s/debug/pprof/profile?seconds=5'\n", d.Gateway.Namespace, testbed.MetricsEndpoint)
	}
	// The processes' own time is less disturbed by other programs, but misses some softirq time.
	var meter usage.Meter
	meter.Sample(d.GetGatewayPIDs())
	for {
		startSeconds := meter.GetCPUSeconds()
		w, err := measureWorkers(ctx, d.Layout, r.duration, workers...)
		if err != nil {
			return err
		}
		meter.Sample(d.GetGatewayPIDs())
		fmt.Fprintf(os.Stderr, "count %.4g/s, %.4g per gateway CPU-second, %.4g per second of its processes; busy cores: gateway %.2f, hosts %.2f, clients %.2f, control %.2f\n",
			w.getCount()/w.seconds, w.getCount()/w.gatewaySeconds, w.getCount()/(meter.GetCPUSeconds()-startSeconds),
			w.gatewaySeconds/w.seconds, w.hostSeconds/w.seconds, w.clientSeconds/w.seconds, w.controlSeconds/w.seconds)
	}
}
