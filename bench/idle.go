package main

import (
	"context"
	"errors"
	"time"

	"github.com/ovgate/ovgate/bench/load"
	"github.com/ovgate/ovgate/bench/testbed"
)

const (
	memorySessionCount = 5000
	// memoryOpeningBytes makes every session's buffers grow once.
	memoryOpeningBytes = 64 << 10
	memorySettleTime   = time.Second
	memoryHostCount    = 4
)

// measureMemory starts a new gateway for each run, since neither returns all freed memory.
func (r *runner) measureMemory(ctx context.Context) error {
	total := r.report.addRow(row{name: "memory", unit: "KiB per session", isLowerBetter: true, cpuUnit: busyCores})
	kernel := r.report.addRow(row{name: "memory_kernel_part", unit: "KiB per session", isLowerBetter: true, cpuUnit: busyCores})
	config := testbed.Config{HostCount: memoryHostCount, SessionCount: memorySessionCount}
	return r.alternateSystems(func(system testbed.System) error {
		return r.useDeployment(ctx, system, config, func(d *testbed.Deployment) error {
			// The first sessions pay for what a process allocates only once.
			spec := load.Spec{Pattern: load.PatternIdle, SessionCount: memoryHostCount, OpeningBytes: memoryOpeningBytes}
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
