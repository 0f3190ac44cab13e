package failures

import (
	"errors"
	"net"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
)

// The heartbeat datagrams still arrive, and the next Heartbeat frame is due after 30 s.
func TestSubscribedSessionGetsOutputAfterItsMappingIsDropped(t *testing.T) {
	t.Parallel()
	const limit = 10 * time.Second
	bed := startTestbed(t)
	sessions := bed.openSubscribedSessions(client.Options{})
	bed.dropPackets("client", "tcp dport "+strconv.Itoa(sessions[0].Client.LocalAddr().(*net.TCPAddr).Port))
	if err := sessions[0].Download(1, limit); err != nil {
		t.Fatal(err)
	}
	duplex.RequireExchange(t, sessions...)
	duplex.RequireClose(t, sessions...)
}

// The upload starts just after a heartbeat datagram. The kernel repeats it after about 3 and 6 s.
func TestSubscribedSessionContinuesSoonAfterAnOutageOfItsUplink(t *testing.T) {
	t.Parallel()
	const outage, limit = 4 * time.Second, 1500 * time.Millisecond
	bed := startTestbed(t)
	sessions := bed.openSubscribedSessions(client.Options{})
	bed.applyRules("client", "table ip test { chain output { type filter hook output priority 0; drop; }; }")
	bed.waitForHeartbeats(1)
	uploaded := make(chan error, 1)
	go func() { uploaded <- sessions[0].Upload(1, duplex.Timeout) }()
	time.Sleep(outage)
	bed.run("client", "nft delete table ip test")
	start := time.Now()
	if err := <-uploaded; err != nil {
		t.Fatal(err)
	}
	requireContinuation(t, start, limit)
}

// The client's kernel still acknowledges the Heartbeat frames, so neither end is silent.
func TestKnownBugHeartbeatsHideAnUploadThatWaits(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t)
	blockClientUDP(bed)
	session := bed.guest.OpenThrough(bed.newClient(client.Options{}), victim)
	port := strconv.Itoa(session.Client.LocalAddr().(*net.TCPAddr).Port)
	bed.dropPackets(victim, "tcp sport "+port+" tcp flags & psh == psh")
	switch err := session.Upload(1, 8*time.Second); {
	case err == nil:
		t.Fatal("the session has replaced its connection, so the bug is fixed")
	case !errors.Is(err, os.ErrDeadlineExceeded):
		t.Fatalf("the upload failed with %v, expected a timeout", err)
	}
	if err := session.CheckOpen(); err != nil {
		t.Error(err)
	}
}
