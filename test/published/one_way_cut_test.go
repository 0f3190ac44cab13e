package published

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// waitForDNSAnswer waits until isOffered tells whether endpoint is in the answer of a service with at most three gateways.
func waitForDNSAnswer(t *testing.T, c *harness.Cluster, service publication, endpoint netip.AddrPort, isOffered bool) {
	t.Helper()
	nameServer := c.GetNode("control-0").Address
	harness.WaitUntil(t, waitTimeout, func() error {
		if answer, err := resolveEndpoints(nameServer, service); err != nil || slices.Contains(answer, endpoint) != isOffered {
			return errors.Join(err, fmt.Errorf("the DNS answer is %v, expected the presence of %s to be %t", answer, endpoint, isOffered))
		}
		return nil
	})
}

func requireResets(t *testing.T, deadline time.Time, clients ...net.Conn) {
	t.Helper()
	for _, conn := range clients {
		_ = conn.SetDeadline(deadline)
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("the read of client %s returned %v, expected ECONNRESET", conn.LocalAddr(), err)
		}
	}
}

// startSimulatedFleet returns the endpoints of an echo service, in the order of their gateways.
func startSimulatedFleet(t *testing.T, gatewayCount int) (*harness.Cluster, publication, []netip.AddrPort) {
	t.Helper()
	testenv.RequireRoot(t)
	t.Parallel()
	c := harness.Start(t, "--publish", "--controls", "1", "--gateways", fmt.Sprint(gatewayCount))
	c.RunSim("vm", "create", "server")
	service, endpoints := publishService(t, c, "echo", echoPort, []string{"server"}, gatewayCount)
	slices.Reverse(endpoints)
	return c, service, endpoints
}

func TestGatewayThatReachesNoBackupRefuses(t *testing.T) {
	c, service, endpoints := startSimulatedFleet(t, 3)
	conn := waitForSession(t, endpoints[0])
	c.RunSim("fault", "partition", "gateway-0", "gateway-1,gateway-2", "--one-way")
	waitForDNSAnswer(t, c, service, endpoints[0], false)
	if err := checkRefusal(net.Dialer{}, endpoints[0]); err != nil {
		t.Error(err)
	}
	harness.RequireEcho(t, conn)
	c.RunSim("fault", "heal")
	waitForSession(t, endpoints[0])
}

// Whichever two gateways are the backups at first, one of the cuts takes both.
func TestUnreachableBackupsAreReplaced(t *testing.T) {
	c, _, endpoints := startSimulatedFleet(t, 4)
	for _, unreachable := range []string{"gateway-1,gateway-2", "gateway-1,gateway-3", "gateway-2,gateway-3"} {
		c.RunSim("fault", "partition", "gateway-0", unreachable, "--one-way")
		waitForSession(t, endpoints[0])
		c.RunSim("fault", "heal")
	}
}

func TestUnheardBackupsKeepTheirLists(t *testing.T) {
	c, service, endpoints := startSimulatedFleet(t, 3)
	conn := waitForSession(t, endpoints[0])
	c.RunSim("fault", "partition", "gateway-1,gateway-2", "gateway-0", "--one-way")
	waitForDNSAnswer(t, c, service, endpoints[0], false)
	time.Sleep(15 * time.Second) // A backup discards a list that has had no update for this long.
	harness.RequireEcho(t, conn)
	pid, deadline := c.GetNode("gateway-0").PID, time.Now().Add(resetTimeout)
	if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }()
	requireResets(t, deadline, conn)
}
