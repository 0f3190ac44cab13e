package reconnect

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

var echoTarget = client.Target{Name: "first", Port: harness.EchoPort}

// noDialKey marks a context in which no new connection may be opened.
type noDialKey struct{}

// prepareSessions returns once a session has used a standby connection, and another one is likely to be ready.
func (u *user) prepareSessions() *client.Client {
	dialer, err := client.New(u.config, client.Options{
		FreshBrokerConnection: true,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if ctx.Value(noDialKey{}) != nil {
				return nil, errors.New("the test allows no new connection")
			}
			return (&net.Dialer{}).DialContext(ctx, network, address)
		},
	})
	check(u.t, err)
	u.t.Cleanup(func() { dialer.Close() })
	dialer.PrepareSessions(vmTarget)
	// The third session needs a replacement.
	for range 3 {
		harness.WaitUntil(u.t, harness.IOTimeout, func() error { return u.openStandbySession(dialer, vmTarget) })
	}
	time.Sleep(time.Second)
	return dialer
}

func (u *user) openStandbySession(dialer *client.Client, target client.Target) error {
	conn, err := dialer.DialOnce(context.WithValue(u.t.Context(), noDialKey{}, true), target)
	if err != nil {
		return err
	}
	defer conn.Abort()
	if name := readVMName(u.t, conn); name != target.Name {
		u.t.Fatalf("the session reached VM %q, expected %q", name, target.Name)
	}
	return nil
}

func TestStandbyConnectionServesOnlyItsTargetAndToken(t *testing.T) {
	u := startUser(t)
	dialer := u.prepareSessions()
	if u.openStandbySession(dialer, client.Target{Name: "second", Port: identityPort}) == nil || u.openStandbySession(dialer.WithToken("other"), vmTarget) == nil {
		t.Error("a standby connection served another target or token")
	}
	// This exceeds the gateway's wait for an Open frame, an ordinary ticket's lifetime and one heartbeat interval.
	time.Sleep(21 * time.Second)
	if sessions := u.ListSessions(); len(sessions) > 0 {
		t.Errorf("standby connections have opened the sessions %v", sessions)
	}
	check(t, u.openStandbySession(dialer, vmTarget))
	u.revokeTokens()
	u.waitForFeed(lostGateway)
	u.waitForFeed(fallbackGateway)
	if _, err := dialer.DialOnce(t.Context(), vmTarget); client.GetCode(err) != client.CodeUnauthenticated {
		t.Errorf("after the revocation, the error is %v, expected unauthenticated", err)
	}
}

func TestSilentStandbyGatewayDoesNotFailAnAttempt(t *testing.T) {
	u := startUser(t)
	u.RunOvgate("gateway", "drain", fallbackGateway)
	dialer := u.prepareSessions()
	u.RunOvgate("gateway", "undrain", fallbackGateway)
	check(t, syscall.Kill(u.GetNode(lostGateway).PID, syscall.SIGSTOP))
	conn, err := dialer.DialOnce(t.Context(), vmTarget)
	check(t, err)
	defer conn.Abort()
	readVMName(t, conn)
}

func TestEarlyDataArrivesOnce(t *testing.T) {
	const message = "early"
	u := startUser(t)
	dialer := u.NewClient(client.Options{})
	expectEcho := func(expectedSent string) {
		t.Helper()
		conn, sent, err := dialer.DialEarly(t.Context(), echoTarget, func(buffer []byte) int { return copy(buffer, message) })
		check(t, err)
		defer conn.Abort()
		_, err = io.WriteString(conn, message[len(sent):])
		check(t, errors.Join(err, conn.CloseWrite()))
		if echo, err := io.ReadAll(conn); err != nil || string(echo) != message || string(sent) != expectedSent {
			t.Errorf("sent %q early and got %q with error %v, expected %q and %q", sent, echo, err, expectedSent, message)
		}
	}
	expectEcho(message)

	migration := u.NewSimCommand("vm", "migrate", "first", "--blackout", "6s")
	check(t, migration.Start())
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if !strings.Contains(strings.ToLower(u.RunOvgate("vm", "list")), "paused") {
			return errors.New("the VM is not paused")
		}
		return nil
	})
	expectEcho("")
	check(t, migration.Wait())
}

func TestRefusedConnectLeavesStdinUnread(t *testing.T) {
	u := startUser(t)
	content := bytes.Repeat([]byte("0123456789"), 300)
	path := filepath.Join(t.TempDir(), "input")
	check(t, os.WriteFile(path, content, 0o600))
	file, fileErr := os.Open(path)
	pipe, pipeWriter, pipeErr := os.Pipe()
	sockets, socketErr := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	check(t, errors.Join(fileErr, pipeErr, socketErr))
	for _, writer := range []*os.File{pipeWriter, os.NewFile(uintptr(sockets[1]), "socket")} {
		_, err := writer.Write(content)
		check(t, errors.Join(err, writer.Close()))
	}
	for _, input := range []*os.File{file, pipe, os.NewFile(uintptr(sockets[0]), "socket")} {
		for _, port := range []int{1, harness.EchoPort} {
			command := u.NewOvgateCommand("connect", "first", fmt.Sprint(port))
			command.Stdin = input
			output, err := harness.Run(command)
			if isEchoed := err == nil && output == string(content); isEchoed != (port == harness.EchoPort) {
				t.Errorf("stdin %s, port %d: got %d of %d bytes with error %v", input.Name(), port, len(output), len(content), err)
			}
		}
		input.Close()
	}
}

// Early data and conditional tickets work before, during and after an upgrade of the nodes.
func TestShortcutsWithReleasedNodes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartWithSimulator(t, filepath.Join(harness.BuildRelease(t), "ovgate-sim"), "--controls", "1", "--gateways", "2", "--hosts", "1")
	cluster.RunSim("vm", "create", "first")
	config, err := client.LoadConfig(cluster.ConfigFile)
	check(t, err)
	u := &user{Cluster: cluster, t: t, config: config, stateDirectory: t.TempDir()}
	for _, node := range []string{"control-0", fallbackGateway} {
		if echo, err := u.Connect("first", harness.EchoPort, "early"); err != nil || echo != "early" {
			t.Fatalf("before the upgrade of %s, the echo is %q with error %v", node, echo, err)
		}
		local, err := net.Dial("tcp", u.StartForward("first", harness.EchoPort))
		check(t, err)
		harness.RequireEcho(t, local)
		local.Close()
		u.RunSim("node", "kill", node)
		u.RunSim("node", "start", node)
	}
	// Until the old incarnation's verdict, a session may get no fallback ticket.
	u.waitForFeed(fallbackGateway)
	u.OpenEchoSession("first", fallbackGateway)
	u.killGateway(u.openSession(vmTarget))
	u.expectAttempt(vmTarget, "first", false)
}
