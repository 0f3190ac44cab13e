package published

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func openIdleClients(t *testing.T, endpoint netip.AddrPort, count int) (clients []net.Conn) {
	t.Helper()
	for index := range count {
		clients = append(clients, dialEndpoint(t, endpoint))
		requireEcho(t, clients[index])
	}
	return clients
}

func requireClientResets(t *testing.T, clients []net.Conn, timeout time.Duration) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for index, conn := range clients {
		_ = conn.SetDeadline(deadline)
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("the read of client %d returned %v, expected ECONNRESET within %s", index, err, timeout)
		}
	}
}

func (m *gatewayMachine) disconnect(t *testing.T, c *harness.Cluster) {
	t.Helper()
	runScript(t, c, strconv.Itoa(os.Getpid()), "ip link set "+m.link+" nomaster")
}

func waitForProcessExit(t *testing.T, process *os.Process) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		if process.Signal(syscall.Signal(0)) == nil {
			return fmt.Errorf("process %d still runs", process.Pid)
		}
		return nil
	})
}

// The gateway has no backup, so each client needs the RST of its own socket's close.
func TestSecondSignalResetsEveryClient(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	_, machines, _, endpoints := startFleet(t, 1)
	clients := openIdleClients(t, endpoints[0], 4*idleClientCount)
	machines[0].sendSignal(t, syscall.SIGTERM)
	waitUntilClosed(t, endpoints[0])
	machines[0].sendSignal(t, syscall.SIGTERM)
	requireClientResets(t, clients, waitTimeout)
}

func TestUpgradedBackupResetsAReturningClient(t *testing.T) {
	testenv.RequireProgram(t, "nft")
	if !runInNamespace(t) {
		return
	}
	c, machines, _, endpoints := startFleet(t, 2)
	clients, self := openIdleClients(t, endpoints[0], 20), strconv.Itoa(os.Getpid())
	runScript(t, c, self, fmt.Sprintf("nft 'table ip cut { chain input { type filter hook input priority 0; ip saddr %s drop; }; }'", machines[0].publicAddress))
	machines[0].disconnect(t, c)
	waitForHolder(t, c, machines)
	previous := machines[1].process
	machines[1].startProcess(t, c, "gateway-1", "10.88.0.11", "--replace")
	waitForProcessExit(t, previous)
	runScript(t, c, self, "nft delete table ip cut")
	requireClientResets(t, clients, waitTimeout)
}

func TestBackupResetsClientsAfterADescriptorShortage(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	c, machines, _, endpoints := startFleet(t, 2)
	clients, pid := openIdleClients(t, endpoints[0], 20), machines[1].process.Pid
	var limit unix.Rlimit
	if err := errors.Join(unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &limit), unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: limit.Max}, nil)); err != nil {
		t.Fatal(err)
	}
	machines[0].disconnect(t, c)
	waitForHolder(t, c, machines)
	time.Sleep(200 * time.Millisecond) // The resetter starts right after the takeover.
	if err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, &limit, nil); err != nil {
		t.Fatal(err)
	}
	requireClientResets(t, clients, waitTimeout)
}

func TestLostNeighborsDelayNoOtherReset(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	c, machines, _, endpoints := startFleet(t, 2)
	self := strconv.Itoa(os.Getpid())
	const neighborCount = 4
	for index := range neighborCount {
		runScript(t, c, self, fmt.Sprintf("ip address add 10.88.0.%d/32 dev bridge0", 50+index))
		dialer := net.Dialer{KeepAlive: -1, LocalAddr: &net.TCPAddr{IP: net.IPv4(10, 88, 0, byte(50+index))}}
		for range 300 {
			conn, err := dialer.Dial("tcp4", endpoints[0].String())
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { conn.Close() })
		}
	}
	clients := openIdleClients(t, endpoints[0], 100)
	runScript(t, c, self, "ip address flush dev bridge0 to 10.88.0.48/29")
	machines[0].disconnect(t, c)
	requireClientResets(t, clients, resetTimeout)
}

func TestUpgradeFromAnotherPIDNamespaceIsRefused(t *testing.T) {
	testenv.RequireRoot(t)
	c, _, endpoints := startSimulatedFleet(t, 1)
	conn := waitForSession(t, endpoints[0])
	command := c.NewCommand("unshare", slices.Concat([]string{"--pid", "--kill-child", harness.GetBinary(t, "ovgated"), "gateway", "--replace", "--background"}, c.ListNodeFlags("gateway-0"))...)
	if _, err := harness.Run(command); err == nil || !strings.Contains(err.Error(), "different PID namespaces") {
		t.Errorf("the upgrade has the error %v, expected a refusal that names the PID namespaces", err)
	}
	requireEcho(t, conn)
}

func TestWaitingClientLeavesAPausedBackend(t *testing.T) {
	c, names := createSilentVMs(t, 1)
	c.StartLinuxEchoServer(names[0])
	c.RunSim("vm", "create", "paused")
	_, endpoints := publishService(t, c, "echo", echoPort, append(names, "paused"), 1, "--health-interval", "0")
	go func() { _, _ = c.Migrate("paused", time.Hour) }()
	harness.WaitUntil(t, waitTimeout, func() error {
		if listing := c.RunOvgate("vm", "list", "--output", "json"); strings.Count(listing, `"paused"`) < 2 {
			return fmt.Errorf("the VM is not paused: %s", listing)
		}
		return nil
	})
	conn := dialEndpoint(t, endpoints[0])
	time.Sleep(3 * time.Second) // The session leaves the silent backend after 2 s.
	c.RunSim("vm", "exec", names[0], "--", testenv.RequireProgram(t, "nft"), "delete table ip cut")
	if err := harness.CheckEcho(conn, waitTimeout); err != nil {
		t.Error(err)
	}
}
