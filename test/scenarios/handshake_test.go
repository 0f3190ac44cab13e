package scenarios

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	requestSize      = 16
	statefulFirewall = "table inet filter { chain input { type filter hook input priority 0; ct state invalid drop; }; }"
)

// requestServer echoes one request on each connection.
type requestServer struct {
	mutex sync.Mutex
	// readCounts has the number of connections for each request. The empty request stands for a connection without one.
	readCounts map[string]int
}

// serveRequests accepts one connection every 2 ms.
func (server *requestServer) serveRequests(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			request := make([]byte, requestSize)
			size, _ := io.ReadFull(connection, request)
			server.mutex.Lock()
			server.readCounts[string(request[:size])]++
			server.mutex.Unlock()
			_, _ = connection.Write(request[:size])
		}()
		time.Sleep(2 * time.Millisecond)
	}
}

func (server *requestServer) getReadCounts() map[string]int {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return maps.Clone(server.readCounts)
}

func checkRequest(ctx context.Context, dialer *client.Client, vm, request string) error {
	conn, err := dialer.Dial(ctx, client.Target{Name: vm, Port: guestPort})
	if err != nil {
		return err
	}
	defer conn.Abort()
	deadlineErr := conn.SetDeadline(time.Now().Add(20 * time.Second))
	_, writeErr := io.WriteString(conn, request)
	reply, readErr := io.ReadAll(conn)
	if err := errors.Join(deadlineErr, writeErr, readErr); err != nil || string(reply) != request {
		return fmt.Errorf("received %q, expected %q: %w", reply, request, err)
	}
	return nil
}

func setSysctls(c *harness.Cluster, g guest, settings ...string) {
	for _, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		c.RunSim("vm", "exec", g.name, "--", "sh", "-c", `echo "$0" >/proc/sys/net/ipv4/"$1"`, value, name)
	}
}

// A handshake with a cookie and without timestamps gives the guest no RTT sample, so its first retransmission timeout is 3 s.
func TestLostFirstReplyOfACookieWithoutTimestampsIsRepeated(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	g := createGuest(t, c, "box")
	setSysctls(c, g, "tcp_syncookies=2", "tcp_timestamps=0")
	user := openWithForward(t, c, g.name)
	server := g.accept(t)
	upload, download := newTransfers(user, server)
	require(t, errors.Join(upload.send(1), upload.receive(1)))
	// The path must not become silent, since the repair after its recovery would hide the guest's timeout.
	c.RunSim("fault", "network", "--mtu=1000")
	start := time.Now()
	require(t, download.send(1200))
	time.Sleep(20 * time.Millisecond)
	c.RunSim("fault", "network")
	require(t, download.receive(1200))
	if stall := time.Since(start); stall > maxStall {
		t.Errorf("the reply arrived after %s, expected at most %s", stall, maxStall)
	}
}

// This test is not parallel, because the guest's accept loop would wait behind the other tests' transfers in this process.
func TestHandshakesPassAFullAcceptQueueAndAFirewallOnAFaultyNetwork(t *testing.T) {
	testenv.RequireRoot(t)
	nft := testenv.RequireProgram(t, "nft")
	// Without the agent's ordering, about 6% of the sessions first open an empty connection, and with it 0.15%.
	const burstCount, burstSize, backlog, maxEmptyCount = 6, 90, 3, 10
	for name, setting := range map[string]string{"cookies on overflow": "tcp_syncookies=1", "cookies always": "tcp_syncookies=2", "no timestamps": "tcp_timestamps=0"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			g := createGuest(t, c, "box")
			setSysctls(c, g, setting)
			c.RunSim("vm", "exec", g.name, "--", nft, statefulFirewall)
			controlSocket(t, g.listener, func(descriptor int) error { return unix.Listen(descriptor, backlog) })
			server := &requestServer{readCounts: map[string]int{}}
			go server.serveRequests(g.listener)
			dialer := c.NewClient(client.Options{})
			require(t, checkRequest(t.Context(), dialer, g.name, fmt.Sprintf("%*s", requestSize, "first")))
			c.RunSim("fault", "network", "--loss=0.05", "--duplicate=0.2", "--reorder=0.2", "--reorder-delay=30ms")
			for burst := range burstCount {
				var waits []func() error
				for index := range burstSize {
					request := fmt.Sprintf("%0*d", requestSize, burst*burstSize+index)
					waits = append(waits, runAsync(func() error { return checkRequest(t.Context(), dialer, g.name, request) }))
				}
				if burst%2 == 1 {
					c.RequireMigration(g.name, 300*time.Millisecond)
				}
				for _, wait := range waits {
					if err := wait(); err != nil {
						t.Error(err)
					}
				}
			}
			readCounts := server.getReadCounts()
			if t.Log("empty connections:", readCounts[""]); readCounts[""] > maxEmptyCount {
				t.Errorf("%d sessions opened %d empty connections, expected at most %d", burstCount*burstSize, readCounts[""], maxEmptyCount)
			}
			for request, count := range readCounts {
				if request != "" && count != 1 {
					t.Errorf("the guest read the request %q on %d connections, expected 1", request, count)
				}
			}
		})
	}
}
