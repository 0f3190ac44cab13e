package failures

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
)

// The client's own timeout is longer than the gateway's, as it is after a suspend.
func TestClientThatReturnsTooLateLearnsTheCause(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t, "--client-timeout", clientTimeout.String())
	sessions := bed.guest.OpenEachState(bed.newClient(client.Options{}), victim)
	start := bed.disconnectClient()
	duplex.RequireGuestResets(t, sessions, start, clientTimeout+heartbeatInterval+time.Second)
	duplex.RequireClientResets(t, sessions, client.CodeClientTimeout, bed.reconnectClient(), resetLimit)
}
