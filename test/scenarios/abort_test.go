package scenarios

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/testenv"
)

func TestGuestGetsTheMessageBeforeAnAbort(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t)
	g, dialer := createGuest(t, c, "sink"), c.NewClient(client.Options{})
	for range 30 {
		conn, err := dialer.Dial(t.Context(), client.Target{Name: g.name, Port: guestPort})
		require(t, err)
		server := g.accept(t)
		_, err = io.WriteString(conn, "last message")
		require(t, err)
		conn.Abort()
		if data, err := io.ReadAll(server); string(data) != "last message" || !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("the guest read %q and then %v, expected the message and a reset", data, err)
		}
	}
}
