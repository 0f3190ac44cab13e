package published

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// The namespace answers every SYN with a cookie, as a listener with a full SYN queue does.
func TestConnectionsFromSYNCookies(t *testing.T) {
	testenv.RequireProgram(t, "nft")
	if !runInNamespace(t) {
		return
	}
	cluster, namespacePID := harness.Start(t, "--publish", "--controls", "1", "--gateways", "1"), strconv.Itoa(os.Getpid())
	cluster.RunSim("vm", "create", "server")
	runScript(t, cluster, namespacePID, "sysctl -q net.ipv4.tcp_syncookies=2")
	dropSegments := func(c *harness.Cluster, match string) {
		runScript(t, c, namespacePID, fmt.Sprintf("nft 'table ip loss { chain input { type filter hook input priority 0; %s drop; }; }'", match))
	}
	t.Run("a lost ACK delays only the greeting", func(t *testing.T) {
		c := cluster.WithTest(t)
		_, endpoints := publishService(t, c, "greeting", greetingPort, []string{"server"}, 1)
		dropSegments(c, fmt.Sprintf("tcp dport %d tcp flags == ack", endpoints[0].Port()))
		conn := dialEndpoint(t, endpoints[0])
		runScript(t, c, namespacePID, "nft delete table ip loss")
		readBackendName(t, conn)
	})
	t.Run("a lost RST opens no second session", func(t *testing.T) {
		c := cluster.WithTest(t)
		_, endpoints := publishService(t, c, "echo", echoPort, []string{"server"}, 1)
		conn := dialEndpoint(t, endpoints[0])
		var sessions []harness.Session
		harness.WaitUntil(t, waitTimeout, func() error {
			if sessions = slices.DeleteFunc(c.ListSessions(), func(session harness.Session) bool { return session.Port != echoPort }); len(sessions) == 0 {
				return errors.New("the session is not listed")
			}
			return nil
		})
		dropSegments(c, fmt.Sprintf("tcp sport %d", endpoints[0].Port()))
		c.RunOvgate("session", "delete", sessions[0].ID)
		harness.WaitUntil(t, waitTimeout, func() error {
			if sockets := runScript(t, c, namespacePID, fmt.Sprint("ss -Htn src ", endpoints[0])); sockets != "" {
				return fmt.Errorf("the gateway has its socket: %s", sockets)
			}
			return nil
		})
		runScript(t, c, namespacePID, "nft delete table ip loss")
		if _, err := conn.Write([]byte("ping")); err != nil {
			t.Fatal(err)
		}
		if count, err := conn.Read(make([]byte, 4)); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("Read returned %d bytes and %v, expected ECONNRESET", count, err)
		}
		requireEcho(t, dialEndpoint(t, endpoints[0]))
	})
	t.Run("a lost request is retransmitted", func(t *testing.T) {
		c := cluster.WithTest(t)
		_, endpoints := publishService(t, c, "request", echoPort, []string{"server"}, 1)
		// Only a bare ACK after the request passes, which is the answer to a tickle.
		dropSegments(c, fmt.Sprintf("tcp dport %d tcp flags == ack drop; tcp dport %[1]d tcp flags & psh == psh", endpoints[0].Port()))
		conn := dialEndpoint(t, endpoints[0])
		if _, err := conn.Write([]byte("ping")); err != nil {
			t.Fatal(err)
		}
		runScript(t, c, namespacePID, fmt.Sprintf("nft 'flush chain ip loss input; add rule ip loss input tcp dport %d tcp flags & psh == psh drop'; sleep 2.5; nft delete table ip loss", endpoints[0].Port()))
		requireEcho(t, conn)
	})
}
