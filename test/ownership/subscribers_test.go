package ownership

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// The hosts take a gateway's feed as current for 3 s after the loss of the control plane.
func TestIdleSessionsFollowMovesJustAfterControlPlaneLoss(t *testing.T) {
	f := startWideFleet(t, "--standalone-agents=false")
	f.RunSim("fault", "disable-paths", "forwarding")
	f.RunSim("node", "kill", "controls")
	f.migrateTo("host-1")
	f.migrateTo("host-2")
	f.requireNoStall()
}

func TestSuccessorOfATransferFollowsMovesWithoutControlPlane(t *testing.T) {
	for name, blackout := range map[string]time.Duration{"idle": 20 * time.Millisecond, "paused": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, "--standalone-agents=false", fmt.Sprint("--gateways=", wideGatewayCount))
			for range wideGatewayCount {
				f.sessions = append(f.sessions, f.guest.OpenThrough(f.dialer, "gateway-0"))
			}
			// OpenThrough has subscribed other gateways at host-0, so the successors are new only to host-1.
			var migration sync.WaitGroup
			migration.Go(func() {
				if _, err := f.Migrate("web", blackout, "--to", "host-1"); err != nil {
					t.Error(err)
				}
			})
			harness.WaitUntil(t, harness.IOTimeout, func() error {
				if vm := f.ListVMs()[0]; vm.Host != "host-1" {
					return fmt.Errorf("the directory has %+v, expected host-1", vm)
				}
				return nil
			})
			f.RunOvgate("gateway", "drain", "gateway-0", "--transfer", "--wait")
			migration.Wait()
			f.RunSim("fault", "disable-paths", "forwarding")
			f.RunSim("node", "kill", "controls", "gateway-0")
			f.migrateTo("host-2")
			f.requireNoStall()
			duplex.RequireClose(t, f.sessions...)
		})
	}
}

func TestAgentRestartedWithoutControlPlaneReachesEveryGateway(t *testing.T) {
	for _, disk := range []string{"current", "empty"} {
		t.Run(disk, func(t *testing.T) {
			f := startWideFleet(t)
			f.migrateTo("host-1")
			f.waitForRecordedHost("host-1")
			f.RunSim("node", "kill", "controls")
			if disk == "empty" {
				f.restartAgentWithEmptyDisk("host-1")
			} else {
				f.killAgent("host-1")
				f.startAgent("host-1")
			}
			harness.WaitUntil(t, harness.IOTimeout, func() error {
				_, err := f.Migrate("web", 20*time.Millisecond, "--to", "host-2")
				return err
			})
			f.killAgent("host-1")
			f.requireNoStall()
		})
	}
}

// The public ports close 3 s after the loss of the control plane. So this test is not parallel: beside
// the start of every other fleet, its last four commands can take that long.
func TestPublishedPortOpensAtGatewaysThatMissedAMove(t *testing.T) {
	testenv.RequireRoot(t)
	f := newFleet(t, harness.Start(t, slices.Concat(fleetFlags, []string{"--publish", fmt.Sprint("--gateways=", wideGatewayCount)})...))
	f.StartLinuxEchoServer("web")
	f.RunOvgate("service", "create", "echo", "--overlay=default", fmt.Sprint("--port=", harness.EchoPort), "--backend", "web")
	f.RunOvgate("service", "publish", "echo", "--public-port", publicPort)
	checkGateway := func(address string) error {
		session, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		defer session.Close()
		return harness.CheckEcho(session, harness.IOTimeout)
	}
	var addresses []string
	for index := range wideGatewayCount {
		address := net.JoinHostPort(f.GetNodeFlag(fmt.Sprint("gateway-", index), "public-address"), publicPort)
		harness.WaitUntil(t, harness.IOTimeout, func() error { return checkGateway(address) })
		addresses = append(addresses, address)
	}
	f.migrateTo("host-1")
	f.waitForRecordedHost("host-1")
	f.RunSim("node", "kill", "controls")
	f.migrateTo("host-2")
	f.migrateTo("host-0")
	f.killAgent("host-1")
	var checks sync.WaitGroup
	for _, address := range addresses {
		checks.Go(func() {
			if err := checkGateway(address); err != nil {
				t.Errorf("new session at %s: %v", address, err)
			}
		})
	}
	checks.Wait()
}
