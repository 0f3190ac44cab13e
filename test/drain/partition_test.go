package drain

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

func hasLease(fleet *duplex.Fleet, incarnation string) bool {
	return slices.ContainsFunc(fleet.ListLeases(), func(lease duplex.Lease) bool { return lease.Incarnation == incarnation })
}

func waitForRelease(t *testing.T, fleet *duplex.Fleet, incarnation string) {
	t.Helper()
	harness.WaitUntil(t, duplex.Timeout, func() error {
		if hasLease(fleet, incarnation) {
			return fmt.Errorf("incarnation %s has a lease, expected its release", incarnation)
		}
		return nil
	})
}

func getIncarnation(fleet *duplex.Fleet) string {
	leases := fleet.ListLeases()
	return leases[slices.IndexFunc(leases, func(lease duplex.Lease) bool { return lease.Gateway == gateway })].Incarnation
}

// The gateway has a verdict, but neither it nor the VM's host can learn that.
func TestDrainWaitsForALosingSide(t *testing.T) {
	t.Parallel()
	const quarantine = time.Second
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2", "--control-flag=--ingress-quarantine="+quarantine.String())
	incarnation := getIncarnation(fleet)
	fleet.RunSim("fault", "partition", gateway+",host-0", "controls,gateway-1,host-1,host-2")
	fleet.WaitForStates(gateway, "dead")
	if output, err := fleet.NewOvgateCommand("session", "list").CombinedOutput(); !strings.Contains(string(output), gateway) {
		t.Errorf("session list printed %q with error %v, expected a warning about %s", output, err, gateway)
	}
	wait := startDrainWait(t, fleet)
	select {
	case err := <-wait.result:
		t.Fatalf("drain --wait ended with error %v while the gateway can relay, expected it to wait", err)
	case <-time.After(4 * quarantine):
	}
	if !hasLease(fleet, incarnation) {
		t.Error("the ingress address is free while the gateway can relay from it")
	}
	fleet.RunSim("fault", "heal")
	if err := wait.waitForExit(); err != nil {
		t.Fatal(err)
	}
	waitForRelease(t, fleet, incarnation)
}

func TestDeadHostsDelayNoQuarantineWithoutCause(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1", "--hosts", "5", "--control-flag=--ingress-quarantine=1s")
	incarnation := getIncarnation(fleet)
	// This host has no VM.
	fleet.RunSim("node", "kill", "host-1", gateway)
	waitForRelease(t, fleet, incarnation)

	fleet.RunSim("node", "start", gateway)
	incarnation = getIncarnation(fleet)
	// The successor proves the end, although the VM's host is down.
	fleet.RunSim("node", "kill", "host-0", gateway)
	fleet.RunSim("node", "start", gateway)
	waitForRelease(t, fleet, incarnation)
}
