package scenarios

import (
	"testing"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// The guest's kernel drops segments inside its window, and its program writes before it reads again.
func TestGuestThatRetractedItsWindowKeepsSending(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const sessionCount = 4
	c := startCluster(t)
	g := createGuest(t, c, "box")
	dialer := c.NewClient(client.Options{})
	var downloads []*transfer
	for range sessionCount {
		user, server := dialGuest(t, dialer, g), g.accept(t)
		upload, download := newTransfers(user, server)
		runAsync(func() error { return download.send(gibibyte) })
		download.waitUntilBlocked(t)
		require(t, server.SetReadBuffer(1))
		runAsync(func() error { return upload.send(mebibyte) })
		downloads = append(downloads, download)
	}
	for _, download := range downloads {
		require(t, waitForResult(t, harness.IOTimeout, func() error { return download.receive(download.sent.GetTotal() + mebibyte) }))
	}
}
