package published

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func requireOutageSupport(t *testing.T) {
	t.Helper()
	testenv.RequireProgram(t, "nft")
	if _, err := os.Stat("/proc/sys/net/ipv4/tcp_rto_max_ms"); err != nil {
		t.Skip("the kernel cannot limit the retransmission timeout")
	}
}

func TestDownloadResumesAfterTheClientsOutage(t *testing.T) {
	requireOutageSupport(t)
	if !runInNamespace(t) {
		return
	}
	c := harness.Start(t, "--publish", "--controls", "1", "--gateways", "1")
	c.RunSim("vm", "create", "server")
	service, endpoints := publishService(t, c, "echo", echoPort, []string{"server"}, 1)
	conn, self := waitForSession(t, endpoints[0]), strconv.Itoa(os.Getpid())
	// Only segments with a payload are lost, so the client's own timer cannot end the wait.
	runScript(t, c, self, fmt.Sprintf(`nft 'table ip cut { chain input { type filter hook input priority 0; tcp sport %d ip length > 500 drop; }; }'`, service.Port))
	message := make([]byte, 1000)
	if _, err := conn.Write(message); err != nil {
		t.Fatal(err)
	}
	time.Sleep(15 * time.Second) // Without a limit, the retransmissions are at 13 and 27 s.
	runScript(t, c, self, "nft delete table ip cut")
	_ = conn.SetDeadline(time.Now().Add(resetTimeout))
	if _, err := io.ReadFull(conn, message); err != nil {
		t.Fatal(err)
	}
}

func TestFinAndBlockedDownloadResumeAfterTheClientsOutage(t *testing.T) {
	requireOutageSupport(t)
	if !runInNamespace(t) {
		return
	}
	c := harness.Start(t, "--publish", "--controls", "1", "--gateways", "1")
	c.RunSim("vm", "create", "server")
	_, endpoints := publishService(t, c, "echo", echoPort, []string{"server"}, 1)
	ending, blocked, self := dialEndpoint(t, endpoints[0]), dialEndpoint(t, endpoints[0]), strconv.Itoa(os.Getpid())
	const size = 1 << 20
	go func() { _, _ = blocked.Write(make([]byte, size)) }() // The read reports a failure.
	time.Sleep(2 * time.Second)
	// One client's window update is lost, and the FIN for the other one.
	runScript(t, c, self, fmt.Sprintf(`nft 'table ip cut { chain input { type filter hook input priority 0; ip daddr %s tcp sport %d drop; ip saddr %[1]s tcp dport %[3]d tcp flags & fin == fin drop; }; }'`,
		endpoints[0].Addr(), blocked.LocalAddr().(*net.TCPAddr).Port, ending.LocalAddr().(*net.TCPAddr).Port))
	// Without a limit, the kernel's timers expire at 13 and 27 s.
	if err := errors.Join(ending.CloseWrite(), blocked.SetReadDeadline(time.Now().Add(14*time.Second))); err != nil {
		t.Fatal(err)
	}
	readSize, _ := io.Copy(io.Discard, blocked)
	runScript(t, c, self, "nft delete table ip cut")
	deadline := time.Now().Add(8 * time.Second)
	_, _ = ending.SetReadDeadline(deadline), blocked.SetReadDeadline(deadline)
	var readers sync.WaitGroup
	readers.Go(func() {
		if _, err := io.ReadAll(ending); err != nil {
			t.Errorf("wait for the FIN: %v", err)
		}
	})
	if _, err := io.CopyN(io.Discard, blocked, size-readSize); err != nil {
		t.Errorf("read the rest of the download: %v", err)
	}
	readers.Wait()
}
