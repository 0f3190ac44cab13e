package published

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// replaceProcess starts a successor on the machine with index, and returns once it has a session.
func (m *gatewayMachine) replaceProcess(t *testing.T, c *harness.Cluster, index int, flags ...string) {
	t.Helper()
	name := fmt.Sprint("gateway-", index)
	m.startProcess(t, c, name, fmt.Sprint("10.88.0.", 10+index), append(flags, "--replace")...)
	harness.WaitUntil(t, waitTimeout, func() error {
		for _, session := range c.ListSessions() {
			if session.Gateway == name && session.TransferCount > 0 {
				return nil
			}
		}
		return errors.New("no session has moved")
	})
}

// Machine 0 is upgraded and then frozen. Machine 1 is lost while both its processes have sessions.
func TestUpgradeInPlaceKeepsTheAddressAndTheBackups(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	createBridge(t)
	c := harness.Start(t, "--publish", "--controls", "1", "--gateways", "4")
	c.RunSim("vm", "create", "server")
	var machines []gatewayMachine
	for index := range 4 {
		machines = append(machines, startGatewayMachine(t, c, index))
	}
	_, endpoints := publishService(t, c, "echo", echoPort, []string{"server"}, len(machines))
	clients := make([][]net.Conn, 2)
	for index := range clients {
		for range 200 {
			clients[index] = append(clients[index], dialEndpoint(t, endpoints[index]))
			requireEcho(t, clients[index][len(clients[index])-1])
		}
	}
	getEventPath := func(index int) string { return filepath.Join(c.Directory, fmt.Sprint("addresses-", index)) }
	for index, m := range machines {
		harness.StartProcess(t, c.NewCommand("nsenter", "-n", "-t", m.namespacePID, "sh", "-c", `echo; exec ip -4 -oneline monitor address > "$0"`, getEventPath(index)))
	}
	countEvents := func(index int, prefix string) (count int) {
		events, _ := os.ReadFile(getEventPath(index))
		for line := range strings.Lines(string(events)) {
			if strings.HasPrefix(line, prefix) && strings.Contains(line, machines[0].publicAddress+"/") {
				count++
			}
		}
		return count
	}
	waitForRenewals := func(count int) {
		count += countEvents(0, "")
		harness.WaitUntil(t, waitTimeout, func() error {
			if countEvents(0, "") < count {
				return errors.New("the address is not renewed")
			}
			return nil
		})
	}
	waitForRenewals(1)
	first := machines[0].process
	machines[0].replaceProcess(t, c, 0)
	harness.WaitUntil(t, waitTimeout, func() error {
		if first.Signal(syscall.Signal(0)) == nil {
			return errors.New("the first process still runs")
		}
		return nil
	})
	waitForRenewals(3)
	if deletions, others := countEvents(0, "Deleted"), countEvents(1, "")+countEvents(2, "")+countEvents(3, ""); deletions+others > 0 {
		t.Errorf("the address was deleted %d times, and added to other machines %d times, expected neither", deletions, others)
	}
	requireResets := func(failure string, clients []net.Conn, fail func()) {
		for _, conn := range clients {
			requireEcho(t, conn)
		}
		start := time.Now()
		fail()
		for index, conn := range clients {
			_ = conn.SetDeadline(start.Add(resetTimeout))
			if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
				t.Fatalf("%s: the read of client %d returned %v, expected ECONNRESET within %s", failure, index, err, resetTimeout)
			}
		}
		t.Logf("%s: the clients were reset after %s", failure, time.Since(start).Round(time.Millisecond))
	}
	requireResets("frozen successor", clients[0], func() { _ = machines[0].process.Signal(syscall.SIGSTOP) })

	// A session that waits for a paused VM keeps the first process.
	c.RunSim("vm", "create", "paused")
	_, pausedEndpoints := publishService(t, c, "paused", echoPort, []string{"paused"}, len(machines)-1)
	go func() { _, _ = c.Migrate("paused", time.Hour) }()
	harness.WaitUntil(t, waitTimeout, func() error {
		if listing := c.RunOvgate("vm", "list", "--output", "json"); strings.Count(listing, `"paused"`) < 2 {
			return fmt.Errorf("the VM is not paused: %s", listing)
		}
		return nil
	})
	connecting := dialEndpoint(t, pausedEndpoints[0])
	machines[1].replaceProcess(t, c, 1)
	requireResets("lost machine", clients[1], func() {
		_ = connecting.SetDeadline(time.Now().Add(resetTimeout))
		runScript(t, c, strconv.Itoa(os.Getpid()), "ip link set "+machines[1].link+" nomaster")
	})
	if _, err := connecting.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the read of the first process's client returned %v, expected ECONNRESET within %s", err, resetTimeout)
	}
}

// The stores of published sessions take a Unix socket, but their commits need the new cluster port.
func TestUpgradeInPlaceIsRefusedIfAFirewallBlocksTheNewTCPPort(t *testing.T) {
	testenv.RequireProgram(t, "nft")
	if !runInNamespace(t) {
		return
	}
	c := harness.Start(t, "--publish", "--controls", "1", "--gateways", "1")
	c.RunSim("vm", "create", "server")
	_, endpoints := publishService(t, c, "echo", echoPort, []string{"server"}, 1)
	conn := dialEndpoint(t, endpoints[0])
	requireEcho(t, conn)
	cluster := netip.MustParseAddrPort(c.GetNodeFlag("gateway-0", "cluster-listen"))
	runScript(t, c, strconv.Itoa(os.Getpid()), fmt.Sprintf(
		"nft 'add table ip test; add chain ip test input { type filter hook input priority 0; }; add rule ip test input ip daddr %s tcp dport %d drop'", cluster.Addr(), cluster.Port()+30))
	command := c.NewCommand(harness.GetBinary(t, "ovgated"), slices.Concat([]string{"gateway", "--replace", "--background"}, c.ListNodeFlags("gateway-0"))...)
	if _, err := harness.Run(command); err == nil || !strings.Contains(err.Error(), "a firewall must pass it") {
		t.Errorf("the upgrade has the error %v, expected a refusal that names the firewall", err)
	}
	requireEcho(t, conn)
}
