package fleet

import (
	"context"
	"errors"
	"time"

	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	guestCount               = 150
	guestMigrationsPerMinute = 120
	stormTenantCount         = 100
	// recoveryTime lets heartbeats and retransmissions end the stall that a cut itself has caused.
	recoveryTime = 3 * time.Second
)

// prepareStorm starts a fleet with sessions to a few of its VMs.
func prepareStorm(ctx context.Context, fleet *Fleet, sizes Sizes, gatewayCount, maxGatewayCount int) (*sessionLoad, error) {
	if err := fleet.startAll(ctx, gatewayCount, maxGatewayCount, sizes["hosts"], stormTenantCount); err != nil {
		return nil, err
	}
	if _, err := fleet.createVMs(ctx, sizes["vms"], false); err != nil {
		return nil, err
	}
	targets, err := fleet.createVMs(ctx, guestCount, true)
	if err != nil {
		return nil, err
	}
	load, err := fleet.newLoad(targets)
	if err != nil {
		return nil, err
	}
	load.holdSessions(ctx, 4*guestCount, time.Second)
	load.startDials(ctx, 30)
	return load, nil
}

func startStorm(fleet *Fleet, sizes Sizes) error {
	return errors.Join(fleet.startMigrations(sizes["migrations_per_minute"], time.Hour, false), fleet.startMigrations(guestMigrationsPerMinute, time.Hour, true))
}

// recordStorm measures for duration, and adds the figures since the load's last sample.
func recordStorm(ctx context.Context, fleet *Fleet, load *sessionLoad, phase string, duration time.Duration) error {
	usageErr := fleet.recordUsage(ctx, phase, duration)
	dropCount, dropErr := countControlDrops(fleet.gateways...)
	migrationCount, migrationErr := fleet.takeMigrationCount()
	samples := load.takeSamples()
	fleet.addFigure(phase+"_migrations", "count", float64(migrationCount))
	fleet.addLimitedFigure(phase+"_dropped_messages", "count", dropCount, 0)
	fleet.addFigureWithGoal(phase+"_echo_p99", "ms", samples.mergeGateways().getEchoMs(99), float64(2*blackout.Milliseconds()))
	fleet.addLimitedFigure(phase+"_echo_max", "ms", samples.mergeGateways().getEchoMs(100), maxStallMs)
	fleet.addLimitedFigure(phase+"_failed_dials", "count", float64(samples.failedDialCount), 0)
	if samples.lastError != nil {
		fleet.logf("last error: %v", samples.lastError)
	}
	return errors.Join(usageErr, dropErr, migrationErr)
}

// measureAnnouncementBacklog cuts a gateway off from all hosts during a storm, heals that cut, and restarts another gateway.
func measureAnnouncementBacklog(ctx context.Context, fleet *Fleet, sizes Sizes) error {
	const gatewayCount, phaseDuration = 3, 10 * time.Second
	fleet.coreCounts[roleGateway] = 4
	load, err := prepareStorm(ctx, fleet, sizes, gatewayCount, gatewayCount)
	if err != nil {
		return err
	}
	if err := errors.Join(startStorm(fleet, sizes), recordStorm(ctx, fleet, load, "storm", phaseDuration)); err != nil {
		return err
	}
	gateway, hosts := formatAddressSet(fleet.gateways[0]), formatAddressSet(listNodes(roleHost, 0, fleet.hostCount)...)
	if err := setDropRules("ip saddr "+gateway+" ip daddr "+hosts, "ip saddr "+hosts+" ip daddr "+gateway); err != nil {
		return err
	}
	cutDuration := time.Duration(sizes["cut_seconds"]) * time.Second
	wait.Sleep(ctx, cutDuration*9/10)
	if err := errors.Join(fleet.recordUsage(ctx, "cut", cutDuration/10), setDropRules()); err != nil {
		return err
	}
	wait.Sleep(ctx, recoveryTime)
	load.discardSamples()
	if err := recordStorm(ctx, fleet, load, "healed", phaseDuration); err != nil {
		return err
	}
	fleet.killNodes(fleet.gateways[1])
	startDuration, err := fleet.startNodes(ctx, fleet.gateways[1])
	if err != nil {
		return err
	}
	fleet.addFigure("gateway_start", "s", startDuration.Seconds())
	return recordStorm(ctx, fleet, load, "restarted", phaseDuration)
}

// measureGatewayWave starts most of the gateways at once, during a storm.
func measureGatewayWave(ctx context.Context, fleet *Fleet, sizes Sizes) error {
	const firstGatewayCount, phaseDuration = 4, 24 * time.Second
	load, err := prepareStorm(ctx, fleet, sizes, min(firstGatewayCount, sizes["gateways"]), sizes["gateways"])
	if err != nil {
		return err
	}
	if err := errors.Join(startStorm(fleet, sizes), recordStorm(ctx, fleet, load, "storm", phaseDuration)); err != nil {
		return err
	}
	startDuration, err := fleet.addGateways(ctx, sizes["gateways"])
	if err != nil {
		return err
	}
	fleet.addFigure("gateway_start", "s", startDuration.Seconds())
	return recordStorm(ctx, fleet, load, "wave", phaseDuration)
}
