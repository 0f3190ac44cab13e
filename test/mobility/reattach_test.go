package mobility

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

const hashPort = 9

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startCluster(t *testing.T, flags ...string) (*harness.Cluster, *network) {
	cluster := harness.Start(t, append([]string{"--controls", "1", "--gateways", "1", "--hosts", "2"}, flags...)...)
	cluster.RunSim("vm", "create", "web")
	return cluster, newNetwork(t, cluster, "web")
}

func dialPort(t *testing.T, dialer *client.Client, port uint16) *client.Conn {
	conn, err := dialer.Dial(t.Context(), client.Target{Name: "web", Port: port})
	requireSuccess(t, err)
	t.Cleanup(conn.Abort)
	return conn
}

func waitForSessionCount(t *testing.T, cluster *harness.Cluster, expected int) {
	t.Helper()
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if sessions := cluster.ListSessions(); len(sessions) != expected {
			return fmt.Errorf("the sessions are %+v, expected %d", sessions, expected)
		}
		return nil
	})
}

// exchangeStreams sends payload and a FIN while it reads the whole reply, and then requires an orderly end.
func exchangeStreams(conn *client.Conn, payload, expected []byte) error {
	written := make(chan error)
	go func() {
		_, err := conn.Write(payload)
		written <- errors.Join(err, conn.CloseWrite())
	}()
	reply, err := io.ReadAll(conn)
	if err = errors.Join(err, <-written, conn.Close()); err == nil && !bytes.Equal(reply, expected) {
		return fmt.Errorf("the reply has %d bytes and differs from the expected %d", len(reply), len(expected))
	}
	return err
}

func TestStreamsAreExactThroughBrokenConnections(t *testing.T) {
	t.Parallel()
	// Small streams put the faults near the FINs and the result.
	for name, test := range map[string]struct{ payloadSize, sessionCount int }{"bulk": {8 << 20, 4}, "short": {8 << 10, 40}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, network := startCluster(t)
			dialer := network.newClient(cluster)
			var conns []*client.Conn
			for index := range test.sessionCount {
				conns = append(conns, dialPort(t, dialer, [2]uint16{harness.EchoPort, hashPort}[index%2]))
			}
			network.planRandomFaults(1, int64(test.payloadSize/3))
			network.breakConnections(resetBothEnds)
			var group sync.WaitGroup
			for index, conn := range conns {
				group.Go(func() {
					payload := make([]byte, test.payloadSize)
					_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(payload)
					expected := [2][]byte{payload, fmt.Appendf(nil, "%x\n", sha256.Sum256(payload))}[index%2]
					requireSuccess(t, conn.SetDeadline(time.Now().Add(4*harness.IOTimeout)))
					if err := exchangeStreams(conn, payload, expected); err != nil {
						t.Errorf("session %d: %v", index, err)
					}
				})
			}
			cluster.RequireMigration("web", 200*time.Millisecond)
			group.Wait()
			if count := int(network.faultCount.Load()); count < 3*test.sessionCount {
				t.Errorf("%d connections were broken, expected at least 3 for each of %d sessions", count, test.sessionCount)
			}
		})
	}
}

func TestFullAndDrainingGatewayContinuesItsSessions(t *testing.T) {
	t.Parallel()
	cluster, network := startCluster(t, "--gateway-flag=--max-sessions=1")
	waitForSessionCount(t, cluster, 0)
	conn := dialPort(t, network.newClient(cluster), harness.EchoPort)
	cluster.RunOvgate("gateway", "drain", "gateway-0")
	cluster.RunSim("node", "kill", "controls")
	for _, selected := range []fault{resetBothEnds, resetClientOnly, closeBothEnds} {
		network.breakConnections(selected)
		harness.RequireEcho(t, conn)
	}
	if count := harness.SumMetric(t, cluster.GetNode("gateway-0"), "ovgate_gateway_reattachments_total", `result="accepted"`); count != 3 {
		t.Errorf("the gateway counts %v reattachments, expected 3", count)
	}
}

func TestReturningClientLearnsTheCause(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		loss    fault
		command []string
		code    client.Code
		message string
	}{
		"late_after_reset": {resetBothEnds, nil, client.CodeClientTimeout, "did not return within 2s"},
		"deleted_session":  {resetClientOnly, []string{"session", "delete"}, client.CodeConnectionReset, "an administrator deleted the session"},
		"drain_deadline":   {resetClientOnly, []string{"gateway", "drain", "gateway-0", "--deadline", "1s"}, client.CodeConnectionReset, "deadline"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, network := startCluster(t, "--gateway-flag=--reattach-timeout=2s")
			conn := dialPort(t, network.newClient(cluster), harness.EchoPort)
			network.isDown.Store(true)
			network.breakConnections(test.loss)
			if name == "deleted_session" {
				test.command = append(test.command, conn.Info().SessionID)
			}
			if test.command != nil {
				cluster.RunOvgate(test.command...)
			}
			waitForSessionCount(t, cluster, 0)
			network.isDown.Store(false)
			if err := harness.CheckEcho(conn, harness.IOTimeout); client.GetCode(err) != test.code || !strings.Contains(err.Error(), test.message) {
				t.Errorf("the session ended with %v, expected %s and %q", err, test.code, test.message)
			}
		})
	}
}

// lineCounter counts the log lines that contain text.
type lineCounter struct {
	text  string
	count atomic.Int32
}

func (counter *lineCounter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(counter.text)) {
		counter.count.Add(1)
	}
	return len(line), nil
}

func TestSessionsOfOneGatewayShareOneWarning(t *testing.T) {
	t.Parallel()
	const sessionCount = 10
	cluster, network := startCluster(t)
	warnings, failures := &lineCounter{text: `WARN msg="cannot reconnect`}, &lineCounter{text: "cannot reconnect"}
	var isBlocked atomic.Bool
	dialer := cluster.NewClient(client.Options{
		Proxy:  http.ProxyURL(nil),
		Logger: slog.New(slog.NewTextHandler(io.MultiWriter(warnings, failures), &slog.HandlerOptions{Level: slog.LevelDebug})),
		DialContext: func(ctx context.Context, protocol, address string) (net.Conn, error) {
			if protocol == "tcp" && isBlocked.Load() {
				return nil, syscall.EHOSTUNREACH
			}
			return network.dialSocket(ctx, protocol, address)
		},
	})
	var conns []*client.Conn
	for range sessionCount {
		conns = append(conns, dialPort(t, dialer, harness.EchoPort))
	}
	isBlocked.Store(true)
	network.breakConnections(resetClientOnly)
	waitForCount := func(counter *lineCounter, expected int32) {
		harness.WaitUntil(t, harness.IOTimeout, func() error {
			if count := counter.count.Load(); count < expected {
				return fmt.Errorf("%d lines contain %q, expected at least %d", count, counter.text, expected)
			}
			return nil
		})
	}
	waitForCount(warnings, 1)
	waitForCount(failures, failures.count.Load()+sessionCount/2)
	isBlocked.Store(false)
	for _, conn := range conns {
		harness.RequireEcho(t, conn)
	}
	if count := warnings.count.Load(); count != 1 {
		t.Errorf("the client logged %d warnings for %d sessions, expected 1", count, sessionCount)
	}
}

// The gateway's own timeouts are longer than the test, so only the client's End frame can reset the guest.
func TestAbortReachesTheGuest(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1", "--gateway-flag=--reattach-timeout=1h")
	fleet.RunSim("vm", "create", "echo")
	network := newNetwork(t, fleet.Cluster, "echo")
	dialer := network.newClient(fleet.Cluster)

	connected, start := fleet.Guest.OpenEachState(dialer, "gateway-0"), time.Now()
	for _, session := range connected {
		session.Client.Abort()
	}
	duplex.RequireGuestResets(t, connected, start, 2*time.Second)

	offline := fleet.Guest.OpenEachState(dialer, "gateway-0")
	network.isDown.Store(true)
	network.breakConnections(resetClientOnly)
	for _, session := range offline {
		session.Client.Abort()
	}
	network.isDown.Store(false)
	duplex.RequireGuestResets(t, offline, start, harness.IOTimeout)
}

func TestKilledClientsGuestIsResetAfterTheReattachTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1", "--gateway-flag=--reattach-timeout="+timeout.String())
	command := fleet.NewOvgateCommand("connect", "web", strconv.Itoa(duplex.Port))
	input, err := command.StdinPipe()
	requireSuccess(t, errors.Join(err, command.Start()))
	guest := fleet.Guest.AcceptAny()
	_, err = input.Write([]byte{1})
	requireSuccess(t, errors.Join(err, guest.SetDeadline(time.Now().Add(harness.IOTimeout))))
	_, err = guest.Read(make([]byte, 1))
	requireSuccess(t, err)

	start := time.Now()
	requireSuccess(t, command.Process.Kill())
	_ = command.Wait() // It reports the signal.
	_, err = guest.Read(make([]byte, 1))
	if delay := time.Since(start); !strings.Contains(fmt.Sprint(err), "connection reset") || delay < timeout || delay > timeout+2*time.Second {
		t.Errorf("the guest's read returned %v after %v, expected a reset after %v", err, delay, timeout)
	}
}

// No node is left for a verdict, so only the refused connection can end the session.
func TestSlowNetworkShowsAKilledGateway(t *testing.T) {
	t.Parallel()
	const connectDelay, resetLimit = 1500 * time.Millisecond, 5 * time.Second
	cluster, _ := startCluster(t)
	var isSlow atomic.Bool
	conn := dialPort(t, cluster.NewClient(client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if network == "tcp" && isSlow.Load() {
			time.Sleep(connectDelay)
		}
		return (&net.Dialer{}).DialContext(ctx, network, address)
	}}), 7)
	isSlow.Store(true)
	cluster.RunSim("node", "kill", "controls")
	cluster.RunSim("node", "kill", "gateways")
	requireSuccess(t, conn.SetReadDeadline(time.Now().Add(resetLimit)))
	if _, err := conn.Read(make([]byte, 1)); client.GetCode(err) != client.CodeGatewayLost {
		t.Errorf("Read returned %v, expected code %s", err, client.CodeGatewayLost)
	}
}
