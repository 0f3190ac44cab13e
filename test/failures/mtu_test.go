package failures

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
)

// largeMessageSize takes several full segments, and fits in a session's buffers.
const largeMessageSize = 20000

type transferFunction func(*duplex.Session, int, time.Duration) error

var transferDirections = map[string]transferFunction{"upload": (*duplex.Session).Upload, "download": (*duplex.Session).Download}

func requireTransfer(t *testing.T, situation string, session *duplex.Session, transfer transferFunction, size int) {
	t.Helper()
	start := time.Now()
	if err := transfer(session, size, stallLimit); err != nil {
		t.Fatalf("%s: %v", situation, err)
	}
	t.Logf("%s: %d bytes took %s", situation, size, time.Since(start).Round(100*time.Microsecond))
}

func TestSessionsFollowThePathMTU(t *testing.T) {
	t.Parallel()
	for direction, transfer := range transferDirections {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1")
			session := fleet.Guest.Open(fleet.Dialer)
			setMTU := func(mtu int) string {
				fleet.RunSim("fault", "network", "--delay", "1ms", "--mtu", strconv.Itoa(mtu))
				return fmt.Sprint(direction, " with MTU ", mtu)
			}
			requireTransfer(t, setMTU(1499), session, transfer, largeMessageSize)
			// No small segment follows this one, so its receiver sees no sign of the loss.
			requireTransfer(t, setMTU(1400), session, transfer, 1300)
			situation := setMTU(1280)
			fleet.RunSim("vm", "migrate", "web")
			requireTransfer(t, situation+" after a migration", session, transfer, largeMessageSize)
			requireTransfer(t, setMTU(900)+" on a new session", fleet.Guest.Open(fleet.Dialer), transfer, largeMessageSize)
			// Control messages fit too: a migration, a verdict, and the introductions of a new incarnation.
			fleet.RunSim("vm", "migrate", "web")
			sessions := []*duplex.Session{session}
			duplex.RequireExchange(t, sessions...)
			requireGatewayLoss(t, sessions, injectFault(fleet, sessions, gatewayFaults["killed"]...))
			fleet.RunSim("node", "start", victim)
			requireTransfer(t, "new gateway", fleet.Guest.Open(fleet.Dialer), transfer, largeMessageSize)
		})
	}
}

// The kernel refuses a datagram above its interface's MTU, and a router answers one with ICMP "fragmentation needed".
func TestSmallMTUOnRealLinks(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t)
	session := bed.guest.OpenThrough(bed.newClient(client.Options{}), victim)
	requireBothDirections := func(situation string) {
		for direction, transfer := range transferDirections {
			requireTransfer(t, direction+" "+situation, session, transfer, largeMessageSize)
		}
	}
	bed.run(victim, "ip link set eth0 mtu 1450")
	requireBothDirections("with a smaller interface at the gateway")
	bed.run("host-0", "ip link set eth0 mtu 1400")
	requireBothDirections("with a smaller interface at the host")

	// The client's machine becomes a router between the two.
	router, gateway, host := machineAddresses["client"], machineAddresses[victim], machineAddresses["host-0"]
	bed.run("client", "sysctl -q net.ipv4.ip_forward=1 net.ipv4.conf.all.send_redirects=0 net.ipv4.conf.eth0.send_redirects=0",
		"ip route add "+gateway+" dev eth0 mtu lock 1200", "ip route add "+host+" dev eth0 mtu lock 1200")
	bed.run(victim, "ip route add "+host+" via "+router)
	bed.run("host-0", "ip route add "+gateway+" via "+router)
	requireBothDirections("through a router")
	duplex.RequireClose(t, session)
}
