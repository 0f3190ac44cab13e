package scenarios

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// The lower tcp_orphan_retries shortens the guest's timeout from about 100 s to under a second.
func TestKnownBugGuestDiscardsAClosedReplyInACutOfItsHost(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t)
	g := createGuest(t, c, "box")
	c.RunSim("vm", "exec", g.name, "--", "sh", "-c", "echo 1 > /proc/sys/net/ipv4/tcp_orphan_retries")
	user, err := c.NewClient(client.Options{}).Dial(t.Context(), client.Target{Name: g.name, Port: guestPort})
	require(t, err)
	defer user.Abort()
	server := g.accept(t)
	c.RunSim("fault", "partition", "hosts", "gateways")
	_, err = server.Write([]byte("reply"))
	require(t, errors.Join(err, server.Close()))
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if sockets := c.RunSim("vm", "exec", g.name, "--", "ss", "--no-header", "--tcp", "state", "fin-wait-1"); strings.TrimSpace(sockets) != "" {
			return fmt.Errorf("the guest still has the socket %q; if the bug is fixed, update the known issues", sockets)
		}
		return nil
	})
	c.RunSim("fault", "heal")
	_, _ = user.Write([]byte("next")) // The session may have ended.
	_ = user.SetReadDeadline(time.Now().Add(harness.IOTimeout))
	if reply, err := io.ReadAll(user); len(reply) != 0 || client.GetCode(err) != client.CodeConnectionReset {
		t.Errorf("the reply is %q with error %v, expected only connection_reset; if the bug is fixed, update the known issues", reply, err)
	}
}
