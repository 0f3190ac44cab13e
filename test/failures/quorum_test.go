package failures

import (
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/duplex"
)

// The side with most hosts has no quorum, so it has no verdict to spread when the partition heals.
func TestCutOffHostsEndNoGateway(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ hostCount, side string }{
		"3_of_5":  {"5", "control-0,host-2,host-3,host-4"},
		"9_of_10": {"10", "control-0,host-1,host-2,host-3,host-4,host-5,host-6,host-7,host-8,host-9"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := duplex.StartFleet(t, "--hosts", test.hostCount)
			sessions := fleet.OpenEachState(threeGateways...)
			fleet.RunSim("fault", "partition", test.side, "gateways,controls,hosts")
			exchangeFor(t, sessions, faultDuration)
			fleet.RunSim("fault", "heal")
			exchangeFor(t, sessions, 2*time.Second)
			requireNoVerdict(t, fleet, sessions)
		})
	}
}

// At the heal, the witnesses of two sides confirm a silence before the next heartbeat ends it.
func TestHealWithoutAQuorumEndsNoGateway(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t)
	sessions := fleet.OpenEachState(threeGateways...)
	for range 3 {
		fleet.RunSim("fault", "partition", "control-2,gateway-0,hosts", "controls,gateways")
		fleet.RunSim("fault", "partition", "control-1", "controls,gateways")
		time.Sleep(4 * time.Second)
		fleet.RunSim("fault", "heal")
		exchangeFor(t, sessions, time.Second)
	}
	requireNoVerdict(t, fleet, sessions)
}

func TestGatewayLossWithMostHostsDown(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ hostCount, killed string }{
		"2_of_4":                     {"4", "host-2 host-3"},
		"9_of_10_and_a_control_node": {"10", "control-2 host-1 host-2 host-3 host-4 host-5 host-6 host-7 host-8 host-9"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := duplex.StartFleet(t, "--hosts", test.hostCount)
			survivors, sessions := fleet.OpenEachState("gateway-1"), fleet.OpenEachState(victim)
			fleet.RunSim(strings.Fields("node kill " + test.killed)...)
			requireGatewayLoss(t, sessions, injectFault(fleet, sessions, gatewayFaults["machine_lost"]...))
			duplex.RequireExchange(t, survivors...)
		})
	}
}

// The gateway still reaches its clients and other nodes, and cannot learn its verdict.
func TestLosingSideOfAPartitionResetsBothEnds(t *testing.T) {
	t.Parallel()
	for name, side := range map[string]string{
		"with_a_control_node": victim + ",control-0",
		"with_most_hosts":     victim + ",host-1,host-2",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := duplex.StartFleet(t)
			survivors, sessions := fleet.OpenEachState("gateway-1"), fleet.OpenEachState(victim)
			requireGatewayLoss(t, sessions, injectFault(fleet, sessions, "fault", "partition", side, "gateways,controls,hosts"))
			fleet.RunSim("fault", "heal")
			exchangeFor(t, survivors, 2*time.Second)
		})
	}
}
