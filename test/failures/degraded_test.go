package failures

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

const (
	// degradedMoveLimit is the promised time from a fault until the sessions have moved.
	degradedMoveLimit = 10 * time.Second
	// degradedObservation is twice the time in which a gateway finds a fault of its own.
	degradedObservation = 8 * time.Second
	metricsPort         = 9750
	randomLoss          = "numgen random mod 100 < 20"
)

// startThreeHostTestbed returns a testbed with sessions in every state on gateway-0.
func startThreeHostTestbed(t *testing.T) (*testbed, *client.Client, []*duplex.Session) {
	bed := startTestbed(t, "--metrics-listen", fmt.Sprint("127.0.0.1:", metricsPort))
	for index, name := range spareHosts[:2] {
		address := fmt.Sprint("192.0.2.", 21+index)
		bed.connectMachine(name, address)
		bed.startHost(name, address)
	}
	bed.waitForHosts(3)
	dialer := bed.newClient(client.Options{})
	return bed, dialer, bed.guest.OpenEachState(dialer, "gateway-0")
}

func (bed *testbed) cutGatewayFrom(addresses string) {
	bed.applyRules("gateway-0", fmt.Sprintf(`table ip test {
		chain input { type filter hook input priority 0; ip saddr %[1]s drop; }
		chain output { type filter hook output priority 0; ip daddr %[1]s drop; }
	}`, addresses))
}

// loseForwardedPackets drops a fifth of the machine's packets in each direction. Its own kernel would notice a drop at the output.
func (bed *testbed) loseForwardedPackets(machines ...string) {
	var rules string
	for _, machine := range machines {
		rules += fmt.Sprintf("iifname %[1]q ether type ip %[2]s drop; oifname %[1]q ether type ip %[2]s drop; ", machine, randomLoss)
	}
	bed.applyRules("switch", "table bridge loss { chain forward { type filter hook forward priority 0; "+rules+"}; }")
}

// readGatewayMetric does not cross the gateway's link.
func (bed *testbed) readGatewayMetric(gateway, series string) (value string) {
	bed.t.Helper()
	transport := &http.Transport{DisableKeepAlives: true, DialContext: bed.newDialFunc(gateway)}
	response, err := (&http.Client{Transport: transport}).Get(fmt.Sprint("http://127.0.0.1:", metricsPort, "/metrics"))
	if err != nil {
		bed.t.Fatal(err)
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	_, rest, isFound := strings.Cut(string(page), "\novgate_gateway_"+series+" ")
	if !isFound {
		bed.t.Fatalf("%s has no series %s: %v", gateway, series, err)
	}
	value, _, _ = strings.Cut(rest, "\n")
	return value
}

func TestSessionsLeaveADegradedGateway(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		injectFault    func(bed *testbed)
		expectedReason string
		// Under random loss, the time has no bound.
		moveLimit time.Duration
	}{
		"loss":              {func(bed *testbed) { bed.loseForwardedPackets("gateway-0") }, "underlay_loss", 2 * duplex.Timeout},
		"unreachable hosts": {func(bed *testbed) { bed.cutGatewayFrom("{192.0.2.20, 192.0.2.21}") }, "hosts_unreachable", degradedMoveLimit},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bed, dialer, sessions := startThreeHostTestbed(t)
			test.injectFault(bed)
			start := time.Now()
			harness.WaitUntil(t, test.moveLimit, func() error {
				if count := bed.readGatewayMetric("gateway-0", `transfers_total{result="committed"}`); count != fmt.Sprint(len(sessions)) {
					return fmt.Errorf("%s sessions have moved, expected %d", count, len(sessions))
				}
				return nil
			})
			t.Logf("the sessions have moved after %s", time.Since(start))
			duplex.RequireExchange(t, sessions...)
			harness.WaitUntil(t, duplex.Timeout, func() error {
				rows := harness.DecodeRows[harness.Gateway](t, bed.requireSuccess(bed.newOvgateCommand("gateway", "list", "--output", "json")))
				if rows[0].DegradedReason != test.expectedReason || rows[0].Reason != "degraded" || rows[0].State != "ready" || rows[1].DegradedReason != "" {
					return fmt.Errorf("the gateways are %+v, expected only the first to be degraded by %s", rows, test.expectedReason)
				}
				return nil
			})
			if output := bed.requireSuccess(bed.newOvgateCommand("status")); !strings.Contains(output, "gateway gateway-0 is degraded: "+test.expectedReason) || !strings.Contains(output, "DEGRADED_REASON") {
				t.Errorf("the status does not name the degraded gateway:\n%s", output)
			}
			if value := bed.readGatewayMetric("gateway-0", "degraded"); value != "1" {
				t.Errorf("the metric is %s, expected 1", value)
			}
			duplex.RequireOtherGateway(t, bed.guest, dialer, "gateway-0")
			duplex.RequireClose(t, sessions...)
		})
	}
}

func TestOtherFaultsMoveNoSession(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(bed *testbed){
		"all gateways": func(bed *testbed) { bed.loseForwardedPackets("gateway-0", "gateway-1") },
		"one host and one client": func(bed *testbed) {
			bed.loseForwardedPackets("client")
			bed.cutGatewayFrom("192.0.2.21")
		},
		"lost hosts": func(bed *testbed) {
			bed.loseMachine("host-1")
			bed.loseMachine("host-2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bed, _, sessions := startThreeHostTestbed(t)
			injectFault(bed)
			for _, session := range sessions {
				session.SendIfActive()
			}
			time.Sleep(degradedObservation)
			bed.applyRules("switch", "flush ruleset")
			for _, gateway := range []string{"gateway-0", "gateway-1"} {
				for _, series := range []string{"degraded", `transfers_total{result="committed"}`} {
					if value := bed.readGatewayMetric(gateway, series); value != "0" {
						t.Errorf("%s of %s is %s, expected 0", series, gateway, value)
					}
				}
			}
			duplex.RequireExchange(t, sessions...)
		})
	}
}

// With a single host, other nodes stand in as the targets of the probes.
func TestCutFromTheControlPlaneMovesNoSession(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "3", "--gateways", "2", "--hosts", "1")
	sessions := fleet.OpenEachState("gateway-0")
	fleet.RunSim("fault", "partition", "gateway-0", "controls")
	time.Sleep(degradedObservation)
	duplex.RequireExchange(t, sessions...)
	for _, session := range sessions {
		if gateway := session.Client.Info().Gateway; gateway != "gateway-0" {
			t.Errorf("%s is on %s, expected it to stay on gateway-0", session, gateway)
		}
	}
}

// The downloads fill a queue of 0.5 s each way, which no transfer gets through.
func TestSessionsLeaveALinkThatTheySaturate(t *testing.T) {
	const packetRate, downloadCount, chunkCount, chunkSize = 500, 20, 32, 64 << 10
	t.Parallel()
	bed, dialer, _ := startThreeHostTestbed(t)
	var sessions []*duplex.Session
	for range downloadCount {
		sessions = append(sessions, bed.guest.OpenThrough(dialer, "gateway-0"))
	}
	bed.limitPacketRate("gateway-0", packetRate)
	bed.run("switch", fmt.Sprint("tc qdisc replace dev gateway-0 parent 1:1 pfifo limit ", packetRate/2))
	bed.run("gateway-0", fmt.Sprint("tc qdisc replace dev eth0 parent 1:1 pfifo limit ", packetRate/2))
	// On that link, they would take a minute even without loss.
	var downloads errgroup.Group
	start := time.Now()
	for _, session := range sessions {
		downloads.Go(func() (err error) {
			for index := 0; index < chunkCount && err == nil; index++ {
				err = session.Download(chunkSize, 3*duplex.Timeout)
			}
			return err
		})
	}
	if err := downloads.Wait(); err != nil {
		t.Fatal(err)
	}
	t.Logf("the downloads took %s", time.Since(start))
	if bed.readGatewayMetric("gateway-0", `transfers_total{result="committed"}`) == "0" {
		t.Error("no session has moved")
	}
}
