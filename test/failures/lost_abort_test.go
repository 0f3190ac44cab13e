package failures

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/testenv"
)

// A retransmitted request that reached the listener would open a second socket, and the session would continue there.
func TestRequestDoesNotMatchASYNCookieAfterAMigration(t *testing.T) {
	t.Parallel()
	checkRequestIsReadOnce(t, "")
}

// The guest's firewall stands for an agent that is down at the RST.
func TestRequestDoesNotMatchASYNCookieAfterAnUnseenAbort(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "nft")
	const dropAborts = "nft 'table ip loss { chain output { type filter hook output priority 0; tcp flags & (rst | ack) == rst | ack drop; }; }'"
	checkRequestIsReadOnce(t, dropAborts)
}

func checkRequestIsReadOnce(t *testing.T, guestScript string) {
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1")
	runGuestScript(fleet, "echo 2 > /proc/sys/net/ipv4/tcp_syncookies; "+guestScript)
	conn, err := fleet.Dialer.Dial(t.Context(), fleet.Guest.Target())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Abort()
	accepted, request := fleet.Guest.AcceptAny(), []byte("request")
	fleet.RunSim("fault", "partition", "host-0", victim, "--one-way")
	deadline := time.Now().Add(duplex.Timeout)
	deadlineErr := errors.Join(conn.SetDeadline(deadline), accepted.SetDeadline(deadline))
	_, writeErr := conn.Write(request)
	_, readErr := io.ReadFull(accepted, request)
	if err := errors.Join(deadlineErr, writeErr, readErr, accepted.SetLinger(0), accepted.Close()); err != nil {
		t.Fatal(err)
	}
	fleet.RunSim("vm", "migrate", "web")
	if _, err := conn.Read(request); client.GetCode(err) != client.CodeConnectionReset {
		t.Errorf("Read returned %v, expected %s", err, client.CodeConnectionReset)
	}
}
