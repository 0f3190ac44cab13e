package fleet

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"time"

	"github.com/ovgate/ovgate/internal/util/wait"
)

const reportTable = "report_traffic"

// countReportBytes starts to count what the gateways send to a control node's cluster listener over TCP.
func countReportBytes(fleet *Fleet) error {
	return runProgram(fmt.Sprintf("table ip %s {\nchain input {\ntype filter hook input priority 10;\ntcp dport %d ip daddr %s ip saddr %s counter\n}\n}\n",
		reportTable, clusterPort, formatAddressSet(fleet.controls[0]), formatAddressSet(fleet.gateways...)), "nft", "-f", "-")
}

func readReportBytes() (float64, error) {
	output, err := exec.Command("nft", "list", "table", "ip", reportTable).Output()
	match := regexp.MustCompile(`bytes (\d+)`).FindSubmatch(output)
	if match == nil {
		return 0, errors.Join(fmt.Errorf("nftables table %s has no counter", reportTable), err)
	}
	return strconv.ParseFloat(string(match[1]), 64)
}

// measureHostChurn measures an idle fleet, reboots empty hosts as a patch wave does, and restarts a gateway.
func measureHostChurn(ctx context.Context, fleet *Fleet, sizes Sizes) error {
	const phaseDuration, maxBytesPerReboot = 9 * time.Second, 10000
	if err := fleet.startAll(ctx, sizes["gateways"], sizes["gateways"], sizes["hosts"], 1); err != nil {
		return err
	}
	waitUntilHeard := func(gateway Node) (time.Duration, error) {
		return waitUntil(ctx, "a gateway that hears all hosts", readyTimeout, func() (bool, error) {
			count, err := gateway.sumMetric("heard_hosts$")
			return int(count) == fleet.hostCount, err
		})
	}
	for _, gateway := range fleet.gateways {
		if _, err := waitUntilHeard(gateway); err != nil {
			return err
		}
	}
	wait.Sleep(ctx, recoveryTime)
	if err := errors.Join(fleet.recordUsage(ctx, "idle", phaseDuration), fleet.startReboots(sizes["reboots_per_second"], rebootDuration+phaseDuration)); err != nil {
		return err
	}
	wait.Sleep(ctx, rebootDuration)
	if err := errors.Join(countReportBytes(fleet), fleet.recordUsage(ctx, "reboots", phaseDuration)); err != nil {
		return err
	}
	reportBytes, err := readReportBytes()
	if err != nil {
		return err
	}
	fleet.addLimitedFigure("report_per_reboot", "bytes", reportBytes/phaseDuration.Seconds()/float64(sizes["reboots_per_second"]*len(fleet.gateways)), maxBytesPerReboot)
	wait.Sleep(ctx, rebootDuration+recoveryTime)
	fleet.killNodes(fleet.gateways[0])
	startDuration, err := fleet.startNodes(ctx, fleet.gateways[0])
	if err != nil {
		return err
	}
	hearingDuration, hearingErr := waitUntilHeard(fleet.gateways[0])
	fleet.addFigure("gateway_start", "s", startDuration.Seconds())
	fleet.addFigure("gateway_hears_all", "s", (startDuration + hearingDuration).Seconds())
	_, rebootErr := fleet.takeMigrationCount()
	return errors.Join(hearingErr, rebootErr)
}
