// Package overload tests brokers and gateways beyond their capacity. The tests check outcomes
// only. Rates and latencies come from BenchmarkBrokerOverload and workloads/stampede.yaml.
package overload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

const (
	// testTimeout only bounds a test that would otherwise hang.
	testTimeout = time.Minute
	echoPort    = 7
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// tenant has one VM of the same name.
type tenant struct {
	*client.Client
	name, token string
	cluster     *harness.Cluster
}

func createTenant(t testing.TB, c *harness.Cluster, name string) tenant {
	c.RunOvgate("tenant", "create", name)
	c.RunOvgate("overlay", "create", name, "--tenant", name, "--cidr", "10.0.0.0/24")
	c.RunSim("vm", "create", name, "--tenant", name, "--overlay", name)
	token := strings.TrimSpace(c.RunOvgate("token", "create", "--tenant", name, "--user", "user"))
	options := client.Options{FreshBrokerConnection: true, ConnectTimeout: testTimeout}
	created := tenant{Client: c.NewClient(options).WithToken(token), name: name, token: token, cluster: c}
	harness.WaitUntil(t, testTimeout, func() error { return created.checkAttempt(t.Context()) })
	return created
}

func (tenant tenant) getTarget() client.Target {
	return client.Target{Name: tenant.name, Port: echoPort}
}

// checkAttempt opens one session without a retry, and aborts it after an echo.
func (tenant tenant) checkAttempt(ctx context.Context) error {
	conn, err := tenant.DialOnce(ctx, tenant.getTarget())
	if err != nil {
		return err
	}
	defer conn.Abort()
	return checkEcho(conn)
}

func (tenant tenant) openSessions(t *testing.T, count int) []*client.Conn {
	conns := make([]*client.Conn, count)
	var group errgroup.Group
	for index := range conns {
		group.Go(func() (err error) {
			if conns[index], err = tenant.Dial(t.Context(), tenant.getTarget()); err == nil {
				t.Cleanup(conns[index].Abort)
			}
			return err
		})
	}
	check(t, group.Wait())
	return conns
}

// server is a broker or gateway, with a ClientHello that a tenant has sent to it.
type server struct {
	address string
	hello   []byte
}

// helloRecorder passes the first write of a connection to record.
type helloRecorder struct {
	net.Conn
	once   sync.Once
	record func([]byte)
}

func (conn *helloRecorder) Write(data []byte) (int, error) {
	conn.once.Do(func() { conn.record(data) })
	return conn.Conn.Write(data)
}

// recordServers returns the servers of a cluster with one control node and one gateway, by node
// name. Repeating a recorded ClientHello loads a server at almost no cost to the test.
func (tenant tenant) recordServers(t *testing.T) map[string]server {
	recorded := make(chan server, 2)
	tenant.Client = tenant.cluster.NewClient(client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := (&net.Dialer{}).DialContext(ctx, network, address)
		if err != nil || network != "tcp" {
			return conn, err
		}
		return &helloRecorder{Conn: conn, record: func(hello []byte) { recorded <- server{address, append([]byte(nil), hello...)} }}, nil
	}}).WithToken(tenant.token)
	check(t, tenant.checkAttempt(t.Context()))
	return map[string]server{"control-0": <-recorded, "gateway-0": <-recorded}
}

func (server server) openConnection(t *testing.T, data []byte) net.Conn {
	conn, err := net.DialTimeout("tcp", server.address, testTimeout)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	check(t, errors.Join(conn.SetDeadline(time.Now().Add(testTimeout)), conn.(*net.TCPConn).SetLinger(0)))
	_, err = conn.Write(data)
	check(t, err)
	return conn
}

func checkEcho(conn net.Conn) error {
	const message = "echo"
	if err := conn.SetDeadline(time.Now().Add(testTimeout)); err != nil {
		return err
	}
	if _, err := io.WriteString(conn, message); err != nil {
		return err
	}
	reply := make([]byte, len(message))
	if _, err := io.ReadFull(conn, reply); err != nil || string(reply) != message {
		return errors.Join(fmt.Errorf("reply is %q, expected %q", reply, message), err)
	}
	return nil
}

// restartNode starts the node again from a shell that first runs shellCommand.
func restartNode(t testing.TB, c *harness.Cluster, name, shellCommand string) {
	c.RunSim("node", "kill", name)
	start := c.NewSimCommand("node", "start", name)
	shell := exec.CommandContext(t.Context(), "sh", append([]string{"-c", shellCommand + ` && exec "$@"`, "sh"}, start.Args...)...)
	shell.Env = start.Env
	_, err := harness.Run(shell)
	check(t, err)
}

// readMetric returns the sum of the node's series whose name and labels start with prefix.
func readMetric(t testing.TB, node harness.Node, prefix string) (sum float64) {
	address, err := url.Parse(node.MetricsURL)
	check(t, err)
	address.Path = "/metrics"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, address.String(), nil)
	check(t, err)
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	check(t, err)
	for _, match := range regexp.MustCompile(`(?m)^`+regexp.QuoteMeta(prefix)+`\S* (\S+)$`).FindAllSubmatch(text, -1) {
		value, err := strconv.ParseFloat(string(match[1]), 64)
		check(t, err)
		sum += value
	}
	return sum
}

func waitForSessionCount(t *testing.T, gateway harness.Node, expected int) {
	t.Helper()
	harness.WaitUntil(t, testTimeout, func() error {
		if count := int(readMetric(t, gateway, "ovgate_gateway_sessions")); count != expected {
			return fmt.Errorf("%s has %d sessions, expected %d", gateway.Name, count, expected)
		}
		return nil
	})
}
