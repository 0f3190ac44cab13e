package failures

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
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

func TestClientLearnsWhatEndedItsSessionDuringAnOutage(t *testing.T) {
	t.Parallel()
	// The outage exceeds the 30 s that a reachable client has to read a failure.
	const outage = 35 * time.Second
	bed := startTestbed(t)
	sessions := []*duplex.Session{bed.guest.Open(bed.newClient(client.Options{}))}
	bed.disconnectClient()
	bed.requireSuccess(bed.newCommand("control-0", harness.GetBinary(t, "ovgate"), "--config", bed.getPath("admin.yaml"), "vm", "delete", bed.guest.Target().Name))
	time.Sleep(outage)
	duplex.RequireClientResets(t, sessions, client.CodeVMGone, bed.reconnectClient(), harness.IOTimeout)
}
