package published

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/testenv"
	"github.com/ovgate/ovgate/test/harness"
)

func TestDownloadResumesAfterTheClientsOutage(t *testing.T) {
	testenv.RequireProgram(t, "nft")
	if _, err := os.Stat("/proc/sys/net/ipv4/tcp_rto_max_ms"); err != nil {
		t.Skip("the kernel cannot limit the retransmission timeout")
	}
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
