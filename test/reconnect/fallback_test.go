// Package reconnect tests the sessions that open without a request to a broker, and early data.
package reconnect

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/test/harness"
)

const (
	lostGateway     = "gateway-0"
	fallbackGateway = "gateway-1"
	// identityPort answers with the VM's name.
	identityPort = 79
)

var (
	vmTarget      = client.Target{Name: "first", Port: identityPort}
	serviceTarget = client.Target{Name: "service/pool", Port: identityPort}
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// user has a member's token and a state directory, and a new Client for each attempt.
type user struct {
	*harness.Cluster
	t              *testing.T
	config         client.Config
	stateDirectory string
}

func startUser(t *testing.T) *user {
	t.Parallel()
	cluster := harness.Start(t, "--controls", "1", "--gateways", "2", "--hosts", "2")
	cluster.RunSim("vm", "create", "first", "--host", "host-0")
	cluster.RunSim("vm", "create", "second", "--host", "host-1")
	cluster.RunOvgate("service", "create", "pool", "--overlay", "default", "--port", fmt.Sprint(identityPort), "--backend", "first")
	config, err := client.LoadConfig(cluster.ConfigFile)
	check(t, err)
	u := &user{Cluster: cluster, t: t, config: config, stateDirectory: t.TempDir()}
	u.replaceToken()
	return u
}

func (u *user) replaceToken(flags ...string) {
	u.config.Token = strings.TrimSpace(u.RunOvgate(append([]string{"token", "create", "--tenant", "demo"}, flags...)...))
}

func (u *user) revokeTokens() {
	for _, row := range harness.DecodeRows[struct{ Name, Tenant string }](u.t, u.RunOvgate("token", "list", "--output", "json")) {
		if row.Tenant == "demo" {
			u.RunOvgate("token", "delete", row.Name)
		}
	}
}

// waitForFeed returns once the gateway has applied every earlier change, since it confirms a later one.
func (u *user) waitForFeed(gateway string) {
	u.RunOvgate("gateway", "drain", gateway)
	u.RunOvgate("gateway", "undrain", gateway)
}

type attempt struct {
	conn       *client.Conn
	usedBroker bool
	// result is the name that the guest states, or the error code.
	result string
}

func (u *user) attemptSession(target client.Target) attempt {
	var usedBroker atomic.Bool
	dialer, err := client.New(u.config, client.Options{
		StateDirectory: u.stateDirectory, FreshBrokerConnection: true,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if slices.Contains(u.config.Brokers, address) {
				usedBroker.Store(true)
			}
			return (&net.Dialer{}).DialContext(ctx, network, address)
		},
	})
	check(u.t, err)
	conn, err := dialer.DialOnce(u.t.Context(), target)
	current := attempt{conn: conn, usedBroker: usedBroker.Load(), result: string(client.GetCode(err))}
	if err == nil {
		u.t.Cleanup(conn.Abort)
		current.result = readVMName(u.t, conn)
	}
	return current
}

func readVMName(t *testing.T, stream io.Reader) string {
	t.Helper()
	line, err := bufio.NewReader(stream).ReadString('\n')
	check(t, err)
	return strings.Fields(line)[0]
}

func (u *user) expectAttempt(target client.Target, expectedResult string, expectsBroker bool) *client.Conn {
	u.t.Helper()
	current := u.attemptSession(target)
	if current.result != expectedResult || current.usedBroker != expectsBroker {
		u.t.Fatalf("%+v: result %q with broker use %t, expected %q with %t", target, current.result, current.usedBroker, expectedResult, expectsBroker)
	}
	return current.conn
}

// openSession returns a session at lostGateway.
func (u *user) openSession(target client.Target) (conn *client.Conn) {
	harness.WaitUntil(u.t, harness.IOTimeout, func() error {
		if conn = u.attemptSession(target).conn; conn == nil || conn.Info().Gateway != lostGateway {
			return errors.New("no session is on " + lostGateway)
		}
		return nil
	})
	return conn
}

func (u *user) killGateway(conn *client.Conn) {
	u.RunSim("node", "kill", lostGateway)
	if _, err := conn.Read(make([]byte, 1)); client.GetCode(err) != client.CodeGatewayLost {
		u.t.Fatalf("the session ended with %v, expected gateway_lost", err)
	}
}

func (u *user) listTicketFiles() []string {
	paths, err := filepath.Glob(filepath.Join(u.stateDirectory, "fallback-tickets", "*"))
	check(u.t, err)
	return paths
}

func TestFallbackTicketServesItsTargetOnce(t *testing.T) {
	t.Parallel()
	for name, target := range map[string]client.Target{"vm": vmTarget, "service": serviceTarget} {
		t.Run(name, func(t *testing.T) {
			u := startUser(t)
			u.openSession(target).Abort()
			conn := u.openSession(target)
			// If this session stayed open at lostGateway, it would store a second ticket.
			u.expectAttempt(target, "first", true).Abort()
			u.RequireMigration("first", 10*time.Millisecond)
			u.killGateway(conn)
			path := u.listTicketFiles()[0]
			content, err := os.ReadFile(path)
			check(t, err)

			u.expectAttempt(client.Target{Name: "second", Port: identityPort}, "second", true)
			u.expectAttempt(client.Target{Name: target.Name, Port: 1}, "connection_refused", true)
			u.expectAttempt(client.Target{Name: target.Name, Port: identityPort, Tenant: "other"}, "not_found", true)
			token := u.config.Token
			u.replaceToken()
			u.expectAttempt(target, "first", true)
			u.config.Token = token

			u.expectAttempt(target, "first", false)
			for _, stored := range [][]byte{content, content[:len(content)/2], {}} {
				check(t, os.WriteFile(path, stored, 0o600))
				u.expectAttempt(target, "first", true)
			}
			if count := harness.SumMetric(t, u.GetNode(fallbackGateway), "ovgate_gateway_resumed_handshakes_total"); count != 2 {
				t.Errorf("the gateway resumed %v TLS sessions, expected 2: the reconnect and its replay", count)
			}
		})
	}
}

func TestGatewayRefusesOutdatedFallbackTicket(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		target   client.Target
		change   func(u *user)
		expected string
	}{
		"token_revoked": {vmTarget, func(u *user) {
			u.revokeTokens()
			u.waitForFeed(fallbackGateway)
		}, "unauthenticated"},
		"token_revoked_while_gateway_is_cut_off": {vmTarget, func(u *user) {
			u.RunSim("fault", "partition", fallbackGateway, "controls")
			u.revokeTokens()
			time.Sleep(3 * time.Second)
		}, "unauthenticated"},
		"token_revoked_between_two_streams": {vmTarget, func(u *user) {
			u.RunSim("fault", "partition", fallbackGateway, "controls")
			u.revokeTokens()
			time.Sleep(5 * time.Second)
			u.RunSim("fault", "heal")
			u.waitForFeed(fallbackGateway)
		}, "unauthenticated"},
		"tenant_suspended": {vmTarget, func(u *user) {
			u.RunOvgate("tenant", "update", "demo", "--suspend")
			u.waitForFeed(fallbackGateway)
		}, "permission_denied"},
		"gateway_draining": {vmTarget, func(u *user) { u.RunOvgate("gateway", "drain", fallbackGateway) }, "ingress_unavailable"},
		"host_not_covered": {vmTarget, func(u *user) {
			u.RunSim("fault", "partition", fallbackGateway, "host-0")
			harness.WaitUntil(u.t, harness.IOTimeout, func() error {
				if count := harness.SumMetric(u.t, u.GetNode(fallbackGateway), "ovgate_gateway_heard_hosts"); count != 1 {
					return fmt.Errorf("the gateway hears %v hosts, expected 1", count)
				}
				return nil
			})
		}, "ingress_unavailable"},
		"name_reused": {vmTarget, func(u *user) {
			u.RunSim("vm", "delete", "first")
			u.RunSim("vm", "create", "first", "--host", "host-0")
			u.waitForFeed(fallbackGateway)
		}, "first"},
		"backend_replaced": {serviceTarget, func(u *user) {
			u.RunOvgate("service", "delete", "pool")
			u.RunOvgate("service", "create", "pool", "--overlay", "default", "--port", fmt.Sprint(identityPort), "--backend", "second")
			u.waitForFeed(fallbackGateway)
		}, "second"},
	} {
		t.Run(name, func(t *testing.T) {
			u := startUser(t)
			u.killGateway(u.openSession(test.target))
			test.change(u)
			path := u.listTicketFiles()[0]
			withoutTLS := readWithoutTLSSession(t, path)
			u.expectAttempt(test.target, test.expected, true)
			// The gateway may have refused the resumption, without seeing the ticket.
			for _, kept := range u.listTicketFiles() {
				check(t, os.Remove(kept))
			}
			check(t, os.WriteFile(path, withoutTLS, 0o600))
			u.expectAttempt(test.target, test.expected, true)
			if test.expected == "permission_denied" {
				u.expectGatewayRefusal(test.expected)
			} else {
				u.expectGatewayRefusal("ingress_unavailable")
			}
		})
	}
}

// readWithoutTLSSession returns the content of a ticket file that needs a full handshake.
func readWithoutTLSSession(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	var stored ovgatev1.StoredFallback
	check(t, errors.Join(err, proto.Unmarshal(content, &stored)))
	stored.TlsState = nil
	content, err = proto.Marshal(&stored)
	check(t, err)
	return content
}

func TestUnusableFallbackTicketCostsNoKeyExchange(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(u *user){
		"gateway_draining": func(u *user) { u.RunOvgate("gateway", "drain", fallbackGateway) },
		"control_plane_down": func(u *user) {
			u.RunSim("node", "kill", "control-0")
			time.Sleep(feed.MaxAccessAge)
		},
	} {
		t.Run(name, func(t *testing.T) {
			const attemptCount = 2
			u := startUser(t)
			u.killGateway(u.openSession(vmTarget))
			change(u)
			for range attemptCount {
				u.expectAttempt(vmTarget, "ingress_unavailable", true)
			}
			// The gateway counts a refusal after sending it.
			harness.WaitUntil(t, harness.IOTimeout, func() error {
				if count := harness.SumMetric(t, u.GetNode(fallbackGateway), "ovgate_gateway_refusals_total", `reason="unavailable"`); count != attemptCount {
					return fmt.Errorf("the gateway refused %v handshakes, expected %d", count, attemptCount)
				}
				return nil
			})
		})
	}
}

func (u *user) expectGatewayRefusal(reason string) {
	u.t.Helper()
	if harness.SumMetric(u.t, u.GetNode(fallbackGateway), "ovgate_gateway_refusals_total", `reason="`+reason+`"`) == 0 {
		u.t.Error("the gateway refused no ticket")
	}
}

func TestFallbackTicketExpiresWithItsToken(t *testing.T) {
	const lifetime = 10 * time.Second
	u := startUser(t)
	u.replaceToken("--ttl", lifetime.String())
	expired := time.After(lifetime)
	u.killGateway(u.openSession(vmTarget))
	<-expired
	u.expectAttempt(vmTarget, "unauthenticated", true)
	u.expectGatewayRefusal("ingress_unavailable")
}

func TestFallbackTicketOutlivesItsBroker(t *testing.T) {
	u := startUser(t)
	conn := u.openSession(vmTarget)
	u.RunSim("node", "kill", "control-0")
	u.RunSim("node", "start", "control-0")
	u.waitForFeed(fallbackGateway)
	u.killGateway(conn)
	u.expectAttempt(vmTarget, "first", false)
}

func TestReconnectSurvivesRestartOfFallbackGateway(t *testing.T) {
	u := startUser(t)
	conn := u.openSession(vmTarget)
	u.RunSim("node", "kill", fallbackGateway)
	u.RunSim("node", "start", fallbackGateway)
	u.OpenEchoSession("first", fallbackGateway)
	u.killGateway(conn)
	// The broker offers both of the node's incarnations until the verdict.
	u.expectAttempt(vmTarget, "first", true)
}

func TestConnectKeepsFallbackTicketOnDisk(t *testing.T) {
	u := startUser(t)
	u.stateDirectory = u.Directory
	command := u.NewOvgateCommand("connect", "first", fmt.Sprint(identityPort))
	_, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	check(t, errors.Join(inputErr, outputErr, command.Start()))
	readVMName(t, output)
	if paths := u.listTicketFiles(); len(paths) > 0 {
		t.Errorf("an open session has stored %v", paths)
	}
	u.RunSim("node", "kill", u.ListSessions()[0].Gateway)
	if command.Wait() == nil {
		t.Fatal("connect succeeded after the loss of its gateway")
	}
	if info, err := os.Stat(u.listTicketFiles()[0]); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the ticket file is %v with error %v, expected mode 0600", info, err)
	}
	countRequests := func() float64 { return harness.SumMetric(t, u.GetNode("control-0"), "ovgate_broker_requests_total") }
	previousCount := countRequests()
	answer, err := u.Connect("first", identityPort, "request")
	if err != nil || !strings.HasPrefix(answer, "first ") || !strings.HasSuffix(answer, "\nrequest") {
		t.Errorf("the reconnect returned %q with error %v", answer, err)
	}
	if count, paths := countRequests()-previousCount, u.listTicketFiles(); count != 0 || len(paths) > 0 {
		t.Errorf("the reconnect made %v broker requests and left %v, expected neither", count, paths)
	}
}
