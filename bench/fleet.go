package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/ovgate/ovgate/bench/fleet"
)

// runFleetScenarios is runScenarios for the scenarios of package fleet, whose processes share all CPUs.
func (r *runner) runFleetScenarios(ctx context.Context) (failures error) {
	if err := r.cpus.PinProcess(os.Getpid()); err != nil {
		return err
	}
	firstRow := len(r.report.scenarioRows)
	for _, name := range r.fleetNames {
		for run := 0; run < r.runCount && ctx.Err() == nil; run++ {
			if err := r.runFleetScenario(ctx, name); err != nil && ctx.Err() == nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", name, err))
			}
		}
	}
	fmt.Printf("\nMedian (range) of %d runs, of which the worst decides. ovgate: %s %v. Sizes: %v. CPUs: %s.\n", r.runCount, r.binaryDirectory, r.gatewayFlags, r.fleetSizes, r.cpus)
	return errors.Join(failures, printScenarioRows(r.report.scenarioRows[firstRow:]))
}

func (r *runner) runFleetScenario(ctx context.Context, name string) error {
	directory, err := os.MkdirTemp(r.directory, name+"-")
	if err != nil {
		return err
	}
	figures, err := fleet.Run(ctx, fleet.Config{Name: name, BinaryDirectory: r.binaryDirectory, Directory: directory, Sizes: r.fleetSizes, GatewayFlags: r.gatewayFlags})
	for _, figure := range figures {
		r.report.addFigure(name, figure)
	}
	return err
}
