package scenarios

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// allEntryPoints needs a cluster with --publish.
var allEntryPoints = map[string]func(*testing.T, *harness.Cluster, string) clientEnd{
	"connect": openWithConnect, "forward": openWithForward, "published": openPublished,
}

// publishGuest returns a function that connects to a published port with vm as its only backend.
func publishGuest(t *testing.T, c *harness.Cluster, vm string, flags ...string) (dial func() *net.TCPConn) {
	c.RunOvgate("service", "create", vm, "--overlay", "default", "--port", strconv.Itoa(guestPort), "--backend", vm)
	var service struct {
		Publication struct {
			Port int `json:"public_port"`
		}
	}
	arguments := append([]string{"service", "publish", vm, "--health-interval", "0", "--output", "json"}, flags...)
	require(t, json.Unmarshal([]byte(c.RunOvgate(arguments...)), &service))
	gateway := harness.DecodeRows[struct {
		Address string `json:"public_address"`
	}](t, c.RunOvgate("gateway", "list", "--output", "json"))[0]
	return func() *net.TCPConn {
		var connection net.Conn
		harness.WaitUntil(t, harness.IOTimeout, func() (err error) {
			connection, err = (&net.Dialer{KeepAlive: -1}).Dial("tcp4", net.JoinHostPort(gateway.Address, strconv.Itoa(service.Publication.Port)))
			return err
		})
		t.Cleanup(func() { connection.Close() })
		require(t, connection.SetDeadline(time.Now().Add(sessionTimeout)))
		return connection.(*net.TCPConn)
	}
}

func openPublished(t *testing.T, c *harness.Cluster, vm string) clientEnd {
	return clientEnd{publishGuest(t, c, vm)(), os.Getpid(), func() error { return nil }}
}

func controlSocket(t *testing.T, socket syscall.Conn, function func(descriptor int) error) {
	t.Helper()
	raw, err := socket.SyscallConn()
	require(t, err)
	require(t, raw.Control(func(descriptor uintptr) { err = function(int(descriptor)) }))
	require(t, err)
}

// waitForResult returns the result of function, and fails the test if that takes longer than timeout.
func waitForResult(t *testing.T, timeout time.Duration, function func() error) error {
	t.Helper()
	result := make(chan error, 1)
	go func() { result <- function() }()
	select {
	case err := <-result:
		return err
	case <-time.After(timeout):
		t.Fatalf("no result within %s", timeout)
		return nil
	}
}

func waitUntilNoSessions(t *testing.T, c *harness.Cluster) {
	t.Helper()
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if count := len(c.ListSessions()); count > 0 {
			return fmt.Errorf("the gateway has %d sessions, expected 0", count)
		}
		return nil
	})
}

func TestLastBytesOutlastTheClientTimeout(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	// The gateway's timer may be 2 s late.
	const readDelay, size = 4 * time.Second, 60000
	shared := startCluster(t, "--publish", "--client-timeout", "1s")
	// startUpload returns when `connect` has read all of its input, which the guest has no room for.
	startUpload := func(t *testing.T, vm string) (clientEnd, *net.TCPConn, *transfer) {
		c := shared.WithTest(t)
		g := createGuest(t, c, vm)
		controlSocket(t, g.listener, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, 4096)
		})
		user := openWithConnect(t, c, vm)
		server := g.accept(t)
		upload, download := newTransfers(user, server)
		require(t, errors.Join(download.run(0), upload.sendAndClose(size)))
		time.Sleep(readDelay)
		return user, server, upload
	}
	t.Run("upload to a guest that reads late", func(t *testing.T) {
		t.Parallel()
		user, _, upload := startUpload(t, "reader")
		require(t, errors.Join(upload.receiveRest(size), user.wait()))
	})
	t.Run("upload to a guest that closes without reading", func(t *testing.T) {
		t.Parallel()
		user, server, _ := startUpload(t, "closer")
		require(t, server.Close())
		if err := user.wait(); err == nil || !strings.Contains(err.Error(), "connection_reset") {
			t.Errorf("connect ended with %v, expected connection_reset", err)
		}
	})
	t.Run("download by a published client that reads late", func(t *testing.T) {
		t.Parallel()
		c := shared.WithTest(t)
		g := createGuest(t, c, "writer")
		upload, download := newTransfers(openPublished(t, c, g.name), g.accept(t))
		require(t, upload.run(0))
		waitForSender := runAsync(func() error { return download.sendAndClose(mebibyte) })
		time.Sleep(readDelay)
		require(t, errors.Join(download.receiveRest(mebibyte), waitForSender()))
	})
}

func TestGuestResetReachesAClientThatOnlyWrites(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t, "--publish")
	g := createGuest(t, c, "box")
	writers := map[string]func() error{}
	for name, open := range allEntryPoints {
		user := open(t, c, g.name)
		server := g.accept(t)
		upload, download := newTransfers(user, server)
		writers[name] = runAsync(func() error { return upload.send(gibibyte) })
		runAsync(func() error { return download.send(gibibyte) })
		download.waitUntilBlocked(t)
		require(t, errors.Join(server.SetLinger(0), server.Close()))
	}
	for name, waitForWriter := range writers {
		if err := waitForResult(t, 25*time.Second, waitForWriter); !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.EPIPE) {
			t.Errorf("%s: the write ended with %v, expected a reset", name, err)
		}
	}
	waitUntilNoSessions(t, c)
}

func TestPublishedPortKeepsUrgentBytesInTheStream(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t, "--publish")
	g := createGuest(t, c, "box")
	user := publishGuest(t, c, g.name)()
	server := g.accept(t)
	gateway := c.GetNode("gateway-0").PID
	// The gateway finds all three writes in its socket, and no later event makes it read again.
	require(t, unix.Kill(gateway, unix.SIGSTOP))
	time.Sleep(50 * time.Millisecond)
	controlSocket(t, user, func(descriptor int) error {
		return errors.Join(
			unix.Send(descriptor, []byte("before"), 0), unix.Send(descriptor, []byte("!"), unix.MSG_OOB), unix.Send(descriptor, []byte("after"), 0),
			unix.Kill(gateway, unix.SIGCONT),
		)
	})
	const expected = "before!after"
	received := make([]byte, len(expected))
	require(t, server.SetReadDeadline(time.Now().Add(10*time.Second)))
	if count, err := io.ReadFull(server, received); string(received) != expected {
		t.Errorf("the guest read %q and then %v, expected %q", received[:count], err, expected)
	}
}

func dropInput(t *testing.T, user syscall.Conn) {
	controlSocket(t, user, func(descriptor int) error {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
}

func TestVanishedPublishedClientsEndAtTheClientTimeout(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const clientTimeout = 4 * time.Second
	c := startCluster(t, "--publish", "--client-timeout", clientTimeout.String())
	g := createGuest(t, c, "box")
	dial := publishGuest(t, c, g.name)
	checks := map[string]func() error{}
	for name, output := range map[string]string{"idle": "", "with unacknowledged output": "output"} {
		user := dial()
		server := g.accept(t)
		start := time.Now()
		dropInput(t, user)
		_, err := io.WriteString(server, output)
		require(t, errors.Join(err, server.SetReadDeadline(start.Add(clientTimeout+3*time.Second))))
		checks[name] = runAsync(func() error {
			if _, err := server.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) || time.Since(start) < clientTimeout {
				return fmt.Errorf("the guest's read ended after %s, expected a reset after %s: %w", time.Since(start), clientTimeout, err)
			}
			return nil
		})
	}
	for name, check := range checks {
		if err := check(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestGuestThatOnlyWritesIsResetAfterOneClientTimeout(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const clientTimeout = 10 * time.Second
	c := startCluster(t, "--publish", "--client-timeout", clientTimeout.String())
	g := createGuest(t, c, "box")
	controlSocket(t, g.listener, limitReceiveBuffer)
	user := publishGuest(t, c, g.name)()
	server := g.accept(t)
	_, err := user.Write(make([]byte, 30_000))
	require(t, errors.Join(err, user.CloseWrite()))
	waitUntilAcknowledged(t, user)
	dropInput(t, user)
	for start := time.Now(); err == nil; time.Sleep(100 * time.Millisecond) {
		if _, err = io.WriteString(server, "status"); time.Since(start) > 2*clientTimeout {
			t.Fatalf("the guest has no reset after twice the client timeout of %s", clientTimeout)
		}
	}
}

// waitUntilReset neither reads from socket nor writes to it.
func waitUntilReset(t *testing.T, socket *net.TCPConn, timeout time.Duration) {
	t.Helper()
	harness.WaitUntil(t, timeout, func() (stateErr error) {
		controlSocket(t, socket, func(descriptor int) error {
			info, err := unix.GetsockoptTCPInfo(descriptor, unix.SOL_TCP, unix.TCP_INFO)
			if err == nil && info.State != unix.BPF_TCP_CLOSE {
				stateErr = fmt.Errorf("the socket has the state %d, expected a reset", info.State)
			}
			return err
		})
		return stateErr
	})
}
