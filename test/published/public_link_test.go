package published

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/test/harness"
)

// waitUntilPortsAreFree waits for the exit of the machine's process, whose metrics listener closes last.
func (m *gatewayMachine) waitUntilPortsAreFree(t *testing.T, c *harness.Cluster) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		if sockets := runScript(t, c, m.namespacePID, "ss -Hltun"); sockets != "" {
			return fmt.Errorf("the machine has the sockets %s", sockets)
		}
		return nil
	})
}

// restartOnOwnLink gives gateway-0 a public interface without an address. The bridge reaches it through public0.
func restartOnOwnLink(t *testing.T, c *harness.Cluster, m *gatewayMachine) {
	t.Helper()
	runScript(t, c, strconv.Itoa(os.Getpid()), "ip link add public0 master bridge0 up type veth peer name eth1 netns "+m.namespacePID)
	runScript(t, c, m.namespacePID, "ip link set eth1 up; ip route add 198.51.100.0/24 dev eth1")
	m.sendSignal(t, syscall.SIGTERM)
	m.waitUntilPortsAreFree(t, c)
	m.startProcess(t, c, "gateway-0", "10.88.0.10", "--public-interface", "eth1")
}

func TestGatewayWithoutItsLinkLeavesDNS(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	c, machines, service, endpoints := startFleet(t, 2)
	restartOnOwnLink(t, c, &machines[0])
	for _, fault := range []struct{ namespacePID, link string }{{strconv.Itoa(os.Getpid()), "public0"}, {machines[0].namespacePID, "eth1"}} {
		waitForSession(t, endpoints[0])
		waitForDNSAnswer(t, c, service, endpoints[0], true)
		runScript(t, c, fault.namespacePID, "ip link set "+fault.link+" down")
		waitForDNSAnswer(t, c, service, endpoints[0], false)
		runScript(t, c, fault.namespacePID, "ip link set "+fault.link+" up")
	}
	waitForDNSAnswer(t, c, service, endpoints[0], true)
}

func TestExitKeepsThePublicRoutes(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	c, machines, _, endpoints := startFleet(t, 1)
	m := &machines[0]
	restartOnOwnLink(t, c, m)
	waitForSession(t, endpoints[0]).Close()
	m.sendSignal(t, syscall.SIGTERM)
	m.waitUntilPortsAreFree(t, c)
	if routes := runScript(t, c, m.namespacePID, "ip route show dev eth1"); !strings.Contains(routes, "198.51.100.0/24") {
		t.Errorf("eth1 has the routes %q, expected 198.51.100.0/24", routes)
	}
}

func TestAddressOutlastsTheDescriptorLimit(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	c, machines, _, endpoints := startFleet(t, 1)
	conn := waitForSession(t, endpoints[0])
	if err := unix.Prlimit(machines[0].process.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: 1024}, nil); err != nil {
		t.Fatal(err)
	}
	time.Sleep(5 * time.Second) // The address has a lifetime of 3 s.
	if addresses := runScript(t, c, machines[0].namespacePID, "ip -4 address"); !strings.Contains(addresses, machines[0].publicAddress+"/") {
		t.Fatalf("the public address has expired:\n%s", addresses)
	}
	harness.RequireEcho(t, conn)
}
