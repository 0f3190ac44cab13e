package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ovgate/ovgate/bench/scenario"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const lostZone = 0

func (node Node) getZoneName() string { return fmt.Sprint("zone-", node.getZone()) }

// startZonedVMs starts a fleet with guests, and returns their echo ports in the lost zone and in the others.
func (fleet *Fleet) startZonedVMs(ctx context.Context, sizes Sizes) (lost, surviving []client.Target, err error) {
	const tenantCount = 50
	if err := fleet.startAll(ctx, sizes["gateways"], sizes["gateways"], sizes["hosts"], tenantCount); err != nil {
		return nil, nil, err
	}
	targets, err := fleet.createVMs(ctx, sizes["vms"], true)
	for index, target := range targets {
		if (Node{roleHost, index % fleet.hostCount}).getZone() == lostZone {
			lost = append(lost, target)
		} else {
			surviving = append(surviving, target)
		}
	}
	if err == nil && len(surviving) == 0 {
		err = fmt.Errorf("hosts is %d and vms %d, expected at least 2 of each", sizes["hosts"], sizes["vms"])
	}
	return lost, surviving, err
}

func (fleet *Fleet) killLostHosts() {
	fleet.hostGroups = slices.DeleteFunc(fleet.hostGroups, func(group *hostGroupProcess) bool {
		if group.zone == lostZone {
			killProcess(group.command)
		}
		return group.zone == lostZone
	})
}

func (sample loadSample) getDialMs(percent int) float64 {
	return scenario.ComputePercentile(append(sample.dialTimes, 0), percent)
}

func measureZoneLoss(ctx context.Context, fleet *Fleet, sizes Sizes) error {
	fleet.hasZones = true
	fleet.getExtraFlags = func(node Node) []string { return []string{"--zone", node.getZoneName()} }
	return measureReconnectStorm(ctx, fleet, sizes)
}

// measureReconnectStorm cuts the power of one zone. Unless the nodes know their zones, a third of all sessions reconnect.
func measureReconnectStorm(ctx context.Context, fleet *Fleet, sizes Sizes) error {
	const echoInterval, lossDuration, maxResetPercent, maxReconnectMs = 10 * time.Second, 20 * time.Second, 5, 3000
	lostTargets, survivingTargets, err := fleet.startZonedVMs(ctx, sizes)
	if err != nil {
		return err
	}
	lost, lostErr := fleet.newLoad(lostTargets)
	surviving, survivingErr := fleet.newLoad(survivingTargets)
	if err := errors.Join(lostErr, survivingErr); err != nil {
		return err
	}
	survivingCount := sizes["sessions"] - sizes["sessions"]/zoneCount
	go lost.holdSessions(ctx, sizes["sessions"]/zoneCount, echoInterval)
	surviving.holdSessions(ctx, survivingCount, echoInterval)
	if _, err := waitUntil(ctx, "all sessions", readyTimeout, func() (bool, error) {
		return surviving.takeSamples().mergeGateways().openCount == survivingCount, nil
	}); err != nil {
		return err
	}

	isSurviving := func(node Node) bool { return node.getZone() != lostZone }
	lostServers := slices.DeleteFunc(slices.Concat(fleet.controls, fleet.gateways), isSurviving)
	addresses := formatAddressSet(slices.Concat(lostServers, slices.DeleteFunc(listNodes(roleHost, 0, fleet.hostCount), isSurviving))...)
	if err := setDropRules("ip saddr "+addresses, "ip daddr "+addresses); err != nil {
		return err
	}
	fleet.killNodes(lostServers...)
	fleet.killLostHosts()
	err = fleet.recordUsage(ctx, "loss", lossDuration)
	samples := surviving.takeSamples()
	sample := samples.mergeGateways()
	resetPercent := 100 * float64(sample.resetCount) / float64(survivingCount)
	if fleet.hasZones {
		fleet.addLimitedFigure("reset_sessions", "%", resetPercent, maxResetPercent)
	} else {
		fleet.addFigure("reset_sessions", "%", resetPercent)
	}
	fleet.addFigure("reconnect_p50", "ms", sample.getDialMs(50))
	fleet.addFigureWithGoal("reconnect_max", "ms", sample.getDialMs(100), maxReconnectMs)
	fleet.addLimitedFigure("failed_dials", "dials", float64(samples.failedDialCount), 0)
	fleet.addLimitedFigure("missing_sessions", "sessions", float64(survivingCount-sample.openCount), 0)
	return err
}

// measureUnreachableVMs lets separate clients dial the VMs of dead hosts, each until its connect timeout, beside other dials.
func measureUnreachableVMs(ctx context.Context, fleet *Fleet, sizes Sizes) error {
	const phaseDuration, otherDialRate, maxRequestRate = 10 * time.Second, 20, 0.5
	fleet.coreCounts[roleControl] = sizes["control_cores"]
	lostTargets, survivingTargets, err := fleet.startZonedVMs(ctx, sizes)
	if err != nil {
		return err
	}
	waiting, waitingErr := fleet.newLoad(lostTargets)
	other, otherErr := fleet.newLoad(survivingTargets)
	if err := errors.Join(waitingErr, otherErr); err != nil {
		return err
	}
	recordOtherDials := func(phase string) {
		samples := other.takeSamples()
		fleet.addFigure(phase+"_dial_p50", "ms", samples.mergeGateways().getDialMs(50))
		fleet.addFigure(phase+"_dial_max", "ms", samples.mergeGateways().getDialMs(100))
		fleet.addLimitedFigure(phase+"_failed_dials", "dials", float64(samples.failedDialCount), 0)
	}
	countRefusals := func() (total float64, err error) {
		for _, control := range fleet.controls {
			count, metricErr := control.sumMetric(`broker_requests_total.*ingress_unavailable|broker_refused_handshakes_total`)
			total, err = total+count, errors.Join(err, metricErr)
		}
		return total, err
	}
	fleet.killLostHosts()
	other.startDials(ctx, otherDialRate)
	wait.Sleep(ctx, phaseDuration)
	recordOtherDials("alone")
	waiting.startDials(ctx, float64(sizes["clients"])/client.DefaultConnectTimeout.Seconds())
	wait.Sleep(ctx, client.DefaultConnectTimeout)
	other.takeSamples()
	initialCount, initialErr := countRefusals()
	usageErr := fleet.recordUsage(ctx, "waiting", phaseDuration)
	finalCount, finalErr := countRefusals()
	recordOtherDials("waiting")
	fleet.addLimitedFigure("requests_per_client", "1/s", (finalCount-initialCount)/phaseDuration.Seconds()/float64(sizes["clients"]), maxRequestRate)
	return errors.Join(initialErr, usageErr, finalErr)
}
