package main

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/bench/load"
	"github.com/ovgate/ovgate/bench/testbed"
)

const (
	memorySessionCount = 5000
	// memoryOpeningBytes makes every session's buffers grow once.
	memoryOpeningBytes = 64 << 10
	memorySettleTime   = time.Second

	// gatewaySessionCount is one gateway's share of storm.yaml.
	gatewaySessionCount = 18750
	// spareDescriptorCount is what a gateway process needs beside its sessions.
	spareDescriptorCount = 1000
	// idleSettleTime lets the last client subscribe to heartbeat datagrams.
	idleSettleTime = 3 * time.Second
	// idlePeriod includes each periodic cost of an idle session. The rarest is the guest's keepalive.
	idlePeriod = time.Minute
	// minIdleCPUSeconds is the resolution of /proc/stat.
	minIdleCPUSeconds = 0.01
)

// measureMemory starts a new gateway for each run, since neither returns all freed memory.
func (r *runner) measureMemory(ctx context.Context) error {
	total := r.report.addRow(row{name: "memory", unit: "KiB per session", isLowerBetter: true, cpuUnit: busyCores})
	kernel := r.report.addRow(row{name: "memory_kernel_part", unit: "KiB per session", isLowerBetter: true, cpuUnit: busyCores})
	config := testbed.Config{HostCount: smallHostCount, SessionCount: memorySessionCount}
	return r.alternateSystems(func(system testbed.System) error {
		return r.useDeployment(ctx, system, config, func(d *testbed.Deployment) error {
			// The first sessions pay for what a process allocates only once.
			spec := load.Spec{Pattern: load.PatternIdle, SessionCount: smallHostCount, OpeningBytes: memoryOpeningBytes}
			if _, err := d.StartWorker(spec); err != nil {
				return err
			}
			processBefore, kernelBefore, err := d.ReadGatewayMemory()
			if err != nil {
				return err
			}
			spec.SessionCount = memorySessionCount
			worker, err := d.StartWorker(spec)
			if err != nil {
				return err
			}
			if err := r.holdLoad(ctx, d, worker); err != nil {
				return err
			}
			w, err := measureWorkers(ctx, d.Layout, memorySettleTime, worker)
			processAfter, kernelAfter, readErr := d.ReadGatewayMemory()
			if err := errors.Join(err, readErr); err != nil {
				return err
			}
			total.addSample(system, float64(processAfter-processBefore+kernelAfter-kernelBefore)/1024/memorySessionCount, w)
			kernel.addSample(system, float64(kernelAfter-kernelBefore)/1024/memorySessionCount, w)
			return nil
		})
	})
}

// getFullSessionCount returns gatewaySessionCount, or what the descriptor limit allows of it.
func (r *runner) getFullSessionCount(rowName string) (int, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return 0, err
	}
	sessionCount := int(min(gatewaySessionCount, limit.Max-min(limit.Max/2, spareDescriptorCount)))
	if sessionCount < gatewaySessionCount {
		r.report.addNote("%s: %d sessions instead of %d, because the descriptor limit is %d", rowName, sessionCount, gatewaySessionCount, limit.Max)
	}
	return sessionCount, nil
}

// measureIdleCPU takes one sample of each system. It does not alternate, because one system's idle sessions would count for the other too.
func (r *runner) measureIdleCPU(ctx context.Context) error {
	sessionCount, err := r.getFullSessionCount("idle_cpu")
	if err != nil {
		return err
	}
	result := r.report.addRow(row{name: "idle_cpu", unit: "% of a core", isLowerBetter: true, cpuUnit: busyCores})
	r.report.addNote("idle_cpu: HAProxy sends no heartbeats, so its figure is the noise floor")
	return r.useEachSystem(ctx, testbed.Config{HostCount: smallHostCount, SessionCount: sessionCount}, func(d *testbed.Deployment) error {
		workers, err := d.StartSeparateClients(load.Spec{Pattern: load.PatternIdle, SessionCount: sessionCount, OpeningBytes: load.MessageBytes})
		if err != nil {
			return err
		}
		if err := errors.Join(r.holdLoad(ctx, d, workers...), waitFor(ctx, idleSettleTime)); err != nil {
			return err
		}
		duration := idlePeriod
		if d.System == testbed.HAProxy {
			duration = r.duration
		}
		before, beforeErr := d.ReadGatewayCPUSeconds()
		w, err := measureWorkers(ctx, d.Layout, duration, workers...)
		after, afterErr := d.ReadGatewayCPUSeconds()
		if err := errors.Join(beforeErr, err, afterErr); err != nil {
			return err
		}
		// A CPU's non-idle time can miss short bursts of work, and a process's time misses interrupts.
		result.addSample(d.System, 100*max(w.gatewaySeconds, after-before, minIdleCPUSeconds)/w.seconds, w)
		return nil
	})
}
