package scenarios

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func requireSocketReset(t *testing.T, socket io.Reader) {
	t.Helper()
	err := waitForResult(t, harness.IOTimeout, func() error {
		_, err := io.Copy(io.Discard, socket)
		return err
	})
	if !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("the truncated stream ended with error %v, expected ECONNRESET", err)
	}
}

func waitUntilAcknowledged(t *testing.T, server *net.TCPConn) {
	harness.WaitUntil(t, harness.IOTimeout, func() (pendingErr error) {
		controlSocket(t, server, func(descriptor int) error {
			size, err := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQ)
			if size > 0 {
				pendingErr = fmt.Errorf("the gateway has not acknowledged the last %d bytes", size)
			}
			return err
		})
		return pendingErr
	})
}

func abortAfterAcknowledgment(t *testing.T, server *net.TCPConn) {
	waitUntilAcknowledged(t, server)
	require(t, errors.Join(server.SetLinger(0), server.Close()))
}

func TestConnectOnASocketRelaysResets(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t)
	g := createGuest(t, c, "box")
	// A blocked write and a read race for the error of the user's RST, so that case needs repeats.
	for index := range 40 {
		user, server := openWithConnectOnSocket(t, c, g.name), g.accept(t)
		upload, download := newTransfers(user, server)
		require(t, errors.Join(upload.send(1), upload.receive(1), server.SetWriteDeadline(time.Now().Add(100*time.Millisecond))))
		_ = download.send(gibibyte) // It ends at the deadline.
		aborter, observer := user.endpoint.(*net.TCPConn), server
		if index == 0 {
			aborter, observer = observer, aborter
		}
		require(t, errors.Join(aborter.SetLinger(0), aborter.Close()))
		requireSocketReset(t, observer)
	}
}

func TestRefusedConnectLeavesItsSocketUnchanged(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t)
	g := createGuest(t, c, "box")
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require(t, err)
	defer listener.Close()
	user := dialLoopback(t, listener.Addr().String())
	accepted, err := listener.AcceptTCP()
	require(t, err)
	file, err := accepted.File()
	require(t, err)
	command := c.NewOvgateCommand("connect", g.name, strconv.Itoa(guestPort+1))
	command.Stdin, command.Stdout = file, file
	if command.Run() == nil {
		t.Fatal("connect to a closed port succeeded")
	}
	require(t, errors.Join(file.Close(), accepted.Close()))
	if _, err := io.ReadAll(user); err != nil {
		t.Errorf("the close after connect gave %v, expected EOF", err)
	}
}

func TestSignalToAJobResetsItsUpload(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t, "--gateway-flag=--reattach-timeout=1s")
	g := createGuest(t, c, "box")
	for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM} {
		for range 5 {
			// The test may have inherited ignored signals.
			user := startConnect(t, c.NewCommand("env", "--default-signal", harness.GetBinary(t, "ovgate"), "connect", g.name, strconv.Itoa(guestPort)))
			server := g.accept(t)
			_, download := newTransfers(user, server)
			// The same signal ends the producer of stdin.
			require(t, errors.Join(download.send(1), download.receive(1), syscall.Kill(user.pid, signal), user.CloseWrite()))
			requireSocketReset(t, server)
		}
	}
}

func TestSignalEndsConnectInAContainer(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t)
	g := createGuest(t, c, "box")
	command := c.NewOvgateCommand("connect", g.name, strconv.Itoa(guestPort))
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	user, server := startConnect(t, command), g.accept(t)
	_, download := newTransfers(user, server)
	require(t, errors.Join(download.send(1), download.receive(1), syscall.Kill(user.pid, syscall.SIGTERM)))
	requireSocketReset(t, server)
}

func TestSlowReaderGetsTheBytesBeforeAGuestsReset(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const stepCount = 200 // The reads take 20 s.
	c := startCluster(t, "--publish")
	g := createGuest(t, c, "box")
	readers := map[string]func() error{}
	for name, entryPoint := range listStreamEntryPoints(t, c, g.name) {
		user, server := entryPoint.open(), g.accept(t)
		_, download := newTransfers(user, server)
		readers[name] = runAsync(func() error { return download.receiveSlowly(entryPoint.downloadSize/stepCount, stepCount) })
		require(t, download.send(entryPoint.downloadSize))
		abortAfterAcknowledgment(t, server)
	}
	for name, wait := range readers {
		if err := waitForResult(t, time.Minute, wait); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	waitUntilNoSessions(t, c)
}

func TestResetAfterFinReachesAClientThatOnlyWrites(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t, "--publish")
	g := createGuest(t, c, "box")
	writers := map[string]func() error{}
	for name, entryPoint := range listStreamEntryPoints(t, c, g.name) {
		user, server := entryPoint.open(), g.accept(t)
		upload, download := newTransfers(user, server)
		require(t, download.sendAndClose(entryPoint.downloadSize))
		abortAfterAcknowledgment(t, server)
		writers[name] = runAsync(func() error { return upload.send(gibibyte) })
	}
	for name, wait := range writers {
		if err := waitForResult(t, 25*time.Second, wait); err == nil {
			t.Errorf("%s: the write succeeded, expected a reset", name)
		}
	}
	waitUntilNoSessions(t, c)
}

func TestPublishedReaderWithAClosedWindowGetsTheBytesBeforeAGuestsReset(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const size, stepSize, stepCount = 300_000, 100, 130
	c := startCluster(t, "--publish")
	g := createGuest(t, c, "box")
	user, server := openPublished(t, c, g.name), g.accept(t)
	_, download := newTransfers(user, server)
	require(t, download.send(size))
	abortAfterAcknowledgment(t, server)
	// These reads take 13 s, and are too small to open the window.
	require(t, download.receiveSlowly(stepSize, stepCount))
	require(t, download.receive(size-stepSize*stepCount))
	requireSocketReset(t, user)
	waitUntilNoSessions(t, c)
}

func TestGuestGetsTheBytesBeforeAPublishedClientsReset(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t, "--publish")
	g := createGuest(t, c, "box")
	dial := publishGuest(t, c, g.name)
	// The larger size exceeds what the gateway reads ahead of the guest's acknowledgments.
	for _, size := range []int64{10, 40_000} {
		user, server := dial(), g.accept(t)
		upload := &transfer{sender: user, receiver: server}
		// The guest's socket drops everything until the client has closed.
		dropInput(t, server)
		require(t, upload.send(size))
		abortAfterAcknowledgment(t, user)
		controlSocket(t, server, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		})
		require(t, upload.receive(size))
		requireSocketReset(t, server)
	}
	waitUntilNoSessions(t, c)
}

func TestLateGuestGetsTheBytesBeforeAPublishedClientsReset(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const size, guestDelay = 10_000, 3 * time.Second
	c := startCluster(t, "--publish")
	g := createGuest(t, c, "box")
	user, server := publishGuest(t, c, g.name)(), g.accept(t)
	upload, greeting := &transfer{sender: user, receiver: server}, &transfer{sender: server, receiver: user}
	// Accept can return before the gateway's probe arrives. Without a segment from the socket, the gateway repeats the handshake after 2 s.
	require(t, errors.Join(greeting.send(1), greeting.receive(1)))
	dropInput(t, server)
	require(t, upload.send(size))
	abortAfterAcknowledgment(t, user)
	time.Sleep(guestDelay)
	controlSocket(t, server, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
	})
	require(t, upload.receive(size))
	requireSocketReset(t, server)
	waitUntilNoSessions(t, c)
}

func TestGuestGetsTheBytesOfAPublishedClientThatResetsWhileConnecting(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const size, proxyHeaderSize = 10, 28
	c := startCluster(t, "--publish")
	g := createGuest(t, c, "box")
	dial := publishGuest(t, c, g.name, "--proxy-protocol")
	dropInput(t, g.listener)
	user := dial()
	upload := &transfer{sender: user}
	require(t, upload.send(size))
	abortAfterAcknowledgment(t, user)
	controlSocket(t, g.listener, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
	})
	server := g.accept(t)
	_, err := io.ReadFull(server, make([]byte, proxyHeaderSize))
	require(t, err)
	upload.receiver = server
	require(t, upload.receive(size))
	requireSocketReset(t, server)
	waitUntilNoSessions(t, c)
}

func TestGuestsResetReachesAPublishedClientThatNeitherReadsNorWrites(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t, "--publish")
	g := createGuest(t, c, "box")
	user, server := publishGuest(t, c, g.name)(), g.accept(t)
	require(t, (&transfer{sender: server}).send(300_000))
	abortAfterAcknowledgment(t, server)
	waitUntilReset(t, user, 25*time.Second)
}
