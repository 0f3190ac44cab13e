package published

import (
	"net"
	"net/netip"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/testenv"
)

func openSessions(t *testing.T, endpoint netip.AddrPort) []net.Conn {
	t.Helper()
	clients := make([]net.Conn, 20)
	for index := range clients {
		clients[index] = waitForSession(t, endpoint)
	}
	time.Sleep(300 * time.Millisecond) // A handshake waits for one backup, and the other's update follows within 50 ms.
	return clients
}

func TestTakeoverBehindStrictConnectionTracking(t *testing.T) {
	testenv.RequireProgram(t, "nft")
	if !runInNamespace(t) {
		return
	}
	c, machines, _, endpoints := startFleet(t, 2)
	runScript(t, c, machines[1].namespacePID, `nft 'table ip filter { chain input { type filter hook input priority 0; tcp dport 20000-32767 ct state invalid drop; }; }'
		sysctl -q net.netfilter.nf_conntrack_tcp_loose=0`)
	clients, deadline := openSessions(t, endpoints[0]), time.Now().Add(resetTimeout)
	runScript(t, c, strconv.Itoa(os.Getpid()), "ip link set "+machines[0].link+" nomaster")
	requireResets(t, deadline, clients...)
}

// Either backup may be the first one, so each test loses one of them just before the verdict.
func testSecondLoss(t *testing.T, backupIndex int) {
	if !runInNamespace(t) {
		return
	}
	c, machines, _, endpoints := startFleet(t, 3)
	clients, deadline := openSessions(t, endpoints[0]), time.Now().Add(resetTimeout)
	runScript(t, c, strconv.Itoa(os.Getpid()), "ip link set "+machines[0].link+" nomaster; sleep 2.7; ip link set "+machines[backupIndex].link+" nomaster")
	requireResets(t, deadline, clients...)
}

func TestResetsOutlastTheLossOfBackup1(t *testing.T) { testSecondLoss(t, 1) }

func TestResetsOutlastTheLossOfBackup2(t *testing.T) { testSecondLoss(t, 2) }
