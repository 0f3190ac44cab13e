package published

import (
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/sim/delaylink"
	"github.com/ovgate/ovgate/test/harness"
)

// The main goroutine keeps the main thread, whose network namespace os.Getpid names for runScript. A goroutine
// that enters another namespace could otherwise run on that thread.
func init() { runtime.LockOSThread() }

// dialFromAfar opens count connections from the namespace of runFromAfar.
func dialFromAfar(t *testing.T, c *harness.Cluster, endpoint netip.AddrPort, count int) (clients []net.Conn) {
	runFromAfar(t, c, func() {
		for range count {
			clients = append(clients, dialEndpoint(t, endpoint))
		}
	})
	return clients
}

// runFromAfar calls dial in a namespace behind a link with a round trip of 80 ms.
func runFromAfar(t *testing.T, c *harness.Cluster, dial func()) {
	const deviceSetup = "ip link set wan txqueuelen 20000 up; sysctl -q net.ipv4.conf.wan.route_localnet=1; ip address add dev wan "
	near, err := delaylink.CreateDevice("wan")
	if err != nil {
		t.Fatal(err)
	}
	runScript(t, c, strconv.Itoa(os.Getpid()), deviceSetup+"192.0.2.1/24")
	var dialer sync.WaitGroup
	dialer.Go(func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		unshareErr := unix.Unshare(unix.CLONE_NEWNET)
		far, err := delaylink.CreateDevice("wan")
		if err = errors.Join(unshareErr, err); err != nil {
			t.Error(err)
			return
		}
		closeLink := delaylink.Join(near, far, 80*time.Millisecond)
		t.Cleanup(func() { _ = closeLink() })
		runScript(t, c, strconv.Itoa(unix.Gettid()), deviceSetup+"192.0.2.2/24; ip route add default via 192.0.2.1")
		dial()
	})
	if dialer.Wait(); t.Failed() {
		t.FailNow()
	}
}

// getSendWindow returns the window that the gateway has advertised to conn.
func getSendWindow(t *testing.T, conn net.Conn) int {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	var info *unix.TCPInfo
	if err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.SOL_TCP, unix.TCP_INFO)
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return int(info.Snd_wnd)
}

// The clients open large windows, leave them idle, and fill them with small segments during a pause.
func checkLargeWindowsThroughAPause(t *testing.T, clientCount int, flags ...string) {
	if !runInNamespace(t) {
		return
	}
	c := harness.Start(t, append([]string{"--publish", "--controls", "1", "--gateways", "1"}, flags...)...)
	c.RunSim("vm", "create", "server")
	_, endpoints := publishService(t, c, "echo", echoPort, []string{"server"}, 1)
	clients := dialFromAfar(t, c, endpoints[0], clientCount)
	data := make([]byte, 6<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	// The first client gets its window before the others take their parts of the budget.
	writePattern{messageSize: len(data)}.checkEcho(t, clients[0], data[:2<<20])
	var senders sync.WaitGroup
	for _, conn := range clients[1:] {
		senders.Go(func() { writePattern{messageSize: len(data)}.checkEcho(t, conn, data[:2<<20]) })
	}
	senders.Wait()
	window := getSendWindow(t, clients[0])
	if t.Logf("the first client's window is %d bytes", window); window < 256<<10 {
		t.Error("expected at least 256 KiB")
	}
	time.Sleep(3 * time.Second)
	for index, conn := range clients {
		messageSize := []int{330, 20, 1000, 64 << 10}[index%4]
		senders.Go(func() {
			time.Sleep(500 * time.Millisecond)
			writePattern{messageSize: messageSize, interval: 200 * time.Microsecond}.checkEcho(t, conn, data[:min(len(data), 4000*messageSize)])
		})
	}
	c.RequireMigration("server", 5*time.Second)
	senders.Wait()
	if count := countQueueDrops(t, c); count != 0 {
		t.Errorf("TCPRcvQDrop is %d, expected 0", count)
	}
}

func TestLargeWindowDropsNoAdvertisedBytes(t *testing.T) { checkLargeWindowsThroughAPause(t, 4) }

func TestLargeWindowWithASpentBudgetDropsNoAdvertisedBytes(t *testing.T) {
	checkLargeWindowsThroughAPause(t, 12, "--gateway-flag=--memory-mib=256")
}
