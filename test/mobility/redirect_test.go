package mobility

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

const (
	// crashResetLimit is that of P3.
	crashResetLimit = 5 * time.Second
	exitTimeout     = 3 * harness.IOTimeout
)

// startFleet returns a cluster with the echo VM "web".
func startFleet(t *testing.T, gatewayCount int) *harness.Cluster {
	cluster := harness.Start(t, "--controls", "1", "--gateways", fmt.Sprint(gatewayCount), "--hosts", "2")
	cluster.RunSim("vm", "create", "web")
	return cluster
}

func startDuplexFleet(t *testing.T, gatewayCount int) *duplex.Fleet {
	return duplex.StartFleet(t, "--controls", "1", "--gateways", fmt.Sprint(gatewayCount), "--hosts", "2")
}

// retireGateway sends SIGTERM, and returns when the process has passed on its sessions and has exited.
func retireGateway(t *testing.T, cluster *harness.Cluster, name string) {
	t.Helper()
	cluster.RunSim("node", "stop", name)
	harness.WaitUntil(t, exitTimeout, func() error {
		if pid := cluster.GetNode(name).PID; pid != 0 {
			return fmt.Errorf("%s still runs as process %d", name, pid)
		}
		return nil
	})
}

func startProxy(t *testing.T) client.Options {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		harness.ServeTunnel(writer, func() (net.Conn, error) { return net.Dial("tcp", request.Host) })
	}))
	t.Cleanup(server.Close)
	return client.Options{Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: server.Listener.Addr().String()})}
}

func TestSessionsFollowTheirGatewaysAndEndWithTheLast(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"direct", "proxy"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := startDuplexFleet(t, 3)
			dialer := fleet.Dialer
			if name == "proxy" {
				dialer = fleet.NewClient(startProxy(t))
			}
			sessions := fleet.Guest.OpenEachState(dialer, "gateway-0")
			retireGateway(t, fleet.Cluster, "gateway-0")
			retireGateway(t, fleet.Cluster, "gateway-1")
			duplex.RequireExchange(t, sessions...)
			// The sessions become idle, and subscribe to the last gateway's heartbeats.
			time.Sleep(5 * time.Second)
			duplex.RequireOpen(t, sessions...)
			fleet.RunSim("node", "start", "gateway-0")
			for _, session := range sessions {
				if gateway := session.Client.Info().Gateway; gateway != "gateway-2" {
					t.Errorf("%s names %s, expected gateway-2", session, gateway)
				}
			}
			start := time.Now()
			fleet.RunSim("node", "freeze", "gateway-2")
			duplex.RequireClientResets(t, sessions, client.CodeGatewayLost, start, crashResetLimit)
		})
	}
}

func TestSuccessorsCrashEndsSessionsDespiteALiveTombstone(t *testing.T) {
	t.Parallel()
	fleet := startDuplexFleet(t, 2)
	sessions := fleet.OpenEachState("gateway-0")
	fleet.RunOvgate("gateway", "drain", "gateway-0", "--transfer", "--wait")
	duplex.RequireExchange(t, sessions...)
	start := time.Now()
	fleet.RunSim("node", "kill", "gateway-1")
	duplex.RequireClientResets(t, sessions, client.CodeGatewayLost, start, crashResetLimit)
}

func TestReturningClientFindsItsSessions(t *testing.T) {
	t.Parallel()
	for name, duringOutage := range map[string]func(*testing.T, *duplex.Fleet){
		"tombstones": func(_ *testing.T, fleet *duplex.Fleet) {
			fleet.RunOvgate("gateway", "drain", "gateway-2")
			fleet.RunOvgate("gateway", "drain", "gateway-0", "--transfer", "--wait")
			fleet.RunOvgate("gateway", "undrain", "gateway-2")
			fleet.RunOvgate("gateway", "drain", "gateway-1", "--transfer", "--wait")
		},
		"exits_without_control_plane": func(t *testing.T, fleet *duplex.Fleet) {
			fleet.RunSim("node", "kill", "controls")
			retireGateway(t, fleet.Cluster, "gateway-0")
			retireGateway(t, fleet.Cluster, "gateway-1")
		},
		"every_gateway_rebooted": func(t *testing.T, fleet *duplex.Fleet) {
			for _, name := range []string{"gateway-0", "gateway-1", "gateway-2"} {
				retireGateway(t, fleet.Cluster, name)
				fleet.RunSim("node", "start", name)
			}
			fleet.RunSim("node", "kill", "controls")
		},
		"every_gateway_at_a_new_port": func(t *testing.T, fleet *duplex.Fleet) {
			names := []string{"gateway-0", "gateway-1", "gateway-2"}
			fleet.RunSim(append([]string{"node", "start", "--process", "1"}, names...)...)
			for _, name := range names {
				requireSuccess(t, syscall.Kill(fleet.GetNode(name).PID, syscall.SIGTERM))
				fleet.WaitForStates(name, "ready")
			}
		},
		"crash_after_the_transfer": func(_ *testing.T, fleet *duplex.Fleet) {
			fleet.RunOvgate("gateway", "drain", "gateway-0", "--transfer", "--wait")
			fleet.RunSim("node", "kill", "gateway-0")
			fleet.WaitForStates("gateway-0", "dead")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet, network := startDuplexFleet(t, 3), &network{t: t}
			sessions := fleet.Guest.OpenEachState(network.newClient(fleet.Cluster), "gateway-0")
			network.isDown.Store(true)
			network.breakConnections(resetClientOnly)
			duringOutage(t, fleet)
			start := time.Now()
			network.isDown.Store(false)
			duplex.RequireExchange(t, sessions...)
			t.Logf("the sessions continued after %v", time.Since(start))
			duplex.RequireClose(t, sessions...)
		})
	}
}

func TestReturningClientLearnsWhatEndedItsTransferredSession(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		end     func(*harness.Cluster, *client.Conn)
		message string
	}{
		"deleted_session": {func(c *harness.Cluster, conn *client.Conn) { c.RunOvgate("session", "delete", conn.Info().SessionID) }, "deleted the session"},
		"deleted_token": {func(c *harness.Cluster, _ *client.Conn) {

			for _, token := range harness.DecodeRows[struct{ Name, User string }](t, c.RunOvgate("token", "list", "--output", "json")) {
				if token.User == "alice" {
					c.RunOvgate("token", "delete", token.Name)
				}
			}

		}, "token"},
		"crash": {func(c *harness.Cluster, _ *client.Conn) {
			c.RunSim("node", "kill", "gateway-1")
			c.RunSim("node", "start", "gateway-0")
		}, "no gateway has the session"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, network := startFleet(t, 2), &network{t: t}
			token := strings.TrimSpace(cluster.RunOvgate("token", "create", "--tenant", "demo", "--user", "alice"))
			cluster.RunOvgate("gateway", "drain", "gateway-1")
			conn := dialPort(t, network.newClient(cluster).WithToken(token), harness.EchoPort)
			cluster.RunOvgate("gateway", "undrain", "gateway-1")
			network.isDown.Store(true)
			network.breakConnections(resetClientOnly)
			retireGateway(t, cluster, "gateway-0")
			test.end(cluster, conn)
			waitForSessionCount(t, cluster, 0)
			network.isDown.Store(false)
			if err := harness.CheckEcho(conn, harness.IOTimeout); client.GetCode(err) == "" || !strings.Contains(err.Error(), test.message) {
				t.Errorf("the session ended with %v, expected %q", err, test.message)
			}
		})
	}
}

func TestAbortReachesTheGuestOfATransferredSession(t *testing.T) {
	t.Parallel()
	fleet, network := startDuplexFleet(t, 2), &network{t: t}
	sessions := fleet.Guest.OpenEachState(network.newClient(fleet.Cluster), "gateway-0")
	network.isDown.Store(true)
	network.breakConnections(resetClientOnly)
	retireGateway(t, fleet.Cluster, "gateway-0")
	start := time.Now()
	for _, session := range sessions {
		session.Client.Abort()
	}
	network.isDown.Store(false)
	duplex.RequireGuestResets(t, sessions, start, harness.IOTimeout)
}

func TestReleasedClientStaysOnItsDrainingGateway(t *testing.T) {
	t.Parallel()
	released := filepath.Join(harness.BuildRelease(t), "ovgate")
	cluster := startFleet(t, 2)
	cluster.RunOvgate("gateway", "drain", "gateway-1")
	command := cluster.NewCommand(released, "connect", "--config", cluster.ConfigFile, "web", fmt.Sprint(harness.EchoPort))
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	requireSuccess(t, errors.Join(inputErr, outputErr, command.Start()))
	reader := bufio.NewReader(output)
	requireEcho := func(line string) {
		_, writeErr := io.WriteString(input, line)
		if echo, err := reader.ReadString('\n'); echo != line {
			t.Fatalf("read %q with error %v, expected %q", echo, errors.Join(writeErr, err), line)
		}
	}
	requireEcho("before\n")
	moving := cluster.OpenEchoSession("web", "gateway-0")
	cluster.RunOvgate("gateway", "undrain", "gateway-1")
	cluster.RunOvgate("gateway", "drain", "gateway-0", "--transfer")
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if gateway := moving.Info().Gateway; gateway != "gateway-1" {
			return fmt.Errorf("the new client's session is on %s, expected gateway-1", gateway)
		}
		return nil
	})
	requireEcho("after\n")
	requireSuccess(t, errors.Join(input.Close(), command.Wait()))
}

// A resumed TLS connection has the certificate of the lost gateway.
func TestSessionFromAFallbackTicketReattachesAndMoves(t *testing.T) {
	t.Parallel()
	cluster, network := startFleet(t, 2), &network{t: t}
	dialer := network.newClient(cluster)
	lost := dialPort(t, dialer, harness.EchoPort)
	lostGateway := lost.Info().Gateway
	cluster.RunSim("node", "kill", lostGateway)
	<-lost.Done()
	conn := dialPort(t, dialer, harness.EchoPort)
	holder := conn.Info().Gateway
	if count := harness.SumMetric(t, cluster.GetNode(holder), "ovgate_gateway_resumed_handshakes_total"); count != 1 {
		t.Fatalf("%s counts %v resumed handshakes, expected 1", holder, count)
	}
	network.breakConnections(resetBothEnds)
	harness.RequireEcho(t, conn)
	cluster.RunSim("node", "start", lostGateway)
	retireGateway(t, cluster, holder)
	harness.RequireEcho(t, conn)
}

func TestSessionStaysUntilItsClientReachesTheSuccessor(t *testing.T) {
	t.Parallel()
	cluster := startFleet(t, 2)
	successorEndpoint := cluster.OpenEchoSession("web", "gateway-1").Info().GatewayEndpoint
	var isAllowed atomic.Bool
	cluster.RunOvgate("gateway", "drain", "gateway-1")
	conn := dialPort(t, cluster.NewClient(client.Options{DialContext: func(ctx context.Context, protocol, address string) (net.Conn, error) {
		if address == successorEndpoint && !isAllowed.Load() {
			return nil, syscall.EHOSTUNREACH
		}
		return (&net.Dialer{}).DialContext(ctx, protocol, address)
	}}), harness.EchoPort)
	cluster.RunOvgate("gateway", "undrain", "gateway-1")
	waitForSessionCount(t, cluster, 2)
	cluster.RunOvgate("gateway", "drain", "gateway-0", "--transfer")
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		harness.RequireEcho(t, conn)
		if harness.SumMetric(t, cluster.GetNode("gateway-0"), "ovgate_gateway_transfers_total", `result="canceled"`) == 0 {
			return errors.New("no transfer has been canceled")
		}
		return nil
	})
	isAllowed.Store(true)
	cluster.RunOvgate("gateway", "drain", "gateway-0", "--wait")
	if harness.RequireEcho(t, conn); conn.Info().Gateway != "gateway-1" {
		t.Errorf("the session is on %s, expected gateway-1", conn.Info().Gateway)
	}
}
