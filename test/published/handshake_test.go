package published

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// A firewall drops the client's ACK, so that the gateway's half of the handshake is incomplete when
// the listener closes. The client is connected, and waits for a greeting.
func TestClosedListenerResetsIncompleteHandshakes(t *testing.T) {
	testenv.RequireProgram(t, "nft")
	if !runInNamespace(t) {
		return
	}
	cluster := harness.Start(t, "--publish", "--controls", "1", "--gateways", "1")
	cluster.RunSim("vm", "create", "server")
	for _, command := range [][]string{{"service", "unpublish", "unpublish"}, {"gateway", "drain", "gateway-0"}} {
		t.Run(command[1], func(t *testing.T) {
			c, namespacePID := cluster.WithTest(t), strconv.Itoa(os.Getpid())
			_, endpoints := publishService(t, c, command[1], echoPort, []string{"server"}, 1)
			established := dialEndpoint(t, endpoints[0])
			requireEcho(t, established)
			runScript(t, c, namespacePID, fmt.Sprintf("nft 'table ip handshake { chain input { type filter hook input priority 0; tcp dport %d tcp flags == ack drop; }; }'", endpoints[0].Port()))
			incomplete := dialEndpoint(t, endpoints[0])
			c.RunOvgate(command...)
			harness.WaitUntil(t, waitTimeout, func() error {
				if listeners := runScript(t, c, namespacePID, fmt.Sprint("ss -Htln src ", endpoints[0])); listeners != "" {
					return fmt.Errorf("the listener is open: %s", listeners)
				}
				return nil
			})
			runScript(t, c, namespacePID, "nft delete table ip handshake")
			_ = incomplete.SetDeadline(time.Now().Add(resetTimeout))
			if _, err := incomplete.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
				t.Errorf("Read returned %v, expected ECONNRESET", err)
			}
			requireEcho(t, established)
		})
	}
}
