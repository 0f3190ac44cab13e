package failures

import (
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

// runAdminCommand runs ovgate on the control node's machine, which stays connected.
func (bed *testbed) runAdminCommand(arguments ...string) {
	bed.t.Helper()
	program := []string{harness.GetBinary(bed.t, "ovgate"), "--config", bed.getPath("admin.yaml")}
	bed.requireSuccess(bed.newCommand("control-0", append(program, arguments...)...))
}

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
	dialer := bed.newClient(client.Options{})
	session, deleted := bed.guest.Open(dialer), bed.guest.Open(dialer)
	bed.disconnectClient()
	bed.runAdminCommand("session", "delete", deleted.Client.Info().SessionID)
	bed.runAdminCommand("vm", "delete", bed.guest.Target().Name)
	time.Sleep(outage)
	returnedAt := bed.reconnectClient()
	duplex.RequireClientResets(t, []*duplex.Session{session}, client.CodeVMGone, returnedAt, harness.IOTimeout)
	duplex.RequireClientResets(t, []*duplex.Session{deleted}, client.CodeConnectionReset, returnedAt, harness.IOTimeout)
}

func TestClientLearnsOfADrainDuringAnOutage(t *testing.T) {
	t.Parallel()
	for name, gatewayExits := range map[string]bool{"gateway runs": false, "gateway exits": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const outage = 12 * time.Second
			bed := startTestbed(t)
			sessions := bed.guest.OpenEachState(bed.newClient(client.Options{}), victim)
			start := bed.disconnectClient()
			bed.runAdminCommand("gateway", "drain", victim, "--deadline", "2s", "--transfer=false", "--wait")
			if gatewayExits {
				sendSignal(t, bed.daemons[victim].Process.Pid, syscall.SIGTERM)
			}
			time.Sleep(time.Until(start.Add(outage)))
			duplex.RequireClientResets(t, sessions, client.CodeConnectionReset, bed.reconnectClient(), harness.IOTimeout)
		})
	}
}

func TestClientLearnsOfADrainDuringAShortOutage(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"before the socket's close": nil, "after the socket's close": {"--wait"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bed := startTestbed(t)
			sessions := bed.guest.OpenEachState(bed.newClient(client.Options{}), victim)
			bed.disconnectClient()
			bed.runAdminCommand(append([]string{"gateway", "drain", victim, "--deadline", "100ms", "--transfer=false"}, flags...)...)
			time.Sleep(1600 * time.Millisecond)
			duplex.RequireClientResets(t, sessions, client.CodeConnectionReset, bed.reconnectClient(), harness.IOTimeout)
		})
	}
}
