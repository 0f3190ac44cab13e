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

func TestReplyFollowsHalfClose(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	shared := startCluster(t)
	for name, isReversed := range map[string]bool{"client closes first": false, "guest closes first": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forEachEntryPoint(t, shared, func(t *testing.T, c *harness.Cluster, vm string, user clientEnd, server *net.TCPConn) {
				request, reply := newTransfers(user, server)
				if isReversed {
					request, reply = reply, request
				}
				require(t, request.run(mebibyte))
				waitForMigration := runAsync(func() error {
					_, err := c.Migrate(vm, 2*time.Second)
					return err
				})
				time.Sleep(3 * time.Second)
				require(t, errors.Join(reply.run(8*mebibyte), user.wait(), waitForMigration()))
			})
		})
	}
}

func TestSlowReaderGetsEveryByteAfterGuestCloses(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	forEachEntryPoint(t, startCluster(t), func(t *testing.T, c *harness.Cluster, vm string, user clientEnd, server *net.TCPConn) {
		_, download := newTransfers(user, server)
		// With a large buffer, the guest closes long before the client has read the stream.
		require(t, server.SetWriteBuffer(2*mebibyte))
		waitForSender := runAsync(func() error { return errors.Join(download.send(mebibyte), server.Close()) })
		// The reads outlast the half-close timeout of `connect`.
		require(t, download.receiveSlowly(mebibyte/128, 32))
		c.RequireMigration(vm, shortBlackout)
		require(t, download.receiveSlowly(mebibyte/128, 96))
		require(t, errors.Join(download.receiveRest(mebibyte), waitForSender(), user.CloseWrite(), user.wait()))
	})
}

// requireReset reads the rest of a truncated download. `connect` must fail with code, and
// `forward` must reset its connection.
func requireReset(t *testing.T, user clientEnd, download *transfer, code string) {
	t.Helper()
	readErr := download.receive(gibibyte)
	exitErr := user.wait()
	if _, isConnect := user.endpoint.(pipePair); isConnect {
		if !errors.Is(readErr, io.EOF) || exitErr == nil || !strings.Contains(exitErr.Error(), "ovgate: "+code+": ") {
			t.Errorf("stdout ended with %v and the process with %v, expected a failure with code %s", readErr, exitErr, code)
		}
	} else if !errors.Is(readErr, syscall.ECONNRESET) {
		t.Errorf("the download ended with %v, expected ECONNRESET", readErr)
	}
}

// startDownload returns halfway through a download. If isHalfClosed, the client has ended its
// stream, so a plain close of its connection would look like an orderly end.
func startDownload(t *testing.T, user clientEnd, server *net.TCPConn, isHalfClosed bool) (download *transfer, waitForSender func() error) {
	const halfSize = 32 * mebibyte
	upload, download := newTransfers(user, server)
	if isHalfClosed {
		require(t, upload.run(1))
	}
	waitForSender = runAsync(func() error { return download.send(gibibyte) })
	require(t, download.receive(halfSize))
	return download, waitForSender
}

var halfCloseCases = map[string]bool{"open": false, "half-closed": true}

func TestGuestAbortIsAReset(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	shared := startCluster(t)
	for name, isHalfClosed := range halfCloseCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forEachEntryPoint(t, shared, func(t *testing.T, _ *harness.Cluster, _ string, user clientEnd, server *net.TCPConn) {
				download, _ := startDownload(t, user, server, isHalfClosed)
				require(t, errors.Join(server.SetLinger(0), server.Close()))
				requireReset(t, user, download, "connection_reset")
			})
		})
	}
}

func TestGatewayKillIsAReset(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t)
	g := createGuest(t, c, "box")
	var checks []func()
	for _, open := range entryPoints {
		for _, isHalfClosed := range halfCloseCases {
			user := open(t, c, g.name)
			server := g.accept(t)
			download, waitForSender := startDownload(t, user, server, isHalfClosed)
			checks = append(checks, func() {
				requireReset(t, user, download, "gateway_lost")
				require(t, server.SetDeadline(time.Now().Add(harness.IOTimeout)))
				// Linux reports a reset that follows the peer's FIN as EPIPE.
				if err := waitForSender(); !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.EPIPE) {
					t.Errorf("the guest's write ended with %v, expected a reset", err)
				}
			})
		}
	}
	c.RunSim("node", "kill", "gateway-0")
	for _, check := range checks {
		check()
	}
}
