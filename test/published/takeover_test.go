package published

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	// namespaceVariable is set in the copy of the test binary that has its own network namespace.
	namespaceVariable = "OVGATE_TEST_IN_NAMESPACE"
	idleClientCount   = 1000
	resetTimeout      = 5 * time.Second
	// dialerCount clients open up to maxDialCount connections each through a failure.
	dialerCount, maxDialCount = 8, 250
	dialTimeout               = 300 * time.Millisecond
	// controlClusterPort is the port of a simulated control node's --cluster-listen.
	controlClusterPort = 10403
)

// gatewayMachine is a network namespace on the bridge, with a real ovgated.
type gatewayMachine struct {
	link, namespacePID string
	publicAddress      string
	process            *os.Process
}

func runScript(t *testing.T, c *harness.Cluster, namespacePID, script string) string {
	t.Helper()
	output, err := harness.Run(c.NewCommand("nsenter", "-n", "-t", namespacePID, "sh", "-ec", script))
	if err != nil {
		t.Fatal(err)
	}
	return output
}

// startGatewayMachine replaces a simulated gateway. The machine routes to the cluster's loopback addresses over the bridge.
func startGatewayMachine(t *testing.T, c *harness.Cluster, index int, flags ...string) gatewayMachine {
	t.Helper()
	name, address := fmt.Sprint("gateway-", index), fmt.Sprint("10.88.0.", 10+index)
	if err := syscall.Kill(c.GetNode(name).PID, syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	m := gatewayMachine{link: fmt.Sprint("veth", index), publicAddress: fmt.Sprint("10.88.0.", 100+index)}
	m.namespacePID = harness.StartProcess(t, c.NewCommand("unshare", "-n", "sh", "-c", "echo $$; exec sleep 1h"))
	runScript(t, c, strconv.Itoa(os.Getpid()), fmt.Sprintf("ip link add %s master bridge0 up type veth peer name eth0 netns %s", m.link, m.namespacePID))
	runScript(t, c, m.namespacePID, "ip link set lo up; ip address flush dev lo; sysctl -q net.ipv4.conf.all.route_localnet=1; ip link set eth0 up; ip address add "+address+"/24 dev eth0; ip route add default via 10.88.0.1")
	m.startProcess(t, c, name, address, flags...)
	return m
}

func (m *gatewayMachine) startProcess(t *testing.T, c *harness.Cluster, name, address string, flags ...string) {
	t.Helper()
	command := c.NewCommand("nsenter", "-n", "-t", m.namespacePID, "sh", "-c", `echo $$; exec "$@"`, "sh", harness.GetBinary(t, "ovgated"), "gateway",
		"--credentials", filepath.Join(c.Directory, "credentials", "nodes", name), "--controls", fmt.Sprint(c.GetNode("control-0").Address, ":", controlClusterPort),
		"--listen", address+":7450", "--cluster-listen", address+":7460", "--metrics-listen", address+":7440", "--loops", "1",
		"--public-address", m.publicAddress, "--public-interface", "eth0")
	command.Args = append(command.Args, flags...)
	pid, _ := strconv.Atoi(harness.StartProcess(t, command))
	m.process, _ = os.FindProcess(pid)
}

// runInNamespace runs the test again in a new network namespace, and returns true in that copy.
func runInNamespace(t *testing.T) (isInNamespace bool) {
	t.Helper()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "ip")
	t.Parallel()
	command := exec.CommandContext(t.Context(), "ip", "link", "set", "lo", "up")
	if isInNamespace = os.Getenv(namespaceVariable) != ""; !isInNamespace {
		command = exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
		command.Env = append(os.Environ(), namespaceVariable+"=1")
		command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	}
	output, err := command.CombinedOutput()
	if t.Logf("%s", output); err != nil {
		t.Fatal(err)
	}
	return isInNamespace
}

// startDialing opens connections that send nothing, and returns once each dialer is under way.
// stopDialing returns those whose connect has succeeded.
func startDialing(t *testing.T, endpoint netip.AddrPort) (stopDialing func() []net.Conn) {
	var started, dialers sync.WaitGroup
	var isStopped atomic.Bool
	connections := make([][]net.Conn, dialerCount)
	for index := range connections {
		started.Add(1)
		dialers.Go(func() {
			for dialCount := 0; dialCount < maxDialCount && !isStopped.Load(); dialCount++ {
				if conn, err := (&net.Dialer{KeepAlive: -1, Timeout: dialTimeout}).Dial("tcp4", endpoint.String()); err == nil {
					t.Cleanup(func() { conn.Close() })
					connections[index] = append(connections[index], conn)
				}
				if dialCount == maxDialCount/10 {
					started.Done()
				}
				time.Sleep(100 * time.Microsecond)
			}
		})
	}
	started.Wait()
	return func() []net.Conn {
		isStopped.Store(true)
		dialers.Wait()
		return slices.Concat(connections...)
	}
}

func createBridge(t *testing.T) {
	t.Helper()
	if _, err := harness.Run(exec.Command("sh", "-ec", `ip link add bridge0 address 02:00:00:00:00:01 up type bridge; ip address add 10.88.0.1/24 dev bridge0
		sysctl -q net.ipv4.conf.all.route_localnet=1 net.ipv4.conf.all.arp_announce=2`)); err != nil {
		t.Fatal(err)
	}
}

func TestTakeover(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	createBridge(t)
	c := harness.Start(t, "--publish", "--controls", "1", "--gateways", "4")
	c.RunSim("vm", "create", "server")
	// Half of the clients, by their port, are behind a stateful firewall.
	runScript(t, c, strconv.Itoa(os.Getpid()), testenv.RequireProgram(t, "nft")+
		` 'table ip filter { chain input { type filter hook input priority 0; iifname bridge0 tcp dport & 2 == 2 ct state invalid drop; }; }'`)
	var machines []gatewayMachine
	for index := range 4 {
		machines = append(machines, startGatewayMachine(t, c, index))
	}
	_, endpoints := publishService(t, c, "echo", echoPort, []string{"server"}, len(machines))
	clients := make([][]net.Conn, len(machines))
	for index, endpoint := range endpoints {
		for range idleClientCount {
			clients[index] = append(clients[index], dialEndpoint(t, endpoint))
			requireEcho(t, clients[index][len(clients[index])-1])
		}
	}
	signalProcess := func(m gatewayMachine, signal syscall.Signal) {
		if err := m.process.Signal(signal); err != nil {
			t.Fatal(err)
		}
	}
	if err := syscall.Kill(c.GetNode("control-0").PID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	signalProcess(machines[3], syscall.SIGSTOP)
	time.Sleep(time.Second) // This freeze must end no session.
	signalProcess(machines[3], syscall.SIGCONT)

	// Each failure also takes a backup from the gateways that fail later.
	for index, failure := range []string{"killed", "frozen", "lost"} {
		m, stopDialing := machines[index], startDialing(t, endpoints[index])
		start := time.Now()
		switch failure {
		case "killed":
			signalProcess(m, syscall.SIGKILL)
		case "frozen":
			signalProcess(m, syscall.SIGSTOP)
		case "lost":
			runScript(t, c, strconv.Itoa(os.Getpid()), "ip link set "+m.link+" nomaster")
		}
		time.Sleep(dialTimeout)
		clients[index] = append(clients[index], stopDialing()...)
		for clientIndex, conn := range clients[index] {
			_ = conn.SetDeadline(start.Add(resetTimeout))
			if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
				t.Fatalf("%s gateway: the read of idle client %d of %d returned %v, expected ECONNRESET within %s", failure, clientIndex, len(clients[index]), err, resetTimeout)
			}
		}
		t.Logf("%s gateway: %d idle clients were reset after %s", failure, len(clients[index]), time.Since(start).Round(time.Millisecond))
		checkTakeover := func() error { return checkSingleHolder(t, c, machines, index, endpoints[index]) }
		harness.WaitUntil(t, waitTimeout, checkTakeover)
		if failure == "frozen" {
			signalProcess(m, syscall.SIGCONT)
			time.Sleep(time.Second)
			if err := checkTakeover(); err != nil {
				t.Fatalf("after the dead incarnation woke up: %v", err)
			}
		}
	}
	for _, conn := range clients[3] {
		requireEcho(t, conn)
	}
}

// checkSingleHolder expects the address of a failed machine on exactly one other machine, which refuses new connections.
func checkSingleHolder(t *testing.T, c *harness.Cluster, machines []gatewayMachine, failedIndex int, endpoint netip.AddrPort) error {
	var holders []int
	for index, m := range machines {
		if strings.Contains(runScript(t, c, m.namespacePID, "ip -4 address"), machines[failedIndex].publicAddress+"/") {
			holders = append(holders, index)
		}
	}
	if len(holders) != 1 || holders[0] == failedIndex {
		return fmt.Errorf("gateways %v have the address of gateway %d, expected one survivor", holders, failedIndex)
	}
	return checkRefusal(net.Dialer{}, endpoint)
}
