package scenarios

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func TestSocketThatTheGuestLostIsReset(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t, "--publish")
	g := createGuest(t, c, "box")
	var checks []func()
	for _, open := range allEntryPoints {
		user := open(t, c, g.name)
		server := g.accept(t)
		upload, download := newTransfers(user, server)
		require(t, errors.Join(upload.send(1), upload.receive(1)))
		time.Sleep(500 * time.Millisecond)
		// A socket in repair mode closes without FIN or RST, as in a hard reboot.
		controlSocket(t, server, func(descriptor int) error { return unix.SetsockoptInt(descriptor, unix.SOL_TCP, unix.TCP_REPAIR, 1) })
		require(t, server.Close())
		checks = append(checks, func() { requireReset(t, user, download, "connection_reset") })
	}
	drain := c.NewOvgateCommand("gateway", "drain", "gateway-0", "--wait")
	require(t, waitForResult(t, 2*time.Minute, func() error {
		_, err := harness.Run(drain)
		return err
	}))
	for _, check := range checks {
		check()
	}
}

// pauseGuest returns once the gateway knows of the pause. g must have a session.
func pauseGuest(t *testing.T, c *harness.Cluster, g guest, blackout time.Duration) (waitForResume func() time.Time) {
	var migration harness.Migration
	waitForMigration := runAsync(func() (err error) {
		migration, err = c.Migrate(g.name, blackout)
		return err
	})
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if sessions := c.RunOvgate("session", "list", "--stalled"); !strings.Contains(sessions, "vm_paused") {
			return fmt.Errorf("stalled sessions are %q, expected one with vm_paused", sessions)
		}
		return nil
	})
	return func() time.Time {
		require(t, waitForMigration())
		return migration.ResumeTime
	}
}

const greeting = "hello\n"

// serveGreetings accepts one connection in each acceptInterval, greets it and echoes.
func serveGreetings(listener net.Listener, acceptInterval time.Duration) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			_, _ = io.Copy(connection, io.MultiReader(strings.NewReader(greeting), connection))
		}()
		time.Sleep(acceptInterval)
	}
}

// checkGreeting sends request one byte at a time, so that each can be a segment.
func checkGreeting(t *testing.T, dialer *client.Client, vm, request string) error {
	conn, err := dialer.Dial(t.Context(), client.Target{Name: vm, Port: guestPort})
	if err != nil {
		return err
	}
	defer conn.Abort()
	for index := range request {
		if _, err := io.WriteString(conn, request[index:index+1]); err != nil {
			return err
		}
		time.Sleep(time.Millisecond)
	}
	received := make([]byte, len(greeting+request))
	deadlineErr := conn.SetReadDeadline(time.Now().Add(10 * time.Second))
	if count, err := io.ReadFull(conn, received); string(received) != greeting+request {
		return fmt.Errorf("received %q, expected %q: %w", received[:count], greeting+request, err)
	}
	return deadlineErr
}

// This test is not parallel, because the guest's accept loop would wait behind the other tests' transfers in this process.
func TestSessionsOpenedInAPauseGetPastASmallBacklog(t *testing.T) {
	testenv.RequireRoot(t)
	const sessionCount, backlog = 50, 5
	for name, test := range map[string]struct {
		request, synCookies string
		acceptInterval      time.Duration
	}{
		"server speaks first": {"", "1", 0}, "client speaks first": {"abcdefgh", "1", 0}, "without SYN cookies": {"", "0", 0},
		"slow accept": {"", "1", 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			g := createGuest(t, c, "box")
			c.RunSim("vm", "exec", g.name, "--", "sh", "-c", "echo "+test.synCookies+" >/proc/sys/net/ipv4/tcp_syncookies")
			controlSocket(t, g.listener, func(descriptor int) error { return unix.Listen(descriptor, backlog) })
			go serveGreetings(g.listener, max(test.acceptInterval, time.Millisecond))
			openWithForward(t, c, g.name)
			dialer := c.NewClient(client.Options{})
			waitForResume := pauseGuest(t, c, g, 3*time.Second)
			var sessions []func() error
			for range sessionCount {
				sessions = append(sessions, runAsync(func() error { return checkGreeting(t, dialer, g.name, test.request) }))
			}
			var failures []error
			for _, waitForSession := range sessions {
				if err := waitForSession(); err != nil {
					failures = append(failures, err)
				}
			}
			endTime := time.Now()
			stall := endTime.Sub(waitForResume())
			t.Logf("the last session ended %s after the resume", stall)
			if limit := maxStall + sessionCount*test.acceptInterval; len(failures) > 0 || stall > limit {
				t.Errorf("%d sessions failed, expected all to succeed within %s: %v", len(failures), limit, errors.Join(failures...))
			}
		})
	}
}

func TestResetWithheldInAPausePassesTheGuestsFirewall(t *testing.T) {
	testenv.RequireRoot(t)
	nft := testenv.RequireProgram(t, "nft")
	t.Parallel()
	c := startCluster(t)
	g := createGuest(t, c, "box")
	c.RunSim("vm", "exec", g.name, "--", nft, "table inet filter { chain input { type filter hook input priority 0; ct state invalid drop; }; }")
	dialer := c.NewClient(client.Options{})
	servers := map[*client.Conn]*net.TCPConn{}
	for range 40 {
		conn, err := dialer.Dial(t.Context(), client.Target{Name: g.name, Port: guestPort})
		require(t, err)
		servers[conn] = g.accept(t)
		upload := transfer{sender: conn, receiver: servers[conn]}
		require(t, errors.Join(upload.send(1), upload.receive(1)))
	}
	waitForResume := pauseGuest(t, c, g, 2*time.Second)
	for conn := range servers {
		conn.Abort()
	}
	time.Sleep(time.Until(waitForResume().Add(maxStall)))
	openCount := 0
	for _, server := range servers {
		require(t, server.SetReadDeadline(time.Now().Add(time.Second)))
		if _, err := server.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			openCount++
		}
	}
	if openCount > 0 {
		t.Errorf("%d of %d guest sockets were not reset within %s of the resume", openCount, len(servers), maxStall)
	}
}
