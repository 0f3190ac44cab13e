package scenarios

import (
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// A close with unread input, such as TLS 1.3's session tickets, sends a RST right after the last message.
func TestMessageBeforeALocalResetSurvivesAMigration(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const messageSize = 4000
	c := startCluster(t)
	g := createGuest(t, c, "box")
	forwarded := dialLoopback(t, c.StartForward(g.name, guestPort))
	forwardedServer := g.accept(t)
	connected := openWithConnectOnSocket(t, c, g.name)
	connectedServer := g.accept(t)
	migrated := make(chan error, 1)
	go func() {
		_, err := c.Migrate(g.name, 5*time.Second)
		migrated <- err
	}()
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if !strings.Contains(c.RunOvgate("session", "list", "--stalled"), "paused") {
			return errors.New("the VM has not paused")
		}
		return nil
	})
	for _, user := range []clientEnd{forwarded, connected} {
		socket := user.endpoint.(*net.TCPConn)
		_, err := socket.Write(make([]byte, messageSize))
		require(t, errors.Join(err, socket.SetLinger(0), socket.Close()))
	}
	require(t, <-migrated)
	for name, server := range map[string]net.Conn{"forward": forwardedServer, "connect": connectedServer} {
		require(t, server.SetReadDeadline(time.Now().Add(harness.IOTimeout)))
		if byteCount, err := io.Copy(io.Discard, server); byteCount != messageSize || !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("%s: the guest read %d bytes with error %v, expected %d and a reset", name, byteCount, err, messageSize)
		}
	}
}

// A late guest looks like an idle one, so the session of a closed program stays, and would hold up a drain.
func TestKnownBugForwardKeepsTheSessionOfAClosedProgram(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t)
	g := createGuest(t, c, "box")
	user, server := dialLoopback(t, c.StartForward(g.name, guestPort)), g.accept(t)
	require(t, closeSender(user.endpoint))
	// The local socket's keepalive fails after 15 s, and the gateway waits a minute for a closed session's guest.
	time.Sleep(80 * time.Second)
	if count := len(c.ListSessions()); count != 1 {
		t.Errorf("the gateways have %d sessions, expected 1; if the bug is fixed, update the known issues", count)
	}
	_, err := io.WriteString(server, "late greeting")
	require(t, err)
}
