package failures

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
)

// slowLinkRate is in packets a second.
const slowLinkRate = 100

// expectInteractiveStall shows a bug of docs/known-issues.md: an interactive session waits behind the
// downloads of others. injectFault slows a link, and calls startDownloads.
func expectInteractiveStall(t *testing.T, injectFault func(bed *testbed, startDownloads func())) {
	const downloadCount, downloadSize = 200, 10_000
	bed := startTestbed(t)
	dialer := bed.newClient(client.Options{})
	var sessions []*duplex.Session
	for range 1 + downloadCount {
		sessions = append(sessions, bed.guest.OpenThrough(dialer, "gateway-0"))
	}
	duplex.RequireExchange(t, sessions...)
	result := make(chan error, 1)
	injectFault(bed, func() {
		var downloads errgroup.Group
		for _, session := range sessions[1:] {
			downloads.Go(func() error { return session.Download(downloadSize, 2*duplex.Timeout) })
		}
		go func() { result <- downloads.Wait() }()
	})
	for len(result) == 0 {
		if err := sessions[0].Download(1, stallLimit); errors.Is(err, os.ErrDeadlineExceeded) {
			return
		} else if err != nil {
			t.Fatal(err)
		}
	}
	t.Errorf("no stall exceeded %s, and the downloads returned %v; if the bug is fixed, update the known issues", stallLimit, <-result)
}

func TestKnownBugBacklogSaturatesAReturningHostsLink(t *testing.T) {
	t.Parallel()
	expectInteractiveStall(t, func(bed *testbed, startDownloads func()) {
		bed.run("switch", "ip link set host-0 nomaster")
		startDownloads()
		time.Sleep(4 * time.Second)
		bed.limitPacketRate("host-0", slowLinkRate)
		bed.run("switch", "ip link set host-0 master bridge0")
	})
}

func TestKnownBugSaturatedGatewayLinkStallsSessions(t *testing.T) {
	t.Parallel()
	expectInteractiveStall(t, func(bed *testbed, startDownloads func()) {
		bed.limitPacketRate("gateway-0", slowLinkRate)
		startDownloads()
	})
}
