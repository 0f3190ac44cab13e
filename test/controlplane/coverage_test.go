// Package controlplane checks coverage, the directory feed and the loss of disks on real processes.
package controlplane

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// The limits of the coverage conditions.
const (
	maxReportAge = 3 * time.Second
	maxQuorumAge = 5 * time.Second
	maxFeedLag   = 20 * time.Second
	// reportDelay is the time for a gateway's observation to reach a broker on a loaded machine.
	reportDelay = 2 * time.Second
)

// coverageTest has one control node, one gateway and the VM "web" on host-0.
type coverageTest struct {
	*harness.Cluster
	t       *testing.T
	control harness.ControlClient
}

func startCoverageTest(t *testing.T, flags ...string) coverageTest {
	t.Parallel()
	c := harness.Start(t, append([]string{"--controls=1", "--gateways=1", "--hosts=2", "--gateway-cores=2"}, flags...)...)
	c.RunSim("vm", "create", "web", "--host", "host-0")
	return coverageTest{c, t, c.NewControlClient("control-0", "")}
}

// checkRefusal fails unless the broker refuses target with a message that contains reason.
func checkRefusal(ctx context.Context, control harness.ControlClient, target, reason string) error {
	offers, err := control.RequestOffers(ctx, target)
	if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), reason) {
		return fmt.Errorf("the broker answered %d offers and %s, expected a refusal with %q", len(offers), fmt.Sprint(err), reason)
	}
	return nil
}

// waitForRefusal also checks what a user sees.
func (test coverageTest) waitForRefusal(target, reason string, timeout time.Duration) {
	test.t.Helper()
	harness.WaitUntil(test.t, timeout, func() error { return checkRefusal(test.t.Context(), test.control, target, reason) })
	_, err := test.NewClient(client.Options{}).DialOnce(test.t.Context(), client.Target{Name: target, Port: harness.EchoPort})
	if client.GetCode(err) != client.CodeIngressUnavailable {
		test.t.Fatalf("dial returned %v, expected ingress_unavailable", err)
	}
}

func TestCoverageRequiresRunningGateway(t *testing.T) {
	test := startCoverageTest(t)
	test.RunSim("node", "stop", "gateway-0")
	test.waitForRefusal("web", "no gateway is running", harness.IOTimeout)
	if _, err := harness.Run(test.NewOvgateCommand("connect", "--connect-timeout=1s", "web", "7")); err == nil || !strings.Contains(err.Error(), "ingress_unavailable") {
		t.Errorf("connect returned %v, expected ingress_unavailable", err)
	}
	test.RunSim("node", "kill", "gateway-0")
	test.RunSim("node", "start", "gateway-0")
	test.OpenEchoSession("web", "")
}

func TestCoverageRequiresAppliedSnapshot(t *testing.T) {
	test := startCoverageTest(t)
	test.RunSim("node", "kill", "gateway-0")
	test.RunSim("fault", "location-updates", "--stall")
	test.RunSim("node", "start", "gateway-0", "--timeout=1s")
	test.waitForRefusal("web", "(not_ready: 1)", harness.IOTimeout)
	test.RunSim("fault", "location-updates")
	test.OpenEchoSession("web", "")
}

func TestCoverageRequiresUndrainedGateway(t *testing.T) {
	test := startCoverageTest(t)
	session := test.OpenEchoSession("web", "")
	test.RunOvgate("gateway", "drain", "gateway-0")
	test.waitForRefusal("web", "draining", 0)
	harness.RequireEcho(t, session)
	test.RunOvgate("gateway", "undrain", "gateway-0")
	test.OpenEchoSession("web", "")
}

func TestCoverageRequiresSessionCapacity(t *testing.T) {
	test := startCoverageTest(t, "--gateway-flag=--max-sessions=3")
	test.RunOvgate("tenant", "create", "other")
	test.RunOvgate("overlay", "create", "private", "--tenant=other", "--cidr=10.9.0.0/24")
	test.RunSim("vm", "create", "db", "--overlay=private")
	expectRefusal := func(target, reason string) {
		// The broker may not have the report yet, and then the gateway refuses.
		if _, err := test.NewClient(client.Options{}).DialOnce(t.Context(), client.Target{Name: target, Port: harness.EchoPort}); client.GetCode(err) != client.CodeIngressUnavailable {
			t.Fatalf("a further session to %s returned %v, expected ingress_unavailable", target, err)
		}
		test.waitForRefusal(target, reason, maxReportAge)
	}
	first, second := test.OpenEchoSession("web", ""), test.OpenEchoSession("web", "")
	expectRefusal("web", "tenant_share_used")
	last := test.OpenEchoSession("db", "")
	expectRefusal("db", "no_session_capacity")
	harness.RequireEcho(t, first)
	second.Abort()
	last.Abort()
	test.OpenEchoSession("web", "")
}

func TestCoverageRequiresIngressAddress(t *testing.T) {
	const quarantine = 8 * time.Second
	test := startCoverageTest(t, "--ingress-range=198.19.240.1/32", "--control-flag=--ingress-quarantine="+quarantine.String())
	killTime := time.Now()
	test.RunSim("node", "kill", "gateway-0")
	test.RunSim("node", "start", "gateway-0", "--timeout=1s")
	test.waitForRefusal("web", "no gateway is running", harness.IOTimeout)
	session := test.OpenEchoSession("web", "")
	if elapsed, source := time.Since(killTime), session.Info().IngressEndpoint; elapsed < quarantine || !strings.HasPrefix(source, "198.19.240.1:") {
		t.Errorf("a session from %s opened %s after the kill, expected the only address after its quarantine of %s", source, elapsed, quarantine)
	}
}

func TestCoverageRequiresOverlayRecord(t *testing.T) {
	test := startCoverageTest(t)
	test.RunSim("fault", "location-updates", "--stall")
	test.RunSim("vm", "create", "cause-of-the-stall")
	test.RunOvgate("overlay", "create", "second", "--tenant=demo", "--cidr=10.1.0.0/24")
	// The command returns only when the VM has coverage.
	created := make(chan error, 1)
	create := test.NewSimCommand("vm", "create", "db", "--overlay=second")
	go func() { _, err := harness.Run(create); created <- err }()
	test.waitForRefusal("db", "overlay_not_applied", maxFeedLag)
	test.OpenEchoSession("web", "")
	test.RunSim("fault", "location-updates")
	if err := <-created; err != nil {
		t.Fatal(err)
	}
	test.OpenEchoSession("db", "")
}

func TestCoverageRequiresFeedWithoutGap(t *testing.T)     { testFeedLag(t, "--drop=1") }
func TestCoverageRequiresFeedWithoutBacklog(t *testing.T) { testFeedLag(t, "--stall") }

func testFeedLag(t *testing.T, fault string) {
	test := startCoverageTest(t)
	startTime := time.Now()
	test.RunSim("fault", "location-updates", fault)
	test.RunSim("vm", "migrate", "web")
	// One late location does not end the coverage.
	session := test.OpenEchoSession("web", "")
	test.waitForRefusal("web", "feed_lag", maxFeedLag+maxReportAge)
	if elapsed := time.Since(startTime); elapsed < maxFeedLag-maxQuorumAge {
		t.Errorf("coverage ended after %s, expected about %s", elapsed, maxFeedLag)
	}
	harness.RequireEcho(t, session)
	test.RunSim("fault", "location-updates")
	test.OpenEchoSession("web", "")
}

func TestCoverageRequiresRecentReport(t *testing.T) {
	testenv.RequireRoot(t)
	test := startCoverageTest(t)
	session := test.OpenEchoSession("web", "")
	test.RunSim("fault", "partition", "gateway-0", "controls")
	time.Sleep(maxReportAge + 500*time.Millisecond)
	test.waitForRefusal("web", "no_recent_report", 0)
	test.RunSim("vm", "migrate", "web")
	harness.RequireEcho(t, session)
	test.RunSim("fault", "heal")
	test.OpenEchoSession("web", "")
	harness.RequireEcho(t, session)
}

func TestCoverageRequiresHeardHost(t *testing.T) {
	testenv.RequireRoot(t)
	test := startCoverageTest(t)
	test.RunSim("vm", "create", "db", "--host", "host-1")
	session := test.OpenEchoSession("web", "")
	test.RunSim("fault", "partition", "host-0", "gateways")
	test.waitForRefusal("web", "host_not_heard", maxReportAge+reportDelay)
	test.OpenEchoSession("db", "")
	test.RunSim("fault", "heal")
	test.OpenEchoSession("web", "")
	harness.RequireEcho(t, session)
}

// startProxy relays the connections to address to target, as a load balancer in front of a gateway does.
func startProxy(t *testing.T, address, target string) net.Listener {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	relay := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		destination.Close()
	}
	go func() {
		for {
			front, err := listener.Accept()
			if err != nil {
				return
			}
			if back, err := net.Dial("tcp", target); err == nil {
				go relay(front, back)
				go relay(back, front)
			} else {
				front.Close()
			}
		}
	}()
	return listener
}

func TestCoverageRequiresReachableListener(t *testing.T) {
	test := startCoverageTest(t)
	target := test.GetNodeFlag("gateway-0", "listen")
	proxy := startProxy(t, test.GetNode("gateway-0").Address+":0", target)
	test.RunSim("node", "kill", "gateway-0")
	test.RunSim("node", "start", "gateway-0", "--flag=--advertise="+proxy.Addr().String())
	session := test.OpenEchoSession("web", "")
	proxy.Close()
	test.waitForRefusal("web", "(listener_unreached: 1)", harness.IOTimeout)
	harness.RequireEcho(t, session)
	startProxy(t, proxy.Addr().String(), target)
	test.OpenEchoSession("web", "")
}

func TestBrokerWithoutQuorumRefuses(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := harness.Start(t, "--gateways=1", "--hosts=1", "--gateway-cores=2")
	c.RunSim("vm", "create", "web")
	session := c.OpenEchoSession("web", "")
	// One of the rounds is likely to cut off the leader. The gateway reports to all brokers throughout.
	for _, name := range []string{"control-0", "control-1", "control-2"} {
		control := c.NewControlClient(name, "")
		c.RunSim("fault", "partition", name, "controls")
		time.Sleep(maxQuorumAge)
		if err := checkRefusal(t.Context(), control, "web", "quorum"); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		c.OpenEchoSession("web", "")
		c.RunSim("fault", "heal")
		harness.WaitUntil(t, harness.IOTimeout, func() error {
			_, err := control.RequestOffers(t.Context(), "web")
			return err
		})
	}
	harness.RequireEcho(t, session)
}
