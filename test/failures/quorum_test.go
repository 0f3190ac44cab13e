package failures

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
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

// The gateway also reaches the VM's host, so it keeps relaying, and the sessions are never silent.
func TestLosingSideOfAPartitionResetsBusySessions(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t)
	var sessions []*duplex.Session
	var transfers sync.WaitGroup
	defer transfers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, interval := range []time.Duration{10 * time.Millisecond, 2 * time.Second} {
		session := fleet.Guest.OpenThrough(fleet.NewClient(client.Options{}), victim)
		sessions = append(sessions, session)
		transfers.Go(func() {
			for ctx.Err() == nil && session.Download(1, resetLimit) == nil {
				time.Sleep(interval)
			}
		})
	}
	start := time.Now()
	fleet.RunSim("fault", "partition", victim+",host-0", "gateways,controls,hosts")
	for _, session := range sessions {
		harness.WaitUntil(t, 2*resetLimit, func() error {
			if clientEndAt, guestEndAt := session.GetEndTimes(); clientEndAt.IsZero() || guestEndAt.IsZero() {
				return fmt.Errorf("%s is open, expected a reset at both ends", session)
			}
			return nil
		})
		clientEndAt, guestEndAt := session.GetEndTimes()
		clientDelay, guestDelay := clientEndAt.Sub(start), guestEndAt.Sub(start)
		t.Logf("the client was reset after %s, and the guest after %s", clientDelay, guestDelay)
		if err := session.Client.Err(); client.GetCode(err) != client.CodeGatewayLost || max(clientDelay, guestDelay) > resetLimit {
			t.Errorf("%s ended with %v, expected %s within %s", session, err, client.CodeGatewayLost, resetLimit)
		}
	}
}
