package scenarios

import (
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// halfCloseTimeout is the default of connect.
const halfCloseTimeout = 5 * time.Second

func waitUntilSessionIsPaused(t *testing.T, c *harness.Cluster) {
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if !strings.Contains(c.RunOvgate("session", "list", "--stalled"), "paused") {
			return errors.New("the VM has not paused")
		}
		return nil
	})
}

// A close with unread input, such as TLS 1.3's session tickets, sends a RST right after the last message.
func TestMessageBeforeALocalResetSurvivesAMigration(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const messageSize = 4000
	c := startCluster(t)
	g := createGuest(t, c, "box")
	forwarded := dialLoopback(t, c.StartForward(g.name, guestPort))
	forwardedServer := g.accept(t)
	connected := openWithConnectOnSocket(t, c, g.name)
	connectedServer := g.accept(t)
	migrated := make(chan error, 1)
	go func() {
		_, err := c.Migrate(g.name, 5*time.Second)
		migrated <- err
	}()
	waitUntilSessionIsPaused(t, c)
	for _, user := range []clientEnd{forwarded, connected} {
		socket := user.endpoint.(*net.TCPConn)
		_, err := socket.Write(make([]byte, messageSize))
		require(t, errors.Join(err, socket.SetLinger(0), socket.Close()))
	}
	require(t, <-migrated)
	for name, server := range map[string]net.Conn{"forward": forwardedServer, "connect": connectedServer} {
		require(t, server.SetReadDeadline(time.Now().Add(harness.IOTimeout)))
		if byteCount, err := io.Copy(io.Discard, server); byteCount != messageSize || !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("%s: the guest read %d bytes with error %v, expected %d and a reset", name, byteCount, err, messageSize)
		}
	}
}

// These messages exceed the session's credit, so their ends wait in the command.
func TestBlockedMessageBeforeALocalResetOutlastsAPause(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const messageSize, earlyMessageSize = 100_000, 1000
	c := startCluster(t)
	g := createGuest(t, c, "box")
	address := c.StartForward(g.name, guestPort)
	uploads := map[string]*transfer{}
	uploads["forward"], _ = newTransfers(dialLoopback(t, address), g.accept(t))
	uploads["connect"], _ = newTransfers(openWithConnectOnSocket(t, c, g.name), g.accept(t))
	waitForMigration := runAsync(func() error {
		_, err := c.Migrate(g.name, 9*time.Second)
		return err
	})
	waitUntilSessionIsPaused(t, c)
	opening := &transfer{sender: dialLoopback(t, address)}
	for upload, size := range map[*transfer]int64{uploads["forward"]: messageSize, uploads["connect"]: messageSize, opening: earlyMessageSize} {
		require(t, upload.send(size))
		abortAfterAcknowledgment(t, upload.sender.(clientEnd).endpoint.(*net.TCPConn))
	}
	require(t, waitForMigration())
	opening.receiver, uploads["opening"] = g.accept(t), opening
	for name, upload := range uploads {
		if err := upload.receive(upload.sent.GetTotal()); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		requireSocketReset(t, upload.receiver)
	}
}

// The guest reads only after its write, which the command must discard meanwhile.
func TestBlockedUploadBeforeALocalResetReachesAGuestThatWritesFirst(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t)
	g := createGuest(t, c, "box")
	user, server := dialLoopback(t, c.StartForward(g.name, guestPort)), g.accept(t)
	upload, download := newTransfers(user, server)
	runAsync(func() error { return upload.send(gibibyte) })
	upload.waitUntilBlocked(t)
	socket := user.endpoint.(*net.TCPConn)
	require(t, errors.Join(socket.SetLinger(0), socket.Close()))
	require(t, waitForResult(t, harness.IOTimeout, func() error { return download.send(64 * mebibyte) }))
	requireSocketReset(t, server)
}

// No probe tells this guest's half-close from a close, so connect waits until the guest has forgotten its socket.
func TestConnectWaitsForAGuestWithoutDSACK(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const size = 100
	c := startCluster(t)
	g := createGuest(t, c, "box")
	c.RunSim("vm", "exec", g.name, "--", "sh", "-c", "echo 0 > /proc/sys/net/ipv4/tcp_dsack; echo 1 > /proc/sys/net/ipv4/tcp_fin_timeout")
	user, server := openWithConnect(t, c, g.name), g.accept(t)
	upload, download := newTransfers(user, server)
	require(t, download.run(1))
	time.Sleep(halfCloseTimeout + 2*time.Second)
	require(t, upload.send(size))
	require(t, errors.Join(server.SetReadDeadline(time.Now().Add(harness.IOTimeout)), upload.receive(size)))
	require(t, server.Close())
	require(t, user.wait())
	if err := upload.send(1); !errors.Is(err, syscall.EPIPE) {
		t.Errorf("a later write to stdin returned %v, expected EPIPE", err)
	}
}

// The guest gets neither the probes nor, in the second case, the bytes that connect has read.
func TestConnectWaitsForASilentHalfClosedGuest(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const size = 100
	c := startCluster(t)
	g := createGuest(t, c, "box")
	var uploads []*transfer
	for _, earlySize := range []int64{0, size} {
		user, server := openWithConnect(t, c, g.name), g.accept(t)
		upload, download := newTransfers(user, server)
		dropInput(t, server)
		require(t, errors.Join(download.run(0), upload.send(earlySize)))
		uploads = append(uploads, upload)
	}
	time.Sleep(halfCloseTimeout + 2*time.Second)
	for _, upload := range uploads {
		server := upload.receiver.(*net.TCPConn)
		controlSocket(t, server, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		})
		require(t, upload.send(size))
		require(t, errors.Join(server.SetReadDeadline(time.Now().Add(harness.IOTimeout)), upload.receive(upload.sent.GetTotal()), server.Close()))
	}
	for _, upload := range uploads {
		require(t, upload.sender.(clientEnd).wait())
	}
}

// A late guest looks like an idle one, so the session of a closed program stays, and would hold up a drain.
func TestKnownBugForwardKeepsTheSessionOfAClosedProgram(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t)
	g := createGuest(t, c, "box")
	user, server := dialLoopback(t, c.StartForward(g.name, guestPort)), g.accept(t)
	require(t, closeSender(user.endpoint))
	// The local socket's keepalive fails after 15 s, and the gateway waits a minute for a closed session's guest.
	time.Sleep(80 * time.Second)
	if count := len(c.ListSessions()); count != 1 {
		t.Errorf("the gateways have %d sessions, expected 1; if the bug is fixed, update the known issues", count)
	}
	_, err := io.WriteString(server, "late greeting")
	require(t, err)
}
