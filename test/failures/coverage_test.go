package failures

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

// requireDials makes concurrent single attempts, of which about half begin at each of two gateways.
func requireDials(t *testing.T, dialer *client.Client, guest *duplex.Guest) {
	t.Helper()
	const dialCount = 20
	results := make(chan error)
	for range dialCount {
		go func() {
			conn, err := dialer.DialOnce(t.Context(), guest.Target())
			if err == nil {
				conn.Abort()
			}
			results <- err
		}()
	}
	var err error
	for range dialCount {
		err = errors.Join(err, <-results)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// waitForGatewayCount waits until expected gateways cover host-0. listHosts runs `ovgate host list --output json`.
func waitForGatewayCount(t *testing.T, listHosts func() string, expected int) {
	t.Helper()
	type hostRow struct {
		Name         string `json:"name"`
		GatewayCount int    `json:"gateway_count"`
	}
	harness.WaitUntil(t, duplex.Timeout, func() error {
		if row := harness.DecodeRows[hostRow](t, listHosts())[0]; row != (hostRow{"host-0", expected}) {
			return fmt.Errorf("the first host is %+v, expected host-0 with %d gateways", row, expected)
		}
		return nil
	})
}

// The gateway still hears the host's own heartbeats.
func TestOneWayPartitionEndsCoverage(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2")
	listHosts := func() string { return fleet.RunOvgate("host", "list", "--output", "json") }
	waitForGatewayCount(t, listHosts, 2)
	fleet.RunSim("fault", "partition", victim, "host-0", "--one-way")
	requireDials(t, fleet.Dialer, fleet.Guest)
	waitForGatewayCount(t, listHosts, 1)
	fleet.RunSim("fault", "partition", "gateway-1", "host-0", "--one-way")
	duplex.RequireRefusal(t, fleet.Dialer, fleet.Guest.Target())
	fleet.RunSim("fault", "heal")
	waitForGatewayCount(t, listHosts, 2)
	requireDials(t, fleet.Dialer, fleet.Guest)
}

// Heartbeats use port 7500, and the two event loops the next ones.
func TestBlockedDataPortsEndCoverage(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t)
	dialer := bed.newClient(client.Options{})
	listHosts := func() string { return bed.requireSuccess(bed.newOvgateCommand("host", "list", "--output", "json")) }
	bed.guest.Open(dialer)
	for _, ports := range []string{"7501-7502", "7502"} {
		bed.dropPackets(victim, "udp dport "+ports)
		requireDials(t, dialer, bed.guest)
		waitForGatewayCount(t, listHosts, 1)
		bed.run(victim, "nft flush ruleset")
		waitForGatewayCount(t, listHosts, 2)
	}
}
