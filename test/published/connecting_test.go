package published

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// createSilentVMs returns VMs on host-0 that drop the SYNs for echoPort, as a full accept queue does.
func createSilentVMs(t *testing.T, count int, flags ...string) (c *harness.Cluster, names []string) {
	t.Helper()
	testenv.RequireRoot(t)
	nft := testenv.RequireProgram(t, "nft")
	t.Parallel()
	c = harness.Start(t, append([]string{"--publish", "--controls", "1", "--gateways", "1"}, flags...)...)
	for index := range count {
		name := fmt.Sprint("silent-", index)
		c.RunSim("vm", "create", name, "--kind", "linux", "--host", "host-0")
		c.RunSim("vm", "exec", name, "--", nft, fmt.Sprintf("table ip cut { chain input { type filter hook input priority 0; tcp dport %d drop; }; }", echoPort))
		names = append(names, name)
	}
	return c, names
}

func waitForSessionCount(t *testing.T, c *harness.Cluster, expected int) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		if count := len(c.ListSessions()); count != expected {
			return fmt.Errorf("the gateway has %d sessions, expected %d", count, expected)
		}
		return nil
	})
}

func TestConnectedClientWaitsForHostAndGuest(t *testing.T) {
	c, names := createSilentVMs(t, 2)
	c.StartLinuxEchoServer(names[0])
	var clients []net.Conn
	for count := range names {
		_, endpoints := publishService(t, c, fmt.Sprint("echo-", count), echoPort, names[:count+1], 1, "--health-interval", "0")
		clients = append(clients, dialEndpoint(t, endpoints[0]), dialEndpoint(t, endpoints[0]))
	}
	waitForSessionCount(t, c, len(clients))
	c.RunSim("fault", "partition", "host-0", "gateways")
	time.Sleep(4 * time.Second)
	c.RunSim("fault", "heal")
	time.Sleep(6 * time.Second)
	c.RunSim("vm", "exec", names[0], "--", testenv.RequireProgram(t, "nft"), "delete table ip cut")
	for _, conn := range clients {
		harness.RequireEcho(t, conn)
	}
}

func TestSessionsTryEightBackends(t *testing.T) {
	c, names := createSilentVMs(t, 7)
	c.RunSim("vm", "create", "server")
	_, endpoints := publishService(t, c, "echo", echoPort, append(names, "server"), 1, "--health-interval", "0")
	var clients sync.WaitGroup
	for range 8 {
		conn := dialEndpoint(t, endpoints[0])
		clients.Go(func() {
			if err := harness.CheckEcho(conn, waitTimeout); err != nil {
				t.Errorf("published session: %v", err)
			}
		})
		clients.Go(func() {
			if output, err := c.Connect("service/echo", echoPort, "text"); err != nil || output != "text" {
				t.Errorf("connect returned %q and error %v", output, err)
			}
		})
	}
	clients.Wait()
}

func TestWaitingClientReachesARestartedOrNewBackend(t *testing.T) {
	c, names := createSilentVMs(t, 1)
	c.RunSim("vm", "create", "restarted", "--kind", "linux")
	_, withRestarted := publishService(t, c, "restart", echoPort, []string{names[0], "restarted"}, 1, "--health-interval", "0")
	_, withNew := publishService(t, c, "growth", echoPort, names, 1, "--health-interval", "0")
	clients := []net.Conn{dialEndpoint(t, withRestarted[0]), dialEndpoint(t, withNew[0])}
	waitForSessionCount(t, c, len(clients))
	time.Sleep(3 * time.Second) // The first client gets a refusal within 2 s.
	c.StartLinuxEchoServer("restarted")
	c.RunOvgate("service", "backend", "add", "growth", "restarted")
	for _, conn := range clients {
		harness.RequireEcho(t, conn)
	}
}

func TestWaitingClientsLeaveCapacityForOtherSessions(t *testing.T) {
	// The gateway has one further session, which only another tenant may use.
	const capacity = 20
	c, names := createSilentVMs(t, 1, "--gateway-flag=--loops=1", fmt.Sprint("--gateway-flag=--max-sessions=", capacity+1))
	c.RunSim("vm", "create", "server")
	_, filtered := publishService(t, c, "filtered", echoPort, names, 1, "--health-interval", "0")
	_, healthy := publishService(t, c, "healthy", echoPort, []string{"server"}, 1, "--health-interval", "0")
	for range capacity {
		conn := dialEndpoint(t, filtered[0])
		if _, err := conn.Write([]byte("request")); err != nil {
			t.Fatal(err)
		}
		conn.Close()
	}
	time.Sleep(5 * time.Second) // Every client waits that long.
	waitForSessionCount(t, c, capacity/2)
	for range capacity / 2 {
		harness.RequireEcho(t, dialEndpoint(t, healthy[0]))
	}
	waitForSessionCount(t, c, capacity/2+capacity/4)
	harness.RequireEcho(t, c.OpenEchoSession("server", "gateway-0"))
}

func TestDrainWaitsOnlyForClosedClientsWithARequest(t *testing.T) {
	c, names := createSilentVMs(t, 1)
	c.StartLinuxEchoServer(names[0])
	_, endpoints := publishService(t, c, "filtered", echoPort, names, 1, "--health-interval", "0")
	empty, withRequest := dialEndpoint(t, endpoints[0]), dialEndpoint(t, endpoints[0])
	_, err := withRequest.Write([]byte("request"))
	if err = errors.Join(err, withRequest.CloseWrite(), empty.Close()); err != nil {
		t.Fatal(err)
	}
	waitForSessionCount(t, c, 2)
	c.RunOvgate("gateway", "drain", "gateway-0")
	waitForSessionCount(t, c, 1)
	c.RunSim("vm", "exec", names[0], "--", testenv.RequireProgram(t, "nft"), "delete table ip cut")
	if reply, err := io.ReadAll(withRequest); err != nil || string(reply) != "request" {
		t.Errorf("the reply is %q with error %v, expected the request", reply, err)
	}
}
