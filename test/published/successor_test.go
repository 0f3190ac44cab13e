package published

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// startFleet returns gatewayCount machines on a bridge, and their endpoints of an echo service.
func startFleet(t *testing.T, gatewayCount int) (c *harness.Cluster, machines []gatewayMachine, service publication, endpoints []netip.AddrPort) {
	t.Helper()
	createBridge(t)
	c = harness.Start(t, "--publish", "--controls", "1", "--gateways", strconv.Itoa(gatewayCount))
	c.RunSim("vm", "create", "server")
	for index := range gatewayCount {
		machines = append(machines, startGatewayMachine(t, c, index))
	}
	service, endpoints = publishService(t, c, "echo", echoPort, []string{"server"}, gatewayCount)
	return c, machines, service, endpoints
}

func (m *gatewayMachine) sendSignal(t *testing.T, signal syscall.Signal) {
	t.Helper()
	if err := m.process.Signal(signal); err != nil {
		t.Fatal(err)
	}
}

// waitForHolder returns the backup that has the address of machines[0].
func waitForHolder(t *testing.T, c *harness.Cluster, machines []gatewayMachine) (holder gatewayMachine) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		for _, holder = range machines[1:] {
			if strings.Contains(runScript(t, c, holder.namespacePID, "ip -4 address"), machines[0].publicAddress+"/") {
				return nil
			}
		}
		return fmt.Errorf("no backup has %s", machines[0].publicAddress)
	})
	return holder
}

// waitForSession returns the first connection to endpoint that echoes.
func waitForSession(t *testing.T, endpoint netip.AddrPort) (conn net.Conn) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() (err error) {
		if conn, err = (&net.Dialer{KeepAlive: -1, Timeout: dialTimeout}).Dial("tcp4", endpoint.String()); err != nil {
			return err
		}
		if err = harness.CheckEcho(conn, waitTimeout); err != nil {
			conn.Close()
		}
		return err
	})
	t.Cleanup(func() { conn.Close() })
	return conn
}

// testSuccessor restarts a killed gateway while the holder of its address has a fault, which startFault begins.
func testSuccessor(t *testing.T, startFault func(c *harness.Cluster, holder gatewayMachine) (endFault func())) {
	if !runInNamespace(t) {
		return
	}
	c, machines, _, endpoints := startFleet(t, 3)
	waitForSession(t, endpoints[0])
	machines[0].sendSignal(t, syscall.SIGKILL)
	endFault := startFault(c, waitForHolder(t, c, machines))
	isFaultOver := make(chan struct{})
	time.AfterFunc(2*time.Second, func() {
		defer close(isFaultOver)
		endFault()
	})
	defer func() { <-isFaultOver }()
	machines[0].startProcess(t, c, "gateway-0", "10.88.0.10")
	conn := waitForSession(t, endpoints[0])
	// A router may ask for the address again at any time.
	flushNeighbors := func() { runScript(t, c, strconv.Itoa(os.Getpid()), "ip neighbor flush to "+machines[0].publicAddress) }
	for deadline := time.Now().Add(4 * time.Second); time.Now().Before(deadline); {
		for range 10 {
			harness.RequireEcho(t, conn)
			time.Sleep(10 * time.Millisecond)
		}
		flushNeighbors()
	}
}

func TestFrozenHolderSparesTheSuccessor(t *testing.T) {
	testSuccessor(t, func(_ *harness.Cluster, holder gatewayMachine) func() {
		holder.sendSignal(t, syscall.SIGSTOP)
		return func() { _ = holder.process.Signal(syscall.SIGCONT) }
	})
}

func TestDisconnectedHolderSparesTheSuccessor(t *testing.T) {
	testSuccessor(t, func(c *harness.Cluster, holder gatewayMachine) func() {
		runScript(t, c, strconv.Itoa(os.Getpid()), "ip link set "+holder.link+" nomaster")
		return func() {
			if _, err := harness.Run(c.NewCommand("ip", "link", "set", holder.link, "master", "bridge0")); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestPartitionedHolderSparesTheSuccessor(t *testing.T) {
	testenv.RequireProgram(t, "nft")
	testSuccessor(t, func(c *harness.Cluster, holder gatewayMachine) func() {
		runScript(t, c, holder.namespacePID, fmt.Sprintf(`nft 'table ip cut { chain input { type filter hook input priority 0; ip saddr { %[1]s } drop; }
			chain output { type filter hook output priority 0; ip daddr { %[1]s } drop; }; }'`, c.GetNode("control-0").Address+", 10.88.0.10-10.88.0.12"))
		return func() {}
	})
}
