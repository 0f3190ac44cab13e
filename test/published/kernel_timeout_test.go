package published

import (
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const blockedDownloadSize = 1 << 20

// startEchoSession returns a session, and a function that runs a script in the test's network namespace.
func startEchoSession(t *testing.T, flags ...string) (*harness.Cluster, *net.TCPConn, func(script string)) {
	c := harness.Start(t, append([]string{"--publish", "--controls", "1", "--gateways", "1", "--hosts", "1"}, flags...)...)
	c.RunSim("vm", "create", "server")
	_, endpoints := publishService(t, c, "echo", echoPort, []string{"server"}, 1)
	conn := waitForSession(t, endpoints[0]).(*net.TCPConn)
	_ = conn.SetDeadline(time.Now().Add(2 * time.Minute))
	return c, conn, func(script string) {
		runScript(t, c, strconv.Itoa(os.Getpid()), fmt.Sprintf("port=%d; %s", endpoints[0].Port(), script))
	}
}

func requestDownload(t *testing.T, conn net.Conn, size int) {
	t.Helper()
	if _, err := conn.Write(make([]byte, size)); err != nil {
		t.Fatal(err)
	}
}

func requireDownload(t *testing.T, conn net.Conn, size int64) {
	t.Helper()
	if count, err := io.CopyN(io.Discard, conn, size); err != nil {
		t.Fatalf("read %d of %d bytes: %v", count, size, err)
	}
}

// fullQueueScript makes the interface refuse the segments from $port. Linux aborts such a connection after 8 s.
const fullQueueScript = `tc qdisc add dev lo root handle 1: htb; tc class add dev lo parent 1: classid 1:1 htb rate 1mbit
	tc qdisc add dev lo parent 1:1 pfifo limit 0; tc filter add dev lo parent 1: u32 match ip protocol 6 0xff match ip sport $port 0xffff flowid 1:1`

func TestSessionOutlastsAFullInterfaceQueue(t *testing.T) {
	testenv.RequireProgram(t, "tc")
	testenv.RequireProgram(t, "nft")
	if !runInNamespace(t) {
		return
	}
	_, conn, run := startEchoSession(t)
	run(fullQueueScript)
	requestDownload(t, conn, 1)
	run(`nft "table ip cut { chain output { type filter hook output priority 0; tcp dport $port tcp flags & psh == psh drop; }; }"`) // A retransmission would count as an answer.
	time.Sleep(15 * time.Second)
	run("tc qdisc del dev lo root; nft delete table ip cut")
	requireDownload(t, conn, 1)
}

const dropOutputScript = `nft "table ip cut { chain input { type filter hook input priority 0; tcp sport $port drop; }; }"`

func TestOutageBehindAZeroWindowEndsOnlyAtTheClientTimeout(t *testing.T) {
	testenv.RequireProgram(t, "nft")
	if !runInNamespace(t) {
		return
	}
	const clientTimeout = 30 * time.Second
	c, conn, run := startEchoSession(t, "--client-timeout", clientTimeout.String())
	run("echo 4 > /proc/sys/net/ipv4/tcp_retries2") // The kernel's limit falls from 15 min to at most 17 s.
	requestDownload(t, conn, blockedDownloadSize)
	time.Sleep(2 * time.Second)
	start := time.Now()
	run(dropOutputScript)
	time.Sleep(time.Until(start.Add(20 * time.Second)))
	if count := len(c.ListSessions()); count != 1 && time.Since(start) < clientTimeout {
		t.Fatalf("the gateway has %d sessions before the client timeout, expected 1", count)
	}
	time.Sleep(time.Until(start.Add(clientTimeout)))
	waitForSessionCount(t, c, 0)
}

func TestHalfClosedDownloadResumesAfterALostWindowUpdate(t *testing.T) {
	requireOutageSupport(t)
	if !runInNamespace(t) {
		return
	}
	_, conn, run := startEchoSession(t)
	requestDownload(t, conn, blockedDownloadSize)
	_ = conn.CloseWrite() // The read reports a failure.
	time.Sleep(2 * time.Second)
	run(`nft "table ip cut { chain input { type filter hook input priority 0; tcp dport $port drop; }; }"`)
	_ = conn.SetReadDeadline(time.Now().Add(14 * time.Second)) // The kernel's probes are at 13 and 27 s.
	readSize, _ := io.Copy(io.Discard, conn)
	run("nft delete table ip cut")
	_ = conn.SetReadDeadline(time.Now().Add(8 * time.Second))
	requireDownload(t, conn, blockedDownloadSize-readSize)
}
