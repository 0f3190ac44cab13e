package published

import (
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netns"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// enterNamespace moves the test's goroutine to the network namespace of a process for the rest of the test.
func enterNamespace(t *testing.T, pid string) {
	t.Helper()
	runtime.LockOSThread()
	namespace, err := netns.GetFromPath("/proc/" + pid + "/ns/net")
	if err == nil {
		err = errors.Join(netns.Set(namespace), namespace.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
}

// The fleet has one backup, since a second one would receive no RST and so continue its tickles.
func TestTakeoverResetsClientsBehindMiddleboxes(t *testing.T) {
	testenv.RequireProgram(t, "nft")
	if !runInNamespace(t) {
		return
	}
	createBridge(t)
	c := harness.Start(t, "--publish", "--controls", "1", "--gateways", "2")
	c.RunSim("vm", "create", "server")
	machines := []gatewayMachine{startGatewayMachine(t, c, 0), startGatewayMachine(t, c, 1)}
	_, endpoints := publishService(t, c, "echo", echoPort, []string{"server"}, len(machines))
	createNamespace := func() string {
		return harness.StartProcess(t, c.NewCommand("unshare", "-n", "sh", "-c", "echo $$; exec sleep 1h"))
	}
	routerPID, clientPID := createNamespace(), createNamespace()
	runScript(t, c, strconv.Itoa(os.Getpid()), "ip link add router0 master bridge0 up type veth peer name eth0 netns "+routerPID)
	// By its port, a client has only masquerading, or also a firewall that drops or one that rejects.
	runScript(t, c, routerPID, fmt.Sprintf(`ip link set eth0 up; ip address add 10.88.0.2/24 dev eth0; sysctl -q net.ipv4.ip_forward=1
		ip link add eth1 up type veth peer name eth0 netns %s; ip address add 10.89.0.1/24 dev eth1
		nft 'table ip router { chain postrouting { type nat hook postrouting priority srcnat; oifname eth0 masquerade; }
		chain input { type filter hook input priority 0; tcp dport & 6 == 2 ct state invalid drop; tcp dport & 6 == 4 reject with tcp reset; }; }'`, clientPID))
	runScript(t, c, clientPID, "ip link set eth0 up; ip address add 10.89.0.2/24 dev eth0; ip route add default via 10.89.0.1")

	enterNamespace(t, clientPID)
	clients := make([]net.Conn, 200)
	for index := range clients {
		clients[index] = dialEndpoint(t, endpoints[0])
		requireEcho(t, clients[index])
	}
	deadline := time.Now().Add(resetTimeout)
	if err := machines[0].process.Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = machines[0].process.Signal(syscall.SIGCONT) }()
	for _, conn := range clients {
		_ = conn.SetDeadline(deadline)
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("the read of client %s returned %v, expected ECONNRESET within %s", conn.LocalAddr(), err, resetTimeout)
		}
	}
}
